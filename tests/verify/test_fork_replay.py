"""A fork has no disks of its own until its replay has reached the source's version."""

import io
import json
import shutil

import pytest
from tests.experiment.releases import resume_run

from orbitsplit import InputError, verify_run
from orbitsplit.experiment.job import coordinator
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.experiment.job.continuation.fork import initialize_fork
from orbitsplit.experiment.job.continuation.replay import prepare_resume
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.records.export import write_history
from orbitsplit.records.run import Run
from orbitsplit.scenario import load_scenario


def test_copies_are_omitted_only_until_the_replay_has_caught_up(tmp_path):
    source, directory = resume_run(tmp_path / "source").path, tmp_path / "fork"
    scenario = load_scenario(source / "scenario.toml")
    directory.mkdir()
    initialize_fork(directory, scenario, describe_inputs(scenario), source, 3)
    prepare_resume(directory, CheckpointStore(directory), is_in_sweep=False)
    shutil.copy(source / "run.json", directory)
    verdict = verify_run(directory)
    assert verdict.passed, verdict.format_text()
    assert "replay" in verdict.format_text()
    (directory / "rewind.json").unlink()
    assert not verify_run(directory).passed


def test_history_of_a_replaying_fork_has_no_later_rows_of_its_source(tmp_path):
    source, directory = resume_run(tmp_path / "source").path, tmp_path / "fork"
    scenario = load_scenario(source / "scenario.toml")
    directory.mkdir()
    initialize_fork(directory, scenario, describe_inputs(scenario), source, 2)
    prepare_resume(directory, CheckpointStore(directory), is_in_sweep=False)
    shutil.copy(source / "run.json", directory)
    write_history(Run(directory), stream := io.StringIO())
    assert [json.loads(line)["version"] for line in stream.getvalue().splitlines()] == [0, 1, 2]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_fork_that_is_interrupted_at_its_start_is_no_run_yet(tmp_path, monkeypatch, is_prepared):
    """Without the replay's backup and watermark, `verify` would judge versions that have no logs."""
    source, directory = resume_run(tmp_path / "source"), tmp_path / "fork"
    scenario = load_scenario(source.path / "scenario.toml")
    directory.mkdir()
    initialize_fork(directory, scenario, describe_inputs(scenario), source.path, 2)

    def interrupt(*arguments):
        if is_prepared:
            prepare_resume(*arguments)
        raise InterruptedError

    monkeypatch.setattr(coordinator, "prepare_resume", interrupt)
    options = {"choose_process_limit": lambda _: 1, "resume": True, "cache_directory": None}
    with pytest.raises(InterruptedError):
        coordinator.execute_job(scenario, directory, **options)
    with pytest.raises(InputError, match=r"run\.json"):
        verify_run(directory)
    assert resume_run(directory).summary["final_digest"] == source.summary["final_digest"]
