"""Executes a module again although a process accepts one of its statements only once.

Such a statement, as `torch.set_num_interop_threads(1)`, is skipped if it fails, and its variables
get the earlier copy's values. It must name none of the user's objects: the library would keep the
earlier copy's, and with them that copy's global variables.
"""

import ast
import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

from orbitsplit.errors import InputError, JobError, RestartError, format_user_error
from orbitsplit.user_code.sources import MODULE_PREFIX

_GUARD_NAME = "__guard_statement__"


def execute_again(source: bytes, path: Path, module: ModuleType, earlier: ModuleType) -> None:
    """Execute `source` in `module`. It has already been executed in `earlier`, without an error."""
    namespace = vars(module)

    @contextlib.contextmanager
    def guard_statement(read_names: tuple[str, ...], targets: tuple[str, ...]) -> Iterator[None]:
        try:
            yield
        except (InputError, JobError, RestartError):
            raise
        except Exception:
            values = [namespace.get(name) for name in read_names]
            if any(map(_may_hold_user_object, values)) or not vars(earlier).keys() >= set(targets):
                raise
            namespace.update({name: vars(earlier)[name] for name in targets})

    tree = ast.parse(source, path)
    _guard_statements(tree.body)
    namespace[_GUARD_NAME] = guard_statement
    try:
        exec(compile(tree, path, "exec", dont_inherit=True), namespace)
    except (InputError, JobError, RestartError):
        raise
    except Exception as error:
        raise InputError(
            f"{format_user_error(error)}. This process has executed {path.name} for another seed "
            "or other arguments, and each needs its own global variables; use a new process"
        ) from error
    finally:
        del namespace[_GUARD_NAME]


def _guard_statements(statements: list[ast.stmt]) -> None:
    """A `try` statement is not entered, because it handles its errors itself."""
    for index, statement in enumerate(statements):
        match statement:
            case ast.If() | ast.For():
                _guard_statements(statement.body)
                _guard_statements(statement.orelse)
            case ast.Expr(value=ast.Call()) | ast.Assign(value=ast.Call(), targets=[ast.Name()]):
                if not any(isinstance(node, ast.Lambda) for node in ast.walk(statement)):
                    names = (_list_names(statement, kind) for kind in (ast.Load, ast.Store))
                    call = ast.Call(ast.Name(_GUARD_NAME, ast.Load()), list(names), [])
                    guarded = ast.With([ast.withitem(call)], [statement])
                    statements[index] = ast.fix_missing_locations(
                        ast.copy_location(guarded, statement)
                    )


def _list_names(statement: ast.stmt, context_type: Callable[[], ast.expr_context]) -> ast.expr:
    names: Any = tuple(
        node.id
        for node in ast.walk(statement)
        if isinstance(node, ast.Name) and type(node.ctx) is context_type
    )
    return ast.Constant(names)


def _may_hold_user_object(value: object) -> bool:
    if isinstance(value, list | tuple | set | dict):
        return True
    name = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
    return str(name).startswith(MODULE_PREFIX)
