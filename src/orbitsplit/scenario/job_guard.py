"""Holds a task's processes to the inputs in its directory, and logs other files that they read."""

import builtins
import contextlib
import io
import os
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import RestartError
from orbitsplit.scenario import file_observer
from orbitsplit.scenario.file_digests import FileStamp, read_file_stamp
from orbitsplit.scenario.files import list_factories, list_input_files
from orbitsplit.scenario.input_guard import InputGuard, format_change, get_guard, install_guard
from orbitsplit.scenario.opened_files import (
    WRITTEN,
    OpenedFile,
    list_opened_files,
    log_opened_file,
    read_input_digests,
    read_opened_log,
)
from orbitsplit.scenario.schema import Scenario
from orbitsplit.scenario.sources import Sources

MIRROR_FILE = "mirror.json"  # in the directory of a worker's task


class Mirror(msgspec.Struct):
    """On a worker, the factories' files are under `root`, at their paths on the launcher's machine."""

    root: str  # relative to the task's directory
    working_directory: str
    import_directories: list[str]


class JobGuard(InputGuard):
    def __init__(self, scenario: Scenario, directory: Path, is_tracing: bool) -> None:
        self._directory, self._is_tracing = directory.absolute(), is_tracing
        self._root: Path | None = None
        self._stamps: dict[Path, FileStamp | None] = {}  # from before each file's first check
        if (directory / MIRROR_FILE).exists():
            self._enter_mirror()
        inputs = read_input_digests(self._directory)
        super().__init__(list_input_files(scenario), list_factories(scenario), inputs)
        self.read_code()
        if self._root:
            self._redirect_open()

    def require_unchanged_files(self) -> None:
        """Raise an exception if a file may have had other content since its first check."""
        self.raise_failure()
        for path, stamp in self._stamps.items():
            if _read_stamp(path) != stamp and not self._is_written(path):
                self._check_file(path)
                raise RestartError(f"the input {path} was rewritten while the job read its inputs")

    def redirect_path(self, path: str) -> str:
        is_mirrored = self._root and os.path.exists(f"{self._root}{path}")
        return f"{self._root}{path}" if is_mirrored else path

    def _enter_mirror(self) -> None:
        mirror = msgspec.json.decode((self._directory / MIRROR_FILE).read_bytes(), type=Mirror)
        self._root = root = (self._directory / mirror.root).resolve()
        others = [entry for entry in sys.path if os.path.abspath(entry) != os.getcwd()]
        sys.path[:] = [*(f"{root}{entry}" for entry in mirror.import_directories), *others]
        os.makedirs(f"{root}{mirror.working_directory}", exist_ok=True)
        os.chdir(f"{root}{mirror.working_directory}")

    def _redirect_open(self) -> None:
        """Serve the code that names a file by its absolute path on the launcher's machine."""
        paths = {file.path for file in self._opened_files if file.digest != WRITTEN}
        open_file = io.open

        def open_mirrored_file(file: Any, *values: Any, **keywords: Any) -> Any:
            if isinstance(file, str | os.PathLike) and os.path.isabs(file):
                path = os.fsdecode(os.path.normpath(file))
                file = self.redirect_path(path) if path in paths else file
            return open_file(file, *values, **keywords)

        if any(map(os.path.isabs, paths)):
            builtins.open = io.open = open_mirrored_file

    def _check_file(self, path: Path) -> None:
        if path not in self._stamps:
            self._stamps[path] = _read_stamp(path)
        super()._check_file(path)

    def _locate_file(self, file: OpenedFile) -> Path:
        is_absolute = os.path.isabs(file.path)
        return Path(self.redirect_path(file.path) if is_absolute else os.path.abspath(file.path))

    def _prepare_sources(self, sources: Sources) -> Sources:
        file_observer.observe_native_readers()
        if self._is_tracing:
            file_observer.observe_other_threads(sources)
        return sources

    def _describe_file(self, key: str, opened_path: str, digest: str) -> OpenedFile:
        path = os.path.normpath(opened_path)
        return OpenedFile(key, path.removeprefix(str(self._root or "")), digest)

    def _handle_read(self, keys: list[str], opened_path: str, path: Path, digest: str) -> None:
        for key in keys:
            file = self._describe_file(key, opened_path, digest)
            if file.key not in self.inputs:
                self.inputs[file.key] = log_opened_file(self._directory, file)
            if self.inputs[file.key] not in (digest, WRITTEN) and not self._is_written(path):
                self._fail(format_change(key, path))

    def _handle_write(self, keys: list[str], opened_path: str, path: Path) -> None:
        super()._handle_write(keys, opened_path, path)
        for key in keys:
            file = self._describe_file(key, opened_path, WRITTEN)
            recorded = self.inputs.get(file.key)
            if recorded != WRITTEN and (recorded or self._is_tracing):
                self.inputs[file.key] = log_opened_file(self._directory, file)

    def _is_written(self, path: Path) -> bool:
        """Another of the job's processes may have written it."""
        logged_files = list_opened_files(read_opened_log(self._directory))
        return super()._is_written(path) or any(
            file.digest == WRITTEN and self._locate_file(file) == path for file in logged_files
        )


def guard_task(scenario: Scenario, directory: Path, is_tracing: bool = False) -> None:
    """Raise InputError, now or at a later read, unless a file is the one that `directory` records.

    The process and its children must serve no other task. With `is_tracing`, it starts no threads.
    """
    install_guard(JobGuard(scenario, directory, is_tracing))


@contextlib.contextmanager
def check_reads() -> Iterator[None]:
    """Enclose code that reads the task's inputs. A changed file also explains that code's error."""
    try:
        yield
    finally:
        if isinstance(guard := get_guard(), JobGuard):
            guard.require_unchanged_files()


def _read_stamp(path: Path) -> FileStamp | None:
    with contextlib.suppress(OSError):
        return read_file_stamp(path)
    return None
