"""Proves from its source that a module's `forward` is a fixed graph of standard layers.

A trace would omit whatever it does not see. This interpreter instead evaluates the syntax tree
itself, and gives up at any statement, name or call that it does not know. So the code that it accepts
has no side effect, and depends on nothing but constants. See journal/static-graphs.md.
"""

import ast
import builtins
import functools
import inspect
import operator
import tokenize
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from torch import nn

from orbitsplit.learning.models.forward_graph import (
    FUNCTIONS,
    METHODS,
    Batch,
    Maximum,
    NotStaticError,
    Symbol,
    apply_layer,
    apply_operator,
    index_batch,
    is_constant,
    require,
)
from orbitsplit.learning.models.graph_stages import GraphNode
from orbitsplit.learning.models.torch_layers import Layer
from orbitsplit.learning.models.torch_stage import is_custom, is_customized

_OPERATORS: dict[type, Any] = {
    ast.Add: operator.add, ast.Sub: operator.sub, ast.Mult: operator.mul, ast.Div: operator.truediv,
    ast.FloorDiv: operator.floordiv, ast.Mod: operator.mod,
    ast.Eq: operator.eq, ast.NotEq: operator.ne, ast.Lt: operator.lt, ast.LtE: operator.le,
    ast.Gt: operator.gt, ast.GtE: operator.ge, ast.Is: operator.is_, ast.IsNot: operator.is_not,
}  # fmt: skip
# A class that overrides none of these calls its `forward`, and has PyTorch's modes and attributes.
_MODULE_METHODS = (
    *("__call__", "_call_impl", "_wrapped_call_impl", "train", "eval"),
    *("__getattr__", "__getattribute__"),
)
_CONTAINER_TYPES = (nn.Sequential, nn.ModuleList)
_Scope = dict[str, Any]


def derive_graph(layer: Layer) -> list[GraphNode] | None:
    """Return the graph of `layer`, as its model's `train` leaves it, or None without a proof."""
    nodes: list[GraphNode] = []
    try:
        require(len(layer.input_shape) in (1, 3) and len(layer.output_shape) in (1, 3))
        output = _Interpreter(layer).call_module(layer.module, [Batch(nodes, 0, layer.input_shape)])
        require(type(output) is Batch and output.shape == layer.output_shape)
        used_values = {source for node in nodes for source in node.sources}
        require(used_values == set(range(output.source)) and output.source == len(nodes) > 0)
    except Exception:  # also a known function with arguments that its symbolic form lacks
        return None
    return nodes


