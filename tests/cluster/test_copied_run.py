"""A copy of an interrupted spread run shares no files on the workers with its original."""

import shutil

import psutil
import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, read_json, wait_for_version, wait_until


@pytest.mark.parametrize("has_format_3_id", [False, True])
def test_copy_reads_the_disks_of_its_original_and_leaves_them(
    cluster, scenario_path, version_gate, tmp_path, has_format_3_id
):
    def start_job(name):
        options = ["--resume", "--processes=6", "--set=stop.max_versions=12"]
        arguments = ["run", scenario_path, "--output", tmp_path / name, *options]
        return cluster.start_command(*arguments, placement="spread")

    def read_worker_disks():
        return {path: path.read_bytes() for path in cluster.directory.glob("**/node.store")}

    version_gate.allow_versions(6)
    launcher = start_job("run")
    wait_for_version(tmp_path / "run", 2)
    launcher.kill()
    wait_until(lambda: not any(psutil.Process(worker.pid).children() for worker in cluster.workers))
    version_gate.allow_versions()
    disks = read_worker_disks()
    assert disks
    if has_format_3_id:
        id_path = tmp_path / "run/cluster-id"
        id_path.write_text(read_json(id_path)["run_id"])
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    # This makes the copy start cold, for which it needs the disks.
    (tmp_path / "copy/before-replay").mkdir()
    (tmp_path / "copy/before-replay/divergence.txt").write_text("a test")

    assert start_job("copy").wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "copy/summary.json")["cold_start_count"] == 1
    assert read_worker_disks() == disks
    assert start_job("run").wait(WAIT_TIMEOUT_S) == 0
    if has_format_3_id:  # Another copy may still need them.
        wait_until(lambda: read_worker_disks() == disks)
    else:
        wait_until(lambda: not cluster.list_scratch_paths())
