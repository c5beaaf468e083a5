"""Checks a user's model before a job, and chooses its division (journal/start-up-checks.md).

The checks that can only refuse run once for each structure of a model. Those whose findings change
a job's numbers run once for each seed, weights and data, so that no job depends on another.
"""

import contextlib
import dataclasses
import functools
import gc
from collections.abc import Callable, Iterator

import msgspec
import numpy as np
import torch
from torch import nn

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.activation_cache import BLOCK_TOLERANCE
from orbitsplit.learning.executor.stage import TiledStage
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.merge.sentinels import has_large_value
from orbitsplit.learning.merge.step_gains import ParameterRoles
from orbitsplit.learning.models.architecture import describe_cut
from orbitsplit.learning.models.check_cache import CacheEntry
from orbitsplit.learning.models.check_steps import StepSource
from orbitsplit.learning.models.flops import FlopCount
from orbitsplit.learning.models.portability import reject_custom_layers
from orbitsplit.learning.models.stages import Cut, Division, SplitModel
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_calls import join_layers, preserve_state
from orbitsplit.learning.models.torch_crossings import build_crossing_fronts
from orbitsplit.learning.models.torch_cuts import call_model, call_modules
from orbitsplit.learning.models.torch_freezing import check_frozen_buffers, select_frozen_names
from orbitsplit.learning.models.torch_model import TracedModel, create_user_module
from orbitsplit.learning.models.torch_reference import Reference, is_close
from orbitsplit.learning.models.torch_state import describe_state
from orbitsplit.learning.models.value_reads import has_value_read
from orbitsplit.learning.seeding import digest_generators, seed_generators
from orbitsplit.scenario.sections.learning import Model, Training

_OUTLIER_SCALE = 1000  # of the other clips of a batch, so that any coupling shows
_MIN_EXACT_INTEGER = 2**23  # A smaller count of steps stays within float32's integers in any job.


class _Findings(msgspec.Struct):
    division: Division
    flop_counts: tuple[FlopCount, FlopCount]
    constant_buffer_names: list[str]
    statistic_momenta: dict[str, float]
    parameter_roles: ParameterRoles
    has_constant_front: bool


@contextlib.contextmanager
def _postpone_full_collections() -> Iterator[None]:
    """Each takes up to a second with a library such as `transformers`, and the checks cause many."""
    thresholds = gc.get_threshold()
    gc.set_threshold(*thresholds[:2], 2**30)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


@_postpone_full_collections()
def split_user_model(
    settings: Model,
    training: Training,
    images: Images,
    class_count: int,
    seed: int,
    load_tensors: Callable[[SplitModel], Tensors] | None,
    crossing_cuts: tuple[Cut | None, ...] = (),
) -> SplitModel:
    """Return the fastest division into stages that trains as the model does in PyTorch.

    `load_tensors` returns the initial weights of a model, if they are not the factory's.
    """
    cut, input_shape = settings.cut, images.shape[1:]

    def create_module(tensors: Tensors | None) -> nn.Module:
        module = create_user_module(settings, input_shape, class_count, seed)
        if tensors:
            _load_state(module, tensors)
        return module

    traced, tensors = TracedModel(create_module(None), cut, input_shape, class_count), None
    reject_custom_layers(traced.list_custom_layers())
    if load_tensors and (tensors := load_tensors(traced.split(Division()))):
        # The first pass may fill a cache, so it must follow the load.
        traced = TracedModel(create_module(tensors), cut, input_shape, class_count)
    check = _ModelCheck(traced, settings, training, images, class_count)
    findings = check.load_findings(seed, lambda: create_module(tensors))
    fields = msgspec.structs.asdict(findings)
    model = dataclasses.replace(traced.split(findings.division, is_guarded=True), **fields)
    check.plan_merged_step(model)
    if crossing_cuts:  # The cache of a constant front would bypass the crossings.
        fronts = build_crossing_fronts(traced, model, input_shape, crossing_cuts)
        model = dataclasses.replace(model, crossing_fronts=fronts, has_constant_front=False)
    return model


