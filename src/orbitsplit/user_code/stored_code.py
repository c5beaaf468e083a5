"""Runs the factories of a stored job in the caller's process, from the job's snapshot.

A job of format 4 or earlier has none. It runs the study's files, if they have the recorded hashes.
"""

import atexit
import contextlib
import contextvars
import ctypes
import os
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from orbitsplit.errors import InputError
from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.layout import SNAPSHOT_STORE
from orbitsplit.records.opened_files import list_opened_files, read_input_digests
from orbitsplit.scenario import Scenario, list_factories, list_input_files
from orbitsplit.scenario.files import replace_files
from orbitsplit.scenario.relocation import iterate_copies
from orbitsplit.user_code.artifacts import choose_attempt_number, is_placeholder, save_artifacts
from orbitsplit.user_code.input_check import check_modules, find_module_difference, format_change
from orbitsplit.user_code.snapshot import (
    ABSENT,
    LISTED,
    Snapshot,
    encode_json,
    read_inputs,
    read_snapshot,
)
from orbitsplit.user_code.sources import Sources, discard_reusable_sources
from orbitsplit.user_code.workspace import (
    Workspace,
    WorkspacePlan,
    get_workspace,
    use_workspace,
    watch_call,
)

_CLONE_FS = 0x200
_Result = TypeVar("_Result")
KeyFilter = Callable[[str], object]


class _ThreadState(threading.local):
    is_in_call = False


_thread = _ThreadState()
_lock = threading.Lock()
_kept_workspaces: dict[tuple[int, bytes], Workspace] = {}  # by process and content
_former_digests: dict[Path, str] = {}  # of the files that the loaded modules of such jobs have read


@dataclass(frozen=True)
class StoredCode:
    scenario: Scenario  # with the paths that its factories need within `call_function`
    workspace: Workspace | None = None
    working_directory: str | None = None

    def call_function(self, function: Callable[[], _Result]) -> _Result:
        """Return the result of `function`, which may load the factories and use their objects."""

        def call_in_workspace() -> _Result:
            with use_workspace(self.workspace), watch_call():
                return function()

        if self.working_directory is None:
            return call_in_workspace()
        return _call_in_directory(self.working_directory, call_in_workspace)


@contextlib.contextmanager
def open_stored_code(
    scenario: Scenario, run_directory: Path, is_selected: KeyFilter, is_kept: bool = False
) -> Iterator[StoredCode]:
    """Raise InputError if a file of a setting whose dotted key `is_selected` accepts is lost.

    With `is_kept`, the code stays usable until the process ends, and its files become artifacts.
    """
    run_directory, inputs = run_directory.absolute(), read_input_digests(run_directory)
    with contextlib.ExitStack() as stack:
        if (workspace := get_workspace()) and workspace.owns_process:
            code = StoredCode(scenario, workspace)
        elif snapshot := read_snapshot(run_directory):
            _check_external_inputs(snapshot, run_directory, inputs, is_selected)
            if is_kept:
                workspace = _keep_workspace(snapshot, run_directory)
            else:
                workspace = _create_workspace(snapshot, run_directory)
                stack.callback(workspace.close)
            paths = {key: Path(path) for key, path in snapshot.named_files.items()}
            directory = workspace.locate_path(snapshot.directory)
            code = StoredCode(replace_files(scenario, paths), workspace, directory)
        else:
            code = _locate_former_code(scenario, run_directory, is_selected)
        factories = list_factories(code.scenario)
        factories = {key: factories[key] for key in filter(is_selected, factories)}
        with _lock:  # `importlib.invalidate_caches` is not thread-safe.
            code.call_function(lambda: check_modules(factories, inputs))
        yield code


def restore_named_files(
    scenario: Scenario, run_directory: Path, is_selected: KeyFilter
) -> Scenario:
    """Return `scenario` with the job's versions of the selected files, for code outside a workspace."""
    if (snapshot := read_snapshot(run_directory)) is not None:
        workspace = _keep_workspace(snapshot, run_directory.absolute())
        keys = filter(is_selected, snapshot.named_files)
        paths = {key: Path(workspace.locate_path(snapshot.named_files[key])) for key in keys}
        scenario = replace_files(scenario, paths)
    return locate_named_files(scenario, run_directory, is_selected)


def locate_named_files(scenario: Scenario, run_directory: Path, is_selected: KeyFilter) -> Scenario:
    """Return `scenario` with the present paths of the selected files, or raise InputError."""
    inputs = read_input_digests(run_directory)
    files = {
        key: _locate_input(key, path, run_directory, inputs)
        for key, path in list_input_files(scenario).items()
        if is_selected(key)
    }
    return replace_files(scenario, files) if files else scenario


