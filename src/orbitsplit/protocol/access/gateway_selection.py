"""Which of the satellites in view a relay sends its request to.

On an uncontended link admission has nothing to decide, so it asks them all and needs no grant.
A gateway that has reported itself as slow is the last choice, and only until another one rises.
So is one whose planned link is far slower than another's, or that has no downlink for its replies.

P4 needs only one relay's transfer in time. So in a large fleet only some *prompt* relays of each region
ask every gateway, and retry a silent one within eight slots. See journal/control-traffic.md.
"""

import zlib
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from orbitsplit.contacts.plan import Contact
from orbitsplit.fleet.relays import Relays
from orbitsplit.protocol.access.budget import Budget
from orbitsplit.protocol.backoff import MAX_BACKOFF_FACTOR, Backoff
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import DownloadRequest, UploadRequest
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

SMALL_FLEET_RELAY_COUNT = 64
PROMPT_RELAY_COUNT = 16  # of a larger fleet, but at least one in each region


class Selection(NamedTuple):
    contacts: list[Contact]  # the best first
    is_uncontended: bool
    retry_us: int  # when to choose again, if there is no reply by then


class GatewaySelector:
    def __init__(self, context: NodeContext, relay: int) -> None:
        self._context = context
        self._plan = context.environment.plan
        self._relay = relay
        self._uplink: Budget[UploadRequest] = Budget(context, is_upload=True)
        self._downlink: Budget[DownloadRequest] = Budget(context, is_upload=False)
        self._is_prompt = is_prompt_relay(context.environment.relays, relay)
        timing, max_factor = context.timing, MAX_BACKOFF_FACTOR
        if not self._is_prompt:
            max_factor = max(timing.tick_us // timing.slot_us, max_factor)
        self.backoff: Backoff[int] = Backoff(context, timing.slot_us, max_factor)
        self.slow_until_us: dict[int, int] = {}  # by satellite

    def choose_gateways(self, is_download: bool, is_urgent: bool = False) -> Selection:
        """A request that `is_urgent` goes to every gateway, also on contended links."""
        context, backoff = self._context, self.backoff
        now_us, timing = context.now_us, context.timing
        in_view = self._plan.list_relay_passes(self._relay, now_us, self._uplink.byte_count)
        contacts, retries_us = [], []
        for contact in in_view:
            satellite = contact.destination
            if backoff.count_timeouts(satellite) > 1 and backoff.is_delayed(satellite):
                retry_us = backoff.get_retry_us(satellite)
                is_distant = not self._is_prompt and retry_us > now_us + timing.poll_us
                retries_us.append(round_up(retry_us, timing.poll_us) if is_distant else retry_us)
            else:
                contacts.append(contact)
        candidates = contacts or list(in_view)
        inferior = self._list_inferior(candidates, is_download) if len(candidates) > 1 else []
        is_uncontended = self._are_uncontended(candidates, is_download)
        is_broadcast = (is_uncontended or is_urgent) and self._is_prompt
        if is_broadcast:
            # Without another gateway, a repeat delays no one and finds a return at once.
            contacts = candidates
            contacts.sort(
                key=lambda item: (
                    backoff.count_timeouts(item.destination),
                    self._is_slow(item.destination),
                    item in inferior,
                    -item.end_us,
                )
            )
            retries_us = [now_us + timing.tick_us] if contacts else []
        if is_broadcast or not contacts:
            retries_us.append(self._plan.find_next_rise_us(self._relay, now_us))
        else:
            if contacts[1:]:
                contacts = [max(contacts, key=partial(self._rank_contact, inferior))]
            retries_us = [now_us + timing.request_timeout_us]
            if self._is_slow(contacts[0].destination):
                retries_us.append(self._plan.find_next_rise_us(self._relay, now_us))
        if contacts and not self._plan.get_contact(contacts[0].destination, context.node, now_us):
            retries_us += [self._plan.find_next_downlink_us(item, now_us) for item in in_view]
        # The last bytes of a download arrive one slot after the end of its contact.
        for contact in contacts:
            retries_us.append(contact.end_us + is_download * timing.slot_us)
        return Selection(contacts, is_uncontended, min(retries_us))

    def is_avoided(self, satellite: int) -> bool:
        """Return whether `satellite` is slow, and the best gateway in view is not."""
        if not self._is_slow(satellite):
            return False
        contacts = self.choose_gateways(is_download=False).contacts
        return bool(contacts) and not self._is_slow(contacts[0].destination)

    def limit_uplink(self, uplink: Contact) -> Contact:
        """Return `uplink` until a far faster one is in view, but for at least a tick.

        A gateway that is less reliable does not count, because `uplink` would be chosen again.
        """
        time_us = self._context.now_us
        min_end_us = time_us + self._context.timing.tick_us
        finish_us = min(uplink.end_us, time_us + _compute_transfer_us(self._uplink, uplink))
        while max(time_us, min_end_us) < finish_us:
            in_view = [
                item
                for item in self._plan.list_relay_passes(
                    self._relay, time_us, self._uplink.byte_count
                )
                if not self._is_less_reliable(item.destination, uplink.destination)
            ]
            inferior = self._list_inferior(in_view, is_download=False)
            if uplink.get_pass_key() in map(Contact.get_pass_key, inferior):
                return replace(uplink, end_us=max(time_us, min_end_us))
            time_us = self._plan.find_next_rise_us(self._relay, time_us)
        return uplink

    def get_uplink(self, satellite: int) -> Contact | None:
        return self._uplink.get_pass(self._context.node, satellite, self._context.now_us)

    def get_downlink(self, satellite: int) -> Contact | None:
        return self._downlink.get_pass(satellite, self._context.node, self._context.now_us)

    def _is_less_reliable(self, satellite: int, other: int) -> bool:
        if self._is_slow(satellite) and not self._is_slow(other):
            return True
        return self.backoff.count_timeouts(satellite) > self.backoff.count_timeouts(other)

    def _list_inferior(self, uplinks: list[Contact], is_download: bool) -> list[Contact]:
        """Return those whose transfer takes over a tick more than twice the fastest one's."""
        now_us, durations_us = self._context.now_us, []
        budget = self._downlink if is_download else self._uplink
        for uplink in uplinks:
            time_us, byte_count = max(now_us, uplink.start_us), self._downlink.byte_count
            downlink = self._plan.get_pass(uplink.destination, uplink.source, time_us, byte_count)
            contact = downlink and (downlink if is_download else uplink)
            durations_us.append(_compute_transfer_us(budget, contact) if contact else NEVER_US)
        limit_us = 2 * min(durations_us, default=0) + self._context.timing.tick_us
        pairs = zip(uplinks, durations_us, strict=True)
        return [uplink for uplink, duration_us in pairs if duration_us > limit_us]

    def _is_slow(self, satellite: int) -> bool:
        return self._context.now_us < self.slow_until_us.get(satellite, 0)

    def _are_uncontended(self, uplinks: list[Contact], is_download: bool) -> bool:
        for uplink in uplinks:
            if self._uplink.is_contended(uplink.kbit_s):
                return False
            downlink = is_download and self.get_downlink(uplink.destination)
            if downlink and self._downlink.is_contended(downlink.kbit_s):
                return False
        return True

    def _rank_contact(self, inferior: list[Contact], contact: Contact) -> tuple[int, ...]:
        """Rendezvous hashing spreads a region's relays over the satellites that answer."""
        context, satellite = self._context, contact.destination
        return (
            self.backoff.count_timeouts(satellite) < 2,
            contact.end_us - context.now_us > context.timing.tick_us,
            not self._is_slow(satellite),
            contact not in inferior,
            rank_by_hash(self._relay, satellite),
        )


def is_prompt_relay(relays: Relays, relay: int) -> bool:
    if relays.count <= SMALL_FLEET_RELAY_COUNT:
        return True
    regions, stride = relays.region_index, -(-relays.count // PROMPT_RELAY_COUNT)
    return int((regions[:relay] == regions[relay]).sum()) % stride == 0


def rank_by_hash(relay: int, satellite: int) -> int:
    return zlib.crc32(b"%d/%d" % (relay, satellite)) * 2654435761 % 2**32


def _compute_transfer_us(budget: Budget[Any], contact: Contact) -> int:
    return compute_transmission_us(budget.byte_count, min(contact.kbit_s, budget.kbit_s))
