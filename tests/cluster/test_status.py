"""`status` says which worker has a job, which are lost, and why a job waits."""

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import kill_tree, wait_until
from tests.cluster.test_remote_jobs import write_sweep

from orbitsplit import read_status
from orbitsplit.cli.formatting import format_status


def test_status_follows_the_loss_of_all_workers(cluster, scenario_path, version_gate, tmp_path):
    def read_text():
        return format_status(read_status(tmp_path / "sweep"))

    version_gate.allow_versions(1)
    cluster.start_command(*write_sweep(tmp_path, scenario_path, [1]), "--processes=1")
    wait_until((tmp_path / "sweep/jobs/seed-1/status.json").exists)
    [worker] = wait_until(lambda: read_status(tmp_path / "sweep")["jobs"]["seed-1"]["machines"][:1])
    assert f"; on {worker}" in read_text()
    for process in cluster.workers:
        kill_tree(process.pid)
    wait_until(lambda: "seed-1: pending; waiting for a Dask worker" in read_text())
    assert worker in read_status(tmp_path / "sweep")["launcher"]["lost_workers"]
    for process in list(cluster.workers):  # Each returns with another port.
        cluster.restart_worker(process)
    wait_until(lambda: read_status(tmp_path / "sweep")["launcher"]["lost_workers"] == [])
    cluster.kill_scheduler()
    wait_until(lambda: "Waiting for: the Dask scheduler" in read_text())
