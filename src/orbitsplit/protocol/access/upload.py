"""A relay's upload of its contribution: the range of bytes that it has yet to send."""

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.contribution import Contribution
from orbitsplit.protocol.context import NodeContext
from orbitsplit.records import events
from orbitsplit.units import compute_transmission_us

LENGTH_PREFIX_BYTE_COUNT = 4  # by which the encoding of a part with data can exceed an empty one's


class Upload:
    def __init__(self, context: NodeContext, contribution: Contribution, payload: bytes) -> None:
        """No byte counts as unsent yet, because a restarted relay may have sent them all."""
        self._context = context
        self.contribution = contribution
        self.header = contribution.header
        self.payload = payload
        self.is_announced = False  # the history has its ContributionSent
        self.is_stale = False  # a later version shows that it will be refused
        self.is_pending = False  # a long round has merged it, and acknowledges it at its commit
        # It gets the missing bytes that it reported: the first copy may be at a slow gateway.
        self.reporting_gateway: int | None = None
        self.start = self._end = 0
        self._finish_us: dict[int, int] = {}  # by satellite, of the last part that it was sent

    def has_unsent_bytes(self) -> bool:
        return self.start < self._end and not (self.is_stale or self.header.defect)

    def add_unsent_bytes(self, start: int, end: int) -> None:
        if self.start < self._end:
            start, end = min(start, self.start), max(end, self._end)
        self.start, self._end = start, end

    def mark_pending(self) -> None:
        self.start, self.is_pending = self._end, True

    def get_finish_us(self) -> int:
        return max(self._finish_us.values(), default=0)

    def handle_undelivered(self, satellite: int, part: m.UploadPart) -> None:
        self._finish_us.pop(satellite, None)
        self.reporting_gateway = None
        self.add_unsent_bytes(part.offset, part.offset + len(part.data))

    def announce_contribution(self, satellite: int) -> None:
        context, header = self._context, self.header
        if not self.is_announced:
            self.is_announced = True
            context.append_history(
                events.ContributionSent(
                    *self.get_row_key(),
                    header.clip_count,
                    satellite,
                    self.contribution.checksums,
                    header.byte_count,
                )
            )

    def get_row_key(self) -> tuple[int, int, int, bytes]:
        header = self.header
        return self._context.now_us, header.relay, header.base_version, header.payload_digest

    def send_part(self, contact: Contact, grant: m.UploadGrant | None) -> int:
        """Send the unsent bytes that fit `contact` and `grant`. Return when they should end."""
        context, satellite = self._context, contact.destination
        grant = grant or m.UploadGrant(b"", self.header.byte_count, 0)
        start_us = max(context.now_us, self._finish_us.get(satellite, 0))
        header_count = m.measure_message(m.UploadPart(self.header, self.start, b""))
        header_count += LENGTH_PREFIX_BYTE_COUNT
        capacity = int((contact.end_us - start_us) * contact.kbit_s / 8000) - header_count
        offset, count = self.start, min(self._end - self.start, grant.byte_count, capacity)
        if count <= 0:
            return contact.end_us
        self.start += count
        is_last_part = self.start == self.header.byte_count
        context.append_history(
            events.UploadSent(*self.get_row_key(), satellite, offset, count, is_last_part)
        )
        part = m.UploadPart(self.header, offset, self.payload[offset : self.start])
        context.send(satellite, part, "urgent_upload" if grant.is_urgent else "upload")
        finish_us = start_us + compute_transmission_us(header_count + count, contact.kbit_s)
        self._finish_us[satellite] = finish_us = max(finish_us, grant.finish_us)
        return contact.end_us if count == capacity else finish_us
