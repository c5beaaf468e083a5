"""Which of the satellites in view a relay sends its request to."""

import zlib

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol.context import NodeContext
from orbitsplit.units import NEVER_US, round_up


class GatewaySelector:
    """Avoids a satellite for half of `request_timeout_us` after two consecutive undelivered messages.

    With no other in view it tries again at every poll, because the pass may end soon after it returns.
    """

    def __init__(self, context: NodeContext, relay: int) -> None:
        self._context = context
        self._plan = context.environment.plan
        self._relay = relay
        self._silent_until_us: dict[int, int] = {}
        self._failed_gateway: int | None = None

    def record_reply(self, satellite: int) -> None:
        self._silent_until_us.pop(satellite, None)
        self._failed_gateway = None

    def record_undelivered(self, satellite: int) -> None:
        context = self._context
        if self._failed_gateway == satellite or satellite in self._silent_until_us:
            self._silent_until_us[satellite] = (
                context.now_us + context.timing.request_timeout_us // 2
            )
        self._failed_gateway = satellite

    def choose_gateway(self) -> tuple[Contact | None, int]:
        """Return a satellite in view, or else the time at which to look again."""
        context = self._context
        now_us, timing = context.now_us, context.timing
        usable, setting, silent = [], [], []
        for contact in self._plan.list_relay_contacts(self._relay, now_us):
            silent_until_us = self._silent_until_us.get(contact.destination, 0)
            if silent_until_us > now_us:
                silent.append(contact)
            elif contact.end_us - now_us > 3 * timing.link_timeout_us:
                usable.append(contact)
            elif contact.end_us - now_us > 2 * timing.slot_us:  # a request, a grant and a part
                setting.append(contact)
        usable = usable or setting
        if not usable and silent and now_us % timing.poll_us == 0:
            return silent[now_us // timing.poll_us % len(silent)], NEVER_US
        if not usable:
            retry_us = round_up(now_us, timing.poll_us) if silent else NEVER_US
            return None, min(retry_us, self._plan.find_next_rise_us(self._relay, now_us))

        def get_rank(contact: Contact) -> tuple[bool, int]:
            # Rendezvous hashing spreads a region's relays over the satellites in view.
            key = zlib.crc32(b"%d/%d" % (self._relay, contact.destination))
            return contact.end_us - now_us > timing.tick_us, key * 2654435761 % 2**32

        return max(usable, key=get_rank), NEVER_US
