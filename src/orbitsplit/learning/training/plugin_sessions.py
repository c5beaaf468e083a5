"""The sessions of a job with the user's algorithm or activation codec.

Each session has its own instances of them, so a round stays a pure function of its plan and its base
version. An invitation holds the front layers, and then the sensors' parts of the algorithm's state.
"""

import dataclasses
import itertools
from typing import NamedTuple

import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.codecs import ActivationCodec
from orbitsplit.learning.layout import Array, Buffer, FloatArray, Layout, Tensors, view_file_tensors
from orbitsplit.learning.merge.merger import Update
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.learning.plugins.algorithm import EXTRAS_PREFIX, add_prefix
from orbitsplit.learning.plugins.codecs import PluginActivationCodec, count_encoded_bytes
from orbitsplit.learning.plugins.instances import PluginError, find_plugin
from orbitsplit.learning.training.halves import ModelHalf
from orbitsplit.learning.training.losses import expand_labels
from orbitsplit.learning.training.node_algorithm import (
    NodeAlgorithm,
    differentiate_targets,
    start_algorithm,
)
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.sessions import BackSession, FrontSession, TrainingSetup
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.learning import Training

_BACK_METHODS = {"compute_loss", "correct_gradient"}
_RESULT_METHODS = {"correct_change", "compute_extras", "update_relay_state"}


class Encoding(NamedTuple):
    """One batch's activations under the user's codec."""

    shape: tuple[int, ...]
    byte_count: int
    is_channels_last: bool


class PluginSetup:
    """What the plug-ins' sessions of a job share."""

    def __init__(
        self, scenario: Scenario, setup: TrainingSetup, version_file: Buffer, trial_clips: Array
    ) -> None:
        """`version_file` is version 0. Calls before the job get the training clips `trial_clips`."""
        model, settings = setup.model, setup.settings
        self.algorithm = algorithm = setup.merger.algorithm
        self.methods = algorithm.methods if algorithm else frozenset()
        self._codec_factory = find_plugin(scenario, "training.activation_codec_")
        self.sensor_layouts = self.list_sensor_layouts(model)
        self.trial_batch = np.resize(trial_clips, settings.batch_size)
        # No size or time may depend on a value, so every batch has as many views as the first.
        self.view_count = self._count_views(setup, version_file)
        self._batch_size = settings.batch_size * (self.view_count or 1)
        # With crossings, the halves exchange float32 values, which have already passed the codec.
        self._encoding = None if model.crossing_fronts else self.describe_encoding(model)
        self.activation_byte_count = self._encoding.byte_count if self._encoding else None
        counts = (layout.value_count for layout in (model.front.layout, *self.sensor_layouts))
        ends = itertools.accumulate(counts, initial=0)
        self.invitation_slices = list(itertools.starmap(slice, itertools.pairwise(ends)))
        self.sends_targets = "augment_batch" in self.methods or setup.is_labelled is not None
        self.changes_steps = self.sends_targets or not self.methods.isdisjoint(_BACK_METHODS)

    def _count_views(self, setup: TrainingSetup, version_file: Buffer) -> int | None:
        """Return the length of the tuple of views, or None if a batch stays one tensor."""
        if self.algorithm is None or "augment_batch" not in self.methods:
            return None
        tensors = view_file_tensors(version_file) | setup.local_tensors.initial_tensors
        layouts = [setup.model.front.parameter_layout, *self.sensor_layouts]
        sources = tensors, self.algorithm.initial_broadcast, self.algorithm.read_relay_state(b"")
        dictionaries = [
            {name: source[name] for name in layout.shapes}
            for layout, source in zip(layouts, sources, strict=True)
        ]
        node = start_algorithm(setup, 0, _get_position(None, 1), dictionaries)
        assert node
        try:
            return node.count_views(self.trial_batch)
        except PluginError as error:
            raise InputError(str(error)) from error

    def list_sensor_layouts(self, model: SplitModel) -> list[Layout]:
        """Return the parts of the algorithm's state that a sensor with the cut of `model` needs."""
        back_names = model.back.parameter_layout.shapes
        return self.algorithm.list_sensor_layouts(back_names) if self.algorithm else []

    def describe_encoding(self, model: SplitModel) -> Encoding | None:
        """Return that of the activations of `model`, or None without the user's codec."""
        if self._codec_factory is None:
            return None
        shape = (self._batch_size, *model.activation_shape)
        byte_count = count_encoded_bytes(self._codec_factory, [shape])[0]
        return Encoding(shape, byte_count, model.has_channels_last_activations)

    def create_codec(
        self, seed: int, role: str, encoding: Encoding | None = None
    ) -> ActivationCodec | None:
        """`encoding` defaults to that between the halves."""
        if self._codec_factory is None or (encoding := encoding or self._encoding) is None:
            return None
        return PluginActivationCodec(self._codec_factory, seed, *encoding, role)


