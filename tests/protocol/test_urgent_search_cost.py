"""The search for an urgent download must not plan every waiting relay after each download."""

from collections import Counter

import pytest

from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.protocol.access.budget import Budget, WaitingRelay
from orbitsplit.protocol.access.gateway import Gateway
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


def test_gateway_reads_its_queues_a_bounded_number_of_times_in_a_slot(monkeypatch):
    """A slot starts hundreds of transfers, and none of them may read every waiting relay again."""
    serve_relays, counts, ratios = Gateway._serve_relays, Counter(), []

    def count_reads(name):
        slot = vars(WaitingRelay)[name]

        def read_attribute(relay):
            counts["read"] += 1
            return slot.__get__(relay)

        monkeypatch.setattr(WaitingRelay, name, property(read_attribute, slot.__set__))

    def count_slot(gateway):
        queues = gateway._uplink.waiting, gateway._downlink.waiting, gateway._prefetches
        counts["read"], waiting_count = 0, sum(map(len, queues))
        serve_relays(gateway)
        if waiting_count > RELAY_COUNT:
            ratios.append(counts["read"] / waiting_count)

    count_reads("pass_end_us")
    count_reads("request")
    monkeypatch.setattr(Gateway, "_serve_relays", count_slot)
    overrides = {
        "training.sensor_step_s": 400,
        "links.satellite_downlink_kbit_s": 2000,
        "fleet.regions": [SETTINGS["fleet.regions"][0] | {"relay_count": 3 * RELAY_COUNT}],
    }
    preview_scenario(load_scenario(None, SETTINGS | overrides), simulated_s=700)
    assert max(ratios) <= 60
