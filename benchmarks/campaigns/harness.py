"""The harness for real faults: it starts jobs through the command line, watches and signals them."""

import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import psutil

import orbitsplit
from orbitsplit.records.layout import DIVERGENCE_FILE
from orbitsplit.records.run import Run

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY_DIRECTORY / "benchmarks" / "scenarios"
TINY_SCENARIO_PATH = REPOSITORY_DIRECTORY / "tests" / "scenarios" / "tiny.toml"
PROGRAM = (sys.executable, "-m", "orbitsplit")
POLL_INTERVAL_S = 0.005
EXIT_TIMEOUT_S = 20  # for a job's processes, after the death of their launcher
POOL_ROLES = ("dispatcher", "worker", "worker_child")  # each is the parent of the next

Status = dict[str, Any]
Item = TypeVar("Item")
Result = TypeVar("Result")


class JobFailureError(Exception):
    """A job did not behave as a campaign requires."""


def list_checkpoint_settings(seed: int) -> list[str]:
    """A job with an odd seed resumes from checkpoints, and one with an even seed from the start."""
    return [f"seed={seed}", *(["runtime.checkpoint_interval_s=0.5"] if seed % 2 else [])]


def create_parser(description: str | None, scenario_path: Path) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenario", type=Path, default=scenario_path)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--processes", type=int, help="default: one per satellite and relay")
    parser.add_argument("--parallel", type=int, default=1, help="number of concurrent jobs")
    parser.add_argument("--timeout-s", type=float, default=1800, help="wall time of one job")
    parser.add_argument("--output", type=Path, help="default: a temporary directory")
    return parser


def is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def list_child_pids(pids: Iterable[int]) -> list[int]:
    """Unlike psutil, this reads no other process, so it is fast enough for a job's last round."""
    children: list[int] = []
    for pid in pids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            children += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
    return children


def request_cold_start(directory: Path) -> None:
    """Make the interrupted job in `directory` continue as after a replay that failed."""
    (directory / DIVERGENCE_FILE).parent.mkdir(exist_ok=True)
    (directory / DIVERGENCE_FILE).write_text("the campaign asked for a cold start")


def export_history(directory: Path) -> bytes:
    return subprocess.check_output([*PROGRAM, "history", directory])


