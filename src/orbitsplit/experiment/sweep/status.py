"""The state of a live, interrupted or ended run or sweep, read from its directory."""

import contextlib
import os
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.decision import (
    Refusal,
    Request,
    decide_continuation,
    is_rerun_required,
)
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.inputs import format_differences
from orbitsplit.experiment.job.output_directory import is_locked, read_json
from orbitsplit.experiment.store import open_store
from orbitsplit.experiment.store.interface import MARKER_KEY
from orbitsplit.experiment.sweep.heartbeat import (
    Heartbeat,
    find_job_heartbeat,
    is_job_live,
    list_job_machines,
    read_heartbeat,
)
from orbitsplit.records.formats import check_directory_format
from orbitsplit.records.layout import INPUTS_FILE, JOB_DIRECTORY, LEASE_DIRECTORY, SWEEP_FILE
from orbitsplit.records.run import COMPLETE_STATUSES, Run, load_run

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
    "machines": [],
}


def read_status(
    path: str | os.PathLike[str], *, instance_credentials: bool = False
) -> dict[str, Any]:
    """Return what `orbitsplit status --json` prints. A sweep's status has one entry per job.

    `path` is the directory of a run or a sweep, or the URL of a store.
    """
    directory = Path(path)
    if "://" in os.fspath(path) or os.path.isfile(directory / MARKER_KEY):
        from orbitsplit.experiment.sweep.submission.status import (
            read_store_status,  # It imports NumPy.
        )

        return _fill_job_statuses(
            read_store_status(open_store(os.fspath(path), instance_credentials))
        )
    check_directory_format(directory)
    if (directory / LEASE_DIRECTORY).is_dir() and (status := _read_joined_sweep_status(directory)):
        return status
    if (directory / SWEEP_FILE).is_file():
        return _read_sweep_status(directory) | _describe_launcher(read_heartbeat(directory))
    if not (directory / INPUTS_FILE).is_file() and not is_locked(directory):
        if not directory.is_dir():
            raise InputError(f"{directory} is not a directory")
        load_run(directory)
    return _read_run_status(directory) | _describe_launcher(find_job_heartbeat(directory))


def describe_pending_job(status: Mapping[str, Any]) -> str:
    """Return what a pending job of the run or sweep with `status` waits for, if it names nothing."""
    if launcher := status.get("launcher"):
        return str(launcher["waiting_for"] or "free cores and memory")
    return "the sweep's start" if status["state"] == "running" else "a command; none is running"


def is_job_pending(directory: Path, inputs: Mapping[str, str]) -> bool:
    """Return whether a sweep has yet to apply `inputs`, from its sweep.json, to the job.

    A job's directory changes only at its turn, and has the results of former settings until then.
    """
    if not directory.is_dir():
        return True
    with contextlib.suppress(InputError):  # The caller reports a damaged job.
        summary = Run(directory).summary
        # The machine that has run it may have other paths to the same files.
        is_current = not format_differences(
            read_json(directory / INPUTS_FILE, dict[str, str]), inputs
        )
        if is_job_live(directory) or (is_current and not is_rerun_required(summary or {})):
            return False
        request = Request(inputs, is_in_sweep=True, has_cluster=True)
        decision = decide_continuation(read_stored_job(directory), request)
        if not isinstance(decision, Refusal):
            return decision.action != "keep" and (summary is not None or decision.action == "start")
    return False


def _describe_launcher(heartbeat: Heartbeat | None) -> dict[str, Any]:
    if heartbeat is None:
        return {}
    launcher = {
        "host": heartbeat.host,
        "pid": heartbeat.pid,
        "heartbeat_age_s": round(max(time.time() - heartbeat.unix_time_s, 0), 1),
        "waiting_for": heartbeat.activity.waiting_for,
        "lost_workers": heartbeat.activity.lost_workers,
    }
    return {"launcher": launcher}


def _read_run_status(directory: Path) -> dict[str, Any]:
    # The lock is released after the summary is written, so it must be read before the summary.
    is_live = is_job_live(directory)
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
    heartbeat = find_job_heartbeat(directory)
    machines = list_job_machines(directory, heartbeat)
    if heartbeat and heartbeat.activity.lost_workers and not machines:  # between two attempts
        return status | {"state": "pending", "processes": []}
    if status["state"] in (*COMPLETE_STATUSES, "failed"):  # as before an extension or a retry
        status["state"] = "running"
    return status | {"machines": machines}


def _read_joined_sweep_status(directory: Path) -> dict[str, Any] | None:
    from orbitsplit.experiment.sweep.joining.status import read_joined_status  # It imports NumPy.

    def read_complete_job(path: Path, inputs: Mapping[str, str]) -> dict[str, Any] | None:
        status = None if is_job_pending(path, inputs) else _read_run_status(path)
        return status if status and status["state"] in COMPLETE_STATUSES else None

    status = read_joined_status(directory, read_complete_job)
    return status and _fill_job_statuses(status)


def _fill_job_statuses(status: dict[str, Any]) -> dict[str, Any]:
    return status | {"jobs": {name: EMPTY_STATUS | job for name, job in status["jobs"].items()}}


def _has_open_job(jobs: Mapping[str, dict[str, Any]]) -> bool:
    return any(job["state"] in ("pending", "interrupted") for job in jobs.values())


def _read_sweep_status(directory: Path) -> dict[str, Any]:
    is_live = bool(heartbeat := read_heartbeat(directory)) or is_locked(directory)
    jobs = {
        name: EMPTY_STATUS | {"state": "pending"}
        if is_job_pending(directory / JOB_DIRECTORY / name, entry["inputs"])
        else _read_run_status(directory / JOB_DIRECTORY / name)
        for name, entry in read_json(directory / SWEEP_FILE, dict[str, Any])["jobs"].items()
    }
    if is_live:
        state = "running"
        for job in jobs.values():
            if job["state"] == "interrupted":  # This launcher will continue it.
                job |= {"state": "pending", "waiting_for": None}
        for name, status in heartbeat.activity.job_statuses.items() if heartbeat else ():
            jobs[name] = EMPTY_STATUS | status
    elif _has_open_job(jobs):
        state = "interrupted"
    else:
        state = "finished"
    return {"state": state, "jobs": jobs}
