"""The fixed-point merge.

A contribution is a vector of int32 values and its weight is an integer, so the open round is an
int64 sum that does not depend on arrival order. Tensors are concatenated in name order.
docs/reference/merge.md specifies the arithmetic.
"""

import copy
import math
import operator
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from types import SimpleNamespace
from typing import Any, NamedTuple, Protocol

import numpy as np
from msgspec.structs import astuple
from numpy.typing import NDArray

from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.codecs import (
    MAX_FIXED_POINT_VALUE,
    Int8PayloadCodec,
    Int32PayloadCodec,
    MixedPayloadCodec,
    PayloadCodec,
    add_weighted_values,
)
from orbitsplit.learning.layout import (
    THREAD_VALUE_COUNT,
    Array,
    Buffer,
    Layout,
    Tensors,
    format_tensors,
    list_slices,
    parse_tensors,
)
from orbitsplit.learning.merge.buffers import (
    BaseWeights,
    BufferHistory,
    list_channel_buffers,
    update_buffer,
)
from orbitsplit.learning.merge.checksums import compute_checksums
from orbitsplit.learning.merge.fixed_point import FixedPointFormat
from orbitsplit.learning.merge.robust import Aggregate, aggregate_words, select_values
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX, LargeBuffer, has_large_value
from orbitsplit.learning.merge.statistic_correction import (
    compute_terms,
    correct_mean,
    correct_variance,
)
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.learning.plugins.algorithm import EXTRAS_PREFIX, describe_shapes, load_algorithm
from orbitsplit.learning.plugins.codecs import PluginPayloadCodec
from orbitsplit.learning.plugins.instances import HiddenStateError, find_plugin
from orbitsplit.learning.plugins.strategies import PluginStrategy, list_strategy_methods
from orbitsplit.learning.process_settings import keep_denormals
from orbitsplit.learning.strategies import MergeStrategy, RoundSummary, build_strategy
from orbitsplit.learning.version_format import VersionFormat
from orbitsplit.records.events import NORM_LIMIT
from orbitsplit.records.layout import omit_broadcast
from orbitsplit.scenario import Scenario
from orbitsplit.threads import map_in_threads

BUFFER_SCALE = 2.0**20
MAX_TOTAL_WEIGHT = 2**32  # times MAX_FIXED_POINT_VALUE is below 2**63
FRACTIONAL_WEIGHT_UNIT = 256
TERMS_PREFIX = "terms/"  # then a running mean's name, in the buffers' history
ENCODED_PAYLOAD_NAME = "payload/encoded"


class MergedEntry(Protocol):
    """What a commit reads of a manifest's entry."""

    @property
    def relay(self) -> Any: ...

    @property
    def base_version(self) -> int: ...

    @property
    def clip_count(self) -> int: ...

    @property
    def weight(self) -> int: ...


class Origin(NamedTuple):
    """A contribution's relay. A strategy's `get_weight` gets each field that it has a parameter for."""

    relay: int
    region: int
    region_name: str


@dataclass(frozen=True)
class Update:
    """A relay's encoded change of the model. With a `defect` other than NORM_LIMIT, it holds zeros."""

    payload: bytes
    defect: str | None
    checksums: tuple[int, ...]
    relay_state: bytes = b""  # that an acknowledgement promotes; empty if it is unchanged
    loss: float | None = None  # the mean over the round's clips


