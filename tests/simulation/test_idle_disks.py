"""Damage to a disk that the protocol has no reason to read or write."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario
from tests.seeded import contact_plans
from tests.simulation.test_archive_disks import list_holders
from tests.simulation.test_drain import start_trial

from orbitsplit.protocol.consensus.record import RECORD_KEY
from orbitsplit.protocol.stored import format_blob_key, read_record
from orbitsplit.simulation.storage import DiskLostError
from orbitsplit.units import SECOND_US


def run_windows(simulation, window_count):
    end_us = simulation.now_us + window_count * WINDOW_S * SECOND_US
    while simulation.now_us < end_us:
        simulation.run_slot()


def test_satellite_without_a_role_detects_a_lost_disk_within_a_pass_window(tmp_path):
    trial, simulation = start_trial(create_ring_scenario(tmp_path, satellite_count=24))
    run_windows(simulation, 2)
    victim, files = 12, trial._files
    assert victim not in simulation.progress.list_replicas() + list_holders(trial, 0)
    read = files.read

    def read_unless_lost(node, key):
        if node == victim:
            raise DiskLostError(node)
        return read(node, key)

    files.read = read_unless_lost
    with pytest.raises(DiskLostError):
        run_windows(simulation, 1.1)


@pytest.mark.parametrize("value", ["record", "state"])
def test_replica_repairs_a_corrupt_value_without_a_write(tmp_path, value):
    overrides = {"faults": [{"kind": "crash", "at_s": 100, "targets": ["relay-0"]}]}
    scenario = create_ring_scenario(tmp_path, relay_count=1, overrides=overrides)
    # One satellite has every pass, so no handoff causes a write.
    plan_path = tmp_path / "plan.csv"
    rows = contact_plans.format_ring(12, 6000, 2000)
    rows += contact_plans.format_contact("satellite-0", "relay-0", 0, 6000, 64)
    for start_s in range(0, 600, WINDOW_S):
        rows += contact_plans.format_contact(
            "satellite-1", "relay-0", 2 * start_s, 2 * start_s + WINDOW_S, 64
        )
    contact_plans.write_contact_plan(plan_path, rows)
    trial, simulation = start_trial(scenario)
    run_windows(simulation, 4)
    aggregator, files = simulation.progress.get_aggregator(), trial._files
    victim = next(node for node in simulation.progress.list_replicas() if node != aggregator)
    state_digest = read_record(files.disks[victim].get).round.state_digest
    position = simulation.progress.confirmed.position
    files.corrupt_value(victim, RECORD_KEY if value == "record" else format_blob_key(state_digest))
    run_windows(simulation, 2)
    assert simulation.progress.confirmed.position == position
    assert files.has_value(victim, RECORD_KEY)
    assert files.has_value(victim, format_blob_key(state_digest))
