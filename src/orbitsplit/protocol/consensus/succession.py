"""When an aggregator sets, and which satellite receives the handoff.

If the successor has not taken over shortly before the setting, a replica that has the record is
the *fallback*. It needs no change of replicas and no blob, and hands off in its turn.
"""

from collections.abc import Collection
from itertools import filterfalse, takewhile

from orbitsplit.contacts.plan import RegionPass
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import Record, get_domain
from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.messages import Handoff, Mechanism, UploadPart
from orbitsplit.protocol.observations import SuccessorChosen
from orbitsplit.protocol.policies import SuccessorCandidate, rank_options
from orbitsplit.units import NEVER_US, SECOND_US, compute_transmission_us, to_seconds

NO_REGION = -1
CANDIDATE_COUNT = 3  # probed together, because two may be lost
MIN_OFFER_COUNT = 3  # unanswered, before the fallback replaces their successor
SUCCESSOR_SEARCH_US = 4 * 3600 * SECOND_US  # within the blocks that a contact plan retains


def get_mechanism(environment: Environment, record: Record | None) -> Mechanism:
    """Return how the open round of `record` changes aggregator. A fork can change it."""
    phase = environment.get_phase(record.round.versions[-1].number if record else 0)
    return "handoff" if phase.scenario.round.handoff else "rotation"


CONNECTIVITY_SAMPLE_COUNT = 4  # within the duration of a handoff


def rank_passes(environment: Environment, set_us: int, delay_us: int = 0) -> list[RegionPass]:
    """Return the passes that could follow an aggregator that sets at `set_us`, best first.

    They overlap the pass window that begins `delay_us` later.
    """
    timing, time_us = environment.timing, set_us + delay_us

    def create_candidate(entry: RegionPass) -> SuccessorCandidate:
        start_us = max(entry.start_us, time_us)
        return SuccessorCandidate(
            entry.satellite,
            entry.region,
            entry.relay_count,
            to_seconds(start_us - time_us),
            to_seconds(entry.end_us - start_us),
        )

    passes = environment.plan.list_region_passes(time_us, time_us + timing.pass_window_us)
    # A successor needs the time to arrange its own handoff.
    passes = [entry for entry in passes if entry.end_us > set_us + timing.handoff_lead_us]
    ranks = rank_options(environment.policies.successor, list(map(create_candidate, passes)))
    return [passes[index] for index in sorted(range(len(passes)), key=ranks.__getitem__)]


def find_earlier_pass(
    environment: Environment, later: RegionPass, start_us: int
) -> RegionPass | None:
    """Return the first pass of the same satellite and region between `start_us` and `later`."""
    for entry in environment.plan.list_region_passes(start_us, max(later.start_us, start_us + 1)):
        if (entry.satellite, entry.region) == (later.satellite, later.region):
            return entry if entry.end_us < later.start_us else None
    return None


def list_setting_satellites(environment: Environment, start_us: int, term_us: int) -> set[int]:
    """Return the satellites that set after `start_us`, but too soon to hand off a term of `term_us`."""
    end_us = term_us + environment.timing.handoff_lead_us
    passes = environment.plan.list_region_passes(start_us, end_us)
    return {entry.satellite for entry in passes if entry.end_us <= end_us}