class Merger:
    """Encodes, weights and sums contributions, and computes versions. Holds no round state."""

    build_strategy = staticmethod(build_strategy)
    # Above this staleness limit, the buffers' history also ends at the oldest base of any relay.
    # That costs 4 bytes for each relay in every state file, which a short history does not repay.
    max_untracked_staleness: float = 8

    def __init__(
        self,
        scenario: Scenario,
        initial_version_file: Buffer,
        buffer_names: Collection[str],
        relay_count: int,
        version_format: VersionFormat | None = None,
        aliases: Mapping[str, str] | None = None,
        wide_buffer_names: Collection[str] = (),
        fine_buffer_names: Collection[str] = (),
        parameter_roles: ParameterRoles = NO_ROLES,
    ) -> None:
        """By default no tensor is frozen.

        `aliases` maps each further name of a tied parameter to its first, which plug-ins see alone.
        `wide_buffer_names` have high words whatever their shape, and flags for their sentinels.
        `fine_buffer_names` have fraction words.
        """
        self.aliases = dict(aliases or {})
        self.version_format = version_format or VersionFormat({}, ())
        tensors = omit_broadcast(self.version_format.parse_version(initial_version_file))
        self.algorithm = load_algorithm(scenario, tensors, {*buffer_names, *self.aliases})
        extras = {
            EXTRAS_PREFIX + name: np.zeros(shape, np.float32)
            for name, shape in describe_shapes(self.algorithm)[1].items()
        }
        self.large_buffers = {
            name: LargeBuffer(value)
            for name, value in tensors.items()
            if name in wide_buffer_names and has_large_value(value)
        }
        flags = {
            FLAG_PREFIX + name: np.zeros(buffer.has_sentinel.sum())
            for name, buffer in self.large_buffers.items()
            if buffer.has_sentinel.any()
        }
        self.layout = Layout(tensors | extras | flags, [*tensors, *extras, *flags])
        self._is_private = scenario.privacy.clip_norm is not None  # No clip count may matter.
        self._settings = scenario.strategy
        self._is_weighted_by_clips = self._settings.weighting == "clips" and not self._is_private
        self._relay_count = relay_count
        self.parameter_names = [name for name in tensors if name not in buffer_names]
        self.distinct_names = [name for name in self.parameter_names if name not in self.aliases]
        self._buffer_names = [name for name in tensors if name in buffer_names]
        self._normalized_layers = [
            layer  # none with a frozen or local tensor
            for layer in parameter_roles.normalized_layers
            if set(astuple(layer)) <= {*tensors, None}
        ]
        self.float_names = [name for name, value in tensors.items() if value.dtype.kind == "f"]
        self.keeps_payloads = scenario.strategy.keeps_payloads()
        # A mask in a parameter has no gradient. A strategy gets 0 for it, and cannot change it.
        self.non_finite_masks = {
            name: ~np.isfinite(tensors[name])
            for name in self.parameter_names
            if not np.isfinite(tensors[name]).all()
        }
        training = scenario.training
        # A buffer's change does not depend on the learning rate, so neither does its scale.
        scales = dict.fromkeys(self.parameter_names, 2.0 ** training.get_fixed_point_bits())
        for name in self._buffer_names:
            scales[name] = BUFFER_SCALE if tensors[name].dtype.kind == "f" else 1
        scales |= dict.fromkeys(extras, BUFFER_SCALE) | dict.fromkeys(flags, 1)
        self.wide_names = self._list_wide_names(tensors, wide_buffer_names)
        self.fine_names = sorted(tensors.keys() & fine_buffer_names)
        self._format = FixedPointFormat(self.layout, scales, self.wide_names, self.fine_names)
        self.word_count = sum(self._format.segment_sizes)
        self.sum_byte_count = self.word_count * np.dtype(np.int64).itemsize
        self.codec = self._create_codec(scenario, slice(len(tensors), len(tensors) + len(extras)))
        self.payload_byte_count = self.codec.byte_count  # with the user's codec, an upper bound

        # A round holds at most one contribution for each relay and admissible base version.
        max_staleness = scenario.round.get_max_staleness()
        self.max_weight = MAX_TOTAL_WEIGHT // (relay_count * (max_staleness + 1))
        if self.max_weight == 0:
            raise InputError(
                f"round.max_staleness_versions = {max_staleness} with {relay_count} relays allows "
                f"more than {MAX_TOTAL_WEIGHT} contributions in one round"
            )
        self._max_clip_count = (
            training.sensors_per_round * training.steps_per_round * training.batch_size
        )
        self._seed = scenario.seed
        self._strategy_factory = find_plugin(scenario, "strategy.")
        if self._strategy_factory:
            self._has_custom_weights = "get_weight" in list_strategy_methods(self._strategy_factory)
        else:
            self._builtin_strategy = self.build_strategy(scenario.strategy, parameter_roles)
            self._has_custom_weights = False
        # The built-in strategies give equal tensors equal steps.
        self._strategy_names = (
            self.distinct_names if self._strategy_factory else self.parameter_names
        )
        # Runs of format 1, which have no `staleness_scales_step`, may hold this combination.
        is_weighted = self._settings.weighting != "clips" or self._settings.staleness_exponent
        if self._has_custom_weights and is_weighted and self._settings.staleness_scales_step:
            raise InputError(
                f"strategy.weighting = {self._settings.weighting!r} and strategy.staleness_exponent "
                f"= {self._settings.staleness_exponent:g} have no effect: "
                f"{self._describe_strategy()} has a method get_weight, which replaces them"
            )
        if self._has_custom_weights and scenario.round.partial_sums:
            raise InputError(
                f"round.partial_sums = true needs equal weights for equal clip counts and staleness, "
                f"but {self._describe_strategy()} has a method get_weight"
            )
        if self._has_custom_weights and self.keeps_payloads:
            raise InputError(
                f"strategy.aggregation = {self._settings.aggregation!r} ignores the weights, "
                f"but {self._describe_strategy()} has a method get_weight"
            )
        self.initial_state = self._create_initial_state(tensors)
        self._scenario = scenario
        self._earlier_mergers = [
            type(self)(
                phase,
                initial_version_file,
                buffer_names,
                relay_count,
                version_format,
                aliases,
                wide_buffer_names,
                fine_buffer_names,
                parameter_roles,
            )
            for phase in scenario.list_phases()[:-1]
        ]
        for earlier in self._earlier_mergers:
            if describe_shapes(earlier.algorithm) != describe_shapes(self.algorithm):
                raise InputError(
                    "training.algorithm_factory: a fork must keep the names and shapes of the "
                    "broadcast, the extras and the relay state"
                )

    def _list_wide_names(self, tensors: Tensors, wide_buffer_names: Collection[str]) -> list[str]:
        """A variance is in the squared unit of its layer's input, so one word's range is too small."""
        channel_names = list_channel_buffers(tensors, self._buffer_names)
        return sorted(tensors.keys() & {*channel_names, *wide_buffer_names})

    def _create_codec(self, scenario: Scenario, extras: slice) -> PayloadCodec:
        """`extras` is the range of their segments."""
        training, sizes = scenario.training, self._format.segment_sizes
        if factory := find_plugin(scenario, "training.update_codec_"):
            names, scale = self.parameter_names, 2.0 ** training.get_fixed_point_bits()
            return PluginPayloadCodec(
                factory, self.layout, names, self.word_count, scale, self.aliases
            )
        if training.update_bits == 32:
            return Int32PayloadCodec(sizes)
        if sizes[extras]:
            return MixedPayloadCodec(sizes, extras)
        return Int8PayloadCodec(sizes)

    def has_user_strategy(self) -> bool:
        return self._strategy_factory is not None

    def delegate_plugins(self, create_proxy: Callable[[str], Callable[..., Any]]) -> "Merger":
        """Return a copy for an aggregator in a process that must not run the user's code.

        Each method that would reach that code is replaced by `create_proxy` of its dotted name.
        """
        merger, names = copy.copy(self), []
        if self._strategy_factory or (
            self.algorithm and "update_broadcast" in self.algorithm.methods
        ):
            names.append("commit")
        if self._has_custom_weights:
            names.append("get_weight")
        vars(merger).update({name: create_proxy(name) for name in names})
        merger.algorithm = merger._strategy_factory = None
        if isinstance(self.codec, PluginPayloadCodec):
            merger.codec = self.codec.delegate_decoding(create_proxy("codec.decode_values"))
        return merger

    def estimate_payload_bytes(self) -> int:
        if isinstance(self.codec, PluginPayloadCodec):
            return self.codec.measure_sample_bytes()
        return self.payload_byte_count

    def add_aliases(self, tensors: Tensors) -> Tensors:
        return tensors | {alias: tensors[name] for alias, name in self.aliases.items()}

    def copy_parameters(self, tensors: Tensors, names: Collection[str]) -> Tensors:
        """Return the tensors `names` in float64, with 0 where version 0 is not finite."""
        parameters = {name: tensors[name].astype(np.float64) for name in names}
        for name in self.non_finite_masks.keys() & parameters.keys():
            parameters[name][self.non_finite_masks[name]] = 0
        return parameters

    def get_phase(self, base_version: int) -> "Merger":
        """Return the merger of the round after `base_version`: another only before a fork."""
        if not self._earlier_mergers:
            return self
        return [*self._earlier_mergers, self][self._scenario.find_phase_index(base_version)]

    def encode_change(self, change: Array) -> Update:
        """Quantise `change`, a vector in the order of `layout`."""
        return self.encode_tensors(self.layout.view_tensors(change), change.dtype.type)

    def encode_tensors(self, changes: Tensors, dtype: type[np.floating[Any]]) -> Update:
        """Quantise the tensors of `layout`, which are rounded to `dtype` first."""
        words, defect = self._format.quantize_change(changes, dtype), None
        if words is None:
            is_finite = np.isfinite(self.layout.flatten_tensors(changes, dtype)).all()
            defect = "out_of_range" if is_finite else "non_finite"
            words = np.zeros(self.word_count, np.int32)
        payload = self.codec.encode_values(words)
        return Update(payload, defect, compute_checksums(self.codec.decode_values(payload)))

    def get_weight(self, clip_count: int, staleness: int, origin: Origin | None = None) -> int:
        """Return a weight in [1, max_weight], or 0 for a contribution without clips."""
        if clip_count <= 0:
            return 0
        if self._is_private:
            clip_count = self._max_clip_count
        is_proportional = self._has_custom_weights or self._is_weighted_by_clips
        exponent = self._settings.staleness_exponent
        if self._has_custom_weights:
            relative_weight = self._get_custom_weight(clip_count, staleness, origin)
        else:
            relative_weight = (clip_count if is_proportional else 1) * (1 + staleness) ** -exponent
        unit = min(
            FRACTIONAL_WEIGHT_UNIT if self._has_custom_weights or exponent else 1,
            self.max_weight / (self._max_clip_count if is_proportional else 1),
        )
        return round(min(max(unit * relative_weight, 1), self.max_weight))

    def check_payload(self, payload: Buffer) -> str | None:
        """Return the reason to refuse `payload`, if there is one."""
        is_size_fixed = not isinstance(self.codec, PluginPayloadCodec)
        if is_size_fixed and len(payload) != self.payload_byte_count:
            return "wrong_shape"
        values = self.codec.decode_values(payload)
        parts = [values[part] for part in list_slices(len(values), THREAD_VALUE_COUNT)]
        if any(map_in_threads(_is_out_of_range, parts)):
            return "out_of_range"
        limit = self._settings.max_update_norm
        return NORM_LIMIT if limit and self._compute_norm(values) > limit else None

    def flag_large_update(self, update: Update) -> Update:
        """A header declares the excess, so that any later aggregator gives the same reason."""
        limit = self._settings.max_update_norm
        if limit and not update.defect and self.measure_norm(update.payload) > limit:
            return replace(update, defect=NORM_LIMIT)
        return update

    def measure_norm(self, payload: Buffer) -> float:
        """Return the L2 norm of the parameters' change."""
        return self._compute_norm(self.codec.decode_values(payload))

    def _compute_norm(self, words: Array) -> float:
        """A matrix product would round differently on another CPU."""
        squares = [
            np.square(words[self.layout.slices[name]], dtype=np.float64).sum()
            for name in self.distinct_names
        ]
        return math.sqrt(math.fsum(squares)) / 2.0 ** self._scenario.training.get_fixed_point_bits()

    @keep_denormals()
    def aggregate_payloads(self, payloads: Sequence[Buffer]) -> Aggregate:
        """Return the argument of `commit` if `keeps_payloads`. They are in the manifest's order."""
        vectors = [self.codec.decode_values(payload) for payload in payloads]
        slices = [self.layout.slices[name] for name in self.distinct_names]
        flag_names = [name for name in self.layout.slices if name.startswith(FLAG_PREFIX)]
        buffer_names = self._buffer_names + flag_names
        return aggregate_words(self._settings, self._format, vectors, slices, buffer_names)

    def create_sum(self) -> NDArray[np.int64]:
        """Return the sum of an empty round."""
        return np.zeros(self.word_count, np.int64)

    def add_payload(self, merged_sum: NDArray[np.int64], payload: Buffer, weight: int) -> None:
        """Add `weight` times a payload that `check_payload` accepted to `merged_sum`."""
        if not 1 <= weight <= self.max_weight:
            raise ValueError(f"weight = {weight} is outside [1, {self.max_weight}]")
        values = self.codec.decode_values(payload)
        map_in_threads(
            lambda part: add_weighted_values(merged_sum[part], values[part], weight),
            list_slices(len(values), THREAD_VALUE_COUNT),
        )

    def add_partial_sum(
        self, merged_sum: NDArray[np.int64], partial_sum: Buffer, weight: int
    ) -> None:
        """Add `weight` times the bytes of a sum of payloads that each have that weight."""
        add_weighted_values(merged_sum, np.frombuffer(partial_sum, np.int64), weight)

    def decode_change(self, payload: Buffer) -> Tensors:
        """Return each tensor's change, the extras and the flags. Float64 holds them exactly."""
        change = self._format.restore_change(self.codec.decode_values(payload).astype(np.float64))
        return self.layout.view_tensors(change)

    def format_payload(self, payload: Buffer) -> bytes:
        """Return a safetensors file of `decode_change`, and of the bytes of any other codec than int32."""
        tensors = self.decode_change(payload)
        if not isinstance(self.codec, Int32PayloadCodec):
            tensors[ENCODED_PAYLOAD_NAME] = np.frombuffer(payload, np.uint8)
        return format_tensors(tensors)

    @keep_denormals()
    def commit(
        self,
        parent_file: Buffer,
        state: Buffer,
        merged_sum: NDArray[np.int64],
        entries: Sequence[MergedEntry],
        version: int,
        aggregate: Aggregate | None = None,
    ) -> tuple[bytes, bytes]:
        """Return the file and the strategy state of `version`: a pure function of the arguments.

        An `aggregate` replaces the weighted mean.
        """
        total_weight = sum(entry.weight for entry in entries)
        if total_weight <= 0:
            raise ValueError(f"total_weight = {total_weight} must be positive")
        tensors = self.version_format.parse_version(parent_file)
        state_tensors = parse_tensors(state)
        history, parent_tensors = BufferHistory(state_tensors), dict(tensors)
        base_weights = dict.fromkeys(self._buffer_names, _sum_base_weights(entries))
        if aggregate is None:
            mean_words = merged_sum / float(total_weight)
            change = self.layout.view_tensors(self._format.restore_change(mean_words))
        else:
            change = self.layout.view_tensors(aggregate.change)
            self._aggregate_buffers(change, base_weights, aggregate, tensors, history, entries)
        parameters = self.copy_parameters(tensors, self._strategy_names)
        staleness = sum(entry.weight * (version - 1 - entry.base_version) for entry in entries)
        summary = RoundSummary(
            version, len(entries), total_weight, self._relay_count, staleness / total_weight
        )
        discount = self._compute_staleness_discount(entries, version)
        try:
            with np.errstate(all="ignore"):
                result = self._start_strategy(version).update_parameters(
                    parameters,
                    {name: change[name] for name in self._strategy_names},
                    self._select_state(state_tensors, version),
                    summary,
                )
                new_parameters, new_state = _unpack_update(result)
                for name, value in self._convert_parameters(new_parameters).items():
                    parent = tensors[name]
                    updated = value if discount == 1 else parent + discount * (value - parent)
                    mask = self.non_finite_masks.get(name)
                    tensors[name] = updated if mask is None else np.where(mask, parent, updated)
            tensors = self.add_aliases(tensors)
            new_state = _convert_finite_tensors(new_state, "state tensor", None)
            if self._buffer_names:
                fraction = self._compute_buffer_fraction(new_state, len(entries))
                self._update_buffers(tensors, change, history, base_weights, version, fraction)
                self._correct_statistics(
                    tensors, parent_tensors, history, base_weights, version, fraction
                )
                max_staleness = self._scenario.round.get_max_staleness()
                if max_staleness > self.max_untracked_staleness:
                    bases = ((entry.relay, entry.base_version) for entry in entries)
                    history.record_bases(self._relay_count, bases)
                new_state |= history.export_tensors(version - max_staleness)
            state_file = format_tensors(new_state)
        except HiddenStateError:
            raise
        except (Exception, SystemExit) as error:
            raise JobError(
                f"{self._describe_strategy()} failed at version {version}: "
                f"{format_user_error(error)}"
            ) from error
        if self.algorithm:
            tensors |= self.algorithm.update_broadcast(tensors, change, summary)
        return self.version_format.format_version(tensors), state_file

    def compute_trial_commit(self, initial_file: Buffer, update: Update) -> bytes:
        """Return the file and the state of a version 1 that holds only `update`."""
        merged_sum = self.create_sum()
        self.add_payload(merged_sum, update.payload, 1)
        entry = SimpleNamespace(relay=0, base_version=0, clip_count=1, weight=1)
        return b"".join(self.commit(initial_file, self.initial_state, merged_sum, [entry], 1))

    def _start_strategy(self, version: int) -> MergeStrategy:
        """Return an instance that depends on no earlier call."""
        if self._strategy_factory:
            return PluginStrategy(self._strategy_factory, self._seed, version)
        return copy.copy(self._builtin_strategy)

    def _compute_buffer_fraction(self, state: Tensors, contribution_count: int) -> float:
        """Return how far the buffers move to the round's mean: less if the step was reduced too."""
        if not self._settings.is_step_normalized():
            return 1.0
        return min(1.0, 2 * contribution_count / float(state["peak_count"]))

    def _aggregate_buffers(
        self,
        changes: Tensors,
        base_weights: dict[str, BaseWeights],
        aggregate: Aggregate,
        parent: Tensors,
        history: BufferHistory,
        entries: Sequence[MergedEntry],
    ) -> None:
        """Replace each buffer's `changes` and `base_weights` by those of the values that are kept."""
        bases = np.array([entry.base_version for entry in entries])
        for name in self._buffer_names:
            offsets = {
                base: self._compute_base_offset(name, parent[name], history, {base: 1})
                for base in base_weights[name]
            }
            own_changes = aggregate.buffer_changes[name]
            values = own_changes + np.stack([offsets[base] for base in bases])
            is_set = np.ones(values.shape, np.bool_)
            if (flags := aggregate.buffer_changes.get(FLAG_PREFIX + name)) is not None:
                is_set[:, self.large_buffers[name].has_sentinel] = flags > 0
            is_kept = select_values(self._settings, values, is_set, aggregate.selected)
            counts = is_kept.sum(axis=0)
            changes[name] = np.asarray(sum(own_changes * is_kept) / np.maximum(counts, 1))
            base_weights[name] = {base: is_kept[bases == base].sum(axis=0) for base in offsets}
            if flags is not None:
                is_merged = np.asarray(counts > 0, np.float64)
                changes[FLAG_PREFIX + name] = is_merged[self.large_buffers[name].has_sentinel]

    def _compute_base_offset(
        self, name: str, parent: Array, history: BufferHistory, base_weights: BaseWeights
    ) -> Array:
        large_buffer = self.large_buffers.get(name)
        clear = large_buffer.clear_sentinels if large_buffer else np.asarray
        return history.compute_base_offset(name, parent, base_weights, clear)

    def _update_buffers(
        self,
        tensors: Tensors,
        changes: Tensors,
        history: BufferHistory,
        base_weights: Mapping[str, BaseWeights],
        version: int,
        fraction: float,
    ) -> None:
        """Replace the parent's buffers in `tensors`, and add them to `history`."""
        for name in self._buffer_names:
            parent, large_buffer = tensors[name], self.large_buffers.get(name)
            offset = self._compute_base_offset(name, parent, history, base_weights[name])
            change = changes[name] + offset
            step_fraction = fraction if parent.dtype.kind == "f" else 1
            tensors[name] = update_buffer(name, parent, step_fraction * change)
            if large_buffer and (flags := changes.get(FLAG_PREFIX + name)) is not None:
                values = large_buffer.merge_change(parent, change, flags, step_fraction)
                tensors[name][large_buffer.has_sentinel] = values
            history.record_change(name, version - 1, parent, tensors[name])

    def _correct_statistics(
        self,
        tensors: Tensors,
        parent: Tensors,
        history: BufferHistory,
        base_weights: Mapping[str, BaseWeights],
        version: int,
        fraction: float,
    ) -> None:
        """Move the statistics in `tensors` from the contributions' bases to the new weights."""
        for layer in self._normalized_layers:
            terms, new_terms = compute_terms(layer, parent), compute_terms(layer, tensors)
            key = TERMS_PREFIX + layer.mean_name
            if not np.isfinite(terms).all():
                continue
            corrections = {layer.mean_name: correct_mean, layer.variance_name: correct_variance}
            for name, correct in corrections.items() if self._settings.is_step_normalized() else ():
                offset = history.compute_base_offset(key, terms, base_weights[name], np.asarray)
                tensors[name] = correct(tensors[name], terms + fraction * offset, new_terms)
                history.record_change(name, version - 1, parent[name], tensors[name])
            history.record_change(key, version - 1, terms, new_terms)  # also for a later fork

    def _select_state(self, tensors: Tensors, version: int) -> Tensors:
        """After a fork, another strategy starts afresh, unless its state has the same tensors."""
        forks = self._scenario.before_fork
        if not forks or version != forks[-1].version + 1:
            return tensors
        earlier, settings = forks[-1].strategy, self._settings
        initial = parse_tensors(self.initial_state)
        identify = operator.attrgetter("optimizer", "factory", "arguments")
        if identify(earlier) == identify(settings) or (
            {name: value.shape for name, value in tensors.items()}
            == {name: value.shape for name, value in initial.items()}
        ):
            return tensors
        return initial

    def _compute_staleness_discount(self, entries: Sequence[MergedEntry], version: int) -> float:
        """Return the factor of the step: the weighted mean alone cancels a common discount."""
        settings = self._settings
        exponent = settings.staleness_exponent
        if self._has_custom_weights or not (exponent and settings.staleness_scales_step):
            return 1.0
        counts = [entry.clip_count if self._is_weighted_by_clips else 1 for entry in entries]
        return math.fsum(
            count * max(version - entry.base_version, 1) ** -exponent
            for count, entry in zip(counts, entries, strict=True)
        ) / max(sum(counts), 1)

    def _create_initial_state(self, tensors: Tensors) -> bytes:
        parameters = self.copy_parameters(tensors, self._strategy_names)
        try:
            state = self._start_strategy(0).create_state(parameters)
            return format_tensors(_convert_finite_tensors(state, "state tensor", None))
        except (Exception, SystemExit) as error:
            raise InputError(
                f"{self._describe_strategy()}: create_state failed: {format_user_error(error)}"
            ) from error

    def _convert_parameters(self, parameters: Mapping[str, Array]) -> Tensors:
        if differing_names := set(parameters) ^ set(self._strategy_names):
            raise ValueError(f"missing or unknown parameters {sorted(map(str, differing_names))}")
        converted = _convert_finite_tensors(parameters, "parameter", np.float32)
        for name, tensor in converted.items():
            if tensor.shape != self.layout.shapes[name]:
                raise ValueError(
                    f"parameter {name!r} has shape {tensor.shape}, "
                    f"expected {self.layout.shapes[name]}"
                )
        return converted

    def _get_custom_weight(self, clip_count: int, staleness: int, origin: Origin | None) -> float:
        call = f"{self._describe_strategy()}: get_weight({clip_count}, {staleness})"
        fields = origin._asdict() if origin else {}
        call += f" for relay-{origin.relay}" if origin else ""
        try:
            strategy: Any = self._start_strategy(0)
            weight, repeated_weight = (
                float(strategy.compute_weight(clip_count, staleness, fields)) for _ in range(2)
            )
        except (Exception, SystemExit) as error:
            raise JobError(f"{call} failed: {format_user_error(error)}") from error
        if not math.isfinite(weight):
            raise JobError(f"{call} returned {weight}, expected a finite number")
        if weight != repeated_weight:
            raise JobError(
                f"{call} returned {weight} and then {repeated_weight}; "
                "it must depend on its arguments alone"
            )
        return weight

    def _describe_strategy(self) -> str:
        if self._settings.factory is None:
            return f"strategy.optimizer = {self._settings.optimizer!r}"
        return f"strategy.factory = {self._settings.factory!r}"


