"""One offline HTML page, and each figure as PDF, PNG and CSV, for a job or a sweep."""

import os
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.report.charts import use_report_style
from orbitsplit.experiment.report.job_page import build_job_page
from orbitsplit.experiment.report.page import write_page
from orbitsplit.experiment.report.sweep_page import build_sweep_page
from orbitsplit.experiment.report.verdicts import obtain_verdict
from orbitsplit.records.layout import SWEEP_FILE
from orbitsplit.records.run import load_run

__all__ = ["write_report"]


def write_report(path: str | os.PathLike[str], *, has_current_verdicts: bool = False) -> Path:
    """Write `report.html` and `figures/` into the run or sweep at `path`, and return the former.

    A run without a current `verdict.json` is verified here. With `has_current_verdicts`, the caller
    has just checked that of every job of the sweep, so their records are not read again.
    """
    directory = Path(os.path.abspath(path))
    try:
        with use_report_style():
            if (directory / SWEEP_FILE).is_file():
                page = build_sweep_page(directory, has_current_verdicts)
            else:
                page = build_job_page(load_run(directory), obtain_verdict(directory))
        return write_page(page, directory)
    except OSError as error:
        raise InputError(f"cannot write the report of {directory}: {error}") from error
