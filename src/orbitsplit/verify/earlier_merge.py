"""The merge of formats 1 to 4, with which their versions are verified and their disks migrated."""

from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.learning.codecs import Int8PayloadCodec, MixedPayloadCodec
from orbitsplit.learning.layout import Array, Buffer, Tensors, format_tensors, parse_tensors
from orbitsplit.learning.merge.buffers import BufferHistory
from orbitsplit.learning.merge.merger import MergedEntry, Merger
from orbitsplit.learning.plugins.codecs import PluginPayloadCodec
from orbitsplit.learning.strategies import MergeStrategy
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records.format_history import EarlierRelease
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.verify.earlier_steps import build_earlier_strategy
from orbitsplit.verify.large_matrices import build_audit_strategy


class EarlierMerger(Merger):
    """Revision 2 of the merge, which formats 3 and 4 had by default."""

    @staticmethod
    def build_strategy(settings: Strategy) -> MergeStrategy:
        return build_earlier_strategy(settings, revision=2)

    def select_format_3_codec(self) -> None:
        """Its extras had the bits of the other words, and a user's decoder had a constant seed."""
        if isinstance(self.codec, MixedPayloadCodec):
            self.codec = Int8PayloadCodec(self._format.segment_sizes)
        elif isinstance(self.codec, PluginPayloadCodec):
            self.codec.compute_decoder_seed = lambda body: 0

    def convert_words(self, words: Array, target: Merger) -> Array:
        """Return a payload's or a sum's `words` in the order of `target`. Its further words are 0."""
        offsets = np.cumsum(self._format.segment_sizes)[:-1]
        segments = dict(zip(self._format.segment_keys, np.split(words, offsets), strict=True))
        sizes = zip(target._format.segment_keys, target._format.segment_sizes, strict=True)
        return np.concatenate(
            [segments.get(key, np.zeros(size, words.dtype)) for key, size in sizes]
        )


class _Revision1Merger(EarlierMerger):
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


MERGER_TYPES_BY_REVISION = {2: EarlierMerger, 1: _Revision1Merger}


def build_earlier_merger(
    release: EarlierRelease,
    scenario: Scenario,
    initial_file: Buffer,
    relay_count: int,
    version_format: VersionFormat,
    is_exact: bool = True,
) -> EarlierMerger:
    """Without `is_exact`, the step of a large matrix is estimated."""
    merger_type = MERGER_TYPES_BY_REVISION[release.merge_revision]
    merger = merger_type(
        scenario,
        initial_file,
        release.buffer_names,
        relay_count,
        None if is_exact else build_audit_strategy(merger_type.build_strategy(scenario.strategy)),
        version_format,
        release.parameter_aliases,
        release.wide_buffer_names,
        release.fine_buffer_names,
    )
    if release.format_version < 4:
        merger.select_format_3_codec()
    return merger


def convert_state(state: bytes, merger: Merger) -> bytes:
    """Return an earlier format's `state`, with the initial value of each tensor that it lacks.

    `merger` is the current one of the same settings. The state of a user's strategy stays.
    """
    stored, initial = parse_tensors(state), parse_tensors(merger.initial_state)
    if merger.has_user_strategy() or initial.keys() <= stored.keys():
        return state
    return format_tensors(initial | stored)
