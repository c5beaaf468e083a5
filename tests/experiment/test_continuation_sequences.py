"""Random sequences of commands on one directory, checked against a model of what it must keep.

`CONTINUATION_EXAMPLE_COUNT=100` runs that many new sequences for each origin.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from hypothesis import Phase, settings
from hypothesis import strategies as st
from hypothesis.stateful import (
    RuleBasedStateMachine,
    initialize,
    invariant,
    precondition,
    rule,
    run_state_machine_as_test,
)
from tests.experiment.interruptions import read_versions
from tests.experiment.releases import SCENARIO_PATH, read_file_states, resume_run, unpack_directory

import orbitsplit

EXAMPLE_COUNT = int(os.environ.get("CONTINUATION_EXAMPLE_COUNT", "0"))
STEP_COUNT = 6
FIRST_LIMIT = 4
MAX_LIMIT = FIRST_LIMIT + 2 * (STEP_COUNT + 2)

# Every process of a command imports this. It kills the job before its KILL_INDEX-th change.
KILL_HOOK = """
import os, signal, sys

os.environ.setdefault("LAUNCHER_PID", str(os.getpid()))

def count_change(event, arguments):
    if event not in ("os.rename", "os.remove", "shutil.rmtree"):
        return
    path = str(arguments[0])
    if not path.startswith(os.environ["KILL_DIRECTORY"]) or "status.json" in path or "-cache" in path:
        return
    with open(os.environ["KILL_COUNTER"], "ab", buffering=0) as stream:
        stream.write(b".")
        excess_count = stream.tell() - int(os.environ["KILL_INDEX"])
        if excess_count == 1:
            os.kill(int(os.environ["LAUNCHER_PID"]), signal.SIGKILL)
        if excess_count >= 1:
            os.kill(os.getpid(), signal.SIGKILL)

sys.addaudithook(count_change)
"""

# Appended to data/datasets.py, it gives a build that reproduces no trained version.
UPGRADE = """
import dataclasses
_load_former_synthetic = _load_synthetic

def _load_synthetic(*arguments):
    dataset = _load_former_synthetic(*arguments)
    return dataclasses.replace(dataset, train_images=dataset.train_images / 2)
