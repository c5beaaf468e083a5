"""The scenario's faults: when each fires, and on which nodes. No node sees this schedule."""

import heapq
import math
import random
from dataclasses import dataclass
from fractions import Fraction

from msgspec.structs import asdict, replace

from orbitsplit.protocol import observations as o
from orbitsplit.protocol.policies import create_generator, draw_sample
from orbitsplit.records.events import (
    TRAINING_FAULT_KINDS,
    FaultFired,
    HandoffArrived,
    HandoffStarted,
    TrainingFaultFired,
)
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.control import Fault
from orbitsplit.simulation.control import NodeRanges, pack_nodes
from orbitsplit.simulation.fault_targets import (
    ROLE_TARGETS,
    add_shared_victims,
    list_target_nodes,
    merge_shared_targets,
)
from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up, to_microseconds


@dataclass
class FaultSpan:
    """A fault, and the versions between which a job with forks has it."""

    fault: Fault
    first_version: int | None  # of a fork's new fault
    end_version: int | None = None  # of a fault that a fork removed
    row_index: int = 0  # in the scenario's `faults`, or above those for a fault that a fork removed


def list_fault_spans(scenario: Scenario) -> list[FaultSpan]:
    """A fork's list begins with that of its source up to the fork."""
    spans: list[FaultSpan] = []
    current: list[FaultSpan] = []
    for phase in scenario.list_phases():
        version = phase.before_fork[-1].version if phase.before_fork else None
        removed, current = current, []
        for fault in phase.faults:
            kept = next((span for span in removed if span.fault == fault), None)
            removed = [span for span in removed if span is not kept]
            current.append(kept or FaultSpan(fault, version))
            spans += [] if kept else current[-1:]
        for span in removed:
            span.end_version = version
    ended = [span for span in spans if span.end_version is not None]
    for row_index, span in enumerate(current + ended):
        span.row_index = row_index
    return spans


@dataclass
class FaultState:
    index: int
    fault: Fault
    fixed_nodes: list[int]  # of the targets that are not roles
    is_on_ground: bool
    # If it has a trigger and hits no sensor: its relays, whose cells alone must wait for that.
    waiting_relays: NodeRanges
    armed_us: int
    row_index: int
    first_version: int | None  # of its span, until that version is published
    end_version: int | None
    event_count: int = 0  # of the trigger, since it was armed

    def awaits_trigger(self, trigger: str | None) -> bool:
        """A fork's new fault limits the cells' horizon before it can fire."""
        return self.first_version is None and self.fault.trigger == trigger


@dataclass(order=True)
class PendingFault:
    time_us: int
    index: int
    scheduled_us: int  # seeds the draws
    nodes: list[int]  # Empty if they are resolved at `time_us`.
    is_postponed: bool = False  # No satellite had the role when it was due.


def get_trigger(observation: o.Observation, is_new_version: bool) -> str | None:
    match observation:
        case o.RelayObserved(activity="training"):
            return "training_started"
        case o.OutcomesReleased() if observation.acknowledged_count:
            return "acknowledged"
        case HandoffStarted():
            return "handoff_started"
        case HandoffArrived():
            return "handoff_arrived"
        case o.CommitStarted():
            return "commit_started"
        case o.VersionPublished() if is_new_version:
            return "version_published"
    return None


