"""One seed's jobs with several settings of the value keys, as a cohort and each alone.

The cohort is saved at random times. It returns to its last checkpoint when its members diverge, and
sometimes continues in a random partition. `python -m tests.seeded.cohort_trial FIRST_SEED END_SEED`
runs a range of seeds.
"""

import multiprocessing
import os
import random
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

import msgspec
from msgspec.structs import replace
from tests.seeded.restored_trial import UnsyncedFiles, read_record
from tests.seeded.scenarios import KILL_PROFILES, draw_specification

from orbitsplit.backends.cohort_files import CohortFiles
from orbitsplit.backends.cohort_world import join_worlds
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.errors import CohortSplitError, JobError
from orbitsplit.records.disk_reader import DISK_FILE, open_disk_file
from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.records.log import read_rows
from orbitsplit.simulation.checkpoint import restore_simulation, save_simulation
from orbitsplit.simulation.cohort_observer import CohortObserver
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

DESCRIPTOR_LIMIT = 150
SEGMENT_COUNT = 4
USUAL_RATES = (0.0002, 0.001, 0.004)
CRASH_FRACTION = 0.004  # of the slots, in the profiles with kills


def draw_member_scenario(generator, scenario):
    """One member in ten has a rate that overflows, or one that leaves the weights unchanged."""
    extreme_rate = generator.choice([1e-25, 3.0, 1e4]) if generator.random() < 0.1 else None
    training = replace(
        scenario.training,
        learning_rate=extreme_rate or generator.choice(USUAL_RATES),
        momentum=generator.choice([0.0, 0.5]),
        weight_decay=generator.choice([0.0, 0.01]),
    )
    strategy = replace(
        scenario.strategy,
        learning_rate=generator.choice([None, 0.5]),
        momentum=generator.choice([None, 0.0, 0.5]),
    )
    return replace(scenario, training=training, strategy=strategy)


class MemberObserver:
    def __init__(self, directory, files):
        self._directory, self._files = directory, files

    def record_event(self, row):
        self._files.append_log("events.log", [row])

    def record_availability(self, row):
        self._files.append_log(AVAILABILITY_LOG, [row])

    def publish_version(self, published):
        with (self._directory / "versions").open("ab") as stream:
            stream.write(msgspec.msgpack.encode(published))

    def has_conflicting_version(self, version):
        return False

    def reserve_time(self, until_us):
        pass

    def show_progress(self):
        pass

    def prepare_disks(self, satellites, latest_version):
        pass

    def list_disks(self):
        return list_satellite_disks(self._directory)

    def read_history(self):
        paths = sorted(self._directory.glob("history/re*"))
        return [row for path in paths for row in read_rows(path)]


class Execution:
    """The jobs of `scenarios`, from their checkpoint after `segment_count` segments."""

    def __init__(self, specification, scenarios, directories, segment_count):
        self._specification = specification
        self._directories = directories
        self._stop_us = int(specification.fault_end_s * SECOND_US)
        worlds = list(map(build_world, scenarios))
        self._world = world = join_worlds(worlds)
        for directory in directories:
            self._reset_directory(directory, segment_count)
        members = [UnsyncedFiles(world, path, DESCRIPTOR_LIMIT) for path in directories]
        observers = list(map(MemberObserver, directories, members))
        self.files, observer = members[0], observers[0]
        if len(members) > 1:
            self.files, observer = CohortFiles(members), CohortObserver(observers)
        backend = InProcessBackend(world, self.files)
        if segment_count:
            name = f"checkpoints/{segment_count}"
            self.simulation = restore_simulation(world, backend, observer, self.files, name)
        else:
            self.simulation = Simulation(world, backend, observer)
            self.simulation.start(0, [])

    def run_segment(self, index):
        """Run to a time that depends only on the seed. The last segment includes the drain."""
        seed, simulation = self._world.scenario.seed, self.simulation
        fraction = (index + random.Random(f"{seed}/{index}").random()) / (SEGMENT_COUNT - 1)
        while simulation.now_us < min(fraction, 1) * self._stop_us:
            previous_us = simulation.now_us
            simulation.run_slot()
            if simulation.now_us > previous_us and self._specification.profile in KILL_PROFILES:
                self._crash_node(random.Random(f"{seed}/{simulation.now_us}"))
        if index == SEGMENT_COUNT - 1:
            simulation.request_stop("max_versions")
            simulation.run()

    def save_checkpoint(self, segment_count):
        name = f"checkpoints/{segment_count}"
        for directory in self._directories:
            (directory / name).mkdir()
        assert save_simulation(self.simulation, self.files, name) is not None
        for directory in self._directories:
            shutil.copytree(directory, f"{directory}-{segment_count}")

    def _crash_node(self, generator):
        if generator.random() < CRASH_FRACTION:
            nodes = self._world.node_table.disk_nodes
            replicas = self.simulation.progress.list_replicas()
            node = generator.choice(generator.choice([nodes, replicas or nodes]))
            if node not in self.simulation.supervisor.down_until_us:
                self.simulation.crash_unplanned([node], generator.choice(["intact", "empty"]))

    def _reset_directory(self, directory, segment_count):
        shutil.rmtree(directory, ignore_errors=True)
        if segment_count:  # Only the checkpoint may carry the disks over.
            ignore = shutil.ignore_patterns("nodes", "snapshots")
            shutil.copytree(f"{directory}-{segment_count}", directory, ignore=ignore)
        for name in ("history", "links", "checkpoints/blobs"):
            (directory / name).mkdir(parents=True, exist_ok=True)


