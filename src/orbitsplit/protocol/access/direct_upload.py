"""Uploads without a grant, on a link so slow that all relays together could not fill a satellite's.

Admission has nothing to decide there, and a request can take seconds of the pass. The relay knows
its link's rate and the end of the pass, so it sizes a part to end with the pass.
"""

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.context import NodeContext
from orbitsplit.units import compute_transmission_us

LENGTH_PREFIX_BYTE_COUNT = 4  # by which the encoding of a part with data can exceed an empty one's


class DirectUpload:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._satellite: int | None = None  # receives the last part
        self._finish_us = 0
        self._spare_byte_count = 0  # what its pass can carry besides the part

    def is_allowed(self, contact: Contact, request: m.UploadRequest, fresh_until_us: int) -> bool:
        """Work that may be stale needs a grant, unless its upload could overlap a prefetch."""
        context, environment = self._context, self._context.environment
        links = environment.scenario.links
        if contact.kbit_s * environment.relays.count > links.satellite_uplink_kbit_s:
            return False
        downlink = environment.plan.get_contact(contact.destination, context.node, context.now_us)
        if downlink is None:
            return False
        extra_count = request.header.byte_count - request.offset - m.measure_message(request)
        return context.now_us < fresh_until_us or (
            extra_count / contact.kbit_s
            <= len(environment.learner.initial_version) / downlink.kbit_s
        )

    def create_grant(
        self, contact: Contact, request: m.UploadRequest, reserved_byte_count: int
    ) -> m.UploadGrant | None:
        """Grant what fits the pass. An incomplete upload leaves `reserved_byte_count` for requests."""
        now_us, header, offset = self._context.now_us, request.header, request.offset
        if now_us < self._finish_us:
            return None
        empty_part = m.UploadPart(header, self._context.node, offset, b"")
        overhead_count = m.measure_message(empty_part) + LENGTH_PREFIX_BYTE_COUNT
        capacity = int((contact.end_us - now_us) * contact.kbit_s / 8000) - overhead_count
        byte_count = header.byte_count - offset
        if byte_count <= capacity:
            finish_us = now_us + compute_transmission_us(
                overhead_count + byte_count, contact.kbit_s
            )
        else:
            byte_count, finish_us = capacity - reserved_byte_count, contact.end_us
        if byte_count <= 0:
            return None
        self._finish_us, self._spare_byte_count = finish_us, capacity - byte_count
        self._satellite = contact.destination
        return m.UploadGrant(b"", offset, byte_count, finish_us)

    def book_request(self, byte_count: int) -> int:
        """Return when a request can be sent. It would preempt the part, which could then be lost."""
        now_us = self._context.now_us
        if now_us >= self._finish_us:
            return now_us
        if byte_count > self._spare_byte_count:
            return self._finish_us
        self._spare_byte_count -= byte_count
        return now_us

    def cancel_part(self, satellite: int) -> None:
        if satellite == self._satellite:
            self._finish_us = 0
