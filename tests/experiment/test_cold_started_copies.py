"""A job on a worker sends its checkpoints unless it will return to the time before a fault."""

import shutil

import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.experiment.test_received_records import resume_job
from tests.experiment.transfers import move_checkpoint, send_checkpoint, store_checkpoint

from orbitsplit import load_scenario
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    read_update,
    restore_checkpoint_copy,
)
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.machine import MachineIdentity, read_machine_record, record_machine


def test_checkpoint_after_a_fault_that_a_replay_undoes_is_not_sent(tmp_path):
    run_until_killed(tmp_path / "worker", 900, [800], crash_s=500)
    assert list(tmp_path.glob("worker/checkpoints/*/manifest"))
    assert read_update(tmp_path / "worker", {}, "", lambda *_: None) is None
    assert store_checkpoint(tmp_path / "worker") is None


@pytest.mark.parametrize("copy_checkpoint", [send_checkpoint, move_checkpoint])
def test_job_continues_from_the_copy_of_a_checkpoint_after_a_cold_start(tmp_path, copy_checkpoint):
    launcher, worker = tmp_path / "launcher", tmp_path / "worker"
    run_until_killed(launcher, 700)
    shutil.copytree(launcher, worker)
    (worker / "before-replay").mkdir()
    (worker / "before-replay/divergence.txt").write_text("a test")
    run_until_killed(worker, 10**6, range(0, 9000, 100), kill_pattern="versions/000004.json")
    copy_checkpoint(worker, launcher)
    assert resume_job(launcher, []).summary["replay_failure"] == "a test"
    resume_job(worker, [])
    assert_same_record(launcher, worker)


@pytest.mark.parametrize("copy_checkpoint", [send_checkpoint, move_checkpoint])
def test_copy_keeps_the_record_of_the_first_machine(tmp_path, copy_checkpoint):
    scenario, identity = (
        load_scenario(SCENARIO_PATH),
        MachineIdentity("cpu", "build", "digest", "avx2"),
    )
    for name in ("launcher", "worker"):
        (tmp_path / name).mkdir()
        initialize_run_directory(tmp_path / name, scenario, describe_inputs(scenario))
        record_machine(tmp_path / name, identity)
    run_until_killed(tmp_path / "worker", 900, [800])
    copy_checkpoint(tmp_path / "worker", tmp_path / "launcher")
    restore_checkpoint_copy(tmp_path / "launcher")
    assert read_machine_record(tmp_path / "launcher").identity == identity