def run_jobs(specification, scenarios, directories, first_segment, generator, counts):
    """Run the jobs to their ends. Without `generator`, they take no checkpoint."""
    index, labels, execution = first_segment, None, None
    try:
        execution = Execution(specification, scenarios, directories, first_segment)
        while labels is None and index < SEGMENT_COUNT:
            execution.run_segment(index)
            counts["shared_segments"] += len(scenarios) > 1
            index += 1
            if generator and index < SEGMENT_COUNT:
                execution.save_checkpoint(index)
                if generator.random() < 0.4:
                    labels = [generator.random() < 0.25 for _ in scenarios]
                    counts["restores"] += 1
    except CohortSplitError as error:
        labels = error.labels
        assert len(set(labels)) > 1, error
        counts[f"split: {str(error).partition(':')[0]}"] += 1
    except JobError as error:
        labels = range(len(scenarios)) if len(scenarios) > 1 else None
        if labels is None:
            (directories[0] / "failure").write_text(str(error))
    finally:
        if execution:
            execution.files.release_descriptors()
    for label in set(labels or ()):
        indices = [member for member, own in enumerate(labels) if own == label]
        group = [[items[member] for member in indices] for items in (scenarios, directories)]
        run_jobs(specification, *group, index, generator, counts)


def read_member_record(directory):
    """Return the job's rows, versions, disk values and any failure."""
    record = read_record(directory)
    for path in directory.glob(f"nodes/*/{DISK_FILE}"):
        with open_disk_file(path) as reader:
            record |= {(path.parent.name, key): value for key, value in reader.read_all().items()}
    return record | {"failure": [path.read_text() for path in directory.glob("failure")]}


def compare_members(seed, directory, draw_member=draw_member_scenario):
    """Assert that each member's record equals that of its job alone. Return counts of what it met."""
    generator, counts = random.Random(seed), Counter()
    specification = draw_specification(generator, seed, directory)
    count = generator.choice([2, 2, 3, 4])
    scenarios = [draw_member(generator, specification.scenario) for _ in range(count)]
    directories = [directory / f"member-{index}" for index in range(count)]
    run_jobs(specification, scenarios, directories, 0, generator, counts)
    if all(scenario.training.learning_rate in USUAL_RATES for scenario in scenarios):
        counts["splits_at_usual_rates"] += any(key.startswith("split:") for key in counts)
    for scenario, member in zip(scenarios, directories, strict=True):
        run_jobs(specification, [scenario], [directory / "alone"], 0, None, counts)
        actual, expected = read_member_record(member), read_member_record(directory / "alone")
        keys = [key for key in actual | expected if actual.get(key) != expected.get(key)]
        assert not keys, f"seed {seed}: {member.name} differs in {keys[:5]}"
        rows = expected.get(("events.log", None), [])
        counts["cold_starts"] += sum(type(row).__name__ == "ColdStarted" for row in rows)
        counts["faults"] += sum(type(row).__name__ == "FaultFired" for row in rows)
        counts["failed_members"] += bool(expected["failure"])
    return counts + Counter(members=count)


def run_seed(seed):
    with tempfile.TemporaryDirectory() as directory:
        try:
            return compare_members(seed, Path(directory))
        except Exception:
            print(f"seed {seed}: {traceback.format_exc()}", flush=True)
            return Counter(differing_seeds=1)


def main(arguments):
    seeds = range(*map(int, arguments))
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        counts = sum(pool.imap_unordered(run_seed, seeds), Counter())
    print(f"{len(seeds)} seeds: {dict(sorted(counts.items()))}")
    sys.exit(bool(counts["differing_seeds"]))


if __name__ == "__main__":
    main(sys.argv[1:])
