"""`status` on a machine that sees the output directory, but not the launcher's lock."""

import os
import shutil
import socket
import time

import pytest
from tests.experiment.studies import TINY_SCENARIO

import orbitsplit
from orbitsplit.experiment.sweep import heartbeat


def test_launcher_on_another_host_is_live_until_its_heartbeat_expires(tmp_path, monkeypatch):
    def copy_directory(jobs):
        """The copy has no lock."""
        assert orbitsplit.read_status(tmp_path / "sweep")["launcher"]["pid"] == os.getpid()
        for name in ("sweep.json", "jobs/seed-1/inputs.json", ".orbitsplit-cache/heartbeat.json"):
            (copy / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(tmp_path / "sweep" / name, copy / name)
        raise KeyboardInterrupt

    def read_states():
        status = orbitsplit.read_status(copy)
        return status["state"], *map(status["jobs"]["seed-1"].get, ("state", "machines"))

    copy, host = tmp_path / "copy", socket.gethostname()
    (tmp_path / "sweep.toml").write_text(f'base = "{TINY_SCENARIO}"\ngrid.seed = [1]\n')
    with pytest.raises(KeyboardInterrupt):
        orbitsplit.run_sweep(
            tmp_path / "sweep.toml",
            tmp_path / "sweep",
            process_limit=1,
            progress_callback=copy_directory,
        )
    assert read_states() == ("interrupted", "interrupted", [])
    monkeypatch.setattr(socket, "gethostname", lambda: f"not-{host}")
    assert read_states() == ("running", "starting", [host])
    later_s = time.time() + heartbeat.HEARTBEAT_TIMEOUT_S
    monkeypatch.setattr(time, "time", lambda: later_s)
    assert read_states() == ("interrupted", "interrupted", [])
