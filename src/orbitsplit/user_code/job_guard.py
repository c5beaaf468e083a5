"""Holds a task's processes to the inputs in its directory, and logs other files that they read."""

import contextlib
import os
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from orbitsplit.errors import RestartError
from orbitsplit.records.file_digests import (
    FileStamp,
    is_changed_since,
    read_file_clock_ns,
    read_file_stamp,
)
from orbitsplit.records.opened_files import (
    WRITTEN,
    OpenedFile,
    list_opened_files,
    log_opened_file,
    read_input_digests,
    read_opened_log,
)
from orbitsplit.scenario.files import list_factories, list_input_files
from orbitsplit.scenario.schema import Scenario
from orbitsplit.user_code import file_observer
from orbitsplit.user_code.file_requests import CHANGED_TIME_NS, UNCHANGED_TIME_NS
from orbitsplit.user_code.input_guard import (
    InputGuard,
    format_change,
    format_new_input,
    get_guard,
    install_guard,
)
from orbitsplit.user_code.mirror import (
    enter_mirror,
    fetch_write_status,
    get_request_directory,
    redirect_path,
    report_opened_file,
    report_write,
    restore_path,
)
from orbitsplit.user_code.module_copies import get_active_copies
from orbitsplit.user_code.native_readers import wrap_native_readers
from orbitsplit.user_code.open_files import separate_offsets
from orbitsplit.user_code.searches import observe_searches
from orbitsplit.user_code.sources import Sources
from orbitsplit.user_code.written_paths import is_written_path, record_written_path

# In place of a factory's key, it marks a written file of a trace that the user may have edited.
MODIFIED_KEY = "modified"
SEARCHED_KEY = "searched"  # Likewise, it marks a factory whose code depends on the names of files.
_COMMAND_START_NS = read_file_clock_ns()  # The fork server imports this module as it starts.


