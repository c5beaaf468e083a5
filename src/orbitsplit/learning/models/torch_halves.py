"""Runs one half of any `nn.Module` through the module's own `forward` (journal/named-cuts.md).

The front ends `forward` at the output of the cut's submodule. The back starts `forward` on a
placeholder, omits the front's submodules, and substitutes the activations for that output.

If `forward` reads a tensor's value or draws from Python's generators, each half compares its Python
variables at the cut with those of one reference: a pass on a placeholder, from a constant seed.
"""

import contextlib
import functools
import itertools
import sys
from collections.abc import Callable, Collection, Iterator, MutableMapping
from typing import Any

import torch
from torch import nn

from orbitsplit.learning.models.live_variables import (
    Variables,
    find_difference,
    read_clocks,
    read_variables,
)
from orbitsplit.learning.models.loaded_attributes import LoadedAttributes
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_calls import (
    get_logits,
    intercept_calls,
    list_tensors,
    preserve_state,
    replace_activations,
)
from orbitsplit.learning.models.torch_placeholders import (
    CrossingError,
    Placeholder,
    allow_placeholders,
)
from orbitsplit.learning.models.torch_stage import is_custom
from orbitsplit.learning.models.torch_trace import ModelTrace, OutputTemplate
from orbitsplit.learning.seeding import digest_generators, save_generators, seed_generators

_TABLE_NAMES = ("_parameters", "_buffers")
_Entry = tuple[dict[str, Any], str, torch.Tensor]  # a module's table, a key, and its placeholder


class _CutReached(BaseException):
    """It ends `forward` early. The user's `except Exception` lets it pass."""

    def __init__(self, output: Any, variables: Variables) -> None:
        self.output, self.variables = output, variables


