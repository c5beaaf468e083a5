"""Where a factory's modules are, found without importing them and without `sys.modules`."""

import ast
import contextlib
import functools
import importlib
import os
import sys
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from orbitsplit.errors import is_user_file
from orbitsplit.user_code.artifacts import is_placeholder

# A file beside a factory replaces none of these, because the simulator exchanges their objects.
SHARED_NAMES = sys.stdlib_module_names | {"__main__", "orbitsplit", "numpy", "torch"}


class Location(NamedTuple):
    file: Path | None  # None for a package without __init__.py
    directories: tuple[str, ...] | None  # None unless it is a package

    def is_user_module(self) -> bool:
        paths = [Path(directory, "__init__.py") for directory in self.directories or ()]
        return all(map(is_user_file, [self.file] if self.file else paths))

    def get_parent(self) -> Path:
        return Path(self.directories[0] if self.directories else str(self.file)).parent


def list_source_files(source: str, directories: Sequence[str] = ()) -> dict[str, Path]:
    """Return the files of `source`, a factory's `file.py` or `module`, by their import paths.

    They are its own file or top-level package, and the user's modules and packages that their
    `import` statements reach. Installed libraries are not followed.
    """
    _invalidate_import_caches()
    main_path, search_path = get_main_path(source), build_search_path(source, directories)
    if main_path:
        files = {main_path.name: main_path}
    else:
        location = find_top_level_module(source.partition(".")[0], search_path, None)
        files = list_module_files(location, is_named=True)
    pending = [path for path in files.values() if main_path or is_user_file(path)]
    visited_names = set()
    while pending:
        for name in parse_imported_names(pending.pop().read_bytes()):
            if name not in visited_names:
                visited_names.add(name)
                location = find_top_level_module(name, search_path, main_path)
                found = list_module_files(location, is_named=False)
                pending += [path for key, path in found.items() if key not in files]
                files = found | files
    return files


def _invalidate_import_caches() -> None:
    """Python raises KeyError if another thread has just deleted a stale entry of its cache."""
    while True:
        with contextlib.suppress(KeyError):
            return importlib.invalidate_caches()


def get_main_path(source: str) -> Path | None:
    """Return the file of a factory's `file.py`, and None for a `module`."""
    return Path(source).resolve() if source.endswith(".py") else None


def list_import_directories() -> list[str]:
    return [os.path.abspath(entry) for entry in (*sys.path, "")]


def is_user_directory(directory: Path) -> bool:
    """Return whether a module in that directory of `sys.path` can be the user's."""
    return is_user_file(directory / "module.py")


def list_library_directories() -> list[str]:
    """Return the entries of `sys.path` that Python or an installer has filled."""
    return [
        entry
        for entry in map(os.path.abspath, sys.path)
        if not is_user_directory(Path(entry)) or any(Path(entry).glob("*.dist-info"))
    ]


def find_factory_directory(source: str, directories: Sequence[str] = ()) -> Path | None:
    """Return the directory that holds the factory's file or, unless installed, top-level module."""
    if main_path := get_main_path(source):
        return main_path.parent
    directories = directories or list_import_directories()
    location = find_top_level_module(source.partition(".")[0], directories, None)
    return location.get_parent() if location and location.is_user_module() else None


def build_search_path(source: str, directories: Sequence[str] = ()) -> list[str]:
    """Return the factory's own directory, and `directories` or else `list_import_directories`."""
    directory = find_factory_directory(source, directories)
    return [*([str(directory)] if directory else []), *(directories or list_import_directories())]


def find_top_level_module(
    name: str, search_path: Sequence[str], main_path: Path | None
) -> Location | None:
    """A factory's file, `main_path`, does not hide the installed library after which it is named."""
    if name in SHARED_NAMES:
        return None
    location = find_module(name, search_path)
    if location and main_path and location.file == main_path:
        others = [entry for entry in search_path if Path(entry).resolve() != main_path.parent]
        library = find_module(name, others)
        return library if library and not library.is_user_module() else location
    if location and location.file and location.get_parent() == Path.cwd():
        # Python prefers any module to a package without __init__.py, however late it is found.
        others = [entry for entry in search_path if entry != os.getcwd()]
        earlier = find_module(name, others) if search_path[0] != os.getcwd() else None
        if earlier and earlier.file is None and list_module_files(earlier, is_named=False):
            return earlier
    if location is None or location.file is None:
        for finder in sys.meta_path:  # An editable installation has its own.
            is_other = finder is not PathFinder and not finder.__module__.startswith("orbitsplit.")
            specification = finder.find_spec(name, None) if is_other else None
            if specification and specification.has_location:
                return _convert_specification(specification)
    return location


def find_module(name: str, directories: Sequence[str]) -> Location | None:
    """`name` has no dots."""
    specification = PathFinder.find_spec(name, list(directories))
    return _convert_specification(specification) if specification else None


def _convert_specification(specification: ModuleSpec) -> Location:
    directories = specification.submodule_search_locations
    return Location(
        Path(specification.origin).absolute() if specification.origin else None,
        None if directories is None else tuple(dict.fromkeys(map(os.path.abspath, directories))),
    )


def list_module_files(location: Location | None, is_named: bool) -> dict[str, Path]:
    """Return the files of a top-level module or package; of an installed one only if `is_named`."""
    files: dict[str, Path] = {}
    for root in map(Path, location.directories or [str(location.file)]) if location else ():
        if is_named or is_user_file(root / "__init__.py"):
            for path in sorted(_iterate_source_files(root)) if root.is_dir() else [root]:
                if path.suffix == ".py" and path.is_file() and (is_named or is_user_file(path)):
                    files.setdefault(str(path.relative_to(root.parent)), path)
    return files


def _iterate_source_files(directory: Path) -> Iterator[Path]:
    if is_placeholder(directory):
        return
    with contextlib.suppress(PermissionError), os.scandir(directory) as entries:
        for entry in (entry for entry in entries if not entry.name.startswith(".")):
            if entry.is_dir(follow_symlinks=False):
                yield from _iterate_source_files(Path(entry))
            elif entry.name.endswith(".py") and not is_placeholder(entry.path):
                yield Path(entry)


@functools.lru_cache(maxsize=1024)
def parse_imported_names(source_code: bytes) -> tuple[str, ...]:
    names: list[str] = []
    with contextlib.suppress(SyntaxError, ValueError):  # the job reports it, if it imports the file
        for node in ast.walk(ast.parse(source_code)):
            if isinstance(node, ast.Import):
                names += (alias.name.partition(".")[0] for alias in node.names)
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                names.append(node.module.partition(".")[0])
    return tuple(names)
