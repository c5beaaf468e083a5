"""One seed: a period of faults, then a required recovery and drain.

A third of the seeds stay within the promises' budget: at most two satellites are lost in any
three pass windows, and there must be no cold start. A third crash any number of satellites, with
partitions and pauses, but keep their disks. The rest destroy disks too; only they may fail, and
only by saying that a client saw what no disk records.
"""

import dataclasses
import random
import tempfile
from pathlib import Path

from tests.seeded.fakes import CrashingFleet, MemoryFiles
from tests.seeded.promises import check_history, require
from tests.seeded.scenarios import FAULT_PERIOD_S, draw_scenario

from orbitsplit.backends.recovery import read_versions
from orbitsplit.errors import JobError
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.protocol.stored import format_blob_key, read_record
from orbitsplit.records import events
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

MODES = ("within_budget", "disks_survive", "disks_lost")
FAULT_END_US = FAULT_PERIOD_S * SECOND_US
RECOVERY_VERSION_COUNT = 2


class Trial:
    def __init__(self, seed):
        self.mode = MODES[seed % len(MODES)]
        self._generator = generator = random.Random(seed)
        with tempfile.TemporaryDirectory() as directory:
            self.world = build_world(
                draw_scenario(generator, seed, Path(directory), self.mode == "within_budget")
            )
        self._satellites = range(self.world.names.satellite_count)
        self._files = MemoryFiles(generator)
        self._crash_fraction = generator.choice([0.003, 0.02, 0.06])
        self._drop_fraction = (
            0 if self.mode == "within_budget" else generator.choice([0, 0.02, 0.1])
        )
        self._restart_us = (
            generator.uniform(0, 8 * FAULT_END_US)
            if self.mode != "within_budget"
            else 2 * FAULT_END_US
        )
        self._victims, self._loss_times_us = [], []
        self._reserved_us = 0
        self.events, self.versions = [], []

    def run(self):
        try:
            self._start_simulation(0)
            self._run_faults()
            self._run_recovery()
        except JobError as error:
            require(
                self.mode == "disks_lost" and str(error).startswith("a client saw"),
                f"the job failed: {error}",
            )
            self.world.branch_counts["data_loss_reported"] += 1
            check_history(self.world, self._files, self.versions, is_drained=False)
            return
        check_history(self.world, self._files, self.versions, is_drained=True)
        cold_start_count = sum(isinstance(row, events.ColdStarted) for row in self.events)
        self.world.branch_counts["cold_start"] += cold_start_count
        require(
            self.mode != "within_budget" or not cold_start_count,
            "a cold start within the fault budget",
        )
        if self.mode != "disks_lost":
            self._check_recovery()

    def record_event(self, row):
        self.events.append(row)
        if isinstance(row, events.TermStarted) and self.mode == "within_budget":
            has_excuse = self._loss_times_us or self.world.scenario.links.loss_fraction
            require(row.cause != "takeover" or has_excuse, f"F1: a takeover without a fault: {row}")

    def publish_version(self, published):
        info = published.version.info
        if info.number == len(self.versions):
            self.versions.append(published)
            copy_count = sum(
                format_blob_key(info.digest) in self._files.disks[node] for node in self._satellites
            )
            require(
                copy_count + self._count_recent_losses() >= 3,
                f"P3: version {info.number} is published from {copy_count} disks",
            )
        require(
            info.number < len(self.versions)
            and self.versions[info.number].version == published.version,
            f"P1: version {info.number} forks or skips",
        )

    def has_conflicting_version(self, version):
        number = version.info.number
        return number < len(self.versions) and self.versions[number].version != version

    def reserve_time(self, until_us):
        self._reserved_us = until_us

    def show_progress(self):
        pass

    def list_disks(self):
        return [self._files.disks[node].get for node in self._satellites]

    def read_history(self):
        seen = [
            events.ReaderAdopted(0, entry.version.info.number, entry.version.info.digest)
            for entry in self.versions
        ]
        return seen + [row for log in self._files.logs.values() for row in log]

    def _start_simulation(self, start_us):
        fleet = CrashingFleet(
            self.world, self._files, self._generator, self._choose_victim, self._get_drop_fraction
        )
        self._simulation = Simulation(self.world, fleet, self)
        self._simulation.start(start_us, list(self.events))

    def _run_faults(self):
        while self._simulation.now_us < FAULT_END_US:
            self._simulation.run_slot()
            victims, self._victims = self._victims, []
            for node in victims:
                if node in self._satellites and self._corrupt_replica(node):
                    self._loss_times_us.append(self._simulation.now_us)
                disks = (
                    ["intact"]
                    if self.mode == "disks_survive" and node in self._satellites
                    else ["intact", "empty", "old"]
                )
                self._simulation.crash_unplanned([node], self._generator.choice(disks))
            if self._simulation.now_us > self._restart_us:
                self._restart_us = 2 * FAULT_END_US
                self.world.branch_counts["resume"] += 1
                for node in list(self._files.disks):
                    self._files.close_disk(node, 0, "intact")
                self.world = build_again(self.world)
                self._start_simulation(self._reserved_us)
        self._simulation.faults.cancel_faults()

    def _corrupt_replica(self, victim):
        """Silently corrupt one sum or strategy state on another replica. Return whether it did."""
        replicas = [node for node in self._simulation.progress.list_replicas() if node != victim]
        if not replicas or self._count_recent_losses() >= 2 or self._generator.random() < 0.7:
            return False
        node = self._generator.choice(replicas)
        record = read_record(self._files.disks[node].get)
        if record is None:
            return False
        state = record.round
        digest = self._generator.choice([state.state_digest, state.open_sum_digest])
        if not digest:
            return False
        self._files.corrupt_value(node, format_blob_key(digest))
        return True

    def _run_recovery(self):
        expected_count = len(self.versions) + RECOVERY_VERSION_COUNT
        while len(self.versions) < expected_count:  # the simulation fails a job that stalls
            self._simulation.run_slot()
        self._simulation.request_stop("max_versions")
        self._simulation.run()

    def _get_drop_fraction(self):
        return self._drop_fraction if self._simulation.now_us < FAULT_END_US else 0

    def _count_recent_losses(self):
        since_us = self._simulation.now_us - 3 * self.world.timing.pass_window_us
        return sum(time_us >= since_us for time_us in self._loss_times_us)

    def _choose_victim(self, node, effects):
        """Prefer the slots in which a node stores or changes role."""
        now_us, is_satellite = self._simulation.now_us, node in self._satellites
        weight = 1 if effects.stores or effects.observations or effects.history else 0.05
        if now_us >= FAULT_END_US or self._generator.random() >= self._crash_fraction * weight:
            return False
        if is_satellite and self.mode == "within_budget" and self._count_recent_losses() >= 2:
            return False
        if is_satellite:
            self._loss_times_us.append(now_us)
            started = self._simulation.progress.started
            self.world.branch_counts["crash_inside_joint_change"] += bool(
                started and started.old_members
            )
        self._victims.append(node)
        return True

    def _check_recovery(self):
        disks = self.list_disks()
        expected = [entry.version for entry in self.versions]
        for version in expected:
            copy_count = sum(
                disk(format_blob_key(version.info.digest)) is not None for disk in disks
            )
            require(
                copy_count >= 3,
                f"P3: version {version.info.number} has {copy_count} copies at the end",
            )
        holders = [holder.satellite for holder in self._simulation.progress.confirmed.holders]
        lost = self._generator.sample(holders, 2)
        recovered = list(
            read_versions([disk for node, disk in enumerate(disks) if node not in lost])
        )
        require(recovered == expected, f"P3: the versions differ without satellites {lost}")


def build_again(world):
    """Return `world` with the mobility of a new process, which has seen no forced move."""
    return dataclasses.replace(
        world, mobility=Mobility(world.scenario, world.relays, world.sensors)
    )
