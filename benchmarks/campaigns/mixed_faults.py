"""Combines each kind of real fault with each workload of workloads.py, under `ulimit -n 1024`.

| Case | Faults | The result must |
|---|---|---|
| `exact` | Signals that may change no result, an extension, and resumes with other `--processes` | equal that of one undisturbed process |
| `fork` | The same signals, in a fork with another learning rate | the same, and its source must not change |
| `sweep` | SIGKILL and SIGSTOP of every role of a sweep on standing hosts | the same, for each job |
| `full` | The file system fills during a run or a sweep, which is then resumed | the same |
| `crashes` | Those of kills.py; then SIGKILL of the launcher, two lost disks and a cold start | keep every version |

`verify` and the independent checker judge every job, and no process or temporary file may remain.
Each version and acknowledgement that a run's clients had received at a kill must be in its final
history. The jobs run in a user namespace, because root is exempt from the limit on descriptors in transit.
"""

import itertools
import json
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path

import psutil
import safetensors.numpy
from checked_faults import CHECKER_COMMANDS, Case, require_recoverable_versions
from harness import (
    POOL_ROLES,
    TINY_SCENARIO_PATH,
    Campaign,
    Job,
    JobFailureError,
    create_parser,
    export_history,
    is_alive,
    open_campaign,
    print_result,
    request_cold_start,
)
from kills import Injector
from workloads import LINK_PROFILES, WORKLOADS, format_settings, generate_settings

from orbitsplit.records.run import Run

LIMITED_COMMAND = ("unshare", "--map-root-user", "prlimit", "--nofile=1024")
HOST_ROLES = ("satellite", "relay", "sensor")
INTERRUPTED_STATUS = 130
SIGNAL_COUNT = 14  # of a job or sweep, at most
MAX_RESTART_COUNT = 4  # A job fails at its fifth interruption without progress.
FULL_DISK_SCRIPT = """
mount_point=$1 trigger=$2 free_kib=$3 copy=$4; shift 4
mount -t tmpfs -o size=16g tmpfs "$mount_point" || exit 99
(
    until [ -e "$mount_point/$trigger" ]; do sleep 0.01; done
    until mount -o remount,size=$(($(df --output=used "$mount_point" | tail -1) + free_kib))k \
        "$mount_point" 2>/dev/null; do sleep 0.01; done
) &
"$@"; exit_status=$?
cp -a "$mount_point/run" "$copy"; exit $exit_status
"""


