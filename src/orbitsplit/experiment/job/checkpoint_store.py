"""A run's `checkpoints/`: which are complete and intact, and which are kept.

A checkpoint's manifest is written last, after its files and the logs that it covers are synced.
"""

import contextlib
import os
import shutil
from collections.abc import Collection, Iterator
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import BUILD_DIGEST
from orbitsplit.backends.host_files import LogFiles
from orbitsplit.errors import JobError
from orbitsplit.learning.metrics import Evaluation
from orbitsplit.records.files import sync_paths
from orbitsplit.records.layout import (
    CHECKPOINT_BLOB_DIRECTORY,
    CHECKPOINT_DIRECTORY,
    CHECKPOINT_MANIFEST_FILE,
)
from orbitsplit.records.ownership import remove_own_entries
from orbitsplit.records.run import Run
from orbitsplit.simulation.state_files import (
    format_blob_name,
    read_blob_file,
    read_checked,
    write_checked,
)

RECENT_CHECKPOINT_COUNT = 2  # so that one damaged checkpoint costs only one more interval


class Checkpoint(msgspec.Struct, kw_only=True):
    time_us: int
    version_count: int
    is_stopped: bool  # training has, so no extension can start here
    has_unplanned_faults: bool
    evaluations: list[Evaluation]
    log_byte_counts: dict[str, int]
    blob_digests: list[bytes]
    file_names: list[str] = []
    source_digest: str = ""

    def list_paths(self) -> list[str]:
        """Return its files, its blobs and the logs that it covers, relative to the run."""
        directory = format_checkpoint_name(self.time_us)
        return [
            *(f"{directory}/{name}" for name in (*self.file_names, CHECKPOINT_MANIFEST_FILE)),
            *map(format_blob_name, self.blob_digests),
            *self.log_byte_counts,
        ]


def format_checkpoint_name(time_us: int) -> str:
    """Return the checkpoint's directory, relative to the run's."""
    return f"{CHECKPOINT_DIRECTORY}/{time_us:015d}"


class CheckpointStore:
    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory
        self.files = LogFiles(run_directory, open_limit=0)
        self.checkpoints: list[Checkpoint] = []  # the intact ones, oldest first

    def load_checkpoints(self) -> None:
        """Find the checkpoints that this release can restore. It changes no file."""
        self.checkpoints = []
        intact_digests: set[bytes] = set()
        for name in sorted(self._list_entries(CHECKPOINT_DIRECTORY)):
            with contextlib.suppress(JobError, OSError, msgspec.DecodeError):
                checkpoint = read_checked(
                    self.files, f"{name}/{CHECKPOINT_MANIFEST_FILE}", Checkpoint
                )
                if self._is_restorable(checkpoint, intact_digests):
                    self.checkpoints.append(checkpoint)

    def create_directory(self, time_us: int) -> str:
        name = format_checkpoint_name(time_us)
        shutil.rmtree(self._directory / name, ignore_errors=True)
        for directory in (name, CHECKPOINT_BLOB_DIRECTORY):
            (self._directory / directory).mkdir(parents=True, exist_ok=True)
        return name

    def commit_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Complete `checkpoint`, whose units are written, and delete those that it supersedes."""
        name, root = format_checkpoint_name(checkpoint.time_us), self._directory
        checkpoint.file_names = sorted(os.listdir(root / name))
        checkpoint.source_digest = BUILD_DIGEST
        manifest_path = root / name / CHECKPOINT_MANIFEST_FILE
        paths = [root / path for path in checkpoint.list_paths() if root / path != manifest_path]
        sync_paths([*paths, *{path.parent for path in paths}, root / CHECKPOINT_DIRECTORY, root])
        write_checked(self.files, f"{name}/{CHECKPOINT_MANIFEST_FILE}", checkpoint)
        sync_paths([manifest_path, manifest_path.parent])
        self.add_checkpoint(checkpoint)
        self.retain_checkpoints(self.checkpoints)

    def add_checkpoint(self, checkpoint: Checkpoint) -> None:
        """List `checkpoint` in place of those that it supersedes. It changes no file."""
        self.checkpoints.append(checkpoint)
        kept = [*self.list_extension_start(), *self.checkpoints[-RECENT_CHECKPOINT_COUNT:]]
        self.checkpoints = [entry for entry in self.checkpoints if entry in kept]

    def list_extension_start(self) -> list[Checkpoint]:
        """Return the last checkpoint before training stopped, if there is one."""
        return [entry for entry in self.checkpoints if not entry.is_stopped][-1:]

    def retain_checkpoints(self, retained: Collection[Checkpoint]) -> None:
        """Delete every other checkpoint, complete or not, and the blobs that only those use."""
        self.checkpoints = [entry for entry in self.checkpoints if entry in retained]
        kept_names = {CHECKPOINT_BLOB_DIRECTORY} if self.checkpoints else set()
        for checkpoint in self.checkpoints:
            kept_names.add(format_checkpoint_name(checkpoint.time_us))
            kept_names.update(map(format_blob_name, checkpoint.blob_digests))
        remove_own_entries(self._directory, CHECKPOINT_DIRECTORY, kept_names)
        for name in self._list_entries(CHECKPOINT_BLOB_DIRECTORY):
            if name not in kept_names:
                (self._directory / name).unlink()

    def _list_entries(self, parent: str) -> Iterator[str]:
        with contextlib.suppress(FileNotFoundError):
            yield from (f"{parent}/{name}" for name in os.listdir(self._directory / parent))

    def _is_restorable(self, checkpoint: Checkpoint, intact_digests: set[bytes]) -> bool:
        """Raise JobError or OSError if one of its files is damaged or missing."""
        if checkpoint.source_digest != BUILD_DIGEST:
            return False
        directory = format_checkpoint_name(checkpoint.time_us)
        for name in checkpoint.file_names:
            read_checked(self.files, f"{directory}/{name}", msgspec.Raw)
        for digest in set(checkpoint.blob_digests) - intact_digests:
            read_blob_file(self.files, digest)
            intact_digests.add(digest)
        run = Run(self._directory)
        numbers = {int(path.stem) for path in run.list_manifest_paths()}
        return numbers.issuperset(range(checkpoint.version_count)) and all(
            run.find_record_path(name).stat().st_size >= byte_count
            for name, byte_count in checkpoint.log_byte_counts.items()
        )
