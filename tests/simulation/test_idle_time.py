"""The logged time that a training waited for sensors that it then left out."""

import pytest
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.records import events


@pytest.mark.parametrize(("target", "is_idle"), [("sensor-0", True), ("relay-0", False)])
def test_only_the_wait_for_a_dropped_sensor_is_idle(tmp_path, target, is_idle):
    """One slow sensor of two is dropped. If the relay's links are all slow, neither is."""
    region = {"name": "r0", "latitude_deg": 0, "longitude_deg": 0, "relay_count": 1}
    fault = {"kind": "link_outage", "targets": [target], "at_s": 0, "duration_s": 300}
    overrides = {
        "fleet.regions": [region | {"sensors_per_relay": 2}],
        "training.sensors_per_round": 2,
        "faults": [fault | {"rate_factor": 1e-6 if is_idle else 0.05}],
    }
    trial = run_job(create_ring_scenario(tmp_path, relay_count=1, overrides=overrides), 400)
    first, *_, last = select_rows(trial.read_history(), events.TrainingComputed)
    assert (first.idle_us > 0, last.idle_us) == (is_idle, 0)
