"""A version on its way from a gateway to one relay."""

from typing import NamedTuple

from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import DownloadRequest

PART_HEADER_BYTE_COUNT = 192  # at most


class VersionTransmission(NamedTuple):
    node: int
    request: DownloadRequest
    version: int
    offset: int
    started_us: int
    kbit_s: float
    finish_us: int  # as booked; a slow or lossy link takes longer

    def is_running(self, context: NodeContext) -> bool:
        is_arriving = context.now_us < self.finish_us + context.timing.link_timeout_us
        return is_arriving or context.device.is_transmitting(self.node)

    def can_answer(self, request: DownloadRequest, now_us: int) -> bool:
        """Return whether this carries the bytes that `request` asks for, and few before them."""
        if self.version < request.minimum_version:
            return False
        if request.partial_version != self.version:
            return request.partial_version < self.version
        # Another gateway may have sent the relay more than this one has.
        sent_count = (now_us - self.started_us) * self.kbit_s / 8000
        return 0 <= request.offset - self.offset <= sent_count + PART_HEADER_BYTE_COUNT