class _Interpreter:
    def __init__(self, layer: Layer) -> None:
        modules = layer.module.named_modules(prefix=layer.prefix)
        self._prefixes = {id(module): prefix for prefix, module in modules}
        self._called_prefixes: set[str] = set()

    def call_module(self, module: nn.Module, arguments: list[Any]) -> Any:
        kind = type(module)
        self._check_module(module)
        if kind.forward is nn.Sequential.forward:
            (value,) = arguments
            for child in _list_items(module):
                value = self.call_module(child, [value])
            return value
        if is_custom(module):
            return self._call_function(kind.forward, [module, *arguments], {})
        # A stage overwrites its gradients, so a layer that has tensors can be called only once.
        prefix = self._prefixes[id(module)]
        require(prefix not in self._called_prefixes or not module.state_dict())
        self._called_prefixes.add(prefix)
        return apply_layer(prefix, module, *arguments)

    def _check_module(self, module: nn.Module) -> None:
        """A module that is not registered in the layer would not follow its mode."""
        kind = type(module)
        require(id(module) in self._prefixes or kind in _CONTAINER_TYPES)  # or a slice of one
        require(all(getattr(kind, name) is getattr(nn.Module, name) for name in _MODULE_METHODS))
        require(not is_customized(module))

    def _get_attribute(self, owner: Any, name: str) -> Any:
        if type(owner) is Batch:
            return owner.get_size() if name == "shape" else _BoundOperation(METHODS[name], owner)
        if type(owner) is Maximum:
            return owner._asdict()[name]
        if type(owner) is ModuleType:
            return vars(owner)[name]
        self._check_module(owner)
        declared = inspect.getattr_static(type(owner), name, None)  # which could be a property
        require(is_constant(declared) or type(declared) in (FunctionType, staticmethod))
        # A module that its model's `train` leaves in evaluation mode is always in it.
        return Symbol.TRAINING if name == "training" and owner.training else getattr(owner, name)

    def _call_value(self, callee: Any, arguments: list[Any], keywords: _Scope) -> Any:
        if isinstance(callee, nn.Module):
            require(not keywords)
            return self.call_module(callee, arguments)
        if type(callee) is _BoundOperation:
            return callee(*arguments, **keywords)
        if type(callee) is MethodType:
            return self._call_function(callee.__func__, [callee.__self__, *arguments], keywords)
        if operation := FUNCTIONS.get(callee) or _BUILTINS.get(callee):
            return operation(*arguments, **keywords)
        return self._call_function(callee, arguments, keywords)

    def _call_function(self, function: Any, arguments: list[Any], keywords: _Scope) -> Any:
        require(type(function) is FunctionType and not vars(function))
        code, cells = function.__code__, function.__closure__ or ()
        bound = inspect.signature(function).bind(*arguments, **keywords)
        bound.apply_defaults()
        scope = vars(builtins) | function.__globals__ | bound.arguments
        scope.update(zip(code.co_freevars, [cell.cell_contents for cell in cells], strict=True))
        return next(self._run_statements(_parse_function(code).body, scope), None)

    def _run_statements(self, statements: list[ast.stmt], scope: _Scope) -> Iterator[Any]:
        """Yield at a `return`, after which the caller does not continue."""
        for statement in statements:
            match statement:
                case ast.Return(value=ast.expr() as value):
                    yield self._evaluate(value, scope)
                case ast.Assign(targets=[target], value=value):
                    _assign_value(target, self._evaluate(value, scope), scope)
                case ast.AugAssign(target=ast.Name(id=name), op=symbol, value=value):
                    old = scope[name]
                    new = _apply_symbol(symbol, old, self._evaluate(value, scope))
                    require(type(old) in (Batch, int, float))
                    scope[name] = old.overwrite(new) if type(old) is Batch else new
                case ast.If(test=test, body=body, orelse=other):
                    is_true = _test_value(self._evaluate(test, scope))
                    yield from self._run_statements(body if is_true else other, scope)
                case ast.For(target=target, iter=items, body=body, orelse=[]):
                    for item in self._list_loop_items(items, scope):
                        _assign_value(target, item, scope)
                        yield from self._run_statements(body, scope)
                case ast.Expr(value=value):
                    self._evaluate(value, scope)
                case _:
                    raise NotStaticError

    def _list_loop_items(self, node: ast.expr, scope: _Scope) -> tuple[Any, ...]:
        """An iterator has state, so only one that the loop itself has created is accepted."""
        items = self._evaluate(node, scope)
        match node:
            case ast.Call(func=ast.Name(id=name)) if scope[name] in (zip, enumerate):
                return tuple(items)
        return _list_items(items)

    def _evaluate(self, node: ast.expr, scope: _Scope) -> Any:
        evaluate = functools.partial(self._evaluate, scope=scope)
        match node:
            case ast.Constant(value=value):
                return value
            case ast.Name(id=name):
                return scope[name]
            case ast.Attribute(value=owner, attr=name):
                return self._get_attribute(evaluate(owner), name)
            case ast.Call(func=callee, args=arguments, keywords=keywords):
                require(all(keyword.arg for keyword in keywords))
                return self._call_value(
                    evaluate(callee),
                    list(map(evaluate, arguments)),
                    {str(keyword.arg): evaluate(keyword.value) for keyword in keywords},
                )
            case (
                ast.BinOp(left=left, op=symbol, right=right)
                | ast.Compare(left=left, ops=[symbol], comparators=[right])
            ):
                return _apply_symbol(symbol, evaluate(left), evaluate(right))
            case ast.UnaryOp(op=ast.USub(), operand=operand):
                return _apply_symbol(ast.Mult(), -1, evaluate(operand))
            case ast.UnaryOp(op=ast.Not(), operand=operand):
                return not _test_value(evaluate(operand))
            case ast.BoolOp(op=symbol, values=[first, second]):
                value = evaluate(first)
                is_decided = _test_value(value) == isinstance(symbol, ast.Or)
                return value if is_decided else evaluate(second)
            case ast.IfExp(test=test, body=body, orelse=other):
                return evaluate(body if _test_value(evaluate(test)) else other)
            case ast.Tuple(elts=items):
                return tuple(map(evaluate, items))
            case ast.List(elts=items):
                return list(map(evaluate, items))
            case ast.ListComp(elt=item, generators=[ast.comprehension(ifs=[]) as loop]):
                results, inner_scope = [], dict(scope)
                for value in self._list_loop_items(loop.iter, scope):
                    _assign_value(loop.target, value, inner_scope)
                    results.append(self._evaluate(item, inner_scope))
                return results
            case ast.Slice(lower=lower, upper=upper, step=None):
                return slice(lower and evaluate(lower), upper and evaluate(upper))
            case ast.Subscript(value=owner, slice=index):
                value = evaluate(owner)
                if type(value) is Batch:
                    return index_batch(value, evaluate(index))
                require(type(value) in (tuple, list, Maximum, *_CONTAINER_TYPES))
                return value[evaluate(index)]
        raise NotStaticError


