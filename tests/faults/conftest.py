"""Runs the scripts of `benchmarks/campaigns/` on the tiny fleet."""

import json
import subprocess
import sys

import pytest

JOB_TIMEOUT_S = 240


@pytest.fixture
def run_campaign(repository_directory, tmp_path):
    """Return a function that runs a campaign, requires exit status 0, and returns its results."""

    def run_script(name, *arguments):
        command = [
            sys.executable,
            repository_directory / "benchmarks" / "campaigns" / f"{name}.py",
            f"--scenario={repository_directory / 'tests' / 'scenarios' / 'tiny.toml'}",
            f"--output={tmp_path}",
            f"--timeout-s={JOB_TIMEOUT_S}",
            *arguments,
        ]
        process = subprocess.run(command, capture_output=True, text=True)
        assert process.returncode == 0, process.stdout + process.stderr
        return [json.loads(line) for line in process.stdout.splitlines()]

    return run_script
