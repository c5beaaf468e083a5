"""The manifests in `versions/`, and the small header of each that stays in memory."""

import hashlib
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from orbitsplit.records import partial_versions
from orbitsplit.records.files import read_file
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.units import to_microseconds
from orbitsplit.verify.links import IntArray

_MAX_NUMBER = 2**62  # A damaged manifest can have any integer.


class ManifestEntry(msgspec.Struct, gc=False):
    id: str
    relay: str | int
    base_version: int
    weight: int
    payload_digest: str
    clip_count: int

    def parse_relay(self) -> int | None:
        digits = str(self.relay).removeprefix("relay-")
        return int(digits) if digits.isdecimal() else None

    def parse_id_version(self) -> int:
        """Return the base version in `id`, under which a relay has logged the contribution."""
        digits = self.id.rpartition(".v")[2]
        return int(digits) if digits.isdecimal() else 0


class Manifest(msgspec.Struct):
    version: int
    digest: str
    parent_digest: str | None
    time_s: float
    contributions: list[ManifestEntry]


class VersionEntry(msgspec.Struct, array_like=True, frozen=True):
    """How a disk names a version."""

    number: int
    digest: bytes
    parent_digest: bytes
    manifest_digest: bytes
    closed_us: int


class ManifestHeader(NamedTuple):
    path: Path
    version: int
    digest: str
    parent_digest: str | None
    time_s: float
    relays: IntArray  # of the entries; -1 for an invalid name
    base_versions: IntArray
    id_versions: tuple[int, ...]  # the distinct values of `parse_id_version`
    disk_entry: VersionEntry | None  # None if no disk could encode it
    manifest_file_digest: str
    version_file_digest: str | None  # None if that file is absent

    def has_files_of(self, other: "ManifestHeader | None") -> bool:
        """Return whether `other` was read from files with the same content."""
        digests = self.manifest_file_digest, self.version_file_digest
        return other is not None and digests == (
            other.manifest_file_digest,
            other.version_file_digest,
        )

    def read_manifest(self) -> Manifest:
        return _DECODER.decode(read_file(self.path))


_DECODER = msgspec.json.Decoder(Manifest)


def read_header(path: Path) -> ManifestHeader | str:
    """Return the header of the manifest at `path`, or why it is invalid."""
    try:
        manifest = _DECODER.decode(data := read_file(path))
    except msgspec.DecodeError as error:
        return f"{VERSION_DIRECTORY}/{path.name} is invalid: {error}"
    try:
        file_digest = compute_hex_digest(read_file(path.with_suffix(".safetensors")))
    except FileNotFoundError:
        file_digest = None
    entries = manifest.contributions
    relays = [entry.parse_relay() for entry in entries]
    return ManifestHeader(
        path,
        manifest.version,
        manifest.digest,
        manifest.parent_digest,
        manifest.time_s,
        _create_column([-1 if relay is None else relay for relay in relays]),
        _create_column([entry.base_version for entry in entries]),
        tuple({entry.parse_id_version() for entry in entries}),
        _create_disk_entry(manifest, relays),
        compute_hex_digest(data),
        file_digest,
    )


def compute_hex_digest(data: bytes) -> str:
    return partial_versions.hash_blob(data).hex()


def _create_column(values: list[int]) -> IntArray:
    return np.array(values, object).clip(-_MAX_NUMBER, _MAX_NUMBER).astype(np.int64)


def _create_disk_entry(manifest: Manifest, relays: list[int | None]) -> VersionEntry | None:
    try:
        rows = [
            (
                relay,
                item.base_version,
                item.weight,
                bytes.fromhex(item.payload_digest),
                item.clip_count,
            )
            for relay, item in zip(relays, manifest.contributions, strict=True)
        ]
        return VersionEntry(
            manifest.version,
            bytes.fromhex(manifest.digest),
            bytes.fromhex(manifest.parent_digest or ""),
            hashlib.sha256(msgspec.msgpack.encode(rows)).digest(),
            to_microseconds(manifest.time_s),
        )
    except (ValueError, OverflowError):
        return None
