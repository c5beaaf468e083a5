"""The worker of `--join`. It has its own copy of the sweep's file, and reaches the output directory.

So it fetches a job's records from `jobs/`, and stages its results beside them without a manifest.
"""

import contextlib
import errno
import math
import shutil
import time
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from orbitsplit.experiment.job.transfer import stage_local_result
from orbitsplit.experiment.sweep.background import start_call
from orbitsplit.experiment.sweep.joining.final_report import has_final_report, publish_final_report
from orbitsplit.experiment.sweep.joining.former_leases import adopt_former_checkpoint
from orbitsplit.experiment.sweep.joining.generation import Generation, require_pinned_files
from orbitsplit.experiment.sweep.joining.progress import ProgressCopier
from orbitsplit.experiment.sweep.joining.results import (
    RESULT_NAME,
    copy_tree,
    create_epoch_directory,
    fetch_job,
    get_epoch_directory,
)
from orbitsplit.experiment.sweep.joining.shared_directory import SharedDirectory
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE, Published, Released
from orbitsplit.experiment.sweep.replacement import has_entry
from orbitsplit.experiment.sweep.result_table import format_rows
from orbitsplit.experiment.sweep.retries import create_failure_summary
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.worker.checkpoints import find_setting_defect, hash_verdict
from orbitsplit.experiment.sweep.worker.held_job import HeldJob
from orbitsplit.experiment.sweep.worker.lease_actions import Phase
from orbitsplit.experiment.sweep.worker.worker import Worker
from orbitsplit.records import layout
from orbitsplit.records.files import sync_directory, sync_tree
from orbitsplit.records.run import Run
from orbitsplit.tables.writer import encode_table

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict

PROGRESS_INTERVAL_S = 2.0


