"""The main loop: it advances the clock, injects faults, and ends the job once it has drained."""

from collections.abc import Callable, Iterable
from operator import itemgetter
from typing import Protocol

from orbitsplit.errors import JobError, MachinesLostError
from orbitsplit.protocol import observations as o
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, Member
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.stored import Reader, StoredVersion
from orbitsplit.protocol.timing import Timing
from orbitsplit.records import events
from orbitsplit.records.events import FaultFired, Row
from orbitsplit.records.member_values import map_members, select_member
from orbitsplit.simulation import control
from orbitsplit.simulation.availability import AvailabilityRecorder
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.cold_start import (
    assign_epoch,
    check_against_history,
    check_latest_version,
    create_first_write,
    find_highest_record,
)
from orbitsplit.simulation.contact_faults import ContactFaultRecorder
from orbitsplit.simulation.depletion import ChargeRow, DepletionMonitor
from orbitsplit.simulation.drain import Drain
from orbitsplit.simulation.faults import FaultSchedule, get_trigger
from orbitsplit.simulation.liveness import LivenessMonitor
from orbitsplit.simulation.local_states import LocalStates
from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.supervisor import Supervisor
from orbitsplit.simulation.training_losses import TrainingLosses
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up, to_microseconds

UNPLANNED = -1
MAX_DEATHS_PER_HOST = 25  # between two commits
# Of one fault between two commits. Later ones do not restart stop.max_commit_gap_s, or a job under
# a frequent fault would never time out.
MAX_AWAITED_OCCURRENCE_COUNT = 8
LOGGED_OBSERVATIONS = (
    events.HandoffStarted,
    events.HandoffArrived,
    events.TermStarted,
    events.ReplicasChanged,
)


class JobObserver(Protocol):
    """The owner of a simulation: it stores the results and decides when training stops."""

    def record_event(self, row: Row) -> None: ...

    def record_availability(self, row: events.SensorAvailability) -> None: ...

    def save_payload(self, created: o.PayloadCreated) -> None: ...

    def publish_version(self, published: o.VersionPublished) -> str | None:
        """Take a committed version, possibly again. Return a reason to stop training, if any."""

    def has_conflicting_version(self, version: StoredVersion) -> bool:
        """Return whether another version was published under the number of `version`."""

    def reserve_time(self, until_us: int) -> None:
        """Persist a resume time of at least `until_us`."""

    def show_progress(self) -> None:
        """Called after every slot."""

    def list_disks(self) -> list[Reader]:
        """Return the satellites' disks. No node is running."""

    def prepare_disks(self, satellites: list[int], latest_version: int | None) -> None:
        """Clear the disks of `satellites`, which are about to boot, of any discarded history."""

    def read_history(self) -> Iterable[Row]:
        """Return the rows of the relays and the reader."""


