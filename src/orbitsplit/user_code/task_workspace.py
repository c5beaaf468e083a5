"""Runs a process that serves one task, with all its children, in the workspace of that task."""

import contextlib
import fcntl
import json
import os
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import WORKSPACE_PLAN_FILE
from orbitsplit.user_code.access import ReadPolicy, create_cache_directories
from orbitsplit.user_code.image_files import wrap_image_files
from orbitsplit.user_code.kernel import restrict_reads
from orbitsplit.user_code.snapshot import encode_json
from orbitsplit.user_code.stat_event import wrap_stat
from orbitsplit.user_code.workspace import (
    Workspace,
    WorkspacePlan,
    set_process_workspace,
    watch_call,
)


def write_plan(task_directory: Path, plan: WorkspacePlan) -> None:
    write_atomically(task_directory / WORKSPACE_PLAN_FILE, encode_json(plan))


def decode_plan(content: bytes) -> WorkspacePlan:
    return msgspec.convert(json.loads(content), WorkspacePlan)


def read_plan(task_directory: Path) -> WorkspacePlan | None:
    """Return None for a task without factories. A store's path may be relative to the directory."""
    try:
        plan = decode_plan((task_directory / WORKSPACE_PLAN_FILE).read_bytes())
    except FileNotFoundError:
        return None
    plan.stores = [os.path.normpath(task_directory / store) for store in plan.stores]
    return plan


@contextlib.contextmanager
def enter_workspace(
    task_directory: Path, own_paths: Iterable[Path] | None = None, keeps_files: bool = False
) -> Iterator[None]:
    """Do nothing if the task has no factories. The caller must have no other threads.

    Unless `own_paths` is None, the process can from now on read only those, the workspace, the
    external files and installed software. `keeps_files` records the inputs and saves the artifacts.
    """
    if (plan := read_plan(task_directory)) is None:
        yield
        return
    plan.destination = plan.destination if keeps_files else ""
    with contextlib.closing(Workspace(plan)) as workspace, contextlib.ExitStack() as stack:
        stack.callback(os.chdir, "/")
        os.chdir(workspace.locate_path(plan.snapshot.directory))
        os.environ["PWD"] = os.getcwd()
        stack.callback(set_process_workspace, None)
        set_process_workspace(workspace)
        os.register_at_fork(after_in_child=lambda: _separate_offsets(workspace.root))
        if own_paths is not None:
            # An outbox exists only while it has content. A sync of its directories opens them.
            parents = [os.path.dirname(plan.destination)] if plan.is_outbox else []
            _confine_process(workspace, [*map(str, own_paths), *plan.stores], parents)
        if not plan.destination:  # A job does so at each checkpoint.
            stack.callback(workspace.record_external_outputs)
        with watch_call():
            yield


def _confine_process(workspace: Workspace, own_paths: list[str], listable_paths: list[str]) -> None:
    wrap_image_files()
    package_parent = str(Path(__file__).parents[2])
    sys.path[:] = [*workspace.import_directories[:-1], package_parent]
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)
    (temporary_directory := workspace.directory / "tmp").mkdir()
    os.environ["TMPDIR"] = tempfile.tempdir = str(temporary_directory)
    snapshot = workspace.snapshot
    create_cache_directories()
    workspace.policy = ReadPolicy(
        snapshot.directory, [*snapshot.external, str(workspace.directory)]
    )
    restrict_reads(
        [*workspace.policy.list_permitted_paths(), *own_paths], [package_parent, *listable_paths]
    )
    if workspace.destination and snapshot.format_version >= 6:
        wrap_stat()


def _separate_offsets(root: str) -> None:
    """Reopen the files that the code keeps open for reading, whose offsets a fork would share."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(FileNotFoundError):  # It was the listing's own.
            path = f"/proc/self/fd/{descriptor}"
            if (
                os.readlink(path).startswith(f"{root}/")
                and fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_PATH)
                == os.O_RDONLY
                and os.path.isfile(path)
            ):
                copy = os.open(path, os.O_RDONLY)
                os.lseek(copy, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
                os.dup2(copy, descriptor, os.get_inheritable(descriptor))
                os.close(copy)
