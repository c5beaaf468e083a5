"""Checks every file that a process reads for a job against the SHA-256 that the job has recorded."""

import contextlib
import os
import time
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple, NoReturn

from orbitsplit.errors import InputError
from orbitsplit.records.file_digests import hash_if_readable, read_file_clock_ns
from orbitsplit.records.opened_files import (
    VERSION_KEY,
    WRITTEN,
    OpenedFile,
    is_library_file,
    list_opened_files,
)
from orbitsplit.user_code import file_observer
from orbitsplit.user_code.open_files import list_open_paths
from orbitsplit.user_code.sources import FileObserver, Sources

CHANGE_MESSAGE = "is absent or has changed since the job's start"
_MAX_WATCHED_COUNT = 32  # of files, above which the closed ones are forgotten
_guards: list["InputGuard"] = []


class _WatchedFile(NamedTuple):
    """A file that the user's code has opened, and may still read."""

    digest: str
    keys: list[str]
    opened_path: str
    real_path: str


class InputGuard(FileObserver):
    """A subclass says where the opened files are, and what follows from one that is not recorded."""

    owns_process = False  # If true, the process serves only the guard's job.

    def __init__(
        self, files: Mapping[str, Path], factories: Mapping[str, str], inputs: Mapping[str, str]
    ) -> None:
        """Raise InputError if one of `files`, by dotted key, is not that of `inputs`."""
        self.inputs = dict(inputs)
        self.failure: str | None = None
        self._factories = factories
        self._sources: dict[str, Sources] = {}
        self._written_paths: set[Path] = set()
        self._code_start_ns = read_file_clock_ns()  # of the code that may have written a file
        self._watched_files: dict[Path, _WatchedFile] = {}
        self._max_watched_count = _MAX_WATCHED_COUNT
        # Of the current call of the user's code: whether each file was opened for the first time.
        self._call_paths: dict[Path, bool] = {}
        self._call_arguments: list[tuple[Sources, str, bool]] = []  # with whether it was a file
        self._call_written_paths: set[Path] = set()  # that no earlier call had written
        self._known_paths: set[Path] = set()
        self._database_paths: set[Path] = set()
        self._opened_files = [
            file for file in list_opened_files(inputs) if file.factory_key in factories
        ]
        # By path: the SHA-256, and the dotted key of the file or of the factory that reads it.
        self.expected_files: dict[Path, tuple[str, str]] = {}
        self._argument_files = {
            (key.partition("arguments.")[0] + "factory", path)
            for key, path in files.items()
            if "arguments." in key
        }
        self._data_files = set(self._argument_files)
        for key, path in files.items():
            if digest := inputs.get(f"sha256({key})"):
                self.expected_files[path] = digest, key
                self._check_file(path)
        for key, path in self._argument_files:  # Native code may keep one open unobserved.
            if path in self.expected_files:
                self._watch_file([key], str(path), path, self.expected_files[path][0])

    def read_code(self) -> None:
        """Read all factories' modules. Raise InputError if one of them or an opened file differs."""
        for key, source in self._factories.items():
            try:
                sources = self._sources.get(source) or Sources(source)
            except OSError as error:
                self._fail(f"{key}: cannot read {error.filename}: {error.strerror}")
            if difference := find_module_difference(key, sources, self.inputs):
                self._fail(difference)
            self._sources[source] = sources
            for name, path in sources.files.items():
                self.expected_files[path] = sources.digests[name], key
        for file in self._opened_files:
            if file.digest != WRITTEN:
                path = self._locate_file(file)
                self.expected_files[path] = file.digest, file.factory_key
                self._check_file(path)
                if path.suffix == ".py":
                    sources = self._sources[self._factories[file.factory_key]]
                    if sources.read_file(path) != file.digest:
                        self._fail(format_change(file.factory_key, path))
                else:
                    self._data_files.add((file.factory_key, path))
                    self._watch_file([file.factory_key], str(path), path, file.digest)

    def load_sources(self, source: str) -> Sources:
        """Return the checked modules of a factory that is about to run."""
        if source not in self._sources:
            self._sources[source] = Sources(source)
        sources = self._sources[source] = self._prepare_sources(self._sources[source])
        sources.observer = self
        file_observer.start_observing()
        return sources

    def check_data_files(self, factory_key: str) -> None:
        """Raise InputError if a file of that factory has changed, which it may read natively."""
        for key, path in self._data_files:
            if key.endswith(factory_key) and path in self.expected_files:  # also in `before_fork`
                self._check_file(path)

    def start_call(self) -> None:
        """Precede a call of the user's code."""

    def finish_call(self) -> None:
        """Raise InputError if the call may have read a changed file, even if it caught the error."""
        arguments, self._call_arguments = self._call_arguments, []
        for sources, word, was_file in arguments:
            if was_file:  # Its time now shows whether the subprocess wrote it.
                self.handle_open(sources, word, False)
            elif os.path.isfile(word):
                self.handle_save(sources, word)
        call_paths, self._call_paths = self._call_paths, {}
        if self._watched_files:
            with file_observer.suspend_observing():
                self._check_watched_files(call_paths)
        self._call_written_paths = set()
        self.raise_failure()

    def check_absent_file(self, opened_path: str) -> None:
        """Raise InputError if it is an input. A moved study's code may still name its former path."""
        for file in self._opened_files:
            if file.digest != WRITTEN and file.path == os.path.normpath(opened_path):
                self._fail(format_change(file.factory_key, Path(file.path)))

    def raise_failure(self) -> None:
        if self.failure:
            raise InputError(self.failure)

    def handle_open(self, sources: Sources, opened_path: str, is_written: bool) -> None:
        if "\0" in opened_path:
            return
        with file_observer.suspend_observing():
            path = Path(os.path.abspath(opened_path))
            if (
                os.pardir in Path(opened_path).parts
                and path.resolve() != Path(opened_path).resolve()
            ):
                path = Path(opened_path := os.path.realpath(opened_path))  # `..` of a link
            is_expected, keys = path in self.expected_files, self._list_keys(sources)
            if not is_expected and is_library_file(path, sources.directory):
                return
            if is_written:
                self._handle_write(keys, opened_path, path)
                return
            if path in self._written_paths and path not in self._call_written_paths:
                self._handle_reread(keys, opened_path, path)
            is_input = is_expected or self._is_input(path)
            if not is_input and self._handle_native_write(keys, opened_path, path):
                return
            if is_expected:
                self._check_file(path)
            if path not in self._written_paths and (digest := hash_if_readable(path)):
                sources.opened_digests[path] = digest
                self._call_paths.setdefault(path, path not in self._known_paths)
                self._known_paths.add(path)
                self._watch_file(keys, opened_path, path, digest)
                keys = [key for key in keys if (key, path) not in self._argument_files]
                if keys and path not in sources.files.values():
                    self._handle_read(keys, opened_path, path, digest)

    def handle_database(self, sources: Sources, opened_path: str) -> None:
        self._database_paths.add(Path(os.path.abspath(opened_path)))
        if opened_path not in ("", ":memory:") and not os.access(opened_path, os.F_OK):
            self.handle_save(sources, opened_path)  # SQLite creates it.
        self.handle_open(sources, opened_path, False)

    def handle_argument(self, sources: Sources, word: str) -> None:
        self._call_arguments.append((sources, word, os.path.isfile(word)))

    def handle_save(self, sources: Sources, opened_path: str) -> None:
        self.handle_open(sources, opened_path, True)

    def handle_mapped_write(self, sources: Sources, real_path: str) -> None:
        """The record has the file under the path by which the code has opened it."""
        paths = [
            *(word for _, word, _ in self._call_arguments),
            *(file.opened_path for file in self._watched_files.values()),
        ]
        with file_observer.suspend_observing():
            paths = [
                path for path in paths if "\0" not in path and os.path.realpath(path) == real_path
            ]
        for path in paths or [real_path]:
            self.handle_open(sources, path, True)

    def handle_import(self, sources: Sources, path: Path, digest: str) -> None:
        with file_observer.suspend_observing():
            if path not in self._written_paths:
                self._handle_read(self._list_keys(sources), str(path), path, digest)

    def _watch_file(self, keys: list[str], opened_path: str, path: Path, digest: str) -> None:
        self._watched_files[path] = _WatchedFile(digest, keys, opened_path, os.path.realpath(path))

    def _check_watched_files(self, call_paths: Mapping[Path, bool]) -> None:
        """A file that was closed before the call is checked when it is opened again."""
        files = self._watched_files
        is_pruned = len(files) > self._max_watched_count
        open_paths = list_open_paths() if is_pruned else None
        for path, file in list(files.items()):
            if path not in call_paths and open_paths and file.real_path not in open_paths:
                del files[path]
            elif (digest := hash_if_readable(path)) != file.digest:
                del files[path]
                may_be_written = call_paths.get(path) or path in self._database_paths
                if may_be_written and path not in self.expected_files:
                    self._handle_native_write(file.keys, file.opened_path, path)
                is_read = (digest and path in call_paths) or file.real_path in list_open_paths()
                if is_read and file.keys and not self._is_written(path):
                    self._fail(format_change(file.keys[0], path))
        if is_pruned:
            self._max_watched_count = len(files.keys() - call_paths) + _MAX_WATCHED_COUNT

    def _handle_native_write(self, keys: list[str], opened_path: str, path: Path) -> bool:
        """Return whether the file, which the code is about to read, counts as written by it."""
        if is_written := self._is_written_natively(keys, path):
            self._handle_write(keys, opened_path, path)
        return is_written

    def _is_input(self, path: Path) -> bool:
        """Return whether an earlier call has left it unchanged, so that a change is an edit."""
        return False

    def _is_written_natively(self, keys: list[str], path: Path) -> bool:
        """`torch.save` and subprocesses raise no audit event, so only the file's time shows them."""
        with contextlib.suppress(OSError):
            return self._code_start_ns <= path.stat().st_mtime_ns <= time.time_ns()
        return False

    def _list_keys(self, sources: Sources) -> list[str]:
        return [key for key, source in self._factories.items() if source == sources.source]

    def _locate_file(self, file: OpenedFile) -> Path:
        raise NotImplementedError

    def _prepare_sources(self, sources: Sources) -> Sources:
        raise NotImplementedError

    def _handle_read(self, keys: list[str], opened_path: str, path: Path, digest: str) -> None:
        """The factories at `keys` read a file that the scenario does not name for them."""
        raise NotImplementedError

    def _handle_write(self, keys: list[str], opened_path: str, path: Path) -> None:
        if path not in self._written_paths:
            self._call_written_paths.add(path)
        self._written_paths.add(path)

    def _handle_reread(self, keys: list[str], opened_path: str, path: Path) -> None:
        """The code reads a file that it has written in another call, so that is no temporary one."""

    def _is_written(self, path: Path) -> bool:
        return path in self._written_paths

    def _check_file(self, path: Path) -> None:
        digest, key = self.expected_files[path]
        if hash_if_readable(path) != digest and not self._is_written(path):
            self._fail(format_change(key, path))

    def _fail(self, message: str) -> NoReturn:
        self.failure = message
        raise InputError(message)


