"""Cold starts with fewer running satellites than replicas."""

import itertools

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded import contact_plans

from orbitsplit.records.events import ColdStarted

END_S = 12_000


def create_mesh_scenario(directory, satellite_count, faults):
    """Every satellite has a permanent crosslink to every other."""
    scenario = create_ring_scenario(directory, satellite_count, 1, overrides={"faults": faults})
    names = [f"satellite-{index}" for index in range(satellite_count)]
    rows = []
    for pair in itertools.combinations(names, 2):
        rows += contact_plans.format_contact(*pair, 0, END_S, 2000)
    for index, start_s in enumerate(range(0, END_S, WINDOW_S)):
        name = names[index % satellite_count]
        rows += contact_plans.format_contact(name, "relay-0", start_s, start_s + WINDOW_S, 64)
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


@pytest.mark.parametrize("disk", ["intact", "empty"])
@pytest.mark.parametrize(
    ("satellite_count", "restarted"), [(5, ["satellite-3"]), (6, ["satellite-3", "satellite-4"])]
)
def test_job_survives_restarts_after_two_permanent_losses(
    tmp_path, satellite_count, restarted, disk
):
    faults = [
        {"kind": "crash", "at_s": 200, "targets": ["satellite-1", "satellite-2"], "disk": "empty"},
        {"kind": "crash", "at_s": 1210, "targets": restarted, "disk": disk, "duration_s": 10},
    ]
    trial = run_job(create_mesh_scenario(tmp_path, satellite_count, faults), 2000)
    assert [row.reason for row in trial.events if isinstance(row, ColdStarted)] == ["quorum_lost"]
