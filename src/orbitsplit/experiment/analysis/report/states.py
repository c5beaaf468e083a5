"""A job's state, as reports name it."""

from typing import Any

from orbitsplit.experiment.analysis.report.page import Cell
from orbitsplit.experiment.job.training_period import correct_summary
from orbitsplit.experiment.sweep.heartbeat import is_job_live
from orbitsplit.records.run import Run

COMPLETE_STATES = ("reached", "finished", "target not reached")
_STYLES = {"reached": "good", "finished": "good", "failed": "bad"}


def read_state(run: Run) -> tuple[str, dict[str, Any]]:
    """Return the job's state and its summary, which is empty until the job has ended."""
    is_live = is_job_live(run.path)  # The launcher releases the lock after writing the summary.
    summary = run.summary
    if summary is None:
        return "running" if is_live else "interrupted", {}
    summary = correct_summary(summary, run.path)
    if summary["status"] == "finished" and summary.get("reached_target"):
        return "reached", summary
    return summary["status"].replace("_", " "), summary


def format_state(state: str) -> Cell:
    text = "target reached" if state == "reached" else state
    return Cell(text, style=_STYLES.get(state, "warning"))
