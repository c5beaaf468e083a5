"""One offline HTML page, and each figure as PDF, PNG and CSV, for a job or a sweep."""

import os
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.output_directory import SWEEP_FILE_NAME
from orbitsplit.experiment.report.charts import use_report_style
from orbitsplit.experiment.report.job_page import build_job_page
from orbitsplit.experiment.report.page import write_page
from orbitsplit.experiment.report.sweep_page import build_sweep_page
from orbitsplit.experiment.report.verdicts import Verdict, obtain_verdict
from orbitsplit.records.run import load_run

__all__ = ["write_report"]


def write_report(
    path: str | os.PathLike[str], verdicts: Mapping[str, Verdict] | None = None
) -> Path:
    """Write `report.html` and `figures/` into the run or sweep at `path`, and return the former.

    `verdicts` maps the name of a run directory to its `Verdict.to_dict()`. A run that is in
    neither `verdicts` nor has a `verdict.json` is verified here.
    """
    directory = Path(os.path.abspath(path))
    verdicts = verdicts or {}
    try:
        with use_report_style():
            if (directory / SWEEP_FILE_NAME).is_file():
                page = build_sweep_page(directory, verdicts)
            else:
                run = load_run(directory)
                page = build_job_page(
                    run, verdicts.get(directory.name) or obtain_verdict(directory)
                )
        return write_page(page, directory)
    except OSError as error:
        raise InputError(f"cannot write the report of {directory}: {error}") from error
