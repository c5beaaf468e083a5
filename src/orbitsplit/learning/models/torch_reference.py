"""Compares a split model's steps with plain autograd on a separate instance of the user's model.

The reference takes one sensor's step after the other's. The split model interleaves them, in the
opposite order and with different weights. So state that leaks between sensors or between the
halves changes the result, whatever holds it.
"""

import contextlib
import functools
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
import torch
from torch import nn

from orbitsplit.errors import InputError, JobError, format_user_error
from orbitsplit.learning.layout import FloatArray, Tensors, map_tensors
from orbitsplit.learning.merge.buffers import STATISTIC_SUFFIXES, compute_round_share
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.learning.models.architecture import describe_cut
from orbitsplit.learning.models.check_steps import MIN_CLIP_COUNT, Step, StepSource
from orbitsplit.learning.models.flops import FlopCount
from orbitsplit.learning.models.stages import SplitModel, concatenate_batch
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_cuts import Cut, Halves, Modules, call_model, call_modules
from orbitsplit.learning.models.torch_flops import FlopCounter
from orbitsplit.learning.models.torch_stage import (
    copy_to_default_layout,
    create_root,
    get_gradient,
    propagate_gradient,
)
from orbitsplit.learning.models.torch_state import State, describe_state, list_changes
from orbitsplit.learning.models.torch_statistics import find_parameter_roles, measure_momenta
from orbitsplit.learning.remainders import add_remainders, restore_precision
from orbitsplit.learning.seeding import digest_generators, seed_generators

TOLERANCE = 1e-3  # of a tensor's norm
# A kernel's rounding moves a few values across a ReLU's threshold or a pooling window's maximum.
# Such ties are found by a relative change of this size, in both directions, of clips and weights.
TIE_DISTANCE = 2e-5
TIE_SAMPLE_COUNT = 3
MAX_NEIGHBOR_SAMPLE_COUNT = 5  # in which an error may vanish
MAX_GRADIENT_TIE_TOLERANCE = 0.2  # Those of an untrained MobileNetV2 change by 7%.
MAX_TIE_TOLERANCE = 3e-2  # of a tensor's norm
MAX_PERSISTENT_TIE_TOLERANCE = 4e-3  # A larger error of a gradient must vanish at a neighbor.
# Of the whole gradient's norm. The gradient of a bias before BatchNorm is rounding noise alone.
GRADIENT_TOLERANCE = 1e-5
MAX_GRADIENT_NOISE = 1e-3  # With large clips that noise exceeds the tolerance, so it is measured.
CONSECUTIVE_STEP_COUNT = 8  # of the search for state
COUNTED_STEP_COUNT = 8  # of the FLOPs of a model that branches at random
_EVALUATION_OUTPUT = "the output in evaluation mode"

_Outputs = dict[str, Any]  # arrays, by the description that an error gives