class MixedCase(Case):
    """A case on one workload. A sweep has three seeds, and a run has the first of them."""

    def __init__(self, campaign: Campaign, name: str, seed: int, workload: str, links: str) -> None:
        super().__init__(campaign, f"{name}-{workload}-{links}", seed)
        self.workload = workload
        self.settings = generate_settings(seed, workload, links)
        self.version_count = self.settings["stop"]["max_versions"]
        self.temporary_directory = self.directory / "tmp"
        self.temporary_directory.mkdir()
        self.seeds = [seed]
        self.is_fork = False
        self.received_rows: set[tuple] = set()
        self.write_scenario(format_settings(self.settings | {"seed": seed}))

    def convert_to_sweep(self) -> None:
        self.subcommand, self.seeds = "sweep", [self.seed + index * 10**6 for index in range(3)]
        self.write_scenario(format_settings(self.settings | {"grid": {"seed": self.seeds}}))

    def list_run_directories(self, output: Path | None = None) -> list[Path]:
        output = output or self.output
        if self.subcommand == "run":
            return [output]
        return [output / "jobs" / f"seed-{seed}" for seed in self.seeds]

    def format_command(self, output: Path, options: Sequence[str] = ()) -> list[str]:
        command = self._campaign.format_command(
            output, (), options, self.subcommand, self.scenario_path
        )
        return ["env", f"TMPDIR={self.temporary_directory}", *LIMITED_COMMAND, *command]

    def start_job(self, *options: str) -> None:
        self.start_command(self.format_command(self.output, options))

    def start_command(self, command: Sequence[str]) -> None:
        self.jobs.append(Job(self.output, command, self._campaign.timeout_s))

    def resume_job(self) -> None:
        self.counts["resumes"] += 1
        self.counts["resumes_with_checkpoint"] += any(
            any(path.glob("checkpoints/[0-9]*")) for path in self.list_run_directories()
        )
        if self.subcommand == "sweep":
            self.start_job()
        else:
            self.start_job("--resume", *self.generator.choice([(), ("--processes=7",)]))

    def record_received_rows(self) -> None:
        """A sweep can undo a job's versions, and an extension those of the drain."""
        if self.subcommand == "run" and not self.counts["extensions"]:
            self.received_rows |= read_received_rows(self.output)

    def require_received_rows(self) -> None:
        if not self.received_rows:
            return
        if absent_rows := self.received_rows - read_received_rows(self.output):
            raise JobFailureError(f"the final history lacks {sorted(absent_rows)[:5]}")
        self.counts["rows_received_before_a_kill"] += len(self.received_rows)

    def list_role_pids(self, role: str) -> list[int]:
        status = self.job.run.status or {}
        if status.get("state") != "running":
            return []
        if role in POOL_ROLES:
            return self.job.list_pool_pids(status, role)
        if role in HOST_ROLES:
            return [
                entry["pid"]
                for entry in status["processes"]
                if any(name.startswith(role) for name in entry["nodes"])
            ]
        return [status[f"{role}_pid"]]

    def signal_role(self, role: str, action: str) -> None:
        """`pause` is a short SIGSTOP, and `hang` one that the watchdog must end."""
        job = self.job
        if role == "launcher" and action != "pause":
            if action == "terminate":
                job.process.terminate()
                is_interrupted = job.wait_for_exit() == INTERRUPTED_STATUS
            else:
                is_interrupted = job.kill()
            if is_interrupted:
                self.counts[f"{action}_launcher"] += 1
                self.record_received_rows()
                self.resume_job()
            return
        if role == "launcher":
            process = psutil.Process(job.process.pid)
            process.suspend()
        else:
            pids = self.list_role_pids(role) or [None]
            number = signal.SIGKILL if action == "kill" else signal.SIGSTOP
            if not (process := job.signal_process(self.generator.choice(pids), number)):
                return
        self.counts[f"{action}_{role}"] += 1
        if action == "pause":
            time.sleep(self.generator.random())
            if is_alive(process):
                process.resume()
        else:
            job.wait_until(lambda: not is_alive(process))

    def send_signals(self, restarting: Sequence[str], harmless: Sequence[str]) -> None:
        """The death of a role in `restarting` returns a job to its checkpoint."""
        generator = self.generator
        signals = [
            (
                role,
                generator.choice(["kill", "kill", "terminate" if role == "launcher" else "hang"]),
            )
            for role in generator.choices(restarting, k=MAX_RESTART_COUNT)
        ]
        signals += [(role, generator.choice(["kill"] * 5 + ["hang"])) for role in harmless]
        roles = [*HOST_ROLES, *POOL_ROLES, "coordinator", "launcher"]
        signals += [
            (role, "pause") for role in generator.sample(roles, SIGNAL_COUNT - len(signals))
        ]
        generator.shuffle(signals)
        triggers = sorted(generator.uniform(0, self.version_count - 1) for _ in signals)
        for trigger, (role, action) in zip(triggers, signals, strict=True):
            self.job.watch_run(self.list_run_directories()[0])
            if self.job.wait_for_progress(trigger) and self.job.wait_for_own_status():
                self.signal_role(role, action)

    def require_undisturbed_results(self) -> None:
        """Each job's history, versions and metrics must be those of a run in one process."""
        for seed, directory in zip(self.seeds, self.list_run_directories(), strict=True):
            path, output = self.directory / f"{seed}.toml", self.directory / f"reference-{seed}"
            path.write_text(format_settings(self.settings | {"seed": seed}))
            options = ["--processes=1", "--set=runtime.checkpoint_interval_s=3600"]
            if self.is_fork:  # This repeats it from the start, without its source's checkpoints.
                path = directory / "scenario.toml"
            self.start_command(self._campaign.format_command(output, (), options, "run", path))
            self.wait_for_success()
            for read_result in (export_history, read_manifests, read_metrics):
                if read_result(directory) != read_result(output):
                    raise JobFailureError(
                        f"{read_result.__name__}: {directory} differs from {output}"
                    )
            if faults := Run(directory).summary["unplanned_faults"]:
                raise JobFailureError(f"{directory} has unplanned_faults {faults}")
            self.counts["exact_results"] += 1
            shutil.rmtree(output)

    def require_no_remains(self) -> None:
        survivors = [
            process
            for process in psutil.process_iter(["environ"])
            if (process.info["environ"] or {}).get("TMPDIR") == str(self.temporary_directory)
            and is_alive(process)
        ]
        if remains := [*survivors, *self.temporary_directory.iterdir()]:
            raise JobFailureError(f"the case left {remains}")


def read_received_rows(directory: Path) -> set[tuple]:
    return {
        (row["time_s"], row["client"], row["version"], row.get("digest") or row["payload_digest"])
        for row in map(json.loads, export_history(directory).splitlines())
        if row["event"] in ("version_adopted", "contribution_acknowledged")
    }


