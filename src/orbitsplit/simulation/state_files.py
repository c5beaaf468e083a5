"""The files of a checkpoint: one for each satellite, relay and sensor group, and the main loop's.

None depends on the placement. A large value is a blob, named by its SHA-256, which all units and
all checkpoints share. So a checkpoint reads and writes only the archived versions that are new.
"""

import contextlib
import zlib
from collections.abc import Mapping
from typing import Any, Protocol

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.messages import SatelliteMessage
from orbitsplit.protocol.stored import parse_blob_keys
from orbitsplit.records.layout import CHECKPOINT_BLOB_DIRECTORY
from orbitsplit.records.packing import pack_words, unpack_words
from orbitsplit.records.shared_blobs import MIN_SHARED_BYTE_COUNT, create_blob, get_file
from orbitsplit.simulation.control import DetachedBody
from orbitsplit.simulation.state_codec import (
    MIN_BLOB_BYTE_COUNT,
    EncodedState,
    decode_state,
    encode_state,
)
from orbitsplit.simulation.storage import Storage

CHECKSUM_BYTE_COUNT = 4
SAMPLE_BYTE_COUNT = 1 << 18
# By key: whether the bytes are the digest of a blob, and not the value itself.
SavedValues = dict[str, tuple[bool, bytes]]


class Files(Protocol):
    def read_file(self, name: str) -> bytes: ...

    def write_file(self, name: str, data: bytes) -> None: ...


class SavedDisk(msgspec.Struct, array_like=True):
    values: SavedValues
    snapshots: dict[int, SavedValues]


class Dependencies(msgspec.Struct, array_like=True):
    """The first fields of a unit's file."""

    blob_digests: list[bytes]
    body_keys: list[DetachedBody]


class SavedUnit(Dependencies):
    state: EncodedState
    disk: SavedDisk | None


def format_blob_name(digest: bytes) -> str:
    return f"{CHECKPOINT_BLOB_DIRECTORY}/{digest.hex()}"


def format_body_name(directory: str, key: DetachedBody) -> str:
    return f"{directory}/body-{key.creator}-{key.created_us}-{key.counter}"


def write_checked(files: Files, name: str, content: object) -> None:
    """Write `content` as MessagePack, after its CRC-32."""
    data = msgspec.msgpack.encode(content)
    files.write_file(name, zlib.crc32(data).to_bytes(CHECKSUM_BYTE_COUNT, "little") + data)


def read_checked(files: Files, name: str, content_type: Any) -> Any:
    data = memoryview(files.read_file(name))
    checksum, payload = data[:CHECKSUM_BYTE_COUNT], data[CHECKSUM_BYTE_COUNT:]
    if not payload or int.from_bytes(checksum, "little") != zlib.crc32(payload):
        raise JobError(f"{name} is missing or fails its CRC-32 check")
    return msgspec.msgpack.decode(payload, type=content_type)