class Reference:
    """The results of plain autograd. Raises `InputError` if `module` fails."""

    def __init__(
        self,
        module: nn.Module,
        cut: Cut,
        divide_module: Callable[[nn.Module], Halves],
        source: StepSource,
    ) -> None:
        self._module, self._cut, self._source = module, cut, source
        self._get_halves = functools.cache(divide_module)
        self._buffer_names, self._batch_size = source.buffer_names, source.batch_size
        self._initial_state = describe_state(module)
        self._neighbors: dict[int, dict[float, list[_Outputs]]] = {}
        self.has_front_branch, flop_count = False, 0  # on a value, in a counted step
        with contextlib.suppress(InputError):  # The other checks know more of the cause.
            flop_count = sum(count.get_total() for count in self.flop_counts)
        self._steps = source.draw_steps(flop_count)
        try:
            self._expected = self._compute_results(self._steps)
        except (Exception, SystemExit) as error:
            raise self._describe_failure(error) from error
        if not any(_compute_gradient_norm(outputs) != 0 for outputs in self._expected):
            raise InputError("model.factory: no parameter of the model receives a gradient")

    def fill_caches(self, module: nn.Module) -> None:
        """Run `module` on batches of the job's sizes, which may exceed those of the checks."""
        self.run_steps(module, self._source.draw_steps(0))

    def run_steps(self, module: nn.Module, steps: list[Step] | None = None) -> None:
        steps = steps or self._steps
        try:
            for step in reversed(steps):
                self._run_training(module, step)
            self._evaluate_module(module, steps[0])
        except (Exception, SystemExit) as error:
            raise self._describe_failure(error) from error

    def check_state(self, other: nn.Module, is_static: bool) -> str | None:
        """Raise `InputError` if a pass leaves anything behind that depends on earlier passes.

        Return the result that depends on them through other state, such as a library's, if one does.
        `other` is an instance that has seen different clips and weights. A cache may grow with the
        batch, so it must have seen the same sizes. If `is_static`, no backward pass has the user's code.
        """
        step = self._source.draw_small_step(MIN_CLIP_COUNT)
        step = step._replace(logit_gradient=None) if is_static else step
        try:
            for module in (self._module, other):  # Evaluation keeps what only training overwrites.
                self._run_training(module, step)
        except (Exception, SystemExit) as error:
            raise self._describe_failure(error) from error
        differing_output = None
        for is_training in (False, True):
            try:
                name, output = self._find_pass_state(is_training, step, other)
            except (Exception, SystemExit) as error:
                raise self._describe_failure(error) from error
            if name:
                raise InputError(
                    f"model.factory: {name} depends on earlier steps or evaluations but is not in "
                    "the state_dict, so it cannot follow the model between nodes; keep it in a "
                    "persistent buffer, and draw random numbers from the global generators"
                )
            differing_output = differing_output or output
        return differing_output and f"{differing_output} depends on earlier steps"

    @np.errstate(all="ignore")
    def check_precision(self) -> None:
        """Raise `InputError` if a result needs more than float32 of a buffer that a step changes."""
        step = self._steps[-1]
        if all(value.dtype == np.float32 for value in step.tensors.values()):
            return
        self._train_module(self._module, step)
        state = {name: value.numpy().copy() for name, value in self._module.state_dict().items()}
        rounded = {
            name: restore_precision(state[name].astype(np.float32), step.tensors[name])
            for name in self._buffer_names
        }
        names = [name for name in rounded if rounded[name].tobytes() != state[name].tobytes()]
        if not names:
            return
        expected, actual = (
            self._train_module(self._module, step._replace(tensors=tensors))
            for tensors in (state, state | rounded)
        )
        if difference := _find_differing_output(actual, expected, {}):
            raise InputError(
                f"model.factory: {difference} changes if {', '.join(names)} is rounded to float32, "
                "which is the precision of a buffer that training updates"
            )

    def _find_pass_state(
        self, is_training: bool, step: Step, other: nn.Module
    ) -> tuple[str | None, str | None]:
        """Return the first attribute and the first result that depend on the passes before `step`."""

        def record_step(module: nn.Module, earlier_count: int) -> tuple[_Outputs, State]:
            run_pass = self._run_training if is_training else self._evaluate_module
            if earlier_count:  # Buffers carry over, and may count.
                self._load_tensors(module, step, is_training=True)
            for seed in range(earlier_count):
                run_pass(module, step._replace(tensors={}, front_seed=seed))
            outputs = {_EVALUATION_OUTPUT: run_pass(module, step)}
            if is_training and module is self._module:
                outputs = self._read_results(module, step, outputs[_EVALUATION_OUTPUT])
            return outputs, describe_state(module)

        start_s = time.monotonic()
        outputs, state = record_step(self._module, 0)
        other_state = record_step(other, 0)[1]
        later_outputs, later_state = record_step(self._module, CONSECUTIVE_STEP_COUNT)
        keys = list_changes(state, later_state)
        # Instances may differ from the start, and a cache may have an entry for each shape.
        own_keys = {
            key
            for key, value in state.items()
            if value not in (self._initial_state.get(key), other_state.get(key, value))
        } - keys
        if keys and threading.active_count() > 1:
            # What a thread changes in two consecutive intervals, it changes in an idle one as long.
            last_state = record_step(self._module, CONSECUTIVE_STEP_COUNT)[1]
            if keys := keys & list_changes(later_state, last_state):
                time.sleep(2 * (time.monotonic() - start_s))
                keys -= list_changes(last_state, describe_state(self._module))
        keys |= own_keys
        names = (key[0] for key in later_state | state if key in keys or (key[0], ()) in keys)
        return next(names, None), _find_differing_output(later_outputs, outputs, {})

    def find_difference(self, model: SplitModel, allows_ties: bool) -> str | None:
        """Return the first result of `model` that differs from the reference's, if there is one."""
        try:
            for index, outputs in enumerate(_train_interleaved(model, self._steps)):
                name = _find_differing_output(outputs, self._expected[index], {})
                if name and allows_ties:
                    name = self._find_output_beyond_ties(model, index, outputs)
                if name:
                    return f"{name} differs"
        except JobError as error:
            return str(error)
        return None

    @np.errstate(all="ignore")
    def _find_output_beyond_ties(
        self, model: SplitModel, index: int, outputs: _Outputs
    ) -> str | None:
        """Return the first of the `outputs` of step `index` whose error ties do not explain.

        The first sample can miss a tie that a kernel has crossed, and a tie can exceed
        `MAX_PERSISTENT_TIE_TOLERANCE`. Such an error vanishes at a neighbor, or in the mean of
        several, while a defect's persists.
        """
        expected, samples = self._expected[index], range(TIE_SAMPLE_COUNT)
        tie_errors = self._measure_tie_errors(index, 0, MAX_PERSISTENT_TIE_TOLERANCE)
        names = list(_iterate_differing_outputs(outputs, expected, tie_errors))
        loose_errors = (
            self._measure_tie_errors(index, sample, MAX_GRADIENT_TIE_TOLERANCE)
            for sample in samples
        )
        if not names or all(
            _find_differing_output(outputs, expected, errors) for errors in loose_errors
        ):
            return next(iter(names), None)
        error_sums, count = {name: outputs[name] - expected[name] for name in names}, 1
        for sample in range(MAX_NEIGHBOR_SAMPLE_COUNT):
            for distance, results in self._get_neighbors(sample).items():
                steps = [self._perturb_step(step, distance, sample) for step in self._steps]
                actual, count = _train_interleaved(model, steps)[index], count + 1
                means = {}
                for name in names:
                    error_sums[name] += actual[name] - results[index][name]
                    means[name] = expected[name] + error_sums[name] / count
                differing = set(_iterate_differing_outputs(actual, results[index], tie_errors))
                differing &= set(_iterate_differing_outputs(expected | means, expected, tie_errors))
                if not (names := [name for name in names if name in differing]):
                    return None
        return names[0]

    def _get_neighbors(self, sample: int) -> dict[float, list[_Outputs]]:
        """Return the results of the steps that seed `sample` perturbs, by the signed distance."""
        if sample not in self._neighbors:
            self._neighbors[sample] = {
                distance: self._compute_results(
                    [self._perturb_step(step, distance, sample) for step in self._steps]
                )
                for distance in (TIE_DISTANCE, -TIE_DISTANCE)
            }
        return self._neighbors[sample]

    def _measure_tie_errors(
        self, index: int, sample: int, max_gradient_tolerance: float
    ) -> dict[str, float]:
        """For each result of a step, the norm of the change that ties cause in PyTorch itself."""
        expected, errors = self._expected[index], {}
        max_noise = MAX_GRADIENT_NOISE * _compute_gradient_norm(expected)
        neighbors = [self._get_neighbors(each).values() for each in range(sample + 1)]
        for name, value in expected.items():
            change = max(
                sum(_compute_norm(results[index][name], value) for results in pair)
                for pair in neighbors
            )
            norm, is_gradient = _compute_norm(value), "gradient of" in name
            if is_gradient and change > norm / 2 and norm < max_noise:  # It is noise alone.
                errors[name] = min(2 * change, 2 * max_noise)
            else:
                tolerance = max_gradient_tolerance if is_gradient else MAX_TIE_TOLERANCE
                errors[name] = min(change, norm * tolerance)
        return errors

    def _perturb_step(self, step: Step, distance: float, seed: int) -> Step:
        def perturb_array(value: FloatArray) -> FloatArray:
            noise = np.random.default_rng(seed).standard_normal(value.shape, np.float32)
            return np.asarray(value * (1 + distance * noise), np.float32)

        tensors = {
            name: value if name in self._buffer_names else perturb_array(value)
            for name, value in step.tensors.items()
        }
        return step._replace(tensors=tensors, images=perturb_array(step.images))

    def _compute_results(self, steps: list[Step]) -> list[_Outputs]:
        results = [self._train_module(self._module, step) for step in steps]
        results[0][_EVALUATION_OUTPUT] = self._evaluate_module(self._module, steps[0])
        return results

    def _describe_failure(self, error: BaseException) -> InputError:
        if isinstance(error, InputError):
            return error
        return InputError(
            "model.factory: the model cannot be trained in PyTorch with training.batch_size = "
            f"{self._batch_size}: {format_user_error(error)}"
        )

    @functools.cached_property
    def flop_counts(self) -> tuple[FlopCount, FlopCount]:
        """Each half's, as the mean of several steps if random values may choose them."""
        try:
            return self._count_flops()
        except (Exception, SystemExit) as error:
            raise self._describe_failure(error) from error

    def _count_flops(self) -> tuple[FlopCount, FlopCount]:
        step, front, back = self._source.draw_small_step(), FlopCounter(), FlopCounter()
        for step_count in range(1, COUNTED_STEP_COUNT + 1):
            self._load_tensors(self._module, step, is_training=True)
            halves, images = self._get_halves(self._module), torch.tensor(step.images)
            with front.count_flops():
                activations = _run_half(halves.front, images, 2 * step_count - 2)
            has_python_draw = _has_python_draw(2 * step_count - 2)
            received = activations.detach().requires_grad_(activations.requires_grad)
            gradient = torch.tensor(step.logit_gradient)
            with back.count_flops():
                logits = _run_half(halves.back, received, 2 * step_count - 1)
                if logits.requires_grad:
                    propagate_gradient((create_root(logits), gradient))
            if received.grad is not None:
                with front.count_flops():
                    propagate_gradient((create_root(activations), received.grad))
            has_python_draw |= _has_python_draw(2 * step_count - 1)
            self.has_front_branch = front.has_branch
            if not (has_python_draw or front.has_branch or back.has_branch):
                break
        clip_count = step_count * len(step.images)
        return front.get_mean(clip_count), back.get_mean(clip_count)

    def analyze_statistics(
        self, batch_norm_momenta: Mapping[str, float | None]
    ) -> tuple[ParameterRoles, dict[str, float]]:
        """Return `SplitModel.parameter_roles` and `SplitModel.statistic_momenta`."""
        module, step = self._module, self._steps[-1]
        names = [
            name
            for name in self._buffer_names
            if name.endswith(STATISTIC_SUFFIXES) and not self.is_constant(name)
        ]
        if not names:
            return NO_ROLES, {}

        def compute_logits() -> torch.Tensor:
            self._load_tensors(module, step, is_training=True)
            return self._run_model(module, step.images, step.front_seed, step.back_seed)

        def update_statistics(statistics: Tensors) -> Tensors:
            outputs = self._train_module(module, step._replace(tensors=step.tensors | statistics))
            return {name: outputs[f"the value of {name}"] for name in statistics}

        def is_counted(name: str, momentum: float) -> bool:
            """Return whether BatchNorm's `momentum` and counter explain the measured `momentum`."""
            prefix = name.rpartition(".")[0]
            counter = f"{prefix}.num_batches_tracked"
            if prefix not in batch_norm_momenta or counter not in step.tensors:
                return False
            start = float(step.tensors[counter])
            count = float(self._expected[-1][f"the value of {counter}"]) - start
            share = compute_round_share(batch_norm_momenta[prefix], count, start)
            return math.isclose(share, momentum, rel_tol=0.01)

        try:
            roles = find_parameter_roles(module, names, compute_logits)
            momenta = measure_momenta(
                {name: step.tensors[name] for name in names}, update_statistics
            )
            return roles, {
                name: value for name, value in momenta.items() if not is_counted(name, value)
            }
        except (Exception, SystemExit) as error:
            raise self._describe_failure(error) from error

    @np.errstate(over="ignore")
    def keeps_value(self, name: str) -> bool:
        """Like `is_constant`, also for NaN and for a floating-point value that a node rounds."""
        return self.is_constant(name) or all(
            step.tensors[name].dtype.kind == "f"
            and np.array_equal(
                outputs[f"the value of {name}"], step.tensors[name].astype(np.float32), True
            )
            for step, outputs in zip(self._steps, self._expected, strict=True)
        )

    def is_constant(self, name: str) -> bool:
        """Return whether no step changed the tensor `name`."""
        return all(
            _is_equal(outputs[f"the value of {name}"], step.tensors[name])
            for step, outputs in zip(self._steps, self._expected, strict=True)
        )

    def _load_tensors(self, module: nn.Module, step: Step, is_training: bool) -> None:
        module.train()  # A layer may keep other values in its tensors for evaluation.
        if step.tensors:
            load_state(module, step.tensors)
        if not is_training:
            module.eval()
        module.zero_grad()

    def _train_module(self, module: nn.Module, step: Step) -> _Outputs:
        return self._read_results(module, step, self._run_training(module, step))

    def _run_training(self, module: nn.Module, step: Step) -> FloatArray:
        """Return the logits, and leave the gradients in `module`."""
        self._load_tensors(module, step, is_training=True)

        def start_front(gradient: torch.Tensor) -> torch.Tensor:
            seed_generators(step.front_seed + 1)
            return copy_to_default_layout(gradient)

        def watch_activations(activations: torch.Tensor) -> None:
            if activations.requires_grad:
                activations.register_hook(start_front)  # type: ignore[no-untyped-call]

        if step.other_scales:
            logits = self._run_merged_step(self._get_halves(module), step, watch_activations)
        else:
            seeds = step.front_seed, step.back_seed
            logits = self._run_model(module, step.images, *seeds, watch_activations)
        values: FloatArray = logits.detach().numpy().copy()
        seed_generators(step.back_seed + 1)
        if logits.requires_grad and step.logit_gradient is not None:
            torch.autograd.backward((logits * torch.tensor(step.logit_gradient)).sum())
        return values

    def _read_results(self, module: nn.Module, step: Step, logits: FloatArray) -> _Outputs:
        """An unchanged tensor is not copied, which also makes its later comparisons quick."""
        outputs = {"the output": logits}
        for name, tensor in reversed(module.state_dict(keep_vars=True).items()):
            value, initial = tensor.detach().numpy(), step.tensors[name]
            is_unchanged = value.dtype == np.float32 and np.array_equal(value, initial)
            outputs[f"the value of {name}"] = initial if is_unchanged else value.astype(np.float32)
            if name not in self._buffer_names and step.logit_gradient is not None:
                outputs[f"the gradient of {name}"] = get_gradient(tensor).contiguous().numpy()
        for tensor in module.parameters():  # No later step can then modify those results.
            tensor.grad = None
        return outputs

    @torch.no_grad()
    def _evaluate_module(self, module: nn.Module, step: Step) -> FloatArray:
        self._load_tensors(module, step, is_training=False)
        logits = self._run_model(module, step.evaluation_images, 0, 0).numpy().copy()
        module.train()
        return logits

    def _run_model(
        self,
        module: nn.Module,
        images: FloatArray,
        front_seed: int,
        back_seed: int,
        watch_activations: Callable[[torch.Tensor], None] = lambda _: None,
    ) -> torch.Tensor:
        """Return the logits of the undivided `module`, which is seeded as its halves are."""

        def cross_cut(activations: torch.Tensor) -> torch.Tensor:
            watch_activations(activations := _restore_clip_axis(activations, len(images)))
            seed_generators(back_seed)
            return copy_to_default_layout(activations)

        seed_generators(front_seed)
        clips = copy_to_default_layout(torch.tensor(images))
        return _restore_clip_axis(call_model(module, self._cut, clips, cross_cut), len(images))

    def _run_merged_step(
        self, halves: Halves, step: Step, watch_activations: Callable[[torch.Tensor], None]
    ) -> torch.Tensor:
        activations = _run_half(halves.front, torch.tensor(step.images), step.front_seed)
        watch_activations(activations)
        others = [activations.detach() * scale for scale in step.other_scales]
        try:
            return _run_half(halves.back, torch.cat([activations, *others]), step.back_seed)
        except (Exception, SystemExit) as error:
            raise InputError(
                f"model.factory with {describe_cut(self._cut)} does not train on the merged "
                f"batches of {len(others) + 1} sensors with training.batch_size = "
                f"{self._batch_size}: {format_user_error(error)}"
            ) from error


