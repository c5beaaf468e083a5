"""The source files that a factory runs, found without importing them."""

import ast
import contextlib
import functools
import importlib.machinery
import importlib.util
import os
import sys
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.errors import is_user_file


def list_source_files(source: str) -> dict[str, Path]:
    """Return the files of `source`, a factory's `file.py` or `module`, by their import paths.

    They are its own file or top-level package, and the user's modules and packages that their
    `import` statements reach. Installed libraries are not followed.
    """
    importlib.invalidate_caches()
    search_path: list[str] = []
    if source.endswith(".py"):
        path = Path(source).resolve()
        files, search_path = {path.name: path}, [str(path.parent)]
    else:
        files = _list_module_files(source.partition(".")[0], search_path, is_named=True)
    pending = [path for path in files.values() if source.endswith(".py") or is_user_file(path)]
    visited_names = set()
    while pending:
        for name in _parse_imported_names(pending.pop().read_bytes()):
            if name not in visited_names:
                visited_names.add(name)
                found = _list_module_files(name, search_path, is_named=False)
                pending += [path for key, path in found.items() if key not in files]
                files = found | files
    return files


def _list_module_files(name: str, search_path: list[str], is_named: bool) -> dict[str, Path]:
    """Return the files of a top-level module or package; of an installed one only if `is_named`."""
    if name in sys.stdlib_module_names or name in ("orbitsplit", "__main__"):
        return {}
    files: dict[str, Path] = {}
    for location in _find_locations(name, search_path):
        if is_named or is_user_file(location / "__init__.py"):
            paths = location.glob("**/*.py") if location.is_dir() else [location]
            files |= {
                str(path.relative_to(location.parent)): path
                for path in sorted(paths)
                if path.suffix == ".py" and path.is_file() and (is_named or is_user_file(path))
            }
    return files


def _find_locations(name: str, search_path: list[str]) -> Iterator[Path]:
    """Search as a job does: `sys.path`, the working directory, then the factory's directory."""
    specification = importlib.machinery.PathFinder.find_spec(
        name, [*sys.path, os.getcwd(), *search_path]
    )
    if specification is None or specification.origin is None:
        with contextlib.suppress(ValueError):  # An editable installation has its own finder.
            installed = importlib.util.find_spec(name)
            specification = installed if installed and installed.origin else specification
    if specification is not None:
        locations = specification.submodule_search_locations or [specification.origin or ""]
        yield from (Path(location).absolute() for location in locations if location)


@functools.lru_cache(maxsize=1024)
def _parse_imported_names(source_code: bytes) -> tuple[str, ...]:
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError):  # the job reports it, if it imports the file
        for node in ast.walk(ast.parse(source_code)):
            if isinstance(node, ast.Import):
                names += (alias.name.partition(".")[0] for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                names.append(node.module.partition(".")[0])
    return tuple(names)
