"""The link model of one satellite or relay: it turns sends into timed events.

Nothing is queued between slot boundaries, so a satellite's outgoing channels are run one slot
ahead. Its shared uplink is run one slot behind, because it receives the relays' offers a slot
after they are made. A finished upload waits in the radio until the satellite next polls it, and so
does a download from a long queue at its relay. Their events then share slots.

The link layer repeats the lost frames of a long message (`selective_repeat.py`), and acknowledges
each message. A sender whose message of one frame was lost, or whose peer is down or cut off,
notices the missing acknowledgement after a timeout and cannot tell which it was. After the same
timeout, it notices that the frames of a bulk packet are acknowledged below the planned rate.
A satellite that stops loses the state of its uplink, so a relay that was uploading to it learns
only that the acknowledgements have ended: it gets an undelivered part without data.
Once all of a relay's links have been down for W, its link layer repeats its requests itself and
reports no timeout. They cross when the links return, so a long outage costs no slot for each repeat.

A part of a version or upload is delivered in segments as it crosses, under one header, and so are
the bytes that had crossed when its contact ends. It replaces the link's earlier transfers, except
those of the same upload, and those of a version that it continues.

A slowed ground link queues no message or byte of an upload that is in its queue already, and a relay's
repeat of an earlier request yields to its upload. An upload's segments are split as they cross it,
so that the gateway's crosslinks do not wait for a whole one.

A downlink checks a whole version against its digest, once for all of the relays that get those bytes.
"""

import math
from collections.abc import Mapping
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.rows import Contact
from orbitsplit.protocol.messages import (
    BULK_KINDS,
    LOGGED_KINDS,
    TRAFFIC_PRIORITIES,
    LinkMessage,
    Packet,
    RateProbe,
    TrafficKind,
    UploadPart,
    VersionPart,
    measure_message,
)
from orbitsplit.protocol.policies import create_generator
from orbitsplit.records.events import ContactFailed, Row, Transmission, TransmissionLost
from orbitsplit.scenario.sections.network import ROUTER_TIERS
from orbitsplit.simulation.channel import Channel, Transfer
from orbitsplit.simulation.conditions import RUNNING, Conditions
from orbitsplit.simulation.control import AnyEnvelope, Delivery, Undelivered, UplinkOffer
from orbitsplit.simulation.link_quality import LinkQuality, get_link_quality
from orbitsplit.simulation.repeated_messages import remove_queued_content
from orbitsplit.simulation.selective_repeat import compute_frame_byte_count, draw_repeats
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

UNPOLLED_DOWNLOAD_COUNT = 4  # the first of a queue, so that some relays always start at once
MIN_POLLED_RELAY_COUNT = 16  # In a smaller fleet, few events would share a poll's slot.
SEGMENTS_PER_PASS_WINDOW = 32
MIN_SEGMENT_BYTE_COUNT = 256
REPEAT_PRIORITY = TRAFFIC_PRIORITIES["upload"] + 1
MAX_EVENT_US = NEVER_US // 2
Send = tuple[int, LinkMessage, TrafficKind]
_is_polled = attrgetter("is_polled")


class OpenLink(msgspec.Struct, frozen=True, gc=False):
    """What the transfers share that start in one direction of a link before `valid_until_us`."""

    valid_until_us: int
    kbit_s: float
    close_us: int
    delay_us: int
    quality: LinkQuality
    frame_byte_count: int  # at `kbit_s`


