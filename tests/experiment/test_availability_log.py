"""The availability log of a job that is extended, forked or spread over processes."""

import pytest
from tests.experiment.releases import SCENARIO_PATH

from orbitsplit import run_job
from orbitsplit.verify.run_records import RunRecords

SETTINGS = {"sensors.awake_fraction": 0.5, "mobility.mobile_fraction": 0.5, "stop.max_versions": 4}


@pytest.fixture(scope="module")
def whole_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("availability") / "run"
    return run_job(SCENARIO_PATH, directory, overrides=SETTINGS, process_limit=3, report=False)


def test_extended_job_in_one_process_has_the_same_log(whole_run, tmp_path):
    for count in (2, 4):
        overrides = SETTINGS | {"stop.max_versions": count}
        run = run_job(
            SCENARIO_PATH, tmp_path, overrides=overrides, resume=True, process_limit=1, report=False
        )
    assert list(run.read_availability()) == list(whole_run.read_availability())
    assert RunRecords(run).availability.is_complete()


def test_fork_logs_the_training_of_each_phase(whole_run, tmp_path):
    overrides = SETTINGS | {"training.sensor_step_s": 40}
    run = run_job(
        SCENARIO_PATH,
        tmp_path,
        overrides=overrides,
        fork=whole_run.path,
        at_version=2,
        process_limit=1,
        report=False,
    )
    assert RunRecords(run).availability.is_complete()
    fork_us = run.read_adoptions()[2].time_us
    pairs = {
        (row.time_us >= fork_us, duration_us > 80e6)
        for row in run.read_availability()
        for duration_us in row.trainings_us
    }
    assert pairs == {(False, False), (True, True)}
