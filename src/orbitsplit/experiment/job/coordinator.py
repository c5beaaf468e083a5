"""Runs one job in the calling process, which becomes its coordinator."""

import contextlib
import operator
import os
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, cast

import msgspec

from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.cohort_files import open_run_files
from orbitsplit.backends.discarded_versions import delete_discarded_versions
from orbitsplit.backends.forking import map_in_children
from orbitsplit.backends.host_process import count_free_descriptors
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.isolation import build_isolated_world, runs_user_code
from orbitsplit.backends.node_disk import compact_disks
from orbitsplit.backends.pooled_backend import PooledBackend
from orbitsplit.backends.process_backend import ProcessBackend
from orbitsplit.backends.recovery import list_satellite_disks, read_versions
from orbitsplit.backends.remote.agent_pool import AgentGroup
from orbitsplit.backends.remote.machines import ClusterSpawner
from orbitsplit.backends.remote.pool_list import PoolAccess
from orbitsplit.backends.remote.remote_pools import RemotePools, prepare_remote_pools
from orbitsplit.backends.spawner import ForkSpawner
from orbitsplit.backends.speculation.control import Origin, SpeculationControl
from orbitsplit.backends.speculation.speculator import PoolAddress
from orbitsplit.backends.standing_hosts import StandingSpawner
from orbitsplit.contacts.contact_file import ContactFile, ContactPosition, reopen_contact_file
from orbitsplit.errors import (
    ChangedJobError,
    CohortSplitError,
    HostDiskFullError,
    InputError,
    JobError,
    MachinesLostError,
    RestartError,
    is_caused_by_full_disk,
)
from orbitsplit.experiment.job.central import train_centrally
from orbitsplit.experiment.job.checkpoint_retention import select_start_points
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore, format_checkpoint_name
from orbitsplit.experiment.job.checkpointer import Checkpointer
from orbitsplit.experiment.job.continuation.backup import release_rewound_records
from orbitsplit.experiment.job.continuation.inspection import (
    check_resolved_inputs,
    find_model_difference,
    has_lost_run_checksum,
)
from orbitsplit.experiment.job.continuation.replay import (
    ForkError,
    StartPoint,
    has_resumed_cold,
    prepare_resume,
    read_replay_failure,
)
from orbitsplit.experiment.job.continuation.rewind import read_source_info
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.experiment.job.evaluator import count_evaluators
from orbitsplit.experiment.job.final_check import repeat_first_computations
from orbitsplit.experiment.job.final_records import (
    check_final_records,
    read_fixed_files,
    restore_fixed_files,
)
from orbitsplit.experiment.job.formulas import summarize_formulas
from orbitsplit.experiment.job.migration.boundary import describe_start, migrate_job
from orbitsplit.experiment.job.prefetcher import PlanPrefetcher
from orbitsplit.experiment.job.results import Results
from orbitsplit.experiment.job.status import describe_status
from orbitsplit.experiment.job.summary import (
    describe_fault,
    is_unplanned_fault,
    record_arrivals,
    summarize_job,
)
from orbitsplit.protocol.observations import PayloadCreated, VersionPublished
from orbitsplit.protocol.stored import Reader, StoredVersion
from orbitsplit.records.checksums import (
    DAMAGED,
    append_checksums,
    discard_final_checksums,
    hash_bytes,
    read_checksums,
    write_checksums,
    write_record,
)
from orbitsplit.records.clock import ClockWriter
from orbitsplit.records.events import ColdStarted, FaultFired, Row, TrainingStopped
from orbitsplit.records.files import (
    hash_file,
    sync_directory,
    sync_parent,
    write_atomically,
    write_volatile,
)
from orbitsplit.records.layout import (
    AUDIT_DIRECTORY,
    AVAILABILITY_LOG,
    CHECKPOINT_REQUEST_FILE,
    CLOCK_FILE,
    EVENT_LOG,
    FINAL_WATERMARK_FILE,
    FORMER_SUMMARY_FILE,
    HISTORY_DIRECTORY,
    LINK_DIRECTORY,
    NODE_DIRECTORY,
    PAYLOAD_DIGEST_DIRECTORY,
    READER_LOG,
    RUN_FILE,
    SNAPSHOT_DIRECTORY,
    STATUS_FILE,
    SUMMARY_FILE,
    VERSION_DIRECTORY,
)
from orbitsplit.records.log import LogWriter, read_rows
from orbitsplit.records.machine import summarize_machine_record
from orbitsplit.records.member_values import group_members, require_agreement
from orbitsplit.records.ownership import remove_own_entries
from orbitsplit.records.record_reader import embed_checksum
from orbitsplit.records.run import COMPLETE_STATUSES, Run
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.checkpoint import restore_simulation
from orbitsplit.simulation.cohort_observer import CohortObserver
from orbitsplit.simulation.main_loop import JobObserver, Simulation
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import World
from orbitsplit.user_code.workspace import restart_after_traversal, save_current_artifacts

