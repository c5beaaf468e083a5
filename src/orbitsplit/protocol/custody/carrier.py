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
from orbitsplit.protocol.custody.sink import Sink
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.network import Network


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
        elif isinstance(message, m.VersionPart):
            self._distributor.repeat_push(destination, message)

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


class ForwardingCarrier(Carrier):
    """It passes its bundles to other carriers. A satellite aggregator's stations do no more."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._forwarder = Forwarder(context, self._buffer, self._neighbors)
        if context.now_us:
            context.set_timer(self._distributor.query_neighbors, context.now_us)
            self._forwarder.schedule_forwarding()

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        super().handle_message(sender, message)
        if isinstance(message, m.CustodyReceipt):
            self._forwarder.handle_receipt(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        super().handle_undelivered(destination, message)
        if isinstance(message, m.CustodyTransfer):
            self._forwarder.handle_undelivered(message)

    def _find_space_us(self) -> int:
        return self._forwarder.find_space_us()

    def _schedule_forwarding(self) -> None:
        self._forwarder.schedule_forwarding()

    def _handle_status(self, reader: StatusReader) -> None:
        self._buffer.apply_status(reader)
        self._forwarder.update_routes(reader.status.confirmed_us, reader.status.silent_stations)


class SatelliteCarrier(ForwardingCarrier):
    """It also serves the relays in view."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._gateway = CarrierGateway(
            context, self._buffer, self._distributor, self._forwarder, self._schedule_forwarding
        )
        if context.now_us:
            context.set_timer(self._gateway.announce_restart, context.now_us)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        if self._context.environment.node_table.is_relay(sender):
            self._gateway.handle_message(sender, message)
        else:
            super().handle_message(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if self._context.environment.node_table.is_relay(destination):
            self._gateway.handle_undelivered(destination, message)
        else:
            super().handle_undelivered(destination, message)

    def _handle_status(self, reader: StatusReader) -> None:
        super()._handle_status(reader)
        self._gateway.handle_status()


class Station(Carrier):
    """The sink of a ground core. Its buffer has no limit."""

    def __init__(self, context: NodeContext) -> None:
        super().__init__(context)
        self._network = Network(context)
        self._submitter = Submitter(context, self._network)
        self._sink = Sink(context, self._submitter, self._buffer, self._distributor)
        if context.now_us:  # It has missed the term's announcement.
            context.set_timer(self._submitter.search_aggregator, context.now_us)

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
                    self._sink.query_version()
                else:
                    self._submitter.handle_redirection(source, message)
            case m.SlowSatellites():
                self._network.slow_until_us.update(message.until_us)
            case m.RoundStatus():
                self._network.send(source, m.StatusReceipt())
                self._sink.handle_status(message)
            case m.VersionReply():
                self._sink.handle_version(message)
            case m.Replies():
                self._sink.handle_replies(message)

    def _schedule_forwarding(self) -> None:
        self._sink.schedule_submission()

    def _handle_status(self, reader: StatusReader) -> None:
        self._buffer.apply_status(reader)
        self._sink.submit_bundles()


class IdleStation:
    """The crosslinks connect every gateway to the aggregator, so no node sends a station anything."""

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        raise InvariantError(f"node {sender} sent a message to a station of a job without carriers")

    handle_undelivered = handle_message

    def finish_slot(self) -> None:
        """It has no timer."""