class StateWriter:
    """Writes one process's units of the checkpoint in `directory`."""

    def __init__(
        self,
        files: Files,
        directory: str,
        references: Mapping[str, object],
        stored_digests: set[bytes],
    ) -> None:
        """The blobs of `stored_digests` already exist."""
        self._files = files
        self._directory = directory
        self._references = references
        self._stored_digests = stored_digests
        self._digests: dict[bytes, bytes] = {}  # by content, for values that nodes share
        self._unit_digests: set[bytes] = set()
        self._unit_bodies: dict[DetachedBody, None] = {}
        self.used_digests: set[bytes] = set()

    def write_unit(self, name: str, state: object, disk: SavedDisk | None = None) -> None:
        encoded = encode_state(state, self._references, self)
        unit = SavedUnit(sorted(self._unit_digests), list(self._unit_bodies), encoded, disk)
        write_checked(self._files, f"{self._directory}/{name}", unit)
        self._unit_digests, self._unit_bodies = set(), {}

    def save_disk(self, storage: Storage, node: int) -> SavedDisk:
        """Store the disk's blobs. The next unit must be that of `node`."""
        values: SavedValues = {}
        for key in storage.list_keys(node):
            digests = parse_blob_keys([key])
            if digests and digests[0] in self._stored_digests:
                values[key] = (True, self._use_blob(digests[0]))
            elif (value := storage.read(node, key)) is not None:
                values[key] = self._save_value(value)
        snapshots = {
            period: {key: self._save_value(value) for key, value in snapshot.items()}
            for period, snapshot in storage.read_snapshots(node).items()
        }
        return SavedDisk(values, snapshots)

    def write_blob(self, data: bytes) -> bytes:
        if get_file(data):  # As a key, it would be read in full.
            return self._store_blob(data)
        if (digest := self._digests.get(data)) is None:
            digest = self._digests[data] = self._store_blob(data)
        return self._use_blob(digest)

    def require_body(self, key: DetachedBody) -> None:
        self._unit_bodies[key] = None

    def _save_value(self, value: bytes) -> tuple[bool, bytes]:
        if len(value) < MIN_BLOB_BYTE_COUNT:
            return False, value
        return True, self._store_blob(value)

    def _store_blob(self, data: bytes) -> bytes:
        digest = compute_digest(data)
        if digest not in self._stored_digests and digest not in self.used_digests:
            content = pack_words(data) if _gains_from_packing(data) else data
            self._files.write_file(format_blob_name(digest), content)
        return self._use_blob(digest)

    def _use_blob(self, digest: bytes) -> bytes:
        self._unit_digests.add(digest)
        self.used_digests.add(digest)
        return digest


class StateReader:
    """Reads units of the checkpoint in `directory`."""

    def __init__(self, files: Files, directory: str, references: Mapping[str, object]) -> None:
        self._files = files
        self._directory = directory
        self._references = references
        self._blobs: dict[bytes, bytes] = {}  # so that nodes share a version again

    def read_unit(self, name: str) -> tuple[Any, SavedDisk | None]:
        unit: SavedUnit = read_checked(self._files, f"{self._directory}/{name}", SavedUnit)
        return decode_state(unit.state, self._references, self), unit.disk

    def read_disk_values(self, name: str) -> dict[str, bytes]:
        """Return the content of a node's disk. Unlike its state, any build can read that."""
        unit: SavedUnit = read_checked(self._files, f"{self._directory}/{name}", SavedUnit)
        return self._load_values(unit.disk.values) if unit.disk else {}

    def restore_disk(self, storage: Storage, node: int, disk: SavedDisk) -> None:
        snapshots = {period: self._load_values(saved) for period, saved in disk.snapshots.items()}
        storage.replace_disk(node, self._load_values(disk.values), snapshots)

    def read_blob(self, digest: bytes) -> bytes:
        if digest not in self._blobs:
            self._blobs[digest] = read_blob_file(self._files, digest)
        return self._blobs[digest]

    def read_body(self, key: DetachedBody) -> object:
        return read_checked(self._files, format_body_name(self._directory, key), SatelliteMessage)

    def _load_values(self, saved: SavedValues) -> dict[str, bytes]:
        return {
            key: read_blob_file(self._files, data) if is_blob else data
            for key, (is_blob, data) in saved.items()
        }


def _gains_from_packing(data: bytes) -> bool:
    """Judge by the end of `data`, so that a version, which never gains, is not copied."""
    sample = data[-SAMPLE_BYTE_COUNT:]
    return len(data) >= MIN_SHARED_BYTE_COUNT and len(pack_words(sample)) < len(sample)


def read_blob_file(files: Files, digest: bytes) -> bytes:
    """The file of a large blob may be packed."""
    data = files.read_file(format_blob_name(digest))
    if compute_digest(data) == digest:
        return data
    with contextlib.suppress(ValueError, IndexError, MemoryError):
        if compute_digest(blob := create_blob(unpack_words(data))) == digest:
            return blob
    raise JobError(f"{format_blob_name(digest)} is missing or differs from its digest")
