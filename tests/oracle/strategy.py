"""The strategy `adaptive`, from docs/reference/merge.md."""

import math

import numpy as np

ETA, BETA = 0.03, 0.6


def round_to_grid(values):
    return np.rint(values * 2**24) / 2**24


def scale_to_unit(values):
    return round_to_grid(values / np.sqrt(np.sum(values * values)))


def round_to_float32(values):
    return np.asarray(values, np.float32).astype(np.float64)


def compute_root(gram, order):
    root = identity = np.eye(len(gram))
    matrix = scale_to_unit(gram + 0.003 * np.trace(gram) / len(gram) * identity)
    for _ in range(30):
        if np.sum((identity - matrix) ** 2) < 0.05**2:
            break
        power = round_to_grid(identity + (identity - matrix) / order)
        root = round_to_grid(root @ power)
        for _ in range(int(math.log2(order))):
            power = round_to_grid(power @ power)
        matrix = round_to_grid(power @ matrix)
    return root


def orthogonalize_matrix(matrix):
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    matrix = scale_to_unit(matrix)
    for _ in range(5):
        gram = round_to_grid(matrix @ matrix.T)
        factor = round_to_grid(-4.775 * gram + 2.0315 * (gram @ gram))
        matrix = round_to_grid(3.4445 * matrix + factor @ matrix)
    for _ in range(2):
        matrix = round_to_grid(1.5 * matrix - 0.5 * (round_to_grid(matrix @ matrix.T) @ matrix))
    return matrix


def compute_log(value):
    fraction, exponent = math.frexp(value)
    return exponent + 2 * fraction - 2


def invert_log(value):
    return math.ldexp((value - math.floor(value) + 1) / 2, math.floor(value) + 1)


class Tensor:
    """The state of one trained tensor."""

    def __init__(self, shape, input_count, role):
        self.shape, self.role, self.is_weight = shape, role, len(shape) > 1
        self.view_shape, self.column_count = (shape[0], input_count, -1), math.prod(shape[1:])
        self.momentum, self.schedule_gain = np.zeros(shape), 1
        self.row_share, self.row_novelty = np.zeros((2, shape[0]))
        counts = enumerate(self.view_shape[:2]) if self.is_weight else ()
        self.grams = {axis: np.zeros((count, count)) for axis, count in counts if count > 1}

    def whiten(self, values, roots):
        values = values.reshape(self.view_shape)
        for axis, root in roots.items():
            values = np.moveaxis(np.tensordot(root, scale_to_unit(values), (1, axis)), 0, axis)
        return values.reshape(len(values), -1)

    def compute_gain(self, values):
        gain = min(1, math.sqrt(512 / self.column_count))
        if self.role == "output":
            return max(gain, min(2, 512 / self.column_count))
        if self.role != "upstream":
            return gain
        square = max(np.mean(values * values), 0.25 / self.column_count)
        limit = 14 * math.sqrt(min(1, self.column_count / 144) * square)
        return min(gain, limit) if self.is_weight else 0.25

    def compute_direction(self, change, share):
        """Update the moments. Return the direction at a gain of 1, and the cosine or None."""
        roots, cosine = {}, None
        for axis, gram in self.grams.items():
            unit = np.moveaxis(scale_to_unit(change).reshape(self.view_shape), axis, 0)
            unit = unit.reshape(len(unit), -1)
            gram = gram + share * (1 - 0.9) * (unit @ unit.T - gram)
            roots[axis], self.grams[axis] = compute_root(gram, (8, 4)[axis]), round_to_float32(gram)
        if self.is_weight and self.momentum.any():
            first, second = self.whiten(change, roots), self.whiten(self.momentum, roots)
            cosine = np.sum(first * second) / np.linalg.norm(first) / np.linalg.norm(second)
        momentum = self.momentum + share * (1 - BETA) * (change - self.momentum)
        self.momentum = round_to_float32(momentum)
        values = (momentum + share * (1 - BETA) * (change - momentum)) * (change != 0)
        if self.is_weight:
            values = self.whiten(orthogonalize_matrix(self.whiten(values, roots)), roots)
        return values.reshape(self.shape) / np.sqrt(np.mean(values * values)), cosine


