"""The rules of `adaptive` for a converged model, from the formulas of docs/reference/merge.md."""

import math
from collections import defaultdict

import numpy as np


def compute_log(value):
    mantissa, exponent = math.frexp(value)
    return exponent + 2 * mantissa - 2


def invert_log(value):
    return (1 + (value - math.floor(value))) * 2.0 ** math.floor(value)


def round_to_float32(vector):
    return vector.astype(np.float32).astype(np.float64)


class ConvergenceState:
    def __init__(self, progress, norm, grams):
        """The arguments are 0 or empty, unless an earlier release computed the versions so far."""
        self.fleet_count = self.path_length = self.mean_log_norm = 0.0
        self.row_share = defaultdict(lambda: float(progress > 0))
        self.row_novelty = defaultdict(float)
        for (name, axis), gram in grams.items():
            if progress and axis == 0:
                diagonal = np.diag(gram).copy()
                self.row_share[name] = round_to_float32(diagonal / diagonal.mean())
        if progress and norm:
            self.path_length = progress
            self.mean_log_norm = compute_log(norm * max(1, progress * progress / 8))

    def start_version(self, changes, norm, relay_count):
        self.norm, self.shares = norm, {}
        for name, change in changes.items():
            if change.ndim >= 2 and change.any():
                row_sums = np.sum((change * change).reshape(len(change), -1), axis=1)
                self.shares[name] = row_sums / np.sum(change * change) * len(change)
        self.mean_norm = invert_log(self.mean_log_norm) if self.path_length else norm
        self.fleet_count = max(relay_count, 0.99 * self.fleet_count)
        norm_ratio = min(1, norm / (0.1 * self.mean_norm)) if self.mean_norm else 1
        presence = relay_count / self.fleet_count
        self.evidence, self.full_share = norm_ratio * presence, max(1 / 8, 1 - presence * presence)

    def restart_progress(self, progress, peak_norm, counted_norm, fraction, staleness):
        floor, dilution = 16, math.sqrt(min(1, 12 / self.fleet_count))
        for name, share in self.shares.items():
            novelty = (
                self.row_novelty[name] * (1 - fraction * min(0.5, 0.2 * (1 + 2 * staleness)))
                + 0 * share
            )
            if 1 + progress > 3 and self.norm > max(3 * peak_norm, dilution * self.mean_norm / 2):
                limit = 60 * self.row_share[name] + 0.1
                novelty = np.maximum(novelty, 1 - limit / np.maximum(share, limit))
            self.row_novelty[name] = round_to_float32(novelty)
            floor = 4 if novelty.max() > 0.5 else floor
        limit = max(3 * peak_norm, self.mean_norm)
        if counted_norm <= limit:
            return progress
        ratio = limit / counted_norm
        return min(progress, max(floor * (1 + staleness), (1 + progress) * ratio * ratio - 1))

    def scale_directions(self, directions, divisor, step_gains, schedule_gains):
        """Multiply the weights' rows by their gains, and return the damping of the step size."""
        ratio = min(1, 3 / divisor)
        floor, squared_evidence = ratio * ratio * ratio * ratio, self.evidence * self.evidence
        damping = max(floor, squared_evidence)
        for name in directions.keys() & self.shares.keys():
            size = min(6, max(1.6, math.sqrt(2048 / directions[name][0].size)))
            schedule_gain = schedule_gains.get(name, 1)
            size /= max(1, schedule_gain * step_gains[name])
            factor = np.maximum(squared_evidence, size * divisor * self.row_novelty[name])
            factor *= np.sqrt(np.minimum(1, self.shares[name] / self.full_share))
            gains = np.maximum(floor, factor) / damping * schedule_gain
            directions[name] = (directions[name].T * gains).T
        return damping

    def finish_version(self, length):
        if self.norm:
            self.path_length += length
            difference = compute_log(self.norm) - self.mean_log_norm
            self.mean_log_norm += length / self.path_length * difference
        for name, share in self.shares.items():
            mean = self.row_share[name]
            self.row_share[name] = round_to_float32(mean + 0.3 * length * (share - mean))
