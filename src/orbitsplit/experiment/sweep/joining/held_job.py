"""A job whose lease this command holds, and the transfers of its files to the output directory."""

import contextlib
import errno
import os
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

from orbitsplit.experiment.job.continuation.received_records import find_result_defect
from orbitsplit.experiment.sweep.joining.checkpoints import (
    CheckpointPublisher,
    can_continue_from,
    list_checkpoints,
)
from orbitsplit.experiment.sweep.joining.journal import Journal, Lease
from orbitsplit.experiment.sweep.joining.results import (
    RESULT_NAME,
    clear_epoch_directory,
    create_epoch_directory,
    find_input_defect,
    find_setting_defect,
    get_epoch_directory,
    stage_result,
)
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.layout import ARTIFACT_DIRECTORY, JOB_DIRECTORY, find_last_checkpoint
from orbitsplit.records.ownership import remove_entries


class HeldJob:
    """It has at most one transfer, in a thread, so that a slow file server delays no other job."""

    def __init__(
        self, job: ScheduledJob, local_directory: Path, journal: Journal, lease: Lease
    ) -> None:
        self._local_directory = local_directory
        self.job = job
        self.shared_directory = journal.sweep_directory / JOB_DIRECTORY / job.name
        self.source_directory = self.shared_directory  # or that of the job which it copies
        self.is_fetched = False
        self.is_local = False  # Otherwise it is complete, and at most verified where it is.
        self.is_stopping = False  # It gets no further task.
        self.is_handed_over = False  # It stops once it has saved a checkpoint.
        self.defect: str | None = None  # of its records, which are then not staged
        self.attempt_id = uuid.uuid4().hex
        self._retry_s = 0.0
        self._journal = journal
        self._transfer: Future[None] | None = None
        self.assign_lease(lease)

    def assign_lease(self, lease: Lease) -> None:
        self.lease = lease
        self.is_staged = False
        self._directory = get_epoch_directory(self._journal.sweep_directory, lease)
        self.publisher = CheckpointPublisher(self._local_directory, self._directory)
        self._artifact_attempt_id = ""  # whose last artifacts are published
        self._packed_name = ""  # of the last checkpoint that was published or is not usable

    def inherit_checkpoint(self) -> Path | None:
        """Take over the furthest published checkpoint that the job can use, and return its directory."""
        publisher = self.publisher
        paths = list_checkpoints(self._journal, self.job.name)
        paths = [
            path
            for path in paths
            if path.parent.name < self._directory.name and can_continue_from(self.job, path)
        ]
        if paths:
            self._create_directory()
        if not (source := next(filter(publisher.inherit_checkpoint, paths), None)):
            return None
        for path in paths:
            if path == source or not (path / ARTIFACT_DIRECTORY).exists():
                clear_epoch_directory(path.parent)
        self._packed_name = publisher.get_checkpoint_name()
        return publisher.directory

    def is_transferring(self) -> bool:
        """Raise the error of a transfer that has just ended."""
        if self._transfer and self._transfer.done():
            transfer, self._transfer = self._transfer, None
            if isinstance(transfer.exception(), FileNotFoundError):
                self.assign_lease(self.lease)  # Its directory may have been deleted.
            transfer.result()
        return self._transfer is not None

    def can_transfer(self) -> bool:
        return time.monotonic() >= self._retry_s

    def delay_transfer(self, delay_s: float) -> None:
        self._retry_s = time.monotonic() + delay_s

    def get_result_directory(self) -> Path:
        return self._directory / RESULT_NAME if self.is_staged else self.job.directory

    def has_new_checkpoint(self) -> bool:
        return self.is_local and find_last_checkpoint(self.job.directory) > self._packed_name

    def start_checkpoint_transfer(self) -> None:
        name, attempt_id = find_last_checkpoint(self.job.directory), self.attempt_id

        def publish_checkpoint() -> None:
            self._create_directory()
            # Without its inputs.json, the job also stops saving its artifacts.
            if not find_setting_defect(self.job, self.job.directory):
                self.publisher.publish_checkpoint(attempt_id, lambda: self.attempt_id == attempt_id)
            self._packed_name = name if self.attempt_id == attempt_id else self._packed_name

        self._start_transfer(publish_checkpoint)

    def has_new_artifacts(self) -> bool:
        """Call it only between attempts."""
        is_new = self.is_local and self._artifact_attempt_id != self.attempt_id
        return is_new and (self.job.directory / ARTIFACT_DIRECTORY).exists()

    def start_artifact_transfer(self) -> None:
        def publish_artifacts() -> None:
            self._create_directory()
            self.publisher.publish_artifacts()
            self._artifact_attempt_id = self.attempt_id

        self._start_transfer(publish_artifacts)

    def start_result_transfer(self) -> None:
        """It ends with `is_staged` or with a `defect`. The copy is checked, since that is what counts."""

        def stage_files() -> None:
            self._create_directory()
            staged = stage_result(self.job.directory, self._directory)
            if not (defect := self._find_defect(staged)):
                self.is_staged = True
                return
            remove_entries(staged.parent, [staged.name])
            if not self._find_defect(self.job.directory):
                raise OSError(errno.EIO, f"the copy {defect}", str(staged))
            self.defect = defect

        self._start_transfer(stage_files)

    def _find_defect(self, directory: Path) -> str | None:
        source = self.source_directory
        defect = (
            find_result_defect(source, directory)
            or find_setting_defect(self.job, directory)
            or find_input_defect(source, directory)
        )
        os.scandir(
            source.parent
        ).close()  # Without its file system, the job seems to have no defects.
        return defect

    def _create_directory(self) -> None:
        if not self._directory.is_dir():
            create_epoch_directory(self._journal.sweep_directory, self.lease)

    def _start_transfer(self, function: Callable[[], None]) -> None:
        """The thread is a daemon, because a call to a lost file server may never return."""
        self._transfer = transfer = Future[None]()

        def run_transfer() -> None:
            try:
                function()
                transfer.set_result(None)
            except BaseException as error:
                transfer.set_exception(error)

        with contextlib.suppress(RuntimeError):  # The process limit allows no thread.
            threading.Thread(target=run_transfer, daemon=True).start()
            return
        run_transfer()
