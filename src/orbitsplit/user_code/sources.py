"""One version of a factory's source files, which no later edit changes."""

import hashlib
import zipfile
from collections.abc import Sequence
from pathlib import Path
from types import CodeType

from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.user_code.imports import (
    Location,
    build_search_path,
    find_module,
    find_top_level_module,
    get_main_path,
    list_source_files,
    parse_imported_names,
)
from orbitsplit.user_code.workspace import Workspace, get_workspace

MODULE_PREFIX = "orbitsplit_factory_"
_reusable_sources: dict[object, "Sources"] = {}
_task_sources: dict[str, "Sources"] = {}


class Sources:
    """Each file is read once and compiled from those bytes, so cached bytecode is never used."""

    def __init__(self, source: str, workspace: Workspace | None = None) -> None:
        """Read the files of `list_source_files`. `source` is a factory's `file.py` or `module`."""
        self.workspace = workspace
        self.source = source = workspace.locate_source(source) if workspace else source
        directories: Sequence[str] = workspace.import_directories if workspace else ()
        self.main_path = get_main_path(source)
        self.search_path = build_search_path(source, directories)
        self.files = list_source_files(source, directories)
        self.contents = {path: path.read_bytes() for path in self.files.values()}
        self.digests = {
            name: hashlib.sha256(self.contents[path]).hexdigest()
            for name, path in self.files.items()
        }
        # It has no path, so that a pickle of the user's class has the same bytes on all machines.
        digest = hashlib.sha256(repr(sorted(self.digests.items())).encode())
        self.name_prefix = f"{MODULE_PREFIX}{digest.hexdigest()[:16]}_"
        self._codes: dict[Path, CodeType] = {}
        self._locations: dict[tuple[str, tuple[str, ...]], tuple[Location | None, bool]] = {}
        for name in self.files:  # A lazy import then succeeds although its file has been moved.
            top_name, *names = name.removesuffix(".py").split("/")
            location = self.locate_module(top_name, self.search_path)[0]
            for count in range(1, len(names) + 1):
                directories = (location and location.directories) or ()
                location = self.locate_module(".".join([top_name, *names[:count]]), directories)[0]

    def locate_module(self, name: str, directories: Sequence[str]) -> tuple[Location | None, bool]:
        """Return the location of the dotted `name`, and whether it is the user's source."""
        key = (name, tuple(map(str, directories)))
        if key not in self._locations:
            if "." in name:
                location = find_module(name.rpartition(".")[2], key[1])
            else:
                location = find_top_level_module(name, key[1], self.main_path)
            is_own = location and (
                (location.file and location.file == self.main_path) or location.is_user_module()
            )
            self._locations[key] = location, bool(is_own)
        return self._locations[key]

    def list_imported_names(self) -> set[str]:
        """Return the top-level packages of the files' `import` statements, also within functions."""
        contents = (self.contents[path] for path in self.files.values())
        return {name for content in contents for name in parse_imported_names(content)}

    def list_names(self) -> set[str]:
        """Return the global and attribute names in the files that have been compiled."""
        names: set[str] = set()
        codes = list(self._codes.values())
        while codes:
            names.update((code := codes.pop()).co_names)
            codes += (value for value in code.co_consts if isinstance(value, CodeType))
        return names

    def compile_file(self, path: Path) -> CodeType:
        if path not in self._codes:
            if archive_path := _find_archive(path):
                with zipfile.ZipFile(archive_path) as archive:
                    self.contents[path] = archive.read(str(path.relative_to(archive_path)))
            elif path not in self.contents:
                self.contents[path] = path.read_bytes()
            self._codes[path] = compile(self.contents[path], path, "exec", dont_inherit=True)
        return self._codes[path]


def load_sources(source: str) -> Sources:
    """Read them from the current workspace, if there is one. Equal files give an earlier object."""
    workspace = get_workspace()
    if workspace and workspace.owns_process:
        if source not in _task_sources:
            _task_sources[source] = Sources(source, workspace)
        return _task_sources[source]
    sources = Sources(source, workspace)
    key = repr((sources.source, sources.search_path, sources.name_prefix, sources.files))
    earlier = _reusable_sources.get(key)
    if earlier is None or any(
        hash_if_readable(path) != hashlib.sha256(content).hexdigest()
        for path, content in earlier.contents.items()
        if path not in sources.contents and not _find_archive(path)
    ):
        _reusable_sources[key] = sources
    return _reusable_sources[key]


def _find_archive(path: Path) -> Path | None:
    """Return the ZIP file on `sys.path` of which `path` is a member, if it is one."""
    return next(filter(Path.is_file, path.parents), None)


def discard_reusable_sources() -> None:
    """Make every factory's top level run again at its next use."""
    _reusable_sources.clear()
