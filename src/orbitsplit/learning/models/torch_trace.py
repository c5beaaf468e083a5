"""Observes a model's passes, to find the submodules at whose output it can be cut.

The observations only plan a cut. Training still calls the model's own `forward`.
"""

import collections
import dataclasses
import functools
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import _disable_current_modes

from orbitsplit.errors import InputError, format_user_error
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_calls import (
    get_logits,
    intercept_calls,
    list_tensors,
    preserve_state,
)
from orbitsplit.learning.models.torch_dispatch import (
    EagerDispatchMode,
    identify_storage,
    set_compiler_stance,
)
from orbitsplit.learning.models.torch_placeholders import Placeholder, reads_only_metadata
from orbitsplit.learning.models.torch_state import SCALAR_TYPES
from orbitsplit.learning.models.value_reads import has_value_read
from orbitsplit.learning.seeding import digest_generators, save_generators, seed_generators

_CLIP_COUNTS = (PROBE_CLIP_COUNT, PROBE_CLIP_COUNT + 1)  # of each mode's two passes


@dataclasses.dataclass(frozen=True)
class _TensorType:
    shape: tuple[int, ...]
    dtype: torch.dtype


class _Call(NamedTuple):
    """One call of a submodule. A time counts the operators and the calls' starts and ends."""

    start_time: int
    end_time: int
    leaves: list[Any]  # of the output, with a `_TensorType` for each tensor
    structure: Any
    activations_id: int | None  # of the output's first tensor


class OutputTemplate(NamedTuple):
    """A call's output for any number of clips, given that for each of `_CLIP_COUNTS`."""

    first: _Call
    second: _Call

    def create_output(self, clip_count: int, origin: str) -> Any:
        """Return it with a placeholder for each tensor."""

        def scale_size(first: int, second: int) -> int:
            return first + (second - first) * (clip_count - _CLIP_COUNTS[0])

        def create_leaf(first: Any, second: Any) -> Any:
            if isinstance(first, _TensorType):
                shape = list(map(scale_size, first.shape, second.shape))
                return Placeholder(shape, first.dtype, origin)
            return scale_size(first, second) if type(first) is type(second) is int else first

        return self.first.structure.unflatten(
            map(create_leaf, self.first.leaves, self.second.leaves)
        )


@dataclasses.dataclass
class _Value:
    """A tensor that depends on the clips, the `state_dict` or a random generator."""

    description: str
    first_time: int
    last_time: int
    source: "_Value | None" = None  # the output for which it is an alias

    def record_use(self, time: int) -> None:
        """An output that a module merely returns is used only if its caller uses it."""
        self.last_time = max(self.last_time, time)
        if self.source:
            self.source.record_use(self.first_time)


