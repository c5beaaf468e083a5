"""A fault's old disk replaces the current one durably."""

import os

from tests.experiment.interruptions import SCENARIO_PATH

from orbitsplit import load_scenario
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.simulation.world import build_world


def test_old_disk_is_synced(tmp_path, monkeypatch):
    files, inodes = RunFiles(build_world(load_scenario(SCENARIO_PATH)), tmp_path, 30), []
    (tmp_path / "nodes/satellite-0").mkdir(parents=True)
    files.commit(0, 0, {"key": b"value"}, needs_sync=True)
    monkeypatch.setattr(os, "fsync", lambda descriptor: inodes.append(os.fstat(descriptor).st_ino))
    files.close_disk(0, 0, "old")
    assert (tmp_path / "nodes/satellite-0/node.store").stat().st_ino in inodes
