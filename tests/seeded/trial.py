"""One seed: a period of faults, then a required recovery and drain, then the verdict.

Only the profile `disks_lost` may fail, and only by saying that a client saw what no disk records.
"""

import dataclasses
import random
import tempfile
from itertools import chain, filterfalse
from pathlib import Path
from unittest import mock

from msgspec.structs import replace
from tests.seeded import promises
from tests.seeded.agreement import find_disagreements
from tests.seeded.fakes import CrashingBackend, MemoryFiles
from tests.seeded.feature_scenarios import add_features
from tests.seeded.promises import ViolationError, require, select_rows
from tests.seeded.run_directory import write_run_directory
from tests.seeded.scenarios import KILL_PROFILES, TIGHT_SEEDS, TYPE_SEED_OFFSET, draw_specification
from tests.seeded.tight_scenarios import draw_tight_specification

from orbitsplit.backends.recovery import read_versions
from orbitsplit.errors import JobError
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.protocol.stored import format_blob_key, read_record
from orbitsplit.records import events
from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.simulation.link_quality import LinkQuality
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world
from orbitsplit.units import NEVER_US, SECOND_US

RECOVERY_VERSION_COUNT = 2
JUDGED_WINDOW_COUNT = 5  # after unbounded delays have stopped, and before the drain
# Duplicates may multiply the transmissions by this factor, whatever the length of the routes.
MAX_DUPLICATION_FACTOR = 2


