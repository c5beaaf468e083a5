"""A writable copy of a snapshot, in which the factories' code runs (docs/reference/extending.md#your-files).

The launcher's file `/PATH` is at `ROOT/PATH`, so all relative paths between the files still hold.
"""

import contextlib
import errno
import fcntl
import io
import itertools
import mmap
import os
import socket
import stat
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError, RestartError, register_workspace_root
from orbitsplit.records.layout import SNAPSHOT_INPUT_LOG
from orbitsplit.records.permissions import OWNER_ACCESS
from orbitsplit.records.private_directory import PrivateDirectory
from orbitsplit.records.run_id import read_run_id
from orbitsplit.user_code import artifacts
from orbitsplit.user_code.access import ReadPolicy
from orbitsplit.user_code.external_files import ExternalFiles
from orbitsplit.user_code.imports import list_library_directories
from orbitsplit.user_code.kernel import OpenWatcher
from orbitsplit.user_code.selection import OUTSIDE_REASON
from orbitsplit.user_code.snapshot import (
    ABSENT,
    LISTED,
    WILDCARD,
    Snapshot,
    encode_inputs,
    open_store,
    read_input_log,
    record_inputs,
    restore_file,
)

# In the message of a denial that only an attempt in a new workspace can confirm
_OTHER_READER_NOTE = ", unless the reader was another program"  # It restarts a job that has begun.
TRAVERSAL_NOTE = f"{_OTHER_READER_NOTE} that has listed the workspace, such as du"  # or any task
_CHANGE_REASON = "is absent or has changed since the job's snapshot, which has only its SHA-256"
_MAX_DENIAL_BYTE_COUNT = 8192
_MAX_ABSENT_NAME_COUNT = 100  # of a process. Each costs a sync.
_INPUT_LOG_NAME = "inputs.jsonl"  # in the directory of a workspace on a worker


class WorkspacePlan(msgspec.Struct, kw_only=True):
    snapshot: Snapshot
    stores: list[str]  # directories or ZIP files
    # The run directory or outbox that receives the inputs and artifacts, if they are kept
    destination: str = ""
    is_outbox: bool = False
    attempt_number: int = 0
    output_log: str = ""  # Without a destination, it receives the names of the external outputs.


class _Current(threading.local):
    """A task sets the attribute of the class, and a use of a stored run that of its thread."""

    workspace: "Workspace | None" = None
    absent_file: str | None = None  # for lack of which a call of the user's code has failed


_current = _Current()


