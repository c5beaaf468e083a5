"""The keys of a satellite's disk. Every reader checks digests: a corrupt value is a missing one."""

import re
import sys
from collections.abc import Callable, Iterable

from orbitsplit.protocol.consensus.record import (
    RECORD_KEY,
    Record,
    Value,
    VersionInfo,
    compute_digest,
    decode_record,
    decode_version_info,
    encode,
    prefix_digest,
    strip_digest,
)
from orbitsplit.records.member_values import (
    MemberBytes,
    MemberValues,
    group_members,
    map_members,
    require_agreement,
)

Reader = Callable[[str], bytes | None]
_BLOB_KEY = re.compile("blob/([0-9a-f]{64})")
_VERSION_KEY = re.compile("version/([0-9]{6,})")


class StoredVersion(Value, frozen=True):
    info: VersionInfo
    file: MemberBytes
    manifest: MemberBytes


def format_blob_key(digest: bytes) -> str:
    if isinstance(digest, MemberValues):
        return group_members(list(map(format_blob_key, digest.members)))
    return sys.intern(f"blob/{digest.hex()}")  # The disks of one process then share it.


def parse_blob_keys(keys: Iterable[str]) -> list[bytes]:
    """Return the digests of those `keys` that name a blob, in ascending order."""
    return map_members(_parse_blob_keys, keys if isinstance(keys, MemberValues) else list(keys))


def _parse_blob_keys(keys: Iterable[str]) -> list[bytes]:
    return sorted(bytes.fromhex(match[1]) for match in map(_BLOB_KEY.fullmatch, keys) if match)


def format_version_key(number: int) -> str:
    return sys.intern(f"version/{number:06d}")


def parse_version_keys(keys: Iterable[str]) -> list[int]:
    """Return the numbers of those `keys` that name an archived version."""
    if isinstance(keys, MemberValues):
        return require_agreement(list(map(parse_version_keys, keys.members)), "an archive")
    return [int(match[1]) for match in map(_VERSION_KEY.fullmatch, keys) if match]


def encode_archived_version(version: StoredVersion) -> dict[str, bytes]:
    """Return the keys and values with which a disk archives `version`."""
    info = version.info
    return {
        format_blob_key(info.digest): version.file,
        format_blob_key(info.manifest_digest): version.manifest,
        format_version_key(info.number): prefix_digest(encode(info)),
    }


def read_blob(read: Reader, digest: bytes) -> bytes | None:
    blob = read(format_blob_key(digest))
    return blob if blob is not None and compute_digest(blob) == digest else None


def read_record(read: Reader) -> Record | None:
    data = strip_digest(read(RECORD_KEY))
    return None if data is None else decode_record(data)


def read_archived_info(read: Reader, number: int) -> VersionInfo | None:
    data = strip_digest(read(format_version_key(number)))
    return None if data is None else decode_version_info(data)


def list_archived_infos(read: Reader, keys: Iterable[str]) -> list[VersionInfo]:
    """Return the intact archive entries among a disk's `keys`, in the order of their numbers."""
    infos = (read_archived_info(read, number) for number in sorted(parse_version_keys(keys)))
    return [info for info in infos if info]


def list_archive_keys(read: Reader, keys: Iterable[str]) -> list[str]:
    """Return the keys of `encode_archived_version` for each of `list_archived_infos`."""
    versions = (StoredVersion(info, b"", b"") for info in list_archived_infos(read, keys))
    return [key for version in versions for key in encode_archived_version(version)]


def read_version(read: Reader, info: VersionInfo | None) -> StoredVersion | None:
    if info is None:
        return None
    file, manifest = read_blob(read, info.digest), read_blob(read, info.manifest_digest)
    return None if file is None or manifest is None else StoredVersion(info, file, manifest)
