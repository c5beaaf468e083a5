"""Sends a large packet body straight to its destination's process, instead of along every hop.

A satellite that forwards a packet never reads its body, and the link model charges the packet's
`byte_count`. So the hops carry a `DetachedBody`, and the body is attached again when the packet
enters the destination's process. No result depends on it. See journal/cluster.md.
"""

import functools
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import IO

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.exchanges import PeerSender
from orbitsplit.backends.frames import EnvelopeBatch, PacketBody, PeerFrame
from orbitsplit.protocol.messages import Packet, SatelliteMessage
from orbitsplit.records.files import add_path_to_errors
from orbitsplit.simulation.control import Delivery, DetachedBody, decode_detached_body
from orbitsplit.simulation.link_quality import get_link_quality
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World

MIN_DETACHED_BYTES = 16384
_decode_body = msgspec.msgpack.Decoder(SatelliteMessage).decode


class DetachedBodies:
    def __init__(
        self,
        world: World,
        placement: Placement,
        index: int,
        peers: PeerSender,
        accept_batch: Callable[[EnvelopeBatch], None],
        is_standing: bool = False,
    ) -> None:
        """`accept_batch` gets each received batch once the bodies that it needs have arrived.

        With `is_standing`, this object outlives the crashes of its host's nodes.
        """
        self._placement = placement
        self._index = index
        self._send_frame = peers.send_frame
        self._accept_batch = accept_batch
        self._round_us = world.timing.round_us
        # A body is attached once, so a link that duplicates packets must carry it.
        faults, tier = world.scenario.list_all_faults(), world.scenario.round.get_core_tier()
        has_duplicates = get_link_quality(world.scenario.links, tier).duplicate_fraction > 0
        has_duplicates |= any(fault.rate_factor for fault in faults)  # see `Network.handle_delayed`
        has_duplicates |= world.scenario.links.has_contact_faults()  # see `Packet.is_redundant`
        self._has_crashes = not is_standing and any(fault.kind == "crash" for fault in faults)
        has_router = bool(placement.list_routers(index))
        self._is_enabled = has_router and not has_duplicates and self._survives_faults(index)
        self._unsent: list[tuple[int, PacketBody]] = []
        self._bodies: dict[DetachedBody, SatelliteMessage] = {}  # in order of arrival
        self._spilled: dict[DetachedBody, tuple[int, int]] = {}  # length and offset
        self._incomplete: list[EnvelopeBatch] = []
        self._void_until_us = -1

    def send_frame(self, host: int, frame: PeerFrame) -> None:
        if self._is_enabled and isinstance(frame, EnvelopeBatch):
            for envelope in frame.envelopes:
                packet = envelope.message
                if isinstance(packet, Packet) and packet.byte_count >= MIN_DETACHED_BYTES:
                    target = self._find_destination_host(packet)
                    if target is None or target == host or isinstance(packet.body, bytes):
                        continue
                    if self._survives_faults(target):
                        key = DetachedBody(envelope.creator, envelope.created_us, envelope.counter)
                        self._unsent.append((target, PacketBody(key, packet.body)))
                        envelope.message = replace(packet, body=msgspec.msgpack.encode(key))
        self._send_frame(host, frame)

    def flush_bodies(self) -> None:
        """Send the slot's bodies. They follow its batches, for which the next slot waits."""
        unsent, self._unsent = self._unsent, []
        for host, frame in unsent:
            if host == self._index:  # the route leaves this process and returns
                self.receive_body(frame)
            else:
                self._send_frame(host, frame)

    def receive_batch(self, batch: EnvelopeBatch) -> None:
        if self._is_enabled and not self._attach_bodies(batch):
            self._incomplete.append(batch)
        else:
            self._accept_batch(batch)

    def receive_body(self, frame: PacketBody) -> None:
        self._bodies[frame.key] = frame.body
        # The body of a lost packet is never claimed, but no timeout can prove that it was lost.
        while (key := next(iter(self._bodies))).created_us < frame.key.created_us - self._round_us:
            data = msgspec.msgpack.encode(self._bodies.pop(key))
            self._spilled[key] = (len(data), self._spill_file.tell())
            with add_path_to_errors(Path(tempfile.gettempdir())):
                self._spill_file.write(data)
                self._spill_file.flush()
        self._retry_batches()

    def find_body(self, key: DetachedBody) -> SatelliteMessage | None:
        """Return the body of `key` if it has arrived, and its packet has not."""
        if key not in self._spilled:
            return self._bodies.get(key)
        body: SatelliteMessage = _decode_body(
            os.pread(self._spill_file.fileno(), *self._spilled[key])
        )
        return body

    def void_bodies(self, until_us: int) -> None:
        """Stop waiting for bodies sent up to `until_us`, when a process died. Their packets are lost."""
        self._void_until_us = max(self._void_until_us, until_us)
        self._retry_batches()

    @functools.cached_property
    def _spill_file(self) -> IO[bytes]:
        return tempfile.TemporaryFile()

    def _survives_faults(self, host: int) -> bool:
        """A scenario's crash kills a process that has one node, and the bodies that it holds."""
        return not self._has_crashes or len(self._placement.list_nodes(host)) > 1

    def _find_destination_host(self, packet: Packet) -> int | None:
        """Return None for a packet with several destinations."""
        branch = packet.branch
        while len(branch.children) == 1 and not branch.is_destination:
            branch = branch.children[0]
        return None if branch.children else self._placement.node_hosts[branch.satellite]

    def _retry_batches(self) -> None:
        batches, self._incomplete = self._incomplete, []
        for batch in batches:
            self.receive_batch(batch)

    def _attach_bodies(self, batch: EnvelopeBatch) -> bool:
        """Return False if a body is still on its way."""
        is_complete = True
        for envelope in batch.envelopes:
            packet = envelope.message
            if not (
                type(packet) is Packet
                and type(packet.body) is bytes
                and type(envelope) is Delivery
                and self._find_destination_host(packet) == self._index
            ):
                continue
            key = decode_detached_body(packet.body)
            if body := self.find_body(key):
                envelope.message = replace(packet, body=body)
                self._bodies.pop(key, None)
                self._spilled.pop(key, None)
            elif key.created_us <= self._void_until_us:
                batch.envelopes = [other for other in batch.envelopes if other is not envelope]
            else:
                is_complete = False
        return is_complete
