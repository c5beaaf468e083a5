"""Continues an earlier format's job of which the launcher has only a worker's checkpoint."""

from pathlib import Path

from orbitsplit.backends.recovery import extract_checkpoint_disks, list_satellite_disks
from orbitsplit.errors import InputError, JobError, RestartError
from orbitsplit.experiment.job.continuation.received_records import accept_staged_records
from orbitsplit.records.layout import STAGING_DIRECTORY, UNPACKED_COPY_FILE
from orbitsplit.records.ownership import list_entries, remove_entries
from orbitsplit.simulation.cold_start import find_highest_record


def install_copied_disks(run_directory: Path) -> bool:
    """Make the staged copy the job's records, with the disks in its checkpoint.

    Return False, with the job unchanged, if those have no record or the job's own have more versions.
    """
    staging = run_directory / STAGING_DIRECTORY
    try:
        extract_checkpoint_disks(staging, staging)
        if find_highest_record(list_satellite_disks(staging)) is None:
            return False
        remove_entries(staging, [UNPACKED_COPY_FILE, *list_entries(staging).foreign])
        accept_staged_records(run_directory)
    except (InputError, JobError, RestartError):
        return False
    return True