class AdaptiveStrategy:
    def __init__(self, tensors, relay_count, decay_versions):
        self.tensors, self.relay_count, self.decay_versions = tensors, relay_count, decay_versions
        self.has_roles = any(tensor.role for tensor in tensors.values())
        self.peak_count = self.progress = self.fleet_count = 0
        self.mean_log_norm = self.path_length = self.last_norm = self.peak_norm = 0
        self.max_divisor = 1  # It shows whether the rules for converged models have applied.

    def restart_schedule(self, norm, mean_norm, shares, share, staleness):
        """Return `restart_decay`."""
        threshold = max(
            3 * self.peak_norm, math.sqrt(min(1, 12 / self.fleet_count)) * mean_norm / 2
        )
        lowest = 16
        for name, row_shares in shares.items():
            tensor = self.tensors[name]
            novelty = tensor.row_novelty * (1 - share * min(0.5, 0.2 * (1 + 2 * staleness)))
            if 1 + self.progress > 3 and norm > threshold:
                limit = 60 * tensor.row_share + 0.1
                novelty = np.maximum(novelty, 1 - limit / np.maximum(row_shares, limit))
            lowest = 4 if novelty.max() > 0.5 else lowest
            tensor.row_novelty = round_to_float32(novelty)
        lasting, former = min(norm, self.last_norm), self.progress
        ratio = max(3 * self.peak_norm, mean_norm) / max(lasting, norm / 4)
        if ratio < 1:
            self.progress = min(former, max(lowest * (1 + staleness), (1 + former) * ratio**2 - 1))
        self.last_norm, self.peak_norm = norm, max(lasting, 0.8 * self.peak_norm)
        if not self.progress < 16 < former:
            return 0
        weight_count = sum(tensor.is_weight for tensor in self.tensors.values())
        return 0.14 * min(1, former / 16 - 1) / max(1, weight_count / 4)

    def advance_schedule(self, cosines, share, staleness):
        def advance(value, cosine):
            rate = max(2.5 * (0.4 * (1 + staleness / (1 + staleness)) - cosine), -0.5)
            return max(0, value + share * rate / (1 + value))

        start = self.progress
        self.progress = advance(start, np.mean(list(cosines.values())))
        for name, cosine in cosines.items() if self.has_roles else ():
            tensor = self.tensors[name]
            own = advance(max(0, (1 + start) / tensor.schedule_gain - 1), cosine)
            tensor.schedule_gain = min(4, max(1 / 4, (1 + self.progress) / (1 + own)))

    def update_parameters(self, parameters, changes, count, staleness):
        self.peak_count = max(count, 0.9 * self.peak_count)
        share = min(1, count / max(self.peak_count / 2, min(self.relay_count, 12)))
        changes = {name: changes[name] for name in self.tensors if changes[name].any()}
        results = {
            name: self.tensors[name].compute_direction(change, share)
            for name, change in changes.items()
        }
        squares = {
            name: (value**2).reshape(len(value), -1).sum(1) for name, value in changes.items()
        }
        norm = math.sqrt(sum(map(np.sum, squares.values())) * count / self.peak_count)
        shares = {
            name: rows / rows.mean()
            for name, rows in squares.items()
            if self.tensors[name].is_weight
        }
        mean_norm = invert_log(self.mean_log_norm) if self.path_length else norm
        self.fleet_count = max(min(count, self.relay_count), 0.99 * self.fleet_count)
        presence = min(count, self.relay_count) / self.fleet_count
        evidence = min(1, norm / (0.1 * mean_norm)) * presence
        if self.decay_versions:
            divisor, floor, restart_decay = 1 + self.progress / self.decay_versions, 1, 0
            self.progress += share
        else:
            restart_decay = self.restart_schedule(norm, mean_norm, shares, share, staleness)
            if cosines := {name: item for name, (_, item) in results.items() if item is not None}:
                self.advance_schedule(cosines, share, staleness)
            divisor = 1 + self.progress
            floor, self.max_divisor = min(1, 3 / divisor) ** 4, max(self.max_divisor, divisor)
        damping = max(floor, evidence**2)
        length = damping * share / divisor / math.sqrt(1 + staleness)
        updated = dict(parameters)
        for name, (direction, _) in results.items():
            tensor, values, row_gain = self.tensors[name], parameters[name], 1
            gain = tensor.schedule_gain * tensor.compute_gain(values)
            if tensor.is_weight and not self.decay_versions:
                size = min(6, max(1.6, math.sqrt(2048 / tensor.column_count))) / max(1, gain)
                rows = np.maximum(evidence**2, size * divisor * tensor.row_novelty)
                rows = rows * np.sqrt(np.minimum(1, shares[name] / max(1 / 8, 1 - presence**2)))
                row_gain = np.maximum(floor, rows).reshape(-1, *[1] * (values.ndim - 1)) / damping
                drift = 0.3 * length * (shares[name] - tensor.row_share)
                tensor.row_share = round_to_float32(tensor.row_share + drift)
            decay = (1 - 1 / divisor) * tensor.is_weight
            step = ETA * length * (gain * row_gain * direction - decay * values)
            step -= restart_decay * (tensor.role != "upstream") * values
            updated[name] = values + step * (changes[name] != 0)
        self.path_length += length
        self.mean_log_norm += length / self.path_length * (compute_log(norm) - self.mean_log_norm)
        return updated
