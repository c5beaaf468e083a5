"""Signals the processes of a sweep on standing hosts, and compares it with an undisturbed sweep.

Each signal is a SIGKILL, a short SIGSTOP or a SIGSTOP beyond the hang timeout, of a standing host,
the hosts' parent, a coordinator, an evaluator, the fork server, the launcher, or a process of the
pool. No job may fail, each must have the undisturbed job's history, and no process or temporary
file may remain. Sweeps with an odd seed save checkpoints.
"""

import contextlib
import glob
import random
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import psutil
from harness import (
    POOL_ROLES,
    TINY_SCENARIO_PATH,
    Campaign,
    Job,
    create_parser,
    export_history,
    is_alive,
    open_campaign,
    print_result,
)

from orbitsplit.records.run import Run

ROLES = ("host", "parent", "coordinator", "evaluator", "server", "launcher", *POOL_ROLES)
ACTIONS = ("kill", "kill", "pause", "hang")
SIGNAL_COUNT = 4  # of each sweep; a job fails at its fifth interruption without progress
HANG_TIMEOUT_S = 4
PAUSE_DURATION_S = 1
MAX_START_UP_DELAY_S = 0.3
MAX_SWEEP_COUNT = 12  # of each seed, until all of its signals have arrived


class Sweep:
    """One output directory, its private temporary directory, and its current launcher."""

    def __init__(self, campaign: Campaign, path: Path, name: str, options: list[str]) -> None:
        self.directory = campaign.directory / name
        self.temporary_directory = campaign.directory / f"{name}-tmp"
        self.temporary_directory.mkdir()
        command = campaign.format_command(self.directory, (), options, "sweep", path)
        self._command = ["env", f"TMPDIR={self.temporary_directory}", *command]
        self._timeout_s = campaign.timeout_s
        self.start_launcher()

    def start_launcher(self) -> None:
        self.launcher = Job(self.directory, self._command, self._timeout_s)

    def list_runs(self) -> list[Run]:
        return [Run(path) for path in sorted(self.directory.glob("jobs/*"))]

    def count_versions(self) -> int:
        # Unlike `Path.glob`, this tolerates a directory that a restart deletes meanwhile.
        return len(glob.glob("jobs/*/versions/*.safetensors", root_dir=self.directory))

    def list_failure_reasons(self) -> list[str]:
        summaries = [run.summary or {} for run in self.list_runs()]
        return [summary["reason"] for summary in summaries if summary.get("status") == "failed"]

    def list_victims(self, role: str) -> list[int]:
        """Return the pids with `role`, among those that serve a running job."""
        pids = []
        for run in self.list_runs():
            status = run.status or {}
            coordinator = self.launcher.find_process(status.get("coordinator_pid"))
            if not coordinator or status["state"] != "running" or not status["processes"]:
                continue
            if role in POOL_ROLES:
                pids += self.launcher.list_pool_pids(status, role)
                continue
            with contextlib.suppress(psutil.NoSuchProcess):
                host_pids = [entry["pid"] for entry in status["processes"]]
                pids += {
                    "host": host_pids,
                    "parent": [psutil.Process(host_pids[0]).ppid()],
                    "coordinator": [coordinator.pid],
                    "evaluator": [status["evaluator_pid"]],
                    "server": [coordinator.ppid()],
                    "launcher": [self.launcher.process.pid],
                }[role]
        return pids

    def signal_victim(self, pid: int, action: str) -> bool:
        """Return whether the process was running."""
        launcher = self.launcher
        if pid != launcher.process.pid:
            number = signal.SIGKILL if action == "kill" else signal.SIGSTOP
            has_landed = launcher.signal_process(pid, number) is not None
            if action == "pause":
                time.sleep(PAUSE_DURATION_S)
                launcher.signal_process(pid, signal.SIGCONT)
            return has_landed
        if action == "kill":
            return launcher.kill()
        launcher.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S if action == "pause" else 2 * HANG_TIMEOUT_S)
        launcher.process.send_signal(signal.SIGCONT)
        return launcher.is_running()

    def list_survivors(self) -> list[psutil.Process]:
        return [
            process
            for process in psutil.process_iter(["environ"])
            if (process.info["environ"] or {}).get("TMPDIR") == str(self.temporary_directory)
            and is_alive(process)
        ]

    def read_histories(self) -> dict[str, bytes]:
        return {run.path.name: export_history(run.path) for run in self.list_runs()}


