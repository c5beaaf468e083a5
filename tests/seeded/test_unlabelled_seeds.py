"""Trials of every range, repeated with unlabelled clips, and half of them with sensor types too."""

import pytest
from tests.seeded.scenarios import TYPE_SEED_OFFSET, UNLABELLED_SEED_OFFSET
from tests.seeded.test_type_seeds import FIRST_SEEDS
from tests.seeded.trial import Trial


@pytest.mark.parametrize("seed", [first + offset for first in FIRST_SEEDS for offset in (8, 9, 10)])
def test_seed_with_unlabelled_clips_keeps_the_promises(seed):
    trial = Trial(UNLABELLED_SEED_OFFSET + seed % 2 * TYPE_SEED_OFFSET + seed)
    assert not trial.world.partition.is_labelled.all()
    trial.run()