def find_handoff_us(environment: Environment, now_us: int, pass_end_us: int) -> int:
    """Return the latest start of a handoff that no planned partition interrupts.

    The result is the usual start if there is no such time from `now_us` on.
    """
    lead_us, end_us = environment.timing.handoff_lead_us, pass_end_us
    step_us = max(lead_us // CONNECTIVITY_SAMPLE_COUNT, 1)
    plan = environment.plan
    is_connected = plan.core_schedule.has_quorum if plan.core_schedule else plan.is_connected
    for time_us in range(pass_end_us, now_us - 1, -step_us):
        if not is_connected(time_us):
            end_us = time_us - step_us
        elif time_us - step_us < end_us - lead_us:
            return end_us - lead_us
    return pass_end_us - lead_us


class Succession:
    def __init__(self, context: NodeContext, monitor: PeerMonitor, handoff: Handoff | None) -> None:
        self._context = context
        self._monitor = monitor
        self.successor: RegionPass | None = None
        self._candidates: list[int] = []  # the successor is first
        self._handoff_us = NEVER_US
        # The satellites of a split core that could hold the round at the last check
        self._hosts: set[int] = set()
        self._search_us = 0  # A split core can find no successor for hours, and waits until then.
        self._offered_us: int | None = None
        self.resend_us = 0  # of an offer that may have been lost
        self.has_flushed = False  # the last write for this successor has begun
        self.upload_end_us = 0  # of the last upload that the handoff would interrupt
        if handoff and handoff.anchor_region != NO_REGION:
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
        if context.environment.node_table.has_ground_core:  # A server does not set.
            return
        if self.successor and now_us >= self._get_offer_expiry_us():
            context.count_branch("successor_did_not_take_over")
            self._monitor.suspect_satellite(self.successor.satellite)
            self.successor = None
        if self.successor and self.is_offered():
            return
        if (hosts := self._list_usable_hosts()) != self._hosts:
            if self.successor and not (hosts and {context.node, self.successor.satellite} <= hosts):
                self.successor = None
            self._hosts, self._search_us = hosts, 0
        if self.successor:
            self._probe_candidates()
        if self.successor and not (
            self._monitor.is_suspected(self.successor.satellite) or self.successor.end_us <= now_us
        ):
            return
        self.successor = self._offered_us = None
        self.has_flushed, self.resend_us = False, 0
        end_us = self.pass_end_us
        if hosts and context.node not in hosts:  # It is about to be separated from the replicas.
            context.count_branch("aggregator_leaves_group")
            end_us = min(end_us, now_us + timing.handoff_lead_us)
        if end_us - now_us > 3 * timing.pass_window_us or now_us < self._search_us:
            return
        self._handoff_us = find_handoff_us(context.environment, now_us, end_us)
        if candidates := self._list_candidates(max(end_us, now_us)):
            self.successor = candidates[0]
            self._candidates = [entry.satellite for entry in candidates]
            context.emit_observation(
                SuccessorChosen(now_us, context.node, self.successor.satellite)
            )
            self._probe_candidates()
            if self._monitor.is_suspected(self.successor.satellite):
                self.update_successor()
        elif context.node in hosts and self.anchor_region == NO_REGION:
            self._search_us = now_us + timing.pass_window_us // 4

    def _list_usable_hosts(self) -> set[int]:
        context, plan = self._context, self._context.environment.plan
        if plan.core_schedule is None:
            return set()
        end_us = context.now_us + 2 * context.timing.handoff_lead_us + context.timing.tick_us
        hosts = plan.core_schedule.list_lasting_hosts(context.now_us, end_us)
        connected = plan.find_component(context.node, context.now_us).intersection(hosts)
        return set(filterfalse(self._monitor.is_suspected, connected))

    def get_fallback_us(self) -> int:
        """Return the last time at which an offer can start a term before the setting."""
        return self.pass_end_us - 2 * self._context.timing.control_round_trip_us

    def choose_fallback(self, ready: Collection[int]) -> bool:
        """Return whether the successor is one of `ready` or has an offer, after any replacement.

        `ready` are the replicas that answer and have the record, nearest first.
        """
        context, successor = self._context, self.successor
        now_us = context.now_us
        if successor is None:
            return False
        if self._offered_us is None:
            if successor.satellite in ready:
                return True
        elif now_us < self._get_replacement_us(self._offered_us):
            return True
        setting = list_setting_satellites(context.environment, now_us, self.pass_end_us)
        others = [item for item in ready if item not in setting and item != successor.satellite]
        if not others:
            return self.is_offered()
        context.count_branch("fallback_successor")
        if self.is_offered():
            self._monitor.suspect_satellite(successor.satellite)
        self.successor = RegionPass(others[0], NO_REGION, now_us, self.pass_end_us, 0)
        self._candidates, self._offered_us, self.resend_us = others[:1], None, 0
        context.emit_observation(SuccessorChosen(now_us, context.node, others[0]))
        return True

    def get_handoff_us(self) -> int:
        """Return when the handoff begins; NEVER_US without a successor."""
        return NEVER_US if self.successor is None else self._handoff_us

    def record_upload_part(self, gateway: int, part: UploadPart) -> None:
        """Note when the rest of that upload should arrive, if that is during the handoff."""
        context, timing, header = self._context, self._context.timing, part.header
        plan, links = context.environment.plan, context.environment.scenario.links
        rest_count = header.byte_count - part.offset - len(part.data)
        node = context.environment.node_table.get_relay_node(header.relay)
        if rest_count and (contact := plan.get_pass(node, gateway, context.now_us, rest_count)):
            kbit_s = min(contact.kbit_s, links.satellite_uplink_kbit_s)
            end_us = context.now_us + compute_transmission_us(rest_count, kbit_s)
            if end_us <= self._handoff_us + timing.control_round_trip_us:
                self.upload_end_us = max(self.upload_end_us, end_us + timing.link_timeout_us)

    def is_offered(self) -> bool:
        return self._offered_us is not None

    def is_offered_to(self, satellite: int) -> bool:
        return self.is_offered() and self._candidates[0] == satellite

    def record_offer(self) -> None:
        now_us = self._context.now_us
        if self._offered_us is None:
            self._offered_us = now_us
        self.resend_us = now_us + self._context.timing.control_round_trip_us

    def _list_candidates(self, time_us: int) -> list[RegionPass]:
        """Return the best passes from `time_us` on, one for each satellite that is usable.

        A satellite that the plan separates from this one at the handoff is not. A term ends with
        its satellite's first pass over the region, so a first pass that is too short goes last.
        """
        context, passes = self._context, dict[int, RegionPass]()
        short_passes = dict[int, RegionPass]()
        handoff_us = max(self._handoff_us, context.now_us)
        reachable = context.environment.plan.find_component(context.node, handoff_us)
        reachable.remove(context.node)
        reachable = reachable & self._hosts or reachable
        for delay_us in range(0, SUCCESSOR_SEARCH_US, context.timing.pass_window_us):
            # Both are replicas during the handoff, and a replica set takes one from each domain.
            for entry in sorted(
                rank_passes(context.environment, time_us, delay_us),
                key=lambda entry: get_domain(entry.satellite) == get_domain(context.node),
            ):
                satellite = entry.satellite
                if satellite not in reachable or self._monitor.is_suspected(satellite):
                    continue
                if satellite in passes or len(passes) == CANDIDATE_COUNT:
                    continue
                earlier = find_earlier_pass(context.environment, entry, handoff_us)
                if earlier is None:
                    passes[satellite] = entry
                elif earlier.end_us > time_us and self.anchor_region != NO_REGION:
                    short_passes.setdefault(satellite, earlier)
            if len(passes) == CANDIDATE_COUNT:
                break
        candidates = (
            list(passes.values())
            or self._list_idle_satellites(reachable, time_us)
            or sorted(short_passes.values(), key=lambda entry: -entry.end_us)
        )
        return candidates[:CANDIDATE_COUNT]

    def _list_idle_satellites(self, reachable: set[int], time_us: int) -> list[RegionPass]:
        """Return the satellites that can hold the round over no region, until a pass is found.

        The result is empty if this one can, because it has no setting ahead.
        """
        context, end_us = self._context, time_us + self._context.timing.pass_window_us
        passes = context.environment.plan.list_region_passes(context.now_us, end_us)
        passing = {entry.satellite for entry in passes}
        can_stay = not self._hosts or context.node in self._hosts
        if self.anchor_region == NO_REGION and context.node not in passing and can_stay:
            return []
        satellites = sorted(
            filterfalse(self._monitor.is_suspected, reachable - passing),
            key=lambda item: (
                get_domain(item) == get_domain(context.node),
                abs(item - context.node),
                item,
            ),
        )
        return [RegionPass(item, NO_REGION, time_us, end_us, 0) for item in satellites]

    def _probe_candidates(self) -> None:
        """Probe all candidates if the successor has missed a probe, or has yet to answer in time.

        If the failure timeout would delay the handoff, one missed probe is enough to suspect the
        candidates that precede one that answers.
        """
        context, monitor, successor = self._context, self._monitor, self._candidates[0]
        is_urgent = context.now_us + context.timing.failure_timeout_us >= self._handoff_us
        if monitor.is_responsive(successor) or not (
            is_urgent or monitor.has_missed_probe(successor)
        ):
            return
        candidates = list(filterfalse(monitor.is_suspected, self._candidates))
        silent = list(takewhile(monitor.has_missed_probe, candidates))
        for satellite in candidates:
            monitor.probe_member(satellite)
        if is_urgent and any(map(monitor.is_responsive, candidates)):
            for satellite in silent:
                monitor.suspect_satellite(satellite)

    def _get_offer_expiry_us(self) -> int:
        if self._offered_us is None:
            return NEVER_US
        timing = self._context.timing
        if self.successor and self._monitor.is_suspected(self.successor.satellite):
            return self._offered_us + timing.control_round_trip_us
        return self._offered_us + timing.offer_timeout_us

    def _get_replacement_us(self, offered_us: int) -> int:
        """Return when a fallback replaces the receiver of an unanswered offer of `offered_us`.

        The pass's last round trip is left for that, because the first fallback may be lost too.
        """
        round_trip_us = self._context.timing.control_round_trip_us
        latest_us = max(self.pass_end_us - round_trip_us, offered_us + round_trip_us)
        return min(offered_us + MIN_OFFER_COUNT * round_trip_us, latest_us)
