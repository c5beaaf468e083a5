"""The files of a checkpoint. Each satellite, relay and sensor group is a unit, as is the main loop.

No unit depends on the placement. Those of one process share a file, which has the first one's name,
and the file `index` finds the others. A large value is a blob, named by its SHA-256, which all units and
all checkpoints share. A disk's archive is only listed, because `versions/` has the same bytes.
Each member of a cohort gets a whole checkpoint of its own.
"""

import contextlib
import zlib
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property, partial
from typing import Any

import msgspec

from orbitsplit.errors import CohortSplitError, JobError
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
from orbitsplit.records.member_values import (
    MemberValues,
    group_members,
    list_members,
    require_agreement,
    select_member,
    stack_members,
)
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
    state: msgspec.Raw  # the first unit's `_SavedState`
    disk: msgspec.Raw  # and its `SavedDisk`, or nil
    others: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # by name
    log_ends: dict[str, int] = {}  # in one file of each host, from `Storage.get_log_ends`


class _SavedState(msgspec.Struct, array_like=True):
    common: msgspec.Raw  # an `EncodedState`
    member_values: EncodedState | None = None  # the list of those that it omits in a cohort


_decode_saved_state = msgspec.msgpack.Decoder(_SavedState).decode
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


class SavedContents:
    """What one process has saved of one job, which its next checkpoint need not read again."""

    def __init__(self) -> None:
        self.blob_digests: set[bytes] = set()  # of the last checkpoint
        self.catalog = ArchiveCatalog()


class StateWriter:
    """Writes one process's units of the checkpoint in `directory`, for each member of `files`."""

    def __init__(
        self,
        files: Files,
        directory: str,
        references: Mapping[str, object],
        contents: Sequence[SavedContents] = (),
        stores_archives: bool = False,
    ) -> None:
        """`contents` has one for each member. An archive is only listed, unless `stores_archives`."""
        members = list_members(files)
        contents = contents or [SavedContents() for _ in members]
        self._references = references
        self._writers = [
            _MemberWriter(member, directory, saved, stores_archives)
            for member, saved in zip(members, contents, strict=True)
        ]

    def add_log_ends(self, storage: Storage) -> None:
        for writer, member in zip(self._writers, list_members(storage), strict=True):
            writer.log_ends = member.get_log_ends()

    def save_disks(self, storage: Storage, node: int) -> list[SavedDisk]:
        """Store the blobs of each member's disk. The next unit must be that of `node`."""
        pairs = zip(self._writers, list_members(storage), strict=True)
        return [writer.save_disk(member, node) for writer, member in pairs]

    def add_unit(self, name: str, state: object, disks: Sequence[SavedDisk] = ()) -> None:
        """`flush_units` must follow the last one."""
        values: list[MemberValues] | None = [] if len(self._writers) > 1 else None
        common = _encode_raw(encode_state(state, self._references, self, values))
        for index, writer in enumerate(self._writers):
            own = None
            if values is not None:
                own = encode_state(select_member(values, index), self._references, writer)
            writer.add_unit(name, _SavedState(common, own), disks[index] if disks else None)

    def flush_units(self) -> None:
        for writer in self._writers:
            writer.flush_units()
            writer.contents.blob_digests = writer.used_digests

    def write_unit(self, name: str, state: object) -> None:
        self.add_unit(name, state)
        self.flush_units()

    def write_blob(self, data: bytes) -> bytes:
        return require_agreement([writer.write_blob(data) for writer in self._writers], "a digest")

    def require_body(self, key: DetachedBody) -> None:
        for writer in self._writers:
            writer.require_body(key)


def _encode_raw(value: object) -> msgspec.Raw:
    return msgspec.Raw(msgspec.msgpack.encode(value))


