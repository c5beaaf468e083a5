"""Records the operators of one pass, and proves that every pass of that shape has the same ones.

That holds if no value of a tensor reaches Python, and the code calls no clock, generator or file.
The caller checks that it has changed no state. Anything else raises `NotStaticError`.
"""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional
from torch.overrides import TorchFunctionMode

from orbitsplit.learning.executor.purity import CallWatcher
from orbitsplit.learning.executor.views import Shape
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT
from orbitsplit.learning.models.torch_dispatch import (
    DYNAMIC_TAGS,
    EagerDispatchMode,
    identify_storage,
    set_compiler_stance,
)
from orbitsplit.learning.models.torch_statistics import iterate_nodes
from orbitsplit.learning.seeding import digest_generators, save_generators

aten = torch.ops.aten

_STAND_IN_VALUE = 0.125  # of each weight while recording, so that no outcome depends on a session
_METADATA_NAMES = frozenset(
    """
    shape size dim ndim ndimension numel nelement __len__ dtype device layout type element_size
    is_cuda is_cpu is_meta is_mps is_nested is_sparse is_quantized is_floating_point is_complex
    is_contiguous stride requires_grad __hash__ result_type is_acceptable
    """.split()  # noqa: SIM905
)
_CONSTRUCTOR_NAMES = ("tensor", "as_tensor", "asarray", "new_tensor")  # They read lists unseen.
_SHAPE_READERS = (
    *(aten.empty_like, aten.zeros_like, aten.ones_like, aten.full_like, aten.new_empty_strided),
    *(aten.new_empty, aten.new_zeros, aten.new_ones, aten.new_full),
)
_ROW_ARGUMENT_INDICES = {aten.convolution.default: 0, aten.mm.default: 0, aten.addmm.default: 1}
_STORAGE_READER_PREFIXES = ("as_strided", "set_", "resize")


class NotStaticError(BaseException):
    """The pass has no fixed graph. A user's `except Exception` does not catch it."""


class ImpureCallError(NotStaticError):
    """The pass has called a function with an effect outside the model."""


@dataclass(eq=False)
class Value:
    """One state of a tensor: the input, one of the `state_dict`, a constant or a node's output."""

    shape: Shape
    strides: Shape
    dtype: torch.dtype
    name: str | None = None
    constant: Tensor | None = None


class Node(NamedTuple):
    """An in-place operator's output is a new value too."""

    operator: Any
    arguments: dict[str, Any]  # all of its schema, with a `Value` for each tensor
    outputs: list[Value]
    is_grad_enabled: bool
    backward: "CustomBackward | None" = None  # It then passes on `self`, with that gradient.

    def list_inputs(self) -> list[Value]:
        return [item for item in iterate_leaves(self.arguments.values()) if type(item) is Value]

    def is_random(self) -> bool:
        return _is_random(self.operator, self.arguments)

    def list_updated_names(self) -> list[str]:
        """Return the tensors of the `state_dict` that this node modifies."""
        keys = _list_modified_keys(self.operator, self.arguments)
        return [name for key in keys if (name := self.arguments[key].name)]


class CustomBackward(NamedTuple):
    """The operators of a custom autograd function's `backward`."""

    output_gradient: Value
    nodes: list[Node]
    input_gradients: list[tuple[Value, Value]]  # an argument, and its gradient
    is_called: bool  # by PyTorch, which passes zeros if the output gets no gradient


class Recording(NamedTuple):
    input: Value
    nodes: list[Node]  # without those that have no effect
    output: Value
    has_separate_output: bool  # in the default layout, while the input is unchanged


def iterate_leaves(items: Any) -> Any:
    for item in items:
        yield from iterate_leaves(item) if isinstance(item, list | tuple) else (item,)


def map_leaves(kind: type, function: Callable[[Any], Any], item: Any) -> Any:
    """Apply `function` to `item`, or to the elements of a list, if they are of that `kind`."""
    if isinstance(item, list | tuple):
        return [map_leaves(kind, function, each) for each in item]
    return function(item) if isinstance(item, kind) else item