STATUS_INTERVAL_S = 0.25
SWEEP_STATUS_INTERVAL_S = 1.0  # while there is no new version
SYNCED_EVENTS = (FaultFired, ColdStarted, TrainingStopped)  # a resumed job depends on them


class Ending(NamedTuple):
    """What a job's summary needs beside its records."""

    failure: str | None
    is_disk_full: bool
    has_unreadable_record: bool
    end_us: int
    cpu_time_s: float  # so far; in a cohort, an equal share
    machine_summary: dict[str, Any]


def execute_job(
    scenario: Scenario,
    run_directory: Path,
    *,
    choose_process_limit: Callable[[World], int],
    resume: bool,
    cache_directory: Path | None,
    hosts_directory: Path | None = None,
    agents: AgentGroup | None = None,
    pool_access: PoolAccess | None = None,
    is_in_sweep: bool = False,
    is_on_worker: bool = False,
) -> dict[str, Any]:
    """Run the job to its end and return its summary. The caller must have no other threads.

    With `hosts_directory`, it runs on the standing hosts whose sockets are there. With
    `pool_access`, the pools that are listed in `cache_directory` compute rounds too.
    Raise RestartError if it must continue in another attempt.
    """
    started = measure_times()
    world, directory = build_isolated_world(scenario, cache_directory), run_directory.absolute()
    discard_final_checksums(directory)
    process_limit = choose_process_limit(world)
    spans_machines = bool(agents or (pool_access and not pool_access.is_in_sweep))
    check_stored_job(world, directory, resume)
    # The disks that an earlier attempt left on the machines are collected first.
    cluster = ClusterSpawner(world, process_limit, directory, agents) if agents else None
    evaluator_count = count_evaluators(process_limit, is_in_sweep, spans_machines)
    store, start = prepare_start(world, directory, resume, is_in_sweep)
    coordinator = JobCoordinator(
        world, directory, store, start, started, is_in_sweep, spans_machines, evaluator_count
    )
    pools = (
        prepare_remote_pools(world, pool_access, cache_directory)
        if pool_access and cache_directory
        else None
    )
    error = coordinator.run(process_limit, hosts_directory, cluster, pools)
    ending = coordinator.close_records(error, hosts_directory)
    return coordinator.write_summary(ending, hosts_directory, is_on_worker)


def measure_times() -> tuple[float, float]:
    """Return the wall time, and the CPU time of this process and its reaped children."""
    return time.monotonic(), sum(os.times()[:4])


def check_stored_job(world: World, directory: Path, resume: bool) -> None:
    """Raise InputError unless the job can continue with `world`. Create its subdirectories."""
    if resume:  # The launcher's check may have run on another machine.
        check_resolved_inputs(world, directory)
        if has_lost_run_checksum(directory):  # That check has found it equal to a new one.
            append_checksums(directory, {RUN_FILE: hash_file(directory / RUN_FILE)})
    if resume and (difference := find_model_difference(world, directory)):  # since the launch
        raise ChangedJobError(f"the model has changed: {difference}")
    _create_directories(world, directory)


