"""What an aggregator knows of other satellites' health, and how it picks among them."""

from collections.abc import Collection

from orbitsplit.protocol.consensus.record import Member, get_domain
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import Probe, SlowSatellites, Suspect
from orbitsplit.protocol.network import MAX_FAULTY_COUNT, Network
from orbitsplit.units import NEVER_US

MAX_PROBE_COUNT = 3


class PeerMonitor:
    """Tracks which satellites answer. Silence is the only evidence of a crash."""

    def __init__(self, context: NodeContext, network: Network) -> None:
        self._context = context
        self._network = network
        self._incarnations = {context.node: context.incarnation}
        self._heard_us: dict[int, int] = {}
        self._asked_us: dict[int, int] = {}  # the first request since the last reply
        self._probes: dict[int, tuple[int, int]] = {}  # the unanswered count, and the last's time
        self._suspected_until_us: dict[int, int] = {}
        self._slow_until_us: dict[int, int] = {}  # a reply does not clear this
        self._unannounced_slow_us: dict[int, int] = {}
        self._restarted_us: dict[int, int] = {}  # when the last restart was noticed
        self._unstable_until_us: dict[int, int] = {}  # after two restarts in quick succession
        self._by_distance: list[int] = []

    def record_request(self, satellite: int) -> None:
        self._asked_us.setdefault(satellite, self._context.now_us)

    def record_reply(self, satellite: int, incarnation: int) -> None:
        if incarnation > self._incarnations.get(satellite, incarnation):
            self._record_restart(satellite)
        if incarnation >= self._incarnations.get(satellite, -1):
            self._incarnations[satellite] = incarnation
            self._heard_us[satellite] = self._context.now_us
            self._asked_us.pop(satellite, None)
            self._probes.pop(satellite, None)
            self._suspected_until_us.pop(satellite, None)

    def _record_restart(self, satellite: int) -> None:
        """The readmissions of a satellite in a restart loop would leave no time for other writes."""
        now_us, suspicion_us = self._context.now_us, self._context.timing.suspicion_us
        if now_us - self._restarted_us.get(satellite, -NEVER_US) < suspicion_us:
            self._context.count_branch("repeated_restart")
            self._unstable_until_us[satellite] = now_us + suspicion_us
        self._restarted_us[satellite] = now_us

    def suspect_satellite(self, satellite: int) -> None:
        self._asked_us.pop(satellite, None)
        self._probes.pop(satellite, None)
        self._suspected_until_us[satellite] = (
            self._context.now_us + self._context.timing.suspicion_us
        )

    def suspect_slow(self, satellite: int) -> None:
        """Avoid `satellite`, which answers but does not receive bulk traffic in time."""
        until_us = self._context.now_us + 3 * self._context.timing.pass_window_us
        self._slow_until_us[satellite] = self._unannounced_slow_us[satellite] = until_us

    def announce_slow_satellites(self) -> None:
        """Tell every satellite of those that have been found slow since the last call."""
        if until_us := self._unannounced_slow_us:
            self._unannounced_slow_us = {}
            routers = self._context.environment.node_table.packet_routers
            self._network.multicast(routers, SlowSatellites(until_us))

    def is_slow(self, satellite: int) -> bool:
        return self._context.now_us < self._slow_until_us.get(satellite, 0)

    def is_impaired(self, satellite: int) -> bool:
        """Return whether `satellite` is suspected even if it answers."""
        is_unstable = self._context.now_us < self._unstable_until_us.get(satellite, 0)
        return is_unstable or self.is_slow(satellite)

    def list_suspects(self) -> tuple[Suspect, ...]:
        return tuple(
            Suspect(satellite, until_us, is_slow)
            for is_slow, ends_us in ((False, self._suspected_until_us), (True, self._slow_until_us))
            for satellite, until_us in sorted(ends_us.items())
            if until_us > self._context.now_us
        )

    def inherit_suspects(self, suspects: tuple[Suspect, ...]) -> None:
        for satellite, until_us, is_slow in suspects:
            (self._slow_until_us if is_slow else self._suspected_until_us)[satellite] = until_us

    def inherit_slow_satellites(self) -> None:
        """Adopt the latest announcements. Older ones may be wrong, and could leave no successor."""
        ends_us = self._network.slow_until_us
        for satellite in sorted(ends_us, key=lambda node: (ends_us[node], node))[
            -MAX_FAULTY_COUNT:
        ]:
            self._slow_until_us[satellite] = ends_us[satellite]

    def is_suspected(self, satellite: int) -> bool:
        context = self._context
        if satellite == context.node:
            return False
        if (
            context.now_us - self._asked_us.get(satellite, context.now_us)
            >= context.timing.failure_timeout_us
        ):
            self.suspect_satellite(satellite)
        is_silent = context.now_us < self._suspected_until_us.get(satellite, 0)
        return is_silent or self.is_impaired(satellite)

    def is_unusable(self, satellite: int) -> bool:
        """Return whether `satellite` is suspected, or was and has not replied since."""
        return self.is_suspected(satellite) or satellite in self._suspected_until_us

    def is_overdue(self, satellite: int) -> bool:
        """Return whether `satellite` has left a request unanswered for a round trip."""
        context = self._context
        asked_us = self._asked_us.get(satellite, NEVER_US)
        return context.now_us - asked_us > context.timing.control_round_trip_us

    def is_silent(self, satellite: int) -> bool:
        """Return whether `satellite` has not replied for longer than a heartbeat and its reply take."""
        timing = self._context.timing
        silence_us = self._context.now_us - self._heard_us.get(satellite, -NEVER_US)
        return silence_us > timing.tick_us + timing.control_round_trip_us

    def is_responsive(self, satellite: int) -> bool:
        """Return whether `satellite` replied within the failure timeout, and is not overdue."""
        context = self._context
        silence_us = context.now_us - self._heard_us.get(satellite, -NEVER_US)
        return silence_us < context.timing.failure_timeout_us and not self.is_overdue(satellite)

    def has_restarted(self, member: Member) -> bool:
        return self._incarnations.get(member.satellite, -1) > member.incarnation

    def get_silence_us(self, member: Member, since_us: int) -> int:
        heard_us = (
            since_us
            if self.has_restarted(member)
            else self._heard_us.get(member.satellite, since_us)
        )
        return self._context.now_us - heard_us

    def has_missed_probe(self, satellite: int) -> bool:
        """Allow half a round trip more for a detour, as the failure timeout does.

        A former suspect counts until it replies, so that no handoff waits for it twice.
        """
        if satellite in self._suspected_until_us:
            return True
        probe_count, probed_us = self._probes.get(satellite, (0, NEVER_US))
        round_trip_us = self._context.timing.control_round_trip_us
        silence_us = self._context.now_us - probed_us + (probe_count - 1) * round_trip_us
        return 2 * silence_us >= 3 * round_trip_us

    def probe_member(self, satellite: int) -> Member | None:
        """Return the incarnation of `satellite` if it replied recently. Otherwise send a Probe."""
        context = self._context
        if self.is_responsive(satellite) or satellite == context.node:
            return Member(satellite, self._incarnations[satellite])
        probe_count, probed_us = self._probes.get(satellite, (0, -NEVER_US))
        if context.now_us - probed_us < context.timing.control_round_trip_us:
            return None
        if probe_count == MAX_PROBE_COUNT:
            self.suspect_satellite(satellite)
        else:
            self._probes[satellite] = (probe_count + 1, context.now_us)
            self._network.send(satellite, Probe())
        return None

    def fill_domains(self, chosen: list[int], preferred: Collection[int], count: int) -> list[int]:
        """Extend `chosen` to at most `count` unsuspected satellites, one per domain if possible.

        If possible, no three are in one chain either, where the loss of two cuts off the third.
        `preferred` satellites go first, and then the nearest that the plan connects now. The hosts
        of a split core precede all others, which must also be connected W later.
        """
        chosen, plan = list(chosen), self._context.environment.plan

        def add_satellites(candidates: Collection[int], needs_free_domain: bool) -> None:
            for satellite in candidates:
                if len(chosen) == count:
                    return
                is_taken = any(get_domain(satellite) == get_domain(other) for other in chosen)
                is_taken = is_taken or plan.is_in_chain_with_two(satellite, chosen)
                if satellite in chosen or (needs_free_domain and is_taken):
                    continue
                if not self.is_suspected(satellite):
                    chosen.append(satellite)

        if hosts := plan.list_core_hosts(self._context.now_us):
            connected = plan.find_component(self._context.node, self._context.now_us)
            kept = [satellite for satellite in preferred if satellite in hosts]
            # The plan explains their silence, and the next quorum may need them.
            chosen += [satellite for satellite in kept if satellite not in {*connected, *chosen}]
            del chosen[count:]
            for needs_free_domain in (True, False):
                add_satellites([*kept, *sorted(connected.intersection(hosts))], needs_free_domain)
        add_satellites(preferred, needs_free_domain=True)
        if len(chosen) < count:
            self._by_distance = self._by_distance or [
                *self._network.list_by_distance(),
                self._context.node,
            ]
            connected = plan.find_component(self._context.node, self._context.now_us)
            if hosts:  # A satellite that only passes by would take its vote out of reach.
                later_us = self._context.now_us + self._context.timing.pass_window_us
                connected = connected & plan.find_component(self._context.node, later_us)
            others = [satellite for satellite in self._by_distance if satellite in connected]
            add_satellites(others, needs_free_domain=True)
            add_satellites([*preferred, *others], needs_free_domain=False)
        return chosen
