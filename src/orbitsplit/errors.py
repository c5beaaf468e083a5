"""Exceptions that the command line maps to exit statuses, and the text of a user's exception."""

import contextlib
import csv
import errno
import functools
import os
import sysconfig
import traceback
from collections.abc import Sequence
from pathlib import Path

_DISK_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT)
_UNREACHABLE_ERRNOS = (errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.ENOTCONN, errno.EHOSTDOWN)
_workspace_roots: list[str] = []


class InputError(ValueError):
    """The user's input is invalid (exit status 2). The message names the file, key and value."""


class ChangedJobError(InputError):
    """This machine builds another model or fleet than the job has begun with."""


class InfeasibleError(InputError):
    """Each value is valid, but together they give no working system. A sweep runs its other jobs."""


class JobError(RuntimeError):
    """A job cannot continue (exit status 1). The message gives the reason."""


class ClusterTimeoutError(JobError):
    """The cluster has had no worker for `runtime.cluster_timeout_s` (exit status 75)."""


class StorageUnavailableError(JobError):
    """A disk of `sweep --join` stays full or out of reach (exit status 75)."""


class DiskSpaceError(InputError):
    """A disk has less room than a job or a sweep will need."""


class DiskFullError(JobError):
    """A write of another process has failed for lack of space or quota."""


class HostDiskFullError(DiskFullError):
    """A write of the process `host` has failed for lack of space or quota."""

    def __init__(self, message: str, host: int) -> None:
        super().__init__(message)
        self.host = host


def format_user_error(error: BaseException) -> str:
    """Return the type and message of `error`, and its innermost line in the user's own files."""
    text = f"{type(error).__name__}: {error}"
    for frame in reversed(traceback.extract_tb(error.__traceback__)):
        if is_user_file(Path(frame.filename)):
            text += f" ({frame.filename}, line {frame.lineno}, in {frame.name})"
            break
    return restore_paths(text)


def register_workspace_root(root: str) -> None:
    _workspace_roots.append(root)


def restore_paths(text: str) -> str:
    """Return `text` with the paths of the user's files in place of those of a workspace's copies."""
    for root in _workspace_roots:
        text = text.replace(root, "")
    return text


def describe_failure(error: BaseException) -> str:
    """Return the message of an expected error, and the traceback of any other."""
    is_expected = isinstance(error, JobError | InputError | OSError)
    text = str(error) if is_expected else "".join(traceback.format_exception(error))
    # A file's name need not be UTF-8.
    return restore_paths(text).encode(errors="backslashreplace").decode()


def create_job_error(message: str, is_disk_full: bool) -> JobError:
    """Return the error for a failure that another process has reported."""
    return DiskFullError(message) if is_disk_full else JobError(message)


def is_caused_by_full_disk(error: BaseException | None) -> bool:
    return any(
        isinstance(cause, DiskFullError | DiskSpaceError)
        or (isinstance(cause, OSError) and cause.errno in _DISK_FULL_ERRNOS)
        for cause in _list_causes(error)
    )


def is_caused_by_storage(error: BaseException | None) -> bool:
    """Return whether a disk is full or out of reach, so that the same call can succeed later."""
    return is_caused_by_full_disk(error) or any(
        isinstance(cause, OSError) and cause.errno in _UNREACHABLE_ERRNOS
        for cause in _list_causes(error)
    )


def names_disk_failure(message: str) -> bool:
    """Return whether it has the text of EROFS or EIO. A job's other processes report only messages."""
    return any(os.strerror(number) in message for number in (errno.EROFS, errno.EIO))


def _list_causes(error: BaseException | None) -> list[BaseException]:
    return [error, *_list_causes(error.__cause__)] if error is not None else []


def is_user_file(path: Path) -> bool:
    """Return whether `path` is a Python source that neither Python nor an installer supplied."""
    return (
        path.suffix == ".py"
        and not path.is_relative_to(Path(__file__).parent)
        and not path.is_relative_to(sysconfig.get_path("stdlib"))
        and not is_installed_file(path)
    )


def is_installed_file(path: Path) -> bool:
    # A listing of the directory above a workspace's root would count as another program's.
    skipped = {Path(root).parent for root in _workspace_roots}
    return not {"site-packages", "dist-packages"}.isdisjoint(path.parts) or any(
        str(path) in _list_installed_files(parent)
        for parent in path.parents
        if parent not in skipped
    )


@functools.lru_cache(maxsize=1024)
def _list_installed_files(directory: Path) -> frozenset[str]:
    """Return the files that were installed into `directory`, as by `pip install --target`."""
    paths: list[str] = []
    for record_path in directory.glob("*.dist-info/RECORD"):
        with contextlib.suppress(OSError):
            rows = csv.reader(record_path.read_text("utf-8", "replace").splitlines())
            paths += (str(directory / row[0]) for row in rows if row and row[0].endswith(".py"))
    return frozenset(paths)


class RestartError(Exception):
    """A job's attempt ends without a result, and the scheduler starts another."""


class ReplayDivergedError(RestartError):
    """A replay differs from the stored job, so the next attempt makes a cold start."""


class MachinesLostError(RestartError):
    """Machines were lost with their disks when no node could rebuild the copies."""

    def __init__(self, machine_count: int) -> None:
        super().__init__("a machine was lost with disks that its nodes could not rebuild")
        self.machine_count = machine_count


class HostsLostError(RestartError):
    """A process that a job shares with others has died, so the job must start again."""


class OtherMachineError(RestartError):
    """This worker does not compute like the machine that began the job, so another is tried."""


class CohortSplitError(RestartError):
    """A cohort's members cannot share their execution any longer, and return to a checkpoint.

    Those with equal `labels` may form a cohort again. Without `labels`, each continues alone.
    """

    def __init__(self, message: str, labels: Sequence[int] = ()) -> None:
        super().__init__(message)
        self.labels = list(labels)


class MachineFullError(RestartError):
    """A spread job must continue without the machine whose index in its `AgentGroup` is `machine`."""

    def __init__(self, message: str, machine: int) -> None:
        super().__init__(message)
        self.machine = machine
