"""Converts between a version as a disk archives it and its files in `versions/`.

Those files never change, so a checkpoint refers to them instead of copying the archive.
"""

import hashlib
from typing import Protocol

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import (
    ManifestEntry,
    VersionInfo,
    compute_digest,
    decode_manifest,
    encode,
)
from orbitsplit.protocol.stored import StoredVersion
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.records.names import format_contribution_id
from orbitsplit.units import to_microseconds, to_seconds

_RELAY_PREFIX = "relay-"


class Files(Protocol):
    def read_file(self, name: str) -> bytes: ...

    def write_file(self, name: str, data: bytes) -> None: ...


class _Contribution(msgspec.Struct):
    id: str
    relay: str
    base_version: int
    weight: int
    payload_digest: str
    clip_count: int


class _Manifest(msgspec.Struct):
    version: int
    digest: str
    parent_digest: str | None
    time_s: float
    contributions: list[_Contribution]


def format_manifest(version: StoredVersion) -> bytes:
    """Return the JSON manifest of `version`, as `versions/` holds it."""
    info = version.info
    contributions = [
        _Contribution(
            format_contribution_id(entry.relay, entry.base_version),
            f"{_RELAY_PREFIX}{entry.relay}",
            entry.base_version,
            entry.weight,
            entry.payload_digest.hex(),
            entry.clip_count,
        )
        for entry in decode_manifest(version.manifest)
    ]
    digest, parent_digest = info.digest.hex(), info.parent_digest.hex() or None
    time_s = to_seconds(info.closed_us)
    manifest = _Manifest(info.number, digest, parent_digest, time_s, contributions)
    return msgspec.json.encode(manifest) + b"\n"


def read_manifest_file(files: Files, number: int) -> StoredVersion:
    """Return version `number` without its file. Raise JobError if its manifest is unreadable."""
    name = _format_file_name(number, ".json")
    try:
        fields = msgspec.json.decode(files.read_file(name), type=_Manifest)
        entries = [
            ManifestEntry(
                int(item.relay.removeprefix(_RELAY_PREFIX)),
                item.base_version,
                item.weight,
                bytes.fromhex(item.payload_digest),
                item.clip_count,
            )
            for item in fields.contributions
        ]
        digest, parent_digest = map(bytes.fromhex, (fields.digest, fields.parent_digest or ""))
        manifest, closed_us = encode(entries), to_microseconds(fields.time_s)
    except (ValueError, OverflowError, msgspec.DecodeError) as error:
        raise JobError(f"{name} is missing or damaged: {error}") from error
    info = VersionInfo(fields.version, digest, parent_digest, compute_digest(manifest), closed_us)
    return StoredVersion(info, b"", manifest)


def read_version_file(files: Files, number: int, digest: bytes) -> bytes:
    name = _format_file_name(number, ".safetensors")
    if compute_digest(file := files.read_file(name)) != digest:
        raise JobError(f"{name} is missing or differs from its digest")
    return file


def extend_manifest_chain(chain: bytes, manifest_file: bytes) -> bytes:
    """Return the digest of all manifests so far. `chain` is that of the earlier ones, or empty."""
    return hashlib.sha256(chain + manifest_file).digest()


def _format_file_name(number: int, suffix: str) -> str:
    return f"{VERSION_DIRECTORY}/{format_version_stem(number)}{suffix}"
