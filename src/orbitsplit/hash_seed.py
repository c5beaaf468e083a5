"""The user's code may iterate over a set of strings, whose order depends on Python's hash seed."""

import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from orbitsplit.errors import JobError

_JOB_HASH_ENVIRONMENT = {"PYTHONHASHSEED": "0"}

_Result = TypeVar("_Result")


def has_job_hash_seed() -> bool:
    return not sys.flags.hash_randomization


def build_job_environment() -> dict[str, str]:
    """Return that of a new interpreter with a job's hash seed and this process's `sys.path`."""
    module_path = os.pathsep.join(map(os.path.abspath, sys.path))
    return os.environ | _JOB_HASH_ENVIRONMENT | {"PYTHONPATH": module_path}


def restart_with_job_hash_seed() -> None:
    """Execute this process's command again, unless its environment fixes a hash seed.

    Another program that runs the command in its own process, as `runpy` does, is not restarted.
    """
    program, *arguments = sys.orig_argv[-len(sys.argv) :]
    is_own_process = program.endswith("orbitsplit") and arguments == sys.argv[1:]
    if is_own_process and not os.environ.get("PYTHONHASHSEED", "").isdecimal():
        command = [sys.executable, *sys.orig_argv[1:]]
        os.execve(sys.executable, command, os.environ | _JOB_HASH_ENVIRONMENT)


def call_with_job_hash_seed(function: Callable[[], _Result]) -> _Result:
    """Return the result of `function` in a new interpreter. Both must be picklable."""
    with tempfile.NamedTemporaryFile() as result_file:
        process = subprocess.run(
            [sys.executable, "-P", "-m", __name__, result_file.name],
            input=pickle.dumps(function),
            env=build_job_environment(),
            check=False,
        )
        if process.returncode:
            raise JobError(f"the process for {function} ended with status {process.returncode}")
        result: _Result = pickle.load(result_file)
    return result


if __name__ == "__main__":
    Path(sys.argv[1]).write_bytes(pickle.dumps(pickle.load(sys.stdin.buffer)()))
