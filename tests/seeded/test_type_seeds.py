"""Trials of every range, repeated with sensor types, under each profile's faults."""

import pytest
from tests.seeded import scenarios
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial

FIRST_SEEDS = (
    0,
    scenarios.FIRST_COMMIT_RULE_SEED,
    scenarios.FIRST_GROUND_SEED,
    scenarios.FIRST_FIELD_SEED,
    scenarios.SEASON_SEEDS.start,
)


@pytest.mark.parametrize(
    "seed", [first + offset for first in FIRST_SEEDS for offset in (8, 9, 10, 11)]
)
def test_seed_with_types_keeps_the_promises(seed):
    trial = Trial(scenarios.TYPE_SEED_OFFSET + seed)
    assert len({costs.cut for costs in trial.world.learner.sensor_costs}) > 1
    trial.run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a known miss of P4's rule 2")
def test_relay_that_draws_a_slower_type_misses_no_deadline():
    Trial(scenarios.TYPE_SEED_OFFSET + 5_000_200_170).run()
