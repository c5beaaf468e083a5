"""A table among a factory's arguments is a setting, also by its order and if it is empty.

`arguments` in `format-5/` is a study with a finished `run` of `job.toml`, and a finished `sweep`.
"""

import pytest
from tests.experiment.releases import OPTIONS, resume_run, unpack_directory
from tests.experiment.studies import list_artifacts

from orbitsplit import InputError, run_job, run_sweep
from orbitsplit.scenario.sweep import read_sweep

LIMIT_KEY = "stop.max_versions"


@pytest.fixture
def study(tmp_path):
    return unpack_directory(5, "arguments", tmp_path / "study")


def read_groups(directory):
    return {path.read_text() for path in list_artifacts(directory, "groups.txt")}


def test_job_of_format_5_keeps_its_arguments(study):
    for limit in (2, 3):
        run = resume_run(study / "run", {LIMIT_KEY: limit}, study / "job.toml")
        assert run.summary["version_count"] == limit
    assert read_groups(run.path) == {"number,table"}


def test_sweep_of_format_5_keeps_its_arguments_and_overlapping_keys(study, caplog):
    for limit in (1, 2, 3):
        overrides = {LIMIT_KEY: limit}
        result = run_sweep(study / "sweep.toml", study / "sweep", overrides=overrides, **OPTIONS)
        assert [row["version_count"] for row in result.rows] == [limit]
    assert read_groups(study / "sweep") == {"number,table,deep"}
    assert "the stored jobs ran with the longer key's value" in caplog.text
    overrides = {"grid.data.clips_per_sensor": [4, 8]}
    with pytest.raises(InputError, match="conflicts with"):
        run_sweep(study / "sweep.toml", study / "sweep", overrides=overrides, **OPTIONS)


@pytest.mark.parametrize(
    "groups", ["{ a = {}, b = 1, 'c (x)' = {} }", "{ b = 1, a = {} }"], ids=["added", "reordered"]
)
def test_changed_table_is_refused(study, groups):
    path = study / "job.toml"
    header = path.read_text().partition("groups = ")[0]
    path.write_text(f"{header}groups = {{ a = {{}}, b = 1 }}")
    run = run_job(path, study / "new", **OPTIONS)
    assert resume_run(run.path, {LIMIT_KEY: 2}, path).summary["version_count"] == 2
    assert read_groups(run.path) == {"a,b"}
    path.write_text(f"{header}groups = {groups}")
    with pytest.raises(InputError, match=r"strategy\.arguments\.groups\..* was absent"):
        resume_run(run.path, {LIMIT_KEY: 3}, path)


def test_fork_keeps_the_order_of_its_sources_table(study):
    source = run_job(study / "job.toml", study / "source", **OPTIONS)
    options = {"fork": source.path, "at_version": 1, "overrides": {LIMIT_KEY: 2}} | OPTIONS
    options["overrides"]["training.learning_rate"] = 0.01
    run = run_job(study / "job.toml", study / "fork", **options)
    groups = run.settings["before_fork"][0]["strategy"]["arguments"]["groups"]
    assert list(groups) == ["table", "empty", "number"]


def test_sweep_of_format_5_keeps_its_jobs_under_a_table_in_an_override(study):
    (path := study / "grid.toml").write_text('grid."data.clips_per_sensor" = [4, 8]')
    names = ["clips_per_sensor-4", "clips_per_sensor-8"]
    sweep = read_sweep(path, ["data.clips_per_sensor={ median = 4, sigma = 0.5 }"], (), 5, names)
    assert [job.name for job in sweep.jobs] == names
    assert {job.scenario.data.clips_per_sensor.sigma for job in sweep.jobs} == {0.5}
