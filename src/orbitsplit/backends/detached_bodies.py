"""Sends a large packet body straight to its destination's process, instead of along every hop.

A satellite that forwards a packet never reads its body, and the link model charges the packet's
`byte_count`. So the hops carry a `DetachedBody`, and the body is attached again when the packet
enters the destination's process. No result depends on it. See journal/cluster.md.
"""

import os
import tempfile
from collections.abc import Callable, Collection
from pathlib import Path
from typing import IO

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.exchanges import PeerSender
from orbitsplit.backends.frames import EnvelopeBatch, PacketBody
from orbitsplit.protocol.messages import Packet, SatelliteMessage
from orbitsplit.records.files import add_path_to_errors
from orbitsplit.records.member_values import create_frame_decoder, create_frame_encoder
from orbitsplit.simulation.control import AnyEnvelope, Delivery, DetachedBody, decode_detached_body
from orbitsplit.simulation.link_quality import get_link_quality
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World

MIN_DETACHED_BYTES = 16384
_encode_body, _decode_body = create_frame_encoder().encode, create_frame_decoder(SatelliteMessage)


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
        self._peers = peers
        self._accept_batch = accept_batch
        self._round_us = world.timing.round_us
        # A body is dropped once it is attached, so a link that duplicates packets must carry it.
        faults, tier = world.scenario.list_all_faults(), world.scenario.round.get_core_tier()
        has_duplicates = get_link_quality(world.scenario.links, tier).duplicate_fraction > 0
        has_duplicates |= any(fault.rate_factor for fault in faults)  # see `Network.handle_delayed`
        self._has_crashes = not is_standing and any(fault.kind == "crash" for fault in faults)
        has_router = bool(placement.list_routers(index))
        self._is_enabled = has_router and not has_duplicates and self._survives_faults(index)
        self.unsent: list[tuple[int, PacketBody]] = []
        self._bodies: dict[DetachedBody, SatelliteMessage] = {}  # in order of arrival
        self._spilled: dict[DetachedBody, tuple[int, int]] = {}  # length and offset
        self._spill_file: IO[bytes] | None = None
        self._retained: set[DetachedBody] = set()  # by the last checkpoint
        self.spilled_byte_count = 0  # since the host's last report, without those
        self._incomplete: list[EnvelopeBatch] = []
        self._void_until_us = -1

    def detach_body(self, envelope: AnyEnvelope, packet: Packet, host: int) -> bool:
        """Return whether `envelope` now carries `packet` without a body, which `host` does not need."""
        if not self._is_enabled or packet.byte_count < MIN_DETACHED_BYTES:
            return False
        if (target := self._find_destination_host(packet)) is None or target == host:
            return False
        if not isinstance(packet.body, bytes):
            if not self._survives_faults(target):
                return False
            key = DetachedBody(envelope.creator, envelope.created_us, envelope.counter)
            self.unsent.append((target, PacketBody(key, packet.body)))
            envelope.message = replace(packet, body=msgspec.msgpack.encode(key))
        return True

    def flush_bodies(self) -> None:
        """Send the slot's bodies. They follow its batches, for which the next slot waits."""
        unsent, self.unsent = self.unsent, []
        for host, frame in unsent:
            if host == self._index:  # the route leaves this process and returns
                self.receive_body(frame)
            else:
                self._peers.send_frame(host, frame)

    def receive_batch(self, batch: EnvelopeBatch) -> None:
        if self._is_enabled and not self._attach_bodies(batch):
            self._incomplete.append(batch)
        else:
            self._accept_batch(batch)

    def receive_body(self, frame: PacketBody) -> None:
        self._bodies[frame.key] = frame.body
        # The body of a lost packet stays until `retain_bodies`: no timeout proves that it was lost.
        while (key := next(iter(self._bodies))).created_us < frame.key.created_us - self._round_us:
            data = _encode_body(self._bodies.pop(key))
            self.spilled_byte_count += len(data) * (key not in self._retained)
            with add_path_to_errors(Path(tempfile.gettempdir())):
                self._spill_file = file = self._spill_file or tempfile.TemporaryFile()  # noqa: SIM115
                self._spilled[key] = (len(data), file.tell())
                file.write(data)
                file.flush()
        self._retry_batches()

    def find_body(self, key: DetachedBody) -> SatelliteMessage | None:
        """Return the body of `key` if it has arrived, and its packet has not."""
        if not (self._spill_file and key in self._spilled):
            return self._bodies.get(key)
        body: SatelliteMessage = _decode_body(
            os.pread(self._spill_file.fileno(), *self._spilled[key])
        )
        return body

    def retain_bodies(self, keys: Collection[DetachedBody]) -> None:
        """Drop every other body. `keys` must have those of all packets in transit."""
        retained = [key for key in (*self._spilled, *self._bodies) if key in keys]
        self._bodies = {key: body for key in retained if (body := self.find_body(key))}
        if self._spill_file:
            self._spill_file.close()
        self._spilled, self._spill_file, self._retained = {}, None, set(retained)

    def void_bodies(self, until_us: int) -> None:
        """Stop waiting for bodies sent up to `until_us`, when a process died. Their packets are lost."""
        self._void_until_us = max(self._void_until_us, until_us)
        self._retry_batches()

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
                # Both copies from `Network._forward_packet` have one of these, and share the key.
                if not (packet.is_redundant or packet.failed_links):
                    self._bodies.pop(key, None)
                    self._spilled.pop(key, None)
            elif key.created_us <= self._void_until_us:
                batch.envelopes = [other for other in batch.envelopes if other is not envelope]
            else:
                is_complete = False
        return is_complete
