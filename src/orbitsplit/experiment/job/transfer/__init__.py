"""Moves a job's checkpoints, artifacts and result between a directory and a store.

The functions keep no state and take picklable arguments, so any process can run them. Each can be
repeated after any error. Only one call at a time may use a job's directory or staging directory.
"""

from orbitsplit.experiment.job.transfer.artifacts import collect_artifacts, upload_artifacts
from orbitsplit.experiment.job.transfer.checkpoint_restore import (
    restore_checkpoint,
    stage_checkpoint,
)
from orbitsplit.experiment.job.transfer.checkpoint_upload import upload_checkpoint
from orbitsplit.experiment.job.transfer.deletion import delete_job_objects
from orbitsplit.experiment.job.transfer.keys import (
    Epoch,
    find_last_checkpoint_key,
    format_result_key,
    get_checkpoint_name,
)
from orbitsplit.experiment.job.transfer.pool import TransferPool
from orbitsplit.experiment.job.transfer.result_staging import stage_local_result, stage_result
from orbitsplit.experiment.job.transfer.result_upload import (
    ResultDefectError,
    list_defects,
    upload_result,
    upload_stored_job,
)

__all__ = [
    "Epoch",
    "ResultDefectError",
    "TransferPool",
    "collect_artifacts",
    "delete_job_objects",
    "find_last_checkpoint_key",
    "format_result_key",
    "get_checkpoint_name",
    "list_defects",
    "restore_checkpoint",
    "stage_checkpoint",
    "stage_local_result",
    "stage_result",
    "upload_artifacts",
    "upload_checkpoint",
    "upload_result",
    "upload_stored_job",
]
