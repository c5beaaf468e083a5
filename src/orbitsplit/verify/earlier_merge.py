"""The merge of formats 1 to 5, with which their versions are verified and their disks migrated."""

import itertools
import math
from collections.abc import Callable, Collection, Mapping, Sequence

import numpy as np

from orbitsplit.learning.codecs import Int8PayloadCodec, MixedPayloadCodec
from orbitsplit.learning.layout import Array, Buffer, Tensors, format_tensors, parse_tensors
from orbitsplit.learning.merge.buffers import BaseWeights, BufferHistory
from orbitsplit.learning.merge.merger import MergedEntry, Merger
from orbitsplit.learning.merge.robust import Aggregate, compute_trimmed_mean, count_outliers
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX, MIN_LARGE_MAGNITUDE, LargeBuffer
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.learning.plugins.codecs import PluginPayloadCodec
from orbitsplit.learning.strategies import MergeStrategy
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records.format_history import EarlierRelease
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.learning import Strategy
from orbitsplit.verify.earlier_steps import build_earlier_strategy, estimate_convergence_state


def is_first_change(buffer: LargeBuffer, base: Array, parent: Array, change: Array) -> bool:
    """Return whether `change` from `base`, or `parent`, replaces a sentinel or a large initial value.

    Before format 4, a change was a float32 difference, which lacks the digits of such a new value.
    """
    is_set = buffer.find_unset(base) & ((change != 0) | ~buffer.find_unset(parent))
    is_replaced = buffer.find_initial_large(base) & (np.abs(change) >= MIN_LARGE_MAGNITUDE)
    return bool((is_set | is_replaced).any())


class Format5Merger(Merger):
    """A robust aggregation acted on the buffers' changes, and all bases counted with their weights."""

    max_untracked_staleness = math.inf

    def _aggregate_buffers(
        self,
        changes: Tensors,
        base_weights: dict[str, BaseWeights],
        aggregate: Aggregate,
        parent: Tensors,
        history: BufferHistory,
        entries: Sequence[MergedEntry],
    ) -> None:
        trim_count = count_outliers(self._settings, len(entries))
        for name, rows in aggregate.buffer_changes.items() if aggregate.selected is None else ():
            mean = compute_trimmed_mean(list(rows.reshape(len(rows), -1)), trim_count)
            changes[name] = mean.reshape(rows.shape[1:])


class EarlierMerger(Format5Merger):
    """Revision 2 of the merge, which formats 3 and 4 had by default."""

    @staticmethod
    def build_strategy(settings: Strategy, roles: ParameterRoles = NO_ROLES) -> MergeStrategy:
        return build_earlier_strategy(settings, revision=2)

    def select_format_3_codec(self) -> None:
        """Its extras had the bits of the other words, and a user's decoder had a constant seed."""
        if isinstance(self.codec, MixedPayloadCodec):
            self.codec = Int8PayloadCodec(self._format.segment_sizes)
        elif isinstance(self.codec, PluginPayloadCodec):
            self.codec.compute_decoder_seed = lambda body: 0

    def find_inexact_buffer(
        self, words: Array, target: Merger, bases: Sequence[Tensors], parent: Tensors
    ) -> str | None:
        """Return the name of a buffer whose new value `convert_words` would lose or distort.

        `words` are a payload, or a round's sum over its least weight, of changes from `bases`.
        """
        changes = self.layout.view_tensors(self._format.restore_change(words.astype(np.float64)))
        for name in sorted(target.large_buffers.keys() - self.large_buffers.keys()):
            buffer = target.large_buffers[name]
            if any(is_first_change(buffer, b[name], parent[name], changes[name]) for b in bases):
                return name
        return None

    def convert_words(self, words: Array, target: Merger, base: Tensors, weight: int) -> Array:
        """Return the `words` of a payload, or of a sum of total `weight`, in the order of `target`.

        A further flag tells whether its element is set in `base`. Other further words are 0.
        """
        offsets = np.cumsum(self._format.segment_sizes)[:-1]
        segments = dict(zip(self._format.segment_keys, np.split(words, offsets), strict=True))
        for name in target.large_buffers.keys() - self.large_buffers.keys():
            buffer = target.large_buffers[name]
            is_set = ~buffer.find_unset(base[name])
            segments[0, FLAG_PREFIX + name] = weight * is_set[buffer.has_sentinel]
            for key in segments.keys() & {(0, name), (1, name)}:  # They counted from the sentinel.
                segments[key] = segments[key] * is_set.ravel()
        sizes = zip(target._format.segment_keys, target._format.segment_sizes, strict=True)
        return np.concatenate(
            [segments.get(key, np.zeros(size, words.dtype)) for key, size in sizes]
        )

    def convert_state(
        self, state: bytes, target: Merger, version: int, load_version: Callable[[int], Tensors]
    ) -> bytes:
        """Return the `state` after `version` with the tensors that `target` needs and it lacks."""
        stored, phase = parse_tensors(state), target.get_phase(version - 1)
        added = self._rebuild_history(version, load_version)
        if not phase.has_user_strategy():
            added |= parse_tensors(phase.initial_state)
            added |= estimate_convergence_state(stored, added)
        return state if added.keys() <= stored.keys() else format_tensors(added | stored)

    def _rebuild_history(self, version: int, load_version: Callable[[int], Tensors]) -> Tensors:
        """Return the buffers of the possible base versions, unless the state has them."""
        return {}


class _Revision1Merger(EarlierMerger):
    """A buffer has one word, and becomes its parent plus the mean change."""

    @staticmethod
    def build_strategy(settings: Strategy, roles: ParameterRoles = NO_ROLES) -> MergeStrategy:
        return build_earlier_strategy(settings, revision=1)

    def _rebuild_history(self, version: int, load_version: Callable[[int], Tensors]) -> Tensors:
        first_version = max(version - self._scenario.round.get_max_staleness(), 0)
        numbers = range(first_version, version + 1) if self._buffer_names else ()
        history = BufferHistory({})
        for number, pair in enumerate(
            itertools.pairwise(map(load_version, numbers)), first_version
        ):
            for name in self._buffer_names:
                history.record_change(name, number, pair[0][name], pair[1][name])
        return history.export_tensors(first_version)

    def _list_wide_names(self, tensors: Tensors, wide_buffer_names: Collection[str]) -> list[str]:
        return []

    def _update_buffers(
        self,
        tensors: Tensors,
        changes: Tensors,
        history: BufferHistory,
        base_weights: Mapping[str, BaseWeights],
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
) -> EarlierMerger:
    merger_type = MERGER_TYPES_BY_REVISION[release.merge_revision]
    merger = merger_type(
        scenario,
        initial_file,
        release.buffer_names,
        relay_count,
        version_format,
        release.parameter_aliases,
        release.wide_buffer_names,
        release.fine_buffer_names,
    )
    if release.format_version < 4:
        merger.select_format_3_codec()
    return merger