"""


@pytest.fixture(scope="module")
def upgrade_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("upgrade")
    package = shutil.copytree(Path(orbitsplit.__file__).parent, directory / "orbitsplit")
    with (package / "data/datasets.py").open("a") as stream:
        stream.write(UPGRADE)
    return directory


@pytest.fixture(scope="module")
def expected_versions(tmp_path_factory):
    directory = tmp_path_factory.mktemp("expected") / "run"
    return read_versions(resume_run(directory, {"stop.max_versions": MAX_LIMIT}).path)


def get_number(name):
    return int(Path(name).stem)


class DirectoryMachine(RuleBasedStateMachine):
    """The model is `limit`, `is_complete`, and the files in `kept` and `drain`."""

    def __init__(self, root, format_version, name, upgrade_directory, expected_versions):
        super().__init__()
        self.root, self.output = root, root / "output"
        self.is_sweep = name == "sweep"
        self.job = self.output / "jobs/seed-1" if self.is_sweep else self.output
        self.upgrade_directory, self.expected_versions = upgrade_directory, expected_versions
        self.module_paths = []
        self.limit, self.is_complete = FIRST_LIMIT, False
        self.is_exact = format_version is None  # No other build has touched the job.
        self.kept = {}  # the versions up to the stop, which must never change
        self.drain = {}  # the later ones, which must exist until they are replaced
        (root / "hook").mkdir()
        (root / "hook/sitecustomize.py").write_text(KILL_HOOK)
        (root / "sweep.toml").write_text(f'base = "{SCENARIO_PATH}"\n[grid]\nseed = [1]\n')
        if format_version:
            unpack_directory(format_version, name, self.output)
            self.record_state()

    def teardown(self):
        if sys.exception() is None:  # Whatever has happened, the job can still complete.
            self.extend_job(1)
            self.check_summary()
        shutil.rmtree(self.root)

    def run_command(self, limit, *options, output=None, kill_index=None):
        """Return once every process that inherited the command's pipes has exited."""
        is_sweep = self.is_sweep and output is None
        arguments = ["sweep", self.root / "sweep.toml"] if is_sweep else ["run", SCENARIO_PATH]
        arguments += [] if is_sweep else ["--resume"]
        arguments += ["--output", output or self.output, "--processes", "1", "--no-report"]
        arguments += ["--set", f"stop.max_versions={limit}", *options]
        arguments += ["--set", "runtime.checkpoint_interval_s=0.1"]
        environment, paths = dict(os.environ), list(self.module_paths)
        if kill_index is not None:
            (self.root / "counter").write_bytes(b"")
            paths.append(self.root / "hook")
            environment |= {
                "KILL_INDEX": str(kill_index),
                "KILL_COUNTER": str(self.root / "counter"),
                "KILL_DIRECTORY": str(self.output),
            }
        environment["PYTHONPATH"] = os.pathsep.join(map(str, paths))
        command = [sys.executable, "-m", "orbitsplit", *arguments]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def read_committed_files(self):
        files = read_file_states(self.job, "versions/[0-9]*")
        return {
            name: state
            for name, state in files.items()
            if str(Path(name).with_suffix(".json")) in files
        }

    def record_state(self):
        if (path := self.job / "inputs.json").exists():
            self.limit = int(json.loads(path.read_text())["stop.max_versions"])
        self.is_complete = (self.job / "summary.json").exists()
        self.check_kept_versions()
        for name, state in self.read_committed_files().items():
            is_former_drain = self.drain.get(name) == state and not self.is_complete
            if get_number(name) > self.limit or is_former_drain:
                self.drain[name] = state
            else:
                self.kept[name] = state
                self.drain.pop(name, None)
        if self.is_complete:
            self.drain = {
                name: state for name, state in self.drain.items() if (self.job / name).exists()
            }

    def complete_job(self, limit):
        process = self.run_command(limit)
        assert process.returncode == 0, process.stdout + process.stderr  # with a clean verdict
        self.record_state()
        assert self.is_complete
        assert self.limit == orbitsplit.load_run(self.job).settings["stop"]["max_versions"] == limit
        for pattern in ("**/.*.tmp", "before-*", "rewind.json", "superseded", ".orbitsplit-trash"):
            assert not list(self.job.glob(pattern))

    def assert_refused(self, limit, *options):
        files = read_file_states(self.output)
        process = self.run_command(limit, *options)
        assert process.returncode == 2, process.stdout + process.stderr
        files = {name: state for name, state in files.items() if "-cache/" not in name}
        assert read_file_states(self.output) == files

    @initialize(increment=st.integers(0, 2), kill_index=st.integers(0, 40))
    def interrupt_first_command(self, increment, kill_index):
        """A complete job is always extended, so that even a short sequence has a replay."""
        self.kill_job(max(increment, int(self.is_complete)), kill_index)

    @rule()
    def run_job(self):
        self.complete_job(self.limit)

    @rule(increment=st.integers(1, 2))
    def extend_job(self, increment):
        self.complete_job(self.limit + increment)

    @rule(increment=st.integers(0, 2), kill_index=st.integers(0, 40))
    def kill_job(self, increment, kill_index):
        limits = (self.limit, min(self.limit + increment, MAX_LIMIT))
        process = self.run_command(limits[1], kill_index=kill_index)
        assert process.returncode in (0, -signal.SIGKILL), process.stdout + process.stderr
        self.record_state()
        assert self.limit in limits

    @precondition(lambda self: not self.module_paths)
    @rule(increment=st.integers(0, 2), kill_index=st.integers(0, 40))
    def upgrade_build(self, increment, kill_index):
        self.module_paths, self.is_exact = [self.upgrade_directory], False
        self.kill_job(increment, kill_index)

    @precondition(lambda self: self.kept and self.limit > 1)
    @rule(decrement=st.integers(1, 3))
    def lower_limit(self, decrement):
        limit = max(self.limit - decrement, 1)
        if limit > max(map(get_number, self.read_committed_files())):
            self.complete_job(limit)
        elif self.is_complete or not self.is_sweep:  # Otherwise the sweep supersedes the job.
            self.assert_refused(limit)

    @precondition(lambda self: self.kept and (self.is_complete or not self.is_sweep))
    @rule(setting=st.sampled_from(["training.learning_rate=0.01", "stop.max_versions=100000000"]))
    def refuse_request(self, setting):
        self.assert_refused(self.limit + 1, "--set", setting)

    @precondition(lambda self: self.kept)
    @rule(data=st.data())
    def fork_job(self, data):
        version = data.draw(st.integers(0, max(map(get_number, self.kept))))
        files, fork = read_file_states(self.output), self.root / "fork"
        options = ("--fork", self.job, "--at-version", str(version))
        process = self.run_command(self.limit, *options, output=fork)
        assert read_file_states(self.output) == files
        if process.returncode == 2 and not self.is_exact:
            assert not fork.exists()
            return
        assert process.returncode == 0, process.stdout + process.stderr
        expected = self.expected_versions if self.is_exact else read_versions(self.job)
        last_number, actual = self.limit if self.is_exact else version, read_versions(fork)
        assert all(
            actual[name] == expected[name] for name in expected if get_number(name) <= last_number
        )
        shutil.rmtree(fork)

    @invariant()
    def check_kept_versions(self):
        files = read_file_states(self.job, "versions/*")
        assert [name for name, state in self.kept.items() if files.get(name) != state] == []
        if self.is_exact:
            for name, (content, _) in self.kept.items():
                assert content == self.expected_versions[Path(name).name], name

    @invariant()
    def check_drain(self):
        for name in self.drain:
            assert (self.job / name).exists() or any(self.job.glob(f"before-*/drain/{name}")), name

    @invariant()
    def check_summary(self):
        if self.is_complete:
            summary = orbitsplit.load_run(self.job).summary
            assert (summary["status"], summary["version_count"]) == ("finished", self.limit)


@pytest.mark.parametrize(
    ("format_version", "name"),
    [(None, "run"), (None, "sweep")]
    + [(version, name) for version in (1, 2) for name in ("finished", "interrupted", "sweep")],
)
def test_no_sequence_loses_or_misreports_a_version(
    format_version, name, tmp_path_factory, upgrade_directory, expected_versions
):
    def create_machine():
        root = tmp_path_factory.mktemp("sequence")
        return DirectoryMachine(root, format_version, name, upgrade_directory, expected_versions)

    run_state_machine_as_test(
        create_machine,
        settings=settings(
            max_examples=EXAMPLE_COUNT or 2,
            stateful_step_count=STEP_COUNT,
            derandomize=not EXAMPLE_COUNT,
            database=None,
            phases=[
                Phase.generate
            ],  # Checkpoints follow the wall time, so shrinking is unreliable.
        ),
    )


@pytest.mark.parametrize("name", ["finished", "interrupted", "sweep"])
def test_upgraded_build_continues_from_the_disks_of_format_2(name, tmp_path, upgrade_directory):
    machine = DirectoryMachine(tmp_path, 2, name, upgrade_directory, {})
    machine.module_paths = [upgrade_directory]
    machine.extend_job(2)
    machine.check_summary()
    summary = orbitsplit.load_run(machine.job).summary
    assert summary["replay_failure"] == "the job began in format 2, which cannot be replayed"
