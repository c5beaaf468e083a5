"""A copy of a spread run that has lost a machine needs none of the disks that its original takes."""

import shutil

import psutil
import pytest
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    read_json,
    wait_for_version,
    wait_until,
)

WITHOUT_CHECKPOINT = pytest.param(
    False, marks=pytest.mark.xfail(strict=True, reason="the copy makes a cold start without disks")
)


@pytest.mark.parametrize("has_checkpoint", [True, WITHOUT_CHECKPOINT])
def test_copy_continues_after_its_original(
    cluster, scenario_path, version_gate, tmp_path, has_checkpoint
):
    def start_job(name):
        options = ["--resume", "--processes=6", "--set=runtime.checkpoint_interval_s=1e6"]
        arguments = ["run", scenario_path, "--output", tmp_path / name, *options]
        return cluster.start_command(*arguments, "--set=stop.max_versions=14", placement="spread")

    version_gate.allow_versions(4)
    launcher = start_job("run")
    status = wait_for_version(tmp_path / "run", 2)
    (pid,) = [
        entry["pid"] for entry in status["processes"] if status["aggregator"] in entry["nodes"]
    ]
    kill_tree(cluster.find_worker(pid).pid)
    version_gate.allow_versions(12)
    wait_for_version(tmp_path / "run", 9)
    launcher.kill()
    launcher.wait()
    wait_until(lambda: not any(psutil.Process(worker.pid).children() for worker in cluster.workers))
    version_gate.allow_versions()
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    if not has_checkpoint:  # as after an upgrade
        shutil.rmtree(tmp_path / "copy/checkpoints")
    assert [start_job(name).wait(WAIT_TIMEOUT_S) for name in ("run", "copy")] == [0, 0]
    summaries = [read_json(tmp_path / name / "summary.json") for name in ("run", "copy")]
    assert summaries[0]["unplanned_faults"]
    assert summaries[0]["final_digest"] == summaries[1]["final_digest"]