class Simulation:
    def __init__(self, world: World, backend: Backend, observer: JobObserver) -> None:
        self.world = world
        self._timing = world.timing
        self.backend = backend
        self.observer = observer
        self.progress = Progress()
        self.supervisor = Supervisor(world, backend)
        self.faults = FaultSchedule(world, self.progress)
        self._liveness = LivenessMonitor(world, self.progress, self.supervisor)
        self._drain = Drain(world, self.progress, self.supervisor)
        self.now_us = 0
        self.stop_reason: str | None = None
        self._stop_us = NEVER_US  # when the relays receive StopTraining
        self._is_stopped = False
        self._check_us = 0
        self._voter_term: tuple[int, ...] = ()
        self._cold_start_us = NEVER_US
        self._fault_end_us = 0  # stalls are counted from here
        self._occurrence_counts: dict[int, int] = {}  # by fault index, since the last commit
        self._depletion = DepletionMonitor(world)
        self._death_counts: dict[int, int] = {}
        self._losses = TrainingLosses(world.scenario.round.get_max_staleness())
        self._local_states = LocalStates(world.scenario.round.get_max_staleness())

    def start(self, start_us: int, past_events: list[Row]) -> None:
        """Boot the fleet. `start_us` is above 0 for a resumed job, which has `past_events`."""
        self.now_us = self._fault_end_us = start_us
        self._availability = AvailabilityRecorder(self.world, start_us)
        self._contact_faults = ContactFaultRecorder(self.world, start_us)
        self._schedule_check()
        fired = [
            row
            for row in past_events
            if isinstance(row, FaultFired) and row.fault_index != UNPLANNED
        ]
        self.faults.skip_fired(fired, start_us)
        active = [row for row in fired if row.end_us > start_us or row.kind == "move"]
        for row in active:
            self._depletion.record_fault(row)
            self._await_fault_end(row)
            if row.kind in ("crash", "pause"):
                self.supervisor.hold_nodes(row.nodes, row.end_us)
            else:
                self._apply_fault(row)
        for event in past_events:
            if isinstance(event, ChargeRow):
                self._availability.record_charges(event)
            elif isinstance(event, events.TrainingStopped):
                self.stop_reason, self._is_stopped, self._stop_us = event.reason, True, start_us
                self.faults.cancel_faults()
                self.supervisor.apply_commands(start_us, [control.StopTraining()])
        if self.world.scenario.energy.deplete_batteries:
            history = select_member(self.observer, 0).read_history()
            self._depletion.restore_state(start_us, past_events, history)
        self._install_record("resume" if start_us else None, ground_boot_us=start_us)
        self._settle_charges()

    def run(self, finish_slot: Callable[[], None] = lambda: None) -> None:
        """Run until training has stopped and the fleet has drained.

        `finish_slot` is called between slots, where the simulation can be saved.
        """
        while not self._is_finished():
            self.run_slot()
            finish_slot()
        end_us = self.now_us + self._timing.slot_us
        self.backend.apply_commands(end_us, [control.EndJob()])
        while disks := self.replace_dead_hosts():
            if "empty" in disks:
                raise MachinesLostError(1)
            # A replacement closes what its predecessor left open.
            self.backend.apply_commands(end_us, [control.EndJob()])

    def run_slot(self) -> None:
        scheduled_us = min(
            self.faults.next_us,
            self.supervisor.get_next_us(),
            self._cold_start_us,
            self._check_us,
            self._get_timeout_us(),
            self._get_pending_stop_us(),
            self._depletion.get_next_us(),
        )
        self.now_us = max(min(self.backend.get_wake_us(), scheduled_us), self.now_us)
        if self.now_us >= scheduled_us:
            self._run_scheduled_actions()
        observations = self.backend.run_slot(self.now_us, self._get_horizon())
        for _, observation in sorted(observations, key=itemgetter(0)):
            self._handle_observation(observation)
        self.replace_dead_hosts()
        self.observer.show_progress()

    def request_stop(self, reason: str) -> None:
        if self.stop_reason is None:
            self.stop_reason, self._stop_us = reason, self.now_us + self._timing.slot_us

    def describe_wait(self) -> str:
        return self._liveness.describe_wait(self.now_us, self._is_stopped)

    def is_stop_pending(self) -> bool:
        """Return whether a stop was requested, and is not in the event log yet."""
        return self.stop_reason is not None and not self._is_stopped

    def reserve_time(self) -> None:
        """Reserve and prepare the time up to the next periodic check."""
        timing = self._timing
        ahead_us = round_up(self._check_us + _get_lookahead_us(timing), timing.slot_us)
        self.observer.reserve_time(ahead_us + 2 * timing.slot_us)
        self.world.prepare_until(self.now_us)

    def _get_pending_stop_us(self) -> int:
        """It is not stored, because a restored job may have a higher `stop.max_time_s`."""
        max_time_s = self.world.scenario.stop.max_time_s
        if self._is_stopped or max_time_s is None:
            return NEVER_US if self._is_stopped else self._stop_us
        return min(self._stop_us, round_up(to_microseconds(max_time_s), self._timing.slot_us))

    def _get_timeout_us(self) -> int:
        """Return when training fails unless a version commits first. The drain is polled."""
        if self.stop_reason is not None:
            return NEVER_US
        return self._liveness.compute_timeout_us(self._fault_end_us, is_stopped=False)

    def _get_horizon(self) -> control.Horizon:
        horizon_us, next_slot_us = self._get_horizon_us(), self.now_us + self._timing.slot_us
        triggers = self.faults.list_relay_triggers(horizon_us)
        return control.Horizon(
            horizon_us,
            tuple([(max(time_us, next_slot_us), relays) for time_us, relays in triggers]),
        )

    def _get_horizon_us(self) -> int:
        """Return a time before which nothing outside a cell can affect it, or end the job."""
        now_us, scenario = self.now_us, self.world.scenario
        next_slot_us = now_us + self._timing.slot_us
        if not scenario.runtime.cell_lookahead:
            return next_slot_us
        horizon_us = min(
            self.faults.next_ground_us,
            self.supervisor.get_next_ground_us(),
            now_us + self._timing.pass_window_us,  # An unplanned crash lasts as long as this.
            # A cold start follows a crash by the failure timeout, and restarts the ground too.
            self._cold_start_us,
            max(self.faults.next_crash_us, now_us) + self._timing.failure_timeout_us,
            min(self._stop_us, now_us) + to_microseconds(scenario.stop.max_commit_gap_s),
        )
        return max(horizon_us - horizon_us % self._timing.slot_us, next_slot_us)

    def _is_finished(self) -> bool:
        return self._is_stopped and self._drain.is_finished(
            self.now_us, max(self._stop_us, self._fault_end_us), self._confirm_copies
        )

    def _confirm_copies(self, holders: set[int]) -> bool:
        """Return whether `holders` read all of their copies from their disks. No time passes."""
        now_us = self.now_us
        self.backend.apply_commands(now_us, [control.ConfirmCopies(control.pack_nodes(holders))])
        failures = self.backend.run_slot(now_us, control.Horizon(now_us))
        for _, failure in sorted(failures, key=itemgetter(0)):
            self._handle_observation(failure)
        return not self.replace_dead_hosts() and not failures

    def _run_scheduled_actions(self) -> None:
        now_us = self.now_us
        if now_us >= self._depletion.get_next_us():
            self._settle_charges()
        if now_us >= min(self._check_us, self._get_timeout_us()):
            self._record_availability(self.progress.version)
            self._schedule_check()
            self._stop_if_exhausted()  # A fault or a move can take the last sensor.
            since_us = max(self._fault_end_us, self._drain.empty_round_us)
            self._liveness.check_commit_gap(now_us, since_us, self._is_stopped)
        if now_us >= self._get_pending_stop_us():
            self._record_availability(self.progress.version)
            self.stop_reason, self._is_stopped, self._stop_us = (
                self.stop_reason or "max_time",
                True,
                now_us,
            )
            self.observer.record_event(events.TrainingStopped(now_us, self.stop_reason))
            self.faults.cancel_faults()
            self.supervisor.apply_commands(now_us, [control.StopTraining()])
        for row in self.faults.pop_due(now_us):
            self.observer.record_event(row)
            self._depletion.record_fault(row)
            self._apply_fault(row)
            self._await_fault_end(row)
        if now_us >= self.supervisor.get_next_us():
            self._end_due_faults([])
        if now_us >= self._cold_start_us:
            self._cold_start_us = NEVER_US
            if self.progress.started is None or self._is_quorum_lost():
                self._restart_fleet()

    def _record_availability(self, version: int) -> None:
        """Log the time up to now, in which relays trained on `version`. No promise needs the drain's."""
        if not self._is_stopped:
            commands = self.supervisor.command_log
            for row in self._availability.advance_time(self.now_us, version, commands):
                self.observer.record_availability(row)
                self._liveness.record_availability(
                    row, self._fault_end_us, self._depletion.recharge_us
                )

    def _await_fault_end(self, row: FaultFired) -> None:
        if row.end_us == NEVER_US:
            return
        count = self._occurrence_counts.get(row.fault_index, 0) + 1
        self._occurrence_counts[row.fault_index] = count
        is_awaited = count <= MAX_AWAITED_OCCURRENCE_COUNT
        if row.kind == "corrupt_update":
            self._liveness.record_corruption(row, is_awaited)
        elif is_awaited and not isinstance(row, events.TrainingFaultFired):
            self._fault_end_us = max(self._fault_end_us, row.end_us)

    def _apply_fault(self, row: FaultFired) -> None:
        if row.kind == "crash":
            self.backend.kill_processes(row.time_us, row.nodes)
            self.supervisor.crash_nodes(row.time_us, row.nodes, row.disk, row.end_us)
            self._schedule_cold_start_if_quorum_lost()
        elif row.kind == "pause":
            self.supervisor.pause_nodes(row.time_us, row.nodes, row.end_us)
        elif row.kind == "move":
            self.supervisor.apply_commands(
                row.time_us, [control.MoveSensors(control.pack_nodes(row.nodes))]
            )
        else:
            factor = row.scale if isinstance(row, events.TrainingFaultFired) else row.rate_factor
            self.supervisor.start_link_fault(row.time_us, row.kind, row.nodes, factor, row.end_us)

    def _handle_observation(self, observation: o.Observation) -> None:
        previous_version = self.progress.version
        self.progress.handle_observation(observation)
        if isinstance(observation, LOGGED_OBSERVATIONS):
            self.observer.record_event(observation)
        elif isinstance(observation, events.VotersChanged):
            self._record_voters(observation)
        elif isinstance(observation, o.BatteriesObserved):
            rows = self._depletion.add_reports(observation.time_us, observation.reports)
            self._record_charges(rows)
        elif isinstance(observation, o.RelayObserved):
            self._losses.record_loss(observation)
        elif isinstance(observation, o.LocalStateObserved):
            self._local_states.record_state(observation)
        elif isinstance(observation, o.PayloadCreated):
            self.observer.save_payload(observation)
        elif isinstance(observation, o.CorruptionDetected):
            if observation.satellite not in self.supervisor.down_until_us:
                self.crash_unplanned([observation.satellite])
        elif isinstance(observation, o.WriteObserved | o.WitnessesRequested):
            self._schedule_cold_start_if_quorum_lost()
        elif isinstance(observation, o.VersionPublished):
            self._death_counts.clear()
            if self.progress.version > previous_version:
                self._occurrence_counts.clear()
                observation.training_loss = self._losses.take_mean(observation.version)
                observation.local_states = self._local_states.take_states(observation.version)
            if self.world.get_phase(self.progress.version) is not self.world.get_phase(
                previous_version
            ):
                self._record_availability(previous_version)
            self.faults.enter_version(self.progress.version, self.now_us)
            if reason := self.observer.publish_version(observation):
                self.request_stop(reason)
        if trigger := get_trigger(observation, self.progress.version > max(previous_version, 0)):
            self.faults.handle_trigger(self.now_us, trigger)

    def _record_voters(self, row: events.VotersChanged) -> None:
        """A deposed aggregator's write binds no replica."""
        if tuple(row.term) >= self._voter_term:
            self._voter_term = tuple(row.term)
            self.observer.record_event(row)

    def _settle_charges(self) -> None:
        self._record_charges(
            self._depletion.advance_time(self.now_us, max(self.progress.version, 0))
        )

    def _record_charges(self, rows: list[ChargeRow]) -> None:
        for row in rows:
            if isinstance(row, events.SensorsRecharged):
                # A row has one usable period of a battery.
                self._record_availability(self.progress.version)
            self.observer.record_event(row)
            self._availability.record_charges(row)
        if rows:
            self._stop_if_exhausted()

    def _stop_if_exhausted(self) -> None:
        if self._depletion.is_exhausted(self.now_us, self.faults, self.progress.refused_relays):
            self.request_stop(events.BATTERIES_DEPLETED)

    def replace_dead_hosts(self) -> list[str]:
        """Treat the nodes of each host that died as crashed. Return the state of each one's disks."""
        time_us = self.now_us + self._timing.slot_us
        dead_hosts = self.backend.replace_dead_hosts(time_us)
        for ranges, disk in dead_hosts:
            self.crash_unplanned(list(control.unpack_nodes(ranges)), disk)
        return [disk for _, disk in dead_hosts]

    def crash_unplanned(self, nodes: list[int], disk: str = "intact") -> None:
        """Restart `nodes`, which failed outside the scenario's schedule."""
        time_us, node_table = self.now_us + self._timing.slot_us, self.world.node_table
        self._death_counts[nodes[0]] = self._death_counts.get(nodes[0], 0) + 1
        if self._death_counts[nodes[0]] > MAX_DEATHS_PER_HOST:
            raise JobError(
                f"the process of {node_table.format_name(nodes[0])} died {MAX_DEATHS_PER_HOST} times without a commit"
            )
        ground = [node for node in nodes if node_table.is_cell_node(node)]
        boot_us = time_us + self._timing.slot_us
        ground_boot_us = self._get_ground_boot_us(boot_us)
        routers = [node for node in nodes if node_table.is_router(node)]
        for victims, end_us in ((routers, boot_us), (ground, ground_boot_us)):
            if victims:
                self.observer.record_event(
                    FaultFired(time_us, UNPLANNED, "crash", victims, disk, end_us, 0.0)
                )
        if routers:
            self._drain.record_loss(time_us)
        self.supervisor.crash_nodes(time_us, nodes, disk, boot_us)
        self.supervisor.hold_nodes(ground, ground_boot_us)
        self._schedule_cold_start_if_quorum_lost()

    def may_have_lost_all_copies(self) -> bool:
        """Return whether the crashes so far have taken a quorum, or every holder of a shard.

        A holder under repair does not count while it lacks a version that has left the record.
        """
        write = self.progress.confirmed
        shards, archived_count = (write.shards, write.first_recorded_version) if write else ((), 0)
        return self._is_quorum_lost() or not all(
            any(
                self.supervisor.is_alive(Member(item.satellite, item.incarnation))
                for item in shard.holders
                if item.version_count >= archived_count
            )
            for shard in shards
        )

    def _get_ground_boot_us(self, time_us: int) -> int:
        """Return a time after `time_us` that no cell has run ahead to."""
        timing = self.world.get_phase(self.progress.version).timing
        return round_up(time_us + _get_lookahead_us(timing), self._timing.slot_us)

    def _schedule_cold_start_if_quorum_lost(self) -> None:
        if self._cold_start_us == NEVER_US and self._is_quorum_lost():
            self._cold_start_us = round_up(
                self.now_us + self._timing.failure_timeout_us, self._timing.slot_us
            )

    def _is_quorum_lost(self) -> bool:
        """Return whether an election could lack votes, or every copy of a witnessed record."""
        progress, is_alive = self.progress, self.supervisor.is_alive
        return any(
            sum(map(is_alive, members)) < QUORUM_SIZE for members in progress.list_replica_sets()
        ) or not all(any(map(is_alive, holders)) for holders in progress.witnessed_holders.values())

    def _restart_fleet(self) -> None:
        nodes = self.world.node_table.list_nodes()
        self.supervisor.crash_nodes(self.now_us, nodes, "intact", self.now_us)
        self._install_record("quorum_lost", self._get_ground_boot_us(self.now_us))

    def _install_record(self, reason: str | None, ground_boot_us: int) -> None:
        world, node_table, now_us = self.world, self.world.node_table, self.now_us
        write = map_members(_find_surviving_write, self.observer) if reason else None
        write = write or create_first_write(world)
        if reason:
            self.observer.record_event(events.ColdStarted(now_us, reason))
            if reason == "resume":
                self.faults.enter_version(write.record.round.versions[-1].number, now_us)
            limit = (
                world.scenario.round.get_max_staleness() if node_table.has_carriers else NEVER_US
            )
            map_members(_check_surviving_write, self.observer, write, limit)
        supervisor = self.supervisor
        supervisor.hold_nodes(node_table.routers, now_us)
        supervisor.hold_nodes(node_table.list_cell_nodes(), ground_boot_us)
        satellites = [
            satellite
            for satellite in node_table.core_nodes
            if supervisor.down_until_us[satellite] <= now_us
        ]
        try:
            write = assign_epoch(world, write, now_us, satellites)
        except JobError:
            # Too few satellites are up. The start waits for the next that returns, if one does.
            returns_us = [
                supervisor.down_until_us[satellite] for satellite in node_table.core_nodes
            ]
            next_us = min((time_us for time_us in returns_us if time_us > now_us), default=NEVER_US)
            if next_us == NEVER_US:
                raise
            self._cold_start_us = next_us
            return
        replicas = [member.satellite for member in write.record.members]
        self.observer.record_event(events.ReplicasChanged(now_us, replicas))
        record = write.record
        self._record_voters(events.VotersChanged(now_us, record.term, [list(record.members)]))
        self.progress.start_epoch(now_us, write.record)
        self._end_due_faults([control.InstallRecord(write)])

    def _end_due_faults(self, first_commands: list[control.Command]) -> None:
        now_us, version = self.now_us, self.progress.version
        satellites = [
            node
            for node, boot_us in self.supervisor.down_until_us.items()
            if 0 < boot_us <= now_us and self.world.node_table.is_core_node(node)
        ]
        self.observer.prepare_disks(satellites, version if version >= 0 else None)
        self.supervisor.end_due_faults(now_us, first_commands)

    def _schedule_check(self) -> None:
        self._check_us = round_up(self.now_us + self._timing.round_us // 2, self._timing.slot_us)
        for row in self._contact_faults.iterate_rows(self.now_us, self._check_us):
            self.observer.record_event(row)
        self.reserve_time()


def _find_surviving_write(observer: JobObserver) -> Write | None:
    return find_highest_record(observer.list_disks(), observer.read_history())


def _check_surviving_write(observer: JobObserver, write: Write, carried_staleness: int) -> None:
    check_against_history(write.record, observer.read_history(), carried_staleness)
    check_latest_version(write, observer.has_conflicting_version)


def _get_lookahead_us(timing: Timing) -> int:
    """Return how far a cell can be ahead of the clock: to its round's end, or to the horizon."""
    return min(timing.max_training_us, timing.pass_window_us)
