"""A running job repairs a disk whose index is corrupt, or that has a discarded drain's versions."""

import os
import shutil
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace
from tests.disk_damage import find_offsets, flip_bit
from tests.experiment.interruptions import read_versions, run_until_killed

from orbitsplit import load_run, load_scenario
from orbitsplit.backends.discarded_versions import delete_discarded_versions
from orbitsplit.backends.node_disk import NodeDisk
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.job.continuation.decision import Continuation
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.protocol.consensus.record import RECORD_KEY, encode, prefix_digest
from orbitsplit.protocol.stored import format_version_key, read_archived_info, read_record
from orbitsplit.records.disk_reader import open_disk

SCENARIO = """
strategy.optimizer = "fedavg"
stop = { target_macro_recall = 0, max_versions = 4 }
constellation = { satellite_count = 12, plane_count = 1, phasing = 0, altitude_km = 1500 }
links = { always_connected = true, crosslink_range_km = 9000 }
sensors.step_time_sigma = 0.7
mobility.mobile_fraction = 0
model.conv_channels = [4, 4]
[fleet]
sensors_per_relay = 1
regions = [{ name = "valley", latitude_deg = 10, longitude_deg = 10, relay_count = 12 }]
[training]
sensors_per_round = 1
steps_per_round = 1
batch_size = 1
learning_rate = 0.005
sensor_step_s = 200
[data]
clips_per_sensor = 4
synthetic = { train_clips_per_class = 4, test_clips_per_class = 1, image_shape = [16, 16] }
"""


def start_job(directory, *options, environment=()):
    (path := directory.with_name("scenario.toml")).write_text(SCENARIO)
    arguments = ["run", path, "--output", directory, "--no-report", "--resume", *options]
    return subprocess.Popen(
        [sys.executable, "-m", "orbitsplit", *arguments], env=os.environ | dict(environment)
    )


def run_with_action(directory, gate, version, action, *options):
    """Call `action` while the job's clock waits for the version after `version`."""
    gate.allow_versions(version)
    with start_job(directory, *options, environment=gate.environment) as job:
        try:
            while not gate.blocked_path.exists():
                assert job.poll() is None
                time.sleep(0.02)
            action()
        finally:
            gate.allow_versions()
    assert job.returncode == 0


def list_holders(directory, number):
    holders = []
    for path in sorted(directory.glob("nodes/satellite-*")):
        with open_disk(path) as disk:
            holders += [path] if disk.read(format_version_key(number)) else []
    return holders


def assert_recovered(directory, lost_directories):
    for path in [*lost_directories, directory / "history"]:
        shutil.rmtree(path)
    recover_versions(directory, directory.with_name("out") / "versions")
    assert read_versions(directory.with_name("out")) == read_versions(directory)


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    with start_job(
        directory := tmp_path_factory.mktemp("finished") / "run", "--processes=1"
    ) as job:
        assert job.wait() == 0
    assert load_run(directory).summary["drain_version_count"]
    return directory


def test_disk_from_before_an_extension_is_repaired(finished_run, tmp_path, version_gate):
    directory = shutil.copytree(finished_run, tmp_path / "run")
    old = list_holders(finished_run, 5)[0]
    victim = directory / "nodes" / old.name

    def restore_copy():
        shutil.copytree(old, victim, dirs_exist_ok=True)

    run_with_action(directory, version_gate, 7, restore_copy, "--set=stop.max_versions=14")
    assert read_versions(finished_run)["000005.json"] != read_versions(directory)["000005.json"]
    with open_disk(old) as old_disk, open_disk(victim) as disk:
        assert disk.read(format_version_key(5)) != old_disk.read(format_version_key(5))
    assert_recovered(directory, [path for path in list_holders(directory, 5) if path != victim][:2])


def test_damaged_manifest_costs_no_disk_its_copy(finished_run, tmp_path):
    directory = shutil.copytree(finished_run, tmp_path / "run")
    path = directory / "versions/000002.json"
    path.write_text(path.read_text().replace('"weight":', '"weight":1'))
    holders = list_holders(directory, 2)
    delete_discarded_versions(directory, [path.name for path in holders], None)
    assert list_holders(directory, 2) == holders


