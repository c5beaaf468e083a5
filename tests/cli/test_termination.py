"""SIGTERM and SIGHUP save a checkpoint, which no interval would have."""

import signal
import subprocess
import sys

import pytest

from orbitsplit import load_run, read_status, run_job

ENDLESS_JOB = ("--set=stop.max_versions=5000", "--set=runtime.checkpoint_interval_s=1e6")


@pytest.mark.parametrize(
    ("name", "signal_number", "reaches_all_processes"),
    [("run", signal.SIGHUP, False), ("run", signal.SIGTERM, True), ("sweep", signal.SIGTERM, True)],
)
def test_job_continues_from_the_checkpoint_of_its_termination(
    start_command,
    tiny_scenario_path,
    wait_for_exit,
    tmp_path,
    name,
    signal_number,
    reaches_all_processes,
):
    path, directory = tiny_scenario_path, tmp_path / "output"
    if name == "sweep":
        path, directory = tmp_path / "sweep.toml", directory / "jobs/seed-1"
        path.write_text(f'base = "{tiny_scenario_path}"\ngrid.seed = [1]\n')
    arguments = (name, path, "--output", tmp_path / "output", "--processes=3", "--no-report")
    command = start_command(*arguments, *ENDLESS_JOB)
    command.wait_for_version(directory, 3)
    descendants = command.list_descendants()
    for process in (*(descendants if reaches_all_processes else ()), command.process):
        process.send_signal(signal_number)
    command.expect_exit(130)
    wait_for_exit(descendants)
    assert read_status(directory)["state"] == "interrupted"
    [manifest] = directory.glob("checkpoints/*/manifest")
    manifests = load_run(directory).manifests
    assert int(manifest.parent.name) >= manifests[3]["time_s"] * 1e6
    limit = f"stop.max_versions={len(manifests) + 2}"
    start_command(*arguments, f"--set={limit}", *["--resume"] * (name == "run")).expect_exit(0)
    expected = run_job(
        tiny_scenario_path, tmp_path / "expected", overrides=[limit], process_limit=1, report=False
    )
    summary = load_run(directory).summary
    assert (summary["final_digest"], summary["unplanned_faults"]) == (
        expected.summary["final_digest"],
        [],
    )


def test_signal_in_a_class_statement_is_an_interruption(tmp_path):
    script = """
import os, signal, sys, time
from orbitsplit.cli import main

class Descriptor:
    def __set_name__(self, owner, name):
        os.kill(os.getpid(), signal.SIGTERM)
        time.sleep(60)

sys.modules["orbitsplit.experiment.sweep.status"] = module = type(sys)("status")
module.read_status = lambda path, **options: type("Owner", (), {"attribute": Descriptor()})
main.main()
"""
    assert subprocess.run([sys.executable, "-c", script, "status", tmp_path]).returncode == 130


def test_signal_before_the_arguments_are_parsed_is_an_interruption(tmp_path):
    script = """
import os, signal, time, typer.main
from orbitsplit.cli import main

def send_signal(app):
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(60)

typer.main.get_command = send_signal
main.main()
"""
    assert subprocess.run([sys.executable, "-c", script, "status", tmp_path]).returncode == 130
