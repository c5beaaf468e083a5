"""Runs commands in forks of this process, which saves their imports of the simulator."""

import contextlib
import gc
import importlib
import os
import signal
import subprocess
import sys
import tempfile
import traceback
import types
from collections.abc import Callable, Sequence
from typing import NamedTuple, NoReturn

import numpy.ma  # noqa: F401
import psutil
from typer.testing import CliRunner

from orbitsplit.cli.main import app
from orbitsplit.cli.main import main as run_cli
from orbitsplit.experiment import fork_server
from orbitsplit.experiment.execution import local_executor

PRELOADED_MODULES = (
    "experiment.tasks",
    "experiment.sweep.launcher",
    "cli.progress",
    "verify.checker",
)


class Output(NamedTuple):
    exit_status: int | None
    stdout: str
    stderr: str


def run_main(main: Callable[[], None], arguments: Sequence[object]) -> NoReturn:
    sys.argv, exit_status = ["orbitsplit", *map(str, arguments)], 1
    try:
        main()
    except SystemExit as error:
        exit_status = int(error.code or 0)
    except BaseException:
        traceback.print_exc()
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(exit_status)


class ForkedProcess(psutil.Process):
    def kill(self) -> None:
        """Like that of `subprocess.Popen`, it accepts a process that has exited."""
        with contextlib.suppress(psutil.NoSuchProcess):
            super().kill()


def start_fork_server(command: list[str], pass_fds: list[int], **_: object) -> ForkedProcess:
    if not (pid := os.fork()):
        os.setsid()
        for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {0, 1, 2, *pass_fds}:
            os.dup2(0, descriptor)  # The launcher's objects may still close their numbers.
        run_main(fork_server.main, command[command.index(fork_server.__name__) + 1 :])
    return ForkedProcess(pid)


def preload_simulator() -> None:
    """Fork each job's server too. This process must have `build_server_environment`."""
    for name in PRELOADED_MODULES:
        importlib.import_module(f"orbitsplit.{name}")
    CliRunner().invoke(
        app, ["run", "--processes=x"]
    )  # Typer imports its parsers at their first use.
    gc.freeze()
    local_executor.subprocess = types.SimpleNamespace(
        **vars(subprocess) | {"Popen": start_fork_server}
    )


def run_forked_command(*arguments: object, timeout_s: float = 300) -> Output:
    with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
        if not (pid := os.fork()):
            os.dup2(stdout.fileno(), 1)
            os.dup2(stderr.fileno(), 2)
            signal.alarm(int(timeout_s))
            run_main(run_cli, arguments)
        exit_status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        stdout.seek(0)
        stderr.seek(0)
        return Output(exit_status, stdout.read(), stderr.read())
