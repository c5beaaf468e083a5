"""A sweep is refused for a lowered limit only if its stored jobs have no other assignment."""

import itertools

from tests.experiment.test_job_matching import LIMIT_KEY, run_variants

from orbitsplit.experiment.sweep.job_reuse import _match_jobs


def test_stored_job_leaves_its_name_if_no_other_fits_a_low_limit(tmp_path):
    run_variants(tmp_path / "sweep", LIMIT_KEY, {"first": 1, "second": 2})
    jobs = run_variants(tmp_path / "sweep", LIMIT_KEY, {"first": 3, "second": 1})
    assert jobs == [("second", "extend"), ("first", "keep")]


def test_no_limit_is_lowered_needlessly():
    limits = list(itertools.product("123", repeat=3))
    for stored_limits, requested_limits, requested_names in itertools.product(
        limits, limits, ("abc", "abd")
    ):
        stored, requested = (
            {name: {LIMIT_KEY: limit} for name, limit in zip(*pair, strict=True)}
            for pair in (("abc", stored_limits), (requested_names, requested_limits))
        )
        names = _match_jobs(requested, stored)
        assert sorted(names.values()) == sorted(stored)
        is_possible = all(map(str.__le__, sorted(stored_limits), sorted(requested_limits)))
        assert is_possible == all(
            stored[names[name]][LIMIT_KEY] <= inputs[LIMIT_KEY]
            for name, inputs in requested.items()
        )
