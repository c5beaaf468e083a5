"""Sensors that are never awake for a whole training still complete steps, so the promises apply."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import ViolationError

from orbitsplit.protocol.relay import Relay
from orbitsplit.units import SECOND_US

SETTINGS = {
    "training.steps_per_round": 8,
    "sensors.awake_fraction": 0.9,
    "sensors.duty_period_s": 30,
}


def test_job_with_short_wakes_keeps_the_promises(tmp_path):
    trial = run_job(create_ring_scenario(tmp_path, overrides=SETTINGS), 8 * WINDOW_S)
    assert trial.world.timing.training_us > 0.9 * 30 * SECOND_US
    assert len(trial.versions) >= 8


def test_withheld_results_of_short_wakes_violate_rule_1(tmp_path, monkeypatch):
    create_request = Relay._create_request

    def withhold_request(relay):
        if relay.upload and WINDOW_S < relay._context.now_us / SECOND_US < 6 * WINDOW_S:
            relay._context.set_timer(relay._send_request, 6 * WINDOW_S * SECOND_US)
            return None
        return create_request(relay)

    monkeypatch.setattr(Relay, "_create_request", withhold_request)
    with pytest.raises(ViolationError, match="P4: rule 1"):
        run_job(create_ring_scenario(tmp_path, overrides=SETTINGS), 8 * WINDOW_S)
