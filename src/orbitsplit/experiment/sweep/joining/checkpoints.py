"""A job's published checkpoint: a checkpoint's copy under its lease's epoch, with the job's side files.

Only the lease's holder writes there. A successor links the files into its own epoch, and adds to them.
"""

import contextlib
import os
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError, is_caused_by_storage
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    CheckpointCopy,
    has_all_increments,
)
from orbitsplit.experiment.job.continuation.decision import (
    Continuation,
    Request,
    decide_continuation,
)
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.sweep.joining.journal import Journal
from orbitsplit.experiment.sweep.joining.replacement import has_entry
from orbitsplit.experiment.sweep.joining.results import list_epoch_directories
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records import layout
from orbitsplit.records.files import Stamp, get_stamp
from orbitsplit.records.ownership import get_temporary_target, remove_entries
from orbitsplit.records.permissions import create_shared_directory, read_access
from orbitsplit.user_code.artifacts import install_file
from orbitsplit.user_code.comparison import read_stored_files

_SIDE_NAMES = (layout.CODE_SNAPSHOT_DIRECTORY, layout.ARTIFACT_DIRECTORY, layout.MACHINE_FILE)
_DESCRIPTION_NAMES = (layout.INPUTS_FILE, layout.STATUS_FILE)  # A successor has its own.
_MAX_COPY_ATTEMPT_COUNT = 3


def list_checkpoints(journal: Journal, job_name: str) -> list[Path]:
    """Return those that were published since the job's last complete result, the furthest first."""
    result = journal.state.results.get(job_name)
    first_epoch = result.epoch + (not result.failure) if result else 0
    paths = [
        path / layout.EPOCH_CHECKPOINT_NAME
        for epoch, path in list_epoch_directories(journal.sweep_directory, job_name).items()
        if epoch >= first_epoch and _has_checkpoint(path)
    ]
    ranks = [(layout.find_last_checkpoint(path), path) for path in paths]
    return [path for name, path in sorted(ranks, reverse=True) if name]


def _has_checkpoint(epoch_directory: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):  # A successor has just deleted it.
        return has_entry(epoch_directory / layout.EPOCH_CHECKPOINT_NAME)
    return False


def can_continue_from(job: ScheduledJob, directory: Path) -> bool:
    """Return whether that checkpoint is whole, and has the job's settings and files."""
    if not has_all_increments(directory):  # A former holder has written it while it was deleted.
        return False
    try:
        inputs = read_json(directory / layout.INPUTS_FILE, dict[str, str])
        files = read_stored_files(directory, inputs)
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        return False
    differences = (
        next(files.list_differences(job.snapshot.get_current()), "") if job.snapshot else ""
    )
    request = Request(job.inputs, is_in_sweep=True, file_differences=differences)
    return decide_continuation(read_stored_job(directory), request) == Continuation("resume")


def copy_checkpoint(source: Path, run_directory: Path) -> None:
    """`source` has no writer. The side files are first, so that no checkpoint lacks its inputs."""
    remove_entries(run_directory, [layout.CODE_SNAPSHOT_DIRECTORY])
    names = (layout.CODE_SNAPSHOT_DIRECTORY, layout.MACHINE_FILE)
    _copy_changed_files(source, run_directory, names, {})
    _copy_absent_artifacts(source, run_directory)
    CheckpointCopy(run_directory).import_copy(source)


def collect_artifacts(sweep_directory: Path, job_name: str, run_directory: Path) -> None:
    """Add those that the job's attempts have published, whether or not their checkpoints are usable."""
    for _, path in sorted(list_epoch_directories(sweep_directory, job_name).items(), reverse=True):
        with contextlib.suppress(FileNotFoundError):  # A result has superseded that epoch.
            _copy_absent_artifacts(path / layout.EPOCH_CHECKPOINT_NAME, run_directory)


