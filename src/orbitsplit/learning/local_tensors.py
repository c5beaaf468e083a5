"""The tensors of `model.local`, which each relay trains for itself (docs/reference/regions.md).

Versions hold their initial values, as they do for frozen tensors. A relay's own values follow the
state of the user's algorithm in its relay state, so they are stored and promoted with that.
"""

from collections.abc import Collection, Iterable

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.layout import Array, Buffer, Tensors
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX, LargeBuffer, has_large_value
from orbitsplit.learning.models.name_patterns import select_names
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.scenario import Scenario


def select_local_names(
    scenario: Scenario, model: SplitModel, frozen_names: Collection[str]
) -> list[str]:
    """Central training has no relay, so it shares every tensor."""
    patterns = scenario.model.local
    if not patterns or scenario.training.scheme == "central":
        return []
    tensors = model.initial_tensors
    names = select_names("model.local", patterns, tensors).difference(frozen_names)
    if not names:
        raise InputError(f"model.local = {list(patterns)} names only frozen parameters")
    if not tensors.keys() - {*names, *frozen_names, *model.buffer_names}:
        raise InputError(f"model.local = {list(patterns)} leaves no trained parameter to merge")
    for tied_names in model.tied_names:
        if not names.isdisjoint(tied_names):
            raise InputError(
                f"model.local names a tied tensor, which is not supported: {', '.join(tied_names)}"
            )
    return sorted(names)


class LocalTensors:
    """A *state* is the bytes of the tensors in their own types, concatenated by name."""

    def __init__(self, initial_tensors: Tensors) -> None:
        self.initial_tensors = dict(sorted(initial_tensors.items()))
        self.byte_count = sum(value.nbytes for value in initial_tensors.values())
        self.large_buffers = {
            name: LargeBuffer(value)
            for name, value in initial_tensors.items()
            if has_large_value(value)
        }

    def split_relay_state(self, relay_state: bytes) -> tuple[bytes, Tensors]:
        """Return the algorithm's part, and the tensors. No bytes stand for the initial state."""
        if not relay_state:
            return b"", self.initial_tensors
        start = len(relay_state) - self.byte_count
        return relay_state[:start], self._view_state(memoryview(relay_state)[start:])

    @np.errstate(all="ignore")
    def apply_changes(self, tensors: Tensors, changes: Tensors) -> bytes | None:
        """Return the state of `tensors` after `changes`, or None if one of those is not finite."""
        parts = []
        for name, value in tensors.items():
            change, buffer = changes[name].astype(np.float64), self.large_buffers.get(name)
            updated = (buffer.clear_sentinels(value) if buffer else value) + change
            updated = (updated if value.dtype.kind == "f" else np.rint(updated)).astype(value.dtype)
            is_changed = change != 0
            if not np.isfinite(updated, where=is_changed, out=np.ones(value.shape, np.bool_)).all():
                return None
            updated = np.where(is_changed, updated, value)
            if buffer:
                flags = changes[FLAG_PREFIX + name]
                updated[buffer.has_sentinel] = buffer.merge_change(value, change, flags, 1)
            parts.append(updated.tobytes())
        return b"".join(parts)

    def stack_states(self, states: Iterable[Buffer]) -> Tensors:
        """Return each tensor with a first axis for `states`."""
        views = list(map(self._view_state, states))
        return {name: np.stack([view[name] for view in views]) for name in self.initial_tensors}

    def _view_state(self, state: Buffer) -> Tensors:
        tensors: dict[str, Array] = {}
        offset = 0
        for name, value in self.initial_tensors.items():
            tensors[name] = np.frombuffer(state, value.dtype, value.size, offset).reshape(
                value.shape
            )
            offset += value.nbytes
        return tensors