def find_module_difference(key: str, sources: Sources, inputs: Mapping[str, str]) -> str:
    """Return how the modules of the factory at `key` differ from `inputs`, or an empty string."""
    recorded, main_path = get_module_digests(inputs, key), sources.main_path
    if main_path and (digest := inputs.get(f"sha256({key})")):
        recorded[main_path.name] = digest
    for name, digest in sources.digests.items():
        if recorded.get(name, digest) != digest:
            return format_change(key, sources.files[name])
        if is_new_import(name, recorded, inputs):
            return format_new_input(key, sources.files[name])
    absent_names = recorded.keys() - sources.digests.keys()
    return (
        format_change(key, Path(min(absent_names)))
        if absent_names and VERSION_KEY in inputs
        else ""
    )


def get_module_digests(inputs: Mapping[str, str], key: str) -> dict[str, str]:
    """Return those of the factory at `key` by their import paths, except that of its own file."""
    prefix = f"sha256({key}:"
    return {name[len(prefix) : -1]: inputs[name] for name in inputs if name.startswith(prefix)}


def is_new_import(name: str, recorded_names: Iterable[str], inputs: Mapping[str, str]) -> bool:
    """Return whether an `import` statement now finds the module `name`, but found none for `inputs`.

    A new file in a known package counts only once it is imported, as an opened file.
    """
    top_name = name.partition("/")[0]
    return VERSION_KEY in inputs and all(
        other.partition("/")[0] != top_name for other in recorded_names
    )


def format_change(key: str, path: Path) -> str:
    return f"the input of {key} at {path} {CHANGE_MESSAGE}; restore it"


def format_new_input(key: str, path: Path) -> str:
    return (
        f"the code of {key} now reads {path}, which the job has not recorded; move that file away"
    )


def get_guard() -> InputGuard | None:
    return _guards[-1] if _guards else None


def install_guard(guard: InputGuard) -> None:
    """Apply `guard` to every factory that this process, which serves one job, loads from now on."""
    _guards.append(guard)


@contextlib.contextmanager
def apply_guard(guard: InputGuard) -> Iterator[None]:
    """Like `install_guard`, for one block. No other thread may load a factory meanwhile."""
    install_guard(guard)
    try:
        yield
    finally:
        _guards.remove(guard)


@contextlib.contextmanager
def watch_call(guard: InputGuard | None = None) -> Iterator[None]:
    """Enclose a call of the user's code. A changed file also explains that code's error."""
    if guard := guard or get_guard():
        guard.start_call()
    try:
        yield
    except FileNotFoundError as error:
        if guard:
            guard.check_absent_file(str(error.filename))
        raise
    finally:
        if guard:
            guard.finish_call()
