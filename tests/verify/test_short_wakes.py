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


BARELY_FITTING_STEPS = {
    "fleet.sensors_per_relay": 8,
    "training.sensors_per_round": 7,
    "training.steps_per_round": 1,
    "training.sensor_step_s": 1,
    "sensors.awake_fraction": 0.1,
    "sensors.duty_period_s": 20,
}


def test_relay_uses_a_wake_that_barely_fits_a_step(tmp_path):
    """Once in 20 s, an invitation of relay 2 in one particular slot would complete a step."""
    overrides = BARELY_FITTING_STEPS | {
        "seed": 44,
        "sensors.step_time_sigma": 0.3,
        "sensors.rate_sigma": 1,
        "mobility.mobile_fraction": 1,
        "mobility.mean_dwell_s": 400,
        "mobility.unannounced_fraction": 1,
    }
    run_job(create_ring_scenario(tmp_path, satellite_count=6, overrides=overrides), 3000)


@pytest.mark.parametrize(
    ("step_s", "faults"),
    [
        (3, []),
        (0.4, [{"kind": "pause", "targets": ["sensor-0"]}]),
        (0.4, [{"kind": "link_outage", "targets": ["sensor-0"], "rate_factor": 0.05}]),
    ],
    ids=["slow", "paused", "slowed"],
)
def test_unusable_sensor_does_not_hide_the_wake_of_the_next(tmp_path, step_s, faults):
    """Sensor 0 wakes one slot before sensor 1, which must be invited in its first slot."""
    rows = ["sensor,sensor_step_s,wake_time_s", f"0,{step_s},0", "1,0.8,0.5"]
    (tmp_path / "sensors.csv").write_text("\n".join(rows))
    overrides = BARELY_FITTING_STEPS | {
        "fleet.sensors_per_relay": 2,
        "training.sensors_per_round": 2,
        "sensors.path": str(tmp_path / "sensors.csv"),
        "faults": faults,
    }
    trial = run_job(create_ring_scenario(tmp_path, 6, 1, overrides=overrides), 8 * WINDOW_S)
    assert len(trial.versions) >= 8
