"""A run's identity follows a rename, but no copy and no later run at its path."""

import shutil
import subprocess

import pytest

from orbitsplit.experiment.job.output_directory import write_settings
from orbitsplit.records.run_id import claim_run_id, read_run_id
from orbitsplit.scenario import Scenario


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "run").mkdir()
    write_settings(tmp_path / "run", Scenario(), {})
    return tmp_path / "run"


def test_move_keeps_the_identity(directory):
    run_id = claim_run_id(directory)
    write_settings(directory, Scenario(), {})
    assert claim_run_id(directory.rename(directory.with_name("moved"))) == run_id


@pytest.mark.parametrize("option", ["-a", "-al"])
def test_copy_gets_a_new_identity_even_at_the_same_path(directory, option):
    run_id, original = claim_run_id(directory), directory.rename(directory.with_name("original"))
    subprocess.run(["cp", option, original, directory], check=True)
    assert read_run_id(directory) == ""
    assert claim_run_id(directory) != run_id == read_run_id(original)


def test_run_in_an_emptied_directory_gets_a_new_identity(directory):
    run_id = claim_run_id(directory)
    for path in directory.glob("[!.]*"):
        path.unlink()
    assert read_run_id(directory) is None
    write_settings(directory, Scenario(), {})
    assert claim_run_id(directory) != run_id
    shutil.rmtree(directory)
    assert read_run_id(directory) is None
