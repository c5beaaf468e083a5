"""Decides which of a store's checkpoints belong to a job, and continues the job from the furthest."""

import hashlib
import json
from functools import partial
from pathlib import Path

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import InputError, is_caused_by_storage
from orbitsplit.experiment.job.continuation.decision import (
    Continuation,
    Refusal,
    Request,
    decide_continuation,
)
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.job.saved_verdict import read_intact_verdict
from orbitsplit.experiment.job.transfer import Epoch, find_last_checkpoint_key, restore_checkpoint
from orbitsplit.experiment.store import Store
from orbitsplit.experiment.sweep.job_reuse import compute_job_digest
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records import layout
from orbitsplit.records.record_reader import embed_checksum
from orbitsplit.scenario import format_scenario
from orbitsplit.user_code.comparison import read_stored_files


def create_epoch(job: ScheduledJob, number: int) -> Epoch:
    """A package may gain a module that the job never imports, so `can_continue_from` compares those."""
    inputs = {key: value for key, value in job.inputs.items() if "factory:" not in key}
    return Epoch(job.name, number, f"{compute_job_digest(inputs)}-{SOURCE_DIGEST}")


def adopt_checkpoint(store: Store, job: ScheduledJob, first_epoch: int, epoch: int) -> str | None:
    """Return the key of the checkpoint that `job.directory` now has. The caller must load the job again."""
    if find_last_checkpoint_key(store, job.name, first_epoch) is None:
        return None
    apply_continuation(job.continuation, job.directory, job.scenario, job.inputs)
    accepts = partial(can_continue_from, job)
    return restore_checkpoint(store, create_epoch(job, epoch), job.directory, first_epoch, accepts)


def can_continue_from(job: ScheduledJob, directory: Path) -> bool:
    """Return whether the checkpoint in `directory` has the job's settings and files."""
    return decide_stored_continuation(job, directory) == Continuation("resume")


def decide_stored_continuation(job: ScheduledJob, directory: Path) -> Continuation | Refusal | None:
    """Return how `job` would continue from the records in `directory`, or None if they are damaged."""
    try:
        inputs = read_json(directory / layout.INPUTS_FILE, dict[str, str])
        files = read_stored_files(directory, inputs)
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        return None
    differences = (
        next(files.list_differences(job.snapshot.get_current()), "") if job.snapshot else ""
    )
    request = Request(job.inputs, is_in_sweep=True, file_differences=differences)
    return decide_continuation(read_stored_job(directory), request)


def find_setting_defect(job: ScheduledJob, directory: Path) -> str | None:
    """Compare the files that this command has written for `job` with what it has in memory."""
    if job.continuation.action == "keep":
        return None
    expected = {
        layout.SCENARIO_FILE: format_scenario(job.scenario).encode(),
        layout.INPUTS_FILE: json.dumps(job.inputs, indent=2).encode() + b"\n",
    }
    for name, content in expected.items():
        if not (
            (directory / name).is_file()
            and (directory / name).read_bytes() == embed_checksum(content)
        ):
            return f"lacks an intact {name}"
    return None


def hash_verdict(directory: Path) -> str:
    """Return a SHA-256 of the job's intact verdict and of this build, or "" without such a verdict."""
    verdict = read_intact_verdict(directory)
    return hashlib.sha256(f"{SOURCE_DIGEST}{verdict}".encode()).hexdigest() if verdict else ""
