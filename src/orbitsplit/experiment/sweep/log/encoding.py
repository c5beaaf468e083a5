"""Encodes the objects that a sweep cannot recompute. Each has two copies, with a CRC-32 for each."""

import contextlib
import json
import zlib
from typing import TypeVar

import msgspec

from orbitsplit.experiment.store import DamagedObjectError

Content = TypeVar("Content")


def encode_object(content: object) -> bytes:
    """Unlike msgspec, `json` accepts the name of a file that is not UTF-8."""
    text = json.dumps(msgspec.to_builtins(content), separators=(",", ":")).encode()
    return b"%08x %b\n" % (zlib.crc32(text), text) * 2


def decode_object(encoded: bytes, content_type: type[Content], key: str) -> Content:
    """Return the first intact copy, or raise DamagedObjectError."""
    for copy in (encoded[: len(encoded) // 2], *encoded.splitlines(), encoded[len(encoded) // 2 :]):
        checksum, _, text = copy.rstrip(b"\n").partition(b" ")
        if checksum == b"%08x" % zlib.crc32(text):
            with contextlib.suppress(ValueError, msgspec.ValidationError):
                return msgspec.convert(json.loads(text), content_type)
    raise DamagedObjectError(f"{key} is damaged, or was written by a later release")
