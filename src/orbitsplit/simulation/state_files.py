"""The files of a checkpoint. Each satellite, relay and sensor group is a unit, as is the main loop.

No unit depends on the placement. Those of one process share a file, which has the first one's name,
and the file `index` finds the others. A large value is a blob, named by its SHA-256, which all units and
all checkpoints share. A disk's archive is only listed, because `versions/` has the same bytes.
"""

import contextlib
import zlib
from collections.abc import Iterator, Mapping
from functools import cached_property, partial
from typing import Any

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import VersionInfo, compute_digest
from orbitsplit.protocol.messages import SatelliteMessage
from orbitsplit.protocol.stored import (
    Reader,
    encode_archived_version,
    format_blob_key,
    format_version_key,
    parse_blob_keys,
    parse_version_keys,
    read_archived_info,
)
from orbitsplit.records.layout import CHECKPOINT_BLOB_DIRECTORY
from orbitsplit.records.packing import pack_words, unpack_words
from orbitsplit.records.shared_blobs import MIN_SHARED_BYTE_COUNT, create_blob, get_file
from orbitsplit.simulation.control import DetachedBody, NodeRanges, pack_nodes, unpack_nodes
from orbitsplit.simulation.state_codec import (
    MIN_BLOB_BYTE_COUNT,
    EncodedState,
    decode_state,
    encode_state,
)
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.version_files import Files, read_manifest_file, read_version_file

CHECKSUM_BYTE_COUNT = 4
SAMPLE_BYTE_COUNT = 1 << 18
COMPRESSION_LEVEL = 1
MAX_FILE_UNIT_COUNT = 64
INDEX_NAME = "index"
ZLIB_FIRST_BYTE = 0x78  # In MessagePack, it would be the integer 120.
# By key: whether the bytes are the digest of a blob, and not the value itself.
SavedValues = dict[str, tuple[bool, bytes]]


class ArchiveCatalog:
    """The versions that a process has found to be equal in an archive and in `versions/`."""

    def __init__(self) -> None:
        self._blob_keys: dict[int, tuple[str, str]] = {}  # by number

    def add_version(self, info: VersionInfo) -> None:
        self._blob_keys[info.number] = (
            format_blob_key(info.digest),
            format_blob_key(info.manifest_digest),
        )

    def take_versions(self, files: Files, read: Reader, keys: set[str]) -> NodeRanges:
        """Remove the keys of such versions from a disk's `keys`, and return their numbers."""
        numbers = parse_version_keys(keys)
        for number in set(numbers) - self._blob_keys.keys():
            with contextlib.suppress(JobError):  # It is not published yet.
                if (info := read_manifest_file(files, number).info) == read_archived_info(
                    read, number
                ):
                    self.add_version(info)
        known = self._blob_keys
        numbers = [item for item in numbers if item in known and keys.issuperset(known[item])]
        keys.difference_update(map(format_version_key, numbers), *map(known.__getitem__, numbers))
        return pack_nodes(numbers)


class SavedDisk(msgspec.Struct, array_like=True):
    values: SavedValues
    snapshots: dict[int, SavedValues]
    # The ranges of the archived versions that those omit. Formats 3 and 4 have none.
    versions: NodeRanges = []
    snapshot_versions: dict[int, NodeRanges] = {}


class UnitFile(msgspec.Struct, array_like=True):
    blob_digests: list[bytes]  # of all its units, as are the bodies
    body_keys: list[DetachedBody]
    state: msgspec.Raw  # the first unit's `EncodedState`
    disk: msgspec.Raw  # and its `SavedDisk`, or nil
    others: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # by name
    log_ends: dict[str, int] = {}  # in one file of each host, from `Storage.get_log_ends`


_decode_state = msgspec.msgpack.Decoder(EncodedState).decode
_decode_disk = msgspec.msgpack.Decoder(SavedDisk | None).decode


def format_blob_name(digest: bytes) -> str:
    return f"{CHECKPOINT_BLOB_DIRECTORY}/{digest.hex()}"


def format_body_name(directory: str, key: DetachedBody) -> str:
    return f"{directory}/body-{key.creator}-{key.created_us}-{key.counter}"


