"""A command whose output path comes to name another run neither changes nor reports that run."""

import pytest
from tests.cluster.loopback import wait_until
from tests.experiment.studies import run_study, sweep_study, write_study

from orbitsplit import load_run
from orbitsplit.errors import JobError

FILES = {"sweep.toml": 'base = "scenario.toml"\ngrid.seed = [1]'}


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def create_callback(action):
    """It calls `action` once, when the job's process has written its summary."""
    calls = []

    def handle_progress(jobs):
        if jobs[0].state == "running" and not calls:
            wait_until((jobs[0].directory / "summary.json").exists)
            calls.append(action())

    return handle_progress


@pytest.mark.parametrize("start_study", [run_study, sweep_study])
def test_other_run_at_the_path_of_a_moved_one_stays_unchanged(tmp_path, start_study):
    def replace_output():
        (tmp_path / "out").rename(tmp_path / "moved")
        expected.update(read_files((tmp_path / "other").rename(tmp_path / "out")))

    expected = {}
    start_study(write_study(tmp_path, "", FILES), "other", overrides=["stop.max_versions=1"])
    with pytest.raises(JobError, match="was moved or deleted"):
        start_study(
            tmp_path, "out", verify=False, progress_callback=create_callback(replace_output)
        )
    assert read_files(tmp_path / "out") == expected


@pytest.mark.parametrize(("start_study", "name"), [(run_study, ""), (sweep_study, "jobs/seed-1")])
def test_new_target_of_a_symbolic_link_does_not_affect_the_command(tmp_path, start_study, name):
    def replace_link():
        (tmp_path / "current").unlink()
        (tmp_path / "current").symlink_to("second")

    start_study(write_study(tmp_path, "", FILES), "second/out", overrides=["stop.max_versions=1"])
    expected = read_files(tmp_path / "second")
    (tmp_path / "first").mkdir()
    (tmp_path / "current").symlink_to("first")
    result = start_study(tmp_path, "current/out", progress_callback=create_callback(replace_link))
    assert result.path == tmp_path / "first/out" and result.verdict.passed
    assert load_run(tmp_path / "first/out" / name).summary["version_count"] == 2
    assert read_files(tmp_path / "second") == expected
