"""The server optimisers, from the formulas of docs/reference/merge.md."""

import math
import re

import numpy as np
from converged_steps import ConvergenceState

DEFAULT_LEARNING_RATES = {"adaptive": 0.03, "fedmuon": 0.015, "fedavg": 1.0}


def round_to_grid(matrix):
    return np.rint(matrix * 2**24) / 2**24


def normalize_tensor(tensor):
    return round_to_grid(tensor / np.sqrt(np.sum(tensor * tensor)))


def unfold_tensor(tensor, axis):
    return tensor.swapaxes(0, axis).reshape(tensor.shape[axis], -1)


def compute_root(gram, order):
    root = identity = np.eye(len(gram))
    residual = normalize_tensor(gram + 0.003 * np.trace(gram) / len(gram) * identity)
    for _ in range(30):
        if np.sum((identity - residual) ** 2) < 0.05**2:
            break
        factor = round_to_grid(identity + (identity - residual) / order)
        root = round_to_grid(root @ factor)
        for _ in range(order.bit_length() - 1):
            factor = round_to_grid(factor @ factor)
        residual = round_to_grid(factor @ residual)
    return root


def whiten_tensor(tensor, shape, roots):
    result = tensor.reshape(shape)
    for axis, root in roots.items():
        product = root @ normalize_tensor(unfold_tensor(result, axis))
        result = product.reshape(result.swapaxes(0, axis).shape).swapaxes(0, axis)
    return result.reshape(tensor.shape)


def compute_gain(tensor, is_upstream, is_output):
    if tensor.ndim < 2:
        return 0.25 if is_upstream else 1
    column_count = tensor.size // len(tensor)
    gain = min(1, np.sqrt(512 / column_count))
    if is_upstream:
        mean_square = max(np.mean(tensor.astype(np.float64) ** 2), 0.25 / column_count)
        return min(gain, 14 * np.sqrt(min(1, column_count / 144) * mean_square))
    return max(gain, min(2, 512 / column_count)) if is_output else gain


def compute_direction(tensor, shape, roots, refinement_count, gain):
    matrix = tensor
    if tensor.ndim >= 2:
        matrix = whiten_tensor(tensor.reshape(len(tensor), -1), shape, roots)
        is_tall = matrix.shape[0] > matrix.shape[1]
        matrix = normalize_tensor(matrix.T if is_tall else matrix)
        for _ in range(5):
            gram = round_to_grid(matrix @ matrix.T)
            polynomial = round_to_grid(-4.775 * gram + 2.0315 * (gram @ gram))
            matrix = round_to_grid(3.4445 * matrix + polynomial @ matrix)
        for _ in range(refinement_count):
            matrix = round_to_grid(1.5 * matrix - 0.5 * (round_to_grid(matrix @ matrix.T) @ matrix))
        matrix = whiten_tensor(matrix.T if is_tall else matrix, shape, roots).reshape(tensor.shape)
    return gain / np.sqrt(np.mean(matrix * matrix)) * matrix


def count_input_channels(name, tensors):
    """A linear layer that no other one feeds has the channels of the last convolution that fits."""
    width = tensors[name].shape[1]
    others = [value for key, value in tensors.items() if key != name]
    if tensors[name].ndim > 2 or any(value.ndim == 2 and len(value) == width for value in others):
        return width
    names = sorted(tensors, key=lambda key: re.sub(r"\d+", lambda match: match[0].zfill(9), key))
    counts = [len(tensors[key]) for key in names if tensors[key].ndim > 2]
    return next((count for count in reversed(counts) if width % count == 0), width)


def advance_progress(progress, cosine, fraction, staleness):
    rate = max(2.5 * (0.4 * (1 + staleness / (1 + staleness)) - cosine), -0.5)
    return max(0, progress + fraction * rate / (1 + progress))