def read_manifests(directory: Path) -> list[dict]:
    return Run(directory).manifests


def read_metrics(directory: Path) -> str:
    return (directory / "metrics.csv").read_text()


def run_exact(case: MixedCase) -> None:
    if case.generator.random() < 0.4:
        case.start_job("--set=stop.max_versions=2")
        case.wait_for_success()
        case.counts["extensions"] += 1
        case.resume_job()
    else:
        case.start_job()
    case.send_signals(["launcher", "launcher", "coordinator"], [*POOL_ROLES * 2, "evaluator"])
    case.wait_for_success()
    case.require_undisturbed_results()


def run_fork(case: MixedCase) -> None:
    source, fork_version = case.output, case.generator.randrange(2, case.version_count // 2)
    case.start_job(f"--set=stop.max_versions={fork_version + 2}")
    case.wait_for_success()
    source_history, source_manifests = export_history(source), read_manifests(source)
    case.output = case.directory / "fork"
    case.settings["training"]["learning_rate"] = 0.013
    case.write_scenario(format_settings(case.settings | {"seed": case.seed}))
    case.is_fork = True
    case.start_job(f"--fork={source}", f"--at-version={fork_version}")
    case.job.wait_for_own_status()
    case.send_signals(["launcher", "launcher", "coordinator"], [*POOL_ROLES, "evaluator"])
    case.wait_for_success()
    case.require_undisturbed_results()
    manifests, shared_count = read_manifests(case.output), fork_version + 1
    if manifests[:shared_count] != source_manifests[:shared_count]:
        raise JobFailureError(f"the fork differs from its source up to version {fork_version}")
    if export_history(source) != source_history or read_manifests(source) != source_manifests:
        raise JobFailureError("the fork has changed its source")


def run_sweep(case: MixedCase) -> None:
    case.convert_to_sweep()
    case.start_job()
    restarting = [*HOST_ROLES, "dispatcher", "coordinator", "launcher"]
    case.send_signals(restarting, [*POOL_ROLES[1:] * 2, "evaluator"])
    case.wait_for_success()
    case.require_undisturbed_results()


def run_full_disk(case: MixedCase) -> None:
    if case.generator.random() < 0.4:
        case.convert_to_sweep()
    mount_point = case.directory / "tmpfs"
    mount_point.mkdir()
    run = Run(case.list_run_directories(Path("run"))[0])
    trigger = run.get_version_path(case.generator.randrange(1, case.version_count // 2))
    command = ["unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "--mount-proc"]
    command += ["sh", "-c", FULL_DISK_SCRIPT, "sh", str(mount_point), str(trigger)]
    command += [str(case.generator.randrange(8, 2000)), str(case.output)]
    case.start_command([*command, *case.format_command(mount_point / "run")])
    exit_status, log = case.job.wait_for_exit(), case.job.log_path.read_text()
    if exit_status != 1 or "No space left on device" not in log or "Traceback" in log:
        raise JobFailureError(f"exit status {exit_status}\n{case.job.read_log_tail()}")
    case.counts["full_disks"] += 1
    case.resume_job()
    case.wait_for_success()
    case.require_undisturbed_results()


def run_crashes(case: MixedCase) -> None:
    case.start_job()
    status = case.wait_for_version(1)
    for name in case.generator.sample(status["replicas"], 2):
        case.signal_nodes(status, [name], signal.SIGSTOP)
    case.kill_launcher()
    case.record_received_rows()
    seen_digests = case.job.read_digests()
    keeps_relay_state = case.workload == "counter"
    for name in case.choose_nodes(status)[: -4 if keeps_relay_state else -2]:
        shutil.rmtree(case.output / "nodes" / name)
    require_recoverable_versions(case)
    request_cold_start(case.output)
    case.start_job("--resume")
    case.counts.update(kill_launcher=1, hang_satellite=2, lost_disk_pairs=1, resumes=1)
    injector_seed = case.generator.randrange(10**6)  # An even one also forces cold starts.
    injector = Injector(case.job, injector_seed, 0.05, case.version_count)
    if keeps_relay_state:
        injector.disk_states = ("intact",)
    injector.inject_faults(case.version_count / 25)
    case.wait_for_success()
    if injector.missed_signals or not case.job.has_kept_versions([seen_digests]):
        raise JobFailureError(f"a version changed, or {injector.missed_signals} had no effect")
    case.counts.update({f"nodes_{key}": value for key, value in injector.counts.items()})


CASES = {
    "sweep": run_sweep,
    "exact": run_exact,
    "crashes": run_crashes,
    "full": run_full_disk,
    "fork": run_fork,
}


def check_batteries(directory: Path, counts: Counter[str]) -> Iterator[str]:
    """No crash restores a charge: a level never rises, and a depleted sensor does nothing more."""
    levels: dict[str, float] = {}
    depleted: set[str] = set()
    for row in map(json.loads, export_history(directory).splitlines()):
        if row["client"] in depleted and row["event"] in ("step_sent", "battery_depleted"):
            yield f"a depleted sensor logs {row}"
        if row["event"] == "battery_depleted":
            depleted.add(row["client"])
        elif row["event"] == "batteries_reported":
            for sensor, level in zip(row["sensors"], row["levels"], strict=True):
                if level > levels.get(sensor, 1):
                    yield f"the level of {sensor} rises from {levels[sensor]} in {row}"
                levels[sensor] = level
    counts["depleted_sensors"] += len(depleted)


def check_relay_states(directory: Path, counts: Counter[str]) -> Iterator[str]:
    """With intact disks, the state of each merged contribution takes effect exactly once."""
    merged_counts: Counter[str] = Counter()
    for manifest in read_manifests(directory):
        for entry in manifest["contributions"]:
            tensors = safetensors.numpy.load_file(directory / f"payloads/{entry['id']}.safetensors")
            (actual,) = (value.item() for name, value in tensors.items() if "round_count" in name)
            if actual != (expected := merged_counts[entry["relay"]]):
                yield f"{entry['id']} has round_count {actual}, expected {expected}"
            merged_counts[entry["relay"]] += 1
    counts["relay_states"] += merged_counts.total()


WORKLOAD_CHECKS = {"batteries": check_batteries, "counter": check_relay_states}


def judge_run(directory: Path, workload: str, counts: Counter[str]) -> list[str]:
    """Return the checks' objections, and count the results by promise."""
    check_workload = WORKLOAD_CHECKS.get(workload)
    failures = list(check_workload(directory, counts))[:5] if check_workload else []
    for label, command in CHECKER_COMMANDS.items():
        process = subprocess.run([*command, directory], capture_output=True, text=True)
        if process.returncode:
            failures.append(f"{label} rejects {directory}\n{process.stdout}{process.stderr}")
    for check in json.loads((directory / "verdict.json").read_text())["checks"]:
        counts[f"{check['promise']}_{check['result']}"] += 1
    summary = Run(directory).summary
    counts.update(jobs=1, cold_starts=summary["cold_start_count"])
    counts["contributions"] += sum(len(item["contributions"]) for item in read_manifests(directory))
    return failures


def run_case(campaign: Campaign, key: tuple[str, int, str, str]) -> Counter[str]:
    case, failures = MixedCase(campaign, *key), []
    try:
        CASES[key[0]](case)
        case.require_received_rows()
        case.require_no_remains()
    except JobFailureError as error:
        failures.append(str(error))
    finally:
        for job in case.jobs:
            job.kill()
    for directory in case.list_run_directories():
        if (directory / "verdict.json").exists():
            failures += judge_run(directory, case.workload, case.counts)
    print_result(case=case.directory.name, **case.counts, failure_count=len(failures))
    for message in failures:
        campaign.expect(False, f"{case.directory}: {message}")
    if not failures:
        shutil.rmtree(case.directory)
    return case.counts


def main() -> None:
    parser = create_parser(__doc__, TINY_SCENARIO_PATH)
    parser.add_argument("--seed", type=int, required=True, help="case i gets seed 100 * SEED + i")
    parser.add_argument("--case", choices=CASES, nargs="+", default=list(CASES))
    parser.add_argument("--workload", choices=WORKLOADS, nargs="+", default=WORKLOADS)
    parser.add_argument("--links", choices=LINK_PROFILES, nargs="+", default=LINK_PROFILES)
    parser.set_defaults(parallel=9, timeout_s=600)
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    # Half of the workloads fill a disk. With their own lost disks, two would lose three.
    skipped = [(workload, "full") for workload in arguments.workload[1::2]]
    skipped += [("large_faults", "crashes"), ("crash_faults", "crashes")]
    pairs = [
        pair
        for pair in itertools.product(arguments.workload, arguments.case)
        if pair not in skipped
    ]
    keys = [
        (name, 100 * arguments.seed + index, workload, generator.choice(arguments.links))
        for index, (workload, name) in enumerate(pairs)
    ]
    with open_campaign(arguments) as campaign:
        counts = sum(campaign.map_jobs(partial(run_case, campaign), keys), Counter[str]())
        print_result(**dict(sorted(counts.items())), failure_count=campaign.failure_count)


if __name__ == "__main__":
    main()