class CheckpointPublisher:
    """Writes the checkpoint of one epoch. Use it from one thread at a time."""

    def __init__(self, job_directory: Path, epoch_directory: Path) -> None:
        self.directory = epoch_directory / layout.EPOCH_CHECKPOINT_NAME
        self._job_directory = job_directory
        self._copy = CheckpointCopy(self.directory)
        self._stamps: dict[str, Stamp] = {}  # of the local side files, when they were copied

    def get_checkpoint_name(self) -> str:
        return self._copy.name

    def inherit_checkpoint(self, source: Path) -> bool:
        """Return False if `source` is damaged. Its former holder may have woken, and be adding to it."""
        for _ in range(_MAX_COPY_ATTEMPT_COUNT):
            with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, zlib.error, KeyError):
                self._copy.import_copy(source)
                # After the checkpoint, so that they are at least as recent. inputs.json validates it.
                for names in (_SIDE_NAMES, _DESCRIPTION_NAMES):
                    _copy_changed_files(source, self.directory, names, {})
                return True
        remove_entries(self.directory.parent, [layout.EPOCH_CHECKPOINT_NAME])
        self._copy = CheckpointCopy(self.directory)
        return False

    def skip_inherited_files(self) -> None:
        """Call it when the job's directory has just got the inherited checkpoint."""
        self._stamps = {
            name: get_stamp(os.stat(self._job_directory / name))
            for name in _list_files(self.directory, _SIDE_NAMES)
        }

    def skip_stored_records(self) -> None:
        """Call it when the job's directory has just got the records that every successor fetches."""
        self._copy.start_from_records(self._job_directory)

    def publish_artifacts(self) -> None:
        create_shared_directory(self.directory)
        names = (layout.ARTIFACT_DIRECTORY,)
        _copy_changed_files(self._job_directory, self.directory, names, self._stamps)

    def publish_checkpoint(self, attempt_id: str, is_current: Callable[[], bool]) -> None:
        """Add what the job has saved since the last call, if that attempt `is_current` once it is read."""

        def copy_side_files() -> bool:
            if self._stamps:  # If a successor has deleted its files, this publisher is outdated.
                self.directory.stat()
            create_shared_directory(self.directory)
            names = (*_SIDE_NAMES, *_DESCRIPTION_NAMES)
            _copy_changed_files(self._job_directory, self.directory, names, self._stamps)
            return is_current()

        self._copy.copy_last_checkpoint(attempt_id, self._job_directory, copy_side_files)


def _copy_absent_artifacts(source: Path, target: Path) -> None:
    """One that `target` has is its attempt's last, or the user's edit."""
    names = _list_files(source, (layout.ARTIFACT_DIRECTORY,))
    absent_names = tuple(name for name in names if not os.path.lexists(target / name))
    _copy_changed_files(source, target, absent_names, {})


def _copy_changed_files(
    source: Path, target: Path, names: tuple[str, ...], stamps: dict[str, Stamp]
) -> None:
    """Copy and sync the files of the trees `names` that lack their entry in `stamps`."""
    for name in _list_files(source, names):
        with (source / name).open("rb") as stream:
            status = os.fstat(stream.fileno())
            if stamps.get(name) != get_stamp(status):
                for parent in reversed(Path(name).parents[:-1]):
                    create_shared_directory(target / parent)
                digest = install_file(stream, target / name, read_access(stream.fileno()))
                if name.startswith(f"{layout.SNAPSHOT_STORE}/") and not name.endswith(digest):
                    (
                        target / name
                    ).unlink()  # It is damaged. An attempt stores an absent input again.
                stamps[name] = get_stamp(status)


def _list_files(root: Path, names: tuple[str, ...]) -> Iterator[str]:
    for name in names:
        if (root / name).is_dir():
            children = (
                child for child in os.listdir(root / name) if not get_temporary_target(child)
            )
            yield from _list_files(root, tuple(f"{name}/{child}" for child in children))
        elif (root / name).exists():
            yield name
