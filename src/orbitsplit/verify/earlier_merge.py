"""The merge of formats 1 to 4, with which their versions are verified."""

from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.merge.buffers import BufferHistory
from orbitsplit.learning.merge.merger import MergedEntry, Merger
from orbitsplit.learning.strategies import MergeStrategy
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.verify.earlier_steps import build_earlier_strategy


class _Revision2Merger(Merger):
    @staticmethod
    def build_strategy(settings: Strategy) -> MergeStrategy:
        return build_earlier_strategy(settings, revision=2)


class _Revision1Merger(Merger):
    """A buffer has one word, and becomes its parent plus the mean change."""

    @staticmethod
    def build_strategy(settings: Strategy) -> MergeStrategy:
        return build_earlier_strategy(settings, revision=1)

    def _list_wide_names(self, tensors: Tensors, wide_buffer_names: Collection[str]) -> list[str]:
        return []

    def _update_buffers(
        self,
        tensors: Tensors,
        changes: Tensors,
        history: BufferHistory,
        entries: Sequence[MergedEntry],
        version: int,
        fraction: float,
    ) -> None:
        for name in self._buffer_names:
            parent, change = tensors[name], changes[name]
            if parent.dtype.kind != "f":
                change = np.rint(change).astype(np.int64)
            updated = np.asarray(parent + change).astype(parent.dtype)
            is_variance = parent.dtype.kind == "f" and name.endswith("running_var")
            tensors[name] = np.where(updated < 0, parent, updated) if is_variance else updated


MERGER_TYPES_BY_REVISION: dict[int, type[Merger]] = {1: _Revision1Merger, 2: _Revision2Merger}
