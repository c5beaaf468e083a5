"""A job that this worker has claimed, and the transfers of its files."""

import contextlib
import time
from collections.abc import Callable, Collection
from concurrent.futures import Future
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.job.transfer import Epoch, upload_artifacts, upload_checkpoint
from orbitsplit.experiment.store import Store
from orbitsplit.experiment.sweep.background import start_call
from orbitsplit.experiment.sweep.log.state import Lease, SweepState
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.worker.checkpoints import create_epoch, find_setting_defect
from orbitsplit.experiment.sweep.worker.lease_actions import LeaseStatus, LeaseView, Phase
from orbitsplit.records import layout
from orbitsplit.records.run import COMPLETE_STATUSES, Run

_Result = TypeVar("_Result")


@dataclass
class HeldJob:
    """A job has at most one transfer at a time, because each upload builds on the previous one.

    The transfer runs in a thread, so that a slow store delays no other job.
    """

    job: ScheduledJob
    lease: Lease
    phase: Phase = Phase.CLAIMED
    task: Task | None = None
    is_local: bool = False  # Its fetch is complete, and `job.directory` is on the local disk.
    source_directory: Path | None = None  # With `--join`: the stored job that it was fetched from.
    known_defects: Collection[str] = ()  # that its records had when they were fetched
    manifest_key: str = ""  # of its last download or upload
    result_key: str | None = None  # once its result is stored; empty if that has no manifest
    defect: str = ""  # of its result, which is then not stored
    has_new_artifacts: bool = False  # An attempt has begun since their last upload.
    checkpoint_name: str = ""  # of the last checkpoint that was uploaded, or is not usable
    _retry_s: float = 0.0
    _transfer: tuple[Future[Any], Callable[[Any], object]] | None = field(default=None, repr=False)

    @property
    def epoch(self) -> Epoch:
        return create_epoch(self.job, self.lease.epoch)

    def renew_lease(self, lease: Lease) -> None:
        """A result is stored under its epoch, so the new lease needs another upload."""
        self.lease, self.result_key = lease, None

    def start_transfer(
        self, transfer: Callable[[], _Result], accept_result: Callable[[_Result], object]
    ) -> None:
        """`finish_transfer` calls `accept_result`, which may change the job and start another."""
        self._transfer = start_call(transfer), accept_result

    def finish_transfer(self) -> None:
        """Apply the result of a transfer that has ended, or raise its error."""
        if self._transfer and self._transfer[0].done():
            (future, accept_result), self._transfer = self._transfer, None
            accept_result(future.result())

    def delay_transfer(self, delay_s: float) -> None:
        self._retry_s = time.monotonic() + delay_s

    def is_transferring(self) -> bool:
        return self._transfer is not None

    def is_behind(self) -> bool:
        """Return whether a newer checkpoint waits for the transfer of an earlier one."""
        return self.is_transferring() and self._has_new_checkpoint()

    def get_failure(self) -> str:
        job = self.job
        if job.summary and job.summary["status"] not in COMPLETE_STATUSES:
            return str(job.summary.get("reason")) if job.state == "ended" else ""
        return self.defect and f"its result {self.defect}"

    def create_view(self, state: SweepState) -> LeaseView:
        job, task, name = self.job, self.task, self.job.name
        outcome: Literal["none", "verifying", "complete", "failed"] = "none"
        if self.get_failure():
            outcome = "failed"
        elif job.summary and job.summary["status"] in COMPLETE_STATUSES:
            outcome = "complete" if job.state == "ended" else "verifying"
        can_save = task and task.kind == "job" and not (job.size and job.size.is_central)
        is_busy = self.is_transferring() or time.monotonic() < self._retry_s
        return LeaseView(
            self.phase,
            self._get_lease_status(state, has_outcome=outcome != "none"),
            "job" if can_save else "other" if task else "none",
            outcome,
            is_transferring=is_busy,
            is_saving=self.phase is Phase.SAVING
            and (job.directory / layout.CHECKPOINT_REQUEST_FILE).exists(),
            has_new_checkpoint=not is_busy and self._has_new_checkpoint(),
            has_new_artifacts=self.has_new_artifacts and job.snapshot is not None,
            is_result_uploaded=self.result_key is not None,
            # A machine can break at any time, so its earlier results prove nothing.
            is_failure_final=outcome == "failed"
            and name in state.jobs
            and bool(state.jobs[name].failures)
            and state.list_untried_workers(name) <= {self.lease.worker_id},
        )

    def start_checkpoint_upload(self, store: Store) -> None:
        job, epoch = self.job, self.epoch
        self.checkpoint_name, former_name = (
            layout.find_last_checkpoint(job.directory),
            self.checkpoint_name,
        )

        def upload_files() -> str | None:
            try:
                # Without its inputs.json, the job also stops saving its artifacts.
                if find_setting_defect(job, job.directory):
                    return None
                return upload_checkpoint(store, epoch, job.directory, self.manifest_key)
            except BaseException:
                self.checkpoint_name = former_name
                raise

        def accept_key(key: str | None) -> None:
            self.manifest_key = key or self.manifest_key

        self.start_transfer(upload_files, accept_key)

    def start_artifact_upload(self, store: Store) -> None:
        def accept_upload(_: None) -> None:
            self.has_new_artifacts = False

        arguments = store, self.epoch, self.job.directory
        self.start_transfer(lambda: upload_artifacts(*arguments), accept_upload)

    def read_status(self) -> dict[str, Any]:
        status: dict[str, Any] = {}
        with contextlib.suppress(InputError, OSError):
            status = (self.phase is not Phase.CLAIMED and Run(self.job.directory).status) or {}
        states = {"pending": "starting", "verifying": "verifying", "ended": "publishing"}
        return status | {"state": states.get(self.job.state, "running"), "processes": []}

    def _has_new_checkpoint(self) -> bool:
        directory = self.job.directory
        return self.is_local and layout.find_last_checkpoint(directory) > self.checkpoint_name

    def _get_lease_status(self, state: SweepState, has_outcome: bool) -> LeaseStatus:
        """A job that has ended here does not move."""
        lease, name = self.lease, self.job.name
        is_current = state.is_current(lease)
        is_moved = is_current and state.jobs[name].assignee_id not in ("", lease.worker_id)
        if state.is_held(lease):
            return "revoked" if not is_current or (is_moved and not has_outcome) else "held"
        is_superseded = name in state.results and state.results[name].epoch >= lease.epoch
        is_free = is_current and not (is_moved or is_superseded or name in state.leases)
        return "free" if is_free else "taken"
