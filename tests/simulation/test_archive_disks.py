"""Copies that a disk loses without any sign: during training, and after their last access."""

import pytest
from tests.seeded.trial import Trial

from orbitsplit.protocol.stored import format_blob_key, read_archived_info, read_version
from orbitsplit.records.events import FaultFired
from orbitsplit.simulation.storage import DiskLostError


def start_trial(version_count):
    trial = Trial(0)
    trial._crash_fraction = 0
    trial._start_simulation(0)
    trial._simulation.faults.cancel_faults()
    while len(trial.versions) < version_count:
        trial._simulation.run_slot()
    return trial


def list_holders(trial, number):
    holders = []
    for node in trial.world.node_table.satellites:

        def read(key, node=node):
            return type(trial._files).read(trial._files, node, key)

        if read_version(read, read_archived_info(read, number)):
            holders.append(node)
    return holders


def corrupt_copy(trial, number):
    node = list_holders(trial, number)[0]
    info = read_archived_info(trial._files.disks[node].get, number)
    trial._files.corrupt_value(node, format_blob_key(info.digest))


def delete_two_disks(trial, number):
    files, lost = trial._files, set(list_holders(trial, number)[:2])
    read, close_disk = files.read, files.close_disk

    def read_unless_lost(node, key):
        if node in lost:
            raise DiskLostError(node)
        return read(node, key)

    def close_lost_disk(node, time_us, disk):
        close_disk(node, time_us, "empty" if node in lost else disk)
        lost.discard(node)

    files.read, files.close_disk = read_unless_lost, close_lost_disk
    for node in lost:
        files.disks[node] = {}


def test_corrupt_copies_are_repaired_within_three_windows():
    trial = start_trial(20)
    simulation, numbers = trial._simulation, range(0, 16, 3)
    for number in numbers:
        corrupt_copy(trial, number)
    deadline_us = simulation.now_us + 3 * trial.world.timing.pass_window_us
    while any(len(list_holders(trial, number)) < 3 for number in numbers):
        simulation.run_slot()
        assert simulation.now_us <= deadline_us


@pytest.mark.parametrize("damage_disks", [corrupt_copy, delete_two_disks])
def test_job_repairs_copies_that_are_lost_in_its_last_slot(damage_disks):
    reference, trial = start_trial(4), start_trial(4)
    for simulation in (reference._simulation, trial._simulation):
        simulation.request_stop("max_versions")
    reference._simulation.run()
    end_us = reference._simulation.now_us

    def damage_at_the_end():
        if trial._simulation.now_us == end_us:
            damage_disks(trial, 1)
            assert len(list_holders(trial, 1)) < 3

    trial._simulation.run(damage_at_the_end)
    assert trial._simulation.now_us > end_us
    assert all(len(list_holders(trial, number)) >= 3 for number in range(4))


def test_crash_of_a_process_logs_the_restart_time_of_each_tier():
    trial = start_trial(2)
    simulation, relay = trial._simulation, trial.world.node_table.get_relay_node(0)
    simulation.crash_unplanned([0, relay])
    rows = [row for row in trial.events if isinstance(row, FaultFired)][-2:]
    assert [(row.nodes, row.end_us) for row in rows] == [
        ([node], simulation.supervisor.down_until_us[node]) for node in (0, relay)
    ]
