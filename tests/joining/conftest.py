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
        self.path, self.store = directory / "sweep.toml", directory / "store"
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

    def start_worker(self, **arguments):
        return self._start("worker", self.store, **arguments)

    def read_entries(self, kind):
        """Return the entries of that class, with one for each job of a claim and none of the report."""
        entries = [
            entry | {"job_name": name}
            for entry in read_log_entries(self._find_store())
            for name in entry.get("job_names", [entry.get("job_name")])
        ]
        return [
            item for item in entries if item["entry"].lower() == kind and item["job_name"] != ""
        ]

    def list_checkpoints(self):
        return sorted(self._find_store().glob("jobs/*/*/checkpoints/*/manifest"))

    def _find_store(self):
        return self.store if self.store.exists() else self.output / ".orbitsplit-leases"

    def assert_undisturbed_result(self):
        self.run_sweep("expected", join=False, verify=False)
        assert read_digests(self.output) == read_digests(self.directory / "expected")


def read_log_entries(store_directory):
    lines = (
        path.read_text().splitlines()[0] for path in sorted(store_directory.glob("log/[0-9]*"))
    )
    return [entry for line in lines for entry in json.loads(line.partition(" ")[2])["entries"]]


def read_digests(sweep_directory):
    return {
        path.name: [manifest["digest"] for manifest in load_run(path).manifests]
        for path in sweep_directory.glob("jobs/*")
    }


@pytest.fixture
def study(tmp_path, start_command):  # noqa: F811
    return Study(tmp_path, start_command)
