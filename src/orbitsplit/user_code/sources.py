"""One version of a factory's source files, which no later edit changes."""

import hashlib
import importlib
import zipfile
from collections.abc import Sequence
from pathlib import Path
from types import CodeType

from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.user_code.imports import (
    Location,
    build_search_path,
    find_factory_directory,
    find_module,
    find_top_level_module,
    get_main_path,
    list_source_files,
)

MODULE_PREFIX = "orbitsplit_factory_"
_reusable_sources: dict[object, "Sources"] = {}


class FileObserver:
    """Is told what a factory's code reads and writes. This one accepts everything."""

    def handle_open(self, sources: "Sources", opened_path: str, is_written: bool) -> None:
        """Called before the file is opened, which need not exist."""

    def handle_database(self, sources: "Sources", opened_path: str) -> None:
        """Called before SQLite opens the file, for reading or writing."""

    def handle_argument(self, sources: "Sources", word: str) -> None:
        """Called before a subprocess or an update mode, which may read or write that file."""

    def handle_save(self, sources: "Sources", opened_path: str) -> None:
        """Called if native code creates the file, which may be a cache."""

    def handle_mapped_write(self, sources: "Sources", real_path: str) -> None:
        """Called before the first write through a mapping of that file."""

    def handle_search(self, sources: "Sources") -> None:
        """Called before the code lists a directory, or looks whether a file exists."""

    def handle_import(self, sources: "Sources", path: Path, digest: str) -> None:
        """Called before a module with that SHA-256 is first executed."""


class Sources:
    """Each file is read once and compiled from those bytes, so cached bytecode is never used."""

    def __init__(self, source: str) -> None:
        """Read the files of `list_source_files`. `source` is a factory's `file.py` or `module`."""
        self.source = source
        self.main_path = get_main_path(source)
        self.directory = find_factory_directory(source)
        self.search_path = build_search_path(source)
        self.files = list_source_files(source)
        self.contents = {path: path.read_bytes() for path in self.files.values()}
        self.digests = {
            name: hashlib.sha256(self.contents[path]).hexdigest()
            for name, path in self.files.items()
        }
        # It has no path, so that a pickle of the user's class has the same bytes on all machines.
        digest = hashlib.sha256(repr(sorted(self.digests.items())).encode())
        self.name_prefix = f"{MODULE_PREFIX}{digest.hexdigest()[:16]}_"
        self.observer = FileObserver()
        self.opened_digests: dict[Path, str | None] = {}  # of what the code has read beyond `files`
        # The top-level modules for which a worker need not ask the launcher
        self.requested_names = {name.removesuffix(".py").partition("/")[0] for name in self.files}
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

    def forget_absence(self, top_name: str) -> None:
        """Look again for a module whose files may have arrived."""
        importlib.invalidate_caches()
        self._locations = {key: item for key, item in self._locations.items() if key[0] != top_name}

    def read_file(self, path: Path) -> str:
        """Add the file to `contents`, unless it is there, and return the SHA-256 of those bytes."""
        if path not in self.contents:
            self.contents[path] = path.read_bytes()
            self.opened_digests[path] = hashlib.sha256(self.contents[path]).hexdigest()
        return hashlib.sha256(self.contents[path]).hexdigest()

    def compile_file(self, path: Path) -> CodeType:
        if path not in self._codes:
            if archive_path := _find_archive(path):
                self.observer.handle_open(self, str(archive_path), False)
                with zipfile.ZipFile(archive_path) as archive:
                    self.contents[path] = archive.read(str(path.relative_to(archive_path)))
            # Whether a package's file is imported does not follow from `import` statements alone.
            elif self.files.get(path.name) != path:
                self.observer.handle_import(self, path, self.read_file(path))
            self._codes[path] = compile(self.contents[path], path, "exec", dont_inherit=True)
        return self._codes[path]


def reuse_sources(sources: Sources, recorded_files: object) -> Sources:
    """Return an earlier object in place of `sources`, if no file that it has read differs.

    `recorded_files` identifies the other files that the code must read.
    """
    key = repr((sources.source, sources.search_path, sources.name_prefix, recorded_files))
    earlier = _reusable_sources.get(key)
    if (
        earlier is None
        or earlier.files != sources.files
        or any(hash_if_readable(path) != digest for path, digest in earlier.opened_digests.items())
    ):
        _reusable_sources[key] = sources
    return _reusable_sources[key]


def _find_archive(path: Path) -> Path | None:
    """Return the ZIP file on `sys.path` of which `path` is a member, if it is one."""
    return next(filter(Path.is_file, path.parents), None)


def discard_reusable_sources() -> None:
    """Make every factory's top level run again at its next use."""
    _reusable_sources.clear()