class JobGuard(InputGuard):
    owns_process = True

    def __init__(
        self, scenario: Scenario, directory: Path, is_tracing: bool, shared_directory: Path
    ) -> None:
        """`shared_directory` is that of `written_paths.py`."""
        self._shared_directory = shared_directory
        self._directory, self._is_tracing = directory.absolute(), is_tracing
        self._stamps: dict[Path, FileStamp | None] = {}  # from before each file's first check
        self._working_directory = os.getcwd()
        self._world_interval_ns: range | None = None  # of its construction, once that has ended
        self._start_ns = read_file_clock_ns()
        self._traced_reads: dict[Path, tuple[list[str], str]] = {}  # the keys and the opened path
        inputs = read_input_digests(self._directory)
        super().__init__(list_input_files(scenario), list_factories(scenario), inputs)
        self.read_code()

    def require_unchanged_files(self) -> None:
        """Raise an exception if a file may have had other content since its first check."""
        self._world_interval_ns = range(self._start_ns, time.time_ns())
        self.raise_failure()
        for path, stamp in self._stamps.items():
            if _read_stamp(path) != stamp and not self._is_written(path):
                self._check_file(path)
                is_copy = restore_path(str(path)) != str(path)
                if is_copy and not is_changed_since(path, self._start_ns):
                    continue  # `share_file` has replaced it by a link to an equal file.
                raise RestartError(f"the input {path} was rewritten while the job read its inputs")

    def log_native_writes(self) -> None:
        """End a trace. Native code, such as SQLite, may have written a file after its last read."""
        with contextlib.chdir(self._working_directory):
            for path, (keys, opened_path) in list(self._traced_reads.items()):
                self._handle_native_write(keys, opened_path, path)

    def start_call(self) -> None:
        if self._world_interval_ns is not None and not get_active_copies():
            self._code_start_ns = read_file_clock_ns()

    def handle_search(self, sources: Sources) -> None:
        file = OpenedFile(SEARCHED_KEY, sources.source, WRITTEN)
        if file.key not in self.inputs:
            with file_observer.suspend_observing():
                self._log_file(file)

    def handle_save(self, sources: Sources, opened_path: str) -> None:
        if self._is_tracing:  # The repeated traces decide whether it is an input.
            self._announce_write(Path(os.path.abspath(opened_path)))
        else:
            super().handle_save(sources, opened_path)

    def handle_open(self, sources: Sources, opened_path: str, is_written: bool) -> None:
        super().handle_open(sources, opened_path, is_written)
        if self._is_tracing and is_written:
            self._announce_write(Path(os.path.abspath(opened_path)))

    def separate_file_offsets(self) -> None:
        if self._watched_files:
            with file_observer.suspend_observing():
                separate_offsets({file.real_path for file in self._watched_files.values()})

    def _check_watched_files(self, call_paths: Mapping[Path, bool]) -> None:
        if not self._is_tracing:  # `log_native_writes` covers a trace.
            super()._check_watched_files(call_paths)

    def _is_input(self, path: Path) -> bool:
        is_reread = path in self._known_paths and path not in self._call_paths
        return is_reread and not (self._is_tracing or path in self._database_paths)

    def _is_written_natively(self, keys: list[str], path: Path) -> bool:
        """A model's factory runs only while the world is built, and its layers may read later."""
        interval_ns = self._world_interval_ns if keys and keys[0].endswith("model.factory") else ()
        with contextlib.suppress(OSError):
            if path.stat().st_mtime_ns in (interval_ns or ()):
                return True
        return super()._is_written_natively(keys, path)

    def _check_file(self, path: Path) -> None:
        if path not in self._stamps:
            self._stamps[path] = _read_stamp(path)
        super()._check_file(path)

    def _locate_file(self, file: OpenedFile) -> Path:
        return Path(os.path.normpath(Path(self._working_directory, redirect_path(file.path))))

    def _prepare_sources(self, sources: Sources) -> Sources:
        wrap_native_readers()
        if self._is_tracing:
            file_observer.observe_other_threads(sources)
        return sources

    def _describe_file(self, key: str, opened_path: str, digest: str) -> OpenedFile:
        has_changed_directory = os.getcwd() != self._working_directory
        path = (
            os.path.abspath(opened_path) if has_changed_directory else os.path.normpath(opened_path)
        )
        return OpenedFile(key, restore_path(path), digest)

    def _log_file(self, file: OpenedFile) -> None:
        self.inputs[file.key] = log_opened_file(self._directory, file)
        report_opened_file(file)

    def _handle_read(self, keys: list[str], opened_path: str, path: Path, digest: str) -> None:
        for key in keys:
            file = self._describe_file(key, opened_path, digest)
            is_known = file.key in self.inputs or self._is_tracing or path in self.expected_files
            # Earlier rounds, or other jobs of the sweep, have run without a file that is new.
            is_new = not is_known and _is_new(path)
            if file.key not in self.inputs and not is_new:
                self._log_file(file)
            if is_new or self.inputs[file.key] not in (digest, WRITTEN):
                if not self._is_written(path):
                    self._fail((format_new_input if is_new else format_change)(key, path))
                self._handle_reread(keys, opened_path, path)

    def _handle_reread(self, keys: list[str], opened_path: str, path: Path) -> None:
        """`verify` and later commands accept only the files that the job has logged."""
        self._written_paths.add(path)
        for key in keys:
            file = self._describe_file(key, opened_path, WRITTEN)
            if self.inputs.get(file.key) != WRITTEN:
                self._log_file(file)

    def _announce_write(self, path: Path) -> None:
        with file_observer.suspend_observing():
            record_written_path(self._shared_directory, restore_path(str(path)))
            report_write(restore_path(str(path)))

    def _handle_native_write(self, keys: list[str], opened_path: str, path: Path) -> bool:
        is_undecided = self._is_tracing and path not in self._written_paths
        is_written = super()._handle_native_write(keys, opened_path, path)
        if is_undecided:
            file = self._describe_file(MODIFIED_KEY, opened_path, WRITTEN)
            self._traced_reads[path] = keys, file.path
            if is_written:
                log_opened_file(self._directory, file)
        return is_written

    def _handle_write(self, keys: list[str], opened_path: str, path: Path) -> None:
        # In a trace, a file's time may show the user's edit instead.
        if path not in self._written_paths and not self._is_tracing:
            self._announce_write(path)
        super()._handle_write(keys, opened_path, path)
        for key in keys:
            file = self._describe_file(key, opened_path, WRITTEN)
            recorded = self.inputs.get(file.key)
            if recorded != WRITTEN and (recorded or self._is_tracing):
                self._log_file(file)

    def _is_written(self, path: Path) -> bool:
        """Another of the command's processes may have written it, also on another machine."""
        launcher_path = restore_path(str(path))
        if super()._is_written(path) or is_written_path(self._shared_directory, launcher_path):
            return True
        logged_files = list_opened_files(read_opened_log(self._directory))
        return any(
            file.digest == WRITTEN and self._locate_file(file) == path for file in logged_files
        ) or fetch_write_status(launcher_path)


def guard_task(
    scenario: Scenario, directory: Path, is_tracing: bool = False, cache_directory: str = ""
) -> None:
    """Raise InputError, now or at a later read, unless a file is the one that `directory` records.

    The process and its children must serve no other task. With `is_tracing`, it starts no threads.
    A task without a mirror needs the command's `cache_directory`, if it has factories.
    """
    enter_mirror(directory)
    shared_directory = Path(get_request_directory() or cache_directory).absolute()
    install_guard(guard := JobGuard(scenario, directory, is_tracing, shared_directory))
    if is_tracing:
        observe_searches()
    os.register_at_fork(after_in_child=guard.separate_file_offsets)


@contextlib.contextmanager
def complete_trace() -> Iterator[None]:
    """Enclose all the code of a trace."""
    try:
        yield
    finally:
        if isinstance(guard := get_guard(), JobGuard):
            guard.log_native_writes()


@contextlib.contextmanager
def check_reads() -> Iterator[None]:
    """Enclose code that reads the task's inputs. A changed file also explains that code's error."""
    try:
        yield
    finally:
        if isinstance(guard := get_guard(), JobGuard):
            guard.require_unchanged_files()


def _is_new(path: Path) -> bool:
    """The launcher has decided that for a file that a worker has requested."""
    time_ns = path.stat().st_mtime_ns
    return time_ns == CHANGED_TIME_NS or (
        time_ns != UNCHANGED_TIME_NS and is_changed_since(path, _COMMAND_START_NS)
    )


def _read_stamp(path: Path) -> FileStamp | None:
    with contextlib.suppress(OSError):
        return read_file_stamp(path)
    return None
