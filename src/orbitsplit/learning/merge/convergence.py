"""What the `adaptive` strategy does once its step size has decayed.

A normalised step ignores the size of the mean change. These rules damp it where the change is no
evidence, and raise it for new data. They have no effect until the schedule's divisor exceeds
`CONVERGED_DIVISOR`. docs/reference/merge.md has the formulas, journal/converged-models.md the measurements.
"""

import math

import numpy as np

from orbitsplit.learning.layout import Array, Tensors

CONVERGED_DIVISOR = 3.0
FITTED_NORM_RATIO = 0.1
FLEET_COUNT_DECAY = 0.99
PEAK_NORM_DECAY = 0.8
RESTART_NORM_RATIO = 3.0
OUTLIER_NORM_DIVISOR = 4.0
MIN_RESTART_PROGRESS = 16.0
MIN_NEW_CLASS_PROGRESS = 4.0
NEW_CLASS_NOVELTY = 0.5
SMALL_FLEET_COUNT = 12
MIN_FULL_ROW_SHARE = 0.125
ROW_SHARE_RATE = 0.3  # of the moving average, for each full step
NEW_ROW_SHARE_RATIO = 60.0
MIN_NEW_ROW_SHARE = 0.1
NOVELTY_DECAY_RATE = 0.2
MAX_NOVELTY_DECAY_RATE = 0.5
NEW_ROW_STEP_RANGE = (1.6, 6.0)  # in full steps
NEW_ROW_UNIT_FAN_IN = 2048
MAX_RESTART_DECAY = 0.14  # of each tensor
FULL_RESTART_DECAY_WEIGHT_COUNT = 4

_SCALAR_NAMES = ("last_norm", "peak_norm", "fleet_count", "path_length", "mean_log_norm")


def create_convergence_state(weights: Tensors) -> Tensors:
    return {name: np.zeros(()) for name in _SCALAR_NAMES} | {
        f"{prefix}.{name}": np.zeros(len(weight), np.float32)
        for name, weight in weights.items()
        for prefix in ("row_share", "row_novelty")
    }


