"""Detects an aggregator that answers, but whose links no longer carry its bulk traffic.

Heartbeats cannot show this, so the aggregator judges itself: by its transfers to the replicas and,
when it has none, by a link test, which it also runs after a round's time without a transfer.
If the queues to three neighbors are slow, it waits for no timeout.
The timeout doubles with each resignation and halves with each quick transfer, so that a
constellation whose links are all slow still finishes its writes.

An archive holder that lags gets the link test too. Its copies have the lowest priority, so only
that test shows whether it is slow or the links are busy.
"""

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, Member
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import LinkTest
from orbitsplit.protocol.network import MAX_FAULTY_COUNT, Network
from orbitsplit.units import NEVER_US


class StallDetector:
    def __init__(
        self,
        context: NodeContext,
        network: Network,
        monitor: PeerMonitor,
        replicator: Replicator,
        stall_count: int,
    ) -> None:
        self._context = context
        self._network = network
        self._monitor = monitor
        self._replicator = replicator
        self.stall_count = stall_count
        self._next_test_us = 0
        self._transfer_us = context.now_us
        self._test_deadline_us = NEVER_US
        self._test_receivers: set[Member] = set()
        self._lagging_holders: set[Member] = set()
        self._tested_holders: set[Member] = set()  # until their reply
        self._holder_deadline_us = NEVER_US  # counted from the quorum's replies

    def start_link_test(self) -> None:
        """Test the links after a sign of delay, unless a test began within the timeout."""
        context, replicator = self._context, self._replicator
        if context.now_us < self._next_test_us or self._test_deadline_us != NEVER_US:
            return
        context.count_branch("link_test")
        start_us = max(context.now_us, replicator.queue_end_us)
        self._next_test_us = self._test_deadline_us = start_us + self._get_timeout_us()
        self._test_receivers = set()
        byte_count = min(
            context.timing.part_byte_count, context.environment.learner.update_byte_count
        )
        if not self._tested_holders:
            self._tested_holders, self._holder_deadline_us = set(self._lagging_holders), NEVER_US
        receivers = (*replicator.record.list_voters(), *self._tested_holders)
        satellites = [member.satellite for member in receivers]
        slow, test = set(filter(self._monitor.is_slow, satellites)), LinkTest(bytes(byte_count))
        self._network.multicast(set(satellites) - slow, test, "record")
        self._network.multicast(slow, test, "slow_record")

    def record_test_reply(self, member: Member) -> None:
        now_us, timing = self._context.now_us, self._context.timing
        self._test_receivers.add(member)
        if now_us <= self._holder_deadline_us:
            self._tested_holders.discard(member)
        if self._replicator.record.has_quorum(self._test_receivers):
            self._test_deadline_us = NEVER_US
            self._holder_deadline_us = min(
                self._holder_deadline_us, now_us + 2 * timing.part_round_trip_us
            )

    def detect_slow_holders(self, lagging_holders: set[Member]) -> None:
        """Suspect those of `lagging_holders` that have failed a link test, and test the others."""
        self._tested_holders &= lagging_holders
        self._lagging_holders = lagging_holders
        if self._tested_holders and self._context.now_us > self._holder_deadline_us:
            satellites = range(self._context.environment.plan.satellite_count)
            for member in sorted(self._tested_holders):
                # One late reply fails the test, and a handoff needs a successor that is not slow.
                if len(satellites) - sum(map(self._monitor.is_slow, satellites)) <= QUORUM_SIZE:
                    break
                self._context.count_branch("slow_archive_holder")
                self._monitor.suspect_slow(member.satellite)
            self._lagging_holders = lagging_holders - self._tested_holders
            self._tested_holders = set()
        if self._lagging_holders and not self._tested_holders:
            self.start_link_test()

    def record_transfer(self, duration_us: int) -> None:
        """Note that a quorum stored new blobs within `duration_us`."""
        timing, self._transfer_us = self._context.timing, self._context.now_us
        if self.stall_count and duration_us < timing.write_us + self._get_timeout_us() // 8:
            self.stall_count -= 1

    def detect_stall(self) -> bool:
        """Return whether this aggregator has stalled. Suspect the replicas that alone have."""
        record, stalled = (
            self._replicator.record,
            self._replicator.list_stalled(self._get_timeout_us()),
        )
        if self._context.now_us > self._test_deadline_us:
            return True
        if not self._replicator.has_quorum() and not record.has_quorum(
            set(record.list_voters()).difference(stalled)
        ):
            return True
        for member in stalled:
            if not (
                self._monitor.has_restarted(member) or self._monitor.is_suspected(member.satellite)
            ):
                self._context.count_branch("slow_replica")
                self._monitor.suspect_slow(member.satellite)
                self.start_link_test()
        idle_us = self._context.now_us - self._transfer_us
        if idle_us > self._context.timing.round_us or self._network.has_slow_link():
            self.start_link_test()
        return False

    def detect_slow_links(self) -> bool:
        """Return whether the queues show that this satellite is slow. Test the links if one does."""
        if self._network.has_slow_link():
            self.start_link_test()
        return self.stall_count < MAX_FAULTY_COUNT and self._network.are_all_links_slow()

    def _get_timeout_us(self) -> int:
        return self._context.timing.stall_timeout_us << self.stall_count