def encode_checked(content: object, is_compressed: bool = True) -> bytes:
    """Return a CRC-32, and then `content` as MessagePack, in a zlib stream if it `is_compressed`."""
    data = msgspec.msgpack.encode(content)
    data = zlib.compress(data, COMPRESSION_LEVEL) if is_compressed else data
    return zlib.crc32(data).to_bytes(CHECKSUM_BYTE_COUNT, "little") + data


def has_valid_checksum(file: bytes) -> bool:
    checksum, payload = file[:CHECKSUM_BYTE_COUNT], memoryview(file)[CHECKSUM_BYTE_COUNT:]
    return bool(payload) and int.from_bytes(checksum, "little") == zlib.crc32(payload)


def decode_checked(file: bytes, content_type: Any) -> Any:
    """The checksum must be valid."""
    payload = memoryview(file)[CHECKSUM_BYTE_COUNT:]
    is_compressed = payload[0] == ZLIB_FIRST_BYTE
    return msgspec.msgpack.decode(
        zlib.decompress(payload) if is_compressed else payload, type=content_type
    )


def write_checked(files: Files, name: str, content: object) -> None:
    files.write_file(name, encode_checked(content))


def read_checked(files: Files, name: str, content_type: Any) -> Any:
    if not has_valid_checksum(file := files.read_file(name)):
        raise JobError(f"{name} is missing or fails its CRC-32 check")
    return decode_checked(file, content_type)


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
        self._units: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # of the next file
        self._unit_digests: set[bytes] = set()
        self._unit_bodies: dict[DetachedBody, None] = {}
        self.used_digests: set[bytes] = set()
        self.log_ends: dict[str, int] = {}  # for the next file

    def add_unit(self, name: str, state: object, disk: SavedDisk | None = None) -> None:
        """`flush_units` must follow the last one."""
        parts = encode_state(state, self._references, self), disk
        encoded_state, encoded_disk = (msgspec.Raw(msgspec.msgpack.encode(part)) for part in parts)
        self._units[name] = encoded_state, encoded_disk
        if len(self._units) == MAX_FILE_UNIT_COUNT:
            self.flush_units()

    def flush_units(self) -> None:
        if units := self._units:
            first = units.pop(name := next(iter(units)))
            file = UnitFile(sorted(self._unit_digests), list(self._unit_bodies), *first, units)
            file.log_ends, self.log_ends = self.log_ends, {}
            write_checked(self._files, f"{self._directory}/{name}", file)
            self._units, self._unit_digests, self._unit_bodies = {}, set(), {}

    def write_unit(self, name: str, state: object) -> None:
        self.add_unit(name, state)
        self.flush_units()

    def save_disk(self, storage: Storage, node: int, catalog: ArchiveCatalog | None) -> SavedDisk:
        """Store the disk's blobs. The next unit must be that of `node`.

        Without a `catalog`, the archive is stored too.
        """
        disk = SavedDisk({}, {})
        disk.values, disk.versions = self._save_values(
            partial(storage.read, node), set(storage.list_keys(node)), catalog
        )
        for period, snapshot in storage.iterate_snapshots(node):
            disk.snapshots[period], disk.snapshot_versions[period] = self._save_values(
                snapshot.read, set(snapshot.keys), catalog
            )
        return disk

    def write_blob(self, data: bytes) -> bytes:
        if get_file(data):  # As a key, it would be read in full.
            return self._store_blob(data)
        if (digest := self._digests.get(data)) is None:
            digest = self._digests[data] = self._store_blob(data)
        return self._use_blob(digest)

    def require_body(self, key: DetachedBody) -> None:
        self._unit_bodies[key] = None

    def _save_values(
        self, read: Reader, keys: set[str], catalog: ArchiveCatalog | None
    ) -> tuple[SavedValues, NodeRanges]:
        versions = catalog.take_versions(self._files, read, keys) if catalog else []
        values: SavedValues = {}
        for key in sorted(keys):
            digests = parse_blob_keys([key])
            if digests and digests[0] in self._stored_digests:
                values[key] = (True, self._use_blob(digests[0]))
            elif (value := read(key)) is not None:
                is_blob = len(value) >= MIN_BLOB_BYTE_COUNT
                values[key] = (is_blob, self._store_blob(value) if is_blob else value)
        return values, versions

    def _store_blob(self, data: bytes) -> bytes:
        digest = compute_digest(data)
        if digest not in self._stored_digests and digest not in self.used_digests:
            self._files.write_file(format_blob_name(digest), encode_blob_file(data))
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
        self._units: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # of the last file
        self.catalog = ArchiveCatalog()

    def read_unit(self, name: str) -> tuple[Any, SavedDisk | None]:
        state, disk = self._find_unit(name)
        return decode_state(_decode_state(state), self._references, self), _decode_disk(disk)

    def read_disk_values(self, name: str) -> dict[str, bytes]:
        """Return the content of a node's disk. Unlike its state, any build can read that."""
        disk = _decode_disk(self._find_unit(name)[1])
        return dict(self._load_values(disk.values, disk.versions)) if disk else {}

    def read_archive_ranges(self, name: str) -> NodeRanges:
        """Return the numbers of the versions for which a node's disk refers to `versions/`."""
        disk = _decode_disk(self._find_unit(name)[1])
        return disk.versions if disk else []

    @cached_property
    def file_names(self) -> dict[str, str]:
        """By each unit that has no file of its own name."""
        if not self._files.read_file(name := f"{self._directory}/{INDEX_NAME}"):
            return {}
        names: dict[str, str] = read_checked(self._files, name, dict[str, str])
        return names

    def restore_disk(self, storage: Storage, node: int, disk: SavedDisk) -> None:
        snapshots = {
            period: dict(self._load_values(saved, disk.snapshot_versions[period]))
            for period, saved in disk.snapshots.items()
        }
        storage.replace_disk(node, self._load_values(disk.values, disk.versions), snapshots)

    def read_blob(self, digest: bytes) -> bytes:
        if digest not in self._blobs:
            self._blobs[digest] = read_blob_file(self._files, digest)
        return self._blobs[digest]

    def read_body(self, key: DetachedBody) -> object:
        return read_checked(self._files, format_body_name(self._directory, key), SatelliteMessage)

    def _find_unit(self, name: str) -> tuple[msgspec.Raw, msgspec.Raw]:
        if name not in self._units:
            file_name = self.file_names.get(name, name)
            file: UnitFile = read_checked(self._files, f"{self._directory}/{file_name}", UnitFile)
            self._units = {file_name: (file.state, file.disk)} | file.others
        return self._units[name]

    def _load_values(self, saved: SavedValues, versions: NodeRanges) -> Iterator[tuple[str, bytes]]:
        for key, (is_blob, data) in saved.items():
            yield key, read_blob_file(self._files, data) if is_blob else data
        for number in unpack_nodes(versions):
            version = read_manifest_file(self._files, number)
            file = read_version_file(self._files, number, version.info.digest)
            self.catalog.add_version(version.info)
            yield from encode_archived_version(msgspec.structs.replace(version, file=file)).items()


