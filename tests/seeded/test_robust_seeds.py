"""Seeds with corrupt relays and robust aggregations, in orbit and on the ground."""

import pytest
from tests.seeded.scenarios import FIRST_GROUND_SEED, FIRST_ROBUST_OFFSET
from tests.seeded.trial import Trial


@pytest.mark.parametrize("first_seed", [0, FIRST_GROUND_SEED])
@pytest.mark.parametrize("index", range(6))
def test_robust_seed_keeps_the_promises(first_seed, index):
    Trial(first_seed + FIRST_ROBUST_OFFSET + index).run()
