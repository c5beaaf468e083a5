"""The aggregator's side of a quorum write."""

from collections.abc import Collection

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Member, Record
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import Heartbeat, ReplicaStatus, Write
from orbitsplit.protocol.network import Network


class Replicator:
    """Sends the latest record to its replicas until they have stored it."""

    def __init__(
        self,
        context: NodeContext,
        network: Network,
        monitor: PeerMonitor,
        record: Record,
        holders: Collection[Member],
    ) -> None:
        """`record` is the adopted one; `holders` are assumed to have its blobs."""
        self._context = context
        self._network = network
        self._monitor = monitor
        self.record = record
        self.blobs: dict[bytes, bytes] = {}
        self._stored_by: set[Member] = set()
        self._sent_us: dict[Member, int] = {}
        self._sent_digests = dict.fromkeys(holders, frozenset(record.list_blob_digests()))

    def start_write(self, record: Record, blobs: dict[bytes, bytes]) -> None:
        self.record, self.blobs = record, blobs
        self._stored_by = set()
        voters = record.list_voters()
        self._sent_digests = {
            member: self._sent_digests.get(member, frozenset()) for member in voters
        }
        self._sent_us = {}
        self._send_record(voters)

    def has_quorum(self) -> bool:
        return self.record.has_quorum(self._stored_by)

    def send_heartbeat(self) -> None:
        satellites = [member.satellite for member in self.record.list_voters()]
        for satellite in satellites:
            self._monitor.record_request(satellite)
        self._network.multicast(satellites, Heartbeat(self.record.term))

    def handle_status(self, source: int, status: ReplicaStatus) -> None:
        member = Member(source, status.incarnation)
        if member not in self._sent_us or member in self._stored_by:
            return
        if status.position == self.record.get_position():
            self._stored_by.add(member)
        elif (
            status.is_missing_blobs
            or self._context.now_us - self._sent_us[member] > self._context.timing.round_trip_us
        ):
            self._sent_digests[member] = frozenset()
            self._send_record([member])

    def _send_record(self, members: list[Member]) -> None:
        groups: dict[frozenset[bytes], list[int]] = {}
        digests = frozenset(self.blobs)
        for member in members:
            groups.setdefault(digests - self._sent_digests[member], []).append(member.satellite)
            self._sent_digests[member] = digests
            self._sent_us[member] = self._context.now_us
            self._monitor.record_request(member.satellite)
        for needed, satellites in groups.items():
            blobs = {digest: blob for digest, blob in self.blobs.items() if digest in needed}
            self._network.multicast(satellites, Write(self.record, blobs), "record")
