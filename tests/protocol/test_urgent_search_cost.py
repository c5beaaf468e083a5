"""The search for an urgent download must not plan every waiting relay after each download."""

import pytest

from orbitsplit.experiment.preview.job import preview_scenario
from orbitsplit.protocol.access.budget import Budget
from orbitsplit.scenario import load_scenario

RELAY_COUNT = 200
MAX_PLAN_COUNT_PER_RELAY = 80
SETTINGS = {
    "fleet.sensors_per_relay": 2,
    "fleet.regions": [
        {
            "name": "forest",
            "latitude_deg": 35,
            "longitude_deg": 86.5,
            "radius_km": 120,
            "relay_count": RELAY_COUNT,
        }
    ],
    "links.satellite_downlink_kbit_s": 250,  # low enough for RELAY_COUNT relays to contend
    "data.synthetic.image_shape": [8, 8],
    "data.synthetic.train_clips_per_class": 20,
    "data.synthetic.test_clips_per_class": 5,
    "model.conv_channels": [4],
    "training.sensors_per_round": 1,
    "training.steps_per_round": 1,
    "training.batch_size": 2,
    "training.relay_step_s": 1,
}


@pytest.mark.parametrize(
    "sensor_step_s",
    [
        pytest.param(4, id="short_training"),
        pytest.param(400, id="training_of_one_pass"),
    ],
)
def test_transfer_plans_per_relay_are_bounded(monkeypatch, sensor_step_s):
    plan_transfer, plan_count = Budget.plan_transfer, 0

    def count_plan(*arguments, **options):
        nonlocal plan_count
        plan_count += 1
        return plan_transfer(*arguments, **options)

    monkeypatch.setattr(Budget, "plan_transfer", count_plan)
    scenario = load_scenario(None, SETTINGS | {"training.sensor_step_s": sensor_step_s})
    simulation = preview_scenario(scenario, simulated_s=1000)["simulation"]
    if simulation["failure"] or min(simulation["merged_count"], plan_count) < RELAY_COUNT:
        pytest.fail(f"the relays were not served: plan_count = {plan_count}, {simulation}")
    assert plan_count / RELAY_COUNT <= MAX_PLAN_COUNT_PER_RELAY