class _MemberWriter:
    def __init__(
        self, files: Files, directory: str, contents: SavedContents, stores_archives: bool
    ) -> None:
        self._files = files
        self._directory = directory
        self.contents = contents
        self._catalog = None if stores_archives else contents.catalog
        self._stored_digests = contents.blob_digests  # These blobs already exist.
        self._digests: dict[bytes, bytes] = {}  # by content, for values that nodes share
        self._units: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # of the next file
        self._unit_digests: set[bytes] = set()
        self._unit_bodies: dict[DetachedBody, None] = {}
        self.used_digests: set[bytes] = set()
        self.log_ends: dict[str, int] = {}  # for the next file

    def add_unit(self, name: str, state: _SavedState, disk: SavedDisk | None) -> None:
        self._units[name] = _encode_raw(state), _encode_raw(disk)
        if len(self._units) == MAX_FILE_UNIT_COUNT:
            self.flush_units()

    def flush_units(self) -> None:
        if units := self._units:
            first = units.pop(name := next(iter(units)))
            file = UnitFile(sorted(self._unit_digests), list(self._unit_bodies), *first, units)
            file.log_ends, self.log_ends = self.log_ends, {}
            write_checked(self._files, f"{self._directory}/{name}", file)
            self._units, self._unit_digests, self._unit_bodies = {}, set(), {}

    def save_disk(self, storage: Storage, node: int) -> SavedDisk:
        disk = SavedDisk({}, {})
        disk.values, disk.versions = self._save_values(
            partial(storage.read, node), set(storage.list_keys(node))
        )
        for period, snapshot in storage.iterate_snapshots(node):
            disk.snapshots[period], disk.snapshot_versions[period] = self._save_values(
                snapshot.read, set(snapshot.keys)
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

    def _save_values(self, read: Reader, keys: set[str]) -> tuple[SavedValues, NodeRanges]:
        versions = self._catalog.take_versions(self._files, read, keys) if self._catalog else []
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


class StateLoader:
    """Restores units of the checkpoint in `directory`, from that of each member of `files`."""

    def __init__(self, files: Files, directory: str, references: Mapping[str, object]) -> None:
        self._references = references
        self.readers = [StateReader(own, directory, references) for own in list_members(files)]

    def load_unit(self, name: str) -> Any:
        """Raise CohortSplitError unless the members have saved the same execution."""
        states = [reader.read_state(name) for reader in self.readers]
        if len(states) > 1 and not all(state.member_values for state in states):
            raise CohortSplitError("a member has saved its checkpoint alone")
        common = require_agreement([bytes(state.common) for state in states], "their states")
        columns = map(StateReader.decode_member_values, self.readers, states)
        values = list(map(group_members, zip(*columns, strict=True)))
        return decode_state(_decode_state(common), self._references, self, values)

    def restore_disks(self, storage: Storage, name: str, node: int) -> None:
        for reader, member in zip(self.readers, list_members(storage), strict=True):
            reader.restore_disk(member, name, node)

    def read_blob(self, digest: bytes) -> bytes:
        return self.readers[0].read_blob(digest)

    def read_body(self, key: DetachedBody) -> object:
        return stack_members([reader.read_body(key) for reader in self.readers])


class StateReader:
    """Reads one job's files of the checkpoint in `directory`."""

    def __init__(self, files: Files, directory: str, references: Mapping[str, object]) -> None:
        self._files = files
        self._directory = directory
        self._references = references
        self._blobs: dict[bytes, bytes] = {}  # so that nodes share a version again
        self._units: dict[str, tuple[msgspec.Raw, msgspec.Raw]] = {}  # of the last file
        self.catalog = ArchiveCatalog()

    def read_state(self, name: str) -> _SavedState:
        return _decode_saved_state(self._find_unit(name)[0])

    def decode_member_values(self, state: _SavedState) -> list[object]:
        values = state.member_values
        return decode_state(values, self._references, self) if values else []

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

    def restore_disk(self, storage: Storage, name: str, node: int) -> None:
        if (disk := _decode_disk(self._find_unit(name)[1])) is None:
            return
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
