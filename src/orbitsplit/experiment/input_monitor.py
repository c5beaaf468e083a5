"""Detects input files that change during a command, and discards the attempts that read them."""

from dataclasses import replace
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.continuation.attempt_undo import AttemptUndo
from orbitsplit.experiment.inputs import (
    add_opened_files,
    describe_inputs,
    format_differences,
    list_factory_data,
    read_input_stamps,
)
from orbitsplit.experiment.retries import AttemptOutcome, create_failure_summary
from orbitsplit.experiment.scheduled_job import ScheduledJob
from orbitsplit.records.file_digests import FileStamp
from orbitsplit.records.layout import (
    SUMMARY_FILE,
)
from orbitsplit.records.opened_files import read_opened_log
from orbitsplit.user_code.input_guard import CHANGE_MESSAGE
from orbitsplit.user_code.written_paths import find_overwritten_inputs


class InputMonitor:
    """Compares one job's files with `job.inputs` before each attempt, and in a sweep after it."""

    def __init__(self, job: ScheduledJob, cache_directory: Path, is_sweep: bool) -> None:
        self._job = job
        self._cache_directory = cache_directory
        self._is_sweep = is_sweep
        self._stamps: dict[Path, FileStamp] = {}
        self._undo: AttemptUndo | None = None

    def find_change(self) -> str | None:
        """Return a reason if the inputs are no longer `job.inputs`."""
        job = self._job
        job.inputs |= find_overwritten_inputs(job.inputs, self._cache_directory)
        try:
            self._stamps = read_input_stamps(job.scenario, job.inputs)
            current = add_opened_files(describe_inputs(job.scenario), job.inputs, job.directory)
            differences = format_differences(job.inputs, current)
        except InputError as error:
            differences = str(error)
        if not differences:
            return None
        return f"the inputs changed after the launch: {differences}. Restore them to continue."

    def begin_attempt(self) -> None:
        if self._is_sweep:
            has_factory_data = bool(list_factory_data(self._job.scenario, self._job.inputs))
            self._undo = AttemptUndo(self._job.directory, self._cache_directory, has_factory_data)

    def end_attempt(self, outcome: AttemptOutcome) -> AttemptOutcome:
        """Return `outcome`, or a failure if an input differs, or a restart if one was rewritten."""
        job = self._job
        job.inputs |= read_opened_log(job.directory)
        if self._undo is None:
            return outcome
        start_stamps = self._stamps
        reason = self.find_change()
        rewritten_paths = {
            path for path, stamp in start_stamps.items() if self._stamps.get(path, stamp) != stamp
        }
        if reason:
            outcome = AttemptOutcome(create_failure_summary(reason))
        elif rewritten_paths or CHANGE_MESSAGE in str(outcome.summary.get("reason")):
            outcome = replace(
                outcome, restart_reason="an input file was rewritten while the job ran"
            )
            (job.directory / SUMMARY_FILE).unlink(missing_ok=True)
        if rewritten_paths & list_factory_data(job.scenario, job.inputs):
            self._undo.discard_attempt()
            outcome = replace(outcome, has_progressed=False)
        self._undo.delete_copy()
        return outcome
