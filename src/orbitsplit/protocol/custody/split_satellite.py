"""The program of a split constellation's satellites: the roles of the core, and a carrier.

The carrier replaces the gateway. It submits its bundles while it reaches the core, and forwards them
at other times. The aggregator's own carrier is the source of every status and version.
"""

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.consensus.election import Campaign
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.carrier import SatelliteCarrier
from orbitsplit.protocol.custody.sink import Sink
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.protocol.satellite import Satellite


class SinkCarrier(SatelliteCarrier):
    def __init__(self, context: NodeContext, submitter: Submitter) -> None:
        super().__init__(context)
        self.sink = Sink(context, submitter, self._buffer, self._distributor)

    def get_status(self) -> m.RoundStatus | None:
        return self._distributor.reader.status if self._distributor.reader else None

    def handle_replies(self, replies: m.Replies) -> None:
        self.sink.handle_replies(replies)
        self._gateway.handle_space()

    def handle_version(self, reply: m.VersionReply) -> None:
        self.sink.handle_version(reply)

    def restart_version_query(self) -> None:
        """Versions come from the neighbors, but a new aggregator may be within reach."""
        self.sink.schedule_submission()

    def _schedule_forwarding(self) -> None:
        super()._schedule_forwarding()
        self.sink.schedule_submission()

    def _handle_status(self, reader: StatusReader) -> None:
        super()._handle_status(reader)
        self.sink.submit_bundles()


class SplitSatellite(Satellite):
    _gateway: SinkCarrier

    def _create_gateway(self) -> SinkCarrier:
        return SinkCarrier(self._context, self._submitter)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.Packet):
            super().handle_message(sender, message)
        else:
            self._gateway.handle_message(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.Packet):
            super().handle_undelivered(destination, message)
        else:
            self._gateway.handle_undelivered(destination, message)

    def finish_slot(self) -> None:
        """The carrier's messages share the packets' links, which must not seem slow for that."""
        super().finish_slot()
        is_satellite = self._context.environment.node_table.is_satellite
        for neighbor, message, _ in self._context.effects.sends:
            if is_satellite(neighbor) and not isinstance(message, m.Packet):
                self._network.record_transmission(neighbor, m.measure_message(message))

    def _dispatch_message(self, source: int, message: m.SatelliteMessage) -> None:
        if isinstance(message, m.RoundStatus):
            self._gateway.sink.handle_status(message)
        else:
            super()._dispatch_message(source, message)

    def _become_aggregator(self, campaign: Campaign) -> None:
        super()._become_aggregator(campaign)
        publisher = self._aggregator.round.status if self._aggregator else None
        if publisher and (status := self._gateway.get_status()):
            publisher.inherit_status(status)

    def _step_down(self) -> None:
        """The carriers of an incomplete upload's parts may be out of the next term's reach."""
        aggregator = self._aggregator
        super()._step_down()
        if aggregator:
            for part in aggregator.round.uploads.list_parts(self._context.timing.part_byte_count):
                self._context.count_branch("incomplete_upload_passed_on")
                self._submitter.submit_part(part)
