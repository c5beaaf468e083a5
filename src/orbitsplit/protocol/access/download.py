"""A relay's download of a version, whose parts may come from several gateways."""

from msgspec.structs import replace

from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import VersionPart, VersionTail


class Download:
    def __init__(self) -> None:
        self.version = -1
        self.data = b""  # the first bytes of the file of `version`
        self._header: VersionPart | None = None  # the last part, without its data

    def convert_tail(self, tail: VersionTail) -> VersionPart | None:
        """Return `tail` as a part, if it follows a part of its version."""
        header = self._header
        if header is None or header.info.number != tail.number:
            return None
        return replace(header, offset=header.byte_count - len(tail.data), data=tail.data)

    def add_part(self, part: VersionPart) -> bytes | None:
        """Return the version's file if `part` completes it. Ignore a part that does not continue it."""
        self._header = replace(part, data=b"")
        if part.offset == 0:
            self.version, self.data = part.info.number, part.data
        elif (part.info.number, part.offset) == (self.version, len(self.data)):
            self.data += part.data
        if part.info.number != self.version or len(self.data) < part.byte_count:
            return None
        file, self.version, self.data = self.data, -1, b""
        check_invariant(
            compute_digest(file) == part.info.digest, "a downloaded version differs from its digest"
        )
        return file
