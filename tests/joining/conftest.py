"""Joined commands as real processes, on small sweeps."""

import json

import pytest
from tests.cli.conftest import start_command  # noqa: F401
from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import load_run, run_sweep


class Study:
    """A sweep's file, with an output directory beside it."""

    def __init__(self, directory, start):
        self.directory, self.output = directory, directory / "output"
        self.path = directory / "sweep.toml"
        self._start = start

    def write_sweep(self, seeds, version_count, settings=""):
        self.path.write_text(
            f'base = "{TINY_SCENARIO}"\nstop.max_versions = {version_count}\n'
            f"grid.seed = {list(seeds)}\n{settings}"
        )

    def start_command(self, *options, join=True, **arguments):
        options += ("--join",) * join
        return self._start(
            *("sweep", self.path, "--output", self.output, "--processes=1", "--no-report"),
            *options,
            **arguments,
        )

    def run_sweep(self, name="output", **options):
        options = {"process_limit": 1, "report": False, "join": True} | options
        return run_sweep(self.path, self.directory / name, **options)

    def read_entries(self, kind):
        paths = sorted(self.output.glob(".orbitsplit-leases/journal/*.json"))
        entries = (json.loads(path.read_text()) for path in paths)
        return [
            entry for entry in entries if entry["entry"] == kind and entry.get("job_name") != ""
        ]

    def list_checkpoints(self):
        return sorted(self.output.glob(".orbitsplit-leases/jobs/*/*/checkpoint/*/copy/*.state"))

    def assert_undisturbed_result(self):
        self.run_sweep("expected", join=False, verify=False)
        assert read_digests(self.output) == read_digests(self.directory / "expected")


def read_digests(sweep_directory):
    return {
        path.name: [manifest["digest"] for manifest in load_run(path).manifests]
        for path in sweep_directory.glob("jobs/*")
    }


@pytest.fixture
def study(tmp_path, start_command):  # noqa: F811
    return Study(tmp_path, start_command)
