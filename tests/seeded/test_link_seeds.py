"""Trials on orbits, repeated with shells or limited crosslinks, and with `links.rate_factory`."""

import pytest
from tests.seeded import scenarios
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial

SHELLS, RATES = scenarios.SHELL_SEED_OFFSET, scenarios.RATE_SEED_OFFSET
ORBIT_SEEDS = [seed for seed in range(200) if scenarios.get_profile(seed) == "orbits"]


@pytest.mark.parametrize(
    "seed",
    [
        SHELLS + ORBIT_SEEDS[0],
        RATES + ORBIT_SEEDS[1],
        SHELLS + RATES + scenarios.TYPE_SEED_OFFSET + ORBIT_SEEDS[2],
        RATES + scenarios.FIRST_CONTENTION_SEED + ORBIT_SEEDS[3],
        SHELLS
        + RATES
        + scenarios.FIRST_GROUND_SEED
        + scenarios.FIRST_FAILURE_OFFSET
        + ORBIT_SEEDS[4],
        SHELLS + RATES + scenarios.FIRST_SPLIT_SEED + ORBIT_SEEDS[5],
    ],
)
def test_seed_with_shells_or_rates_keeps_the_promises(seed):
    trial = Trial(seed)
    scenario = trial.world.scenario
    assert bool(scenario.constellation.shells) == bool(seed // SHELLS % 2)
    assert bool(scenario.links.rate_factory) == bool(seed // RATES)
    trial.run()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a relay is in no version (F2)")
def test_every_relay_of_carriers_with_changing_rates_is_in_a_version():
    Trial(RATES + 3_350_000_206).run()
