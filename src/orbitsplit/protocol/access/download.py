"""A relay's download of a version, whose parts may come from several gateways at once."""

from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.consensus.record import VersionInfo, compute_digest
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import VersionPart

# A file and its digest. The relays of one process get the same immutable object.
_last_hashed: list[bytes | None] = [None, None]


class Download:
    def __init__(self) -> None:
        self.version = -1
        self._parts = Parts()
        self._first_part: VersionPart | None = None
        self._next_version_us = 0

    def get_offset(self) -> int:
        return len(self._parts.get_prefix())

    def add_part(self, part: VersionPart) -> None:
        if part.version > self.version:
            self.version, self._parts = part.version, Parts()
        if part.version == self.version:
            self._parts.add_part(part.offset, part.data)
            self._next_version_us = part.next_version_us
            self._first_part = part if part.offset == 0 else self._first_part

    def take_version(self) -> tuple[VersionInfo, bytes, int] | None:
        """Return the version's info, its file and its `next_version_us`, if it is complete."""
        part, file = self._first_part, self._parts.get_prefix()
        if part is None or part.info is None or len(file) < part.byte_count:
            return None
        self.version, self._parts = -1, Parts()
        hashed_file, digest = _last_hashed
        if file is not hashed_file:
            digest = compute_digest(file)
            _last_hashed[:] = (file, digest) if type(file) is bytes else (None, None)
        check_invariant(digest == part.info.digest, "a downloaded version differs from its digest")
        return part.info, file, self._next_version_us