class ServerOptimizer:
    """`adaptive`, `fedmuon` or `fedavg`, with its state."""

    def __init__(self, relay_count):
        self.relay_count, self.name = relay_count, None

    def apply_settings(self, settings):
        """Use the `[strategy]` table `settings`. Another optimiser starts from its initial state."""
        if self.name != settings["optimizer"]:
            self.moments, self.grams, self.progress, self.peak_count = {}, {}, 0.0, 0.0
            self.last_norm = self.peak_norm = 0.0
            self.convergence, self.schedule_gains = None, {}
        self.name, self.is_adaptive = settings["optimizer"], settings["optimizer"] == "adaptive"
        self.revision = settings["revision"]
        roles = settings.get("parameter_roles", {}) if self.revision > 2 else {}
        self.upstream_names = roles.get("upstream_names", ())
        self.output_names = roles.get("output_names", ())
        self.normalized_layers = roles.get("normalized_layers", ())
        if self.is_adaptive and self.revision > 2 and not self.convergence:
            self.convergence = ConvergenceState(
                self.progress, max(self.last_norm, self.peak_norm), self.grams
            )
        self.learning_rate = settings.get("learning_rate", DEFAULT_LEARNING_RATES[self.name])
        self.momentum = settings.get("momentum", 0.6 if self.is_adaptive else 0.5)
        self.decay_versions = settings.get("decay_versions", None if self.is_adaptive else 2)

    def compute_steps(self, parent, changes, count, staleness):
        """Return what each tensor of `parent` gains from `count` contributions' mean `changes`."""
        if self.name == "fedavg":
            return {name: self.learning_rate * change for name, change in changes.items()}
        self.peak_count = max(count, 0.9 * self.peak_count)
        fraction = min(1, 2 * count / self.peak_count)
        if self.is_adaptive:
            fraction = min(1, count / max(self.peak_count / 2, min(self.relay_count, 12)))
        blend, directions, gains, cosines = fraction * (1 - self.momentum), {}, {}, {}
        for name, change in changes.items():
            moment, shape, roots = self.moments.get(name, 0 * change), change.shape, {}
            if self.is_adaptive and not change.any():
                continue
            if self.is_adaptive and change.ndim >= 2:
                shape, roots = self.update_roots(name, changes, fraction)
                if moment.any():
                    left, right = (whiten_tensor(item, shape, roots) for item in (change, moment))
                    squared_norms = np.sum(left * left) * np.sum(right * right)
                    cosines[name] = float(np.sum(left * right) / np.sqrt(squared_norms))
            moment = moment + blend * (change - moment)
            self.moments[name] = moment.astype(np.float32).astype(np.float64)
            lookahead = self.mask_tensor(moment + blend * (change - moment), change)
            if lookahead.any():
                gains[name] = compute_gain(
                    parent[name], name in self.upstream_names, name in self.output_names
                )
                directions[name] = compute_direction(
                    lookahead, shape, roots, 2 * self.is_adaptive, gains[name]
                )
        start, restart_decay = self.progress, 0
        if self.is_adaptive and self.revision > 1:
            self.restart_progress(changes, count, fraction, staleness)
        if self.convergence and self.progress < 16 < start:
            weight_count = sum(change.ndim >= 2 and change.size > 0 for change in changes.values())
            restart_decay = 0.14 * min(1, start / 16 - 1) / max(1, weight_count / 4)
        divisor = self.update_progress(fraction, cosines, staleness)
        damping = 1
        if self.convergence and not self.decay_versions:
            damping = self.convergence.scale_directions(
                directions, divisor, gains, self.schedule_gains
            )
        step_size = damping * fraction * self.learning_rate / divisor
        if self.is_adaptive:
            step_size /= math.sqrt(1 + staleness)
            for name in directions:
                if parent[name].ndim >= 2:
                    directions[name] -= (1 - 1 / divisor) * parent[name].astype(np.float64)
        if self.convergence:
            self.convergence.finish_version(step_size / self.learning_rate)
        steps = {name: step_size * direction for name, direction in directions.items()}
        for name in steps.keys() - self.upstream_names if restart_decay else ():
            steps[name] -= restart_decay * parent[name].astype(np.float64)
        return {name: self.mask_tensor(step, changes[name]) for name, step in steps.items()}

    def mask_tensor(self, tensor, change):
        return np.where(change == 0, 0, tensor) if self.revision > 1 else tensor

    def restart_progress(self, changes, count, fraction, staleness):
        squared_norm = math.fsum(np.sum(change * change) for change in changes.values())
        norm = math.sqrt(squared_norm * count / self.peak_count)
        if self.convergence:
            self.convergence.start_version(changes, norm, min(count, self.relay_count))
            if self.decay_versions:
                return
        lasting_norm, self.last_norm = min(norm, self.last_norm), norm
        counted_norm = max(lasting_norm, norm / 4)
        if self.convergence:
            self.progress = self.convergence.restart_progress(
                self.progress, self.peak_norm, counted_norm, fraction, staleness
            )
        elif not self.decay_versions and 0 < 3 * self.peak_norm < counted_norm:
            factor = 3 * self.peak_norm / counted_norm
            self.progress = max(0, (1 + self.progress) * factor * factor - 1)
        self.peak_norm = max(lasting_norm, 0.8 * self.peak_norm)

    def update_roots(self, name, changes, fraction):
        change, input_count = changes[name], count_input_channels(name, changes)
        normalized, roots = normalize_tensor(change.reshape(len(change), input_count, -1)), {}
        for axis, order in enumerate((8, 4)):
            if 1 < normalized.shape[axis] <= 256 and min(len(change), change[0].size) <= 256:
                rows, gram = unfold_tensor(normalized, axis), self.grams.get((name, axis), 0)
                gram = gram + fraction * (1 - 0.9) * (rows @ rows.T - gram)
                self.grams[name, axis] = gram.astype(np.float32).astype(np.float64)
                roots[axis] = compute_root(gram, order)
        return normalized.shape, roots

    def update_progress(self, fraction, cosines, staleness):
        """Return the divisor of the learning rate."""
        if self.decay_versions:
            divisor = 1 + self.progress / self.decay_versions
            self.progress += fraction
        else:
            if cosines:
                start, mean = self.progress, sum(cosines.values()) / len(cosines)
                self.progress = advance_progress(start, mean, fraction, staleness)
                for name in cosines if self.upstream_names else ():
                    own_start = max(0, (1 + start) / self.schedule_gains.get(name, 1) - 1)
                    own = advance_progress(own_start, cosines[name], fraction, staleness)
                    self.schedule_gains[name] = min(4, max(0.25, (1 + self.progress) / (1 + own)))
            divisor = 1 + self.progress
        return divisor
