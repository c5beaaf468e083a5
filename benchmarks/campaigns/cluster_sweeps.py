"""Runs a sweep on a Dask cluster on loopback, through a seeded schedule of faults.

Workers are killed and paused, their scratch directories become read-only, and a file of a running job is
damaged. The launcher is killed or terminated, and started again. A second launcher runs the same sweep
on the same workers, into another directory. The campaign has network and mount namespaces of its own.

Every sweep must end with the versions, logs, metrics and files of an undisturbed one. Of two seeds,
one extends a finished sweep.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from harness import TINY_SCENARIO_PATH, Campaign, Job, create_parser, open_campaign, print_result
from sweep_study import (
    VERSION_COUNT,
    Results,
    damage_file,
    list_sweep_defects,
    run_undisturbed_sweeps,
    signal_processes,
)
from version_gate import VersionGate

from orbitsplit.experiment.sweep.command import CLUSTER_STORE_VARIABLE

NAMESPACE_VARIABLE = "CAMPAIGN_HAS_NETWORK_NAMESPACE"
WORKER_COUNT = 2
TICK_S = 0.05
MEAN_FAULT_GAP_S = 1.2
MAX_PAUSE_S = 7.0  # A worker counts as silent after 5 s.
SETTINGS = ("runtime.checkpoint_interval_s=0.4",)
ATTEMPT_PATTERNS = ("session-*/*", "worker-*/jobs/*")
FAULTS = (
    *("damage", "damage", "kill_worker", "pause_worker", "read_only"),
    *("kill_launcher", "terminate_launcher", "second_launcher"),
)
RETRYABLE_STATUSES = (-signal.SIGKILL, -signal.SIGTERM, 128 + signal.SIGINT, os.EX_TEMPFAIL)


class Schedule:
    def __init__(self, campaign: Campaign, seed: int, stack: contextlib.ExitStack) -> None:
        self._campaign, self._stack = campaign, stack
        self._random, self._is_extension = random.Random(seed), bool(seed % 2)
        self.directory = campaign.directory / f"seed-{seed}"
        self.directory.mkdir()
        self._gate = VersionGate(self.directory / "gate")
        self._scheduler_path = self.directory / "scheduler.json"
        self._workers: list[Job] = []
        self._launchers: dict[Path, Job | None] = {}  # by output directory; None once it is done
        self._timers: list[tuple[float, Callable[[], object]]] = []
        self._has_read_only_worker = False
        self._deadline_s = time.monotonic() + campaign.timeout_s
        self.defects: list[str] = []
        self.damages: list[str] = []
        self.counts: Counter[str] = Counter()

    def run_sweeps(self, expected: Results) -> None:
        self._start_dask("scheduler", "scheduler", "--port=0")
        path = self._scheduler_path
        self._wait_until(lambda: path.exists() and path.read_text().endswith("}"))
        self._workers = list(map(self._start_worker, range(WORKER_COUNT)))
        self._add_launcher()
        self._wait_until(self._gate.blocked_path.exists)
        fault_count = self._random.randint(3, 6)
        for index in range(fault_count):
            self._gate.allow_versions((index + 1) * VERSION_COUNT // fault_count)
            end_s = time.monotonic() + self._random.expovariate(1 / MEAN_FAULT_GAP_S)
            self._wait_until(lambda: time.monotonic() >= end_s)  # noqa: B023
            self._inject_fault(self._random.choice(FAULTS))
        self._gate.allow_versions()
        self._wait_until(lambda: not (self._timers or any(self._launchers.values())))
        for output in self._launchers if not self.defects else ():
            self.defects += list_sweep_defects(output, expected)

    def _start_job(self, name: str, command: list[str]) -> Job:
        (temporary_directory := self.directory / "tmp").mkdir(exist_ok=True)
        environment = self._gate.environment | {"TMPDIR": str(temporary_directory)}
        job = Job(self.directory / name, command, 0, environment)
        self._stack.callback(job.process.wait)
        self._stack.callback(signal_processes, job, signal.SIGKILL)
        return job

    def _start_dask(self, name: str, *arguments: str) -> Job:
        options = ("--host=127.0.0.1", "--no-dashboard", "--dashboard-address=127.0.0.1:0")
        program = (sys.executable, "-m", "dask", *arguments, *options)
        return self._start_job(name, [*program, f"--scheduler-file={self._scheduler_path}"])

    def _start_worker(self, index: int) -> Job:
        option = f"--local-directory={self.directory / f'worker-{index}'}"
        return self._start_dask(f"worker-{index}", "worker", "--no-nanny", "--nthreads=1", option)

    def _add_launcher(self) -> None:
        output = self.directory / f"sweep-{len(self._launchers)}"
        if self._is_extension:
            shutil.copytree(self._campaign.directory / "short", output)
        self._start_launcher(output)

    def _start_launcher(self, output: Path) -> None:
        options = [f"--cluster={json.loads(self._scheduler_path.read_text())['address']}"]
        path = self._campaign.directory / "study/sweep.toml"
        command = self._campaign.format_command(output, SETTINGS, options, "sweep", path)
        self._launchers[output] = self._start_job(f"launcher-{output.name}", command)

    def _inject_fault(self, fault: str) -> None:
        index = self._random.randrange(WORKER_COUNT)
        worker, directory = self._workers[index], self.directory / f"worker-{index}"
        end_s = time.monotonic() + self._random.uniform(0.5, MAX_PAUSE_S)
        launchers = list(filter(None, self._launchers.values()))
        self.counts[fault] += 1
        match fault:
            case "damage":
                with contextlib.suppress(FileNotFoundError):
                    patterns = (f"*/orbitsplit/{name}/run.json" for name in ATTEMPT_PATTERNS)
                    if paths := sorted(path for item in patterns for path in directory.glob(item)):
                        path = self._random.choice(paths).parent
                        self.damages.append(damage_file(self._random, path))
            case "kill_worker" if not self._has_read_only_worker:
                signal_processes(worker, signal.SIGKILL)
                self._workers[index] = self._start_worker(index)
            case "pause_worker":
                signal_processes(worker, signal.SIGSTOP)
                self._timers.append((end_s, partial(signal_processes, worker, signal.SIGCONT)))
            case "read_only" if not self.counts["read_only_count"]:  # One worker always works.
                self.counts["read_only_count"], self._has_read_only_worker = 1, True
                subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=False)
                self._stack.callback(self._unmount_directory, directory)
                self._timers.append((end_s, partial(self._unmount_directory, directory)))
            case "kill_launcher" | "terminate_launcher" if launchers:
                number = signal.SIGKILL if fault == "kill_launcher" else signal.SIGTERM
                self._random.choice(launchers).process.send_signal(number)
            case "second_launcher" if len(self._launchers) == 1:
                self._add_launcher()
            case _:
                self.counts[fault] -= 1

    def _unmount_directory(self, directory: Path) -> None:
        if self._has_read_only_worker:
            subprocess.run(["umount", "--lazy", "--quiet", directory], check=False)
        self._has_read_only_worker = False

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not (condition() or self.defects):
            if time.monotonic() > self._deadline_s:
                self.defects.append("timeout")
            time.sleep(TICK_S)
            for timer in [timer for timer in self._timers if timer[0] <= time.monotonic()]:
                self._timers.remove(timer)
                timer[1]()
            for output, job in list(self._launchers.items()):
                if job and (exit_status := job.process.poll()) is not None:
                    self._handle_exit(output, job, exit_status)

    def _handle_exit(self, output: Path, job: Job, exit_status: int) -> None:
        self.counts[f"exit_{exit_status}"] += 1
        self._launchers[output] = None
        if exit_status in RETRYABLE_STATUSES:
            self._timers.append((time.monotonic() + 1, partial(self._start_launcher, output)))
        elif exit_status:
            self.defects.append(f"{job.name} exited with {exit_status}\n{job.read_log_tail()}")


def run_schedule(campaign: Campaign, expected: Results, seed: int) -> Counter[str]:
    started_s = time.monotonic()
    with contextlib.ExitStack() as stack:
        schedule = Schedule(campaign, seed, stack)
        schedule.run_sweeps(expected)
    message = f"seed {seed}: {'; '.join(schedule.defects)}; damaged: {schedule.damages}"
    if campaign.expect(not schedule.defects, message):
        shutil.rmtree(schedule.directory, ignore_errors=True)
    print_result(seed=seed, wall_time_s=time.monotonic() - started_s, **+schedule.counts)
    return schedule.counts + Counter(passed_count=not schedule.defects)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.set_defaults(processes=1, timeout_s=300)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--served", action="store_true", help="Use a served store.")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.environ[CLUSTER_STORE_VARIABLE] = str(int(arguments.served))
    with open_campaign(arguments) as campaign:
        expected = run_undisturbed_sweeps(campaign, arguments.scenario, has_files=True)
        counts = campaign.map_jobs(
            partial(run_schedule, campaign, expected),
            range(arguments.first_seed, arguments.first_seed + arguments.seeds),
        )
        print_result(schedule_count=len(counts), **sum(counts, Counter[str]()))


if __name__ == "__main__":
    main()