class _ModelCheck:
    def __init__(
        self,
        traced: TracedModel,
        settings: Model,
        training: Training,
        images: Images,
        class_count: int,
    ) -> None:
        self._traced, self._settings, self._batch_size = traced, settings, training.batch_size
        self._plain_model = traced.split(Division())
        self._source = StepSource(self._plain_model, training, images, class_count)
        self._custom_layers = traced.list_custom_layers()

    def load_findings(self, seed: int, create_module: Callable[[], nn.Module]) -> _Findings:
        """Compute them, unless another task has. Either way, the model is left in the same state."""
        module, model = self._traced.module, self._plain_model
        if self._custom_layers:
            self._take_first_step()
        structure = (
            self._settings,
            self._source.describe_sizes(),
            [(name, type(each).__qualname__) for name, each in module.named_modules()],
            [(name, each.shape, each.dtype.str) for name, each in model.initial_tensors.items()],
            model.buffer_names,
        )
        values = [*model.initial_tensors.values(), self._source.clips]
        entry = CacheEntry(_Findings, (structure, seed), values)
        if findings := entry.load_value():
            return findings
        acceptance = CacheEntry(bool, structure)
        state = describe_state(module) if self._custom_layers else None
        reference = Reference(
            create_module(), self._settings.cut, self._traced.divide_module, self._source
        )
        division = self._select_division(reference)
        if not (is_accepted := acceptance.load_value()):
            self._check_training(reference, division)
        findings = self._compute_findings(reference, division)
        if state is None or describe_state(module) == state:
            acceptance.store_value(True)
            entry.store_value(findings)
        else:  # The checks have filled a cache, so a task that skipped them would differ.
            if is_accepted:
                self._check_training(reference, division)
            reference.fill_caches(module)
        return findings

    def plan_merged_step(self, model: SplitModel) -> None:
        """Forked workers then inherit the plan, which each would otherwise record."""
        for stage in model.back.stages:
            if isinstance(stage, TiledStage):
                stage.has_plan(self._source.count_merged_clips())

    def _take_first_step(self) -> None:
        """A library's cache of random values thus has the same ones whether or not checks follow."""
        module, clips = self._traced.module, self._source.clips[: self._batch_size]
        with (
            contextlib.suppress(Exception, SystemExit),
            preserve_state(module),
        ):  # Checks report it.
            seed_generators(0)
            call_model(module, self._settings.cut, torch.tensor(clips), torch.clone)

    def _check_training(self, reference: Reference, division: Division) -> None:
        """If kernels run all layers, their graph is free of effects and has just been compared."""
        is_static = self._traced.is_static(division)
        difference = None if is_static else reference.find_difference(self._plain_model, False)
        if self._custom_layers:
            if difference:  # It may have ended before its largest batch.
                reference.run_steps(self._traced.module)
            difference = reference.check_state(self._traced.module, is_static) or difference
            reference.check_precision()
        if difference:
            raise InputError(
                f"model.factory = {self._settings.factory!r} with "
                f"{describe_cut(self._settings.cut)} does not train as it does in PyTorch when two "
                f"sensors' steps are interleaved: {difference}. A layer may use only its input, "
                "its half's state_dict and the global random generators. Check "
                f"{join_layers(self._custom_layers, ', ') or 'the factory'}"
            )

    def _compute_findings(self, reference: Reference, division: Division) -> _Findings:
        model = self._plain_model
        names = [name for name in model.buffer_names if name not in division.frozen_names]
        roles, momenta = reference.analyze_statistics(model.batch_norm_momenta)
        return _Findings(
            division,
            reference.flop_counts,
            list(filter(reference.keeps_value, names)),
            momenta,
            roles,
            self._has_constant_front(reference, division),
        )

    @np.errstate(all="ignore")
    def _has_constant_front(self, reference: Reference, division: Division) -> bool:
        """It must neither branch on a value, draw a random one, update a tensor nor couple clips."""
        is_worthwhile = reference.flop_counts[0].product_count > 0
        if (
            self._plain_model.front.parameter_count
            or reference.has_front_branch
            or not is_worthwhile
        ):
            return False
        model, clips = self._traced.split(division), self._source.clips[: self._batch_size]
        initial = {name: value.astype(np.float32) for name, value in model.initial_tensors.items()}
        tensors = initial | {name: initial[name].copy() for name in model.front.layout.slices}
        # Each half of the batch also runs beside other clips, since a layer may undo their scale.
        # Those batches are longer, as are the cache's blocks and those of central training.
        kept_count = (len(clips) + 1) // 2
        other_count = len(clips) - kept_count + 1
        others = self._source.clips[len(clips) :][:other_count] * _OUTLIER_SCALE
        batches = [clips], [others, clips[:kept_count]], [clips[-kept_count:], others]
        seed_generators(0)
        digest = digest_generators()
        try:
            if self._has_front_read(clips):
                return False
            expected, first, last = (
                model.front.forward(each.transpose(0, 2, 3, 1).copy(), tensors, 0)[0]
                for each in map(np.concatenate, batches)
            )
        except JobError:  # It accepts no outlier.
            return False
        return (
            digest_generators() == digest
            and is_close(first[-kept_count:], expected[:kept_count], BLOCK_TOLERANCE, 0)
            and is_close(last[:kept_count], expected[-kept_count:], BLOCK_TOLERANCE, 0)
            and all(
                np.array_equal(tensors[name], initial[name]) for name in model.front.layout.slices
            )
        )

    def _has_front_read(self, clips: FloatArray) -> bool:
        """Return whether Python code reads a value of the clips, as `numpy` does without an operator."""
        front = self._traced.divide_module(module := self._traced.module).front
        with preserve_state(module), torch.no_grad():
            for is_training in (False, True):
                module.train(is_training)
                inputs = torch.tensor(clips)
                if has_value_read(functools.partial(call_modules, front, inputs), [inputs]):
                    return True
        return False

    def _select_division(self, reference: Reference) -> Division:
        names = select_frozen_names(self._traced.module, self._settings.frozen or ())
        check_frozen_buffers(self._traced.module, names, reference.is_constant)
        names.update(self._traced.untrained_parameter_names)
        candidates = self._plain_model.buffer_names if self._settings.omit_frozen_parameters else []
        frozen_names = tuple(
            name for name in candidates if name in names and reference.is_constant(name)
        )
        exact_names = _list_exact_buffers(self._plain_model, reference, frozen_names)
        # The plain division's check reports a model's own error.
        with contextlib.suppress(Exception):
            division = self._traced.propose_division(self._batch_size, exact_names)
            division = division._replace(frozen_names=frozen_names)
            if division.uses_kernels and not reference.find_difference(
                self._traced.split(division), allows_ties=True
            ):
                return division
        return Division(frozen_names=frozen_names, exact_names=exact_names)


def _list_exact_buffers(
    model: SplitModel, reference: Reference, frozen_names: tuple[str, ...]
) -> tuple[str, ...]:
    """Return the integer buffers that float32 may round: large ones, and any count but BatchNorm's."""
    step_counters = {f"{prefix}.num_batches_tracked" for prefix in model.batch_norm_momenta}
    return tuple(
        name
        for name, value in model.initial_tensors.items()
        if value.dtype.kind != "f"
        and value.itemsize >= 4
        and name not in frozen_names
        and (
            has_large_value(value, _MIN_EXACT_INTEGER)
            or not (name in step_counters or reference.is_constant(name))
        )
    )


def _load_state(module: nn.Module, tensors: Tensors) -> None:
    try:
        module.train()
        load_state(module, {name: value.copy() for name, value in tensors.items()})
    except (Exception, SystemExit) as error:
        raise InputError(
            f"model.initial_weights_path: load_state_dict failed: {format_user_error(error)}"
        ) from error