class FaultSchedule:
    def __init__(self, world: World, progress: Progress) -> None:
        self._world = world
        self._progress = progress
        self._slot_us = world.timing.slot_us
        self._states: list[FaultState] = []
        self._pending: list[PendingFault] = []
        self.load_scenario()

    def load_scenario(self) -> None:
        """Take the world's faults. After a restore, they may be those of a fork of the saved job."""
        saved_states = self._states
        spans = list_fault_spans(self._world.scenario)
        self._states = [self._create_state(index, span) for index, span in enumerate(spans)]
        for saved, state in zip(saved_states, self._states, strict=False):
            if saved.fault == state.fault and saved.first_version in (None, state.first_version):
                state.armed_us, state.event_count = saved.armed_us, saved.event_count
                state.first_version = saved.first_version
        self._update_times()

    def skip_fired(self, rows: list[FaultFired], now_us: int) -> None:
        """Continue a resumed job, in which the faults of `rows` have fired."""
        for state in self._states:
            if any(row.fault_index == state.row_index for row in rows):
                self._rearm_fault(state, now_us)
        self._update_times()

    def enter_version(self, version: int, now_us: int) -> None:
        """Switch to a fork's faults once `version` is its own. A time that has passed is skipped."""
        for state in self._states:
            if state.end_version is not None and state.end_version <= version:
                state.armed_us = NEVER_US
                self._pending = sorted(
                    entry for entry in self._pending if entry.index != state.index
                )
            elif state.first_version is not None and state.first_version <= version:
                state.first_version = None
                if state.fault.trigger is None and state.armed_us <= now_us:
                    self._rearm_fault(state, now_us)
        self._update_times()

    def cancel_faults(self) -> None:
        self._pending.clear()
        for state in self._states:
            state.armed_us = NEVER_US
        self._update_times()

    def list_relay_triggers(self, until_us: int) -> list[tuple[int, NodeRanges]]:
        """Return the faults on relays that a trigger could fire before `until_us`, with that time."""
        return [
            (state.armed_us, state.waiting_relays)
            for state in self._states
            if state.waiting_relays and state.armed_us < until_us
        ]

    def list_movable_nodes(self) -> set[int]:
        """Return the nodes that a `move` which has yet to fire can target."""
        pending_indices = {entry.index for entry in self._pending}
        return {
            node
            for state in self._states
            if state.fault.kind == "move"
            and (state.armed_us != NEVER_US or state.index in pending_indices)
            for node in state.fixed_nodes
        }

    def handle_trigger(self, now_us: int, trigger: str) -> None:
        for state in self._states:
            if state.awaits_trigger(trigger) and state.armed_us <= now_us:
                state.event_count += 1
                if state.event_count >= state.fault.occurrence:
                    self._schedule_fault(state, now_us + self._slot_us)
                    self._update_times()

    def pop_due(self, now_us: int) -> list[FaultFired]:
        for state in self._states:
            if state.awaits_trigger(None) and state.armed_us <= now_us:
                self._schedule_fault(state, now_us)
        fired = []
        while self._pending and self._pending[0].time_us <= now_us:
            entry = heapq.heappop(self._pending)
            state = self._states[entry.index]
            fault = state.fault
            nodes = entry.nodes or self._draw_fault(state, entry.scheduled_us)[0]
            if not nodes:
                self._postpone_fault(entry, now_us)
                continue
            end_us = now_us + self._to_slot(fault.duration_s) if fault.duration_s else NEVER_US
            row = FaultFired(
                now_us,
                state.row_index,
                fault.kind,
                add_shared_victims(self._world, fault, nodes),
                fault.disk,
                now_us if fault.kind == "move" else end_us,
                fault.rate_factor,
            )
            if fault.kind in TRAINING_FAULT_KINDS:
                row = TrainingFaultFired(
                    **asdict(row), scale=1.0 if fault.scale is None else fault.scale
                )
            fired += self._replace_servers(row) if fault.kind == "crash" else [row]
        self._update_times()
        return fired

    def _update_times(self) -> None:
        """The main loop reads these in every slot."""
        states = self._states
        pending = [(entry.time_us, states[entry.index]) for entry in self._pending]
        timed = [(state.armed_us, state) for state in states if state.awaits_trigger(None)]
        self.next_us = min((time_us for time_us, _ in pending + timed), default=NEVER_US)
        armed = [(state.armed_us, state) for state in states]
        crashes_us = [time_us for time_us, state in pending + armed if state.fault.kind == "crash"]
        self.next_crash_us = min(crashes_us, default=NEVER_US)
        # The earliest hit of a relay or sensor, except by those of `list_relay_triggers`.
        armed = [(time_us, state) for time_us, state in armed if not state.waiting_relays]
        ground_us = [time_us for time_us, state in pending + armed if state.is_on_ground]
        self.next_ground_us = min(ground_us, default=NEVER_US)

    def _replace_servers(self, row: FaultFired) -> list[FaultFired]:
        """Split off the servers of a crash without an end. Empty ones replace them after W."""
        servers = list(filter(self._world.node_table.is_server, row.nodes))
        if row.end_us != NEVER_US or not servers:
            return [row]
        end_us = row.time_us + round_up(self._world.timing.pass_window_us, self._slot_us)
        others = [node for node in row.nodes if node not in servers]
        rows = [
            replace(row, nodes=others),
            replace(row, nodes=servers, disk="empty", end_us=end_us),
        ]
        return [item for item in rows if item.nodes]

    def _create_state(self, index: int, span: FaultSpan) -> FaultState:
        world, fault = self._world, span.fault
        targets = [target for target in fault.targets if target not in ROLE_TARGETS]
        nodes = [node for target in targets for node in list_target_nodes(world, target)]
        nodes = merge_shared_targets(world, fault, nodes)
        victims = add_shared_victims(world, fault, nodes)
        is_on_ground = any(map(world.node_table.is_cell_node, victims))
        relays = list(filter(world.node_table.is_relay, victims)) if fault.trigger else []
        waiting = [] if any(map(world.node_table.is_sensor, victims)) else pack_nodes(relays)
        armed_us = self._to_slot(fault.at_s)
        versions = span.first_version, span.end_version
        return FaultState(
            index, fault, nodes, is_on_ground, waiting, armed_us, span.row_index, *versions
        )

    def _schedule_fault(self, state: FaultState, time_us: int) -> None:
        """A trigger's victims have their roles at its event; others have them after the delay."""
        nodes, delay_us = self._draw_fault(state, time_us)
        if delay_us and not state.fault.trigger:
            nodes = []
        elif not nodes:  # no satellite has the role yet
            state.armed_us = time_us + (0 if state.fault.trigger else self._to_slot(1))
            return
        heapq.heappush(self._pending, PendingFault(time_us + delay_us, state.index, time_us, nodes))
        self._rearm_fault(state, time_us)

    def _draw_fault(self, state: FaultState, scheduled_us: int) -> tuple[list[int], int]:
        """Return the victims by their current roles, and the delay."""
        fault = state.fault
        generator = create_generator(self._world.scenario.seed, "fault", state.index, scheduled_us)
        nodes = self._resolve_targets(state, generator)
        return nodes, self._to_slot(fault.delay_s + generator.uniform(0, fault.jitter_s))

    def _postpone_fault(self, entry: PendingFault, now_us: int) -> None:
        """The occurrences of a repeating fault that wait for a role fire as one."""
        if not any(other.index == entry.index and other.is_postponed for other in self._pending):
            entry.time_us, entry.is_postponed = now_us + self._to_slot(1), True
            heapq.heappush(self._pending, entry)

    def _rearm_fault(self, state: FaultState, now_us: int) -> None:
        state.event_count = 0
        if state.fault.every_s is None:
            state.armed_us = NEVER_US
            return
        period_us = self._to_slot(state.fault.every_s)
        state.armed_us += (max(now_us - state.armed_us, 0) // period_us + 1) * period_us

    def _resolve_targets(self, state: FaultState, generator: random.Random) -> list[int]:
        fault, progress = state.fault, self._progress
        nodes = set(state.fixed_nodes)
        aggregator = progress.get_aggregator()
        for role, satellite in (
            ("aggregator", aggregator),
            ("successor", progress.get_successor()),
        ):
            if role in fault.targets and satellite is not None:
                nodes.add(satellite)
        holders = []
        if "archive" in fault.targets and progress.confirmed and progress.confirmed.shards:
            shard = generator.choice(progress.confirmed.shards)
            holders = [holder.satellite for holder in shard.holders]
        groups = {
            "replica": [other for other in progress.list_replicas() if other != aggregator],
            "archive": holders,
        }
        for target in fault.targets:
            if target in groups:
                nodes.update(
                    draw_sample(
                        generator, [other for other in groups[target] if other not in nodes], 1
                    )
                )
        count = fault.count or math.ceil(Fraction(str(fault.fraction or 1)) * len(nodes))
        return draw_sample(generator, sorted(nodes), count)

    def _to_slot(self, seconds: float) -> int:
        return round_up(to_microseconds(seconds), self._slot_us)