class _Pass(EagerDispatchMode):  # type: ignore[no-untyped-call]
    supports_higher_order_operators = True

    def __init__(self, model: nn.Module, clips: torch.Tensor) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.clip_count = len(clips)
        self.calls: dict[str, list[_Call]] = collections.defaultdict(list)
        self.values: dict[int, _Value] = {id(clips): _Value("the input", 0, 0)}
        self.state_values: dict[str, _Value] = {}  # by the name of a tensor that is used
        self._time, self._callers = 0, ["the outer module"]
        self._tensors = [clips]  # It keeps their identities unique.
        self._variable_storages = {identify_storage(clips)}
        self._state_names = collections.defaultdict(list)  # by storage
        for name, tensor in model.state_dict().items():
            self._state_names[identify_storage(tensor)].append(name)
            # The pass may replace it, and reuse its storage's address.
            self._tensors.append(tensor)
        handlers = [
            (module, functools.partial(self._record_call, name))
            for name, module in model.named_modules()
            if name
        ]
        with set_compiler_stance(stance="force_eager"), intercept_calls(handlers), self:
            logits = get_logits(model(clips))
        self._time += 1
        for tensor in list_tensors(logits):
            self._record_use(tensor)
        self._tensors.clear()

    def _record_call(self, name: str, call: Any, /, *arguments: Any, **keywords: Any) -> Any:
        start_time = self._time = self._time + 1
        self._callers.append(name)
        try:
            output = call(*arguments, **keywords)
        finally:
            self._callers.pop()
        leaves, structure = pytree.tree_flatten(output)
        tensors = list_tensors(leaves)
        aliases: dict[int, torch.Tensor] = {}
        self._time += 1
        # New objects tell the output from an input that an identity has returned.
        for tensor in filter(lambda each: each.layout == torch.strided, tensors):
            with _disable_current_modes():
                alias = aliases.setdefault(id(tensor), tensor[...])
            if identify_storage(tensor) in self._variable_storages:
                description = f"{'the' if tensor is tensors[0] else 'another'} output of {name}"
                self._add_value(alias, description).source = self.values.get(id(tensor))
        types = [
            _TensorType(tuple(leaf.shape), leaf.dtype) if isinstance(leaf, torch.Tensor) else leaf
            for leaf in leaves
        ]
        activations_id = id(aliases.get(id(tensors[0]))) if tensors else None
        self.calls[name].append(_Call(start_time, self._time, types, structure, activations_id))
        self._tensors += aliases.values()
        if not aliases:
            return output
        return structure.unflatten(aliases.get(id(leaf), leaf) for leaf in leaves)

    def __torch_dispatch__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        output = function(*arguments, **keywords or {})
        self._time += 1
        tags = getattr(function, "tags", ())
        is_operator = isinstance(function, torch._ops.OpOverload)
        inputs = [] if is_operator and reads_only_metadata(function) else (arguments, keywords)
        is_variable = sum(map(self._record_use, list_tensors(inputs)))
        if is_variable or torch.Tag.nondeterministic_seeded in tags:
            name = getattr(function, "overloadpacket", function).__name__
            description = f"the result of {name} in {self._callers[-1]}"
            if name == "detach" and (value := self.values.get(id(arguments[0]))):
                description = value.description  # PyTorch adds this call to that of a factory.
            for tensor in list_tensors(output):
                base = tensor._base if is_operator and function._schema.is_mutable else None
                for each in list_tensors([tensor, base]):
                    self._add_value(each, description)
        return output

    def _add_value(self, tensor: torch.Tensor, description: str) -> _Value:
        self._tensors.append(tensor)
        self._variable_storages.add(identify_storage(tensor))
        return self.values.setdefault(id(tensor), _Value(description, self._time, self._time))

    def _record_use(self, tensor: torch.Tensor) -> bool:
        """Return whether `tensor` is no constant."""
        storage = identify_storage(tensor)
        for name in self._state_names.get(storage, ()):
            value = _Value(f"the tensor {name}", self._time, self._time)
            self.state_values.setdefault(name, value).last_time = self._time
        if storage in self._variable_storages:
            self._add_value(tensor, f"a tensor of {self._callers[-1]}").record_use(self._time)
        return storage in self._variable_storages or storage in self._state_names


