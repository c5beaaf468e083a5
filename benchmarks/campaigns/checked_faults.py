"""Runs jobs and a sweep with new seeds under faults, and judges each with both checkers.

`orbitsplit verify` and the independent checker in `checker/` must accept every run. The `periodic`
case runs `--scenario`; fault_scenarios.py generates the others' scenarios from the seed.
"""

import itertools
import random
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from fault_scenarios import generate_scenario
from harness import (
    POOL_ROLES,
    PROGRAM,
    REPOSITORY_DIRECTORY,
    SCENARIO_DIRECTORY,
    Campaign,
    Job,
    JobFailureError,
    Status,
    create_parser,
    export_history,
    open_campaign,
    print_result,
    request_cold_start,
)

from orbitsplit.records.run import Run

CHECKER_COMMANDS = {
    "verify": (*PROGRAM, "verify"),
    "checker": (sys.executable, REPOSITORY_DIRECTORY / "checker" / "check_promises.py", "--run"),
}
STOP_DURATION_S = 3
REPAIR_VERSION_COUNT = 4  # between satellite losses, so that each pair is within the promises
POOL_VERSION_COUNT = 10
POOL_SIGNAL_INTERVAL_VERSIONS = 0.15  # the mean
# Without these, a sweep has no standing hosts, and few rounds get their gradients in one exchange.
QUIET_OPTIONS = (
    "--set=faults=[]",
    "--set=links.loss_fraction=0",
    "--set=links.duplicate_fraction=0",
    "--set=links.impairments=[]",
    "--set=mobility.mobile_fraction=0.03",
)


class Case:
    """The directory, random choices and current launcher of one case."""

    def __init__(self, campaign: Campaign, name: str, seed: int) -> None:
        self.seed, self.generator = seed, random.Random(seed)
        self.directory = campaign.directory / f"{name}-{seed}"
        self.directory.mkdir()
        self.output = self.directory / "run"
        self.scenario_path: Path | None = None
        self.subcommand = "run"
        self.jobs: list[Job] = []
        self.counts: Counter[str] = Counter()
        self._campaign = campaign

    @property
    def job(self) -> Job:
        return self.jobs[-1]

    def write_scenario(self, text: str) -> None:
        self.scenario_path = self.directory / "input.toml"
        self.scenario_path.write_text(text)

    def start_job(self, *options: str) -> None:
        command = self._campaign.format_command(
            self.output, (), options, self.subcommand, self.scenario_path
        )
        self.jobs.append(Job(self.output, command, self._campaign.timeout_s))

    def wait_for_version(self, version: int) -> Status:
        """Return the live status at a random moment of the round after `version`."""
        job = self.job
        if not (
            job.wait_for_own_status(version)
            and job.wait_for_progress(version + self.generator.random())
        ):
            raise JobFailureError(f"the job ended or timed out before version {version}")
        return job.run.status

    def wait_for_success(self) -> None:
        if (exit_status := self.job.wait_for_exit()) != 0:
            raise JobFailureError(f"exit status {exit_status}\n{self.job.read_log_tail()}")

    def choose_nodes(self, status: Status, satellite_count: int = 2) -> list[str]:
        """Return the aggregator, another replica, three relays and a sensor host."""
        names = list_node_names(status)
        others = [name for name in status["replicas"] if name != status["aggregator"]]
        satellites = [status["aggregator"], self.generator.choice(others)][:satellite_count]
        return [
            *filter(None, satellites),
            *self.generator.sample([name for name in names if name.startswith("relay")], 3),
            self.generator.choice([name for name in names if name.startswith("sensor")]),
        ]

    def signal_nodes(self, status: Status, names: Sequence[str], number: signal.Signals) -> None:
        """Signal the processes of `names`. Except for SIGCONT, at least one must be running."""
        if not self.job.signal_nodes(status, names, number) and number != signal.SIGCONT:
            raise JobFailureError(f"{number.name} found no process of {names}")

    def kill_process(self, status: Status, role: str) -> None:
        if not self.job.signal_process(status[f"{role}_pid"], signal.SIGKILL):
            raise JobFailureError(f"SIGKILL found no {role}")

    def kill_launcher(self) -> None:
        if not self.job.kill():
            raise JobFailureError("the job had ended before the SIGKILL of its launcher")