class Links:
    """The relay's side, and what it shares with the satellite's."""

    def __init__(self, world: World, conditions: Conditions, node: int) -> None:
        self._world = world
        self._conditions = conditions
        self._node = node
        self._slot_us = world.timing.slot_us
        self._counter = 0
        self.envelopes: list[AnyEnvelope] = []
        self.log: list[Row] = []
        self.is_round_overdue = False  # as far as the node knows
        # By satellite, the earliest end of the last part, and an empty part at its end offset.
        self._uploads: dict[int, tuple[int, UploadPart]] = {}
        self._outage_start_us = NEVER_US  # of the first message that the relay's outage has lost
        # The last request of each satellite and type that awaits the outage's end, and its expiry.
        self._repeated_sends: dict[tuple[int, str], tuple[int, Send]] = {}

    def get_wake_us(self) -> int:
        return NEVER_US

    def get_backlog(self) -> Mapping[int, int]:
        return {}

    def is_transmitting(self, relay_node: int) -> bool:
        return False

    def is_training_stopped(self) -> bool:
        return self._conditions.is_training_stopped

    def is_receiving(self, relay_node: int) -> bool:
        return False

    def receive_offers(self, now_us: int, offers: list[UplinkOffer]) -> None:
        """Only a satellite has an uplink."""

    def needs_rate_update(self, now_us: int) -> bool:
        """Return whether `update_rates` must run in the slot in which a fault begins or ends."""
        is_busy = self.get_wake_us() != NEVER_US or self._list_interrupted_uploads(now_us)
        return bool(is_busy or self._has_outage_ended())

    def _list_interrupted_uploads(self, now_us: int) -> list[int]:
        """Return the satellites that have stopped before the relay's upload can have ended."""
        return [
            satellite
            for satellite, (end_us, _) in self._uploads.items()
            if now_us <= end_us and self._conditions.states[satellite] != RUNNING
        ]

    def update_rates(self, now_us: int) -> None:
        for satellite in self._list_interrupted_uploads(now_us):
            self._report_undelivered(now_us, self._node, satellite, self._uploads.pop(satellite)[1])
        if self._has_outage_ended():
            sends = [send for end_us, send in self._repeated_sends.values() if now_us < end_us]
            self._outage_start_us, self._repeated_sends = NEVER_US, {}
            self.transmit_messages(now_us, sends)

    def cancel_writes(self, now_us: int, sends: list[Send]) -> None:
        """Only a satellite has replicas."""

    def transmit_messages(self, now_us: int, sends: list[Send]) -> None:
        for satellite, message, kind in sends:
            if factor := self._conditions.get_rate_factor(self._node, satellite):
                self._counter += 1
                self.envelopes.append(
                    UplinkOffer(
                        now_us + self._slot_us,
                        self._node,
                        now_us,
                        self._counter,
                        satellite,
                        self._node,
                        message,
                        kind,
                        factor,
                    )
                )
                if type(message) is UploadPart:
                    self._record_upload(now_us, satellite, message)
            elif not self._repeat_request(now_us, (satellite, message, kind)):
                self._report_undelivered(now_us, self._node, satellite, message)

    def _is_cut_off(self) -> bool:
        return not self._conditions.get_rate_factor(self._node, self._node)

    def _has_outage_ended(self) -> bool:
        return self._outage_start_us != NEVER_US and not self._is_cut_off()

    def _repeat_request(self, now_us: int, send: Send) -> bool:
        """Return whether the link layer repeats the lost `send` until its contact ends."""
        world, (satellite, message, _) = self._world, send
        if world.node_table.has_carriers or not self._is_cut_off():
            return False
        self._outage_start_us = min(self._outage_start_us, now_us)
        is_recent = now_us < self._outage_start_us + world.timing.pass_window_us
        contact = world.plan.get_pass(self._node, satellite, now_us, measure_message(message))
        if is_recent or contact is None or isinstance(message, UploadPart):
            return False
        key = (satellite, type(message).__name__)
        self._repeated_sends.pop(key, None)  # The order is that of the sends.
        self._repeated_sends[key] = (contact.end_us, send)
        return True

    def _record_upload(self, now_us: int, satellite: int, part: UploadPart) -> None:
        byte_count = measure_message(part)
        if contact := self._world.plan.get_pass(self._node, satellite, now_us, byte_count):
            end_us = now_us + compute_transmission_us(byte_count, contact.kbit_s)
            self._uploads[satellite] = (
                min(round_up(end_us, self._slot_us), contact.end_us),
                replace(part, offset=part.offset + len(part.data), data=b""),
            )

    def _report_undelivered(
        self, now_us: int, source: int, destination: int, message: LinkMessage
    ) -> None:
        self._counter += 1
        arrival_us = now_us + self._world.timing.link_timeout_us
        self.envelopes.append(
            Undelivered(arrival_us, self._node, now_us, self._counter, source, destination, message)
        )


