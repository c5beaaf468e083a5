"""One node's instance of the user's algorithm in one round, with its context."""

import copy
import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from orbitsplit.learning.layout import Array, FloatArray, Layout, Tensors
from orbitsplit.learning.models.stages import Chain
from orbitsplit.learning.plugins.algorithm import Algorithm, RoundContext, copy_tensors
from orbitsplit.learning.plugins.instances import PluginInstance, convert_tensor, convert_tensors
from orbitsplit.learning.plugins.loss_batch import LossBatch
from orbitsplit.learning.training.halves import ModelHalf
from orbitsplit.learning.training.losses import (
    compute_target_gradient,
    compute_target_offsets,
    is_multilabel,
)
from orbitsplit.learning.training.sessions import TrainingSetup

_Batch = tuple[FloatArray, FloatArray]  # images, and the rows of `gather_target_rows`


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
        self._reads_outputs = algorithm.reads_outputs
        self._instance = PluginInstance(algorithm.factory, seed, role=role)

    def count_views(self, indices: Array) -> int | None:
        """Return the length of the tuple that `augment_batch` makes of these clips, if it makes one."""
        from orbitsplit.learning.plugins.batches import count_views

        batch = self._setup.images[indices], self._setup.gather_target_rows(indices)
        return count_views(self._instance, *self._start_batch(batch), self._context)

    def augment_batches(self, batches: list[_Batch], view_count: int | None) -> list[_Batch]:
        """Return each batch's new images, view after view and in the front's memory order, and targets."""
        if "augment_batch" not in self.methods:
            return batches
        from orbitsplit.learning.plugins.batches import augment_batches

        # Lazily, because each call has its own `context.is_labelled`.
        arguments: Iterator[_Batch] = map(self._start_batch, batches)
        results = augment_batches(self._instance, arguments, self._context, view_count)
        axes = (0, 2, 3, 1) if self._setup.model.has_channels_last_input else (0, 1, 2, 3)
        for (_, rows), (_, targets) in zip(batches, results, strict=True):
            rows[:, : targets.shape[1]] = targets
        return [
            (np.ascontiguousarray(images.transpose(axes)), rows)
            for (_, rows), (images, _) in zip(batches, results, strict=True)
        ]

    def _start_batch(self, batch: _Batch) -> tuple[FloatArray, FloatArray]:
        """Return the clips and the targets of `augment_batch`, and put their flags in the context."""
        images, rows = batch
        targets, self._context.step_values.is_labelled = self._setup.split_target_rows(rows)
        is_channels_last = self._setup.model.has_channels_last_input
        return images.transpose(0, 3, 1, 2) if is_channels_last else images, targets

    def prepare_relay_witness(self, indices: Array) -> None:
        """Let it augment a batch first, because the sensors' witnesses may be in another process."""
        if "augment_batch" not in self.methods:
            return
        from orbitsplit.learning.plugins.batches import convert_batch

        images, rows = self._setup.images[indices], self._setup.gather_target_rows(indices)
        batch = convert_batch(*self._start_batch((images, rows)))
        self._sensor_context = copy.deepcopy(self._context)  # kept, so that no other gets its id
        self._instance.prepare_witness("augment_batch", *batch, self._sensor_context)

    def differentiate_loss(self, batch: LossBatch) -> tuple[FloatArray, float]:
        from orbitsplit.learning.plugins.batches import differentiate_loss

        if self.observer:  # It comes first, because each call sets the gradients of the outputs.
            self.observer.differentiate_loss(batch)
        return differentiate_loss(self._instance, batch, self._context, self._reads_outputs)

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
    back: ModelHalf,
    logits: FloatArray,
    rows: FloatArray,
    batch_size: int,
    view_count: int | None,
) -> tuple[FloatArray, float]:
    """Like `losses.compute_target_gradient`, with the logit adjustment and any loss of `node`.

    `logits` are those of the last pass of `back`, and `rows` are as from `gather_target_rows`.
    """
    (targets, is_labelled), has_flags = setup.split_target_rows(rows), is_multilabel(setup.labels)
    offsets = compute_target_offsets(
        targets[is_labelled], has_flags, setup.logit_adjustment, setup.logit_smoothing
    )
    batch = LossBatch(
        logits, offsets, targets, is_labelled, batch_size, view_count, back.get_outputs()
    )
    if node and "compute_loss" in node.methods:
        gradient, loss = node.differentiate_loss(batch)
        return gradient * np.float32(len(targets) // batch_size), loss * len(targets)
    # The loss is the mean over the views. A softmax's zero row has none, but a sigmoid's would.
    is_used = batch.repeat_rows(is_labelled | (not has_flags))
    gradient, count = np.zeros_like(logits), view_count or 1
    gradient[is_used], loss = compute_target_gradient(
        logits[is_used] + offsets,
        batch.repeat_rows(targets)[is_used],
        has_flags,
        batch_size * count,
    )
    return gradient, loss / count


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