class ModuleCut:
    """The division of `model` at the output of its submodule `name`, which `trace` must allow."""

    def __init__(
        self, model: nn.Module, name: str, trace: ModelTrace, input_shape: tuple[int, ...]
    ) -> None:
        self._model, self._module = model, model.get_submodule(name)
        self._input_shape = input_shape
        self._called_before, self._called_after = trace.divide_modules(name)
        self._front_names = find_front_names(model, name, trace)
        self._state_names = set(model.state_dict())
        self.front, self.back = Half(self, True), Half(self, False)
        for half in (self.front, self.back):
            self._fill_part(half, "", model, half.is_front)
        omitted_modules = {
            inner: prefix
            for prefix, inner in reversed(list(self.front.named_modules(remove_duplicate=False)))
            if not isinstance(inner, _Part) and prefix not in self._called_after
        } | {self._module: name}
        self._placeholders = {
            half.is_front: _list_entries(half) for half in (self.front, self.back)
        }
        self._templates = {
            is_training: [
                (inner, prefix, templates)
                for inner, prefix in omitted_modules.items()
                if (templates := trace.list_templates(prefix, is_training))
            ]
            for is_training in (False, True)
        }
        self._passes_without_draws: set[tuple[bool, int]] = set()  # modes and clip counts
        self._attributes: LoadedAttributes | None = None
        self._calls_user_code = False  # whether the relay omits only the front's standard layers
        # A layer or hook of the front may collect outputs, which the relay lacks unless it calls it.
        for calls_user_code in (False, True, False) if trace.has_variable_scalars else ():
            self._calls_user_code = calls_user_code
            self._attributes = LoadedAttributes(model, filter(self._is_omitted, omitted_modules))
            if self._has_equal_variables(self._attributes):
                break

    def _is_omitted(self, module: nn.Module) -> bool:
        """`forward` may add a hook for one pass, so the result can change."""
        if not self._calls_user_code or isinstance(module, torch.jit.ScriptModule):
            return True
        return not any(map(is_custom, module.modules()))

    def _has_equal_variables(self, attributes: LoadedAttributes) -> bool:
        """Return whether the sensor's passes agree with the relay's. They leave nothing changed."""
        with contextlib.ExitStack() as stack, contextlib.suppress(Exception, SystemExit):
            stack.callback(save_generators())
            stack.enter_context(attributes.use_state(attributes.save_state()))
            stack.enter_context(preserve_state(self._model))
            seed_generators(0)
            for is_training in (False, True):
                self._model.train(is_training)
                with torch.no_grad():
                    self.run_front(torch.zeros(PROBE_CLIP_COUNT, *self._input_shape))
            return True
        return False

    def _fill_part(self, part: "_Part", prefix: str, module: nn.Module, is_front: bool) -> None:
        """Give `part` the children and tensors of `module` that belong to one half."""
        vars(part)["original_name"] = type(module).__name__
        for table_name in _TABLE_NAMES:
            keys = [
                key
                for key in getattr(module, table_name).keys()  # noqa: SIM118 (TorchScript's has no `__iter__`)
                if prefix + key in self._state_names
                and (prefix + key in self._front_names) == is_front
            ]
            vars(part)[table_name] = _TableView(getattr(module, table_name), keys)
        for key, child in module._modules.items():
            if child is None:
                continue
            sides = self._list_sides(prefix + key, child)
            if sides == {is_front}:
                part._modules[key] = child
            elif is_front in sides:
                inner = part._modules[key] = _Part()
                self._fill_part(inner, f"{prefix}{key}.", child, is_front)

    def _list_sides(self, name: str, module: nn.Module) -> set[bool]:
        """Return True for the front and False for the back, if `module` has a call or tensor there."""
        names = [prefix for prefix, _ in module.named_modules(None, name, False)]
        sides = {f"{name}.{key}" in self._front_names for key in module.state_dict()}
        sides |= set() if self._called_before.isdisjoint(names) else {True}
        sides |= set() if self._called_after.isdisjoint(names) else {False}
        return sides or {False}

    def run_front(self, clips: torch.Tensor) -> torch.Tensor:
        with _replace_entries(self._placeholders[False]):
            state = self._attributes and self._attributes.save_state()
            start_times = read_clocks() if state else []
            reached = self._run_until_cut(lambda: self._model(clips))
            if self._attributes and state:
                with self._attributes.use_state(state):
                    self._check_variables(reached.variables, len(clips), start_times)
        return list_tensors(reached.output)[0]

    def _check_relay_draws(self, attributes: LoadedAttributes, clip_count: int) -> None:
        """The relay repeats the draws that precede the cut, so it can take a rare branch alone."""
        if (key := (self._model.training, clip_count)) in self._passes_without_draws:
            return
        state, start_times = attributes.save_state(), read_clocks()
        with _replace_entries(self._placeholders[False]):
            with attributes.use_state(state), self._omit_front(clip_count, None) as placeholder:
                digest = digest_generators()
                actual = self._run_until_cut(lambda: self._model(placeholder)).variables
                if digest == digest_generators():
                    self._passes_without_draws.add(key)
                    return
            with attributes.use_state(state):
                self._check_variables(actual, clip_count, start_times)

    def _check_variables(
        self, actual: Variables, clip_count: int, start_times: list[float]
    ) -> None:
        with self._omit_front(clip_count, None) as placeholder:  # It restores the generators.
            seed_generators(0)
            expected = self._run_until_cut(lambda: self._model(placeholder)).variables
        back_ids = {id(each) for _, _, each in self._placeholders[False]}
        with allow_placeholders():
            if variable := find_difference(actual, expected, back_ids, start_times):
                raise CrossingError(f"{variable} crosses model.cut")

    def _run_until_cut(self, run_model: Callable[[], object]) -> _CutReached:
        outer_frame = sys._getframe()

        def end_pass(call: Any, /, *arguments: Any, **keywords: Any) -> Any:
            output = call(*arguments, **keywords)
            if self._attributes is None:
                raise _CutReached(output, {})
            variables = read_variables(self._model, self._attributes, outer_frame, output)
            raise _CutReached(output, variables)

        try:
            with intercept_calls([(self._module, end_pass)]):
                run_model()
        except _CutReached as reached:
            return reached.with_traceback(None)
        raise CrossingError("forward returned without a call of the submodule at model.cut")

    def run_back(self, activations: torch.Tensor, returns_all_outputs: bool) -> Any:
        if self._attributes is not None:
            self._check_relay_draws(self._attributes, len(activations))
        with self._omit_front(len(activations), activations) as placeholder:
            output = self._model(placeholder)
        if isinstance(logits := get_logits(output), Placeholder):
            raise CrossingError(f"{logits.origin} crosses model.cut")
        return output if returns_all_outputs else logits

    @contextlib.contextmanager
    def _omit_front(
        self, clip_count: int, activations: torch.Tensor | None
    ) -> Iterator[torch.Tensor]:
        """Yield the input of a pass in which the cut's submodule returns `activations`, if any."""
        call_count = 0

        def omit_call(
            module: nn.Module, name: str, templates: Iterator[OutputTemplate], call: Any, /,
            *arguments: Any, **keywords: Any,
        ) -> Any:  # fmt: skip
            nonlocal call_count
            tensors = list_tensors((arguments, keywords))
            is_constant = not any(type(each) is Placeholder for each in tensors)
            if module is not self._module and (is_constant or call_count):
                return call(*arguments, **keywords)
            if not self._is_omitted(module):
                output = call(*arguments, **keywords)
            else:
                output = next(templates).create_output(clip_count, f"the output of {name}")
            if module is not self._module or activations is None:
                return output
            if (call_count := call_count + 1) > 1:
                raise CrossingError("forward called the submodule at model.cut twice")
            before_cut.close()
            return replace_activations(output, lambda _: activations)

        handlers = [
            (module, functools.partial(omit_call, module, name, itertools.cycle(templates)))
            for module, name, templates in self._templates[self._model.training]
        ]
        with (
            _replace_entries(self._placeholders[True]),
            intercept_calls(handlers),
            contextlib.ExitStack() as before_cut,
        ):
            before_cut.callback(save_generators())
            before_cut.enter_context(allow_placeholders())
            yield Placeholder((clip_count, *self._input_shape), torch.float32, "the input")


