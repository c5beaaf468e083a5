"""One seed's job, which is saved at random slots and continued each time by a new process.

`python -m tests.seeded.restored_trial FIRST_SEED END_SEED` runs a range of seeds.
"""

import random
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

import msgspec
from tests.seeded.feature_scenarios import add_features
from tests.seeded.scenarios import TYPE_SEED_OFFSET, draw_specification

from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.recovery import list_satellite_disks
from orbitsplit.records.layout import AVAILABILITY_LOG
from orbitsplit.records.log import read_rows
from orbitsplit.simulation.checkpoint import restore_simulation, save_simulation
from orbitsplit.simulation.drivers import RelayDriver
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

CAMPAIGN_SEGMENT_COUNT = 6
DESCRIPTOR_LIMIT = 600
REPOSITORY = Path(__file__).parents[2]


class UnsyncedFiles(RunFiles):
    def commit(self, node, time_us, stores, needs_sync):
        super().commit(node, time_us, stores, needs_sync=False)


class SavedJob:
    """The seed's scenario with its scheduled faults, on real files, up to a drained end."""

    def __init__(self, seed, directory):
        for name in ("history", "links", "checkpoints/blobs"):
            (directory / name).mkdir(parents=True, exist_ok=True)
        feature_bits, seed = divmod(seed, TYPE_SEED_OFFSET)
        specification = draw_specification(random.Random(seed), seed, directory)
        scenario = specification.scenario
        self.stop_us = int(specification.fault_end_s * SECOND_US)
        self.world = build_world(add_features(feature_bits, seed, scenario))
        self.directory = directory
        self.files = UnsyncedFiles(self.world, directory, DESCRIPTOR_LIMIT)
        self.backend = InProcessBackend(self.world, self.files)
        self.simulation = None

    def start(self, checkpoint_name=None):
        if checkpoint_name:
            self.simulation = restore_simulation(
                self.world, self.backend, self, self.files, checkpoint_name
            )
        else:
            self.simulation = Simulation(self.world, self.backend, self)
            self.simulation.start(0, [])

    def run_until(self, time_us):
        while self.simulation.now_us < time_us:
            self.simulation.run_slot()

    def run_to_open_round(self):
        """Run until a fault's horizon has stopped a round, if that happens before the stop."""
        while self.simulation.now_us < self.stop_us and not self.count_open_rounds():
            self.simulation.run_slot()

    def count_open_rounds(self):
        """Count those that have taken a step, so that a restore has a plan to complete."""
        drivers = self.backend.runner.host.drivers.values()
        rounds = [
            driver.cell.trainer._round for driver in drivers if isinstance(driver, RelayDriver)
        ]
        return sum(bool(current.steps) for current in rounds if current)

    def save(self, name):
        (self.directory / name).mkdir()
        assert save_simulation(self.simulation, self.files, name) is not None

    def finish(self):
        self.run_until(self.stop_us)
        self.simulation.request_stop("max_versions")
        self.simulation.run()

    def record_event(self, row):
        self.files.append_log("events.log", [row])

    def record_availability(self, row):
        self.files.append_log(AVAILABILITY_LOG, [row])

    def publish_version(self, published):
        with (self.directory / "versions").open("ab") as stream:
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
        return list_satellite_disks(self.directory)

    def read_history(self):
        return [row for path in self.directory.glob("history/re*") for row in read_rows(path)]


def read_record(directory):
    """Return every log's rows and the published versions. Sensors' rows are grouped by sensor."""
    record = {"versions": (directory / "versions").read_bytes()}
    for path in directory.glob("**/*.log"):
        for row in read_rows(path):
            key = (str(path.relative_to(directory)), getattr(row, "sensor", None))
            record.setdefault(key, []).append(row)
    return record


def run_segment(seed, directory, index, segment_count):
    """Continue from checkpoint `index`. Return the number of open rounds in the next one."""
    job = SavedJob(seed, directory)
    for path in directory.glob("*/*/*"):  # only the checkpoint may carry the disks over
        if path.parts[-3] in ("nodes", "snapshots"):
            path.unlink()
    job.start(f"checkpoints/{index}" if index else None)
    if index + 1 == segment_count:
        job.finish()
        return 0
    generator = random.Random(f"{seed}/{index}")
    job.run_until(int((index + generator.random()) / (segment_count - 1) * job.stop_us))
    if index % 2:
        job.run_to_open_round()
    job.save(f"checkpoints/{index + 1}")
    return job.count_open_rounds()


def compare_restored_job(seed, directory, segment_count):
    """Assert that the job's record equals an uninterrupted one's. Return counts of what it met."""
    expected = SavedJob(seed, directory / "expected")
    expected.start()
    expected.finish()
    counts = Counter()
    for index in range(segment_count):
        arguments = map(str, (seed, directory / "restored", index, segment_count))
        output = subprocess.check_output(
            [sys.executable, "-m", "tests.seeded.restored_trial", "--segment", *arguments],
            cwd=REPOSITORY,
        )
        counts["open_rounds"] += int(output)
    actual, expected = read_record(directory / "restored"), read_record(directory / "expected")
    differing = [
        key for key in actual.keys() | expected.keys() if actual.get(key) != expected.get(key)
    ]
    assert not differing, f"seed {seed}"
    return counts


def main(arguments):
    if arguments[0] == "--segment":
        _, seed, directory, index, segment_count = arguments
        print(run_segment(int(seed), Path(directory), int(index), int(segment_count)))
        return
    for seed in range(*map(int, arguments)):
        with tempfile.TemporaryDirectory() as directory:
            counts = compare_restored_job(seed, Path(directory), CAMPAIGN_SEGMENT_COUNT)
        print(f"seed {seed}: the same history, with {counts['open_rounds']} open rounds restored")


if __name__ == "__main__":
    main(sys.argv[1:])
