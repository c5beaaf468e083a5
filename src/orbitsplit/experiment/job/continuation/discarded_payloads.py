"""Finds the files in `payloads/` that only the history which a rewind discards has produced."""

from pathlib import Path
from typing import NamedTuple

from orbitsplit.experiment.job.continuation.mixed_records import read_intact_rows
from orbitsplit.records import layout
from orbitsplit.records.checksums import read_checksums, write_checksums, write_record
from orbitsplit.records.events import ContributionSent, TrainingComputed
from orbitsplit.records.names import format_contribution_id
from orbitsplit.records.ownership import list_entries

_ID_PREFIX = f"{layout.PAYLOAD_DIRECTORY}/relay-"


class LoggedPayload(NamedTuple):
    """The paths of a payload's two files in the run directory."""

    name: str  # by its digest
    id_name: str  # by its contribution's id, which a restarted relay's later payload shares


def unlist_discarded_payloads(run_directory: Path) -> list[str]:
    """Remove the lines of those files from the checksums, and return their paths.

    The replay has caught up, and its logs are written. A relay logs each result before the job saves
    its payload, so the new logs name every payload that stays.
    """
    stored_names = set(list_entries(run_directory, layout.PAYLOAD_DIRECTORY).own)
    if not stored_names:
        return []
    kept = read_logged_payloads(run_directory)
    former_names = {
        item.name for item in read_logged_payloads(run_directory / layout.BACKUP_DIRECTORY)
    }
    names = {
        name
        for name in stored_names.difference(*kept)
        if name.startswith((_ID_PREFIX, layout.PAYLOAD_DIGEST_DIRECTORY))
    }
    # A defective result's row has another digest than its file, so any unlogged file may be its.
    if any(item.name not in stored_names for item in kept):
        names = {name for name in names if name in former_names or name.startswith(_ID_PREFIX)}
    checksums = read_checksums(run_directory)
    discarded_digests = {checksums[name] for name in names & former_names & checksums.keys()}
    for name, id_name in kept:  # The drain can have merged a later payload of that id.
        if checksums.get(id_name) in discarded_digests and name in stored_names:
            write_record(run_directory, id_name, (run_directory / name).read_bytes())
            checksums = read_checksums(run_directory)
    if names & checksums.keys():
        write_checksums(
            run_directory, {name: checksums[name] for name in checksums if name not in names}
        )
    return sorted(names)


def read_logged_payloads(root: Path) -> list[LoggedPayload]:
    """Return those in the relays' logs under `root`, each relay's in the order written."""
    return [
        LoggedPayload(
            f"{layout.PAYLOAD_DIGEST_DIRECTORY}/{row.payload_digest.hex()}.safetensors",
            f"{layout.PAYLOAD_DIRECTORY}/{format_contribution_id(row.relay, row.base_version)}.safetensors",
        )
        for row in read_intact_rows(sorted(root.glob(layout.RELAY_LOG_PATTERN)))
        if isinstance(row, TrainingComputed | ContributionSent) and row.payload_digest
    ]
