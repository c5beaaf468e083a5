"""The stage that runs planned programs in place of a user's layers."""

import functools
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import nn

from orbitsplit.learning.executor.lowering import Plan, plan_pass
from orbitsplit.learning.executor.program import (
    ARENA,
    CONSTANTS,
    INPUT,
    INPUT_GRADIENT,
    OUTPUT,
    OUTPUT_GRADIENT,
    SCRATCH,
    block_pool,
    run_steps,
)
from orbitsplit.learning.executor.purity import pause_collector
from orbitsplit.learning.executor.recording import (
    ImpureCallError,
    NotStaticError,
    Recording,
    record_pass,
)
from orbitsplit.learning.executor.views import Region
from orbitsplit.learning.kernels import allocate_array, native
from orbitsplit.learning.layout import FloatArray, Tensors
from orbitsplit.learning.models.stages import Batch, is_writable
from orbitsplit.learning.models.torch_guard import GuardedStage
from orbitsplit.learning.models.torch_stage import TorchStage
from orbitsplit.learning.seeding import save_generators, seed_generators

Plans = dict[tuple[int, bool], Plan | str]  # or why there is none; by clip count and mode


class _Context(NamedTuple):
    plan: Plan
    memory: dict[Region, Any]
    state: dict[Any, Any]
    arena: FloatArray

    def get_output(self) -> FloatArray:
        output: FloatArray = self.memory[OUTPUT]
        return output


