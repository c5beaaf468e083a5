"""Runs `sweep --join` on several simulated machines, through a seeded schedule of faults.

Commands are killed, terminated, paused past their leases, cut off from the output directory and
added, also just before a `link` or `rename`. The local disks and the shared one are tmpfs mounts, in a
private namespace, that another program fills. A command that ends early is started again, or not.

With `--storage`, the study is on the shared disk, and its jobs read files and write artifacts. Half of the
faults then damage a local file, start a command without `--join`, or unmount a machine's shared disk or
make it read-only.

Every sweep must end with the versions, logs, metrics and files of an undisturbed one, and no result may change
once it has appeared. Of four seeds, one extends a finished sweep, one writes the report, and one
ends without `--join`.
"""

import argparse
import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import psutil
from harness import TINY_SCENARIO_PATH, Campaign, Job, create_parser, open_campaign, print_result
from sweep_study import (
    JOB_COUNT,
    VERSION_COUNT,
    Results,
    damage_file,
    list_sweep_defects,
    read_log_entries,
    run_undisturbed_sweeps,
    signal_processes,
)
from version_gate import VersionGate

MACHINE_SCRIPT = Path(__file__).with_name("faulty_machine.py")
NAMESPACE_VARIABLE = "CAMPAIGN_HAS_MOUNT_NAMESPACE"
LEASE_TIMEOUT_S = 2.0
DISK_MIB = 96
TICK_S = 0.05
MEAN_FAULT_GAP_S = 1.2
SETTINGS = (f"runtime.lease_timeout_s={LEASE_TIMEOUT_S}", "runtime.checkpoint_interval_s=0.4")
FAULTS = (
    *("kill", "terminate", "pause", "long_pause", "partition", "full_local_disk"),
    *("full_shared_disk", "add", "trapped_kill", "trapped_pause", "lost_replies"),
)
STORAGE_FAULTS = ("damage", "second_launcher", "read_only", "unmount")
TRAP_TEXTS = ("/", "/log/", "/result", "/installing.", "/checkpoints/", "results.csv")
RETRYABLE_STATUSES = (-signal.SIGKILL, -signal.SIGTERM, 128 + signal.SIGINT, os.EX_TEMPFAIL)


@contextlib.contextmanager
def mount_disk(path: Path) -> Iterator[Path]:
    path.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path], check=True)
    try:
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_disk(disk: Path) -> None:
    with contextlib.suppress(OSError), (disk / "filler").open("ab", buffering=0) as stream:
        if free_byte_count := shutil.disk_usage(disk).free:
            os.posix_fallocate(stream.fileno(), stream.tell(), free_byte_count)


class Machine:
    def __init__(self, control_directory: Path, disk: Path) -> None:
        self.control_directory, self.disk = control_directory, disk
        self.mount_point = control_directory / "mount"  # of the shared disk, with `--storage`
        self.is_mounted = True  # and writable
        self.job: Job | None = None
        self.is_paused = False

    def set_control(self, name: str, content: str | None) -> None:
        path = self.control_directory / name
        if content is None:
            path.unlink(missing_ok=True)
        else:
            path.with_suffix(".new").write_text(content)
            path.with_suffix(".new").replace(path)

    def signal_processes(self, number: signal.Signals) -> None:
        if self.job:
            signal_processes(self.job, number)
        self.is_paused = number == signal.SIGSTOP

    def has_stopped_itself(self) -> bool:
        return bool(
            self.job
            and not self.is_paused
            and psutil.Process(self.job.process.pid).status() == psutil.STATUS_STOPPED
        )


