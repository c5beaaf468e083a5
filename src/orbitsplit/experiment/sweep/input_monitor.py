"""Detects data files that change during a command. Unlike a factory's, they are read in place."""

from dataclasses import replace
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.inputs import describe_inputs, format_differences, read_input_stamps
from orbitsplit.experiment.sweep.retries import AttemptOutcome, create_failure_summary
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.file_digests import FileStamp
from orbitsplit.records.layout import SUMMARY_FILE


class InputMonitor:
    """Compares one job's files with `job.inputs` before each attempt, and in a sweep after it."""

    def __init__(self, job: ScheduledJob, is_sweep: bool) -> None:
        self._job = job
        self._is_sweep = is_sweep
        self._stamps: dict[Path, FileStamp] = {}

    def find_change(self) -> str | None:
        """Return a reason if the inputs are no longer `job.inputs`."""
        job = self._job
        try:
            self._stamps = read_input_stamps(job.scenario)
            differences = format_differences(
                job.inputs, job.inputs | describe_inputs(job.scenario, {})
            )
        except InputError as error:
            differences = str(error)
        return _format_reason(differences) if differences else None

    def end_attempt(self, outcome: AttemptOutcome) -> AttemptOutcome:
        """Return `outcome`, or a failure if an input differs, or a restart if one was rewritten."""
        job, start_stamps = self._job, self._stamps
        if job.snapshot and (difference := job.snapshot.end_attempt(job.directory)):
            summary = create_failure_summary(_format_reason(difference))
            if not self._is_sweep:
                return AttemptOutcome(summary)
            # A worker had retained that work from an earlier command, so the job starts again.
            (job.directory / SUMMARY_FILE).unlink(missing_ok=True)
            job.snapshot.attach_stored_job(
                job.directory, read_stored_job(job.directory), job.inputs
            )
            return AttemptOutcome(summary, restart_reason=difference)
        if not self._is_sweep:
            return outcome
        if reason := self.find_change():
            return AttemptOutcome(create_failure_summary(reason))
        # A new hard link or mode changes only the change time, but so does `cp -p` of a backup.
        # A new mount can change the device's number.
        has_failed = outcome.summary.get("status") == "failed"
        if self._stamps == start_stamps or (
            not has_failed and _omit_change_times(self._stamps) == _omit_change_times(start_stamps)
        ):
            return outcome
        (job.directory / SUMMARY_FILE).unlink(missing_ok=True)
        return replace(outcome, restart_reason="an input file was rewritten while the job ran")


def _omit_change_times(stamps: dict[Path, FileStamp]) -> dict[Path, FileStamp]:
    return {path: stamp._replace(change_time_ns=0, device=0) for path, stamp in stamps.items()}


def _format_reason(differences: str) -> str:
    return f"the inputs changed after the launch: {differences}. Restore them to continue."