class TiledStage:
    """Each clip count, in training and in evaluation, is recorded and planned at its first pass.

    A pass without a fixed graph runs in the `fallback`. That depends on the code alone, so every
    process decides alike.
    """

    accepts_output_buffer = True

    def __init__(self, fallback: GuardedStage, plans: Plans) -> None:
        self.fallback, self.plans = fallback, plans
        self.exposed_names = fallback.exposed_names
        self.always_seeds = False  # even if its own layers draw no random number
        self._input_byte_count = 4 * math.prod(fallback.input_shape)
        self._torch_pass_count = TorchStage.pass_count  # when the modules' state was last initial

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_torch_pass_count": 0}

    def get_plan(self, clip_count: int, is_training: bool) -> Plan | str:
        if (key := (clip_count, is_training)) not in self.plans:
            try:
                with pause_collector():
                    self.plans[key] = self._create_plan(clip_count, is_training)
            except (Exception, NotStaticError) as error:  # The fallback reports the user's errors.
                if _is_out_of_memory(error):  # Another process would have a plan.
                    raise MemoryError(f"recording the model for {clip_count} clips") from error
                self.plans[key] = str(error)
        return self.plans[key]

    def has_plan(self, clip_count: int, is_training: bool = True) -> bool:
        return not isinstance(self.get_plan(clip_count, is_training), str)

    def record_streams(self) -> None:
        self.fallback.record_streams()

    def runs_user_code(self, context: Any) -> bool:
        return not isinstance(context, _Context) or context.plan.has_custom_backward

    def forward(
        self, inputs: Batch, tensors: Tensors, seed: int, output: FloatArray | None = None
    ) -> tuple[FloatArray, Any]:
        plan = self.get_plan(native.count_samples(inputs, self._input_byte_count), True)
        if isinstance(plan, str):
            result, context = self.fallback.forward(inputs, tensors, seed)
            return result.copy(), context  # Its backward pass may read the original.
        self._check_state(lambda copies: self.fallback.forward(inputs, copies, seed), tensors)
        self._seed_generators(plan, seed)
        context = self.run_plan(plan, inputs, tensors, output)
        return context.get_output(), context

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> Batch | None:
        if not isinstance(context, _Context):
            return self.fallback.backward(context, gradient, gradients, needs_input_gradient)
        plan, memory, state, arena = context
        if not plan.program.backward_steps:
            return None
        memory[OUTPUT_GRADIENT], inputs = gradient, memory[INPUT]
        for region in plan.gradient_regions:
            memory[region] = gradients[region.name]
        if value_count := plan.program.value_counts.get(INPUT_GRADIENT):
            is_in_place = (
                plan.may_overwrite_input and isinstance(inputs, list) and is_writable(inputs)
            )
            memory[INPUT_GRADIENT] = inputs if is_in_place else allocate_array(value_count)
        self._run_steps(plan, plan.program.backward_steps, memory, state)
        block_pool.release_block(arena)
        for name, alias in plan.tied_names:
            gradients[alias][...] = gradients[name]
        return memory.get(INPUT_GRADIENT) if needs_input_gradient else None

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        plan = self.get_plan(native.count_samples(inputs, self._input_byte_count), False)
        if isinstance(plan, str):
            return self.fallback.evaluate(inputs, tensors)
        self._check_state(functools.partial(self.fallback.evaluate, inputs), tensors)
        self._seed_generators(plan, 0)
        return self.run_plan(plan, inputs, tensors).get_output()

    def _check_state(self, run_fallback: Callable[[Tensors], object], tensors: Tensors) -> None:
        """A pass in PyTorch may have changed what the plan assumes. The guard raises if that matters."""
        if self._torch_pass_count != TorchStage.pass_count and self.fallback.has_changed_state():
            restore_generators = save_generators()
            run_fallback({name: value.copy() for name, value in tensors.items()})
            restore_generators()
        else:
            self._torch_pass_count = TorchStage.pass_count

    def _seed_generators(self, plan: Plan, seed: int) -> None:
        if plan.is_random or self.always_seeds:
            seed_generators(seed)

    def run_plan(
        self, plan: Plan, inputs: Batch, tensors: Tensors, output: FloatArray | None = None
    ) -> _Context:
        """Run the forward pass."""
        program = plan.program
        memory: dict[Region, Any] = {region: tensors[region.name] for region in plan.tensor_regions}
        arena = block_pool.acquire_block(program.value_counts[ARENA])
        memory[ARENA], memory[CONSTANTS] = arena[: program.value_counts[ARENA]], program.constants
        memory[INPUT] = inputs
        memory[OUTPUT] = allocate_array(*plan.output_shape) if output is None else output
        context = _Context(plan, memory, {}, arena)
        self._run_steps(plan, program.forward_steps, memory, context.state)
        if not program.backward_steps:
            block_pool.release_block(arena)
        return context

    def _run_steps(self, plan: Plan, steps: Any, memory: dict[Region, Any], state: Any) -> None:
        memory[SCRATCH] = block_pool.get_scratch(plan.program.value_counts[SCRATCH])
        run_steps(steps, memory, state)

    def _create_plan(self, clip_count: int, is_training: bool) -> Plan:
        try:
            recording = self._record_pass(clip_count, is_training)
        except ImpureCallError:  # A library may import a module or log a warning only once.
            recording = self._record_pass(clip_count, is_training)
        bindings = {name: binding for binding in self.fallback.bindings for name in binding.names}
        for node in recording.nodes:
            if names := {value.name for value in node.list_inputs()} - {None, *bindings}:
                raise NotStaticError(f"it reads {names.pop()}, which belongs to another stage")
            for name in node.list_updated_names():
                is_plain = bindings[name].list_stored_names() == [name]
                if not (is_training and is_plain) or isinstance(
                    bindings[name].tensor, nn.Parameter
                ):
                    raise NotStaticError(f"it modifies {name}")
        trained_names = {name: each.names for name, each in bindings.items() if each.requires_grad}
        return plan_pass(
            recording, trained_names, is_training and self.fallback.needs_input_gradient
        )

    def _record_pass(self, clip_count: int, is_training: bool) -> Recording:
        fallback, model = self.fallback, self.fallback.model

        def run_pass(inputs: torch.Tensor) -> torch.Tensor:
            if not is_training:  # The user's `train` method is part of the pass.
                model.train()
                model.eval()
            return fallback.call_layers(inputs)

        for binding in fallback.bindings:
            binding.restore_tensor()
        generator = torch.Generator().manual_seed(0)
        inputs = torch.rand(clip_count, *fallback.input_shape, generator=generator)
        inputs.requires_grad = is_training and fallback.needs_input_gradient
        with fallback.isolate_state() as reasons, torch.set_grad_enabled(is_training):
            try:  # The input is cloned because a layer may modify it.
                recording = record_pass(run_pass, inputs.clone(), model.state_dict(keep_vars=True))
            finally:
                replaced = [each.names[0] for each in fallback.bindings if each.restore_tensor()]
                if not is_training:
                    model.train()
        if reasons or replaced:
            raise NotStaticError(reasons[0] if reasons else f"it replaces {replaced[0]}")
        return recording


def _is_out_of_memory(error: BaseException | None) -> bool:
    return error is not None and (
        isinstance(error, MemoryError)
        or "DefaultCPUAllocator" in str(error)
        or _is_out_of_memory(error.__cause__)
    )
