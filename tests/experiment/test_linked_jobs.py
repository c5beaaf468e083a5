"""A sweep's jobs/ may be a symbolic link, as to a larger disk."""

import pytest
from tests.experiment.releases import resume_run, resume_sweep, unpack_directory

from orbitsplit import InputError, load_run
from orbitsplit.experiment.job.output_directory import lock_directory


def link_jobs(directory):
    (directory / "jobs").symlink_to((directory / "jobs").rename(directory.with_name("storage")))


def test_job_of_a_live_sweep_has_no_second_launcher(tmp_path):
    directory = resume_sweep(tmp_path / "sweep").jobs[0].directory
    link_jobs(tmp_path / "sweep")
    with lock_directory(tmp_path / "sweep"), pytest.raises(InputError, match="in use"):
        resume_run(directory, {"stop.max_versions": 6})


def test_job_that_is_added_to_a_former_sweep_has_its_defaults(tmp_path):
    link_jobs(directory := unpack_directory(1, "sweep", tmp_path / "sweep"))
    resume_sweep(directory, tables="[grid]\nseed = [1, 2]\n")
    assert load_run(directory / "jobs/seed-2").settings["strategy"]["optimizer"] == "fedmuon"
