"""Divides the layers of a user's half among the built-in kernels, the executor and PyTorch."""

import itertools
from collections.abc import Sequence
from typing import Any

from orbitsplit.learning.executor.parts import PartInterceptor, StageFactory, find_static_parts
from orbitsplit.learning.executor.stage import Plans, TiledStage
from orbitsplit.learning.models.stages import Stage, StaticPart
from orbitsplit.learning.models.torch_matching import has_custom_code, match_builtin_layers
from orbitsplit.learning.models.torch_stage import Layer
from orbitsplit.learning.models.torch_state import can_reach


class HalfDivider:
    """The leading layers run on kernels, and the others in one PyTorch stage.

    Code without a fixed graph may return any shape, type or layout, so no stage follows it.
    `other_layers` are those of the other half. Unless `is_divisible`, the half is a single stage.
    """

    def __init__(
        self,
        layers: Sequence[Layer],
        other_layers: Sequence[Layer],
        needs_input_gradient: bool,
        is_divisible: bool,
    ) -> None:
        self._layers = layers
        self._needs_input_gradient, self._is_divisible = needs_input_gradient, is_divisible
        self._builtin_stages, self._builtin_count = match_builtin_layers(layers)
        tensors = _list_tensors(layers[: self._builtin_count])  # A stage overwrites its gradients.
        if self._builtin_count and not (
            len(set(tensors)) == len(tensors)
            and self._can_separate(self._builtin_count, other_layers)
        ):
            self._builtin_stages, self._builtin_count = [], 0
        self._plans: dict[int, Plans] = {}  # by the number of layers

    def count_kernel_layers(self, create_stage: StageFactory, clip_count: int) -> int:
        """Return the number of leading layers that have a fixed graph in training."""
        start, layers = self._builtin_count, self._layers

        def is_static(count: int) -> bool:
            return count == start or self._create_tiled_stage(create_stage, count).has_plan(
                clip_count
            )

        if is_static(len(layers)):
            return len(layers)
        counts = [count for count in range(start + 1, len(layers)) if layers[count].input_shape]
        count = max(itertools.takewhile(is_static, counts), default=start)
        return count if self._can_separate(count, ()) else start

    def has_custom_backward(self) -> bool:
        """Return whether a plan so far has recorded a custom autograd function."""
        plans = (plan for each in self._plans.values() for plan in each.values())
        return any(not isinstance(plan, str) and plan.has_custom_backward for plan in plans)

    def find_parts(
        self, create_stage: StageFactory, clip_count: int, kernel_count: int
    ) -> tuple[StaticPart, ...]:
        """Return those of the layers after the first `kernel_count`."""
        if not (layers := self._layers[kernel_count:]):
            return ()
        stage = create_stage(layers)
        stage.needs_input_gradient = self._needs_gradient(kernel_count)
        return tuple(find_static_parts(stage, create_stage, clip_count))

    def build_stages(
        self,
        kernel_count: int,
        parts: Sequence[StaticPart],
        create_guarded_stage: StageFactory,
        create_stage: StageFactory,
    ) -> tuple[list[Stage], int | None]:
        """Also return how many of the first stages need no backward pass, if the input needs none."""
        stages = list(self._builtin_stages) if kernel_count else []
        frozen_count = None if self._needs_input_gradient else 0
        start, tiled_stage = self._builtin_count * bool(kernel_count), None
        if kernel_count > start:
            stages.append(
                tiled_stage := self._create_tiled_stage(create_guarded_stage, kernel_count)
            )
            frozen_count = frozen_count if self._needs_gradient(kernel_count) else len(stages)
        if layers := self._layers[kernel_count:]:
            stages.append(stage := create_stage(layers))
            stage.needs_input_gradient = self._needs_gradient(kernel_count)
            if parts:
                stage.enclose_training_pass = PartInterceptor(stage, parts, create_guarded_stage)
            frozen_count = frozen_count if self._needs_gradient(len(self._layers)) else len(stages)
            if tiled_stage:  # The two continue one random stream in each pass.
                tiled_stage.always_seeds = True
                stage.seeds_forward = tiled_stage.fallback.seeds_backward = False
        return stages, frozen_count

    def _create_tiled_stage(self, create_stage: StageFactory, stop: int) -> TiledStage:
        fallback = create_stage(self._layers[self._builtin_count : stop])
        fallback.needs_input_gradient = self._needs_gradient(self._builtin_count)
        return TiledStage(fallback, self._plans.setdefault(stop, {}))

    def _needs_gradient(self, count: int) -> bool:
        """Return whether the output of the first `count` layers does."""
        return self._needs_input_gradient or has_trained_layer(self._layers[:count])

    def _can_separate(self, count: int, other_layers: Sequence[Layer]) -> bool:
        """Return whether no later layer, nor one of `other_layers`, can reach the first `count`."""
        tensors = _list_tensors(self._layers[:count])
        targets = [
            *tensors,
            *(inner for each in self._layers[:count] for inner in each.module.modules()),
        ]
        return (
            self._is_divisible
            and set(tensors).isdisjoint(_list_tensors(self._layers[count:]))
            and not any(
                has_custom_code(layer) and can_reach(layer.module, targets)
                for layer in (*self._layers[count:], *other_layers)
            )
        )


def _list_tensors(layers: Sequence[Layer]) -> list[Any]:
    return [
        tensor for each in layers for tensor in (*each.module.parameters(), *each.module.buffers())
    ]


def has_trained_layer(layers: Sequence[Layer]) -> bool:
    return any(value.requires_grad for layer in layers for value in layer.module.parameters())
