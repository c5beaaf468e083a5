"""The division of rounds among machines, on a virtual clock."""

import heapq
import itertools
import math
from types import SimpleNamespace

import pytest

from orbitsplit.backends.remote.balancer import Balancer, Machine
from orbitsplit.backends.workers.dispatcher import PendingRound
from orbitsplit.backends.workers.frames import RoundRequest, RoundResult
from orbitsplit.learning.training.plan import RoundPlan

WORKER_COUNT = 4
ROUND_COUNT = 100
TICK_S = 0.01


class VirtualCluster:
    """`round_times_s` has each machine's time for a round, and may change. The first is the root."""

    is_closed = False

    def __init__(self, round_times_s, worker_counts=None):
        self.round_times_s = round_times_s
        self._worker_counts = worker_counts or [WORKER_COUNT] * len(round_times_s)
        self.now_s, self.copy_count, self.result_keys = 0.0, 0, []
        self._results, self._sequence = [], itertools.count()
        self.machines = [self._create_machine(index) for index in range(len(round_times_s))]
        self.balancer = Balancer(self.machines[0])
        for machine in self.machines[1:]:
            self.balancer.add_machine(machine)

    def send_frame(self, result, buffers=()):
        self.result_keys.append(result.key)

    def submit_rounds(self):
        self.result_keys.clear()
        for relay in range(ROUND_COUNT):
            plan = RoundPlan(relay, round(self.now_s * 1e6), 0, 0, {}, [[0]], {}, True)
            self.balancer.add_round(PendingRound(self, RoundRequest(0, b"", plan, True)))
        self.balancer.assign_rounds(self.now_s)

    def wait_for_results(self):
        """Return the time until every submitted round has one result."""
        start_s = self.now_s
        while len(self.result_keys) < ROUND_COUNT:
            assert self.now_s - start_s < 1000
            self.now_s += TICK_S
            while self._results and self._results[0][0] <= self.now_s:
                _, _, machine, key = heapq.heappop(self._results)
                self.balancer.accept_result(machine, RoundResult(key), b"", self.now_s)
            self.balancer.repeat_late_rounds(self.now_s)
            self.balancer.assign_rounds(self.now_s)
        assert sorted(relay for _, relay, _ in self.result_keys) == list(range(ROUND_COUNT))
        return self.now_s - start_s

    def run_versions(self, version_count=1):
        """Return the duration of the last version."""
        for _ in range(version_count):
            self.submit_rounds()
            duration_s = self.wait_for_results()
        return duration_s

    def _create_machine(self, index):
        free_times_s = [0.0] * self._worker_counts[index]

        def send_round(entry):
            end_s = max(free_times_s[0], self.now_s) + self.round_times_s[index]
            heapq.heapreplace(free_times_s, end_s)
            heapq.heappush(self._results, (end_s, next(self._sequence), machine, entry.request.key))
            self.copy_count += 1

        machine = Machine(self._worker_counts[index], send_round)
        return machine


def test_faster_machine_takes_more_rounds_and_none_is_repeated():
    cluster = VirtualCluster([0.5, 0.5, 0.25])
    assert cluster.run_versions(3) <= ROUND_COUNT / (8 + 8 + 16) + 0.6
    assert cluster.machines[2].result_count > 1.7 * cluster.machines[1].result_count
    assert cluster.copy_count == 3 * ROUND_COUNT


@pytest.mark.parametrize("round_s", [5.0, math.inf], ids=["slowed", "silent"])
def test_late_machine_costs_little_beyond_its_capacity(round_s):
    expected_s = VirtualCluster([0.5] * 3).run_versions(2)
    cluster = VirtualCluster([0.5] * 4)
    cluster.run_versions()
    cluster.round_times_s[3] = round_s
    assert cluster.run_versions() <= expected_s + 1.5
    assert cluster.run_versions(3) <= expected_s + 0.6


def test_machine_that_was_slow_gets_its_share_again():
    cluster = VirtualCluster([0.5, 0.5, 20.0])
    cluster.run_versions(4)
    cluster.round_times_s[2] = 0.5
    assert cluster.run_versions(6) <= VirtualCluster([0.5] * 3).run_versions(2) + 0.1


def test_distant_machines_do_not_slow_short_rounds():
    expected_s = VirtualCluster([0.02]).run_versions(5)
    assert VirtualCluster([0.02, *[1.5] * 7]).run_versions(5) <= expected_s + TICK_S


def test_small_machine_does_not_slow_short_rounds():
    expected_s = VirtualCluster([0.02], [8]).run_versions(5)
    assert VirtualCluster([0.02, 0.02], [8, 2]).run_versions(5) <= expected_s


def test_root_leaves_a_short_queue_to_many_machines():
    cluster = VirtualCluster([0.1] * 8)
    cluster.run_versions(3)
    assert cluster.machines[0].result_count <= 2 * WORKER_COUNT  # before any time is known


def test_rounds_of_a_removed_machine_are_repeated_at_once():
    cluster = VirtualCluster([0.5, math.inf])
    cluster.submit_rounds()
    cluster.balancer.remove_machine(cluster.machines[1])
    cluster.balancer.repeat_late_rounds = lambda now_s: None
    assert cluster.wait_for_results() <= VirtualCluster([0.5]).run_versions() + 0.1


def test_rounds_are_sent_in_order_of_their_due_times():
    root = Machine(4, (sent := []).append)
    balancer = Balancer(root, is_in_sweep=True)
    for relay, due_us in enumerate([30, 10, 30, 20]):
        plan = RoundPlan(relay, 0, 0, 0, {}, [[0]], {}, True)
        request = RoundRequest(0, b"", plan, True, due_us)
        balancer.add_round(PendingRound(SimpleNamespace(is_closed=False), request))
    balancer.assign_rounds(0.0)
    assert [entry.request.plan.relay for entry in sent] == [1, 3, 0, 2]
