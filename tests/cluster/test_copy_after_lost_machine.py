"""A copy of a spread run that has lost a machine continues after its original has taken the disks."""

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

from orbitsplit.records import layout

HIDDEN_ORIGINAL = pytest.param(
    False, "a/b", marks=pytest.mark.xfail(strict=True, reason="the disks moved with the original")
)


@pytest.mark.parametrize(
    ("can_replay", "original_name"),
    [(True, "a/b"), (False, "run"), (False, "moved"), HIDDEN_ORIGINAL],
)
def test_copy_continues_after_its_original(
    cluster, scenario_path, version_gate, tmp_path, can_replay, original_name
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
    if not can_replay:  # as after an upgrade; a replay from time 0 can succeed by chance
        shutil.rmtree(tmp_path / "copy/checkpoints")
        divergence_path = tmp_path / "copy" / layout.DIVERGENCE_FILE
        divergence_path.parent.mkdir(exist_ok=True)
        divergence_path.write_text("the replay did not reproduce version 3")
    assert start_job("run").wait(WAIT_TIMEOUT_S) == 0
    (tmp_path / "a").mkdir()
    original = (tmp_path / "run").rename(tmp_path / original_name)
    assert start_job("copy").wait(WAIT_TIMEOUT_S) == 0
    summaries = [read_json(path / "summary.json") for path in (original, tmp_path / "copy")]
    assert summaries[0]["unplanned_faults"]
    if can_replay:
        assert summaries[0]["final_digest"] == summaries[1]["final_digest"]
    else:
        assert (summaries[1]["status"], summaries[1]["cold_start_count"]) == ("finished", 1)