def encode_blob_file(data: bytes) -> bytes:
    """The job waits for this, and zlib would take 15 ms to save a tenth of a packed payload."""
    if len(data) < MIN_SHARED_BYTE_COUNT:
        return encode_checked(pack_words(data), is_compressed=False)
    return pack_words(data) if _gains_from_packing(data) else data


def encode_version_reference(number: int) -> bytes:
    """Return the file of a blob that equals version `number` in `versions/`."""
    return encode_checked(number, is_compressed=True)  # Alone, 120 would look like a zlib stream.


def _gains_from_packing(data: bytes) -> bool:
    """Judge by the end of `data`, so that a version, which never gains, is not copied."""
    sample = data[-SAMPLE_BYTE_COUNT:]
    return len(pack_words(sample)) < len(sample)


def read_blob_file(files: Files, digest: bytes) -> bytes:
    data = files.read_file(format_blob_name(digest))
    if compute_digest(data) == digest:
        return data
    with contextlib.suppress(ValueError, IndexError, MemoryError, msgspec.DecodeError):
        content = decode_checked(data, int | bytes) if has_valid_checksum(data) else data
        if isinstance(content, int):
            return read_version_file(files, content, digest)
        if compute_digest(blob := create_blob(unpack_words(content))) == digest:
            return blob
    raise JobError(f"{format_blob_name(digest)} is missing or differs from its digest")