def _get_position(plan: RoundPlan | None, step_count: float) -> tuple[int, int, float]:
    """Without a `plan`, the round is relay 0's first."""
    return (plan.relay, plan.base_version, step_count) if plan else (0, 0, step_count)


def _count_half_steps(settings: Training, plan: RoundPlan | None) -> tuple[float, float]:
    """Return the optimiser steps in the front's change and in the back's."""
    if plan is None:
        return 1, settings.sensors_per_round if settings.scheme == "splitfed_v2" else 1
    mean_count = plan.compute_mean_step_count()
    back_count = {"splitfed_v1": mean_count, "splitfed_v2": sum(map(len, plan.steps))}.get(
        settings.scheme, len(plan.steps)
    )
    is_averaged = plan.has_fronts or settings.scheme == "splitfed_v1"
    return mean_count if is_averaged else len(plan.steps), back_count


class PluginFrontSession(FrontSession):
    _algorithm: NodeAlgorithm | None = None

    def __init__(
        self,
        setup: TrainingSetup,
        plugins: PluginSetup,
        invitation: Buffer,
        clip_indices: Array,
        seed: int,
        plan: RoundPlan | None,
        step_count: int,
    ) -> None:
        chain, layouts = setup.model.front, plugins.sensor_layouts
        values = np.frombuffer(invitation, np.float32)
        front, *vectors = (values[part] for part in plugins.invitation_slices)
        super().__init__(setup, front.data, clip_indices, seed)
        self._codec, self._plugins = plugins.create_codec(seed, "sensor") or setup.codec, plugins
        if plugins.methods.isdisjoint(("augment_batch", "correct_gradient")):
            return
        dictionaries = [chain.parameter_layout.view_tensors(front)]
        dictionaries += map(Layout.view_tensors, layouts, vectors)
        position = _get_position(plan, step_count)
        self._algorithm = start_algorithm(setup, seed, position, dictionaries, role="sensor")
        if self._algorithm and "correct_gradient" in plugins.methods:
            self._half.correct_gradient = self._algorithm.correct_gradient
            if "augment_batch" in plugins.methods:  # The two must be called in the steps' order.
                self._max_queued_count = 1

    def _draw_batches(self, count: int) -> list[tuple[FloatArray, Array]]:
        batches, node = super()._draw_batches(count), self._algorithm
        return node.augment_batches(batches, self._plugins.view_count) if node else batches

    def _gather_labels(self, indices: Array) -> Array:
        if self._plugins.sends_targets:
            return self._setup.gather_target_rows(indices)
        return super()._gather_labels(indices)


