"""A relay's download of a version, whose parts may come from several gateways at once."""

from orbitsplit.protocol.access.parts import Parts
from orbitsplit.protocol.consensus.record import compute_digest
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.messages import VersionPart


class Download:
    def __init__(self) -> None:
        self.version = -1
        self._parts = Parts()

    def get_offset(self) -> int:
        return len(self._parts.get_prefix())

    def add_part(self, part: VersionPart) -> bytes | None:
        """Return the version's file if `part` completes it. A later version starts afresh."""
        if part.info.number != self.version:
            if part.info.number < self.version:
                return None
            self.version, self._parts = part.info.number, Parts()
        self._parts.add_part(part.offset, part.data)
        file = self._parts.get_prefix()
        if len(file) < part.byte_count:
            return None
        self.version, self._parts = -1, Parts()
        check_invariant(
            compute_digest(file) == part.info.digest, "a downloaded version differs from its digest"
        )
        return file