class _Part(nn.Module):
    """What one half holds of a module that both halves share."""


class Half(_Part):
    """A function of one tensor, with the submodules and tensors of a half under their own names."""

    returns_all_outputs = False  # instead of the logits

    def __init__(self, cut: ModuleCut, is_front: bool) -> None:
        super().__init__()
        self._cut, self.is_front = cut, is_front

    def forward(self, values: torch.Tensor) -> Any:
        if self.is_front:
            return self._cut.run_front(values)
        return self._cut.run_back(values, self.returns_all_outputs)


class _TableView(MutableMapping[str, Any]):
    """Some of a module's parameters or buffers. It follows a `forward` that replaces one."""

    def __init__(self, table: Any, keys: Collection[str]) -> None:
        self._table, self._keys = table, keys

    def __getitem__(self, key: str) -> Any:
        if key not in self._keys:
            raise KeyError(key)
        return self._table[key]

    def __setitem__(self, key: str, value: Any) -> None:
        self._table[key] = value

    def __delitem__(self, key: str) -> None:
        raise TypeError("a half cannot lose a tensor")

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __len__(self) -> int:
        return len(self._keys)


def find_front_names(model: nn.Module, cut: str, trace: ModelTrace) -> set[str]:
    """Return the front's `state_dict` names. An unused tensor goes with its nearest called module."""
    used_before, used_after = trace.divide_tensors(cut)
    called_before, called_after = trace.divide_modules(cut)
    state = model.state_dict(keep_vars=True)
    front_ids = {id(state[name]) for name in used_before}
    for name in state.keys() - used_before - used_after:
        owner = name.rpartition(".")[0]
        while owner and owner not in called_before and owner not in called_after:
            owner = owner.rpartition(".")[0]
        if owner and owner not in called_after:
            front_ids.add(id(state[name]))
    return {name for name, tensor in state.items() if id(tensor) in front_ids}


def _list_entries(half: Half) -> list[_Entry]:
    """TorchScript accepts no placeholder in its tables, but it is only called as a whole."""
    entries: list[_Entry] = []
    modules = dict(half.named_modules(remove_duplicate=False))
    for name, tensor in half.state_dict(keep_vars=True).items():
        prefix, _, key = name.rpartition(".")
        if not isinstance(module := modules[prefix], torch.jit.ScriptModule):
            table: Any = module._parameters if key in module._parameters else module._buffers
            entries.append(
                (table, key, Placeholder(tensor.shape, tensor.dtype, f"the tensor {name}"))
            )
    return entries


@contextlib.contextmanager
def _replace_entries(entries: list[_Entry]) -> Iterator[None]:
    """The other half's tensors point at some session's memory, which this one must not touch."""
    tensors = [table[key] for table, key, _ in entries]
    try:
        for table, key, placeholder in entries:
            table[key] = placeholder
        yield
    finally:
        for (table, key, _), tensor in zip(entries, tensors, strict=True):
            table[key] = tensor