class PluginBackSession(BackSession):
    def __init__(
        self,
        setup: TrainingSetup,
        plugins: PluginSetup,
        version_file: Buffer,
        seed: int,
        plan: RoundPlan | None,
    ) -> None:
        super().__init__(setup, version_file, seed, plan.relay_state if plan else b"")
        self._codec, self._plugins = plugins.create_codec(seed, "relay") or setup.codec, plugins
        self._allows_fused_step = not plugins.changes_steps
        self._algorithm, self._plan = None, plan
        self._nodes: dict[ModelHalf, NodeAlgorithm | None] = {}
        if (algorithm := plugins.algorithm) is None or plugins.methods == {"augment_batch"}:
            return
        tensors = view_file_tensors(version_file)
        self._parameter_layout = Layout(tensors, setup.merger.distinct_names)
        dictionaries = [
            algorithm.read_broadcast(tensors),
            algorithm.read_relay_state(self._algorithm_state),
        ]
        vectors = map(Layout.flatten_tensors, plugins.sensor_layouts, dictionaries)
        self.invitation = b"".join([self.front, *(vector.tobytes() for vector in vectors)])
        parameters = {name: tensors[name] for name in self._parameter_layout.shapes}
        self._dictionaries = [parameters, *dictionaries]
        self._algorithm = self._start_node(seed, *_count_half_steps(setup.settings, plan), "relay")

    def _start_node(
        self, seed: int, front_step_count: float, back_step_count: float, role: str
    ) -> NodeAlgorithm:
        position = _get_position(self._plan, front_step_count)
        node = start_algorithm(
            self._setup, seed, position, self._dictionaries, back_step_count, role
        )
        assert node
        node.prepare_relay_witness(self._plugins.trial_batch)
        return node

    def _create_half(self, sensor: int | None, seed: int) -> ModelHalf:
        """A sensor's own copy of the back has its own object, as it has its own optimiser."""
        half, node = super()._create_half(sensor, seed), self._algorithm
        if node and sensor is not None and not node.methods.isdisjoint(_BACK_METHODS):
            step_count = self._plan.count_sensor_steps()[sensor] if self._plan else 1
            node = self._start_node(seed, step_count, step_count, "back copy")
            if not node.methods.isdisjoint(_RESULT_METHODS):
                node.observer = self._algorithm
        if node and "correct_gradient" in node.methods:
            half.correct_gradient = node.correct_gradient
        self._nodes[half] = node
        return half

    def _compute_logit_gradient(
        self, half: ModelHalf, logits: FloatArray, labels: bytes
    ) -> tuple[FloatArray, float]:
        setup, plugins, node = self._setup, self._plugins, self._nodes[half]
        if not (plugins.sends_targets or "compute_loss" in plugins.methods):
            return super()._compute_logit_gradient(half, logits, labels)
        if plugins.sends_targets:
            rows = np.frombuffer(labels, np.float32).reshape(-1, setup.target_row_length)
        else:
            rows = expand_labels(np.frombuffer(labels, setup.labels.dtype), setup.class_count)
        return differentiate_targets(
            setup, node, half, logits, rows, setup.settings.batch_size, plugins.view_count
        )

    def _encode_changes(self, changes: Tensors) -> Update:
        algorithm, node, merger = self._plugins.algorithm, self._algorithm, self._setup.merger
        if algorithm is None or node is None:
            return super()._encode_changes(changes)
        layout = self._parameter_layout
        change = {name: changes[name] for name in layout.shapes}
        if "correct_change" in algorithm.methods:
            change = node.compute_tensors("correct_change", layout, change)
        if "compute_extras" in algorithm.methods:
            extras = node.compute_tensors("compute_extras", algorithm.extras_layout, change)
            changes = changes | add_prefix(EXTRAS_PREFIX, extras)
        update = super()._encode_changes(changes | merger.add_aliases(change))
        if update.defect or "update_relay_state" not in algorithm.methods:
            return update
        decoded, state_layout = merger.decode_change(update.payload), algorithm.relay_state_layout
        sent_change = {name: decoded[name] for name in layout.shapes}
        state = state_layout.flatten_tensors(
            node.compute_tensors("update_relay_state", state_layout, change, sent_change)
        )
        if not np.isfinite(state).all():
            if self._setup.mechanism:  # A refusal would depend on the data.
                return update
            return merger.encode_change(np.full(merger.layout.value_count, np.nan, np.float32))
        return dataclasses.replace(update, relay_state=state.tobytes())
