from collections import Counter

import pytest
from tests.seeded.__main__ import REQUIRED_BRANCHES
from tests.seeded.mutations import MUTATIONS, REPOSITORY
from tests.seeded.trial import Trial

MIN_SEED_COUNT = 90
MAX_SEED_COUNT = 500


def test_quick_campaign_keeps_the_promises_and_reaches_every_rare_branch():
    # Any change of the protocol redraws the schedules, and the rarest branch takes about 100 seeds.
    branch_counts = Counter()
    for seed in range(MAX_SEED_COUNT):
        trial = Trial(seed)
        trial.run()
        branch_counts += trial.world.branch_counts
        unreached = [name for name in REQUIRED_BRANCHES if not branch_counts[name]]
        if seed + 1 >= MIN_SEED_COUNT and not unreached:
            break
    assert unreached == []


def test_seed_replays():
    first, second = Trial(4), Trial(4)
    first.run()
    second.run()
    assert (first.events, first.versions) == (second.events, second.versions)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_still_applies(name):
    file, text, _ = MUTATIONS[name]
    assert (REPOSITORY / "src/orbitsplit" / file).read_text().count(text) == 1
