"""Lost frames make most first steps miss `round.step_timeout_s`, which a lossless one meets."""

import pytest
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import ViolationError

from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.units import SECOND_US

OVERRIDES = {
    "seed": 3,
    "fleet.sensors_per_relay": 2,
    "round.step_timeout_s": 5.5,
    "links.sensor_kbit_s": 30,
    "links.impairments": [{"tier": "sensor", "loss_fraction": 0.85}],
}


def test_steps_that_the_mean_loss_times_out_give_no_false_violation(tmp_path):
    run_job(create_ring_scenario(tmp_path, satellite_count=6, overrides=OVERRIDES), 2000)


def test_relay_that_ends_its_steps_before_a_lossless_reply_violates_f2(tmp_path, monkeypatch):
    list_timeouts = Trainer._list_timeouts

    def shorten_timeouts(trainer, sensors):
        timeouts_us = list_timeouts(trainer, sensors)
        return timeouts_us if trainer._relay else [SECOND_US] * len(timeouts_us)

    monkeypatch.setattr(Trainer, "_list_timeouts", shorten_timeouts)
    with pytest.raises(ViolationError, match="F2: relay-0 had contact"):
        run_job(create_ring_scenario(tmp_path, satellite_count=6, overrides=OVERRIDES), 1200)
