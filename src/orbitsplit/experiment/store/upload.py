"""Writes files into packs. Bytes that an earlier manifest has are not written again."""

import contextlib
import hashlib
import io
import os
import stat
import uuid
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import BinaryIO

from orbitsplit.experiment.store.concurrency import RequestGroup
from orbitsplit.experiment.store.errors import ObjectNotFoundError
from orbitsplit.experiment.store.interface import Store
from orbitsplit.experiment.store.manifest import Extent, FileEntry, Manifest, encode_manifest
from orbitsplit.records.files import add_path_to_errors
from orbitsplit.records.permissions import Access, read_access

MAX_PACK_BYTE_COUNT = 16 << 20
MAX_EXTENT_BYTE_COUNT = 1 << 20  # A node's disk divides a long value at the same interval.
UPLOAD_THREAD_COUNT = 4
_READ_BITS = stat.S_IRGRP | stat.S_IROTH
# It gets a file's descriptor, and returns the offsets at which an extent must begin.
BoundaryFinder = Callable[[int], Iterable[int]]


@dataclass
class _OpenPack:
    key: str
    parts: list[bytes] = field(default_factory=list)
    byte_count: int = 0


class PackWriter:
    """A context at whose exit every extent that it has returned is durable.

    Files with different readers get different packs, so that no pack is more readable than its files.
    """

    def __init__(self, store: Store, prefix: str, stored_entries: Iterable[FileEntry] = ()) -> None:
        """The key of each new pack begins with `prefix`. The bytes of `stored_entries` need none."""
        self._store, self._prefix = store, prefix
        self._requests = RequestGroup(UPLOAD_THREAD_COUNT)
        self._open_packs: dict[Access, _OpenPack] = {}
        self._extents: dict[Access, dict[bytes, Extent]] = {}  # by readers, then by SHA-256
        for entry in stored_entries:
            extents = self._extents.setdefault(_get_pack_access(entry.access), {})
            for extent in entry.extents:
                extents[extent.sha256] = extent

    def __enter__(self) -> "PackWriter":
        return self

    def __exit__(self, error_class: type[BaseException] | None, *_: object) -> None:
        with self._requests:
            for access in () if error_class else list(self._open_packs):
                self._close_pack(access)

    def write_content(
        self, content: bytes, access: Access, modified_ns: int, boundaries: Iterable[int] = ()
    ) -> FileEntry:
        """An extent begins at each offset of `boundaries`."""
        lengths = list(_list_extent_lengths(boundaries, len(content)))
        return self._write_stream(io.BytesIO(content), lengths, access, modified_ns)

    def write_file(self, path: Path, find_boundaries: BoundaryFinder = lambda _: ()) -> FileEntry:
        with add_path_to_errors(path), path.open("rb", buffering=0) as stream:
            status, access = os.fstat(stream.fileno()), read_access(stream.fileno())
            lengths = list(_list_extent_lengths(find_boundaries(stream.fileno()), status.st_size))
            return self._write_stream(stream, lengths, access, status.st_mtime_ns)

    def _write_stream(
        self, stream: BinaryIO, lengths: list[int], access: Access, modified_ns: int
    ) -> FileEntry:
        extents, file_hash, pack_access = [], hashlib.sha256(), _get_pack_access(access)
        for byte_count in lengths:
            extents.append(self._write_extent(content := stream.read(byte_count), pack_access))
            if len(lengths) > 1:
                file_hash.update(content)
        digest = extents[0].sha256 if len(lengths) == 1 else file_hash.digest()
        return FileEntry(access, modified_ns, tuple(extents), digest)

    def _write_extent(self, content: bytes, access: Access) -> Extent:
        digest, extents = hashlib.sha256(content).digest(), self._extents.setdefault(access, {})
        if digest not in extents:
            if (pack := self._open_packs.get(access)) is None:
                pack = self._open_packs[access] = _OpenPack(self._prefix + uuid.uuid4().hex)
            extents[digest] = Extent(pack.key, pack.byte_count, len(content), digest)
            pack.parts.append(content)
            pack.byte_count += len(content)
            if pack.byte_count >= MAX_PACK_BYTE_COUNT:
                self._close_pack(access)
        return extents[digest]

    def _close_pack(self, access: Access) -> None:
        """A pack's key is random, so a store that already has it has this pack."""
        pack = self._open_packs.pop(access)
        content = b"".join(pack.parts)
        self._requests.start_call(partial(self._store.create_object, pack.key, content, access))


def _get_pack_access(access: Access) -> Access:
    return Access(access.mode & _READ_BITS | stat.S_IRUSR | stat.S_IWUSR, access.group_id)


def list_tree(directory: Path, names: Iterable[str] | None = None) -> tuple[list[str], list[str]]:
    """Return the files and the empty directories in the trees `names`, or in all of `directory`.

    A symbolic link stands for its target. An absent entry and a special file are omitted.
    """
    file_names, empty_directories = list[str](), list[str]()
    pending = list(os.listdir(directory) if names is None else names)
    while pending:
        with contextlib.suppress(FileNotFoundError):
            mode = os.stat(f"{directory}/{(name := pending.pop())}").st_mode
            if stat.S_ISREG(mode):
                file_names.append(name)
            elif stat.S_ISDIR(mode):
                children = os.listdir(f"{directory}/{name}")
                pending += (f"{name}/{child}" for child in children)
                empty_directories += () if children else [name]
    return sorted(file_names), sorted(empty_directories)


def upload_directory(
    store: Store,
    key: str,
    directory: Path,
    names: Iterable[str] | None = None,
    add_file: Callable[[PackWriter, Path], FileEntry] = PackWriter.write_file,
) -> None:
    """Store the trees `names`, or all of `directory`, with the manifest `key`, unless that exists."""
    with contextlib.suppress(ObjectNotFoundError):
        store.read_object(key, 0, 1)
        return
    file_names, empty_directories = list_tree(directory, names)
    with PackWriter(store, f"{key}.packs/") as writer:
        files = {name: add_file(writer, directory / name) for name in file_names}
    store.create_object(key, encode_manifest(Manifest("", files, empty_directories)))


def _list_extent_lengths(boundaries: Iterable[int], byte_count: int) -> Iterator[int]:
    start = 0
    for stop in sorted({*(offset for offset in boundaries if offset < byte_count), byte_count}):
        for offset in range(start, stop, MAX_EXTENT_BYTE_COUNT):
            yield min(MAX_EXTENT_BYTE_COUNT, stop - offset)
        start = stop
