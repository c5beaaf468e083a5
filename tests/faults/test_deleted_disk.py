import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from orbitsplit.records.run import Run

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "tiny.toml"


def test_job_in_one_process_continues_after_its_relays_disks_are_deleted(version_gate, tmp_path):
    run = Run(tmp_path / "run")
    command = [sys.executable, "-m", "orbitsplit", "run", SCENARIO_PATH, "--output", run.path]
    command += ["--processes=1", "--no-report", "--set=stop.target_macro_recall=0"]
    version_gate.allow_versions(6)
    environment = os.environ | version_gate.environment
    with subprocess.Popen([*command, "--set=stop.max_versions=12"], env=environment) as launcher:
        try:
            while launcher.poll() is None and not run.get_version_path(1).exists():
                time.sleep(0.005)
            for directory in run.path.glob("nodes/relay-*"):
                shutil.move(directory, tmp_path / directory.name)
            assert not run.get_version_path(12).exists()
        finally:
            version_gate.allow_versions()
    assert launcher.returncode == 0
    assert run.summary["status"] == "finished"
