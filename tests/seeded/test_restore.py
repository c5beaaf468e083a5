import itertools

import pytest
from tests.seeded.restored_trial import compare_restored_job
from tests.seeded.scenarios import FIRST_GROUND_SEED, TYPE_SEED_OFFSET, get_profile

SEGMENT_COUNT = 4
MAX_SEARCH_SEED_COUNT = 10


def iterate_seeds(profile, first_seed=0):
    return (seed for seed in itertools.count(first_seed) if get_profile(seed) == profile)


@pytest.mark.parametrize("first_seed", [0, FIRST_GROUND_SEED, TYPE_SEED_OFFSET])
@pytest.mark.parametrize("profile", ["within_budget", "scheduled"])
def test_job_restored_in_new_processes_has_the_same_history(profile, first_seed, tmp_path):
    compare_restored_job(next(iterate_seeds(profile, first_seed)), tmp_path, SEGMENT_COUNT)


def test_open_rounds_are_restored(tmp_path):
    # Any change of the protocol redraws the schedules, so the seeds are searched, not listed.
    seeds = iterate_seeds("disks_survive")
    assert any(
        compare_restored_job(seed, tmp_path / str(seed), SEGMENT_COUNT)["open_rounds"]
        for seed in itertools.islice(seeds, MAX_SEARCH_SEED_COUNT)
    )