class SatelliteLinks(Links):
    # The last one of each type on each slowed uplink, with its source and the end of its contact.
    _requests: tuple[tuple[int, int, LinkMessage], ...] = ()

    def __init__(self, world: World, conditions: Conditions, node: int, boot_us: int) -> None:
        super().__init__(world, conditions, node)
        links = world.scenario.links
        self._generator = create_generator(world.scenario.seed, "links", node, boot_us)
        self._node_table = world.node_table
        self._uplink = Channel(links.satellite_uplink_kbit_s, self.log)
        self._downlink = Channel(links.satellite_downlink_kbit_s, self.log)
        self._crosslinks: dict[int, Channel] = {}  # only those with a queue
        self._router_qualities = {tier: get_link_quality(links, tier) for tier in ROUTER_TIERS}
        self._region_qualities = [
            get_link_quality(links, "relay", region) for region in world.relays.region_names
        ]
        self._open_links: dict[tuple[int, int], OpenLink] = {}  # by source and destination
        self._block_end_us = 0  # of the contact plan's block that they are from
        self._poll_period = (-1, 0)  # the index of a pass window, and the period in it
        self._failed_ends_us: dict[tuple[int, int], int] = {}  # by link, of the last logged contact
        self._segment_us = world.timing.pass_window_us // SEGMENTS_PER_PASS_WINDOW
        self._next_split_us = NEVER_US  # of the segments on slowed uplinks

    def get_wake_us(self) -> int:
        wake_us, downlink, uplink = self._next_split_us, self._downlink, self._uplink
        if (event_us := downlink.next_event_us) != NEVER_US:
            if downlink.queue and all(map(_is_polled, downlink.queue)):
                event_us = round_up(event_us, self._world.timing.poll_us)
            wake_us = min(wake_us, event_us - self._slot_us)
        for channel in self._crosslinks.values():
            wake_us = min(wake_us, channel.next_event_us - self._slot_us)
        if (event_us := uplink.next_event_us) != NEVER_US:
            if uplink.queue and uplink.queue[0].kind == "upload" == uplink.queue[-1].kind:
                event_us = round_up(event_us, self._get_poll_us(event_us))
            wake_us = min(wake_us, event_us)
        return wake_us if wake_us < MAX_EVENT_US else NEVER_US

    def get_backlog(self) -> Mapping[int, int]:
        if not self._crosslinks:
            return {}
        return {
            neighbor: channel.estimate_drain_us() for neighbor, channel in self._crosslinks.items()
        }

    def is_transmitting(self, relay_node: int) -> bool:
        return bool(self._downlink.list_transfers(self._node, relay_node))

    def is_receiving(self, relay_node: int) -> bool:
        return bool(self._uplink.list_transfers(relay_node, self._node))

    def receive_offers(self, now_us: int, offers: list[UplinkOffer]) -> None:
        if self._downlink.next_event_us <= now_us:
            self._advance_channel(now_us, self._downlink, now_us)
        offered_us = now_us - self._slot_us
        if self._uplink.next_event_us <= offered_us:
            self._advance_channel(now_us, self._uplink, offered_us)
        for offer in offers:
            if offer.arrival_us == now_us:  # an earlier one waited out a pause
                transfer = self._create_transfer(
                    offered_us, offer.peer, self._node, offer.message, offer.kind, offer.rate_factor
                )
                if transfer is None:
                    self._report_undelivered(now_us, offer.peer, self._node, offer.message)
                else:
                    if offer.rate_factor < 1 and offer.kind == "control":
                        self._demote_repeat(now_us, transfer)
                    self._queue_segments(self._uplink, offered_us, transfer)
        if self._uplink.next_event_us <= now_us:
            self._advance_channel(now_us, self._uplink, now_us)
        split_us = self._next_split_us
        if now_us >= split_us or (self._uplink.active and split_us == NEVER_US):
            self._split_slowed_segments(now_us)

    def update_rates(self, now_us: int) -> None:
        for neighbor, channel in self._crosslinks.items():
            factor = self._conditions.get_rate_factor(self._node, neighbor)
            for transfer in channel.list_transfers(self._node, neighbor):
                if 0 < factor * transfer.planned_kbit_s < transfer.link_kbit_s:
                    self._report_delay(now_us, transfer)
        for channel in (self._uplink, self._downlink, *self._crosslinks.values()):
            channel.update_rates(now_us, self._conditions.get_rate_factor)
            self._advance_channel(now_us, channel, now_us)
        self._remove_empty_channels()
        self._split_slowed_segments(now_us)

    def cancel_writes(self, now_us: int, sends: list[Send]) -> None:
        """Remove this satellite's packets of a record's priority from the queues and from `sends`."""

        def is_write(message: LinkMessage, priority: int) -> bool:
            is_own = isinstance(message, Packet) and message.source == self._node
            return is_own and priority == TRAFFIC_PRIORITIES["record"]

        sends[:] = [send for send in sends if not is_write(send[1], TRAFFIC_PRIORITIES[send[2]])]
        for neighbor, channel in self._crosslinks.items():
            for transfer in channel.list_transfers(self._node, neighbor):
                if is_write(transfer.message, transfer.priority):
                    channel.cancel_transfer(now_us, transfer)

    def transmit_messages(self, now_us: int, sends: list[Send]) -> None:
        slot_end_us = now_us + self._slot_us
        free_us: dict[int, int] = {}
        if len(sends) > 1:
            sends.sort(key=lambda send: TRAFFIC_PRIORITIES[send[2]])
        for destination, message, kind in sends:
            factor = self._conditions.get_rate_factor(self._node, destination)
            transfer = self._create_transfer(now_us, self._node, destination, message, kind, factor)
            if transfer is None:
                self._report_undelivered(now_us, self._node, destination, message)
                continue
            if destination in self._node_table.relays:
                transfer.is_polled = (
                    kind == "version"
                    and len(self._downlink.queue) >= UNPOLLED_DOWNLOAD_COUNT
                    and self._get_poll_us(now_us) > self._slot_us
                )
                self._queue_segments(self._downlink, now_us, transfer)
                continue
            if transfer.quality.loss_fraction:
                self._draw_repeats(transfer)
            start_us = free_us.get(destination, now_us)
            if destination not in self._crosslinks:
                # Most messages cross an idle link within the slot, and need no queue.
                finish_us = start_us + compute_transmission_us(
                    transfer.remaining_bytes, transfer.link_kbit_s
                )
                if finish_us < min(slot_end_us, transfer.close_us):
                    free_us[destination] = finish_us
                    self.log.append(
                        Transmission(
                            start_us,
                            finish_us,
                            self._node,
                            destination,
                            transfer.remaining_bytes,
                            transfer.kind,
                        )
                    )
                    self._complete_transfer(now_us, transfer, finish_us, True)
                    if (
                        factor < 1
                        and isinstance(message, Packet)
                        and type(message.body) is RateProbe
                    ):
                        self._report_delay(now_us, transfer)
                    continue
                self._crosslinks[destination] = Channel(math.inf, self.log)
            self._crosslinks[destination].add_transfer(start_us, transfer)
            if factor < 1:
                self._report_delay(now_us, transfer)
        if self._downlink.next_event_us <= slot_end_us:
            self._advance_channel(now_us, self._downlink, slot_end_us)
        if self._crosslinks:
            for channel in self._crosslinks.values():
                if channel.next_event_us <= slot_end_us:
                    self._advance_channel(now_us, channel, slot_end_us)
            self._remove_empty_channels()

    def _split_slowed_segments(self, now_us: int) -> None:
        """Deliver what has crossed of the segment on each slowed uplink, and schedule the next split."""
        self._next_split_us = NEVER_US
        for transfer in self._uplink.active:
            is_slowed = transfer.link_kbit_s < transfer.planned_kbit_s
            if not (is_slowed and isinstance(transfer.message, UploadPart)):
                continue
            self._uplink.update_remaining_bytes(now_us, transfer)
            crossed, rest = self._split_part(transfer)
            if isinstance(crossed, UploadPart) and len(crossed.data) >= MIN_SEGMENT_BYTE_COUNT:
                transfer.whole_message = transfer.whole_message or transfer.message
                transfer.message = rest
                self._deliver_message(now_us, transfer, crossed, now_us)
            self._next_split_us = now_us + self._segment_us

    def _advance_channel(self, now_us: int, channel: Channel, until_us: int) -> None:
        for transfer, finish_us, is_complete in channel.advance_time(
            until_us, self._enter_adjacent_row
        ):
            self._complete_transfer(now_us, transfer, finish_us, is_complete)

    def _enter_adjacent_row(self, transfer: Transfer) -> bool:
        """Move `transfer` to its link's next row, at `close_us`. Return whether that is open."""
        plan, time_us = self._world.plan, transfer.close_us
        row = plan.find_continuation(transfer.source, transfer.destination, time_us)
        if row is None or (close_us := plan.find_close_us(row, time_us)) <= time_us:
            return False
        # The uplink runs behind `_conditions`, whose factor may not apply yet at `row.start_us`.
        factor = transfer.link_kbit_s / transfer.planned_kbit_s
        transfer.planned_kbit_s, transfer.link_kbit_s = row.kbit_s, row.kbit_s * factor
        transfer.close_us = close_us
        transfer.light_us = row.delay_us + (transfer.repeats.delay_us if transfer.repeats else 0)
        return True

    def _report_delay(self, now_us: int, transfer: Transfer) -> None:
        packet = transfer.message
        if isinstance(packet, Packet) and packet.kind in BULK_KINDS:
            delayed = replace(packet, is_delayed=True)
            self._report_undelivered(now_us, self._node, transfer.destination, delayed)

    def _demote_repeat(self, now_us: int, transfer: Transfer) -> None:
        plan, end_us = self._world.plan, transfer.close_us
        if joined := plan.find_joined_pass(transfer.source, self._node, end_us - 1):
            end_us = joined.end_us
        entry = (transfer.source, end_us, transfer.message)
        if entry in self._requests:
            transfer.priority = REPEAT_PRIORITY
            return
        others = [
            (source, close_us, message)
            for source, close_us, message in self._requests
            if close_us > now_us
            and (source, type(message)) != (transfer.source, type(transfer.message))
        ]
        self._requests = (*others, entry)

    def _queue_segments(self, channel: Channel, time_us: int, transfer: Transfer) -> None:
        if transfer.link_kbit_s < transfer.planned_kbit_s:
            others = channel.list_transfers(transfer.source, transfer.destination)
            queued = [
                item.whole_message or item.message
                for item in others
                if item.priority <= transfer.priority
            ]
            if not isinstance(transfer.message, VersionPart):
                if (rest := remove_queued_content(transfer.message, queued)) is None:
                    return
                transfer.message, transfer.remaining_bytes = rest, measure_message(rest)
        part, segments = transfer.message, [transfer]
        if type(part) is VersionPart or type(part) is UploadPart:
            if others := channel.list_transfers(transfer.source, transfer.destination):
                for other in _list_replaced_transfers(part, others):
                    channel.cancel_transfer(time_us, other)
            kbit_s = transfer.planned_kbit_s
            if self._node_table.has_carriers and channel is self._uplink:
                # Each segment has a receipt, and the last one of a pass can be too late.
                kbit_s = min(kbit_s, self._world.scenario.links.satellite_uplink_kbit_s)
            size = max(int(kbit_s * self._segment_us / 8000), MIN_SEGMENT_BYTE_COUNT)
            if len(part.data) > size:
                segments = []
                for start in range(0, len(part.data), size):
                    data = part.data[start : start + size]
                    segment = replace(part, offset=part.offset + start, data=data)
                    segments.append(replace(transfer, message=segment, remaining_bytes=len(data)))
                segments[0].remaining_bytes += transfer.remaining_bytes - len(part.data)
        for segment_transfer in segments:
            if transfer.quality.loss_fraction:
                self._draw_repeats(segment_transfer)
            channel.add_transfer(time_us, segment_transfer)

    def _draw_repeats(self, transfer: Transfer) -> None:
        """A control message of one frame is not repeated: its sender notices the loss."""
        timing, kbit_s, kind = self._world.timing, transfer.link_kbit_s, type(transfer.message)
        byte_count, frame_size = int(transfer.remaining_bytes), transfer.frame_byte_count
        if byte_count > frame_size or kind is VersionPart or kind is UploadPart:
            loss_fraction = transfer.quality.loss_fraction
            transfer.repeats = repeats = draw_repeats(
                self._generator, timing, loss_fraction, kbit_s, byte_count, frame_size
            )
            if repeats.lost_frames:
                transfer.remaining_bytes += repeats.count_bytes()
                transfer.light_us += repeats.delay_us
            transfer.byte_count = transfer.remaining_bytes

    def _get_poll_us(self, time_us: int) -> int:
        """No upload waits for a poll in an overdue round, or after a gap in all coverage."""
        world, window_us = self._world, self._world.timing.pass_window_us
        if world.relays.count < MIN_POLLED_RELAY_COUNT or self.is_round_overdue:
            return self._slot_us
        if world.node_table.has_carriers:  # No commit depends on one poll.
            return world.timing.poll_us
        index = time_us // window_us
        if index != self._poll_period[0] and time_us < NEVER_US:
            start_us, end_us = max(index - 2, 1) * window_us, (index + 1) * window_us
            is_covered = world.plan.is_coverage_continuous(start_us, end_us)
            self._poll_period = (index, world.timing.poll_us if is_covered else self._slot_us)
        return self._poll_period[1] or self._slot_us

    def _remove_empty_channels(self) -> None:
        self._crosslinks = {
            neighbor: channel for neighbor, channel in self._crosslinks.items() if channel.queue
        }

    def _get_quality(self, source: int, destination: int) -> LinkQuality:
        if self._node_table.is_crosslink(source, destination):
            is_satellite = self._node_table.is_satellite
            ground_count = 2 - is_satellite(source) - is_satellite(destination)
            return self._router_qualities[ROUTER_TIERS[ground_count]]
        relay = self._node_table.get_link_relay_index(source, destination)
        return self._region_qualities[int(self._world.relays.region_index[relay])]

    def _create_transfer(
        self,
        time_us: int,
        source: int,
        destination: int,
        message: LinkMessage,
        kind: TrafficKind,
        factor: float,
    ) -> Transfer | None:
        """Return None if the link is closed at `time_us`."""
        if not factor:
            return None
        link = self._open_links.get((source, destination))
        if link is None or time_us >= link.valid_until_us:
            link = self._find_open_link(time_us, source, destination)
            if link is None:
                return None
        kbit_s, frame_size = link.kbit_s * factor, link.frame_byte_count
        if factor != 1:
            frame_size = compute_frame_byte_count(self._world.timing, kbit_s)
        return Transfer(
            source,
            destination,
            message,
            LOGGED_KINDS.get(kind, kind),
            TRAFFIC_PRIORITIES[kind],
            measure_message(message),
            link.kbit_s,
            kbit_s,
            link.close_us,
            link.delay_us,
            link.quality,
            frame_size,
        )

    def _find_open_link(self, time_us: int, source: int, destination: int) -> OpenLink | None:
        """Look up the link in the plan, and keep it in `_open_links` unless it is closed."""
        plan = self._world.plan
        contact = plan.get_contact(source, destination, time_us)
        if contact is None:
            return None
        if self._node_table.has_carriers:
            self._log_failed_contact(time_us, contact)
        close_us = plan.find_close_us(contact, time_us)
        if close_us <= time_us:
            return None
        if (block_end_us := round_up(time_us + 1, BLOCK_US)) != self._block_end_us:
            self._open_links, self._block_end_us = {}, block_end_us
        link = self._open_links[source, destination] = OpenLink(
            min(close_us, block_end_us),  # The next block has its own row of the contact.
            contact.kbit_s,
            close_us,
            contact.delay_us,
            self._get_quality(source, destination),
            compute_frame_byte_count(self._world.timing, contact.kbit_s),
        )
        return link

    def _log_failed_contact(self, time_us: int, row: Contact) -> None:
        if not self._world.scenario.links.has_contact_faults():
            return
        link, plan = (row.source, row.destination), self._world.plan
        contact = plan.find_undivided_contact(row, time_us)
        close_us = plan.get_real_end_us(contact, time_us)
        if close_us < contact.end_us and self._failed_ends_us.get(link) != contact.end_us:
            self._failed_ends_us[link] = contact.end_us
            self.log.append(ContactFailed(time_us, close_us, contact.end_us, *link, row.kbit_s))

    def _log_loss(self, transfer: Transfer, end_us: int, byte_count: int) -> None:
        source, destination = transfer.source, transfer.destination
        node_table = self._node_table
        is_carried = node_table.has_carriers and not node_table.is_terrestrial(source, destination)
        if is_carried or not node_table.is_crosslink(source, destination):
            start_us = max(end_us - compute_transmission_us(byte_count, transfer.link_kbit_s), 0)
            self.log.append(TransmissionLost(start_us, end_us, source, destination, transfer.kind))

    def _log_lost_frames(self, transfer: Transfer, finish_us: int) -> None:
        sent_count = transfer.byte_count - transfer.remaining_bytes
        for end, size in transfer.repeats.lost_frames if transfer.repeats else ():
            if end <= sent_count:
                since_us = compute_transmission_us(sent_count - end, transfer.link_kbit_s)
                self._log_loss(transfer, finish_us - since_us, size)

    def _split_part(self, transfer: Transfer) -> tuple[LinkMessage | None, LinkMessage]:
        """Return what had crossed of a part when its contact ended, if anything, and the rest."""
        part = transfer.message
        if isinstance(part, VersionPart | UploadPart):
            rest_count = transfer.remaining_bytes
            if repeats := transfer.repeats:
                rest_count -= repeats.count_lost_bytes(transfer.byte_count)
                rest_count += repeats.count_lost_bytes(
                    transfer.byte_count - transfer.remaining_bytes
                )
            count = len(part.data) - max(math.ceil(rest_count), 1)
            if count > 0 and self._conditions.get_rate_factor(
                transfer.source, transfer.destination
            ):
                rest = replace(part, offset=part.offset + count, data=part.data[count:])
                return replace(part, data=part.data[:count]), rest
        return None, part

    def _complete_transfer(
        self, now_us: int, transfer: Transfer, finish_us: int, is_complete: bool
    ) -> None:
        quality, repeats = transfer.quality, transfer.repeats
        crossed, rest = (transfer.message, None) if is_complete else self._split_part(transfer)
        if repeats and repeats.lost_frames:
            self._log_lost_frames(transfer, finish_us)
        if crossed is None or (not repeats and quality.draw_loss(self._generator)):
            rest = transfer.message
            if crossed is not None:
                self._log_loss(transfer, finish_us, measure_message(crossed))
            crossed = None
        if rest is not None:
            self._report_undelivered(now_us, transfer.source, transfer.destination, rest)
        if crossed is not None:
            self._deliver_message(now_us, transfer, crossed, finish_us)

    def _deliver_message(
        self, now_us: int, transfer: Transfer, message: LinkMessage, finish_us: int
    ) -> None:
        period_us = self._slot_us
        if transfer.is_polled:
            period_us = self._world.timing.poll_us
        elif transfer.destination == self._node and transfer.kind == "upload":
            period_us = self._get_poll_us(finish_us)
        for index, delay_us in enumerate(transfer.quality.draw_delays_us(self._generator)):
            arrival_us = round_up(finish_us + transfer.light_us + delay_us, period_us)
            arrival_us += index * self._slot_us
            self._counter += 1
            self.envelopes.append(
                Delivery(
                    arrival_us,
                    self._node,
                    now_us,
                    self._counter,
                    transfer.destination,
                    transfer.source,
                    message,
                )
            )


def _list_replaced_transfers(
    part: VersionPart | UploadPart, transfers: list[Transfer]
) -> list[Transfer]:
    queued = [(item, item.message) for item in transfers]
    if isinstance(part, UploadPart):
        return [
            item
            for item, other in queued
            if isinstance(other, UploadPart) and other.header != part.header
        ]
    versions = [(item, other) for item, other in queued if isinstance(other, VersionPart)]
    for _, last in versions[-1:]:
        if (last.version, last.offset + len(last.data)) == (part.version, part.offset):
            return []
    return [item for item, _ in versions]
