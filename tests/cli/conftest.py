"""Starts `orbitsplit` as a real process, and observes the processes that it creates."""

import contextlib
import json
import os
import subprocess
import sys
import time

import psutil
import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH, is_alive

WAIT_TIMEOUT_S = 240


class Command:
    """One invocation. `shell_prefix` is a shell command that ends in `exec`, such as a ulimit."""

    def __init__(self, arguments, log_path, directory=None, environment=None, shell_prefix="exec"):
        self._stdout_path = log_path.with_suffix(".stdout")
        self._stderr_path = log_path.with_suffix(".stderr")
        program = [sys.executable, "-m", "orbitsplit", *map(str, arguments)]
        with self._stdout_path.open("w") as stdout, self._stderr_path.open("w") as stderr:
            self.process = subprocess.Popen(
                ["sh", "-c", f'{shell_prefix} "$@"', "sh", *program],
                stdout=stdout,
                stderr=stderr,
                cwd=directory,
                env=os.environ | (environment or {}),
            )

    @property
    def stdout(self):
        return self._stdout_path.read_text()

    @property
    def stderr(self):
        return self._stderr_path.read_text()

    def expect_exit(self, exit_status):
        assert self.process.wait(WAIT_TIMEOUT_S) == exit_status, self.stdout + self.stderr
        return self

    def wait_until(self, condition):
        deadline_s = time.monotonic() + WAIT_TIMEOUT_S
        while not condition():
            assert self.process.poll() is None or condition(), self.stdout + self.stderr
            assert time.monotonic() < deadline_s, "timed out"
            time.sleep(0.01)

    def wait_for_version(self, run_directory, version):
        self.wait_until((run_directory / "versions" / f"{version:06d}.json").exists)

    def list_descendants(self):
        return psutil.Process(self.process.pid).children(recursive=True)

    def get_fork_server(self):
        (server,) = psutil.Process(self.process.pid).children()
        return server

    def get_coordinator(self):
        (coordinator,) = self.get_fork_server().children()
        return coordinator


@contextlib.contextmanager
def manage_commands(log_directory):
    commands = []

    def start_command(*arguments, **options):
        commands.append(Command(arguments, log_directory / f"command-{len(commands)}", **options))
        return commands[-1]

    try:
        yield start_command
    finally:
        for command in commands:
            command.process.kill()
            command.process.wait()


@pytest.fixture
def start_command(tmp_path_factory):
    with manage_commands(tmp_path_factory.mktemp("logs")) as start:
        yield start


@pytest.fixture(scope="session")
def tiny_scenario_path():
    return TINY_SCENARIO_PATH


@pytest.fixture(scope="session")
def reference_run(tmp_path_factory):
    """Return the directory and the command of a tiny run with the default options."""
    directory = tmp_path_factory.mktemp("reference")
    with manage_commands(directory) as start:
        command = start(
            *("run", TINY_SCENARIO_PATH, "--output", directory / "run"),
            environment={"PYTHONHASHSEED": "1"},
            shell_prefix="ulimit -n 1024 && exec",
        )
        return directory / "run", command.expect_exit(0)


@pytest.fixture(scope="session")
def read_digests():
    def read_manifest_digests(run_directory):
        paths = sorted(run_directory.glob("versions/*.json"))
        return [json.loads(path.read_text())["digest"] for path in paths]

    return read_manifest_digests


@pytest.fixture(scope="session")
def wait_for_exit():
    """Return a function that waits until processes have exited; init need not reap them."""

    def wait_until_exited(processes):
        deadline_s = time.monotonic() + WAIT_TIMEOUT_S
        while survivors := [process for process in processes if is_alive(process)]:
            assert time.monotonic() < deadline_s, survivors
            time.sleep(0.02)

    return wait_until_exited