def record_pass(
    run_pass: Callable[[Tensor], Tensor], inputs: Tensor, state: Mapping[str, Tensor]
) -> Recording:
    """`state` has each tensor of the `state_dict` that `run_pass` may read. It modifies none."""
    if any(type(each) not in (Tensor, nn.Parameter) or _has_hook(each) for each in state.values()):
        raise NotStaticError("a tensor has a hook or a class of its own")
    recorder = _Recorder(state)
    watcher = recorder.watcher
    input_value = recorder.add_input(inputs)
    digest, restore_generators = digest_generators(includes_torch=False), save_generators()
    was_grad_enabled = torch.is_grad_enabled()
    try:
        with (
            set_compiler_stance(stance="force_eager"),
            recorder,
            _CallFilter(recorder),
            watcher.watch_calls(),
        ):
            output = run_pass(inputs)
            recorder.record_backward_passes(output)
        if digest_generators(includes_torch=False) != digest:
            raise NotStaticError("it draws from a generator of Python or NumPy")
    finally:
        restore_generators()
        torch.set_grad_enabled(was_grad_enabled)
    if recorder.failure:
        raise NotStaticError(recorder.failure)
    if watcher.impure_name:
        raise ImpureCallError(f"it calls {watcher.impure_name}")
    output_value = recorder.find_value(output)
    has_separate_output = (
        output.is_contiguous()
        and identify_storage(output) != identify_storage(inputs)
        and not recorder.is_written(inputs)
    )
    nodes = _select_nodes(recorder.nodes, [output_value])
    return Recording(input_value, nodes, output_value, has_separate_output)


def _has_hook(tensor: Tensor) -> bool:
    return bool(tensor._backward_hooks or tensor._post_accumulate_grad_hooks)


def _select_nodes(nodes: list[Node], outputs: list[Value]) -> list[Node]:
    used, selected = set(outputs), []
    for node in reversed(nodes):
        if not used.isdisjoint(node.outputs) or node.is_random() or node.list_updated_names():
            selected.append(node)
            used.update(node.list_inputs())
    return selected[::-1]


def _is_random(operator: Any, arguments: dict[str, Any]) -> bool:
    return torch.Tag.nondeterministic_seeded in operator.tags and arguments.get("dropout_p") != 0


def _list_modified_keys(operator: Any, arguments: dict[str, Any]) -> list[str]:
    if operator is aten.native_batch_norm.default:  # Its schema omits them.
        is_updated = arguments["training"] and arguments["running_mean"] is not None
        return ["running_mean", "running_var"] if is_updated else []
    items = operator._schema.arguments if operator._schema.is_mutable else ()
    return [item.name for item in items if item.alias_info and item.alias_info.is_write]


def _describe_tensor(tensor: Tensor, **fields: Any) -> Value:
    if tensor.layout != torch.strided or not tensor.is_cpu or tensor.is_quantized:
        raise NotStaticError("a tensor is not dense")
    return Value(tuple(tensor.shape), tensor.stride(), tensor.dtype, **fields)


def _share_memory(first: Tensor, second: Tensor) -> bool:
    return bool(np.shares_memory(first.detach().numpy(), second.detach().numpy()))


def _call_operator(operator: Any, positional: Any, keywords: dict[str, Any]) -> Any:
    """The values of a variable do not matter, so a product needs only a few of its rows."""
    index = _ROW_ARGUMENT_INDICES.get(operator)
    if index is None or len(rows := positional[index]) <= PROBE_CLIP_COUNT:
        return operator(*positional, **keywords)
    if index and positional[0].ndim > 1:  # The addend has rows too.
        return operator(*positional, **keywords)
    arguments = *positional[:index], rows[:PROBE_CLIP_COUNT], *positional[index + 1 :]
    part = operator(*arguments, **keywords)
    return part.new_empty_strided((len(rows), *part.shape[1:]), part.stride()).fill_(1)