class Workspace:
    def __init__(
        self,
        plan: WorkspacePlan,
        find_copies: Callable[[str, str], Iterable[Path]] = lambda path, digest: (),
    ) -> None:
        """`find_copies` gives further sources of a file. One without any gets a placeholder."""
        self.snapshot = snapshot = plan.snapshot
        self._plan = plan
        self._private_directory = PrivateDirectory(artifacts.WORKSPACE_KIND)
        self.directory = self._private_directory.path
        self.root = str(self.directory / artifacts.ROOT_NAME)
        self.policy: ReadPolicy | None = None  # for the paths outside it
        self.destination = ""  # of its artifacts
        self.input_names: set[str] = set()  # of the opened files that this process has recorded
        # A continuation can add external paths, and stored inputs under an omitted directory.
        parents = map(Path, set(map(os.path.dirname, snapshot.files)))
        ancestors = {str(path) for parent in parents for path in (parent, *parent.parents)}
        external_prefixes = tuple(f"{path}/" for path in snapshot.external if path not in ancestors)
        self._omitted = {
            path + WILDCARD * (path.rstrip("/") in ancestors): reason
            for path, reason in snapshot.omitted.items()
            if not f"{path}/".startswith(external_prefixes)
        }
        self._stamps: dict[str, tuple[artifacts.ChangeStamp | None, str]] = {}
        self._denial = mmap.mmap(-1, _MAX_DENIAL_BYTE_COUNT)  # Forked children share it.
        self._unlisted_directories = set(snapshot.directories)
        self._absent_names: set[str] = set()
        self._external_files = (
            ExternalFiles(snapshot, str(self.directory))
            if plan.destination or plan.output_log
            else None
        )
        try:
            self._create_entries(find_copies)
        except BaseException:
            self._private_directory.close()
            raise
        # An import lists each of these and its parents, which must not fail the job.
        *copies, working_directory = (
            str(self.directory / "absent")
            if any(map(artifacts.is_placeholder, (Path(path), *Path(path).parents)))
            else path
            for path in map(self.locate_path, snapshot.import_directories)
        )
        self.import_directories = [*copies, *list_library_directories(), working_directory]
        self._listing_reasons = {
            os.path.dirname(path): reason
            for path, reason in self._omitted.items()
            if os.path.basename(path)[:1] in ("", WILDCARD)
        }
        self._watcher = OpenWatcher(
            list(map(self.locate_path, [*self._omitted, *self._stamps])), str(self.directory)
        )
        register_workspace_root(self.root)
        if plan.destination:
            self.keep_artifacts(plan.destination, plan.attempt_number)

    @property
    def owns_process(self) -> bool:
        return _Current.workspace is self

    @property
    def denial(self) -> str:
        """The message of the first refused access, in any process of the task."""
        return os.fsdecode(self._denial[:].rstrip(b"\0")) if self._denial[0] else ""

    def locate_path(self, path: str) -> str:
        """Return the copy of the launcher's absolute `path`."""
        return self.root + os.path.normpath(os.path.join("/", path)).rstrip("/")

    def locate_source(self, source: str) -> str:
        """Like `locate_path`, for a factory's `file.py` or `module`."""
        return self.locate_path(source) if source.endswith(".py") else source

    def keep_artifacts(self, destination: str, attempt_number: int) -> None:
        """A machine can have several workspaces of one attempt, so its name gets a suffix."""
        name = f"{attempt_number}/{socket.gethostname()}-{uuid.uuid4().hex[:6]}"
        study, links = self.snapshot.directory, [*self.snapshot.links, *self.snapshot.external]
        previous = artifacts.read_state(self.directory)
        known_files = previous.known_files if previous else self._stamps
        state = artifacts.ArtifactState(
            destination, self._plan.is_outbox, name, study, links, known_files
        )
        state.run_id = read_run_id(Path(destination), is_strict=False) or ""
        for parent, entry_name in (os.path.split(path.rstrip("/")) for path in self._omitted):
            state.placeholder_names.setdefault(parent, []).append(entry_name)
        artifacts.write_state(self.directory, state)
        self.destination = destination

    def check_open(self, path: str, flags: int) -> None:
        """Raise PermissionError unless the code may open the absolute `path` with those flags."""
        is_read = flags & os.O_ACCMODE != os.O_WRONLY and not flags & os.O_PATH
        name = self._find_name(path)
        if name is None:
            if is_read and self.policy and not self.policy.is_permitted(path):
                self._deny_access(path, OUTSIDE_REASON)
        elif name in self._omitted and artifacts.is_placeholder(path):
            if not flags & os.O_CREAT or (is_read and not flags & os.O_TRUNC):
                self._deny_access(name, self._omitted[name])
            self._watcher.ignore_path(path)  # The code replaces it, or appends to a log.
            os.utime(path)
        elif not flags & os.O_CREAT and (reason := self._find_absence_reason(name)):
            self._deny_access(name, reason)
        elif is_read and not flags & os.O_CREAT and not os.path.lexists(path):
            self._record_absence(name)
        if flags & os.O_ACCMODE != os.O_RDONLY:
            self.add_output(path)
        if is_read and self._external_files:
            self._external_files.add_read(name or path, path)

    def add_output(self, path: str) -> None:
        """The code writes, renames or deletes the absolute `path`."""
        if self._external_files:
            self._external_files.add_write(path)

    def check_absence(self, path: str) -> None:
        """Raise PermissionError if the absolute `path` is absent only from the snapshot."""
        if (name := self._find_name(path)) is None:
            return
        if not (reason := self._find_absence_reason(name)):
            self._record_absence(name)
        elif os.path.lexists(name):
            self._deny_access(name, reason)

    def check_listing(self, path: str) -> None:
        """Like `check_open`, for the names of a directory."""
        if (name := self._find_name(path)) is None or not os.path.lexists(path):
            self.check_open(path, os.O_RDONLY)
        elif name in self._listing_reasons:
            self._deny_access(name, self._listing_reasons[name])
        elif name in self._unlisted_directories:
            self._unlisted_directories.remove(name)
            self.record_inputs({name: LISTED})
        elif self._external_files:
            self._external_files.add_read(name, path)

    def check_accesses(self) -> None:
        """Record the files that were opened. Raise InputError if an access was refused."""
        if self._watcher.has_events():
            self.record_accesses()
        if self._external_files:
            self._record_external_rows(self._external_files.take_rows())
        if self._denial[0]:
            raise InputError(self.denial)

    def record_accesses(self) -> None:
        """On return, every open so far is recorded, whichever process has taken its event."""
        with self._lock_inputs():
            names = [path[len(self.root) :] for path in self._watcher.take_opened_paths()]
            if self._watcher.has_lost_events:
                names, self._watcher.has_lost_events = [*names, *self._stamps], False
            note = TRAVERSAL_NOTE if self._watcher.is_traversed() else _OTHER_READER_NOTE
            for name in names:
                reason = self._omitted.get(name) or self._omitted.get(f"{name}/")
                if reason and not self._is_replaced_output(name):
                    self._store_denial(name, reason + note)
            self.add_inputs(names)

    def record_external_outputs(self) -> None:
        if (plan := self._plan).snapshot.external and self._external_files:
            path = Path(plan.destination, SNAPSHOT_INPUT_LOG)
            path = self.directory / _INPUT_LOG_NAME if plan.is_outbox else path
            path = path if plan.destination else Path(plan.output_log)
            rows = read_input_log(path, self.snapshot.record_id)
            self._record_external_rows(self._external_files.find_new_outputs(rows))

    def read_input_rows(self, offset: int) -> bytes:
        """Return the inputs of all processes, from that `offset` of their log."""
        self.record_accesses()
        with (self.directory / _INPUT_LOG_NAME).open("a+b") as stream:
            stream.seek(offset)
            return stream.read()

    def get_initial_files(self) -> dict[str, tuple[artifacts.ChangeStamp | None, str]]:
        return dict(self._stamps)

    def add_inputs(self, names: Iterable[str]) -> None:
        """Record those of the launcher's paths that are files of the snapshot."""
        inputs = {name: self._stamps[name][1] for name in self._stamps.keys() & names}
        self.input_names.update(inputs)
        self.record_inputs(inputs)

    def record_inputs(self, inputs: dict[str, str]) -> None:
        """`inputs` has the SHA-256 of each file, `LISTED` or `ABSENT`, by the launcher's path."""
        plan, record_id = self._plan, self.snapshot.record_id
        if not (inputs and plan.destination):
            return
        if not plan.is_outbox:
            record_inputs(Path(plan.destination), record_id, inputs, map(Path, plan.stores))
            return
        row = encode_inputs(record_id, inputs)
        with (self.directory / _INPUT_LOG_NAME).open("ab", buffering=0) as stream:
            stream.write(row)
        with artifacts.open_batch(Path(plan.destination)) as batch:
            artifacts.install_file(io.BytesIO(row), batch / SNAPSHOT_INPUT_LOG, OWNER_ACCESS)

    def close(self) -> None:
        """After an error or a move of its run, the directory stays for `remove_orphaned_workspaces`."""
        self._watcher.close()
        if artifacts.save_artifacts(self.directory):
            self._private_directory.close()

    def _create_entries(self, find_copies: Callable[[str, str], Iterable[Path]]) -> None:
        snapshot, stores = self.snapshot, [open_store(Path(path)) for path in self._plan.stores]
        for path in {
            *snapshot.directories,
            *map(os.path.dirname, [*snapshot.files, *self._omitted]),
        }:
            os.makedirs(self.locate_path(path), exist_ok=True)
        for path in snapshot.private_directories:
            os.chmod(self.locate_path(path), stat.S_IRWXU)
        for path, entry in snapshot.files.items():
            copy, sources = Path(self.locate_path(path)), (store / entry.sha256 for store in stores)
            if restore_file(
                itertools.chain(sources, find_copies(path, entry.sha256)), entry.sha256, copy
            ):
                mode = 0o755 if entry.is_executable else 0o644  # An artifact inherits it.
                copy.chmod(mode & stat.S_IRWXU if entry.is_private else mode)
                os.utime(copy, ns=(time.time_ns(), entry.modification_time_ns))
                self._stamps[path] = artifacts.get_change_stamp(copy.stat()), entry.sha256
            else:
                self._omitted[path] = _CHANGE_REASON
        for path in sorted(self._omitted, reverse=True):  # A directory follows its entries.
            Path(self.locate_path(path)).touch()
            os.utime(self.locate_path(path), ns=(time.time_ns(), artifacts.PLACEHOLDER_TIME_NS))
        for path, target in snapshot.links.items():  # The code may look beside the target.
            with contextlib.suppress(FileExistsError):
                os.symlink(self.locate_path(target), self.locate_path(path))
        links: list[Path] = []
        for path in sorted(snapshot.external):
            link = Path(self.locate_path(path))
            if not link.exists() and not any(map(link.is_relative_to, links)):
                link.parent.mkdir(parents=True, exist_ok=True)
                link.symlink_to(path)
                links.append(link)

    def _record_external_rows(self, rows: dict[str, str]) -> None:
        if self._plan.destination:
            self.record_inputs(rows)
        elif rows:  # A worker lacks the launcher's log, and its outputs then count as changes.
            with contextlib.suppress(OSError), open(self._plan.output_log, "ab", 0) as stream:
                stream.write(encode_inputs(self.snapshot.record_id, rows))

    def _record_absence(self, name: str) -> None:
        """A file that the code has deleted was not absent from the study."""
        if (
            name not in self._stamps
            and name not in self._absent_names
            and len(self._absent_names) < _MAX_ABSENT_NAME_COUNT
        ):
            self._absent_names.add(name)
            self.record_inputs({name: ABSENT})

    def _is_replaced_output(self, name: str) -> bool:
        """Native code, such as `torch.save`, may write to a placeholder in an omitted directory."""
        path, is_nested = self.locate_path(name), os.path.dirname(name) in self._listing_reasons
        return is_nested and os.path.isfile(path) and not artifacts.is_placeholder(path)

    def _find_name(self, path: str) -> str | None:
        """Return the launcher's path, if `path` is in the workspace."""
        return path[len(self.root) :] or "/" if f"{path}/".startswith(f"{self.root}/") else None

    def _find_absence_reason(self, name: str) -> str | None:
        """Return None if the entry exists, or if the study lacked it too."""
        child = None
        while not os.path.lexists(self.locate_path(name)) and name != "/":
            name, child = os.path.split(name)
        if child is None:
            return None
        patterns = ("", WILDCARD, WILDCARD + os.path.splitext(child)[1])
        reasons = (self._omitted.get(os.path.join(name, pattern)) for pattern in patterns)
        return next(filter(None, reasons), None)

    def _store_denial(self, name: str, reason: str) -> str:
        remedy = "name it in a *_path argument, or list it in files.external"
        if reason == _CHANGE_REASON:
            remedy = "restore it" + ", or resume again with its present content" * self.owns_process
        if reason == OUTSIDE_REASON:
            remedy += f", or keep it in files.directory ({self.snapshot.directory}) and use a relative path"
        message = f"a factory's code reads {name}, which {reason}; {remedy}"
        if not self._denial[0]:
            content = os.fsencode(message)[:_MAX_DENIAL_BYTE_COUNT]
            self._denial[: len(content)] = content
        return message

    def _deny_access(self, name: str, reason: str) -> None:
        raise PermissionError(errno.EACCES, self._store_denial(name, reason))

    @contextlib.contextmanager
    def _lock_inputs(self) -> Iterator[None]:
        with (self.directory / "inputs.lock").open("ab") as lock:
            fcntl.lockf(lock, fcntl.LOCK_EX)  # Unlike `flock`, a forked child does not hold it.
            yield