class ConvergenceControl:
    """The rules for one version. Its methods update `state`, and are called in their order here."""

    def __init__(self, state: Tensors, norm: float, row_shares: Tensors, count: int) -> None:
        """`norm` is the mean change's, and `row_shares` has `compute_row_shares` of each weight."""
        self._state, self._norm, self._row_shares = state, norm, row_shares
        has_mean = state["path_length"] > 0
        self._mean_norm = _approximate_exp2(float(state["mean_log_norm"])) if has_mean else norm
        fleet_count = max(float(count), FLEET_COUNT_DECAY * float(state["fleet_count"]))
        state["fleet_count"] = np.array(fleet_count)
        fitted_norm = FITTED_NORM_RATIO * self._mean_norm
        presence = count / fleet_count
        evidence = (norm / fitted_norm if norm < fitted_norm else 1.0) * presence
        self._damping = evidence * evidence
        self._full_row_share = max(MIN_FULL_ROW_SHARE, 1 - presence * presence)

    def detect_new_data(self, progress: float, participation: float, staleness: float) -> float:
        """Mark the rows of new classes and return `progress`, lowered if the norm grew abruptly."""
        state, norm = self._state, self._norm
        lasting_norm, peak_norm = min(norm, float(state["last_norm"])), float(state["peak_norm"])
        state["last_norm"] = np.array(norm)
        state["peak_norm"] = np.array(max(lasting_norm, PEAK_NORM_DECAY * peak_norm))
        # One misclassified clip exceeds a fitted model's peak, but not the mean of its training.
        max_norm = RESTART_NORM_RATIO * peak_norm
        # In a larger fleet, one new relay adds less to the mean change, and so does one clip.
        dilution = math.sqrt(min(1.0, SMALL_FLEET_COUNT / float(state["fleet_count"])))
        min_norm = max(max_norm, dilution * self._mean_norm / 2)
        has_risen = 1 + progress > CONVERGED_DIVISOR and norm > min_norm
        # A relay whose local steps diverge also raises the norm, so that alone restarts little.
        min_progress = MIN_RESTART_PROGRESS
        # Stale changes still ask for a new class after it has been learned.
        decay_rate = min(MAX_NOVELTY_DECAY_RATE, NOVELTY_DECAY_RATE * (1 + 2 * staleness))
        for name, shares in self._row_shares.items():
            novelty = state[f"row_novelty.{name}"].astype(np.float64)
            novelty *= 1 - participation * decay_rate
            if has_risen:
                mean_shares = state[f"row_share.{name}"].astype(np.float64)
                thresholds = NEW_ROW_SHARE_RATIO * mean_shares + MIN_NEW_ROW_SHARE
                novelty = np.maximum(novelty, 1 - thresholds / np.maximum(shares, thresholds))
            state[f"row_novelty.{name}"] = novelty.astype(np.float32)
            if novelty.max() > NEW_CLASS_NOVELTY:
                min_progress = MIN_NEW_CLASS_PROGRESS
        # A rise counts in full only if it lasts for two versions.
        counted_norm = max(lasting_norm, norm / OUTLIER_NORM_DIVISOR)
        if (threshold := max(max_norm, self._mean_norm)) >= counted_norm:
            return progress
        ratio, min_progress = threshold / counted_norm, min_progress * (1 + staleness)
        return min(progress, max(min_progress, (1 + progress) * ratio * ratio - 1))

    def compute_damping(self, divisor: float) -> float:
        """Return the step size's factor: below 1 if the data are fitted or relays are absent."""
        return max(_compute_min_damping(divisor), self._damping)

    def compute_row_gains(
        self, name: str, fan_in: int, divisor: float, weight_gain: float
    ) -> Array:
        """Return the multiple of the damped step size that each row of the weight `name` takes."""
        step_count = np.clip(math.sqrt(NEW_ROW_UNIT_FAN_IN / fan_in), *NEW_ROW_STEP_RANGE)
        step_count /= max(1.0, weight_gain)  # A new row's step does not grow with its weight's.
        novelty = self._state[f"row_novelty.{name}"].astype(np.float64)
        factors = np.maximum(self._damping, step_count * divisor * novelty)
        # Orthogonalisation gives a full step to the row of a class that no contribution has.
        factors *= np.sqrt(np.minimum(1, self._row_shares[name] / self._full_row_share))
        gains: Array = np.maximum(_compute_min_damping(divisor), factors)
        return gains / self.compute_damping(divisor)

    def record_step(self, length: float) -> None:
        """Weight this version by `length`, in full steps, so that the means outlast convergence."""
        if self._norm == 0 or length == 0:
            return
        state, mean = self._state, float(self._state["mean_log_norm"])
        path_length = float(state["path_length"]) + length
        mean += length / path_length * (approximate_log2(self._norm) - mean)
        state["path_length"], state["mean_log_norm"] = np.array(path_length), np.array(mean)
        for name, shares in self._row_shares.items():
            mean_shares = state[f"row_share.{name}"].astype(np.float64)
            mean_shares += ROW_SHARE_RATE * length * (shares - mean_shares)
            state[f"row_share.{name}"] = mean_shares.astype(np.float32)


def compute_restart_decay(progress: float, restarted_progress: float, weight_count: int) -> float:
    """Return the fraction by which a restart for new classes shrinks each tensor.

    A fitted model's logits keep growing with `progress`, and a new class must overtake them. They are
    a product of the weights, so a deeper model shrinks each one less.
    """
    if restarted_progress >= MIN_RESTART_PROGRESS:
        return 0.0
    growth = min(1.0, max(0.0, progress / MIN_RESTART_PROGRESS - 1))
    depth = max(1.0, weight_count / FULL_RESTART_DECAY_WEIGHT_COUNT)
    return MAX_RESTART_DECAY * growth / depth


def compute_row_shares(squares: Array, total: float) -> Array:
    """Return each row's sum of `squares` over the mean of those sums. `total` is the sum of all."""
    shares: Array = squares.reshape(len(squares), -1).sum(axis=1) / total * len(squares)
    return shares


def approximate_log2(value: float) -> float:
    """Interpolate linearly between powers of two: `math.log2` depends on the C library."""
    mantissa, exponent = math.frexp(value)
    return exponent + 2 * mantissa - 2


def _approximate_exp2(value: float) -> float:
    exponent = math.floor(value)
    return math.ldexp(1 + (value - exponent), exponent)


def _compute_min_damping(divisor: float) -> float:
    """If damped steps are too short, the changes agree, `divisor` falls, and this bound rises."""
    ratio = min(1.0, CONVERGED_DIVISOR / divisor)
    return ratio * ratio * ratio * ratio