def list_node_names(status: Status) -> list[str]:
    return [name for entry in status["processes"] for name in entry["nodes"]]


def run_scheduled_faults(case: Case, relay_count: int) -> list[Path]:
    case.write_scenario(generate_scenario(case.seed, relay_count, 19, True))
    case.start_job()
    case.wait_for_success()
    return [case.output]


def run_periodic_kills(case: Case) -> list[Path]:
    """SIGKILL the aggregator, a relay and a sensor host every four versions."""
    case.start_job(f"--set=seed={case.seed}")
    job, version = case.job, 3
    case.wait_for_version(version)
    while job.wait_for_own_status(version):
        status = job.run.status
        names = case.choose_nodes(status, 1)
        job.signal_nodes(status, [*names[:-4], *names[-2:]], signal.SIGKILL)
        version = status["version"] + REPAIR_VERSION_COUNT
    case.wait_for_success()
    return [case.output]


def run_signals(case: Case) -> list[Path]:
    """SIGKILL, a short SIGSTOP, a SIGSTOP beyond the hang timeout, and the evaluator's death."""
    case.write_scenario(generate_scenario(case.seed, 60, 15, False))
    case.start_job()
    status = case.wait_for_version(1)
    case.signal_nodes(status, case.choose_nodes(status), signal.SIGKILL)
    status = case.wait_for_version(4)
    names = case.choose_nodes(status)
    case.signal_nodes(status, names, signal.SIGSTOP)
    time.sleep(STOP_DURATION_S)
    case.signal_nodes(status, names, signal.SIGCONT)
    case.kill_process(status, "evaluator")
    status = case.wait_for_version(status["version"] + 2)
    case.signal_nodes(status, case.choose_nodes(status), signal.SIGSTOP)
    status = case.wait_for_version(status["version"] + REPAIR_VERSION_COUNT)
    case.signal_nodes(status, case.choose_nodes(status), signal.SIGKILL)
    case.wait_for_success()
    return [case.output]


def run_disk_faults(case: Case) -> list[Path]:
    """Delete, roll back and corrupt disks, with and without SIGKILL of their nodes."""
    case.write_scenario(generate_scenario(case.seed, 60, 17, False))
    case.start_job()
    status, snapshots = case.wait_for_version(1), case.directory / "old"
    case.signal_nodes(status, list_node_names(status), signal.SIGSTOP)
    for path in case.output.glob("nodes/*/node.store"):
        copy = snapshots / path.parent.name
        shutil.copytree(path.parent, copy)
    case.signal_nodes(status, list_node_names(status), signal.SIGCONT)
    for action in case.generator.sample(["delete", "roll back", "corrupt"], 3):
        status = case.wait_for_version(status["version"] + REPAIR_VERSION_COUNT)
        names = case.choose_nodes(status)[:-1]
        case.signal_nodes(status, names, signal.SIGSTOP)
        for name in names:
            disk = case.output / "nodes" / name
            if action == "corrupt":
                for path in disk.iterdir():
                    with path.open("r+b") as file:
                        file.write(case.generator.randbytes(path.stat().st_size))
                continue
            shutil.rmtree(disk, ignore_errors=True)
            if action == "roll back" and (snapshots / name).exists():
                shutil.copytree(snapshots / name, disk)
        case.signal_nodes(status, names, case.generator.choice([signal.SIGKILL, signal.SIGCONT]))
    case.wait_for_success()
    return [case.output]


