"""A fork has no disks of its own until its replay has reached the source's version."""

import shutil

from tests.experiment.releases import resume_run

from orbitsplit import verify_run
from orbitsplit.experiment.continuation.fork import initialize_fork
from orbitsplit.experiment.continuation.replay import prepare_resume
from orbitsplit.experiment.inputs import describe_inputs
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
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
