"""Repairs the manifests in `versions/`, which before format 6 no checksum covers."""

from collections.abc import Iterator, Mapping
from pathlib import Path

from orbitsplit.backends.recovery import list_satellite_disks, read_chain, read_seen_digests
from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import VersionInfo, encode
from orbitsplit.protocol.stored import StoredVersion, list_archived_infos, read_blob, read_record
from orbitsplit.records.disk_reader import open_disk
from orbitsplit.records.events import ReaderAdopted
from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.files import write_atomically
from orbitsplit.records.layout import NODE_DIRECTORY, find_record_root, list_core_directories
from orbitsplit.records.run import Run
from orbitsplit.simulation.cold_start import check_against_history, find_highest_record
from orbitsplit.simulation.version_files import format_manifest


def repair_manifests(run_directory: Path) -> None:
    """Overwrite each manifest that differs from the committed one of the file beside it."""
    run = Run(run_directory)
    stored = {int(path.stem): path.read_bytes() for path in run.list_manifest_paths()}
    if not stored:
        return
    is_central = run.settings["training"].get("scheme") == "central"
    for version in _derive_central_versions(run) if is_central else _find_replacements(run, stored):
        path, content = run.get_version_path(version.info.number), format_manifest(version)
        is_damaged = stored.get(version.info.number, content) != content
        if is_damaged and hash_if_readable(path) == version.info.digest.hex():
            write_atomically(path.with_suffix(".json"), content, sync=True)


def _derive_central_versions(run: Run) -> Iterator[StoredVersion]:
    """Yield them without their files. With no contribution, the reader's log has every field."""
    rows = run.read_adoptions()
    digests = {-1: b""} | {number: row.digest for number, row in rows.items()}
    for number, row in rows.items():
        if number - 1 in digests:
            info = VersionInfo(number, row.digest, digests[number - 1], b"", row.time_us)
            yield StoredVersion(info, b"", encode([]))


def _find_replacements(run: Run, stored: Mapping[int, bytes]) -> list[StoredVersion]:
    """Return, without their files, the committed versions whose `stored` manifest no disk has."""
    root = find_record_root(run.path, NODE_DIRECTORY)
    manifests = _read_manifests(root)
    numbers = {info.number for info in manifests} & stored.keys()
    numbers -= {
        info.number
        for info, manifest in manifests.items()
        if stored.get(info.number) == format_manifest(StoredVersion(info, b"", manifest))
    }
    if not (numbers and _has_current_disks(root, run.read_adoptions())):
        return []
    return [
        StoredVersion(item.info, b"", manifests[item.info])
        for item in read_chain(root, read_seen_digests(run.path)).versions
        if item and item.is_committed and item.info in manifests and item.info.number in numbers
    ]


def _read_manifests(root: Path) -> dict[VersionInfo, bytes]:
    """Return the encoded manifest of each version that a disk has in its record or its archive."""
    manifests = {}
    for directory in list_core_directories(root):
        with open_disk(directory) as disk:
            record = read_record(disk.read)
            infos = (
                *(record.round.versions if record else ()),
                *list_archived_infos(disk.read, disk.keys),
            )
            for info in infos:
                if manifest := read_blob(disk.read, info.manifest_digest):
                    manifests[info] = manifest
    return manifests


def _has_current_disks(root: Path, adoptions: Mapping[int, ReaderAdopted]) -> bool:
    """Outdated disks can hold a discarded drain, whose versions have other manifests."""
    if (write := find_highest_record(list_satellite_disks(root))) is None:
        return False
    try:
        check_against_history(write.record, adoptions.values())
    except JobError:
        return False
    return True