@pytest.mark.parametrize("has_reader_log", [True, False])
@pytest.mark.parametrize("absent_numbers", [(), (0,), (1,), (0, 1, 2)])
def test_version_without_a_manifest_or_a_record_keeps_its_copies(
    finished_run, tmp_path, absent_numbers, has_reader_log
):
    directory = shutil.copytree(finished_run, tmp_path / "run")
    for path in directory.glob("nodes/satellite-*"):
        node_disk = NodeDisk(path)
        keys = [RECORD_KEY, *map(format_version_key, absent_numbers)]
        node_disk.commit(dict.fromkeys(keys), needs_sync=True)
        node_disk.release_descriptors()
    shutil.rmtree(directory / "versions")
    if not has_reader_log:
        shutil.rmtree(directory / "history")
    holders = [list_holders(directory, number) for number in range(6)]
    delete_discarded_versions(directory, os.listdir(directory / "nodes"), None)
    assert [list_holders(directory, number) for number in range(6)] == holders


def test_disks_alone_expose_a_drain_that_an_extension_has_not_replaced(finished_run, tmp_path):
    directory = shutil.copytree(finished_run, tmp_path / "run")
    scenario = load_scenario(directory / "scenario.toml", {"stop.max_versions": 6})
    apply_continuation(Continuation("extend"), directory, scenario, describe_inputs(scenario))
    run_until_killed(directory, 9999, kill_pattern="before-rewind")
    run_until_killed(directory, 9999, kill_pattern="nodes/*/discarded-digests")  # a further replay
    copy = shutil.copytree(directory / "nodes", tmp_path / "copy/nodes")
    for old in list_holders(finished_run, 5)[:2]:
        shutil.rmtree(copy / old.name)
        shutil.copytree(old, copy / old.name)
    assert recover_versions(copy.parent, tmp_path / "out") == 5
    assert (tmp_path / "out/unconfirmed/000005.json").exists()


@pytest.mark.parametrize("current_index", range(3))
def test_discarded_version_with_the_same_weights_is_deleted(finished_run, tmp_path, current_index):
    """An extension can merge its drain's contributions again, at another time."""
    directory = shutil.copytree(finished_run, tmp_path / "run")
    holders = list_holders(directory, 2)
    current = holders[current_index]
    with open_disk(current) as disk:
        info = read_archived_info(disk.read, 2)
    entry = prefix_digest(encode(replace(info, closed_us=info.closed_us + 1)))
    for path in directory.glob("nodes/satellite-*"):
        with open_disk(path) as disk:  # A lagging replica's record would break the tie.
            is_lagging = (record := read_record(disk.read)) and info in record.round.versions
        changes = {RECORD_KEY: None} if is_lagging else {}
        if path in holders and path != current:
            changes[format_version_key(2)] = entry
        node_disk = NodeDisk(path)
        node_disk.commit(changes, needs_sync=True)
        node_disk.release_descriptors()
    delete_discarded_versions(directory, [path.name for path in holders], None)
    assert list_holders(directory, 2) == [current]


def test_versions_beyond_the_latest_are_deleted_with_their_record(finished_run, tmp_path):
    directory = shutil.copytree(finished_run, tmp_path / "run")
    delete_discarded_versions(directory, os.listdir(directory / "nodes"), 4)
    (directory / "history/reader.log").unlink()  # A rewind would have removed its row of version 5.
    assert recover_versions(directory, tmp_path / "out") == 5


def test_corrupt_index_is_repaired(tmp_path, version_gate):
    directory, holders = tmp_path / "run", []

    def corrupt_index():
        holders.extend(list_holders(directory, 5))
        flip_bit(path := holders[0] / "node.store", find_offsets(path)["index"])

    options = "--processes=1", "--set=stop.max_versions=27"
    run_with_action(directory, version_gate, 25, corrupt_index, *options)
    assert_recovered(directory, holders[1:])
