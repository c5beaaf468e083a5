"""Runs one job in the calling process, which becomes its coordinator."""

import os
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.cluster.agent_pool import AgentGroup
from orbitsplit.backends.cluster.machines import ClusterSpawner
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.host_process import count_free_descriptors
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.process_backend import ProcessBackend
from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.backends.spawner import ForkSpawner
from orbitsplit.backends.standing_hosts import StandingSpawner
from orbitsplit.backends.storage import check_path_length
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.central import train_centrally
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.experiment.job.results import Results
from orbitsplit.experiment.job.status import describe_status
from orbitsplit.experiment.job.summary import describe_run, summarize_job
from orbitsplit.protocol.observations import PayloadCreated, VersionPublished
from orbitsplit.protocol.stored import Reader, StoredVersion
from orbitsplit.records.events import ColdStarted, FaultFired, Row, TrainingStopped
from orbitsplit.records.files import sync_directory, write_atomically
from orbitsplit.records.layout import (
    AUDIT_DIRECTORY,
    CLOCK_FILE,
    CONTACTS_FILE,
    EVENT_LOG,
    HISTORY_DIRECTORY,
    LINK_DIRECTORY,
    NODE_DIRECTORY,
    PAYLOAD_DIGEST_DIRECTORY,
    RUN_FILE,
    SNAPSHOT_DIRECTORY,
    STATUS_FILE,
    SUMMARY_FILE,
    VERSION_DIRECTORY,
)
from orbitsplit.records.log import LogWriter, read_rows
from orbitsplit.scenario import Scenario
from orbitsplit.simulation.backend import Backend
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.world import World, build_world

STATUS_INTERVAL_S = 0.25
SYNCED_EVENTS = (FaultFired, ColdStarted, TrainingStopped)  # a resumed job depends on them


def execute_job(
    scenario: Scenario,
    run_directory: Path,
    *,
    choose_process_limit: Callable[[World], int],
    resume: bool,
    cache_directory: Path | None,
    hosts_directory: Path | None = None,
    agents: AgentGroup | None = None,
) -> dict[str, Any]:
    """Run the job to its end and return its summary. The caller must have no other threads.

    With `hosts_directory`, it runs on the standing hosts whose sockets are there.
    """
    started = (time.monotonic(), sum(os.times()[:4]))
    world = build_world(scenario, cache_directory)
    process_limit = choose_process_limit(world)
    return Job(world, run_directory.absolute(), hosts_directory, started, resume).run(
        process_limit, agents
    )