class Trial:
    def __init__(self, seed, draw=None):
        feature_bits, seed = divmod(seed, TYPE_SEED_OFFSET)
        draw = draw or (draw_tight_specification if seed in TIGHT_SEEDS else draw_specification)
        self._generator = generator = random.Random(seed)
        self._directory = tempfile.TemporaryDirectory(prefix="trial-")
        specification = draw(generator, seed, Path(self._directory.name))
        scenario = add_features(feature_bits, seed, specification.scenario)
        self.specification = specification = dataclasses.replace(specification, scenario=scenario)
        self.profile = specification.profile
        self.world = build_world(specification.scenario)
        self._core_nodes = self.world.node_table.core_nodes
        self._files = MemoryFiles(generator)
        self._crash_fraction = specification.kill_fraction
        self._fault_end_us = specification.fault_end_s * SECOND_US
        self._restart_us = specification.resume_s * SECOND_US
        self._victims, self._loss_times_us = [], []
        self._reserved_us = 0
        self._judged_range_us = None  # of a trial without time bounds
        self._was_version_destroyed = False
        self._max_transmission_count = None
        self.events, self.versions = [], []

    def run(self, run_directory=None, compares_checkers=False):
        """Raise ViolationError for a violation. The record is kept only in `run_directory`.

        With `compares_checkers`, a disagreement of `verify` and `checker/` is a violation too.
        """
        with self._directory as temporary:
            if self.profile == "long_routes":
                self._limit_transmissions()
            violations, status = [], "failed"
            try:
                self.simulate()
                status = "finished"
            except ViolationError as error:
                violations.append(str(error))
            except JobError as error:
                if self.profile == "disks_lost" and str(error).startswith("a client saw"):
                    self.world.branch_counts["data_loss_reported"] += 1
                else:
                    violations.append(f"job: {error}")
            run_directory = run_directory or Path(temporary, "run")
            logs = self._files.logs | {
                "events.log": self.events,
                "history/reader.log": self._list_reader_rows(),
            }
            end_us = self._simulation.now_us
            write_run_directory(
                run_directory, self.world, self._files, logs, self.versions, end_us, status
            )
            violations += self._find_violations(run_directory, status == "finished")
            if compares_checkers:
                range_us = (
                    (0, NEVER_US) if self.specification.has_time_bounds else self._judged_range_us
                )
                violations += list(find_disagreements(run_directory, violations, range_us))
        if violations:
            raise ViolationError(*violations)

    def simulate(self):
        self._start_simulation(0)
        self._run_faults()
        self._run_recovery()

    def record_event(self, row):
        self.events.append(row)
        if isinstance(row, events.FaultFired) and row.fault_index >= 0 and row.kind == "crash":
            self._loss_times_us += [row.time_us for node in row.nodes if node in self._core_nodes]
        if isinstance(row, events.TermStarted) and self.profile == "within_budget":
            has_cause = self._loss_times_us or self.world.scenario.links.loss_fraction
            require(
                row.cause != "takeover" or has_cause,
                f"handoff: a takeover without a lost satellite or message: {row}",
            )

    def record_availability(self, row):
        self._files.append_log(AVAILABILITY_LOG, [row])

    def publish_version(self, published):
        info = published.version.info
        if info.number == len(self.versions):
            self.versions.append(published)
            copy_count = sum(
                format_blob_key(info.digest) in self._files.disks[node] for node in self._core_nodes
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

    def prepare_disks(self, satellites, latest_version):
        pass

    def list_disks(self):
        return [self._files.disks[node].get for node in self._core_nodes]

    def read_history(self):
        logs = [rows for name, rows in self._files.logs.items() if name.startswith("history/")]
        return self._list_reader_rows() + [row for rows in logs for row in rows]

    def _list_reader_rows(self):
        return [
            events.ReaderAdopted(
                entry.time_us, entry.version.info.number, entry.version.info.digest
            )
            for entry in self.versions
        ]

    def _limit_transmissions(self):
        """Run the same job without duplicates, and derive the limit from its transmissions."""
        scenario = self.specification.scenario
        scenario = replace(scenario, links=replace(scenario.links, duplicate_fraction=0))
        baseline = Trial(
            scenario.seed, lambda *_: dataclasses.replace(self.specification, scenario=scenario)
        )
        with baseline._directory:
            baseline._start_simulation(0)
            baseline._run_faults()
        self._max_transmission_count = MAX_DUPLICATION_FACTOR * baseline._count_transmissions()

    def _count_transmissions(self):
        logs = self._files.logs
        return sum(len(rows) for name, rows in logs.items() if name.startswith("links/"))

    def _start_simulation(self, start_us):
        fleet = CrashingBackend(
            self.world, self._files, self._generator, self._choose_victim, self._get_drop_fraction
        )
        self._simulation = Simulation(self.world, fleet, self)
        self._simulation.start(start_us, list(self.events))

    def _run_faults(self):
        while self._simulation.now_us < self._fault_end_us:
            self._simulation.run_slot()
            if self._simulation.stop_reason and self._simulation.progress.is_round_empty():
                # As `Drain.is_finished` would, after the batteries have stopped the training.
                self._simulation._drain.empty_round_us = self._simulation.now_us
            if limit := self._max_transmission_count:
                require(
                    self._count_transmissions() <= limit,
                    f"duplicates: over {limit} transmissions, {MAX_DUPLICATION_FACTOR} times as many as without them",
                )
            victims, self._victims = self._victims, []
            for node in victims:
                if node in self._core_nodes and self._corrupt_replica(node):
                    self._loss_times_us.append(self._simulation.now_us)
                disks = (
                    ["intact"]
                    if self.profile == "disks_survive" and node in self._core_nodes
                    else ["intact", "empty", "old"]
                )
                self._simulation.crash_unplanned([node], self._generator.choice(disks))
                # A later rollback can bring a version back, so each loss is examined.
                if self.profile == "disks_lost" and node in self._core_nodes:
                    self._was_version_destroyed |= self._has_destroyed_version()
            if self._simulation.now_us > self._restart_us:
                self._restart_us = float("inf")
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
        # The simulation fails a job that stalls, and stops one whose batteries are depleted.
        while len(self.versions) < expected_count and not self._simulation.stop_reason:
            self._simulation.run_slot()
        if not self.specification.has_time_bounds:
            self._run_without_delays()
        self._simulation.request_stop("max_versions")
        self._simulation.run()

    def _run_without_delays(self):
        """Stop the late messages for the period in which P3, P4 and F1 are judged.

        The recovery before it and the drain after it must succeed despite them.
        """
        impairments = self.world.scenario.links.impairments
        delay_s = max((item.late_delay_s for item in impairments if item.late_fraction), default=0)
        start_us = self._simulation.now_us + delay_s * SECOND_US if delay_s else self._fault_end_us
        end_us = start_us + JUDGED_WINDOW_COUNT * self.world.timing.pass_window_us
        draw_delays_us = LinkQuality.draw_delays_us

        def draw_bounded_delays_us(quality, generator):
            return draw_delays_us(dataclasses.replace(quality, late_fraction=0), generator)

        self._judged_range_us = (round(start_us), NEVER_US)
        with mock.patch.object(LinkQuality, "draw_delays_us", draw_bounded_delays_us):
            while self._simulation.now_us < end_us:
                self._simulation.run_slot()
        if delay_s:
            self._judged_range_us = (round(start_us), self._simulation.now_us)

    def _get_drop_fraction(self):
        return (
            self.specification.drop_fraction if self._simulation.now_us < self._fault_end_us else 0
        )

    def _count_recent_losses(self):
        since_us = self._simulation.now_us - 3 * self.world.timing.pass_window_us
        return sum(time_us >= since_us for time_us in self._loss_times_us)

    def _choose_victim(self, node, effects):
        """Prefer the slots in which a node stores or changes role."""
        now_us, is_core_node = self._simulation.now_us, node in self._core_nodes
        weight = 1 if effects.stores or effects.observations or effects.history else 0.05
        if (
            now_us >= self._fault_end_us
            or self._generator.random() >= self._crash_fraction * weight
        ):
            return False
        relay = self.world.node_table.get_relay_index(node)
        if (
            self.world.node_table.is_relay(node)
            and relay >= self.specification.killable_relay_count
        ):
            return False
        if is_core_node and self.profile == "within_budget" and self._count_recent_losses() >= 2:
            return False
        if is_core_node:
            self._loss_times_us.append(now_us)
            started = self._simulation.progress.started
            self.world.branch_counts["crash_inside_joint_change"] += bool(
                started and started.old_members
            )
        self._victims.append(node)
        return True

    def _find_violations(self, run_directory, is_finished):
        specification, history, rows = self.specification, self.read_history(), self.events
        violations = promises.find_promise_violations(run_directory, specification.has_time_bounds)
        if self._judged_range_us:
            timed = promises.find_timed_violations(run_directory, *self._judged_range_us)
            violations = chain(violations, timed)
        if self.profile == "disks_lost" and (
            self._was_version_destroyed or self._has_destroyed_version()
        ):
            # Three losses destroyed a version, and with it the record of what it had merged.
            self.world.branch_counts["version_destroyed"] += 1
            violations = filterfalse(promises.follows_from_destroyed_version, violations)
        if self.world.branch_counts["data_loss_reported"]:
            # The job has failed for the loss of its record, which P2 then reports too.
            violations = (text for text in violations if not text.endswith("in no disk's record"))
        yield from violations
        yield from promises.find_repeated_adoptions(history, rows, self.world.node_table)
        links = specification.scenario.links
        if not links.loss_fraction and self.profile not in KILL_PROFILES:
            yield from promises.find_slow_takeovers(rows, self.world.timing.pass_window_us)
            if not select_rows(rows, events.FaultFired):
                yield from promises.find_repeated_handoffs(rows)
        cold_starts = select_rows(rows, events.ColdStarted)
        self.world.branch_counts["cold_start"] += len(cold_starts)
        if self.profile == "within_budget" and cold_starts:
            yield f"cold start: within the fault budget: {cold_starts[0]}"
        if is_finished and self.profile != "disks_lost":
            yield from self._find_recovery_errors()

    def _has_destroyed_version(self):
        try:
            return len(list(read_versions(self.list_disks()))) < len(self.versions)
        except JobError:
            return True

    def _list_holders(self):
        """Return, for each version, the satellites whose disks hold it."""
        keys = [format_blob_key(entry.version.info.digest) for entry in self.versions]
        disks = self.list_disks()
        return [[node for node, disk in enumerate(disks) if disk(key)] for key in keys]

    def _find_recovery_errors(self):
        """Rebuild the versions without the disks of two satellites that hold a random one."""
        disks, expected = self.list_disks(), [entry.version for entry in self.versions]
        holders = self._list_holders()
        for number, nodes in enumerate(holders):
            if len(nodes) < 3:
                yield f"P3: version {number} is only on the satellites {nodes} at the end"
                return
        lost = self._generator.sample(self._generator.choice(holders), 2)
        remaining = [disk for node, disk in enumerate(disks) if node not in lost]
        if list(read_versions(remaining)) != expected:
            yield f"P3: the versions differ without the satellites {lost}"


def build_again(world):
    """Return `world` with the mobility of a new process, which has seen no forced move."""
    return dataclasses.replace(
        world, mobility=Mobility(world.scenario, world.relays, world.sensors)
    )
