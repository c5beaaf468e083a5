"""The state of a live, interrupted or ended run or sweep, read from its directory."""

import os
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.output_directory import (
    is_locked,
    read_json,
)
from orbitsplit.records.layout import INPUTS_FILE, JOB_DIRECTORY, SWEEP_FILE
from orbitsplit.records.run import Run, load_run

EMPTY_STATUS: dict[str, Any] = {
    "state": "starting",
    "time_s": 0.0,
    "version": None,
    "macro_recall": None,
    "evaluated_version": None,
    "aggregator": None,
    "replicas": [],
    "waiting_for": None,
    "processes": [],
}


def read_status(path: str | os.PathLike[str]) -> dict[str, Any]:
    """Return what `orbitsplit status --json` prints. A sweep's status has one entry per job."""
    directory = Path(path)
    if (directory / SWEEP_FILE).is_file():
        return _read_sweep_status(directory)
    if not (directory / INPUTS_FILE).is_file() and not is_locked(directory):
        if not directory.is_dir():
            raise InputError(f"{directory} is not a directory")
        load_run(directory)
    return _read_run_status(directory)


def _read_run_status(directory: Path) -> dict[str, Any]:
    # The lock is released after the summary is written, so it must be read before the summary.
    is_live = is_locked(directory)
    run = Run(directory)
    summary = run.summary
    status = EMPTY_STATUS | (run.status or {})
    if summary is not None:
        return status | {
            "state": summary["status"],
            "reason": summary.get("reason"),
            "processes": [],
        }
    if not is_live:
        return status | {"state": "interrupted", "processes": []}
    return status


def _read_sweep_status(directory: Path) -> dict[str, Any]:
    is_live = is_locked(directory)
    jobs = {
        name: _read_run_status(directory / JOB_DIRECTORY / name)
        if (directory / JOB_DIRECTORY / name).is_dir()
        else EMPTY_STATUS | {"state": "pending"}
        for name in read_json(directory / SWEEP_FILE, dict[str, Any])["jobs"]
    }
    if is_live:
        state = "running"
    elif any(job["state"] in ("pending", "interrupted") for job in jobs.values()):
        state = "interrupted"
    else:
        state = "finished"
    return {"state": state, "jobs": jobs}
