"""A copy that shares its files by hard links, as from `cp -al`, is independent of its original."""

import os
import shutil

import pytest
from tests.experiment.interruptions import run_until_killed
from tests.experiment.releases import read_file_states, resume_run, unpack_directory
from tests.experiment.test_received_records import resume_job

from orbitsplit.experiment.job.output_directory import is_locked, lock_directory


def create_linked_copy(directory):
    return shutil.copytree(directory, directory.with_name("backup"), copy_function=os.link)


def list_changed_files(directory, former_states):
    states = read_file_states(directory)
    return [name for name, state in former_states.items() if states.get(name) != state]


@pytest.mark.parametrize("name", ["finished", "interrupted"])
def test_cold_start_leaves_a_linked_copy_unchanged(tmp_path, name):
    directory = unpack_directory(2, name, tmp_path / "run")
    states = read_file_states(backup := create_linked_copy(directory))
    run = resume_run(directory, ["stop.max_versions=6"])
    assert run.summary["replay_failure"] and run.verdict.passed
    assert list_changed_files(backup, states) == []


def test_replay_leaves_a_linked_copy_unchanged(tmp_path):
    run_until_killed(directory := tmp_path / "run", 100)
    (directory / "metrics.csv").write_text("version,time_s\n")
    states = read_file_states(backup := create_linked_copy(directory))
    resume_job(directory, [])
    assert list_changed_files(backup, states) == []


def test_lock_does_not_extend_to_a_linked_copy(tmp_path):
    (directory := tmp_path / "run").mkdir()
    (directory / ".orbitsplit-lock").touch()
    backup = create_linked_copy(directory)
    with lock_directory(directory):
        assert is_locked(directory) and not is_locked(backup)
        with lock_directory(backup):
            assert is_locked(backup)
