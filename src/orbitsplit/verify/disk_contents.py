"""The versions that one satellite's disk can rebuild: their entries, weights and manifests."""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from orbitsplit.records.disk_reader import DiskReader, find_disk_file, open_disk_file
from orbitsplit.verify.manifests import VersionEntry, compute_hex_digest

DIGEST_BYTE_COUNT = 32
Decoded = TypeVar("Decoded")


class _Round(msgspec.Struct, array_like=True):
    versions: list[VersionEntry]
    state_digest: Any = None
    merged_sum_digest: Any = None
    open_sum_digest: Any = None
    open_manifest: bytes = b""  # The later fields are not decoded.


class _Record(msgspec.Struct, array_like=True):
    term: Any
    sequence: int
    members: Any
    old_members: Any
    anchor_region: int
    round: _Round


class DiskContent(NamedTuple):
    numbers: set[int]
    is_damaged: bool
    error: str  # the operating system's, if a read has failed


def read_disk_content(directory: Path, entries: Mapping[int, VersionEntry]) -> DiskContent:
    """Return which of `entries` the disk has in its archive or its record, with intact blobs."""
    with open_disk_file(find_disk_file(directory), bypasses_cache=True) as disk:
        is_intact: dict[bytes, bool] = {}

        def has_blobs(entry: VersionEntry) -> bool:
            for digest in {entry.digest, entry.manifest_digest} - is_intact.keys():
                blob = disk.read(f"blob/{digest.hex()}")
                is_intact[digest] = blob is not None and compute_hex_digest(blob) == digest.hex()
                disk.is_damaged |= blob is not None and not is_intact[digest]
            return is_intact[entry.digest] and is_intact[entry.manifest_digest]

        record = _read_value(disk, "record", _Record)
        recorded = set(record.round.versions if record else ())
        numbers = {
            number
            for number, entry in entries.items()
            if (
                _read_value(disk, f"version/{number:06d}", VersionEntry) == entry
                or entry in recorded
            )
            and has_blobs(entry)
        }
        return DiskContent(numbers, disk.is_damaged, disk.error)


def read_open_round(directory: Path) -> tuple[int, int]:
    """Return the last version in the disk's record, or -1, and the contributions merged since then."""
    with open_disk_file(find_disk_file(directory)) as disk:
        record = _read_value(disk, "record", _Record)
    if not (record and record.round.versions):
        return -1, 0
    manifest = record.round.open_manifest
    return record.round.versions[-1].number, len(
        msgspec.msgpack.decode(manifest) if manifest else ()
    )


def _read_value(disk: DiskReader, key: str, value_type: type[Decoded]) -> Decoded | None:
    """Decode a value that follows its own SHA-256. Return None if it is absent or corrupt."""
    if (stored := disk.read(key)) is None:
        return None
    digest, data = stored[:DIGEST_BYTE_COUNT], stored[DIGEST_BYTE_COUNT:]
    if hashlib.sha256(data).digest() != digest:
        disk.is_damaged = True
        return None
    return msgspec.msgpack.decode(data, type=value_type)
