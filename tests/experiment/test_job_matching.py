"""An edited sweep finds each stored job again, whatever its jobs are named."""

import pytest
from tests.experiment.releases import resume_sweep, unpack_directory

from orbitsplit import load_run

RATE_KEY, LIMIT_KEY = "training.learning_rate", "stop.max_versions"


def run_variants(directory, key, values):
    """Return the jobs' names and actions, in the order of `values`, which is by variant."""
    tables = "".join(f"[variants.{name}]\n{key} = {value}\n" for name, value in values.items())
    jobs = resume_sweep(directory, tables=f"stop.max_versions = 1\n{tables}").jobs
    return [(job.name, job.continuation.action) for job in jobs]


def test_variant_may_take_the_former_name_of_another(tmp_path):
    directory = tmp_path / "sweep"
    run_variants(directory, RATE_KEY, {"old": 0.01, "new": 0.02})
    for values in ({"former": 0.01, "old": 0.02}, {"new": 0.01, "old": 0.02}):
        assert run_variants(directory, RATE_KEY, values) == [("old", "keep"), ("new", "keep")]
    for action in ("start", "keep"):
        jobs = run_variants(directory, RATE_KEY, {"first": 0.01, "new": 0.02, "old": 0.03})
        assert jobs == [("old", "keep"), ("new", "keep"), ("old-2", action)]


def test_renamed_variants_that_differ_in_a_limit_keep_their_jobs(tmp_path):
    directory = tmp_path / "sweep"
    run_variants(directory, LIMIT_KEY, {"short": 1, "long": 2})
    jobs = run_variants(directory, LIMIT_KEY, {"shortest": 1, "short": 2})
    assert jobs == [("short", "keep"), ("long", "keep")]


@pytest.mark.parametrize(("limit", "action"), [(2, "keep"), (3, "extend")])
def test_stored_job_goes_to_a_limit_with_which_it_can_continue(limit, action, tmp_path):
    directory = tmp_path / "sweep"
    resume_sweep(directory, {LIMIT_KEY: 2})
    tables = f'[grid]\nseed = [1]\n"{LIMIT_KEY}" = [1, {limit}]\n'
    jobs = resume_sweep(directory, {"runtime.hang_timeout_s": 900}, tables).jobs
    assert [job.continuation.action for job in jobs] == ["start", action]
    assert jobs[1].name == "seed-1"


def test_renamed_job_of_an_earlier_release_is_continued(tmp_path):
    directory = unpack_directory(3, "sweep", tmp_path / "sweep")
    (job,) = resume_sweep(directory, {LIMIT_KEY: 5}, "[variants.renamed]\n").jobs
    assert (job.name, job.summary["initial_format_version"]) == ("seed-1", 3)
    assert load_run(job.directory).final_version == 5
