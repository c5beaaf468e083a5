from collections import Counter

import pytest
from tests.seeded.__main__ import REQUIRED_BRANCHES
from tests.seeded.mutations import MUTATIONS, REPOSITORY
from tests.seeded.trial import Trial


def test_quick_campaign_keeps_the_promises_and_reaches_every_rare_branch():
    branch_counts = Counter()
    for seed in range(90):
        trial = Trial(seed)
        trial.run()
        branch_counts += trial.world.branch_counts
    assert [name for name in REQUIRED_BRANCHES if not branch_counts[name]] == []


def test_seed_replays():
    first, second = Trial(4), Trial(4)
    first.run()
    second.run()
    assert (first.events, first.versions) == (second.events, second.versions)


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_still_applies(name):
    file, text, _ = MUTATIONS[name]
    assert (REPOSITORY / "src/orbitsplit" / file).read_text().count(text) == 1