class _BoundOperation(functools.partial[Any]):
    """A method of a `Batch`."""


def _apply_symbol(symbol: ast.AST, left: Any, right: Any) -> Any:
    function = _OPERATORS[type(symbol)]
    if function in (operator.is_, operator.is_not):
        require(right is None)
    elif not is_constant((left, right)):
        return apply_operator(function, left, right)
    return function(left, right)


def _test_value(value: Any) -> bool:
    if isinstance(value, nn.Module) and type(value) not in _CONTAINER_TYPES:
        require(not hasattr(value, "__bool__") and not hasattr(value, "__len__"))
    else:
        require(is_constant(value) or type(value) in _CONTAINER_TYPES)
    return bool(value)


def _list_items(value: Any) -> tuple[Any, ...]:
    iterators = [kind.__iter__ for kind in _CONTAINER_TYPES]
    require(type(value) in (tuple, list, range, Maximum) or type(value).__iter__ in iterators)
    return tuple(value)


def _assign_value(target: ast.expr, value: Any, scope: _Scope) -> None:
    match target:
        case ast.Name(id=name):
            scope[name] = value
        case ast.Tuple(elts=targets):
            for inner_target, item in zip(targets, _list_items(value), strict=True):
                _assign_value(inner_target, item, scope)
        case _:
            raise NotStaticError


_BUILTINS: dict[Any, Any] = {
    range: range,
    len: lambda value: len(_list_items(value)),
    enumerate: lambda values: enumerate(_list_items(values)),
    zip: lambda *values, strict=False: zip(*map(_list_items, values), strict=strict),
}


def _parse_function(code: CodeType) -> ast.FunctionDef:
    """Return the definition in the source file, if that still compiles to `code`."""
    with tokenize.open(code.co_filename) as stream:
        definition = _parse_source(stream.read())[code]
    # These change the whole function, even from a branch that is not taken.
    nonlocal_types = (ast.Global, ast.Nonlocal, ast.Yield, ast.YieldFrom)
    require(not any(isinstance(node, nonlocal_types) for node in ast.walk(definition)))
    return definition


@functools.lru_cache(maxsize=16)
def _parse_source(source: str) -> dict[CodeType, ast.FunctionDef]:
    tree = ast.parse(source)
    definitions = {
        (node.name, min([node.lineno, *(item.lineno for item in node.decorator_list)])): node
        for node in ast.walk(tree)
        if isinstance(node, ast.FunctionDef)
    }
    pending, functions = [compile(tree, "", "exec", dont_inherit=True)], {}
    while pending:
        code = pending.pop()
        pending += [constant for constant in code.co_consts if isinstance(constant, CodeType)]
        if definition := definitions.get((code.co_name, code.co_firstlineno)):
            functions[code] = definition
    return functions