class Job:
    def __init__(
        self,
        world: World,
        run_directory: Path,
        hosts_directory: Path | None,
        started: tuple[float, float],
        resume: bool,
    ) -> None:
        """`started` holds the wall time and the CPU time at which the job began."""
        self._world = world
        self._directory = run_directory
        self._hosts_directory = hosts_directory
        self._hosts_cpu_s = 0.0  # of processes that are not children of this one
        self._started_s, self._started_cpu_s = started
        self._status_s = 0.0
        self._state = "starting"
        self._backend: Backend | None = None
        self._simulation: Simulation | None = None
        self._cluster: ClusterSpawner | None = None
        self._process_count = 0
        self._create_directories()
        clock_path = run_directory / CLOCK_FILE
        self._start_us: int = (
            msgspec.json.decode(clock_path.read_bytes())["resume_us"]
            if resume and clock_path.exists()
            else 0
        )
        self._syncer = LogSyncer(run_directory, self._start_us)
        self._event_log = LogWriter(run_directory / EVENT_LOG)
        self._events = list(read_rows(self._event_log.path))
        world.prepare_until(0)
        self._results = Results(world, run_directory, self.show_progress)

    def run(self, process_limit: int, agents: AgentGroup | None) -> dict[str, Any]:
        world, failure, end_us = self._world, None, 0
        try:
            if world.scenario.training.scheme == "central":
                end_us = train_centrally(world, self._results, self.record_event)
            else:
                self._run_simulation(process_limit, agents)
        except (JobError, InputError, OSError) as error:
            failure = str(error)
        finally:
            if self._backend:
                self._backend.close()
        self._state, self._backend = "finishing", None
        self._write_status()
        if self._simulation:
            end_us = self._simulation.now_us
            world.plan.write_contacts_csv(
                self._directory / CONTACTS_FILE, end_us + world.timing.slot_us
            )
        try:
            self._results.finish_evaluations()
        except JobError as error:
            failure = failure or str(error)
        self._results.close()
        self._event_log.close()
        shutil.rmtree(self._directory / SNAPSHOT_DIRECTORY, ignore_errors=True)
        summary = summarize_job(world, self._results, self._events, failure, end_us) | {
            "wall_time_s": round(time.monotonic() - self._started_s, 3),
            "cpu_time_s": round(sum(os.times()[:4]) + self._hosts_cpu_s - self._started_cpu_s, 3),
            "process_count": self._process_count,
        }
        if self._cluster:
            summary |= self._cluster.summarize_machines()
        self._state = str(summary["status"])
        self._write_status()
        self._syncer.sync_run()  # first: the summary marks the job as complete
        self._write_json(SUMMARY_FILE, summary)
        return summary

    def record_event(self, row: Row) -> None:
        self._events.append(row)
        self._event_log.write([row])
        if isinstance(row, SYNCED_EVENTS):
            self._event_log.sync()

    def save_payload(self, created: PayloadCreated) -> None:
        self._results.save_payload(created)

    def publish_version(self, published: VersionPublished) -> str | None:
        return self._results.publish_version(published)

    def has_conflicting_version(self, version: StoredVersion) -> bool:
        return self._results.has_conflicting_version(version)

    def reserve_time(self, until_us: int) -> None:
        self._write_json(CLOCK_FILE, {"resume_us": until_us})
        if self._simulation:  # a cell can lag behind the clock by a round of training
            timing = self._world.timing
            lag_us = timing.max_training_us + timing.slot_us
            self._syncer.advance_watermark(self._simulation.now_us - lag_us)
        if self._cluster:
            self._cluster.prepare_world(until_us)

    def show_progress(self) -> None:
        if time.monotonic() - self._status_s >= STATUS_INTERVAL_S:
            self._results.evaluator.collect_results()
            self._write_status()
            if self._cluster:
                self._cluster.probe_machines()

    def list_disks(self) -> list[Reader]:
        if self._cluster:
            self._cluster.collect_disks()
        return list_satellite_disks(self._directory)

    def read_history(self) -> Iterator[Row]:
        for path in sorted(self._directory.glob(f"{HISTORY_DIRECTORY}/re*.log")):
            yield from read_rows(path)

    def _create_directories(self) -> None:
        names = self._world.names
        nodes = [
            f"{NODE_DIRECTORY}/{names.format(node)}"
            for node in range(names.satellite_count + names.relay_count)
        ]
        check_path_length(self._directory / max(nodes, key=len))
        payloads = [PAYLOAD_DIGEST_DIRECTORY] if self._world.scenario.record.payloads else []
        for name in (
            VERSION_DIRECTORY,
            AUDIT_DIRECTORY,
            HISTORY_DIRECTORY,
            LINK_DIRECTORY,
            *nodes,
            *payloads,
        ):
            (self._directory / name).mkdir(parents=True, exist_ok=True)
        for directory in (self._directory / NODE_DIRECTORY, self._directory.parent):
            sync_directory(directory)
        for name in (SUMMARY_FILE, CONTACTS_FILE):  # an interruption may have truncated it
            (self._directory / name).unlink(missing_ok=True)
        if not (self._directory / RUN_FILE).exists():
            self._write_json(RUN_FILE, describe_run(self._world))

    def _run_simulation(self, process_limit: int, agents: AgentGroup | None) -> None:
        world = self._world
        if agents:
            self._cluster = ClusterSpawner(world, process_limit, self._directory, agents)
        placement = self._cluster.placement if self._cluster else place_nodes(world, process_limit)
        self._process_count = placement.host_count
        if self._cluster:
            self._backend = ProcessBackend(placement, self._cluster, self.show_progress)
        elif placement.host_count == 1:
            self._backend = InProcessBackend(
                world, RunFiles(world, self._directory, count_free_descriptors(1))
            )
        else:
            assignment = Assignment(world, placement, self._directory)
            spawner = (
                StandingSpawner(self._hosts_directory, assignment)
                if self._hosts_directory
                else ForkSpawner(assignment)
            )
            self._backend = ProcessBackend(placement, spawner, self.show_progress)
        self._simulation = Simulation(world, self._backend, self)
        self._simulation.start(self._start_us, list(self._events))
        self._state = "running"
        self._simulation.run()
        if isinstance(self._backend, ProcessBackend) and self._hosts_directory:
            self._hosts_cpu_s = sum(self._backend.cpu_times_s.values())

    def _write_status(self) -> None:
        self._status_s = time.monotonic()
        status = {
            "state": self._state,
            "wall_time_s": round(self._status_s - self._started_s, 3),
            **describe_status(self._world.names, self._results, self._simulation, self._backend),
        }
        write_atomically(self._directory / STATUS_FILE, msgspec.json.encode(status))

    def _write_json(self, name: str, content: object) -> None:
        write_atomically(
            self._directory / name,
            msgspec.json.format(msgspec.json.encode(content)) + b"\n",
            sync=True,
        )
