"""The programs of the carriers: satellites and stations that store and forward, and decide nothing.

A lost carrier costs only time, because a relay keeps its payload until the core's outcome arrives.
"""

from abc import ABC, abstractmethod

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.distributor import Distributor
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.protocol.custody.gateway import CarrierGateway
from orbitsplit.protocol.custody.neighbors import Neighbors
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.network import Network

# Of a bundle to a core that has confirmed a write since the last one. The core then has the bundle
# in memory, and waits for the other parts of its payload or for a later round.
MAX_SUBMISSION_COUNT = 4


class Carrier(ABC):
    """What a satellite and a station do for the carriers that they have a link to."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._buffer = Buffer(context)
        self._neighbors = Neighbors(context)
        self._distributor = Distributor(context, self._neighbors, self._handle_status)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        self._neighbors.backoff.record_reply(sender)
        match message:
            case m.StatusOffer():
                self._distributor.handle_offer(sender, message)
            case m.StatusQuery():
                self._distributor.forget_neighbor(sender)
            case m.DownloadRequest():
                if part := self._distributor.create_part(message):
                    self._context.send(sender, part, "version")
            case m.VersionPart():
                self._distributor.add_part(message)
            case m.CustodyTransfer():
                self._accept_custody(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        context = self._context
        if context.environment.plan.get_contact(context.node, destination, context.now_us):
            self._neighbors.backoff.record_timeout(destination)
        if isinstance(message, m.StatusOffer):
            self._distributor.repeat_offer(destination)
        elif isinstance(message, m.DownloadRequest):
            self._distributor.repeat_request(destination)

    def finish_slot(self) -> None:
        self._context.run_timers()

    def _accept_custody(self, sender: int, transfer: m.CustodyTransfer) -> None:
        """The receipt is sent after the sync."""
        keys: dict[bool, list[m.BundleKey]] = {True: [], False: []}
        for bundle in transfer.bundles:
            keys[self._buffer.add_bundle(bundle)].append(bundle.get_key())
        full_until_us = self._find_space_us() if keys[False] else 0
        self._context.send(
            sender, m.CustodyReceipt(tuple(keys[True]), tuple(keys[False]), full_until_us)
        )
        self._schedule_forwarding()

    def _find_space_us(self) -> int:
        return 0

    @abstractmethod
    def _schedule_forwarding(self) -> None: ...

    @abstractmethod
    def _handle_status(self, reader: StatusReader) -> None:
        """React to a later status or version."""


class SatelliteCarrier(Carrier):
    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._forwarder = Forwarder(context, self._buffer, self._neighbors)
        self._gateway = CarrierGateway(context, self._buffer, self._distributor, self._forwarder)
        if context.now_us:
            context.set_timer(self._distributor.query_neighbors, context.now_us)
            self._schedule_forwarding()

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        if self._context.environment.node_table.is_relay(sender):
            self._gateway.handle_message(sender, message)
            return
        super().handle_message(sender, message)
        if isinstance(message, m.CustodyReceipt):
            self._forwarder.handle_receipt(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if self._context.environment.node_table.is_relay(destination):
            self._gateway.handle_undelivered(destination, message)
            return
        super().handle_undelivered(destination, message)
        if isinstance(message, m.CustodyTransfer):
            self._forwarder.handle_undelivered(message)

    def _find_space_us(self) -> int:
        return self._gateway.find_space_us()

    def _schedule_forwarding(self) -> None:
        self._forwarder.schedule_forwarding()

    def _handle_status(self, reader: StatusReader) -> None:
        self._buffer.apply_status(reader)
        self._gateway.handle_status()
        self._forwarder.update_routes(reader.status.confirmed_us, reader.status.silent_stations)


class Station(Carrier):
    """It is the aggregator's client, as a connected gateway is. Its buffer has no limit."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._network = Network(context)
        self._submitter = Submitter(context, self._network)
        self._submissions: dict[m.BundleKey, tuple[int, int]] = {}  # the count, and the last's time
        if context.now_us:  # It has missed the term's announcement.
            context.set_timer(self._submitter.search_aggregator, context.now_us)
            self._schedule_forwarding()

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        if not isinstance(message, m.Packet):
            super().handle_message(sender, message)
        elif self._network.receive_packet(sender, message):
            if isinstance(message.body, bytes):
                raise InvariantError("a packet reached its destination without its body")
            self._dispatch_message(message.source, message.body)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if not isinstance(message, m.Packet):
            super().handle_undelivered(destination, message)
        elif message.is_delayed:
            self._network.handle_delayed(message)
        else:
            self._network.handle_undelivered(message)

    def _dispatch_message(self, source: int, message: m.SatelliteMessage) -> None:
        match message:
            case m.Announcement():
                if self._submitter.handle_announcement(message):
                    self._query_version()
                else:
                    self._submitter.handle_redirection(source, message)
            case m.SlowSatellites():
                self._network.slow_until_us.update(message.until_us)
            case m.RoundStatus():
                self._network.send(source, m.StatusReceipt())
                self._distributor.add_status(message)
                self._query_version()
            case m.VersionReply(info=info, file=file, offset=offset):
                self._submitter.cancel_search()
                if file is not None:
                    byte_count = offset + len(file) + message.rest_byte_count
                    part = m.VersionPart(info.number, info, byte_count, offset, file, 0)
                    self._distributor.add_part(part)
            case m.Replies():
                for reply in message.replies:
                    self._submitter.handle_reply(reply)
                self._remove_decided(message)

    def _query_version(self) -> None:
        context, reader = self._context, self._distributor.reader
        if reader and reader.status.latest.number > self._distributor.version:
            reply_us = context.now_us + context.timing.failure_timeout_us
            query = m.VersionQuery(self._distributor.version, is_for_subscribers=True)
            self._submitter.send_message(query, "control", reply_us)

    def _remove_decided(self, replies: m.Replies) -> None:
        decided = {
            (item.relay, item.outcome.base_version, item.outcome.payload_digest)
            for item in replies.replies
            if isinstance(item, m.OutcomeReply)
        }
        for key, bundle in list(self._buffer.bundles.items()):
            header = bundle.header
            if (header.relay, header.base_version, header.payload_digest) in decided:
                self._buffer.remove_bundle(key)

    def _schedule_forwarding(self) -> None:
        self._context.set_timer(self._submit_bundles, self._context.now_us)

    def _handle_status(self, reader: StatusReader) -> None:
        self._buffer.apply_status(reader)
        self._submit_bundles()

    def _submit_bundles(self) -> None:
        """Submit each new bundle, and each that a status from W/4 after its submission lacks."""
        context, reader, previous = self._context, self._distributor.reader, self._submissions
        overdue_us = (
            reader.status.confirmed_us - context.timing.pass_window_us // 4 if reader else -1
        )
        self._submissions = {}
        for key, bundle in list(self._buffer.bundles.items()):
            count, submitted_us = self._submissions[key] = previous.get(key, (0, 0))
            if count and submitted_us > overdue_us:
                continue
            if count == MAX_SUBMISSION_COUNT:
                self._buffer.remove_bundle(key)
                continue
            self._submissions[key] = (count + 1, context.now_us)
            if bundle.data:
                self._submitter.submit_part(m.UploadPart(bundle.header, bundle.offset, bundle.data))
            else:
                self._submitter.submit_request(m.Submission(bundle.header))
