"""Detects data files that change during a command. Unlike a factory's, they are read in place."""

from dataclasses import replace
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.inputs import describe_inputs, format_differences, read_input_stamps
from orbitsplit.experiment.retries import AttemptOutcome, create_failure_summary
from orbitsplit.experiment.scheduled_job import ScheduledJob
from orbitsplit.records.file_digests import FileStamp
from orbitsplit.records.layout import SUMMARY_FILE
from orbitsplit.user_code.input_check import CHANGE_MESSAGE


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
            return AttemptOutcome(create_failure_summary(_format_reason(difference)))
        if not self._is_sweep:
            return outcome
        if reason := self.find_change():
            return AttemptOutcome(create_failure_summary(reason))
        if self._stamps == start_stamps and CHANGE_MESSAGE not in str(
            outcome.summary.get("reason")
        ):
            return outcome
        (job.directory / SUMMARY_FILE).unlink(missing_ok=True)
        return replace(outcome, restart_reason="an input file was rewritten while the job ran")


def _format_reason(differences: str) -> str:
    return f"the inputs changed after the launch: {differences}. Restore them to continue."