@dataclass(kw_only=True)
class JoinedWorker(Worker):
    shared: SharedDirectory
    originals: dict[str, ScheduledJob]  # by the name of each job that copies another
    generation: Generation = field(init=False)
    _unsaved_verdicts: dict[str, "Verdict"] = field(default_factory=dict)  # of failed verifications
    _progress_copy: Future[None] | None = None
    _progress_s: float = -math.inf

    def __post_init__(self) -> None:
        self._jobs_by_name = {job.name: job for job in self.jobs}
        self._copier = ProgressCopier(self.shared.command_directory)
        super().__post_init__()

    def begin_generation(self, generation: Generation) -> None:
        self.generation, state = generation, self.log.state
        self._accepted_results = {
            name: result
            for name, result in self._accepted_results.items()
            if state.get_result(name) == result
        }
        self.follow_log()

    def is_claimable(self, job: ScheduledJob) -> bool:
        original = self.originals.get(job.name)
        is_ready = original is None or (
            original.state == "ended" and original.name not in self._held
        )
        return is_ready and super().is_claimable(job)

    def publish_table(self, content: bytes) -> None:
        """The oldest command updates results.csv until the last job has ended."""
        state = self.log.state
        is_oldest = next(iter(state.workers), None) == self._worker_id
        if is_oldest and REPORT_LEASE not in state.leases and not state.get_result(REPORT_LEASE):
            with contextlib.suppress(OSError):
                self.shared.publish_file(layout.RESULTS_FILE, content, sync=False)

    def finish_departure(self) -> None:
        """The last command to leave marks the running jobs in results.csv as interrupted."""
        state = self.log.state
        if self.progress_callback and not (state.workers or state.get_result(REPORT_LEASE)):
            self._held.clear()
            self._apply_log()
            for job in self.jobs:
                job.state = (
                    "running" if job.name in state.claimed_names and not job.summary else job.state
                )
            self.shared.publish_file(
                layout.RESULTS_FILE, encode_table(format_rows(self.jobs, True))
            )

    def _find_job(self, name: str) -> ScheduledJob | None:
        return self._jobs_by_name.get(name)

    def _open_job(self, job: ScheduledJob) -> None:
        """A failure from before this command's start is retried, as without `--join`."""
        state = self.log.state
        if (result := state.get_result(job.name)) and result.failure:
            self._accepted_results[job.name] = result
        elif result and state.workers:
            return  # `_accept_result` reads it without a hash of its records.
        self._load_shared_job(job)

    def _load_shared_job(self, job: ScheduledJob) -> None:
        self._reset_job(job)
        self._load_job(job)
        if job.continuation.action == "relabel":  # That changes its files, and so needs its lease.
            self._reset_job(job)

    def _reset_job(self, job: ScheduledJob) -> None:
        super()._reset_job(job)
        job.directory = self._get_shared_directory(job)

    def _accept_summary(
        self, job: ScheduledJob, summary: dict[str, Any], has_current_verdict: bool = False
    ) -> None:
        """Until the sweep has ended, no requeued command hashes the published records again."""
        results = self.log.state.results
        result, report = results.get(job.name), results.get(REPORT_LEASE)
        is_recent = (
            result and result.verdict_digest and not (report and report.epoch > result.epoch)
        )
        if result and is_recent and job.directory == self._get_shared_directory(job):
            has_current_verdict = result.verdict_digest == hash_verdict(job.directory)
        super()._accept_summary(job, summary, has_current_verdict)
        if job.state == "verifying" and job.name in self._unsaved_verdicts:
            job.state, job.verdict = "ended", self._unsaved_verdicts[job.name]

    def _start_fetch(self, held: HeldJob) -> None:
        job, state = held.job, self.log.state
        sources = [job, *filter(None, [self.originals.get(job.name)])]
        for result in filter(None, (state.results.get(other.name) for other in sources)):
            self.shared.install_result(result)
        source = next(filter(has_entry, map(self._get_shared_directory, sources)), None)
        self._load_shared_job(job)
        if job.continuation.action == "keep":  # It is at most verified where it is.
            held.phase = Phase.ACTIVE
            return
        self._reset_job(job)
        held.source_directory, directory = source, self._prepare_local_directory(held)

        def fetch_files() -> None:
            if source:
                fetch_job(source, directory)
                if not has_entry(source):  # An unmount may have hidden some of those files.
                    raise OSError(errno.ENOENT, "it has disappeared", str(source))

        held.start_transfer(fetch_files, lambda _: self._open_local_job(held))

    def _restore_checkpoint(self, job: ScheduledJob, first_epoch: int, epoch: int) -> str | None:
        if not (key := super()._restore_checkpoint(job, first_epoch, epoch)):
            adopt_former_checkpoint(self.shared.path, job)
        return key

    def _check_upload(self, job: ScheduledJob) -> None:
        require_pinned_files(self.generation, job)

    def _store_result(self, held: HeldJob, has_records: bool) -> str:
        """No failure replaces a job's directory, but its artifacts are added there."""
        job, shared_directory = held.job, self._get_shared_directory(held.job)
        if not held.is_local:
            return ""
        directory = create_epoch_directory(self.shared.path, held.lease)
        if has_records and not (held.get_failure() and has_entry(shared_directory)):
            source = held.source_directory or shared_directory
            stage_local_result(job.directory, directory / RESULT_NAME, source)
            if defect := find_setting_defect(job, directory / RESULT_NAME):
                shutil.rmtree(directory / RESULT_NAME)
                raise OSError(errno.EIO, f"the copy {defect}", str(directory))
        elif (artifacts := job.directory / layout.ARTIFACT_DIRECTORY).exists():
            shutil.rmtree(directory / artifacts.name, ignore_errors=True)
            copy_tree(artifacts, directory / artifacts.name)
            sync_tree(directory / artifacts.name)
            sync_directory(directory)
        return ""

    def _get_verdict_directory(self, held: HeldJob) -> Path:
        if held.is_local:
            return get_epoch_directory(self.shared.path, held.lease) / RESULT_NAME
        return held.job.directory

    def _end_lease(self, held: HeldJob, result: Published | None) -> None:
        job = held.job
        if result:
            is_conclusive = bool(result.verdict_digest or result.failure)
            self.has_published |= is_conclusive
            if job.verdict and not (is_conclusive or (held.is_local and job.verdict.passed)):
                self._unsaved_verdicts[job.name] = job.verdict
            self.shared.install_result(result)
            self.shared.remove_superseded_files(result)
        self._reset_job(job)
        super()._end_lease(held, result)

    def _accept_result(self, job: ScheduledJob, result: Published) -> None:
        self.shared.install_result(result)
        self._reset_job(job)
        summary = Run(job.directory).summary if has_entry(job.directory) else None
        if result.failure and not (summary and summary.get("reason") == result.failure):
            job.state, job.summary = "ended", create_failure_summary(result.failure)
        elif summary:  # Otherwise the user has deleted the job, to run it again.
            self._accept_summary(job, summary, bool(result.verdict_digest))
            self._record_cpu_time(job)
            job.state = "ended" if result.failure else job.state  # A claim would run it again.

    def _publish_activity(self) -> None:
        super()._publish_activity()
        is_copying = self._progress_copy and not self._progress_copy.done()
        if not is_copying and time.monotonic() - self._progress_s >= PROGRESS_INTERVAL_S:
            paths = {name: held.job.directory for name, held in self._held.items() if held.is_local}
            self._progress_copy = start_call(partial(self._copier.copy_progress, paths))
            self._progress_s = time.monotonic()

    def _is_finished(self) -> bool:
        state = self.log.state
        if self._held or self._active or self._free or self._has_unapplied_changes():
            return False
        if lease := state.leases.get(REPORT_LEASE):
            if (
                lease.worker_id == self._worker_id
            ):  # A job was claimed meanwhile, or a write failed.
                with self.outages.tolerate_errors():
                    self.log.append_entry(Released(lease.worker_id, REPORT_LEASE, lease.epoch))
            return False
        if state.leases or not (is_reported := has_final_report(state, self.report)):
            if not state.leases:
                self._publish_activity()
                write_page = partial(self.write_report, self.shared.path) if self.report else None
                with self.outages.tolerate_errors():
                    table = encode_table(format_rows(self.jobs))
                    publish_final_report(self.shared, table, write_page)
            return False
        return is_reported

    def _get_shared_directory(self, job: ScheduledJob) -> Path:
        return self.shared.path / layout.JOB_DIRECTORY / job.name
