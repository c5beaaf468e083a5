"""The user's links and directories in a run or a sweep change no verdict."""

import shutil

from tests.experiment.releases import resume_run, resume_sweep

from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.verify import verify_path


def test_saved_verdict_depends_only_on_the_records(tmp_path):
    resume_run(directory := tmp_path / "run")
    (directory / "study").symlink_to("..")
    (directory / "history/study").symlink_to(tmp_path)
    assert resume_run(directory, ["stop.max_versions=5"]).verdict.passed
    (directory / "notes.txt").write_text("a note")
    assert load_saved_verdict(directory)
    for name in ("nodes/satellite-0/node.store", "history/reader.log", "scenario.toml"):
        content = (directory / name).read_bytes()
        (directory / name).write_bytes(content + b"\n")
        assert load_saved_verdict(directory) is None
        (directory / name).write_bytes(content)


def test_equal_job_is_copied_without_the_users_links(tmp_path):
    directory, tables = tmp_path / "sweep", "[variants.first]\n"
    resume_sweep(directory, tables=tables)
    (directory / "jobs/first/study").symlink_to(directory / "jobs/first")
    assert resume_sweep(directory, tables=f"{tables}[variants.second]\n").verdict.passed
    assert not (directory / "jobs/second/study").exists()


def test_verify_judges_the_jobs_that_the_sweep_defines(tmp_path):
    resume_sweep(directory := tmp_path / "sweep", tables="[grid]\nseed = [1, 2]\n")
    (directory / "jobs/.ipynb_checkpoints").mkdir()
    shutil.move(directory / "jobs/seed-2", directory / "jobs/seed-2.old")
    verdict = verify_path(directory)
    assert (list(verdict.jobs), verdict.unstarted_jobs) == (["seed-1"], ["seed-2"])
