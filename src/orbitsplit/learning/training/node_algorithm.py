"""One node's instance of the user's algorithm in one round, with its context."""

import copy
import functools
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from orbitsplit.learning.layout import FloatArray, Layout, Tensors
from orbitsplit.learning.models.stages import Chain
from orbitsplit.learning.plugins.algorithm import Algorithm, RoundContext, copy_tensors
from orbitsplit.learning.plugins.instances import PluginInstance, convert_tensor, convert_tensors
from orbitsplit.learning.training.losses import (
    compute_target_gradient,
    compute_target_offsets,
    expand_labels,
    is_multilabel,
)
from orbitsplit.learning.training.sessions import TrainingSetup

_Batch = tuple[FloatArray, FloatArray]  # images and targets


class _SharedFlag:
    """A witness's copy of the context has the same one."""

    is_set = False

    def __deepcopy__(self, memo: object) -> "_SharedFlag":
        return self


@dataclass(frozen=True, repr=False)
class _SequentialContext(RoundContext):
    """A relay's context under SplitFed V2, if the halves take different numbers of steps."""

    steps_ended: _SharedFlag = field(default_factory=_SharedFlag)

    def __getattribute__(self, name: str) -> Any:
        if name == "step_count" and self.steps_ended.is_set:
            raise ValueError(
                'the halves take different numbers of steps, with training.scheme = "splitfed_v2", '
                "so no context.step_count fits the whole change; use context.step_counts[name]"
            )
        return super().__getattribute__(name)

    def __repr__(self) -> str:
        return f"RoundContext({vars(self)})"


class NodeAlgorithm:
    """Only the two methods that see a batch import PyTorch."""

    # It gets the same steps, and its results are discarded: its later methods may read what it keeps.
    observer: "NodeAlgorithm | None" = None

    def __init__(
        self,
        setup: TrainingSetup,
        algorithm: Algorithm,
        seed: int,
        context: RoundContext,
        role: str,
    ) -> None:
        self._setup, self.methods, self._context = setup, algorithm.methods, context
        self._instance = PluginInstance(algorithm.factory, seed, role=role)

    def augment_batches(self, batches: list[_Batch]) -> list[_Batch]:
        """Return each batch's new images, in the front's memory order, and its new targets."""
        if "augment_batch" not in self.methods:
            return batches
        from orbitsplit.learning.plugins.batches import augment_batches

        clips = [(self._view_clips(images), targets) for images, targets in batches]
        axes = (0, 2, 3, 1) if self._setup.model.has_channels_last_input else (0, 1, 2, 3)
        return [
            (np.ascontiguousarray(images.transpose(axes)), targets)
            for images, targets in augment_batches(self._instance, clips, self._context)
        ]

    def prepare_relay_witness(self) -> None:
        """Let it augment a batch first, because the sensors' witnesses may be in another process."""
        if "augment_batch" not in self.methods:
            return
        from orbitsplit.learning.plugins.batches import convert_batch

        setup = self._setup
        indices = np.arange(setup.settings.batch_size) % len(setup.images)
        targets = expand_labels(setup.labels[indices], setup.class_count)
        batch = convert_batch(self._view_clips(setup.images[indices]), targets)
        self._sensor_context = copy.deepcopy(self._context)  # kept, so that no other gets its id
        self._instance.prepare_witness("augment_batch", *batch, self._sensor_context)

    def _view_clips(self, images: FloatArray) -> FloatArray:
        return images.transpose(0, 3, 1, 2) if self._setup.model.has_channels_last_input else images

    def differentiate_loss(
        self, logits: FloatArray, targets: FloatArray
    ) -> tuple[FloatArray, float]:
        from orbitsplit.learning.plugins.batches import differentiate_loss

        if self.observer:
            self.observer.differentiate_loss(logits.copy(), targets.copy())
        return differentiate_loss(self._instance, logits, targets, self._context)

    def correct_gradient(self, chain: Chain, gradient: FloatArray, parameters: FloatArray) -> None:
        """Replace `gradient` of the `parameters` of `chain`, tensor by tensor."""
        if self.observer:
            self.observer.correct_gradient(chain, gradient.copy(), parameters)
        layout, aliases = chain.parameter_layout, self._setup.merger.aliases
        views, values = layout.view_tensors(gradient), layout.view_tensors(parameters)
        local_names = self._setup.local_tensors.initial_tensors
        names = [name for name in views if name not in aliases and name not in local_names]
        calls = (
            (
                functools.partial(
                    convert_tensor, shape=views[name].shape, subject=f"the gradient of {name!r}"
                ),
                (name, views[name].copy(), values[name].copy(), self._context),
            )
            for name in names
        )
        results = self._instance.map_method("correct_gradient", calls)
        for name, result in zip(names, results, strict=True):
            views[name][...] = result
        for name in views.keys() & aliases.keys():
            views[name][...] = views[aliases[name]]

    def compute_tensors(self, method_name: str, layout: Layout, *inputs: Tensors) -> Tensors:
        """Return the result of a method from dictionaries to a dictionary with `layout`."""
        if isinstance(self._context, _SequentialContext):
            self._context.steps_ended.is_set = True
        convert = functools.partial(convert_tensors, shapes=layout.shapes)
        return self._instance.call_method(
            method_name, convert, *map(copy_tensors, inputs), self._context
        )


def differentiate_targets(
    setup: TrainingSetup,
    node: NodeAlgorithm | None,
    logits: FloatArray,
    targets: FloatArray,
    batch_size: int,
) -> tuple[FloatArray, float]:
    """Like `losses.compute_target_gradient`, with the logit adjustment and any loss of `node`."""
    logits = logits + compute_target_offsets(
        targets, is_multilabel(setup.labels), setup.logit_adjustment, setup.logit_smoothing
    )
    if node is None or "compute_loss" not in node.methods:
        return compute_target_gradient(logits, targets, is_multilabel(setup.labels), batch_size)
    gradient, loss = node.differentiate_loss(logits, targets)
    return gradient * np.float32(len(targets) // batch_size), loss * len(targets)


def start_algorithm(
    setup: TrainingSetup,
    seed: int,
    position: tuple[int, int, float],
    dictionaries: Sequence[Tensors],
    back_step_count: float | None = None,
    role: str = "",
) -> NodeAlgorithm | None:
    """`position` is the context's relay, base version and step count, and `dictionaries` the rest.

    On a relay, that step count is the front's, and `back_step_count` the back's.
    """
    if (algorithm := setup.merger.algorithm) is None:
        return None
    (relay, base_version, step_count), aliases = position, setup.merger.aliases
    parameters, broadcast, relay_state = map(copy_tensors, dictionaries)
    parameters = {name: value for name, value in parameters.items() if name not in aliases}
    step_counts = dict.fromkeys(parameters, step_count)
    context_class = RoundContext
    if back_step_count is not None:
        step_count = back_step_count
        back_names = parameters.keys() & setup.model.back.parameter_layout.shapes.keys()
        step_counts |= dict.fromkeys(back_names, step_count)
        if setup.settings.scheme == "splitfed_v2" and set(step_counts.values()) != {step_count}:
            context_class = _SequentialContext
    context = context_class(
        relay,
        base_version,
        step_count,
        setup.settings.learning_rate,
        parameters,
        broadcast,
        relay_state,
        step_counts,
    )
    return NodeAlgorithm(setup, algorithm, seed, context, role)
