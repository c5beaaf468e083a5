"""Seeds with seasons, idle drain and solar charging, under every profile's faults."""

import pytest
from tests.seeded.scenarios import SEASON_SEEDS
from tests.seeded.trial import Trial


@pytest.mark.parametrize("seed", SEASON_SEEDS[8:24])
def test_season_seed_keeps_the_promises(seed):
    Trial(seed).run()
