"""The program that every satellite runs. It passes each message to the role that handles it."""

from collections.abc import Collection
from typing import Any, Protocol

from orbitsplit.protocol import messages as m
from orbitsplit.protocol.access.gateway import Gateway
from orbitsplit.protocol.access.submitter import Submitter
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.aggregation.version_sender import send_version
from orbitsplit.protocol.archive.holder import ArchiveHolder
from orbitsplit.protocol.consensus.election import Campaign, Election
from orbitsplit.protocol.consensus.readmission import Readmission
from orbitsplit.protocol.consensus.replica import Replica
from orbitsplit.protocol.consensus.succession import get_mechanism
from orbitsplit.protocol.consensus.transfer import split_blobs
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.invariants import InvariantError
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.stored import StoredVersion, read_blob
from orbitsplit.records.events import HandoffArrived
from orbitsplit.units import round_up


class GatewayRole(Protocol):
    """What serves the relays in view, as the aggregator's client."""

    def handle_message(self, node: int, message: Any, /) -> None: ...
    def handle_undelivered(self, node: int, message: Any, /) -> None: ...
    def handle_replies(self, replies: m.Replies) -> None: ...
    def handle_version(self, reply: m.VersionReply) -> None: ...
    def restart_version_query(self) -> None: ...


class Satellite:
    def __init__(self, context: NodeContext, installed: m.Write | None) -> None:
        """`installed` is the coordinator's record at a cold start. No node creates one itself."""
        self._context = context
        self._network = Network(context)
        self._holder = ArchiveHolder(context, self._network, self._get_recorded_version)
        self._replica = Replica(context, self._holder.archived_digests, self._holder.store_version)
        self._election = Election(context, self._network, self._replica, self._become_aggregator)
        self._readmission = Readmission(context, self._network, self._replica, self._election)
        self._submitter = Submitter(context, self._network)
        self._gateway = self._create_gateway()
        self._aggregator: Aggregator | None = None
        self._warned_until_us: dict[int, int] = {}  # by the relay's node
        self._schedule_scrub()
        if installed:
            record = installed.record
            self._submitter.handle_announcement(
                m.Announcement(record.term, tuple(member.satellite for member in record.members))
            )
            self._replica.handle_write(installed)
            self._election.restart_timeout()
            if record.term.satellite == context.node:
                self._election.start_campaign("start")
        elif context.now_us:  # A restarted satellite has missed the term's announcement.
            context.set_timer(self._submitter.start_after_restart, context.now_us)

    def _create_gateway(self) -> GatewayRole:
        return Gateway(self._context, self._submitter)

    def handle_message(self, sender: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.Packet):
            if self._network.receive_packet(sender, message):
                if isinstance(message.body, bytes):
                    raise InvariantError("a packet reached its destination without its body")
                self._dispatch_message(message.source, message.body)
        elif isinstance(message, m.RelayMessage):
            self._warn_relay(sender)
            self._gateway.handle_message(sender, message)

    def handle_undelivered(self, destination: int, message: m.LinkMessage) -> None:
        if isinstance(message, m.Packet) and message.is_delayed:
            self._network.handle_delayed(message)
            if self._aggregator:
                self._aggregator.handle_delayed_packet(message)
            else:
                self._election.handle_delayed_packet()
        elif isinstance(message, m.Packet):
            self._network.handle_undelivered(message)
        elif isinstance(message, m.GatewayMessage):
            self._gateway.handle_undelivered(destination, message)

    def finish_slot(self) -> None:
        """Run due timers and this satellite's messages to itself, until neither is left."""
        loopback = self._network.loopback
        while True:
            while loopback:
                self._dispatch_message(self._context.node, loopback.popleft())
            self._context.run_timers()
            if not loopback:
                return

    def confirm_copies(self) -> bool:
        """Return whether the disk has every archived version that this satellite has reported."""
        self._context.device.scrub_index()
        return self._holder.confirm_copies()

    def _dispatch_message(self, source: int, message: m.SatelliteMessage) -> None:
        aggregator = self._aggregator
        match message:  # Each case that fails costs time, so a tick's messages come first.
            case m.ReplicaStatus() if aggregator:
                aggregator.handle_replica_status(source, message)
            case m.Heartbeat() | m.Write():
                self._dispatch_replication(source, message)
            case m.Announcement():
                if self._context.node not in message.replicas:
                    self._replica.release_superseded_blobs(message.version)
                if self._submitter.handle_announcement(message):
                    self._gateway.restart_version_query()
                else:
                    self._submitter.handle_redirection(source, message)
                if aggregator and message.term > aggregator.leader.term:
                    self._step_down()
            case m.Submission() if aggregator:
                aggregator.handle_submission(source, message)
            case m.UploadPart() if aggregator:
                aggregator.handle_upload_part(source, message)
            case m.VersionQuery() if aggregator:
                gateway = source if message.gateway is None else message.gateway
                aggregator.handle_version_query(gateway, message)
            case m.BootQuery() if aggregator:
                aggregator.handle_boot_query(source, message)
            case m.WitnessReply() if aggregator:
                aggregator.handle_witness_reply(source, message)
            case m.ArchiveStatus() if aggregator:
                aggregator.handle_archive_status(source, message)
            case m.ManifestReply() if aggregator:
                aggregator.handle_manifest_reply(source, message)
            case m.StatusReceipt() if aggregator and aggregator.round.status:
                aggregator.round.status.record_receipt(source)
            case m.LinkTestReply() if aggregator:
                aggregator.leader.stall_detector.record_test_reply(source, message)
            case m.AggregatorQuery() if aggregator:
                aggregator.handle_search()
                self._submitter.redirect_sender(source)
            case m.VersionQuery() if message.gateway is not None:
                self._submitter.forward_query(source, message)
            case m.VersionQuery() if (
                source == self._context.node == self._replica.current_term.satellite
            ):
                self._submitter.search_version(message)  # Its own term has ended without a handoff.
            case m.Submission() | m.VersionQuery() | m.BootQuery() | m.AggregatorQuery():
                self._submitter.redirect_sender(source)
            case m.SlowSatellites():
                self._network.slow_until_us.update(message.until_us)
            case m.Replies():
                self._gateway.handle_replies(message)
            case m.VersionReply():
                self._gateway.handle_version(message)
            case m.VersionOrder(gateway=gateway, reply=reply):
                if file := read_blob(self._context.read, reply.info.digest):
                    send_version(self._context, self._network, reply, file, [gateway])
            case m.UploadPart():
                self._submitter.handle_copy(source, message)
            case _ if isinstance(message, m.HolderMessage):
                self._holder.handle_message(source, message)
            case _:
                self._dispatch_replication(source, message)
        if self._election.incarnations:
            self._readmission.observe_message(source, message)

    def _dispatch_replication(self, source: int, message: m.SatelliteMessage) -> None:
        replica, network = self._replica, self._network
        match message:
            case m.Heartbeat():
                is_accepted = replica.handle_heartbeat(message)
                network.send(source, replica.get_status())
                self._follow_term(is_accepted)
            case m.Write():
                network.send(source, replica.handle_write(message))
                self._follow_term(message.record.term == replica.current_term)
            case m.WitnessRequest():
                network.send(source, replica.handle_witness_request(message), "urgent")
                self._follow_term(message.record.term == replica.current_term)
            case m.BlobPart():
                position = replica.get_position()
                network.send(source, replica.handle_part(message))
                self._follow_term(replica.get_position() > position)  # It may be a member only now.
                self._election.handle_part()
            case m.Probe():
                network.send(source, replica.get_status())
            case m.LinkTest():
                network.send(
                    source, m.LinkTestReply(replica.member.incarnation, message.repeat_count)
                )
            case m.Resignation():
                network.record_slow_satellite(source)
                self._follow_term(replica.handle_resignation(message))
            case m.TermEnded():
                self._follow_term(replica.end_term(message.term))
            case m.Nomination() if self._aggregator is None:
                self._election.handle_nomination(message)
            case m.Prepare():
                vote = replica.handle_prepare(message, self._aggregator is not None)
                mechanism = get_mechanism(self._context.environment, replica.record)
                network.send(source, vote, mechanism if message.is_handoff else "urgent")
                self._follow_term(vote.is_granted and not message.is_pre_vote)
            case m.Vote():
                self._election.handle_vote(source, message)
            case m.Retire():
                self._election.retire_replica(message.position)
            case m.BlobQuery():
                blobs, timing = self._read_blobs(message.missing), self._context.timing
                for part in split_blobs(blobs, timing.part_byte_count, message.missing):
                    network.send(source, part, "record")
            case m.Handoff() if self._election.can_accept_handoff(message):
                mechanism = get_mechanism(self._context.environment, replica.record)
                self._context.emit_observation(
                    HandoffArrived(self._context.now_us, self._context.node, source, mechanism)
                )
                self._election.start_campaign(mechanism, message)

    def _warn_relay(self, node: int) -> None:
        """Tell the relay once that this satellite has been found slow, or is disconnected."""
        context = self._context
        until_us = self._network.slow_until_us.get(context.node, 0)
        if self._submitter.is_disconnected():
            until_us = max(until_us, context.now_us + context.timing.pass_window_us)
        if self._warned_until_us.get(node, 0) <= context.now_us < until_us:
            self._warned_until_us[node] = until_us
            context.send(node, m.SlowGateway(until_us))

    def _schedule_scrub(self) -> None:
        """Use the next multiple of W, so that all satellites share one slot."""
        context = self._context
        scrub_us = round_up(context.now_us + 1, context.timing.pass_window_us)
        context.set_timer(self._scrub_disk, scrub_us)

    def _scrub_disk(self) -> None:
        """Detect damage without a write, so that faults over 3W apart do not take effect at once."""
        self._context.device.scrub_index()
        if missing := self._replica.scrub_record():
            self._network.send(self._replica.current_term.satellite, m.BlobQuery(missing))
        self._schedule_scrub()

    def _read_blobs(self, digests: Collection[bytes]) -> dict[bytes, bytes]:
        """An aggregator has its record's blobs in memory, whatever the state of its disk."""
        in_memory = self._aggregator.round.responder.confirmed_blobs if self._aggregator else {}
        blobs = {digest: in_memory[digest] for digest in digests if digest in in_memory}
        return blobs | self._replica.read_blobs(digest for digest in digests if digest not in blobs)

    def _get_recorded_version(self, number: int) -> StoredVersion | None:
        return self._aggregator.round.responder.get_version(number) if self._aggregator else None

    def _follow_term(self, is_accepted: bool) -> None:
        """React to a message from the replica's current term, if it `is_accepted`."""
        if not is_accepted:
            return
        if self._aggregator is None:
            self._election.restart_timeout()
        elif self._aggregator.leader.term < self._replica.current_term:
            self._step_down()

    def _become_aggregator(self, campaign: Campaign) -> None:
        if self._aggregator:
            self._aggregator.cancel_timers()
        self._aggregator = Aggregator(
            self._context, self._network, campaign, self._replica.resignation, self._step_down
        )

    def _step_down(self) -> None:
        if self._aggregator:
            self._aggregator.cancel_timers()
        self._aggregator = None
        self._gateway.restart_version_query()  # This satellite's own replies may be outdated.
        self._election.restart_timeout()
