"""Seeds with seasons, idle drain and solar charging, under every profile's faults."""

import pytest
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import SEASON_SEEDS
from tests.seeded.trial import Trial


@pytest.mark.parametrize("seed", SEASON_SEEDS[8:24])
def test_season_seed_keeps_the_promises(seed):
    Trial(seed).run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a known miss of P4's rule 2")
@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(4577000188, id="faster_sensor_becomes_usable_after_the_invitation"),
        pytest.param(4577000283, id="only_relay_with_a_cycle_crashes_before_its_upload"),
    ],
)
def test_only_relay_that_can_train_misses_no_deadline(seed):
    Trial(seed).run()


@pytest.mark.xfail(
    strict=True, raises=ViolationError, reason="a sensor counts as usable until it is invited"
)
def test_sensor_that_cannot_pay_for_a_round_makes_no_interval_eligible():
    Trial(4577000088).run()