def require_recoverable_versions(case: Case) -> None:
    """P3 during a job: the satellites' disks alone hold every version that the reader saved."""
    copy, output = case.directory / "disks", case.directory / "recovered"
    shutil.copytree(case.output / "nodes", copy / "nodes", ignore=shutil.ignore_patterns("relay-*"))
    for name in ("scenario.toml", "run.json"):
        shutil.copy(case.output / name, copy)
    subprocess.run([*PROGRAM, "recover", copy, "--output", output], capture_output=True)
    found = {path.name: path.read_bytes() for path in output.rglob("*.safetensors")}
    for path in case.output.glob("versions/*.safetensors"):
        if found.get(path.name) != path.read_bytes():
            raise JobFailureError(f"{path.name} is not recovered after the loss of two satellites")


def run_resumes(case: Case) -> list[Path]:
    """Kill the launcher twice, the second time with two disks lost, and then the coordinator."""
    case.write_scenario(generate_scenario(case.seed, 200, 11, False))
    case.start_job()
    status = case.wait_for_version(2)
    case.kill_launcher()
    case.start_job("--resume")
    status = case.wait_for_version(status["version"] + 3)
    case.kill_launcher()
    for name in case.choose_nodes(status)[:-1]:
        shutil.rmtree(case.output / "nodes" / name)
    require_recoverable_versions(case)
    case.start_job("--resume")
    case.kill_process(case.wait_for_version(status["version"] + 3), "coordinator")
    case.wait_for_success()
    return [case.output]


def run_sweep_with_kills(case: Case) -> list[Path]:
    """Kill nodes, a coordinator and the launcher; each job must still have its seed's digest."""
    seeds, case.subcommand = [case.seed, case.seed + 10**6], "sweep"
    text = generate_scenario(case.seed, 60, 6, True).partition("\n")[2]
    case.write_scenario(f"{text}grid.seed = {seeds}\n")
    directories = [case.output / "jobs" / f"seed-{seed}" for seed in seeds]
    case.start_job("--processes=40")
    case.job.watch_run(directories[0])
    status = case.wait_for_version(1)
    case.signal_nodes(status, case.choose_nodes(status, 1)[:2], signal.SIGKILL)
    case.job.watch_run(directories[1])
    case.kill_process(case.wait_for_version(1), "coordinator")
    case.wait_for_version(3)
    case.kill_launcher()
    case.start_job("--processes=40")
    case.wait_for_success()
    case.output = case.directory / "reference"
    case.start_job("--processes=3")
    case.wait_for_success()
    for directory in directories:
        actual, expected = (
            Run(directory).summary,
            Run(case.output / "jobs" / directory.name).summary,
        )
        if actual["unplanned_faults"] or actual["final_digest"] != expected["final_digest"]:
            raise JobFailureError(f"{directory.name} differs from the sweep without kills")
    return directories


def signal_pool(case: Case, role: str) -> None:
    """SIGKILL, stop briefly, or stop until the hang timeout, some of the processes with `role`."""
    job, generator = case.job, case.generator
    pids = job.list_pool_pids(job.run.status, role)
    pids = generator.sample(pids, generator.randint(min(len(pids), 1), len(pids)))
    action = generator.choices(["kill", "pause", "hang"], [6, 3, 1])[0]
    number = signal.SIGKILL if action == "kill" else signal.SIGSTOP
    pids = [pid for pid in pids if job.signal_process(pid, number)]
    case.counts[f"{action}_{role}"] += len(pids)
    if action == "pause":
        time.sleep(generator.random())
        for pid in pids:
            job.signal_process(pid, signal.SIGCONT)