def prepare_start(
    world: World, directory: Path, resume: bool, is_in_sweep: bool
) -> tuple[CheckpointStore, StartPoint]:
    """Leave the job's records as they were at the returned point."""
    store, start = CheckpointStore(directory), StartPoint()
    if resume:
        start = prepare_resume(directory, store, is_in_sweep)
        _create_directories(world, directory)
        migrate_job(world, directory, start.cold_start_us)
    record_arrivals(world, directory)
    if not (directory / RUN_FILE).exists():  # Only now do a fork's records show that it replays.
        write_record(
            directory,
            RUN_FILE,
            _encode_json(
                describe_start(world, read_source_info(directory) if start.checkpoint else {})
            ),
        )
    return store, start


class JobCoordinator:
    """It keeps one job's records. In a cohort, the first member's also runs the simulation."""

    def __init__(
        self,
        world: World,
        run_directory: Path,
        store: CheckpointStore,
        start: StartPoint,
        started: tuple[float, float],
        is_in_sweep: bool,
        spans_machines: bool = False,
        evaluator_count: int = 1,
    ) -> None:
        """`started` holds the wall time and the CPU time at which the job began."""
        self._world = self._shared_world = world
        self._members = [self]
        self._observer: JobCoordinator | CohortObserver = self
        self._cohort_size = 1
        self._end_us, self._pid = 0, os.getpid()
        self._directory = run_directory
        self._fixed_files = read_fixed_files(run_directory)
        self._store = store
        self._start = start
        self._replay = start.replay  # until it has caught up
        self._is_in_sweep = is_in_sweep
        self._hosts_cpu_s = 0.0  # of processes that are not children of this one
        self._started_s, self._started_cpu_s = started
        self._status_s = 0.0
        self._frozen_repair_us = 0
        self._status_interval_s = STATUS_INTERVAL_S
        self._state = "starting"
        self._backend: Backend | None = None
        self._simulation: Simulation | None = None
        self._cluster: ClusterSpawner | None = None
        self._pools: RemotePools | None = None
        self._speculation: SpeculationControl | None = None
        self._process_count = 0
        checkpoint = start.checkpoint
        self._start_us = checkpoint.time_us if checkpoint else start.cold_start_us
        frame_ends = checkpoint.log_byte_counts if checkpoint else {}
        self._syncer = LogSyncer(run_directory, self._start_us, frame_ends)
        self._event_log = LogWriter(run_directory / EVENT_LOG)
        self._availability_log = LogWriter(run_directory / AVAILABILITY_LOG, is_compressed=True)
        self._clock = ClockWriter(run_directory)
        self._events = list(read_rows(self._event_log.path))
        self._has_unplanned_faults = any(map(is_unplanned_fault, self._events))
        self._needs_checkpoint = self._is_checkpoint_requested = self._has_lost_disks = False
        world.prepare_until(0)
        position = checkpoint.contact_position if checkpoint else ContactPosition()
        self._contacts = ContactFile(world.plan, run_directory, position)
        self._prefetcher = PlanPrefetcher(world.plan)
        kept_count = (
            start.replay.version_count
            if start.replay
            else len(Run(run_directory).list_manifest_paths())
        )
        self._results = Results(
            world, run_directory, self.show_progress, evaluator_count, kept_count
        )
        for row in self._events:
            self._results.handle_event(row)
        if checkpoint:
            self._results.load_versions(
                checkpoint.version_count, store.read_evaluations(checkpoint)
            )
        elif start.divergence:
            self._results.load_versions(None, ())
        interval_s = world.scenario.runtime.checkpoint_interval_s
        self._checkpointer = Checkpointer(
            store,
            self._results,
            self._syncer,
            self._contacts,
            interval_s,
            start != StartPoint(),
            spans_machines,
            self._get_log_ends,
        )

    def add_members(self, shared_world: World, others: Sequence["JobCoordinator"]) -> None:
        """Have `run` execute `others` too. They must all have one start."""
        self._shared_world, self._members = shared_world, [self, *others]
        self._observer = CohortObserver(self._members)
        self._checkpointer.members = [member._checkpointer for member in self._members]
        for member in self._members:
            member._cohort_size = len(self._members)

    def run(
        self,
        process_limit: int,
        hosts_directory: Path | None,
        cluster: ClusterSpawner | None,
        pools: RemotePools | None,
    ) -> Exception | None:
        """Run the job to its end, and return the error with which it has failed."""
        world, members = self._world, self._members
        self._cluster, self._pools = cluster, pools
        timeout_s = world.scenario.runtime.hang_timeout_s
        try:
            if self._start.divergence:
                self._record_past_stop()
            if world.scenario.training.scheme == "central":
                self._end_us = train_centrally(world, self._results, self, self._events)
            else:
                self._run_simulation(process_limit, hosts_directory)
            for member in members:
                member._finish_replay()
                member._checkpointer.finish_commit(timeout_s)
                member._syncer.check_logs()
        except ForkError:
            (self._directory / STATUS_FILE).unlink(missing_ok=True)  # it has not begun
            raise
        except (JobError, InputError, OSError, CohortSplitError) as error:
            if cluster and isinstance(error, HostDiskFullError):
                cluster.leave_full_machine(error)
            for member in members:
                with contextlib.suppress(JobError):  # The syncer must learn if a log's sync failed.
                    member._checkpointer.finish_commit(timeout_s)
                with contextlib.suppress(JobError, OSError):  # A lost log may have caused this.
                    member._syncer.check_logs()
            return error
        finally:
            for member in members:
                member._checkpointer.close()
            self._prefetcher.close()
            self._stop_speculation()
            if self._backend:
                self._backend.close()
        return None

    def close_records(self, run_error: Exception | None, hosts_directory: Path | None) -> Ending:
        """Complete the records after `run`, which has returned `run_error`."""
        world, cluster, pools, end_us = self._world, self._cluster, self._pools, self._end_us
        failure = None if run_error is None else str(run_error)
        is_disk_full = is_caused_by_full_disk(run_error)
        has_unreadable_record = isinstance(run_error, InputError)
        if cluster and not failure:
            if not cluster.has_collected_disks:
                raise MachinesLostError(cluster.get_lost_machine_count())
            failure = self._describe_lost_versions()
        self._state, self._backend = "finishing", None
        self._write_status()
        if self._simulation:
            end_us = self._simulation.now_us
            self._contacts.finish_file(end_us + world.timing.slot_us)
        try:
            self._results.finish_evaluations()
            if not failure:
                repeat_first_computations(world, self._results)
        except (JobError, OSError) as error:
            failure = failure or str(error)
            is_disk_full |= is_caused_by_full_disk(error)
        if failure:
            restart_after_traversal(failure)
        supervisor = self._simulation.supervisor if self._simulation else None
        self._results.repair_frozen_part(supervisor.down_until_us if supervisor else ())
        self._results.close()
        self._event_log.close()
        self._availability_log.close()
        remove_own_entries(self._directory, SNAPSHOT_DIRECTORY)
        restore_fixed_files(world, self._directory, self._fixed_files)
        if not failure:
            self._store.retain_checkpoints(select_start_points(self._store.checkpoints))
            release_rewound_records(self._directory, None)
        machines = cluster or pools
        machine_summary = machines.summarize_machines() if machines else {}
        machine_summary |= summarize_machine_record(self._directory)
        pool_cpu_s = machine_summary.pop("pool_cpu_time_s", 0.0)
        is_counted = hosts_directory and not runs_user_code(world)  # by the standing hosts
        remote_cpu_s = self._hosts_cpu_s + (0.0 if is_counted else pool_cpu_s)
        cpu_time_s = (measure_times()[1] + remote_cpu_s - self._started_cpu_s) / self._cohort_size
        return Ending(
            failure, is_disk_full, has_unreadable_record, end_us, cpu_time_s, machine_summary
        )

    def write_summary(
        self, ending: Ending, hosts_directory: Path | None, is_on_worker: bool
    ) -> dict[str, Any]:
        """Sync the job, mark it as complete, and return its summary. A child process may do this."""
        failure, is_disk_full, has_unreadable_record, end_us, cpu_time_s, machine_summary = ending
        world, started_cpu_s = self._world, measure_times()[1]
        is_central = world.scenario.training.scheme == "central"
        steps: list[Callable[[], Any]] = [
            partial(summarize_job, world, self._results, self._events, failure, end_us)
        ]
        # A launcher that has received a checkpoint has built the archives in their sorted order.
        sorts_archives = is_on_worker and bool(self._store.checkpoints) and not failure
        if hosts_directory or sorts_archives:
            # Its child takes the evaluator's process, and waits for the device.
            steps.append(partial(compact_disks, self._directory / NODE_DIRECTORY, sorts_archives))
        try:
            summary: dict[str, Any] = map_in_children(operator.call, steps, len(steps))[0]
        except InputError:
            self._check_records()
            raise
        checksums = self._check_records() if has_unreadable_record or not failure else {}
        summary |= {
            "wall_time_s": round(time.monotonic() - self._started_s, 3),
            "cpu_time_s": round(cpu_time_s + measure_times()[1] - started_cpu_s, 3),
            "process_count": self._process_count,
            "checkpoint_count": self._checkpointer.checkpoint_count,
            "checkpoint_time_s": round(self._checkpointer.total_time_s, 3),
            "replay_failure": read_replay_failure(self._directory, self._events, is_central),
        }
        summary |= machine_summary | summarize_formulas(Run(self._directory), summary)
        summary |= {"is_disk_full": True} if is_disk_full else {}
        self._state = str(summary["status"])
        self._write_status()
        save_current_artifacts()
        self._syncer.sync_run()  # first: the summary marks the job as complete
        content = _encode_json(summary)
        if not failure:
            final_digest = read_checksums(self._directory).get(FINAL_WATERMARK_FILE, DAMAGED)
            checksums |= {FINAL_WATERMARK_FILE: final_digest, SUMMARY_FILE: hash_bytes(content)}
            write_checksums(self._directory, checksums)
            (self._directory / FORMER_SUMMARY_FILE).unlink(missing_ok=True)
        write_atomically(self._directory / SUMMARY_FILE, content, sync=True)
        return summary

    def record_event(self, row: Row) -> None:
        self._events.append(row)
        self._event_log.write([row])
        self._results.handle_event(row)
        if isinstance(row, SYNCED_EVENTS):
            with self._syncer.record_failure():
                self._event_log.sync()
            self._clock.record_event_sync()
        if is_unplanned_fault(row):
            self._has_unplanned_faults = True
            # No replay repeats the fault, and a cold start needs disks that are on other machines.
            self._needs_checkpoint = self._cluster is not None or isinstance(row, ColdStarted)
            self._has_lost_disks |= isinstance(row, FaultFired) and row.disk == "empty"
            is_undone = self._is_in_sweep and not has_resumed_cold(self._events)
            if self._cluster and self._replay and isinstance(row, FaultFired):
                # The replay would diverge, and its cold start can lack a lost machine's versions.
                if lost_count := self._cluster.get_lost_machine_count():
                    raise MachinesLostError(lost_count)
                is_undone = True
            if is_undone and isinstance(row, FaultFired):
                raise RestartError(f"unplanned faults: {[describe_fault(self._world, row)]}")

    def record_availability(self, row: Row) -> None:
        self._availability_log.write([row])

    def save_payload(self, created: PayloadCreated) -> None:
        self._results.save_payload(created)

    def publish_version(self, published: VersionPublished) -> str | None:
        if replay := self._replay:
            number, digest = published.version.info.number, published.version.info.digest
            if number >= replay.version_count:
                self._finish_replay(self._simulation)
            elif self.has_conflicting_version(published.version) or replay.has_other_digest(
                number, digest
            ):
                replay.report_divergence(f"version {number}")
        if self._cluster:  # First, so that no version lacks the files of its rounds.
            self._cluster.collect_changes()
        stop_reason = self._results.publish_version(published)
        self._syncer.track_logs()
        self._status_interval_s = STATUS_INTERVAL_S
        if self._replay is None:
            release_rewound_records(self._directory, len(self._results.versions))
        if stop_reason:
            self._stop_speculation()
        elif self._speculation:
            self._speculation.publish_version(published)
        return stop_reason

    def has_conflicting_version(self, version: StoredVersion) -> bool:
        return self._results.has_conflicting_version(version)

    def reserve_time(self, until_us: int) -> None:
        self._clock.write_clock(until_us)
        if self._simulation:  # a cell can lag behind the clock by a round of training
            timing = self._world.timing
            lag_us = timing.max_training_us + timing.slot_us
            self._checkpointer.advance_watermark(self._simulation.now_us - lag_us)
            horizon_us = self._world.get_plan_horizon_us(self._simulation.now_us)
            if self._observer is not self or self._cohort_size == 1:  # Members share the plan.
                self._prefetcher.prefetch_block(horizon_us)
            self._contacts.write_past_blocks(self._simulation.now_us)
        if self._cluster:
            self._cluster.prepare_world(until_us)

    def show_progress(self) -> None:
        if time.monotonic() - self._status_s >= self._status_interval_s:
            self._results.evaluator.collect_results()
            self._write_status()
            self._read_checkpoint_request()
            if self._cluster:
                self._cluster.probe_machines()
            if self._speculation:
                self._speculation.send_backlog()

    def list_disks(self) -> list[Reader]:
        if self._cluster:
            self._cluster.collect_disks()
            if failure := self._describe_lost_versions():
                raise JobError(failure)
        return list_satellite_disks(self._directory)

    def prepare_disks(self, satellites: list[int], latest_version: int | None) -> None:
        if not self._cluster:
            names = map(self._world.node_table.format_name, satellites)
            delete_discarded_versions(self._directory, names, latest_version)

    def read_history(self) -> Iterator[Row]:
        for path in sorted(self._directory.glob(f"{HISTORY_DIRECTORY}/re*.log")):
            yield from read_rows(path)

    def _check_records(self) -> dict[str, str]:
        directory, checksums = self._directory, self._results.get_table_checksums()
        checksums |= {CLOCK_FILE: hash_bytes(self._clock.content)} if self._clock.content else {}
        append_checksums(directory, checksums)
        has_earlier_part = Run(directory).format_history.has_earlier_part()
        is_replayable = not (self._has_unplanned_faults or has_earlier_part)
        version_count = len(self._results.versions)
        return check_final_records(self._world, directory, version_count, is_replayable)

    def _read_checkpoint_request(self) -> None:
        """A job in its drain leaves the request, so that it gets the time to end."""
        if not (path := self._directory / CHECKPOINT_REQUEST_FILE).exists():
            return
        if self._replay or not self._simulation:  # It has done nothing that is not stored.
            path.unlink(missing_ok=True)
        else:
            self._is_checkpoint_requested = self._simulation.stop_reason is None

    def _record_past_stop(self) -> None:
        """A stop at the cold start's own time would count the preceding drain as training."""
        is_stopped = any(isinstance(row, TrainingStopped) for row in self._events)
        if not is_stopped and (stop := self._results.find_past_stop(self._start_us)):
            self.record_event(stop)

    def _describe_lost_versions(self) -> str | None:
        """Return why a spread job fails, if its collected disks lack a version that a client saw.

        A fenced machine may still have that version, but a complete job deletes its disks.
        """
        if self._has_unplanned_faults and (version_count := len(self._results.versions)):
            try:
                deque(read_versions(list_satellite_disks(self._directory), version_count), maxlen=0)
            except JobError as error:
                return (
                    f"{error}; resume the job when a lost machine is back, or without --cluster to "
                    f"continue with those versions only in {VERSION_DIRECTORY}/"
                )
        return None

    def _create_backend(self, process_limit: int, hosts_directory: Path | None) -> Backend:
        world = self._shared_world
        directory = group_members([member._directory for member in self._members])
        placement = self._cluster.placement if self._cluster else place_nodes(world, process_limit)
        for member in self._members:
            member._process_count = placement.host_count
        show_progress = self._observer.show_progress
        if self._cluster:
            self._cluster.distribute_disks()
            return ProcessBackend(placement, self._cluster, show_progress)
        assignment = Assignment(world, placement, directory)
        if placement.host_count == 1:
            if hosts_directory and not runs_user_code(world):
                return PooledBackend(hosts_directory, assignment, show_progress, self._pools)
            files = open_run_files(world, directory, count_free_descriptors(1))
            return InProcessBackend(world, files)
        if hosts_directory:
            standing = StandingSpawner(hosts_directory, assignment, self._pools)
            self._start_speculation(
                PoolAddress(standing.pool_directory, standing.start_request.job)
            )
            return ProcessBackend(placement, standing, show_progress, standing.answer_call)
        spawner = ForkSpawner(assignment, self._pools.create_network if self._pools else None)
        self._start_speculation(PoolAddress(spawner.pool_directory))
        return ProcessBackend(placement, spawner, show_progress)

    def _start_speculation(self, address: PoolAddress) -> None:
        if self._pools and self._pools.cached_round_count and len(self._members) == 1:
            self._speculation = SpeculationControl(
                self._world,
                self._is_in_sweep,
                address,
                self._store.files,
                self._get_speculation_origin,
            )
            self._speculation.update_speculator(len(self._results.versions))

    def _get_speculation_origin(self) -> Origin | None:
        """A cold start needs the disks, which a dry run lacks."""
        saved = [self._start.checkpoint, *self._store.checkpoints][-1 if self._simulation else 0]
        if saved and saved.time_us >= self._start_us:
            return Origin(format_checkpoint_name(saved.time_us), saved.version_count)
        return None if self._start_us else Origin("", 0)

    def _stop_speculation(self) -> None:
        if self._speculation:
            self._speculation.close()
            self._speculation = None

    def _run_simulation(self, process_limit: int, hosts_directory: Path | None) -> None:
        world, members, observer = (
            self._shared_world,
            self._members,
            cast(JobObserver, self._observer),
        )
        self._backend = backend = self._create_backend(process_limit, hosts_directory)
        if checkpoint := self._start.checkpoint:
            name = format_checkpoint_name(self._start_us)
            files = group_members([member._store.files for member in members])
            simulation = restore_simulation(world, backend, observer, files, name)
        else:
            simulation = Simulation(world, backend, observer)
        for member in members:
            member._backend, member._simulation = backend, simulation
        if checkpoint is None:
            simulation.start(self._start_us, list(self._events))
        elif checkpoint.is_stop_undecided:
            number = checkpoint.version_count - 1
            reasons = [member._results.find_stop_reason(number) for member in members]
            if reason := require_agreement(reasons, "their reasons to stop"):
                simulation.request_stop(reason)
        for member in members:
            member._state = "running"
        simulation.run(partial(self._finish_slot, simulation))
        for member in members:
            if isinstance(backend, ProcessBackend) and (hosts_directory or self._cluster):
                member._hosts_cpu_s = sum(backend.cpu_times_s.values())
            elif isinstance(backend, PooledBackend):
                member._hosts_cpu_s = backend.pool_cpu_time_s

    def _finish_slot(self, simulation: Simulation) -> None:
        if self._cluster:
            self._cluster.collect_round_files(simulation.progress)
        if self._has_lost_disks:
            self._has_lost_disks = False
            self._undo_loss_of_all_copies(simulation)
        was_replaying = is_replaying = False
        for member in self._members:
            if simulation.now_us >= member._frozen_repair_us:
                member._frozen_repair_us = simulation.now_us + self._world.timing.pass_window_us
                member._results.repair_frozen_part(simulation.supervisor.down_until_us)
            if replay := member._replay:
                if replay.has_caught_up(simulation.now_us, len(member._results.versions)):
                    member._finish_replay(simulation)
                was_replaying, is_replaying = True, is_replaying or member._replay is not None
        if isinstance(self._observer, CohortObserver) and self._observer.pending_split:
            if not is_replaying:  # No member then repeats any work.
                timeout_s = self._world.scenario.runtime.hang_timeout_s
                self._checkpointer.save_now(simulation, False, timeout_s, is_stop_undecided=True)
            raise self._observer.pending_split
        if not was_replaying:
            self._save_checkpoint(simulation)

    def _undo_loss_of_all_copies(self, simulation: Simulation) -> None:
        """Replay the job if one machine had more than its share, because domains were shared."""
        cluster = self._cluster
        if (
            cluster
            and cluster.get_lost_machine_count()
            and not cluster.may_have_lost_versions()
            and simulation.may_have_lost_all_copies()
        ):
            raise MachinesLostError(cluster.get_lost_machine_count())

    def _save_checkpoint(self, simulation: Simulation) -> None:
        if self._cluster and self._cluster.may_have_lost_versions():
            return  # A replay from here would discard the fenced disks that a resume collects.
        requesters = [member for member in self._members if member._is_checkpoint_requested]
        if self._needs_checkpoint or requesters:
            self._needs_checkpoint = False  # A fault during the save sets it again.
            timeout_s = self._world.scenario.runtime.hang_timeout_s
            self._checkpointer.save_now(simulation, self._has_unplanned_faults, timeout_s)
            for member in self._members:
                member._is_checkpoint_requested = False  # A status sets it again if this failed.
                if any(entry.time_us == simulation.now_us for entry in member._store.checkpoints):
                    (member._directory / CHECKPOINT_REQUEST_FILE).unlink(missing_ok=True)
        else:
            self._checkpointer.save_if_due(simulation, self._has_unplanned_faults)

    def _get_log_ends(self) -> dict[str, int]:
        return (self._cluster.logs.get_log_ends() if self._cluster else {}) | {
            EVENT_LOG: self._event_log.end,
            AVAILABILITY_LOG: self._availability_log.end,
            READER_LOG: self._results.reader_log.end,
        }

    def _finish_replay(self, running: Simulation | None = None) -> None:
        """Make the replay the job, unless it lacks something that a client saw."""
        replay, version_count = self._replay, len(self._results.versions)
        if replay is None:
            return
        if version_count < replay.version_count:
            replay.report_divergence(f"version {version_count}")
        if running:  # the hosts answer once they have written the slot's rows
            running.backend.apply_commands(running.now_us, [])
        replay.check_outcomes()
        self._syncer.sync_logs()
        replay.commit_replay()
        self._replay = None

    def _write_status(self) -> None:
        self._status_s = time.monotonic()
        if self._is_in_sweep:
            self._status_interval_s = SWEEP_STATUS_INTERVAL_S
        status = {
            "state": self._state,
            "coordinator_pid": self._pid,  # A child may write the last status.
            "wall_time_s": round(self._status_s - self._started_s, 3),
            **describe_status(
                self._world.node_table, self._results, self._simulation, self._backend
            ),
        }
        if self._replay:
            status["version"] = version = max(self._replay.version_count - 1, 0)
            status["waiting_for"] = f"the replay to pass version {version}"
        content, has_ended = (
            msgspec.json.encode(status),
            self._state in (*COMPLETE_STATUSES, "failed"),
        )
        write_volatile(
            self._directory / STATUS_FILE, embed_checksum(content) if has_ended else content
        )


def _create_directories(world: World, run_directory: Path) -> None:
    node_table = world.node_table
    nodes = [f"{NODE_DIRECTORY}/{node_table.format_name(node)}" for node in node_table.disk_nodes]
    payloads = [PAYLOAD_DIGEST_DIRECTORY] if world.scenario.record.payloads else []
    for name in (
        VERSION_DIRECTORY,
        AUDIT_DIRECTORY,
        HISTORY_DIRECTORY,
        LINK_DIRECTORY,
        *nodes,
        *payloads,
    ):
        (run_directory / name).mkdir(parents=True, exist_ok=True)
    sync_directory(run_directory / NODE_DIRECTORY)
    sync_parent(run_directory)
    (run_directory / SUMMARY_FILE).unlink(missing_ok=True)  # An interruption may have truncated it.
    reopen_contact_file(run_directory)


def _encode_json(content: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"