class Job:
    """One launcher process and its output directory. Only its descendants are signalled."""

    def __init__(
        self,
        directory: Path,
        command: Sequence[str],
        timeout_s: float,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self.name = directory.name
        self.environment = environment
        self.directory = directory
        self.run = Run(directory)
        self.has_failure = False
        self.log_path = directory.with_name(f"{directory.name}.log")
        self._round_start = (-1.0, 0)  # a version, and the link logs' size when it was first seen
        self._deadline_s = time.monotonic() + timeout_s
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(
                command,
                stdout=log,
                stderr=subprocess.STDOUT,
                env={**os.environ, **(environment or {})},
            )

    def watch_run(self, directory: Path) -> None:
        """Read progress and status from `directory`, one job of this launcher's sweep."""
        self.run, self._round_start = Run(directory), (-1.0, 0)

    def is_running(self) -> bool:
        return self.process.poll() is None and time.monotonic() < self._deadline_s

    def wait_for_exit(self) -> int | None:
        """Return the exit status, or kill the job and return None if it exceeds its timeout."""
        try:
            return self.process.wait(max(self._deadline_s - time.monotonic(), 0))
        except subprocess.TimeoutExpired:
            self.kill()
            return None

    def wait_until(self, condition: Callable[[], object]) -> bool:
        """Return whether `condition` held before the job exited or timed out."""
        while not condition():
            if not self.is_running():
                return bool(condition())
            time.sleep(POLL_INTERVAL_S)
        return True

    def wait_for_progress(self, version: float) -> bool:
        """Wait until the job is that far: 2.5 is halfway from version 2 to 3, by the link logs."""
        number, fraction = divmod(version, 1)
        if not self.wait_until(lambda: self.has_version(int(number))):
            return False
        if self._round_start[0] != number:
            self._round_start = (number, self.measure_link_logs())
        byte_count = self._round_start[1] * (1 + fraction / max(number, 1))
        return self.wait_until(
            lambda: self.has_version(int(number) + 1) or self.measure_link_logs() >= byte_count
        )

    def wait_for_own_status(self, min_version: int = 0) -> bool:
        """Wait until `status.json` shows this launcher's job running, not an earlier one's."""

        def is_own_status() -> bool:
            status = self.run.status or {}
            return (
                status.get("state") == "running"
                and (status["version"] or 0) >= min_version
                and self.find_process(status["coordinator_pid"]) is not None
            )

        return self.wait_until(is_own_status)

    def find_process(self, pid: int | None) -> psutil.Process | None:
        """Return the process `pid` if it is a live descendant of the launcher."""
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid) if pid else None
            if process and self.process.pid in (parent.pid for parent in process.parents()):
                return process if is_alive(process) else None
        return None

    def signal_process(self, pid: int | None, number: signal.Signals) -> psutil.Process | None:
        """Signal and return the process `pid`, if it is a live descendant of the launcher."""
        with contextlib.suppress(psutil.NoSuchProcess):
            if process := self.find_process(pid):
                process.send_signal(number)
                return process
        return None

    def signal_nodes(self, status: Status, names: Iterable[str], number: signal.Signals) -> int:
        """Signal the processes that host the nodes `names`, and return how many were running."""
        selected = set(names)
        pids = [entry["pid"] for entry in status["processes"] if selected & set(entry["nodes"])]
        return sum(self.signal_process(pid, number) is not None for pid in pids)

    def list_pool_pids(self, status: Status, role: str) -> list[int]:
        """Return the pids with one of `POOL_ROLES`, in the pools that can serve `status`'s job.

        A dispatcher is a child of the coordinator or of the hosts' parent, and has children.
        """
        host_pids = [entry["pid"] for entry in status["processes"]]
        parent_pids = {status["coordinator_pid"]}
        with contextlib.suppress(psutil.NoSuchProcess):
            parent_pids.update(psutil.Process(pid).ppid() for pid in host_pids[:1])
        other_pids = {*host_pids, status["evaluator_pid"]}
        pids = [
            pid
            for pid in list_child_pids(filter(self.find_process, parent_pids))
            if pid not in other_pids and list_child_pids([pid])
        ]
        for _ in range(POOL_ROLES.index(role)):
            pids = list_child_pids(pids)
        return pids

    def has_version(self, number: int) -> bool:
        return self.run.get_version_path(number).exists()

    def kill(self) -> bool:
        """SIGKILL the launcher, and wait until the processes that die with it have exited.

        Return whether the signal ended a job that had not finished.
        """
        if self.process.poll() is not None:
            return False
        descendants = psutil.Process(self.process.pid).children(recursive=True)
        self.process.kill()
        self.process.wait()
        deadline_s = time.monotonic() + EXIT_TIMEOUT_S
        while survivors := list(filter(is_alive, descendants)):
            if time.monotonic() > deadline_s:
                raise JobFailureError(f"{survivors} outlived the launcher by {EXIT_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)
        return self.process.returncode == -signal.SIGKILL and not self.read_summary()

    def measure_link_logs(self) -> int:
        while True:
            with contextlib.suppress(FileNotFoundError):  # A replay has just moved the logs.
                return sum(path.stat().st_size for path in self.run.path.glob("links/*.log"))

    def read_summary(self) -> dict[str, Any]:
        return self.run.summary or {}

    def read_checks(self) -> list[dict[str, Any]]:
        path = self.directory / "verdict.json"
        return json.loads(path.read_text())["checks"] if path.exists() else []

    def read_measures(self, promise: str) -> dict[str, Any]:
        checks = self.read_checks()
        return next(check["measures"] for check in checks if check["promise"] == promise)

    def read_digests(self) -> list[str]:
        return [manifest["digest"] for manifest in self.run.manifests]

    def has_kept_versions(self, seen_digests: Iterable[list[str]]) -> bool:
        """Return whether each earlier result of `read_digests` is a prefix of the present one."""
        digests = self.read_digests()
        return all(digests[: len(seen)] == seen for seen in seen_digests)

    def read_log_tail(self) -> str:
        lines = self.log_path.read_text().splitlines()
        return "\n".join([line for line in lines if ": simulated " not in line][-25:])


class Campaign:
    """Starts jobs, prints results as JSON Lines, and counts failed expectations."""

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.directory = directory
        self.failure_count = 0
        self.timeout_s: float = arguments.timeout_s
        self._arguments = arguments

    def format_command(
        self,
        directory: Path,
        settings: Sequence[str] = (),
        options: Sequence[str] = (),
        subcommand: str = "run",
        scenario_path: Path | None = None,
    ) -> list[str]:
        arguments = self._arguments
        command = [
            *PROGRAM,
            subcommand,
            str(scenario_path or arguments.scenario),
            f"--output={directory}",
            "--no-report",
        ]
        command += [f"--processes={arguments.processes}"] if arguments.processes else []
        return [*command, *(f"--set={item}" for item in (*arguments.set, *settings)), *options]

    @contextlib.contextmanager
    def start_job(
        self,
        name: str,
        settings: Sequence[str] = (),
        options: Sequence[str] = (),
        environment: Mapping[str, str] | None = None,
    ) -> Iterator[Job]:
        """Yield a running job. Its directory is deleted afterwards, unless it has a failure."""
        directory = self.directory / name
        command = self.format_command(directory, settings, options)
        job = Job(directory, command, self.timeout_s, environment)
        try:
            yield job
        finally:
            job.kill()
        if not job.has_failure:
            shutil.rmtree(directory, ignore_errors=True)

    def resume_job(
        self, job: Job, settings: Sequence[str], is_cold: bool = False, options: Sequence[str] = ()
    ) -> Job:
        """With `is_cold`, it continues from its disks and logs, as after a replay that failed."""
        if is_cold:
            request_cold_start(job.directory)
        command = self.format_command(job.directory, settings, ["--resume", *options])
        return Job(job.directory, command, self.timeout_s, job.environment)

    def expect_kill(self, job: Job, version: float) -> bool:
        """Kill `job` at the progress `version`. It must still be running then."""
        has_landed = job.wait_for_progress(version) and job.kill()
        message = f"the job had ended before its kill at version {version:.2f}"
        return self.expect(has_landed, f"{message}\n{job.read_log_tail()}", job)

    def expect_no_violation(self, job: Job) -> None:
        """Verify the record of a job that was interrupted or has failed."""
        verdict = orbitsplit.verify_run(job.directory)
        # A kill loses no row, so a finding that a power loss could explain is a violation too.
        is_confirmed = not any(check.unconfirmed_count for check in verdict.checks)
        self.expect(verdict.passed and is_confirmed, verdict.format_text(), job)

    def expect_success(self, job: Job) -> bool:
        """Wait for `job`, which must finish within its timeout and without a violation."""
        exit_status = job.wait_for_exit()
        outcome = "timeout" if exit_status is None else f"exit status {exit_status}"
        if not self.expect(exit_status == 0, f"{outcome}\n{job.read_log_tail()}", job):
            return False
        checks = job.read_checks()
        if any(check["promise"] == "P2" and check["omissions"] for check in checks):
            self.expect_no_violation(job)  # The job's own verdict only estimates a large matrix.
        findings = [text for check in checks for text in check["unconfirmed"]]
        return self.expect(not findings, f"rows are absent without a power loss: {findings}", job)

    def expect_uninterrupted_result(self, job: Job, settings: Sequence[str]) -> bool:
        """Run the ended `job` again without an interruption. Its history must be the same."""
        with self.start_job(f"{job.directory.name}-uninterrupted", settings) as reference:
            self.expect_success(reference)
            actual, expected = export_history(job.directory), export_history(reference.directory)
        return self.expect(
            actual == expected, "the history differs from an uninterrupted job's", job
        )

    def expect(self, condition: bool, message: str, job: Job | None = None) -> bool:
        if not condition:
            self.failure_count += 1
            if job:
                job.has_failure = True
            print(f"FAILED: {f'{job.directory}: ' if job else ''}{message}", file=sys.stderr)
        return condition

    def map_jobs(
        self, function: Callable[[Item], Result | None], items: Iterable[Item]
    ) -> list[Result]:
        """Apply `function` to `--parallel` items at a time. Return the results other than None."""
        with ThreadPoolExecutor(self._arguments.parallel) as pool:
            return [result for result in pool.map(function, items) if result is not None]


def print_result(**fields: Any) -> dict[str, Any]:
    rounded = {
        key: round(value, 3) if isinstance(value, float) else value for key, value in fields.items()
    }
    print(json.dumps(rounded) + "\n", end="", flush=True)
    return fields


@contextlib.contextmanager
def open_campaign(arguments: argparse.Namespace) -> Iterator[Campaign]:
    """Yield a campaign, then exit with 1 if an expectation failed."""
    directory = arguments.output or Path(tempfile.mkdtemp(prefix="campaign-"))
    directory.mkdir(parents=True, exist_ok=True)
    campaign = Campaign(arguments, directory)
    yield campaign
    if campaign.failure_count:
        sys.exit(f"{campaign.failure_count} expectations failed; the runs are in {directory}")
    if not arguments.output:
        shutil.rmtree(directory)