def run_pool_signals(case: Case) -> list[Path]:
    """Signal the pool throughout a job, and resume it twice from frequent checkpoints."""
    case.write_scenario(generate_scenario(case.seed, 60, POOL_VERSION_COUNT, True))
    options = ("--set=runtime.checkpoint_interval_s=1", "--set=runtime.hang_timeout_s=4")
    case.start_job(*options)
    progress, roles, resume_versions = 0.0, itertools.cycle(POOL_ROLES), [7, 3]
    while progress < POOL_VERSION_COUNT and case.job.wait_for_own_status():
        case.job.wait_for_progress(progress)
        signal_pool(case, next(roles))
        if resume_versions and progress > resume_versions[-1]:
            resume_versions.pop()
            case.kill_launcher()
            case.start_job(*options, "--resume")
        progress += case.generator.uniform(0, 2 * POOL_SIGNAL_INTERVAL_VERSIONS)
    case.wait_for_success()
    if missed := [role for role in POOL_ROLES if not case.counts[f"kill_{role}"]]:
        raise JobFailureError(f"SIGKILL found no {missed}")
    directory, case.output = case.output, case.directory / "reference"
    case.start_job("--processes=1")
    case.wait_for_success()
    if export_history(directory) != export_history(case.output):
        raise JobFailureError("the history differs from that of one undisturbed process")
    return [directory]


def run_cold_sweep(case: Case) -> list[Path]:
    """Kill a sweep on standing hosts twice, and continue its jobs from their disks and logs."""
    seeds, case.subcommand = [case.seed + index * 10**6 for index in range(3)], "sweep"
    text = generate_scenario(case.seed, 30, 12, False).partition("\n")[2]
    case.write_scenario(f"{text}grid.seed = {seeds}\n")
    directories = [case.output / "jobs" / f"seed-{seed}" for seed in seeds]
    seen_manifests = []
    for version in (2, 7):
        case.start_job(*QUIET_OPTIONS)
        case.job.watch_run(directories[0])
        case.wait_for_version(version)
        case.kill_launcher()
        for run in map(Run, directories):
            if not run.summary and run.get_version_path(1).exists():
                seen_manifests.append((run.path, run.manifests))
                request_cold_start(run.path)
    case.start_job(*QUIET_OPTIONS)
    case.wait_for_success()
    for directory, manifests in seen_manifests:
        run = Run(directory)
        if run.manifests[: len(manifests)] != manifests or not run.summary["cold_start_count"]:
            raise JobFailureError(f"{directory.name} changed a version, or made no cold start")
    return directories


CASES = {
    "scheduled-full": partial(run_scheduled_faults, relay_count=200),
    "sweep": run_sweep_with_kills,
    "signals": run_signals,
    "disks": run_disk_faults,
    "resumes-full": run_resumes,
    "scheduled": partial(run_scheduled_faults, relay_count=70),
    "periodic": run_periodic_kills,
    "pool": run_pool_signals,
    "cold-sweep": run_cold_sweep,
}


def run_case(campaign: Campaign, campaign_seed: int, name: str) -> None:
    """Print the result of one case. Only a failed case's directory is kept."""
    case, failures = Case(campaign, name, 10 * campaign_seed + list(CASES).index(name)), []
    try:
        directories = CASES[name](case)
    except JobFailureError as error:
        failures.append(str(error))
        directories = [path.parent for path in case.output.rglob("summary.json")]
    finally:
        for job in case.jobs:
            job.kill()
    for directory in directories:
        for label, command in CHECKER_COMMANDS.items():
            process = subprocess.run([*command, directory], capture_output=True, text=True)
            if process.returncode:
                failures.append(f"{label} rejects {directory}\n{process.stdout}{process.stderr}")
    counts = {
        key: sum(len(Run(directory).summary.get(key, ())) for directory in directories)
        for key in ("faults", "unfired_faults", "unplanned_faults")
    }
    print_result(case=name, seed=case.seed, **counts, **case.counts, failure_count=len(failures))
    for message in failures:
        campaign.expect(False, f"{case.directory}: {message}")
    if not failures:
        shutil.rmtree(case.directory)


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "checker.toml")
    parser.add_argument("--seed", type=int, required=True, help="case i gets seed 10 * SEED + i")
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.set_defaults(parallel=6, timeout_s=900)
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        campaign.map_jobs(partial(run_case, campaign, arguments.seed), arguments.case or CASES)


if __name__ == "__main__":
    main()