def _sum_base_weights(entries: Sequence[MergedEntry]) -> BaseWeights:
    base_weights = Counter[int]()
    for entry in entries:
        base_weights[entry.base_version] += entry.weight
    return base_weights


def _is_out_of_range(values: Array) -> bool:
    """No int32 is above the limit, which saves a pass over the usual payload."""
    return int(values.min()) < -MAX_FIXED_POINT_VALUE or (
        values.dtype != np.int32 and int(values.max()) > MAX_FIXED_POINT_VALUE
    )


def _unpack_update(result: Any) -> tuple[Mapping[str, Array], Mapping[str, Array]]:
    match result:
        case (Mapping() as parameters, state):
            return parameters, state
    raise TypeError(
        f"update_parameters returned a {type(result).__name__}, "
        "expected the pair (parameters, state) of dictionaries"
    )


def _convert_finite_tensors(
    tensors: Mapping[str, Array], kind: str, dtype: type[np.float32] | None
) -> Tensors:
    if not isinstance(tensors, Mapping):
        raise TypeError(f"expected a dictionary of {kind}s, not a {type(tensors).__name__}")
    converted = {name: np.asarray(tensor, dtype) for name, tensor in tensors.items()}
    for name, tensor in converted.items():
        if not np.isfinite(tensor).all():
            raise ValueError(f"{kind} {name!r} has non-finite values")
    return converted
