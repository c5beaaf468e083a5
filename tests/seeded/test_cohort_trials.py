"""Each member of a cohort has the rows, versions and disk values of its job alone."""

from collections import Counter

import pytest
from tests.seeded import cohort_trial

from orbitsplit.backends.cohort_world import CohortMerger
from orbitsplit.records.member_values import select_member

SEEDS = (1, 4)


def test_members_equal_their_jobs_alone(tmp_path):
    counts = Counter()
    for seed in SEEDS:
        (directory := tmp_path / str(seed)).mkdir()
        counts += cohort_trial.compare_members(seed, directory)
    assert any(key.startswith("split") for key in counts)
    assert counts["faults"] and counts["restores"] and counts["shared_segments"]


def test_trial_notices_a_member_that_gets_the_value_of_another(tmp_path, monkeypatch):
    add_payload = CohortMerger.add_payload

    def add_first_payload(self, merged_sum, payload, weight):
        add_payload(self, merged_sum, select_member(payload, 0), weight)

    monkeypatch.setattr(CohortMerger, "add_payload", add_first_payload)
    with pytest.raises(AssertionError, match="member-1 differs"):
        cohort_trial.compare_members(SEEDS[0], tmp_path)
