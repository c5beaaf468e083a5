import itertools

import pytest
from tests.seeded.restored_trial import compare_restored_job
from tests.seeded.scenarios import get_profile

SEGMENT_COUNT = 4
MAX_SEARCH_SEED_COUNT = 10


@pytest.mark.parametrize("profile", ["disks_survive", "scheduled", "fault_free"])
def test_job_restored_in_new_processes_has_the_same_history(profile, tmp_path):
    # Any change of the protocol redraws the schedules, so the seeds are searched, not listed.
    seeds = (seed for seed in itertools.count() if get_profile(seed) == profile)
    assert any(
        compare_restored_job(seed, tmp_path / str(seed), SEGMENT_COUNT)["open_rounds"]
        for seed in itertools.islice(seeds, MAX_SEARCH_SEED_COUNT)
    )
