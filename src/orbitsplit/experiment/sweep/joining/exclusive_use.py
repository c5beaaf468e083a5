"""Lets a command without `--join` write in a sweep that joined commands have used.

It enters the log, because some file systems show a lock only on its own machine. All such commands
share one generation, which no joined command takes part in. Their locks exclude each other.
"""

import contextlib
import os
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.job.transfer import collect_artifacts
from orbitsplit.experiment.sweep.joining.former_leases import adopt_former_checkpoint
from orbitsplit.experiment.sweep.joining.generation import format_generation_key
from orbitsplit.experiment.sweep.joining.shared_directory import SharedDirectory, open_leases
from orbitsplit.experiment.sweep.log.entries import Entry, Joined, SweepOpened
from orbitsplit.experiment.sweep.log.heartbeats import describe_worker
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.experiment.sweep.worker.checkpoints import adopt_checkpoint
from orbitsplit.records.layout import LEASE_DIRECTORY
from orbitsplit.scenario.sections.control import Runtime

EXCLUSIVE_ID = "exclusive"  # of that generation


@contextlib.contextmanager
def exclude_joined_commands(
    sweep_directory: Path, waits_for_expiry: bool
) -> Iterator[SharedDirectory]:
    """Raise InputError if one is live, or, without `waits_for_expiry`, if its lease still lasts."""
    log, worker_id = open_leases(sweep_directory), uuid.uuid4().hex[:16]
    membership = Membership(log, worker_id, 1, Runtime().lease_timeout_s)
    joined = membership.create_joined_entry(EXCLUSIVE_ID)

    def create_entries(state: SweepState) -> list[Entry]:
        is_open = state.generation_id == EXCLUSIVE_ID
        return [joined] if is_open else [SweepOpened(EXCLUSIVE_ID), joined]

    try:
        previous_id = log.state.generation_id
        while not log.append_entries(create_entries):
            if worker := _find_joined_worker(sweep_directory, membership, waits_for_expiry):
                remedy = "add --join to take part" if waits_for_expiry else "end it first"
                raise InputError(
                    f"{sweep_directory} is in use by {describe_worker(worker)}; {remedy}. A command "
                    f"that was killed counts for runtime.lease_timeout_s = {worker.lease_timeout_s:g}."
                )
        log.store.delete_object(format_generation_key(previous_id))
        shared = SharedDirectory(sweep_directory, log, worker_id)
        shared.remove_drafts()
        shared.install_results()
        shared.remove_all_superseded_files()
        yield shared
    finally:
        membership.leave_generation("finished")


def _find_joined_worker(
    sweep_directory: Path, membership: Membership, waits_for_expiry: bool
) -> Joined | None:
    """Without a wait, the file server's clock gives the heartbeats' ages."""
    monitor, directory = membership.monitor, sweep_directory / LEASE_DIRECTORY
    if waits_for_expiry:
        worker = monitor.wait_for_live_worker()
    else:
        monitor.observe_workers()
        now_s = (directory / membership.heartbeat.key).parent.stat().st_mtime
        for observation in monitor.observations.values():
            if not observation.key:
                observation.silence_s = float("inf")
                continue
            # An NFS client reads the time anew at `open`. A live worker may have replaced the file.
            with (
                contextlib.suppress(FileNotFoundError),
                (directory / observation.key).open() as stream,
            ):
                observation.silence_s = now_s - os.fstat(stream.fileno()).st_mtime
        monitor.expire_workers()
        worker = next((item.joined for item in membership.log.state.workers.values()), None)
    return worker if worker and worker.generation_id != EXCLUSIVE_ID else None


@dataclass(kw_only=True)
class AdoptingScheduler(Scheduler):
    """Moves a job's stored checkpoint into its directory, once nothing can refuse the job."""

    shared: SharedDirectory
    _started_names: set[str] = field(default_factory=set)

    def _acquire_job(self, job: ScheduledJob, task: Task) -> Task | None:
        if super()._acquire_job(job, task) is None:
            return None
        if task.kind != "job" or job.name in self._started_names:
            return task
        if job.refusal or self._input_monitors[job.name].find_change():
            return task
        self._started_names.add(job.name)
        log = self.shared.log
        collect_artifacts(log.store, job.name, job.directory)
        first_epoch = log.state.get_first_epoch(job.name)
        if not adopt_checkpoint(log.store, job, first_epoch, log.commit_count):
            adopt_former_checkpoint(self.shared.path, job)
        version_count = job.stored.version_count
        self._load_job(job)
        if job.stored.version_count > version_count:
            self.shared.delete_checkpoints(job.name, log.commit_count)
        return self.create_task("job", job.directory, job)
