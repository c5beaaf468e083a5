"""One offline HTML page, and each figure as PDF, PNG and CSV, for a job or a sweep."""

import contextlib
import os
from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.charts import SavedChart, use_report_style
from orbitsplit.experiment.analysis.report.job_page import build_job_page
from orbitsplit.experiment.analysis.report.page import write_page
from orbitsplit.experiment.analysis.report.sweep_jobs import load_jobs
from orbitsplit.experiment.analysis.report.sweep_page import build_sweep_page, save_sweep_charts
from orbitsplit.experiment.analysis.report.verdicts import obtain_verdict, read_verdict
from orbitsplit.experiment.job.copied_records import open_records
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.records.files import write_atomically
from orbitsplit.records.formats import check_directory_format
from orbitsplit.records.generation import Generation, read_consistently
from orbitsplit.records.layout import FIGURE_DIRECTORY, MEASURES_FILE, SWEEP_FILE
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.run import load_run
from orbitsplit.records.snapshot import RunSnapshot

__all__ = ["save_sweep_figures", "write_report"]


def save_sweep_figures(directory: Path, figure_list_path: Path) -> None:
    """Write `figures/`, which needs no verdict, and what `write_report` needs to know of them."""
    with use_report_style():
        charts = save_sweep_charts(load_jobs(directory), directory)
    figure_list_path.write_bytes(msgspec.json.encode(charts))


def write_report(
    path: str | os.PathLike[str],
    *,
    has_current_verdicts: bool = False,
    figure_list_path: Path | None = None,
    draft_directory: Path | None = None,
) -> Path:
    """Write `report.html` and `figures/` into the run or sweep at `path`, and return the former.

    A run without a current `verdict.json` is verified here. With `has_current_verdicts`, the caller
    has just checked that of the run or of every job, so no record is hashed again. With
    `figure_list_path`, it has just called `save_sweep_figures`. A sweep's files go to any
    `draft_directory` instead, with the same relative paths.
    """
    directory = Path(os.path.abspath(path))
    check_directory_format(directory)
    try:
        with use_report_style():
            if not (directory / SWEEP_FILE).is_file():
                with contextlib.suppress(FileNotFoundError):  # A resume deletes temporary files.
                    return _write_job_report(directory, has_current_verdicts)
                return _write_job_report(directory, False)
            charts = read_json(figure_list_path, list[SavedChart]) if figure_list_path else None
            output = draft_directory or directory
            page = build_sweep_page(directory, has_current_verdicts, charts, output)
            return write_page(page, output)
    except OSError as error:
        raise InputError(f"cannot write the report of {directory}: {error}") from error


def _write_job_report(directory: Path, has_current_verdict: bool) -> Path:
    def write_files(_: Generation) -> Path:
        with open_records(directory) as source:
            run = RunSnapshot(load_run(source).path)
            is_current = has_current_verdict and source == directory
            page = build_job_page(run, read_verdict(source) if is_current else obtain_verdict(run))
            if source != directory:
                for name in (MEASURES_FILE, *list_entries(source, FIGURE_DIRECTORY).own):
                    (directory / name).parent.mkdir(exist_ok=True)
                    write_atomically(directory / name, (source / name).read_bytes())
        return write_page(page, directory)

    return read_consistently(directory, write_files)
