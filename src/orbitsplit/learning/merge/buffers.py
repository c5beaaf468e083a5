"""The merge of buffers: tensors that layers update themselves, such as BatchNorm's statistics.

A buffer is a value, not a sum of steps. A stale contribution's change is relative to its own base
version, so the aggregator keeps the earlier values of the buffers in the strategy's state file.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np

from orbitsplit.learning.layout import Array, Tensors

HISTORY_PREFIX = "buffer_history/"  # then VERSION/NAME, if NAME differs in the next version
LAST_BASES_KEY = "buffer_history_bases"  # by relay, the base of its last merged contribution
NEGATIVE_VARIANCE_DIVISOR = 256
STATISTIC_SUFFIXES = ("running_mean", "running_var")
# The total weight of each base version. A robust aggregation has one for each element of a buffer.
BaseWeights = Mapping[int, int | Array]


class BufferHistory:
    """The buffers of the versions that a contribution can still have as its base."""

    def __init__(self, state: Tensors) -> None:
        """Move the history's tensors out of `state`."""
        self._values: dict[str, dict[int, Array]] = {}
        self._last_bases = state.pop(LAST_BASES_KEY, None)
        for key in [key for key in state if key.startswith(HISTORY_PREFIX)]:
            _, version, name = key.split("/", 2)
            self._values.setdefault(name, {})[int(version)] = state.pop(key)

    def compute_base_offset(
        self,
        name: str,
        parent: Array,
        base_weights: BaseWeights,
        clear_sentinels: Callable[[Array], Array],
    ) -> Array:
        """Return the mean of base - `parent`, given the total weight of each base version."""
        parent = clear_sentinels(parent)
        values, total = self._values.get(name, {}), np.zeros(parent.shape)
        for base_version, weight in sorted(base_weights.items()):
            if versions := [version for version in values if version >= base_version]:
                base = clear_sentinels(values[min(versions)])
                with np.errstate(invalid="ignore"):  # An unchanged element may be infinite.
                    difference = np.subtract(base, parent, dtype=np.float64)
                total += weight * np.where(np.isfinite(parent), difference, 0)
        return np.asarray(total / np.maximum(sum(base_weights.values()), 1))

    def record_change(self, name: str, parent_version: int, parent: Array, updated: Array) -> None:
        if parent.tobytes() != updated.tobytes():
            self._values.setdefault(name, {})[parent_version] = parent

    def record_bases(self, relay_count: int, bases: Iterable[tuple[int, int]]) -> None:
        """Take a version's (relay, base version) pairs. The ledger merges no earlier base later."""
        known = self._last_bases
        self._last_bases = np.zeros(relay_count, np.int32) if known is None else known.copy()
        for relay, base_version in bases:
            self._last_bases[relay] = max(self._last_bases[relay], base_version)

    def export_tensors(self, min_version: int) -> Tensors:
        """Return the history from `min_version` on that a relay can need, as entries of the state file."""
        bases = {}
        if self._last_bases is not None:
            bases[LAST_BASES_KEY] = self._last_bases
            min_version = max(min_version, int(self._last_bases.min()))
        return bases | {
            f"{HISTORY_PREFIX}{version}/{name}": value
            for name, values in self._values.items()
            for version, value in values.items()
            if version >= min_version
        }


def update_buffer(name: str, parent: Array, change: Array) -> Array:
    """Return `parent` + `change` in the type of `parent`. A variance stays non-negative."""
    if parent.dtype.kind != "f":
        return np.asarray(parent + np.rint(change).astype(np.int64)).astype(parent.dtype)
    updated = np.asarray(parent + change).astype(parent.dtype)
    if name.endswith("running_var"):
        # Only rounding makes it negative, so the true value is near 0.
        return np.where(updated < 0, parent / NEGATIVE_VARIANCE_DIVISOR, updated)
    return updated


def list_channel_buffers(tensors: Tensors, buffer_names: Sequence[str]) -> list[str]:
    """Return the floating-point buffers with at most one axis longer than 1."""
    return [
        name
        for name in buffer_names
        if tensors[name].dtype.kind == "f" and sum(size > 1 for size in tensors[name].shape) <= 1
    ]


def compute_round_share(momentum: float | None, step_count: float, base_count: float) -> float:
    """Return the weight of the last `step_count` steps in a moving average.

    Without a `momentum`, it is cumulative, and began `base_count` steps earlier.
    """
    if momentum is None:
        return step_count / (base_count + step_count) if step_count else 0.0
    share: float = 1 - max(1 - momentum, 0) ** step_count
    return share
