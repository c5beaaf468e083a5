"""Tells the names that a function needs for its result from those that it only needs for a log.

That decides how often a pass is repeated, never whether it is accepted. A statement that is not
recognized counts for the result.
"""

import ast
import functools
import linecache
from collections.abc import Collection, Iterable, Iterator
from types import CodeType, FunctionType

from orbitsplit.learning.models.torch_state import is_library, list_names
from orbitsplit.user_code.clocks import CLOCK_NAMES

# A statement that only calls one of these writes a log or waits.
_OUTPUT_NAMES = frozenset(
    (
        *("print", "pprint", "write", "writelines", "write_text", "write_bytes", "writerow"),
        *("dump", "save", "savetxt", "flush", "close", "execute", "commit", "add_scalar"),
        *("log", "debug", "info", "warning", "warn", "error", "sleep"),
    )
)
# A call of one of these modifies no argument, except for a stream.
_READ_ONLY_NAMES = _OUTPUT_NAMES.union(
    CLOCK_NAMES,
    ("str", "repr", "int", "float", "round", "len", "min", "max", "dict", "list", "tuple"),
    ("format", "join", "dumps", "encode", "isoformat", "fromtimestamp", "timedelta", "ctime"),
    ("open", "Path", "getLogger"),
)
# A call of one of these can return what an output statement has written.
_INPUT_NAMES = frozenset(
    (
        *("getvalue", "getbuffer", "tell", "read", "readline", "readlines", "read_text"),
        *("read_bytes", "load", "loadtxt", "fetchone", "fetchall"),
    )
)
# An augmented assignment can modify a tensor that also has another name.
_ASSIGNMENTS = (ast.Assign, ast.AnnAssign, ast.Import, ast.ImportFrom)
_BLOCKS = (ast.If, ast.While, ast.For, ast.With, ast.Try)


def list_result_names(code: CodeType) -> list[str]:
    """Like `list_names`, without those of logging statements and of what only they use."""
    if (definition := _find_definition(code)) is None:
        return list_names(code)
    dead_names = {*code.co_varnames, *code.co_cellvars}  # local variables that no result reads
    while True:
        names = _collect_names(_iterate_result_nodes(definition.body, dead_names))
        if dead_names.isdisjoint(names):
            break
        dead_names -= names
    logged_names = _collect_names(definition.body) - names
    return [name for name in list_names(code) if name not in logged_names]


def may_use_output(result_names: Collection[str], objects: Iterable[object]) -> bool:
    """Return whether the arguments of a call such as `write` may reach a result.

    They may if `result_names` read a stream, or if such a function in `objects` may modify an object.
    """
    definitions = [
        _find_definition(item.__code__)
        for item in objects
        if type(item) is FunctionType
        and item.__name__ in _OUTPUT_NAMES
        and not is_library(str(item.__module__))
    ]
    return not _INPUT_NAMES.isdisjoint(result_names) or any(
        _may_modify_argument(node)
        or isinstance(node, ast.AugAssign)
        or (isinstance(node, ast.Subscript | ast.Attribute) and isinstance(node.ctx, ast.Store))
        for definition in filter(None, definitions)
        for node in ast.walk(definition)
    )


def _find_definition(code: CodeType) -> ast.FunctionDef | None:
    linecache.checkcache(code.co_filename)
    definitions = _index_definitions("".join(linecache.getlines(code.co_filename)))
    return definitions.get((code.co_name, code.co_firstlineno))


@functools.lru_cache(maxsize=32)
def _index_definitions(source: str) -> dict[tuple[str, int], ast.FunctionDef]:
    """Return the functions by `co_name` and `co_firstlineno`."""
    try:
        nodes = ast.walk(ast.parse(source))
    except SyntaxError:  # The file was edited after its import.
        return {}
    return {
        (node.name, min([node.lineno, *(item.lineno for item in node.decorator_list)])): node
        for node in nodes
        if isinstance(node, ast.FunctionDef)
    }


def _iterate_result_nodes(
    statements: Iterable[ast.stmt], dead_names: Collection[str]
) -> Iterator[ast.AST]:
    for statement in statements:
        children = list(ast.iter_child_nodes(statement))
        if isinstance(statement, ast.Try) and statement.handlers:  # Any statement may select one.
            yield statement
        elif isinstance(statement, _BLOCKS):
            body = [child for child in children if isinstance(child, ast.stmt)]
            header = [child for child in children if not isinstance(child, ast.stmt)]
            nodes = list(_iterate_result_nodes(body, dead_names))
            if nodes or _has_live_target(header, dead_names):
                yield from (*header, *nodes)
            else:
                yield from _list_modifying_calls(header)
        elif not _is_removable(statement) or _has_live_target(children, dead_names):
            yield statement
        else:
            yield from _list_modifying_calls(children)


def _is_removable(statement: ast.stmt) -> bool:
    match statement:
        case ast.Expr(ast.Call(ast.Name(id=name) | ast.Attribute(attr=name))):
            return name in _OUTPUT_NAMES
    return isinstance(statement, (ast.Pass, *_ASSIGNMENTS))


def _list_modifying_calls(roots: Iterable[ast.AST]) -> list[ast.AST]:
    return [node for root in roots for node in ast.walk(root) if _may_modify_argument(node)]


def _may_modify_argument(node: ast.AST) -> bool:
    """Any unknown call with an argument may, and an in-place method of PyTorch such as `zero_`."""
    if not isinstance(node, ast.Call):
        return False
    name = getattr(node.func, "attr", None) or getattr(node.func, "id", "")
    return name.endswith("_") or (bool(node.args or node.keywords) and name not in _READ_ONLY_NAMES)


def _has_live_target(roots: Iterable[ast.AST], dead_names: Collection[str]) -> bool:
    """Return whether they assign anything but the variables `dead_names`."""
    for node in (node for root in roots for node in ast.walk(root)):
        if isinstance(node, ast.alias):
            if (node.asname or node.name.partition(".")[0]) not in dead_names:
                return True
        elif isinstance(getattr(node, "ctx", None), ast.Store) and not (
            isinstance(node, ast.Name) and node.id in dead_names
        ):
            return True
    return False


def _collect_names(roots: Iterable[ast.AST]) -> set[str]:
    return {
        name
        for root in roots
        for node in ast.walk(root)
        for field in ("id", "attr", "name", "module")
        if isinstance(name := getattr(node, field, None), str)
    }
