"""A manifest describes a directory: each file's access, and the extents of packs that hold its bytes.

A manifest is created after its packs, so an interrupted upload leaves none that lacks a pack.
"""

import hashlib
import itertools
import os
import zlib
from dataclasses import dataclass, field

import msgspec

from orbitsplit.experiment.store.errors import DamagedObjectError, ObjectNotFoundError
from orbitsplit.experiment.store.interface import Store, is_relative_name
from orbitsplit.records.permissions import Access

_DIGEST_BYTE_COUNT = 32


class Extent(msgspec.Struct, array_like=True, frozen=True, gc=False):
    key: str  # of a pack
    offset: int
    byte_count: int
    sha256: bytes


class FileEntry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    access: Access
    modified_ns: int
    extents: tuple[Extent, ...]
    sha256: bytes  # of the whole file

    @property
    def byte_count(self) -> int:
        return sum(extent.byte_count for extent in self.extents)

    def list_boundaries(self) -> list[int]:
        """Return the offset of each extent's end."""
        return list(itertools.accumulate(extent.byte_count for extent in self.extents))


@dataclass
class Manifest:
    identity: str = ""  # the digest of a job's settings, inputs and build
    files: dict[str, FileEntry] = field(default_factory=dict)
    empty_directories: list[str] = field(default_factory=list)

    def list_pack_keys(self) -> set[str]:
        return {extent.key for entry in self.files.values() for extent in entry.extents}


class _EncodedManifest(msgspec.Struct):
    """The names are bytes, because a user's file name need not be UTF-8."""

    identity: str
    files: dict[bytes, FileEntry]
    empty_directories: list[bytes]


def encode_manifest(manifest: Manifest) -> bytes:
    encoded = _EncodedManifest(
        manifest.identity,
        {os.fsencode(name): entry for name, entry in manifest.files.items()},
        list(map(os.fsencode, manifest.empty_directories)),
    )
    content = zlib.compress(msgspec.msgpack.encode(encoded), 1)
    return hashlib.sha256(content).digest() + content


def read_manifest(store: Store, key: str) -> Manifest:
    """Raise DamagedObjectError if it is absent or damaged, or has a path outside its directory."""
    try:
        stored = store.read_object(key)
        content = memoryview(stored)[_DIGEST_BYTE_COUNT:]
        if hashlib.sha256(content).digest() != stored[:_DIGEST_BYTE_COUNT]:
            raise DamagedObjectError(f"manifest {key} fails its SHA-256 check")
        encoded = msgspec.msgpack.decode(zlib.decompress(content), type=_EncodedManifest)
    except (ObjectNotFoundError, zlib.error, msgspec.DecodeError) as error:
        raise DamagedObjectError(f"manifest {key} is unreadable: {error}") from error
    manifest = Manifest(
        encoded.identity,
        {os.fsdecode(name): entry for name, entry in encoded.files.items()},
        list(map(os.fsdecode, encoded.empty_directories)),
    )
    for name in (*manifest.files, *manifest.empty_directories, *manifest.list_pack_keys()):
        if not is_relative_name(name):
            raise DamagedObjectError(f"manifest {key} has the path {name!r}, which is not relative")
    return manifest