class ModelTrace:
    """Passes in both modes, which leave `model` and the generators unchanged, or `InputError`."""

    def __init__(self, model: nn.Module, input_shape: tuple[int, ...]) -> None:
        self._passes: dict[bool, list[_Pass]] = {}  # by whether the model is training
        first_names = {id(module): name for name, module in model.named_modules()}
        self._first_names = {  # A module can be registered twice.
            name: first_names[id(module)]
            for name, module in model.named_modules(remove_duplicate=False)
        }
        restore_generators = save_generators()
        try:
            seed_generators(0)
            digest = digest_generators(includes_torch=False)
            has_read = False
            with preserve_state(model), torch.no_grad():
                for is_training in (False, True):
                    model.train() if is_training else model.eval()
                    self._passes[is_training] = [
                        _Pass(model, torch.rand(count, *input_shape)) for count in _CLIP_COUNTS
                    ]
                    clips = torch.rand(PROBE_CLIP_COUNT, *input_shape)
                    tensors = clips, *model.parameters(), *model.buffers()
                    has_read = has_read or has_value_read(functools.partial(model, clips), tensors)
            # Whether a Python value in `forward` can differ between two passes
            self.has_variable_scalars = has_read or digest != digest_generators(False)
        except (Exception, SystemExit) as error:
            raise describe_pass_failure(error, input_shape) from error
        finally:
            restore_generators()

    def list_valid_cuts(self) -> list[str]:
        """Return the names in the order of their calls' ends."""
        names = [name for name in self._passes[False][0].calls if not self.find_obstacle(name)]
        return sorted(names, key=lambda name: self._passes[False][0].calls[name][0].end_time)

    def find_obstacle(self, name: str) -> str | None:
        """Return why the model cannot be cut at the output of its submodule `name`, if it cannot."""
        name = self._first_names[name]
        for each in self._list_passes():
            if len(calls := each.calls.get(name, [])) != 1:
                return f"forward calls it {len(calls)} times, expected once"
        for each in self._list_passes():
            call = each.calls[name][0]
            if crossing := self._find_crossing(each, call):
                return f"{crossing} crosses it too"
        types = set()
        for each in self._list_passes():
            leaves = each.calls[name][0].leaves
            kind = next((leaf for leaf in leaves if isinstance(leaf, _TensorType)), None)
            if not (kind and all(map(_is_reproducible, leaves))):
                return "its output is no tensor, nor a tuple or dictionary that has one"
            shape = kind.shape
            is_batch = len(shape) >= 2 and shape[0] == each.clip_count and all(shape)
            if not is_batch or kind.dtype != torch.float32:
                return (
                    f"its output for {each.clip_count} clips is {kind.dtype} of shape {shape}, "
                    "expected torch.float32 with the clips along the first of at least two axes"
                )
            types.add(shape[1:])
        return None if len(types) == 1 else f"its output has several shapes: {sorted(types)}"

    def _find_crossing(self, each: _Pass, cut: _Call) -> str | None:
        activations = each.values.get(cut.activations_id or 0)
        for value in (*each.values.values(), *each.state_values.values()):
            if value is not activations and value.first_time <= cut.end_time < value.last_time:
                return value.description
        return None

    def get_activation_shape(self, name: str) -> tuple[int, ...]:
        leaves = self._passes[False][0].calls[self._first_names[name]][0].leaves
        return next(leaf.shape[1:] for leaf in leaves if isinstance(leaf, _TensorType))

    def divide_modules(self, cut: str) -> tuple[set[str], set[str]]:
        """Return the names of the modules that are called before, and after, the output of `cut`.

        A module that calls `cut` is in both.
        """
        before, after = set(), set()
        for each in self._list_passes():
            cut_time = each.calls[self._first_names[cut]][0].end_time
            for name, calls in each.calls.items():
                if calls[0].start_time < cut_time:
                    before.add(name)
                if calls[-1].end_time > cut_time:
                    after.add(name)
        names = self._first_names
        return (
            {name for name in names if names[name] in before},
            {name for name in names if names[name] in after},
        )

    def divide_tensors(self, cut: str) -> tuple[set[str], set[str]]:
        """Return the `state_dict` names that are used before, and after, the output of `cut`."""
        before: set[str] = set()
        after: set[str] = set()
        for each in self._list_passes():
            cut_time = each.calls[self._first_names[cut]][0].end_time
            for name, value in each.state_values.items():
                (before if value.first_time <= cut_time else after).add(name)
        return before, after

    def list_templates(self, name: str, is_training: bool) -> list[OutputTemplate]:
        """Return one for each call of the module, or none if an output has an unknown type."""
        first, second = (
            each.calls.get(self._first_names[name], []) for each in self._passes[is_training]
        )
        templates = list(map(OutputTemplate, first or second, second or first))
        is_known = all(
            all(map(_is_reproducible, first.leaves))
            and first.structure == second.structure
            and list(map(type, first.leaves)) == list(map(type, second.leaves))
            for first, second in templates
        )
        return templates if is_known else []

    def _list_passes(self) -> list[_Pass]:
        return self._passes[False] + self._passes[True]


def describe_pass_failure(error: BaseException, input_shape: tuple[int, ...]) -> InputError:
    return InputError(
        f"model.factory: the model fails on clips of shape {input_shape}: "
        f"{format_user_error(error)}"
    )


def _is_reproducible(leaf: object) -> bool:
    return isinstance(leaf, (_TensorType, *SCALAR_TYPES))
