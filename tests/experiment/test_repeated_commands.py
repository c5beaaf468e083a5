"""A command that is repeated after a failure, an early kill or an edit of its target."""

import shutil

import pytest
from tests.experiment.releases import SCENARIO_PATH, resume_run, resume_sweep, unpack_directory
from tests.experiment.test_scheduler import ScriptedExecutor

from orbitsplit import InputError, JobError, load_run, load_scenario
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records.layout import INPUTS_FILE, LOCK_FILE, SCENARIO_FILE


def test_format_1_run_without_run_json_can_be_resumed_twice(tmp_path):
    source, directory = unpack_directory(1, "interrupted", tmp_path / "source"), tmp_path / "run"
    directory.mkdir()
    for name in (INPUTS_FILE, SCENARIO_FILE):
        shutil.copy(source / name, directory)
    (directory / LOCK_FILE).touch()
    summary = resume_run(directory).summary
    assert summary["status"] == "finished"
    assert resume_run(directory).summary == summary


def test_removal_of_a_target_metric_extends_the_job(tmp_path):
    target = {"stop.target_metric": "accuracy", "stop.target_value": 0.01}
    stopped = resume_run(tmp_path / "run", target)
    assert (stopped.summary["reason"], stopped.final_version) == ("target", 2)
    with pytest.raises(InputError, match=r"stop\.target_metric"):
        resume_run(tmp_path / "run", target | {"stop.target_metric": "macro_auroc"})
    extended, reference = resume_run(tmp_path / "run"), resume_run(tmp_path / "reference")
    assert extended.final_version == reference.final_version > 2
    assert extended.summary["final_digest"] == reference.summary["final_digest"]
    assert resume_run(tmp_path / "run").summary == extended.summary


def test_sweep_continues_after_a_job_that_erased_its_disks(tmp_path):
    satellite_count = load_scenario(SCENARIO_PATH).constellation.satellite_count
    targets = [f"satellite-{index}" for index in range(satellite_count)]
    overrides = {"faults": [{"kind": "crash", "targets": targets, "at_s": 1000, "disk": "empty"}]}
    (first,) = resume_sweep(tmp_path / "sweep", overrides).jobs
    manifests = load_run(first.directory).manifests
    assert first.get_status() == "failed"
    assert len(manifests) > 1
    repeated, added = resume_sweep(tmp_path / "sweep", overrides, "[grid]\nseed = [1, 2]\n").jobs
    assert repeated.summary["reason"] == first.summary["reason"]
    assert load_run(first.directory).manifests == manifests
    assert load_run(added.directory).manifests


@pytest.mark.parametrize("outcome", ["failed", "invalid_input"])
def test_error_of_the_report_includes_the_reason_of_a_failed_job(tmp_path, outcome):
    job = ScheduledJob("seed-1", load_scenario(), tmp_path)
    executor = ScriptedExecutor(lambda *_: outcome)
    scheduler = Scheduler(executor, [job], tmp_path, False, process_limit=None, verify=False)
    job.summary = {"status": "failed", "reason": "every update diverged"}
    with pytest.raises(JobError, match=r"(?s)report task failed.*seed-1.*every update diverged"):
        scheduler.write_report(tmp_path)


def test_run_whose_records_are_on_a_worker_is_explained(tmp_path):
    job = ScheduledJob("job", load_scenario(), tmp_path)
    initialize_run_directory(tmp_path, job.scenario, job.inputs)
    with pytest.raises(InputError, match=r"no records yet.*cluster.*orbitsplit status"):
        load_run(tmp_path)