def _check_external_inputs(
    snapshot: Snapshot, run_directory: Path, description: Mapping[str, str], is_selected: KeyFilter
) -> None:
    """A job that began in format 4 reads some inputs in place, and has only their hashes."""
    keys = {file.digest: file.factory_key for file in list_opened_files(description)}
    digests = read_inputs(run_directory, snapshot.record_id) if snapshot.external else {}
    for path in digests.keys() & snapshot.external:
        key = keys.get(digests[path])
        is_needed = key is None or is_selected(key)
        if is_needed and digests[path] not in (LISTED, ABSENT, hash_if_readable(Path(path))):
            raise InputError(format_change(key or "files.external", Path(path)))


def _keep_workspace(snapshot: Snapshot, run_directory: Path) -> Workspace:
    """Return a workspace that lasts as long as this process. Runs with equal files share it."""
    content = (snapshot.directory, snapshot.files, snapshot.links, snapshot.external)
    key = os.getpid(), encode_json((*content, snapshot.import_directories))
    with _lock:
        kept, inputs = _kept_workspaces.get(key), read_inputs(run_directory, snapshot.record_id)
        if not kept or kept.denial or any(map(is_placeholder, map(kept.locate_path, inputs))):
            _kept_workspaces[key] = _create_workspace(snapshot, run_directory)
            atexit.register(_close_workspace, _kept_workspaces[key], os.getpid())
        workspace = _kept_workspaces[key]
        if os.access(run_directory, os.W_OK) and workspace.destination != str(run_directory):
            save_artifacts(workspace.directory)
            workspace.keep_artifacts(str(run_directory), choose_attempt_number(run_directory))
        return workspace


def _create_workspace(snapshot: Snapshot, run_directory: Path) -> Workspace:
    return Workspace(
        WorkspacePlan(snapshot=snapshot, stores=[str(run_directory / SNAPSHOT_STORE)]),
        lambda path, digest: iterate_copies(Path(path), digest, [run_directory]),
    )


def _close_workspace(workspace: Workspace, owner_pid: int) -> None:
    if os.getpid() == owner_pid:
        workspace.close()


def _call_in_directory(directory: str, function: Callable[[], _Result]) -> _Result:
    """The caller's other threads keep their working directory, unless unshare(2) is forbidden."""

    def call_function() -> _Result:
        previous = os.open(".", os.O_PATH)
        was_in_call, _thread.is_in_call = _thread.is_in_call, True
        try:
            os.chdir(directory)
            return function()
        finally:
            _thread.is_in_call = was_in_call
            os.chdir(previous)
            os.close(previous)

    def run_thread() -> None:
        ctypes.CDLL(None).unshare(_CLONE_FS)
        try:
            future.set_result(call_function())
        except BaseException as error:
            future.set_exception(error)

    if _thread.is_in_call or threading.active_count() == 1:
        return call_function()
    future: Future[_Result] = Future()
    thread = threading.Thread(target=contextvars.copy_context().run, args=[run_thread], daemon=True)
    thread.start()
    thread.join()
    return future.result()


def _locate_former_code(
    scenario: Scenario, run_directory: Path, is_selected: KeyFilter
) -> StoredCode:
    """Such a job has recorded a relative path as its code opened it, but no working directory."""
    scenario, working_directory = locate_named_files(scenario, run_directory, is_selected), None
    factories = list_factories(scenario)
    for file in list_opened_files(read_input_digests(run_directory)):
        if file.factory_key in factories and is_selected(file.factory_key):
            parent = Path(factories[file.factory_key]).parent.absolute()
            bases = [working_directory] if working_directory else [Path.cwd(), parent]
            copies = (
                (base, copy)
                for base in bases
                for copy in iterate_copies(base / file.path, file.digest, [parent, run_directory])
                if os.path.isabs(file.path) or copy == base / file.path
            )
            base, path = next(copies, (None, None))
            if path is None:
                raise InputError(format_change(file.factory_key, Path(file.path).absolute()))
            working_directory = working_directory if os.path.isabs(file.path) else base
            if _former_digests.get(path, file.digest) != file.digest:
                discard_reusable_sources()
            _former_digests[path] = file.digest
    return StoredCode(scenario, None, str(working_directory) if working_directory else None)


def _locate_input(key: str, path: Path, run_directory: Path, inputs: Mapping[str, str]) -> Path:
    """Prefer a factory's file beside which the modules are those of `inputs` too."""
    if (digest := inputs.get(f"sha256({key})")) is None:
        return path
    first_copy = None
    for copy in iterate_copies(path, digest, [run_directory]):
        first_copy = first_copy or copy
        is_factory = key.endswith("factory")
        with contextlib.suppress(OSError):
            if not (is_factory and find_module_difference(key, Sources(str(copy)), inputs)):
                return copy
    if first_copy is None:
        raise InputError(format_change(key, path))
    return first_copy
