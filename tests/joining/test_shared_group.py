"""Any user of the output directory's group can continue each job of a sweep."""

import os
import stat

import pytest
from tests.experiment.studies import STRATEGY_SETTINGS, format_strategy, write_files

from orbitsplit import run_job
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records.layout import LOCK_FILE
from orbitsplit.records.ownership import list_entries


def run_shared_sweep(study, mask, join, report=False):
    """Return the output directory's group, which is not the user's primary one if that is possible."""
    groups = {12345} if os.geteuid() == 0 else set(os.getgroups()) - {os.getegid()}
    group_id = min(groups, default=os.getegid())
    study.output.mkdir()
    os.chown(study.output, -1, group_id)
    study.output.chmod(0o2775)
    write_files(study.directory, {"strategy.py": format_strategy('Path("note.txt").touch()')})
    study.write_sweep([1], 1, STRATEGY_SETTINGS)
    former_mask = os.umask(int(mask, 8))
    try:
        study.run_sweep(join=join, report=report)
    finally:
        os.umask(former_mask)
    return group_id


def test_group_may_read_the_artifacts_of_a_job(study):
    group_id = run_shared_sweep(study, "027", join=True)
    path = min(study.output.glob("jobs/seed-1/artifacts/*/*/note.txt"))
    assert path.stat().st_gid == group_id and path.stat().st_mode & stat.S_IRGRP


@pytest.mark.parametrize("mask", ["022", "027"])
@pytest.mark.parametrize("join", [False, True])
def test_group_may_write_the_records_of_a_job(study, mask, join):
    group_id = run_shared_sweep(study, mask, join)
    directory = study.output / "jobs/seed-1"
    names = [*list_entries(directory).own, LOCK_FILE, "nodes/relay-0/node.store"]
    paths = {directory.parent, *directory.glob("**"), *(directory / name for name in names)}
    paths.remove(directory / "verdict.json")  # It is only ever replaced.
    statuses = {path: path.stat() for path in paths}
    assert not [
        path
        for path, status in statuses.items()
        if status.st_gid != group_id or not status.st_mode & stat.S_IWGRP
    ]


def list_unshared_directories(study):
    return [path for path in study.output.glob("**") if not path.stat().st_mode & stat.S_IWGRP]


def test_group_may_write_a_report_and_a_job_that_ran_by_itself(study):
    run_shared_sweep(study, "022", join=False, report=True)
    directory, former_mask = study.output / "jobs/seed-1", os.umask(0o022)
    options = {"overrides": ["stop.max_versions=2"], "process_limit": 1, "report": False}
    try:
        run_job(directory / "scenario.toml", directory, resume=True, **options)
    finally:
        os.umask(former_mask)
    assert (study.output / "figures").exists() and not list_unshared_directories(study)


def test_group_may_write_the_figures_of_a_later_report(study):
    run_shared_sweep(study, "022", join=False)
    former_mask = os.umask(0o022)
    try:
        write_report(study.output)
    finally:
        os.umask(former_mask)
    assert (study.output / "figures").exists() and not list_unshared_directories(study)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job is shared at its unlock")
def test_group_may_write_a_sweep_at_the_time_of_a_kill(study, monkeypatch):
    def end_attempt(self, *arguments, end_any_attempt=Scheduler._end_attempt):
        unshared_paths.extend(list_unshared_directories(study))
        end_any_attempt(self, *arguments)

    unshared_paths = []
    monkeypatch.setattr(Scheduler, "_end_attempt", end_attempt)
    run_shared_sweep(study, "022", join=False)
    assert not unshared_paths


def test_directory_that_no_group_may_write_shares_nothing(study):
    study.write_sweep([1], 1)
    former_mask = os.umask(0o022)
    try:
        study.run_sweep(join=False)
    finally:
        os.umask(former_mask)
    assert not [path for path in study.output.rglob("*") if path.stat().st_mode & stat.S_IWGRP]
