"""Detects an aggregator that answers, but whose links no longer carry its bulk traffic.

Heartbeats cannot show this, so the aggregator judges itself: by its transfers to the replicas and,
when it has none, by a link test, which it also runs after a round's time without a transfer.
If the queues to three neighbors are slow, it waits for no timeout.
The timeout doubles with each resignation and halves with each quick transfer, so that a
constellation whose links are all slow still finishes its writes.

An overdue commit has no time for any of that, so the aggregator probes its links while it waits for
the first contribution. If they are slowed, it tests their rates, and resigns before that arrives.

An archive holder that lags gets the link test too. Its copies have the lowest priority, so only
that test shows whether it is slow or the links are busy. One test or its reply may be lost, so the
holder must fail three.
"""

from orbitsplit.protocol.consensus.peers import MAX_PROBE_COUNT, PeerMonitor
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, Member, has_enough_copies
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import LinkTest, LinkTestReply, RateProbe, RateTest
from orbitsplit.protocol.network import MAX_FAULTY_COUNT, SLOW_LINK_FACTOR, Network
from orbitsplit.units import NEVER_US

MAX_TEST_REPEAT_COUNT = 2
TESTED_LINK_COUNT = 2 * MAX_FAULTY_COUNT + 1  # Some neighbors may be down.
COMMIT_SIZE_IN_UPDATES = 4  # a version, the strategy's state, and a sum of twice that size


def list_tested_neighbors(context: NodeContext) -> list[int]:
    return context.environment.plan.list_neighbors(context.node, context.now_us)[:TESTED_LINK_COUNT]


