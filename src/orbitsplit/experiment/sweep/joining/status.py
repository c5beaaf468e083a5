"""The state of a sweep that joined commands share."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from orbitsplit.experiment.store import DirectoryStore, ObjectNotFoundError
from orbitsplit.experiment.sweep.joining.generation import read_generation
from orbitsplit.experiment.sweep.joining.results import RESULT_NAME, get_epoch_directory
from orbitsplit.experiment.sweep.joining.shared_directory import COMMAND_DIRECTORY
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE
from orbitsplit.experiment.sweep.log.status import LogStatus
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.experiment.sweep.replacement import is_being_replaced
from orbitsplit.records.layout import JOB_DIRECTORY, LEASE_DIRECTORY, PROGRESS_DIRECTORY
from orbitsplit.records.run import Run

Status = dict[str, Any]


def read_joined_status(
    directory: Path, read_complete_job: Callable[[Path, Mapping[str, str]], Status | None]
) -> Status | None:
    """Return None unless joined commands were the last to use the directory.

    `read_complete_job` gets a job's directory and inputs, and returns None if the job is not complete.
    """
    (log := SweepLog(DirectoryStore(directory / LEASE_DIRECTORY))).read_entries()
    try:  # It precedes sweep.json, which waits for the checks of the jobs.
        generation = read_generation(log.store, log.state.generation_id)
    except ObjectNotFoundError:
        return None
    status, jobs = LogStatus(log, "command"), {}
    for name, record in generation.jobs.items():
        job, path = status.describe_job(name), directory / JOB_DIRECTORY / name
        result = log.state.get_result(name)
        if job and (lease := log.state.leases.get(name)):
            job["progress_directory"] = (
                f"{COMMAND_DIRECTORY}/{lease.worker_id}/{PROGRESS_DIRECTORY}/{name}"
            )
        elif job and result and not result.failure:
            is_staged = (get_epoch_directory(directory, result) / RESULT_NAME).exists()
            if status.is_live() and (is_staged or is_being_replaced(directory, name)):
                job = job | {"state": "publishing"}
            else:  # The user may have deleted it.
                job = (Run(path).status or {}) | job | {"processes": []} if path.exists() else None
        jobs[name] = job or read_complete_job(path, record.inputs) or status.describe_wait(name)
    # A later command may have done nothing.
    last = max(log.state.results.values(), key=lambda result: result.epoch, default=None)
    is_reported = last is None or last.job_name == REPORT_LEASE
    is_open = any(job["state"] in ("pending", "interrupted") for job in jobs.values())
    state = "finished" if is_reported and not is_open else "interrupted"
    state = "running" if status.is_live() else state
    return {"state": state, "jobs": jobs, "commands": status.describe_workers()}
