"""The modules that a factory's file imports from its own directory."""

import ast
import contextlib
import importlib.machinery
from collections.abc import Iterator
from pathlib import Path


def list_imported_files(path: Path) -> set[Path]:
    """Return `path`, and the modules and packages beside it that its imports reach."""
    files, pending = {path}, [path]
    while pending:
        for name in _list_imported_names(pending.pop()):
            candidates = [path.with_name(f"{name}.py")]
            if _is_importable_directory(path.parent / name):
                candidates += (path.parent / name).glob("**/*.py")
            found = [entry for entry in candidates if entry.is_file() and entry not in files]
            files.update(found)
            pending += found
    return files


def _list_imported_names(path: Path) -> Iterator[str]:
    with contextlib.suppress(SyntaxError, ValueError):  # the job reports it, if it imports the file
        for node in ast.walk(ast.parse(path.read_bytes())):
            if isinstance(node, ast.Import):
                yield from (alias.name.partition(".")[0] for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                yield node.module.partition(".")[0]


def _is_importable_directory(directory: Path) -> bool:
    """Return False for a directory that an installed package shadows, such as its checkout."""
    if (directory / "__init__.py").is_file():
        return True
    specification = importlib.machinery.PathFinder.find_spec(directory.name)
    return specification is None or specification.origin is None
