"""When an aggregator sets, and which satellite receives the handoff."""

from itertools import filterfalse

from orbitsplit.contacts.plan import RegionPass
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Record, get_domain
from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.messages import Handoff, Mechanism
from orbitsplit.protocol.observations import SuccessorChosen
from orbitsplit.protocol.policies import SuccessorCandidate, rank_option
from orbitsplit.units import NEVER_US, SECOND_US, to_seconds

NO_REGION = -1
ALTERNATE_COUNT = 2  # probed while the successor is silent, because they may be lost as well
SUCCESSOR_SEARCH_US = 4 * 3600 * SECOND_US  # within the blocks that a contact plan retains


def get_mechanism(environment: Environment, record: Record | None) -> Mechanism:
    """Return how the open round of `record` changes aggregator. A fork can change it."""
    phase = environment.get_phase(record.round.versions[-1].number if record else 0)
    return "handoff" if phase.scenario.round.handoff else "rotation"


CONNECTIVITY_SAMPLE_COUNT = 4  # within the duration of a handoff


def rank_passes(environment: Environment, time_us: int) -> list[RegionPass]:
    """Return the passes that could follow an aggregator that sets at `time_us`, best first."""
    timing = environment.timing

    def get_rank(entry: RegionPass) -> tuple[float, int]:
        start_us = max(entry.start_us, time_us)
        candidate = SuccessorCandidate(
            entry.satellite,
            entry.region,
            entry.relay_count,
            to_seconds(start_us - time_us),
            to_seconds(entry.end_us - start_us),
        )
        return rank_option(environment.policies.successor, candidate)

    passes = environment.plan.list_region_passes(time_us, time_us + timing.pass_window_us)
    # A successor needs the time to arrange its own handoff.
    return sorted(
        (entry for entry in passes if entry.end_us > time_us + timing.handoff_lead_us), key=get_rank
    )


def find_handoff_us(environment: Environment, now_us: int, pass_end_us: int) -> int:
    """Return the latest start of a handoff that no planned partition interrupts.

    It is at most W/2 earlier than the usual start, which is the result if there is no such time.
    """
    timing = environment.timing
    lead_us = timing.handoff_lead_us
    earliest_us = max(now_us, pass_end_us - lead_us - timing.pass_window_us // 2)
    end_us = pass_end_us
    step_us = max(lead_us // CONNECTIVITY_SAMPLE_COUNT, 1)
    for time_us in range(pass_end_us, earliest_us - 1, -step_us):
        if not environment.plan.is_connected(time_us):
            end_us = time_us - step_us
        elif time_us - step_us < end_us - lead_us:
            return end_us - lead_us
    return pass_end_us - lead_us


class Succession:
    def __init__(self, context: NodeContext, monitor: PeerMonitor, handoff: Handoff | None) -> None:
        self._context = context
        self._monitor = monitor
        self.successor: RegionPass | None = None
        self._alternates: list[int] = []
        self._handoff_us = NEVER_US
        self._offered_us: int | None = None
        self.resend_us = 0  # of an offer that may have been lost
        self.has_flushed = False  # the last write for this successor has begun
        if handoff:
            self.anchor_region, self.pass_end_us = handoff.anchor_region, handoff.pass_end_us
        else:
            now_us = context.now_us
            passes = context.environment.plan.list_region_passes(now_us, now_us + 1)
            own = [
                (entry.end_us, entry.region) for entry in passes if entry.satellite == context.node
            ]
            self.pass_end_us, self.anchor_region = max(own, default=(now_us, NO_REGION))

    def update_successor(self) -> None:
        """Choose a successor if there is none, or if it is silent or did not take over."""
        context, timing = self._context, self._context.timing
        now_us = context.now_us
        if self.successor and now_us >= self._get_offer_expiry_us():
            context.count_branch("successor_did_not_take_over")
            self._monitor.suspect_satellite(self.successor.satellite)
            self.successor = None
        if self.successor and self.is_offered():
            return
        if self.successor and self._monitor.has_missed_probe(self.successor.satellite):
            for satellite in filterfalse(self._monitor.is_suspected, self._alternates):
                self._monitor.probe_member(satellite)
        if self.successor and not (
            self._monitor.is_suspected(self.successor.satellite) or self.successor.end_us <= now_us
        ):
            return
        self.successor = self._offered_us = None
        self.has_flushed, self.resend_us = False, 0
        if self.pass_end_us - now_us > 3 * timing.pass_window_us:
            return
        candidates = self._list_candidates(max(self.pass_end_us, now_us))
        # Both are replicas during the handoff, and a replica set takes one from each domain.
        candidates.sort(key=lambda entry: get_domain(entry.satellite) == get_domain(context.node))
        if candidates:
            self.successor = candidates[0]
            satellites = list(dict.fromkeys(entry.satellite for entry in candidates))
            self._alternates = satellites[1 : 1 + ALTERNATE_COUNT]
            self._handoff_us = find_handoff_us(context.environment, now_us, self.pass_end_us)
            context.emit_observation(
                SuccessorChosen(now_us, context.node, self.successor.satellite)
            )

    def get_handoff_us(self) -> int:
        """Return when the handoff begins; NEVER_US without a successor."""
        return NEVER_US if self.successor is None else self._handoff_us

    def is_offered(self) -> bool:
        return self._offered_us is not None

    def record_offer(self) -> None:
        now_us = self._context.now_us
        if self._offered_us is None:
            self._offered_us = now_us
        self.resend_us = now_us + self._context.timing.control_round_trip_us

    def _list_candidates(self, time_us: int) -> list[RegionPass]:
        """Return the usable passes of the first pass window from `time_us` on that has any."""
        context = self._context
        for start_us in range(
            time_us, time_us + SUCCESSOR_SEARCH_US, context.timing.pass_window_us
        ):
            if candidates := [
                entry
                for entry in rank_passes(context.environment, start_us)
                if entry.satellite != context.node
                and not self._monitor.is_suspected(entry.satellite)
            ]:
                return candidates
        return []

    def _get_offer_expiry_us(self) -> int:
        if self._offered_us is None:
            return NEVER_US
        return self._offered_us + self._context.timing.offer_timeout_us