def _has_python_draw(seed: int) -> bool:
    """Return whether the generator of NumPy or `random` has advanced since it got `seed`."""
    digest = digest_generators(includes_torch=False)
    seed_generators(seed)
    return digest != digest_generators(includes_torch=False)


def _is_equal(first: FloatArray, second: FloatArray) -> bool:
    return first is second or np.array_equal(first, second)


def _run_half(modules: Modules, values: torch.Tensor, seed: int) -> torch.Tensor:
    seed_generators(seed)
    return _restore_clip_axis(call_modules(modules, copy_to_default_layout(values)), len(values))


def _restore_clip_axis(values: torch.Tensor, clip_count: int) -> torch.Tensor:
    is_squeezed = clip_count == 1 and (values.ndim < 2 or len(values) != 1)
    return values[None] if is_squeezed else values


@np.errstate(all="ignore")
def _train_interleaved(model: SplitModel, steps: list[Step]) -> list[_Outputs]:
    def copy_tensors(step: Step) -> Tensors:
        tensors = add_remainders(step.tensors, model.exact_names)
        return map_tensors(lambda name: tensors[name].astype(np.float32), tensors)

    def order_images(images: FloatArray) -> FloatArray:
        return images.transpose(0, 2, 3, 1).copy()

    front, back = model.front, model.back
    states = [copy_tensors(step) for step in steps]
    results: list[_Outputs] = [{} for _ in steps]
    sensors = list(reversed(range(len(steps))))
    passes, gradients = {}, dict.fromkeys(sensors)
    for sensor in sensors:
        step = steps[sensor]
        passes[sensor] = front.forward(order_images(step.images), states[sensor], step.front_seed)
    for sensor in sensors:
        step = steps[sensor]
        batches = [passes[sensor][0] * scale for scale in (1, *step.other_scales)]
        logits, contexts = back.forward(batches, states[sensor], step.back_seed)
        results[sensor]["the output"] = logits.copy()
        vector, gradient = back.backward(contexts, np.array(step.logit_gradient), True)
        if gradient is not None:
            gradients[sensor] = concatenate_batch(gradient, [batches[0].size])[0]
        results[sensor] |= _name_arrays("gradient", back.parameter_layout.view_tensors(vector))
    tensors = copy_tensors(steps[0])  # The modules stay bound to this memory.
    activations = front.evaluate(order_images(steps[0].evaluation_images), tensors)
    results[0][_EVALUATION_OUTPUT] = back.evaluate(activations, tensors)
    for sensor in sensors:
        vector, _ = front.backward(passes[sensor][1], gradients[sensor], False)
        results[sensor] |= _name_arrays("gradient", front.parameter_layout.view_tensors(vector))
        results[sensor] |= _name_arrays("value", states[sensor])
    return results


