"""Signals that reach a process of the simulator while it starts."""

import contextlib
import subprocess
import sys

import psutil

STOPPING_MODULE = """
import os
import signal
import sys

if "orbitsplit.experiment.fork_server" in sys.orig_argv:
    os.kill(os.getpid(), signal.SIGSTOP)
"""
# A forker is killed after its second fork, as long as a file remains in the directory argv[1].
FORKING_PROGRAM = """
import os, signal, sys
from pathlib import Path
from orbitsplit.backends import forking

send_descriptors, sent_count = forking.send_descriptors, 0

def send_or_exit(*arguments):
    global sent_count
    if sent_count == 1 and (path := next(Path(sys.argv[1]).iterdir(), None)):
        path.unlink()
        os.kill(os.getpid(), signal.SIGKILL)
    sent_count += 1
    send_descriptors(*arguments)

forking.send_descriptors = send_or_exit
children = forking.fork_children(range(8), lambda index, stream: stream.send(bytes([index])))
print([stream.recv(1)[0] for _, stream in children])
"""


def run_forking_program(directory, kill_count):
    for index in range(kill_count):
        (directory / str(index)).touch()
    arguments = [sys.executable, "-c", FORKING_PROGRAM, directory]
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


def test_children_of_a_killed_forker_are_started_again(tmp_path):
    result = run_forking_program(tmp_path, kill_count=2)
    assert result.stdout == f"{list(range(8))}\n", result.stderr
    assert not list(tmp_path.iterdir())


def test_forkers_that_are_always_killed_are_named(tmp_path):
    stderr = run_forking_program(tmp_path, kill_count=20).stderr
    assert "processes could be started; the process that forks them was killed" in stderr


def test_fork_server_that_is_stopped_at_its_start_exits_with_the_launcher(
    start_command, tiny_scenario_path, wait_for_exit, tmp_path
):
    (tmp_path / "sitecustomize.py").write_text(STOPPING_MODULE)
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run"),
        environment={"PYTHONPATH": str(tmp_path)},
    )
    command.wait_until((tmp_path / "run").exists)
    server = command.get_fork_server()
    try:
        command.wait_until(lambda: server.status() == psutil.STATUS_STOPPED)
        command.process.kill()
        command.process.wait()
        with contextlib.suppress(psutil.NoSuchProcess):
            assert server.status() != psutil.STATUS_STOPPED
        wait_for_exit([server])
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            server.kill()


def test_help_lists_the_exit_status_of_an_interruption(start_command):
    assert "130 interrupted" in " ".join(start_command("--help").expect_exit(0).stdout.split())
