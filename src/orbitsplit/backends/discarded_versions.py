"""Clears a disk that an outdated copy has replaced of the versions that the job has since discarded.

An extension discards its drain outside the simulation, so no satellite can learn of that from another.
"""

import functools
from collections.abc import Iterable
from pathlib import Path

from orbitsplit.backends.host_files import LogFiles
from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import list_satellite_disks, read_chain, read_seen_digests
from orbitsplit.errors import JobError
from orbitsplit.protocol.archive.chain import Chain, list_committed_infos
from orbitsplit.protocol.consensus.record import RECORD_KEY, VersionInfo
from orbitsplit.protocol.stored import (
    format_blob_key,
    format_version_key,
    list_archived_infos,
    parse_blob_keys,
    read_archived_info,
    read_record,
)
from orbitsplit.records.disk_reader import DiskReader, open_disk
from orbitsplit.records.layout import NODE_DIRECTORY
from orbitsplit.simulation.version_files import read_manifest_file


def delete_discarded_versions(
    run_directory: Path, node_names: Iterable[str], latest_number: int | None
) -> None:
    """The satellites `node_names` are down. `latest_number` is the last committed, if it is known."""
    files = LogFiles(run_directory, open_limit=0)

    @functools.cache
    def get_chain() -> Chain:
        return read_chain(run_directory, read_seen_digests(run_directory))

    def is_discarded(info: VersionInfo) -> bool:
        if latest_number is not None and info.number > latest_number:
            return True
        try:
            saved = read_manifest_file(files, info.number).info
        except (JobError, OSError):
            saved = None
        if saved == info:
            return False
        # The chain needs the lists of discarded identities for this, which crashes can erase.
        if saved and saved.digest == info.digest and is_archived(saved):
            return True
        return info in get_chain().displaced_infos  # The saved manifest may be damaged.

    def is_archived(info: VersionInfo) -> bool:
        disks = list_satellite_disks(run_directory)
        return any(read_archived_info(disk, info.number) == info for disk in disks)

    for name in node_names:
        with open_disk(directory := run_directory / NODE_DIRECTORY / name) as disk:
            record = read_record(disk.read)
            infos = list_archived_infos(disk.read, disk.keys)
            infos += list_committed_infos(record) if record else ()
            discarded = set(filter(is_discarded, infos))
            keys = _list_keys(disk, discarded) if discarded else []
        if keys:
            node_disk = NodeDisk(directory)
            node_disk.commit(dict.fromkeys(keys), needs_sync=True)
            node_disk.release_descriptors()


def _list_keys(disk: DiskReader, discarded: set[VersionInfo]) -> list[str]:
    """Return those of the `discarded` versions, of a record that has one, and of the blobs that are left."""
    keys, used_digests = [], set[bytes]()
    for info in list_archived_infos(disk.read, disk.keys):
        if info in discarded:
            keys.append(format_version_key(info.number))
        else:
            used_digests.update((info.digest, info.manifest_digest))
    record = read_record(disk.read)
    if record and discarded.isdisjoint(record.round.versions):
        used_digests.update(record.list_blob_digests())
    elif record:
        keys.append(RECORD_KEY)
    unused_digests = (item for item in parse_blob_keys(disk.keys) if item not in used_digests)
    return [*keys, *map(format_blob_key, unused_digests)]
