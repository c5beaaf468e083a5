"""A few schedules of `benchmarks/campaigns/joined_sweeps.py`, and proof that it can fail."""

import pytest
from tests.faults.conftest import run_campaign  # noqa: F401
from tests.faults.test_campaigns import can_mount_tmpfs

pytestmark = pytest.mark.skipif(not can_mount_tmpfs(), reason="unshare cannot mount a tmpfs here")


def test_sweeps_have_the_undisturbed_results(run_campaign):  # noqa: F811
    *_, total = run_campaign("joined_sweeps", "--seeds=4", "--parallel=2")
    assert total["passed_count"] == 4
    assert total["claim_count"] > 4 * 4


def test_campaign_fails_without_the_fencing(run_campaign):  # noqa: F811
    options = ("--seeds=3", "--parallel=3", "--faults=long_pause", "--without-fencing")
    with pytest.raises(AssertionError, match=r"the result of seed-\d was (replaced|lost)"):
        run_campaign("joined_sweeps", *options)


@pytest.mark.parametrize("arguments", [["joined_sweeps", "--storage"], ["cluster_sweeps"]], ids=min)
def test_sweeps_survive_faults_of_storage(run_campaign, arguments):  # noqa: F811
    *_, total = run_campaign(*arguments, "--seeds=1", "--first-seed=1001")
    assert total["passed_count"] == 1


def test_store_sweeps_have_the_undisturbed_results(run_campaign):  # noqa: F811
    *_, total = run_campaign("store_sweeps", "--seeds=2", "--parallel=2")
    assert total["passed_count"] == 2