class _Recorder(EagerDispatchMode):  # type: ignore[no-untyped-call]
    """A tensor that it does not track is a constant, and so is what is computed from constants."""

    def __init__(self, state: Mapping[str, Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.nodes: list[Node] = []
        self.failure: str | None = None
        self.call_count = 0
        self.watcher = CallWatcher(self._record_function)
        # Of each custom autograd function: the index of its node, its context and its arguments
        self._functions: list[tuple[int, Any, list[Value | None]]] = []
        self._variable_storages: set[int] = set()
        # By `id`, the tensors through which a write can reach autograd unnoticed
        self.read_only_tensors: dict[int, Tensor] = {}
        self.is_call_visible = False  # False in TorchScript and in C++ extensions
        # By the tensor's `id`: the tensor, its value, and the number of writes that preceded that.
        self._values: dict[int, tuple[Tensor, Value, int]] = {}
        self._writes: defaultdict[int, list[Tensor]] = defaultdict(list)  # by storage
        self._new_storages: dict[int, Tensor] = {}
        self._stand_ins: dict[int, Tensor] = {}
        value_count = max(map(Tensor.numel, state.values()), default=0)
        self._weight_values = np.full(value_count, _STAND_IN_VALUE, np.float32)  # shared by all
        self._is_backward = False
        for name, tensor in reversed(list(state.items())):  # A tied tensor gets its first name.
            self._track_tensor(tensor, _describe_tensor(tensor, name=name))

    def add_input(self, tensor: Tensor) -> Value:
        self._new_storages[identify_storage(tensor)] = tensor
        return self._track_tensor(tensor, _describe_tensor(tensor))

    def is_variable(self, item: Any) -> bool:
        """Return whether `item` is a tensor that may differ between passes."""
        if type(item) not in (Tensor, nn.Parameter) or item.layout != torch.strided:
            return False
        return identify_storage(item) in self._variable_storages

    def is_written(self, tensor: Tensor) -> bool:
        return bool(self._writes.get(identify_storage(tensor)))

    def find_value(self, tensor: Tensor) -> Value:
        _, value, write_count = self._values.get(id(tensor), (None, None, 0))
        if value is None and (
            type(tensor) not in (Tensor, nn.Parameter) or self.is_variable(tensor)
        ):
            raise NotStaticError(
                "a tensor shares memory with a variable, or has a class of its own"
            )
        if value is None:
            return _describe_tensor(tensor, constant=tensor.detach().clone())
        for written in self._writes[identify_storage(tensor)][write_count:]:
            if _share_memory(written, tensor):
                raise NotStaticError("a tensor is modified through a view")
        return value

    def reject_pass(self, reason: str) -> NotStaticError:
        self.failure = self.failure or reason
        return NotStaticError(reason)

    def _record_function(self, arguments: list[Any], output: Any) -> None:
        """A profile function calls this, so it must not raise an exception."""
        try:
            with torch._C.DisableTorchFunction():
                outputs = [each for each in iterate_leaves([output]) if isinstance(each, Tensor)]
                if not any(each.requires_grad for each in outputs):
                    return
                if len(outputs) > 1 or self._is_backward:
                    raise NotStaticError("a custom autograd function has several outputs")
                inner, context = self.find_value(outputs[0]), outputs[0].grad_fn
                sources = [
                    self.find_value(each) if isinstance(each, Tensor) else None
                    for each in arguments
                ]
                value = self._track_tensor(outputs[0], _describe_tensor(outputs[0]))
                self._functions.append((len(self.nodes), context, sources))
                self.nodes.append(Node(aten.alias.default, {"self": inner}, [value], True))
        except (Exception, NotStaticError) as error:
            self.reject_pass(str(error))

    def record_backward_passes(self, output: Tensor) -> None:
        """Record the `backward` of each custom autograd function, after the forward pass."""
        nodes, self._is_backward = self.nodes, True
        with torch._C.DisableTorchFunction():
            called = set(iterate_nodes([output.grad_fn] if self._functions else []))
        for index, context, sources in reversed(self._functions):
            self.nodes, self._new_storages = [], {}  # It may modify no saved tensor.
            gradient = torch.ones(nodes[index].outputs[0].shape)
            with torch._C.DisableTorchFunction():
                output_gradient = self.add_input(gradient)
            self.read_only_tensors[id(gradient)] = gradient  # Other nodes may share it.
            with torch.no_grad():
                results = context.apply(gradient)
            results = results if isinstance(results, tuple) else (results,)
            with torch._C.DisableTorchFunction():
                pairs = [
                    (source, self.find_value(result))
                    for source, result in zip(sources, results[: len(sources)], strict=True)
                    if source and result is not None
                ]
            used = _select_nodes(self.nodes, [result for _, result in pairs])
            if any(node.is_random() or node.list_updated_names() for node in used):
                raise NotStaticError("a backward pass draws random values or updates a tensor")
            nodes[index].arguments["saved"] = [pairs, [node.list_inputs() for node in used]]
            backward = CustomBackward(output_gradient, used, pairs, context in called)
            nodes[index] = nodes[index]._replace(backward=backward)
        self.nodes = nodes

    def __torch_dispatch__(
        self, operator: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        self.call_count += 1
        try:
            with torch._C.DisableTorchFunction():
                return self._record_call(operator, arguments, keywords or {})
        except (Exception, NotStaticError) as error:  # The user's code may catch PyTorch's error.
            raise self.reject_pass(f"{operator}: {error}") from error

    def _record_call(self, operator: Any, positional: Any, keywords: dict[str, Any]) -> Any:
        schema = operator._schema.arguments
        arguments = {item.name: item.default_value for item in schema}
        arguments |= dict(zip(arguments, positional, strict=False)) | keywords
        modified = [arguments[key] for key in _list_modified_keys(operator, arguments)]
        is_variable = _is_random(operator, arguments) or (
            operator.overloadpacket not in _SHAPE_READERS
            and any(map(self.is_variable, iterate_leaves(arguments.values())))
        )
        for tensor in modified:
            if identify_storage(tensor) not in self._new_storages and not self._get_name(tensor):
                raise NotStaticError("it modifies a tensor that outlasts the pass")
        if operator.namespace not in ("aten", "profiler") or arguments.get("generator") is not None:
            raise NotStaticError("it is not PyTorch's own, or has its own generator")
        if not is_variable:
            return self._run_operator(operator, positional, keywords, False)
        self._check_call(operator, arguments, modified)
        arguments = {
            key: map_leaves(Tensor, self.find_value, item) for key, item in arguments.items()
        }
        base_value = self._find_base_value(modified[0]) if modified else None
        keywords = {
            key: map_leaves(Tensor, self._get_stand_in, item) for key, item in keywords.items()
        }
        result = self._run_operator(
            operator, map_leaves(Tensor, self._get_stand_in, positional), keywords, True
        )
        outputs = list(iterate_leaves([result]))
        if not all(isinstance(output, Tensor) for output in outputs):
            raise NotStaticError("it returns a number to Python")
        values = list(map(_describe_tensor, outputs))
        self.nodes.append(Node(operator, arguments, values, torch.is_grad_enabled()))
        if len(modified) == 1 and not self._get_name(modified[0]):
            if list(map(identify_storage, outputs)) != list(map(identify_storage, modified)):
                raise NotStaticError("it modifies another tensor than its result")
            outputs = modified
            if torch.Tag.inplace_view not in operator.tags:
                self._record_write(modified[0], values[0], base_value)
        for output, value in zip(outputs, values, strict=True):
            self._track_tensor(output, value)
        return result

    def _find_base_value(self, tensor: Tensor) -> Value | None:
        """Return that of the tensor of which `tensor` is a view, if it is a whole allocation."""
        if (base := tensor._base) is not None and base.dtype == tensor.dtype:
            with contextlib.suppress(NotStaticError):
                if base.nbytes == base.untyped_storage().nbytes() and 0 not in base.stride():
                    return self.find_value(base)
        return None

    def _record_write(self, tensor: Tensor, value: Value, base_value: Value | None) -> None:
        """The base of a slice gets a new value too. Any other view of it can no longer be read."""
        self._writes[identify_storage(tensor)].append(tensor)
        if (base := tensor._base) is not None and base_value:
            arguments: dict[str, Any] = {
                "self": base_value,
                "src": value,
                "size": list(tensor.shape),
            }
            arguments |= {
                "stride": list(tensor.stride()),
                "storage_offset": tensor.storage_offset(),
            }
            output = self._track_tensor(base, _describe_tensor(base))
            operator = aten.as_strided_scatter.default
            self.nodes.append(Node(operator, arguments, [output], torch.is_grad_enabled()))

    def _run_operator(
        self, operator: Any, positional: Any, keywords: dict[str, Any], is_variable: bool
    ) -> Any:
        result = (
            _call_operator(operator, positional, keywords)
            if is_variable
            else operator(*positional, **keywords)
        )
        if operator is aten.lift_fresh.default or not (
            operator.is_view or operator._schema.is_mutable
        ):
            tensors = [output for output in iterate_leaves([result]) if type(output) is Tensor]
            self._new_storages.update(zip(map(identify_storage, tensors), tensors, strict=True))
        return result

    def _check_call(self, operator: Any, arguments: dict[str, Any], modified: list[Tensor]) -> None:
        is_dynamic = not DYNAMIC_TAGS.isdisjoint(operator.tags)
        if operator is aten.index.Tensor:  # Only a mask selects a number of elements.
            masks = [each for each in arguments["indices"] if self.is_variable(each)]
            is_dynamic = any(each.dtype in (torch.bool, torch.uint8) for each in masks)
        # Autograd makes views of what a custom function saves, or returns unchanged.
        is_custom = self._is_backward or self.watcher.function_depth
        is_visible = self.is_call_visible or (operator.is_view and is_custom)
        if is_dynamic or not is_visible or torch.is_autocast_enabled("cpu"):
            raise NotStaticError("it depends on values, or runs in TorchScript or in autocast")
        if operator.overloadpacket.__name__.startswith(_STORAGE_READER_PREFIXES):
            tensor = arguments["self"]
            if tensor.nbytes != tensor.untyped_storage().nbytes() or 0 in tensor.stride():
                raise NotStaticError("it addresses the memory outside a view")
        if operator is aten.native_batch_norm.default:
            if not all(map(self._get_name, modified)):
                raise NotStaticError("its running statistics are not in the state_dict")
        elif len(modified) > 1 or (
            modified and modified[0].requires_grad > torch.is_grad_enabled()
        ):
            raise NotStaticError("it modifies several tensors, or bypasses autograd")
        elif modified and _is_random(operator, arguments) and modified[0]._base is not None:
            raise NotStaticError("it draws into a view, whose strides decide the values")
        elif modified and torch.Tag.inplace_view not in operator.tags:
            self._check_write(modified[0], arguments)

    def _check_write(self, target: Tensor, arguments: dict[str, Any]) -> None:
        """A plan writes to a copy of `target`, so no other reader of its memory may be affected."""
        if not self.read_only_tensors.keys().isdisjoint((id(target), id(target._base))):
            raise NotStaticError("it modifies a tensor's `data`, or an output's gradient")
        for operand in iterate_leaves(arguments.values()):
            if (
                self.is_variable(operand)
                and identify_storage(operand) == identify_storage(target)
                and not operand.is_set_to(target)
                and _share_memory(operand, target)
            ):
                raise NotStaticError("an operand overlaps the tensor that it modifies")

    def _track_tensor(self, tensor: Tensor, value: Value) -> Value:
        self._variable_storages.add(identify_storage(tensor))
        self._values[id(tensor)] = tensor, value, len(self._writes[identify_storage(tensor)])
        return value

    def _get_name(self, tensor: Tensor) -> str | None:
        return self._values[id(tensor)][1].name if id(tensor) in self._values else None

    def _get_stand_in(self, tensor: Tensor) -> Tensor:
        if self._get_name(tensor) and id(tensor) not in self._stand_ins:
            is_weight = type(tensor) is nn.Parameter and tensor.dtype == torch.float32
            if is_weight and tensor.is_contiguous() and tensor.numel():
                stand_in = torch.from_numpy(self._weight_values[: tensor.numel()])
                self._stand_ins[id(tensor)] = stand_in.as_strided(tensor.shape, tensor.stride())
            else:
                self._stand_ins[id(tensor)] = torch.full_like(tensor, _STAND_IN_VALUE)
        return self._stand_ins.get(id(tensor), tensor)


class _CallFilter(TorchFunctionMode):
    """Rejects the functions that read or change a variable without an operator, such as `numpy`."""

    def __init__(self, recorder: _Recorder) -> None:
        self._recorder = recorder

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        with self._recorder.watcher.watch_calls(False):
            self._recorder.is_call_visible = True
            try:
                return self._call_function(function, arguments, keywords or {})
            finally:
                self._recorder.is_call_visible = False

    def _call_function(self, function: Any, arguments: Any, keywords: dict[str, Any]) -> Any:
        recorder, call_count = self._recorder, self._recorder.call_count
        name = function.__self__.__name__ if function.__name__ == "__get__" else function.__name__
        leaves = list(iterate_leaves([arguments, *keywords.values()]))
        with torch._C.DisableTorchFunction():
            has_variable = any(map(recorder.is_variable, leaves))
        if name in _METADATA_NAMES or not (has_variable or name == "__set__"):
            return function(*arguments, **keywords)
        if name in ("__set__", "requires_grad_", "backward", "grad", "apply_", "map_", "map2_") or (
            name in _CONSTRUCTOR_NAMES and any(isinstance(item, list | tuple) for item in arguments)
        ):
            raise recorder.reject_pass(f"it calls {name}")
        if function is functional.instance_norm and keywords["running_mean"] is None:
            tensors, inputs = (keywords["weight"], keywords["bias"]), arguments[0]
            return functional.group_norm(inputs, inputs.shape[1], *tensors, keywords["eps"])
        if function is torch.lstm:  # It then shows its steps.
            function = torch.backends.mkldnn.flags(False, None, None, None)(function)
        result = function(*arguments, **keywords)
        if name == "data":
            recorder.read_only_tensors[id(result)] = result
        outputs = list(iterate_leaves([result]))
        is_recorded = recorder.call_count > call_count and all(
            isinstance(output, Tensor) or output is None for output in outputs
        )
        if not (is_recorded or all(any(output is leaf for leaf in leaves) for output in outputs)):
            raise recorder.reject_pass(f"it calls {name}")
        return result