class Schedule:
    """One sweep. Its jobs may publish more versions as the faults pass, so that none comes late."""

    KINDS = ("plain", "extension", "report", "exclusive_end")

    def __init__(
        self,
        campaign: Campaign,
        arguments: argparse.Namespace,
        seed: int,
        stack: contextlib.ExitStack,
    ) -> None:
        self._campaign, self._arguments, self._stack = campaign, arguments, stack
        self._random = random.Random(seed)
        self._kind = self.KINDS[seed % 4]
        self.directory = campaign.directory / f"seed-{seed}"
        self._disk = stack.enter_context(mount_disk(self.directory / "shared"))
        self.output = self._disk / "sweep"
        self.store_directory = self.output / ".orbitsplit-leases"
        self._gate = VersionGate(self.directory / "gate")
        self._machines: list[Machine] = []
        self._timers: list[tuple[Callable[[], bool], Callable[[], None]]] = []
        self._full_disks: Counter[Path] = Counter()
        self._summaries: dict[str, tuple[int, bytes]] = {}  # the inode and content, as first seen
        self._damaged_names: set[str] = set()
        self._second_launchers: list[Job] = []
        self.defects: list[str] = []
        self.damages: list[str] = []
        self.counts: Counter[str] = Counter()
        self._deadline_s = time.monotonic() + campaign.timeout_s
        stack.callback(self._kill_commands)

    def run_sweep(self) -> None:
        shutil.copytree(self._campaign.directory / "study", self._disk / "study")
        if self._kind == "extension":
            shutil.copytree(self._campaign.directory / "short", self.output)
            (self.output / "jobs/seed-1/notes.txt").write_text("the user's own")
        self._add_first_machines()
        fault_count = self._random.randint(5, 9)
        for index in range(fault_count):
            self._wait_until(self._create_timeout(self._random.expovariate(1 / MEAN_FAULT_GAP_S)))
            if index == 1:  # Only the first faults may strike before any job has started.
                self._wait_until(self._gate.blocked_path.exists)
            self._gate.allow_versions((index + 2) * (VERSION_COUNT + 2) // fault_count)
            is_storage_fault = self._arguments.storage and self._random.random() < 0.5
            faults = STORAGE_FAULTS if is_storage_fault else self._arguments.faults
            self._inject_fault(self._random.choice(faults))
        self._gate.allow_versions()
        if self._kind == "exclusive_end":
            self._end_without_joining()
        else:
            self._wait_until(lambda: not self._timers and not self._list_live_machines())

    def check_sweep(self, expected: Results) -> None:
        self._compare_summaries()
        self.defects += list_sweep_defects(self.output, expected)
        path = {"report": "report.html", "extension": "jobs/seed-1/notes.txt"}.get(self._kind, "")
        if not (self.output / path).exists():
            self.defects.append(f"it lacks {path}")
        for entry in read_log_entries(self.store_directory):
            self.counts["expiry_count"] += entry.get("reason") == "lost"
            self.counts["claim_count"] += sum(map(bool, entry.get("job_names", ()))) * (
                entry["entry"] == "Claimed"
            )

    def _format_command(self, disk: Path, *options: str) -> list[str]:
        options += ("--report",) * (self._kind == "report")
        path = disk / "study/sweep.toml"
        return self._campaign.format_command(disk / "sweep", SETTINGS, options, "sweep", path)

    def _add_first_machines(self) -> None:
        for _ in range(self._random.randint(2, 3)):
            self._add_machine()

    def _add_machine(self) -> None:
        directory = self.directory / f"machine-{len(self._machines)}"
        machine = Machine(directory, self._stack.enter_context(mount_disk(directory / "disk")))
        machine.set_control("no-fencing", "" if self._arguments.without_fencing else None)
        if self._arguments.storage:
            machine.mount_point.mkdir()
            self._mount_shared_disk(machine, "rw")
            self._stack.callback(self._mount_shared_disk, machine, None)
        self._machines.append(machine)
        self._start_command(machine)

    def _mount_shared_disk(self, machine: Machine, mode: str | None) -> None:
        """A process keeps the files that it has open, as on a file server that it still reaches."""
        subprocess.run(["umount", "--lazy", "--quiet", machine.mount_point], check=False)
        if mode:
            command = ["mount", "--bind", "-o", mode, str(self._disk), str(machine.mount_point)]
            subprocess.run(command, check=False, capture_output=True)  # A writer can prevent "ro".
        machine.is_mounted = mode == "rw"

    def _start_command(self, machine: Machine) -> None:
        if not machine.is_mounted:  # It would not find its study.
            self._timers.append((lambda: machine.is_mounted, partial(self._start_command, machine)))
        elif machine.job is None:
            program = [sys.executable, str(MACHINE_SCRIPT), str(machine.control_directory)]
            if self._random.random() < 0.3:  # It then has room for only some of the jobs.
                core = self._random.choice(sorted(os.sched_getaffinity(0)))
                program = ["taskset", "-c", str(core), *program]
            command = [*program, *self._list_arguments(machine)]
            environment = self._gate.environment | {"TMPDIR": str(machine.disk)}
            machine.job = Job(machine.control_directory, command, 0, environment)
            machine.is_paused = False

    def _list_arguments(self, machine: Machine) -> list[str]:
        """Return those of `faulty_machine.py` after the control directory."""
        disk = machine.mount_point if self._arguments.storage else self._disk
        return [str(disk / "sweep"), *self._format_command(disk, "--join")[3:]]

    def _list_live_machines(self) -> list[Machine]:
        return [machine for machine in self._machines if machine.job]

    def _list_live_workers(self) -> list[Machine]:
        return self._list_live_machines()

    def _inject_fault(self, fault: str) -> None:
        machine = self._random.choice(self._list_live_machines() or self._machines)
        is_over = self._create_timeout(LEASE_TIMEOUT_S * self._random.uniform(0.5, 2.5))
        trap = f"{self._random.randint(1, 3)} {self._random.choice(TRAP_TEXTS)}"
        self.counts[fault] += not fault.startswith("trapped")
        match fault:
            case "kill" | "terminate":
                machine.signal_processes(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                machine.signal_processes(signal.SIGCONT)
            case "pause" | "long_pause":
                self._pause_machine(machine, is_long=fault == "long_pause")
            case "partition":
                machine.set_control("partition", self._random.choice(("error", "block")))
                self._timers.append((is_over, partial(machine.set_control, "partition", None)))
            case "lost_replies":
                machine.set_control("lost-replies", "")
                self._timers.append((is_over, partial(machine.set_control, "lost-replies", None)))
            case "full_local_disk" | "full_shared_disk":
                disk = machine.disk if fault == "full_local_disk" else self._disk
                self._full_disks[disk] += 1
                self._timers.append((is_over, partial(self._free_disk, disk)))
            case "unmount" | "read_only" if machine.is_mounted and self._has_joined(machine):
                self._mount_shared_disk(machine, "ro" if fault == "read_only" else None)
                self._timers.append((is_over, partial(self._mount_shared_disk, machine, "rw")))
            case "damage":
                self._damage_job()
            case "second_launcher" if self._has_joined(machine):
                self._start_second_launcher()
            case "add":
                self._add_machine()
            case "trapped_kill" | "trapped_pause":
                machine.set_control("trap", f"SIG{'KILL' if 'kill' in fault else 'STOP'} {trap}")

    def _has_joined(self, machine: Machine) -> bool:
        """Before that, a command cannot tell an absent mount from a wrong path."""
        pids = (entry.get("pid") for entry in read_log_entries(self.store_directory))
        return bool(machine.job and machine.job.process.pid in pids)

    def _damage_job(self) -> None:
        """A job that is damaged on every machine fails, so each is damaged once at most."""
        paths = (
            machine.disk.glob("orbitsplit-jobs-*/jobs/*/run.json") for machine in self._machines
        )
        with contextlib.suppress(FileNotFoundError):
            directories = [path.parent for path in itertools.chain.from_iterable(paths)]
            if candidates := [path for path in directories if path.name not in self._damaged_names]:
                self._damaged_names.add((directory := self._random.choice(candidates)).name)
                self.damages.append(damage_file(self._random, directory))

    def _start_second_launcher(self) -> None:
        """It is refused while a joined command is live. Otherwise it works, and they are refused."""
        name = f"second-{len(self._second_launchers)}"
        command = self._format_command(self._disk)
        if self._random.random() < 0.5 and (directory := self.output / "jobs/seed-1").exists():
            settings = (*SETTINGS, f"stop.max_versions={VERSION_COUNT}")
            path = self._disk / "study/seed-1.toml"
            with contextlib.suppress(OSError):  # The disk is full.
                path.write_text(
                    (self._disk / "study/sweep.toml").read_text().partition("[grid]")[0]
                )
            command = self._campaign.format_command(directory, settings, ["--resume"], "run", path)
        job = Job(self.directory / name, command, 0)
        self._second_launchers.append(job)
        self._timers.append((lambda: job.process.poll() is not None, lambda: None))

    def _pause_machine(self, machine: Machine, is_long: bool) -> None:
        """A long pause lasts until the others have finished all jobs, if there are others."""
        machine.signal_processes(signal.SIGSTOP)
        is_over = self._create_timeout(LEASE_TIMEOUT_S * self._random.uniform(1.2, 2.5))

        def can_continue() -> bool:
            has_others = any(not other.is_paused for other in self._list_live_workers())
            return is_over() and not (is_long and has_others and len(self._summaries) < JOB_COUNT)

        self._timers.append((can_continue, partial(machine.signal_processes, signal.SIGCONT)))

    def _free_disk(self, disk: Path) -> None:
        self._full_disks -= Counter([disk])
        (disk / "filler").unlink(missing_ok=True)

    def _end_without_joining(self) -> None:
        for machine in self._machines:
            machine.signal_processes(self._random.choice((signal.SIGKILL, signal.SIGTERM)))
            machine.signal_processes(signal.SIGCONT)
        self._wait_until(lambda: not self._timers and not self._list_live_machines(), False)
        job = Job(
            self.directory / "exclusive", self._format_command(self._disk), self._campaign.timeout_s
        )
        if (exit_status := job.wait_for_exit()) != 0:
            self.defects.append(f"exit status {exit_status} without --join\n{job.read_log_tail()}")

    def _create_timeout(self, duration_s: float) -> Callable[[], bool]:
        end_s = time.monotonic() + duration_s
        return lambda: time.monotonic() >= end_s

    def _wait_until(self, condition: Callable[[], bool], restarts_commands: bool = True) -> None:
        while not (condition() or self.defects):
            if time.monotonic() > self._deadline_s:
                self.defects.append("timeout")
            time.sleep(TICK_S)
            for disk in self._full_disks:
                fill_disk(disk)
            for timer in [timer for timer in self._timers if timer[0]()]:
                self._timers.remove(timer)
                if restarts_commands or getattr(timer[1], "func", None) != self._start_command:
                    timer[1]()
            for machine in self._list_live_machines():
                self._watch_machine(machine, restarts_commands)
            self._compare_summaries()

    def _watch_machine(self, machine: Machine, restarts_commands: bool) -> None:
        assert machine.job
        if (exit_status := machine.job.process.poll()) is None:
            if machine.has_stopped_itself():
                self.counts["trapped_pause"] += 1
                self._pause_machine(machine, is_long=self._random.random() < 0.5)
            return
        job, machine.job = machine.job, None
        self.counts[f"exit_{exit_status}"] += 1
        is_refused = bool(self._second_launchers) and "in use by" in job.read_log_tail()
        if exit_status not in (0, *RETRYABLE_STATUSES) and not (exit_status == 2 and is_refused):
            self.defects.append(f"{job.name} exited with {exit_status}\n{job.read_log_tail()}")
        is_needed = not self._list_live_machines()  # A late command may have begun a replacement.
        if exit_status and restarts_commands and (is_needed or self._random.random() < 0.6):
            is_due = self._create_timeout(self._random.uniform(0, LEASE_TIMEOUT_S))
            self._timers.append((is_due, partial(self._start_command, machine)))

    def _read_summary(self, name: str) -> tuple[int, bytes] | None:
        path = self.output / "jobs" / name / "summary.json"
        with contextlib.suppress(FileNotFoundError), path.open("rb") as stream:
            return os.fstat(stream.fileno()).st_ino, stream.read()
        return None

    def _compare_summaries(self) -> None:
        for name in (f"seed-{index + 1}" for index in range(JOB_COUNT)):
            summary = self._read_summary(name)
            if self._arguments.storage:  # Each machine's paths to the study relabel a complete job.
                if summary is None and any(self.output.glob(f"installing.{name}.*")):
                    continue
                summary = summary or self._read_summary(name)  # That replacement may have ended.
                summary = summary and (0, summary[1])
            if summary and json.loads(summary[1]).get("version_count") == VERSION_COUNT:
                self._summaries.setdefault(name, summary)
            if self._summaries.get(name, summary) != summary:
                self.defects.append(f"the result of {name} was {'replaced' if summary else 'lost'}")

    def _kill_commands(self) -> None:
        for machine in self._list_live_machines():
            machine.signal_processes(signal.SIGKILL)
            assert machine.job
            machine.job.process.wait()
        for job in self._second_launchers:
            job.kill()
        if self.defects and self.output.exists():
            shutil.copytree(self.output, self.directory / "output", symlinks=True)


def run_schedule(
    schedule_type: type[Schedule],
    campaign: Campaign,
    arguments: argparse.Namespace,
    expected: Results,
    seed: int,
) -> Counter[str]:
    started_s = time.monotonic()
    with contextlib.ExitStack() as stack:
        schedule = schedule_type(campaign, arguments, seed, stack)
        schedule.run_sweep()
        if not schedule.defects:
            schedule.check_sweep(expected)
    message = f"seed {seed}: {'; '.join(schedule.defects)}; damaged: {schedule.damages}"
    if campaign.expect(not schedule.defects, message):
        shutil.rmtree(schedule.directory)
    print_result(seed=seed, wall_time_s=time.monotonic() - started_s, **+schedule.counts)
    return schedule.counts + Counter(passed_count=not schedule.defects)


def main(description: str | None = __doc__, schedule_type: type[Schedule] = Schedule) -> None:
    is_joined = schedule_type is Schedule
    parser = create_parser(description, TINY_SCENARIO_PATH)
    parser.set_defaults(processes=1, timeout_s=300, storage=False)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    if is_joined:
        parser.add_argument("--storage", action="store_true", help="Add the faults of storage.")
    parser.add_argument("--without-fencing", action="store_true", help="The campaign must fail.")
    arguments = parser.parse_args()
    if NAMESPACE_VARIABLE not in os.environ:
        command = ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv]
        os.execvpe("unshare", command, os.environ | {NAMESPACE_VARIABLE: "1"})
    with open_campaign(arguments) as campaign:
        expected = run_undisturbed_sweeps(
            campaign, arguments.scenario, arguments.storage or not is_joined
        )
        counts = campaign.map_jobs(
            partial(run_schedule, schedule_type, campaign, arguments, expected),
            range(arguments.first_seed, arguments.first_seed + arguments.seeds),
        )
        print_result(schedule_count=len(counts), **sum(counts, Counter[str]()))


if __name__ == "__main__":
    main()