@contextlib.contextmanager
def start_sweep(campaign: Campaign, path: Path, name: str, options: list[str]) -> Iterator[Sweep]:
    """Yield a running sweep. Its directory is deleted afterwards, unless it has a failure."""
    sweep, failure_count = Sweep(campaign, path, name, options), campaign.failure_count
    try:
        yield sweep
    finally:
        sweep.launcher.kill()
    if campaign.failure_count == failure_count:
        shutil.rmtree(sweep.directory)


def send_signal(sweep: Sweep, role: str, action: str, generator: random.Random) -> bool:
    """Signal a process with `role`, half of the time while another job starts."""
    launcher, run_count = sweep.launcher, len(sweep.list_runs())
    if generator.random() < 0.5:
        version_count = sweep.count_versions()
        launcher.wait_until(
            lambda: len(sweep.list_runs()) > run_count or sweep.count_versions() > version_count + 4
        )
        time.sleep(generator.uniform(0, MAX_START_UP_DELAY_S))
    while launcher.wait_until(partial(sweep.list_victims, role)):
        pids = sweep.list_victims(role)
        if pids and sweep.signal_victim(generator.choice(pids), action):
            return True
    return False


def check_result(campaign: Campaign, sweep: Sweep, histories: dict[str, bytes]) -> None:
    launcher = sweep.launcher
    if campaign.expect_success(launcher):
        actual = sweep.read_histories()
        names = [name for name, history in histories.items() if actual.get(name) != history]
        campaign.expect(not names, f"the histories of {names} differ", launcher)
    remains = [*sweep.list_survivors(), *sweep.temporary_directory.iterdir()]
    campaign.expect(not remains, f"the sweep left {remains}", launcher)


def run_sweep(
    campaign: Campaign,
    path: Path,
    histories: dict[str, bytes],
    version_count: int,
    roles: list[str],
    seed: int,
) -> Counter[str]:
    generator, counts = random.Random(seed), Counter[str]()
    options = ["--set=runtime.checkpoint_interval_s=0.5"] if seed % 2 else []
    triggers = sorted(generator.uniform(0, version_count - 1) for _ in range(SIGNAL_COUNT))
    signals = (
        (trigger, roles[index % len(roles)], generator.choice(ACTIONS))
        for index, trigger in enumerate(triggers, seed * SIGNAL_COUNT)
    )
    pending = next(signals)
    # Jobs go on while their launcher or server is stopped, so a sweep can end before its last
    # signal. Another sweep then takes the remaining ones.
    for attempt in range(MAX_SWEEP_COUNT):
        with start_sweep(campaign, path, f"sweep-{seed}-{attempt}", options) as sweep:
            while pending:
                trigger, role, action = pending
                sweep.launcher.wait_until(lambda trigger=trigger: sweep.count_versions() >= trigger)
                if not send_signal(sweep, role, action, generator):
                    break
                counts[f"{action}_{role}"] += 1
                pending = next(signals, None)
                if (role, action) == ("launcher", "kill"):
                    reasons = sweep.list_failure_reasons()
                    campaign.expect(not reasons, f"jobs failed: {reasons}", sweep.launcher)
                    sweep.start_launcher()
            check_result(campaign, sweep, histories)
        if not pending:
            break
    campaign.expect(not pending, f"seed {seed}: only {counts} landed")
    print_result(seed=seed, sweep_count=attempt + 1, **counts)
    return counts


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--sweeps", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=8, help="of each sweep")
    parser.add_argument("--versions", type=int, default=10, help="of each job")
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    arguments = parser.parse_args()
    arguments.set += [
        "stop.target_macro_recall=0",
        f"stop.max_versions={arguments.versions}",
        f"runtime.hang_timeout_s={HANG_TIMEOUT_S}",
    ]
    with open_campaign(arguments) as campaign:
        path = campaign.directory / "sweep.toml"
        job_seeds = [arguments.first_seed + index for index in range(arguments.jobs)]
        path.write_text(f"base = '{arguments.scenario.resolve()}'\ngrid.seed = {job_seeds}\n")
        with start_sweep(campaign, path, "undisturbed", ["--processes=1"]) as reference:
            if not campaign.expect_success(reference.launcher):
                return
            histories, version_count = reference.read_histories(), reference.count_versions()
        run_seed = partial(run_sweep, campaign, path, histories, version_count, arguments.roles)
        last_seed = arguments.first_seed + arguments.sweeps
        counts = sum(campaign.map_jobs(run_seed, range(arguments.first_seed, last_seed)), Counter())
        print_result(signal_count=counts.total(), failure_count=campaign.failure_count)


if __name__ == "__main__":
    main()