def _name_arrays(kind: str, arrays: Tensors) -> _Outputs:
    return {f"the {kind} of {name}": value for name, value in arrays.items()}


def _compute_gradient_norm(outputs: _Outputs) -> float:
    norms = [np.linalg.norm(value) for name, value in outputs.items() if "gradient of" in name]
    return float(np.linalg.norm(norms))


def _find_differing_output(
    outputs: _Outputs, expected: _Outputs, tie_errors: dict[str, float]
) -> str | None:
    return next(_iterate_differing_outputs(outputs, expected, tie_errors), None)


def _iterate_differing_outputs(
    outputs: _Outputs, expected: _Outputs, tie_errors: dict[str, float]
) -> Iterator[str]:
    gradient_noise = np.nan_to_num(GRADIENT_TOLERANCE * _compute_gradient_norm(expected))

    def is_equal(name: str) -> bool:
        noise = tie_errors.get(name, 0) + (gradient_noise if "gradient of" in name else 0)
        return is_close(outputs[name], expected[name], TOLERANCE, noise)

    return (name for name, result in map_tensors(is_equal, expected).items() if not result)


@np.errstate(all="ignore")
def _compute_norm(values: FloatArray, origin: FloatArray | int = 0) -> float:
    """Return that of the finite elements of `values` - `origin`."""
    difference = np.asarray(values if isinstance(origin, int) else values - origin)
    if math.isfinite(norm := float(np.linalg.norm(difference))):
        return norm
    return float(np.linalg.norm(difference[np.isfinite(difference)]))


def is_close(
    actual: FloatArray, expected: FloatArray, relative_tolerance: float, absolute_tolerance: float
) -> bool:
    """Return whether the error's norm is within the tolerances, and the same values are finite."""
    if _is_equal(actual, expected):
        return True
    if actual.shape != expected.shape or (np.isfinite(actual) != np.isfinite(expected)).any():
        return False
    tolerance = relative_tolerance * _compute_norm(expected) + absolute_tolerance
    return _compute_norm(actual, expected) <= tolerance