def create_link_test(context: NodeContext, repeat_count: int = 0) -> LinkTest:
    update_byte_count = context.environment.learner.update_byte_count
    return LinkTest(bytes(min(context.timing.part_byte_count, update_byte_count)), repeat_count)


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
        self._repeat_count = 0  # of the holders' test
        self._delayed_probe_count = 0  # of the last rate probes
        self._next_rate_test_us = 0

    def start_link_test(self) -> None:
        """Test the links after a sign of delay, unless a test began within the timeout."""
        context, replicator = self._context, self._replicator
        if context.now_us < self._next_test_us or self._test_deadline_us != NEVER_US:
            return
        context.count_branch("link_test")
        start_us = max(context.now_us, replicator.queue_end_us)
        self._next_test_us = self._test_deadline_us = start_us + self._get_timeout_us()
        self._test_receivers = set()
        if not self._tested_holders:
            self._tested_holders, self._holder_deadline_us = set(self._lagging_holders), NEVER_US
            self._repeat_count = 0
        receivers = (*replicator.record.list_voters(), *self._tested_holders)
        satellites = [member.satellite for member in receivers]
        slow, test = set(filter(self._monitor.is_slow, satellites)), create_link_test(context)
        self._network.multicast(set(satellites) - slow, test, "record")
        self._network.multicast(slow, test, "slow_record")

    def send_rate_probes(self) -> None:
        self._delayed_probe_count = 0
        self._network.multicast(list_tested_neighbors(self._context), RateProbe(), "slow_record")

    def record_delayed_probe(self) -> None:
        """Test the rates, once in W, if more probes are delayed than the neighbors' faults explain."""
        context = self._context
        self._delayed_probe_count += 1
        required_count = min(len(list_tested_neighbors(context)), MAX_FAULTY_COUNT + 1)
        if (
            self._delayed_probe_count >= required_count
            and context.now_us >= self._next_rate_test_us
        ):
            self._next_rate_test_us = context.now_us + context.timing.pass_window_us
            self._start_rate_test()

    def _start_rate_test(self) -> None:
        """Send a packet that is still queued at the link layer's report only if its link is slow."""
        context, timing = self._context, self._context.timing
        context.count_branch("rate_test")
        byte_count = min(
            int(timing.crosslink_kbit_s * timing.link_timeout_us / SLOW_LINK_FACTOR / 8000),
            COMMIT_SIZE_IN_UPDATES * context.environment.learner.update_byte_count,
        )
        test = RateTest(bytes(byte_count))
        self._network.multicast(list_tested_neighbors(context), test, "slow_record")

    def record_test_reply(self, source: int, reply: LinkTestReply) -> None:
        now_us, timing = self._context.now_us, self._context.timing
        member = Member(source, reply.incarnation)
        self._test_receivers.add(member)
        if now_us <= self._holder_deadline_us and reply.repeat_count == self._repeat_count:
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
            if self._repeat_count < MAX_TEST_REPEAT_COUNT:
                self._repeat_holder_test()
            else:
                self._suspect_tested_holders()
        if self._lagging_holders and not self._tested_holders:
            self.start_link_test()

    def _repeat_holder_test(self) -> None:
        context, satellites = self._context, dict(self._tested_holders)
        self._repeat_count += 1
        self._holder_deadline_us = context.now_us + 2 * context.timing.part_round_trip_us
        self._network.multicast(satellites, create_link_test(context, self._repeat_count), "record")

    def _suspect_tested_holders(self) -> None:
        monitor, satellites = self._monitor, self._context.environment.node_table.core_nodes
        for member in sorted(self._tested_holders):
            # A handoff needs a successor that is neither slow nor lost.
            if len(satellites) - sum(map(monitor.is_unusable, satellites)) <= QUORUM_SIZE:
                break
            self._context.count_branch("slow_archive_holder")
            monitor.suspect_slow(member.satellite)
        self._lagging_holders = self._lagging_holders - self._tested_holders
        self._tested_holders = set()

    def record_transfer(self, duration_us: int) -> None:
        """Note that a quorum stored new blobs within `duration_us`."""
        timing, self._transfer_us = self._context.timing, self._context.now_us
        if self.stall_count and duration_us < timing.write_us + self._get_timeout_us() // 8:
            self.stall_count -= 1

    def detect_stall(self, is_probing: bool) -> bool:
        """Return whether this aggregator has stalled. Suspect the replicas that alone have.

        While the aggregator `is_probing` its rates, only a sign of delay starts a link test.
        """
        if self._context.now_us > self._test_deadline_us or self._is_write_stalled():
            return True
        for member in self._replicator.list_stalled(self._get_timeout_us()):
            if not (
                self._monitor.has_restarted(member) or self._monitor.is_suspected(member.satellite)
            ):
                self._context.count_branch("slow_replica")
                self._monitor.suspect_slow(member.satellite)
                self.start_link_test()
        is_test_due = self._context.now_us > self._transfer_us + self._context.timing.round_us
        if (is_test_due and not is_probing) or self._network.has_slow_link():
            self.start_link_test()
        return False

    def detect_slow_links(self, is_waiting: bool) -> bool:
        """Return whether the queues show that this satellite is slow. Test the links if one does.

        While an overdue round `is_waiting` for a contribution, a resignation interrupts no commit,
        so a shorter delay counts.
        """
        if self._network.has_slow_link():
            self.start_link_test()
        margin_us = self._context.timing.link_timeout_us // 2 if is_waiting else None
        return self.stall_count < MAX_FAULTY_COUNT and self._network.are_all_links_slow(margin_us)

    def _is_write_stalled(self) -> bool:
        """Silent replicas are replaced instead, once they and their replacements have been probed."""
        replicator, record = self._replicator, self._replicator.record
        if replicator.has_quorum():
            return False
        timeout_us, voters = self._get_timeout_us(), set(record.list_voters())
        if not record.old_members and any(
            self._monitor.has_missed_probe(satellite) or self._monitor.is_suspected(satellite)
            for satellite, _ in record.members
        ):
            timeout_us += (MAX_PROBE_COUNT + 2) * self._context.timing.control_round_trip_us
        return not has_enough_copies(voters.difference(replicator.list_stalled(timeout_us)))

    def _get_timeout_us(self) -> int:
        return self._context.timing.stall_timeout_us << self.stall_count