def get_workspace() -> Workspace | None:
    return _current.workspace


def set_process_workspace(workspace: Workspace | None) -> None:
    _Current.workspace = workspace


@contextlib.contextmanager
def use_workspace(workspace: Workspace | None) -> Iterator[None]:
    """Load this thread's factories from `workspace`, in a process that serves no single task.

    Raise InputError if their code failed for lack of a file, such as an external one.
    """
    previous = dict(vars(_current))
    _current.workspace, _current.absent_file = workspace, None
    try:
        yield
        if _current.absent_file:
            raise InputError(f"a factory's code reads {_current.absent_file}, which is absent")
    finally:
        vars(_current).clear()
        vars(_current).update(previous)


def restart_after_traversal(failure: str) -> None:
    """Raise RestartError if another program may have caused a denial, here or on the machine of `failure`."""
    for message in (workspace.denial if (workspace := get_workspace()) else "", failure):
        if _OTHER_READER_NOTE in message:
            raise RestartError(message)


def save_current_artifacts() -> None:
    """Store all that the job has read and written so far. It precedes a checkpoint or a summary."""
    if workspace := get_workspace():
        workspace.record_accesses()
        workspace.record_external_outputs()
        artifacts.save_artifacts(workspace.directory)


@contextlib.contextmanager
def watch_call() -> Iterator[None]:
    """Enclose a call of the user's code. A refused access fails it, even if the code caught that."""
    is_restarted = False  # by a denial, which must not also fail the job
    try:
        yield
    except FileNotFoundError as error:
        _current.absent_file = error.filename
        raise
    except RestartError as error:
        is_restarted = _OTHER_READER_NOTE in str(error)
        raise
    finally:
        if not is_restarted and (workspace := get_workspace()):
            workspace.check_accesses()
