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
        self._copy_offsets: dict[int, int] = {}  # by satellite whose last part was a copy

    def has_unsent_bytes(self) -> bool:
        return self.start < self._end and not (self.is_stale or self.header.defect)

    def add_unsent_bytes(self, start: int, end: int) -> None:
        if self.start < self._end:
            start, end = min(start, self.start), max(end, self._end)
        self.start, self._end = start, end

    def add_missing_bytes(self, satellite: int, start: int, end: int) -> bool:
        """Add the range that `satellite` reports, except a crossing copy. Return if any is left."""
        end = min(end, self._copy_offsets.pop(satellite, end))
        if start < end:
            self.add_unsent_bytes(start, end)
            self.reporting_gateway = satellite
        return start < end

    def rewind_to(self, offset: int) -> None:
        """Count all bytes from `offset` on as unsent."""
        self.start, self._end = offset, self.header.byte_count
        self._finish_us.clear()

    def mark_pending(self) -> None:
        self.start, self.is_pending = self._end, True

    def get_finish_us(self) -> int:
        return max(self._finish_us.values(), default=0)

    def handle_undelivered(self, satellite: int, part: m.UploadPart) -> None:
        if satellite in self._copy_offsets:  # The query finds out whether those bytes are needed.
            self._copy_offsets[satellite] = self.header.byte_count
            return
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
                    self.contribution.attempt,
                )
            )
            phase = context.environment.get_phase(header.base_version)
            if phase.scenario.strategy.max_update_norm:
                norm = context.environment.learner.merger.measure_norm(self.payload[:])
                context.append_history(events.NormMeasured(*self.get_row_key(), norm))

    def get_row_key(self) -> tuple[int, int, int, bytes]:
        header = self.header
        return self._context.now_us, header.relay, header.base_version, header.payload_digest

    def send_part(
        self, contact: Contact, grant: m.UploadGrant | None, is_urgent: bool = False
    ) -> int:
        """Send the unsent bytes that fit `contact` and `grant`. Return when they should end.

        If the upload `is_urgent`, they go in parts that cross the crosslinks as a pipeline.
        """
        satellite, grant = contact.destination, grant or m.UploadGrant(b"", self._end, 0)
        capacity = self._count_capacity(contact, self.start, contact.end_us)
        count = min(self._end - self.start, grant.byte_count, capacity)
        if count == capacity and satellite == self.reporting_gateway:
            self.reporting_gateway = None  # `contact` may end early, in favor of a faster one.
        if count <= 0:
            return contact.end_us
        self._copy_offsets.pop(satellite, None)
        kind: m.TrafficKind = "urgent_upload" if grant.is_urgent else "upload"
        end = self.start + count
        size = self._choose_part_size(contact, count, capacity) if is_urgent else count
        for offset in range(self.start, end, size):
            self._send_range(contact, offset, min(size, end - offset), kind)
        self.start = end
        self._finish_us[satellite] = finish_us = max(self._finish_us[satellite], grant.finish_us)
        return contact.end_us if count == capacity else finish_us

    def send_copy(self, contact: Contact, start: int, until_us: int) -> None:
        """Send a gateway that has no part yet the last bytes from `start` on that fit `until_us`."""
        end = self.header.byte_count
        count = min(end - start, self._count_capacity(contact, end, min(until_us, contact.end_us)))
        if count > 0 and contact.destination not in self._finish_us:
            self._context.count_branch("upload_copied")
            self._copy_offsets[contact.destination] = end - count
            self._send_range(contact, end - count, count, "upload")

    def _choose_part_size(self, contact: Contact, count: int, capacity: int) -> int:
        """The further parts' headers must fit `capacity`, and half a slot of the link."""
        timing = self._context.timing
        spare_count = min(capacity - count, int(contact.kbit_s * timing.slot_us / 16000))
        part_count = 1 + spare_count // self._count_header_bytes(self._end)
        return max(timing.compute_part_size(self.header.byte_count), -(-count // part_count))

    def _count_header_bytes(self, offset: int) -> int:
        return m.measure_message(m.UploadPart(self.header, offset, b"")) + LENGTH_PREFIX_BYTE_COUNT

    def _get_start_us(self, contact: Contact) -> int:
        return max(self._context.now_us, self._finish_us.get(contact.destination, 0))

    def _count_capacity(self, contact: Contact, offset: int, until_us: int) -> int:
        byte_count = int((until_us - self._get_start_us(contact)) * contact.kbit_s / 8000)
        return byte_count - self._count_header_bytes(offset)

    def _send_range(self, contact: Contact, offset: int, count: int, kind: m.TrafficKind) -> None:
        context, satellite, end = self._context, contact.destination, offset + count
        is_last_part = end == self.header.byte_count
        context.append_history(
            events.UploadSent(*self.get_row_key(), satellite, offset, count, is_last_part)
        )
        context.send(satellite, m.UploadPart(self.header, offset, self.payload[offset:end]), kind)
        duration_us = compute_transmission_us(
            self._count_header_bytes(offset) + count, contact.kbit_s
        )
        self._finish_us[satellite] = self._get_start_us(contact) + duration_us
