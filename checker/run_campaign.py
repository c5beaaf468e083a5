"""Run jobs and a sweep with new seeds under faults, and judge each with both checkers."""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_promises import COMMAND, JOB_TIMEOUT_S, run_command
from fault_scenarios import generate_scenario
from promise_checks import compute_digest

EXIT_TIMEOUT_S = 20


def read_json(path):
    try:
        return json.loads(path.read_text())
    except FileNotFoundError:
        return {}


def is_running(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    return False


def send_signal(pid, signal_number):
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal_number)


class Job:
    """One launcher, and the faults that are injected into its own processes and disks."""

    def __init__(self, directory, seed, scenario_text, command="run"):
        self.directory, self.output, self.command = directory, directory / "run", command
        self.generator, self.log_path = random.Random(seed), directory / "log.txt"
        self.deadline, self.launcher = time.monotonic() + JOB_TIMEOUT_S, None
        directory.mkdir(parents=True)
        (directory / "input.toml").write_text(scenario_text)

    def start_launcher(self, *options):
        arguments = [self.command, self.directory / "input.toml", "--output", self.output]
        with self.log_path.open("a") as log:
            self.launcher = subprocess.Popen(
                [*COMMAND, *arguments, "--no-report", *options], stdout=log, stderr=log
            )

    def wait_for_version(self, version, run_directory=None):
        """Return the live status at a random moment of the round after `version`."""
        path = (run_directory or self.output) / "status.json"
        while read_json(path).get("version", 0) < version:
            if self.launcher.poll() is not None or time.monotonic() > self.deadline:
                raise RuntimeError(f"the job ended or timed out before version {version}")
            time.sleep(0.05)
        time.sleep(self.generator.uniform(0, 0.8))
        return read_json(path)

    def wait_for_exit(self):
        exit_status = self.launcher.wait(max(1, self.deadline - time.monotonic()))
        if exit_status:
            raise RuntimeError(f"the launcher exited with status {exit_status}")

    def choose_nodes(self, status, satellite_count=2):
        """Return the aggregator, another replica, three relays and a sensor host."""
        names = [name for item in status["processes"] for name in item["nodes"]]
        others = [name for name in status["replicas"] if name != status["aggregator"]]
        satellites = [status["aggregator"], self.generator.choice(others)][:satellite_count]
        return [
            *filter(None, satellites),
            *self.generator.sample([name for name in names if name.startswith("relay")], 3),
            self.generator.choice([name for name in names if name.startswith("sensor")]),
        ]

    def signal_nodes(self, status, names, signal_number):
        with self.log_path.open("a") as log:
            print(f"injected {signal_number.name} at {status['time_s']} s: {names}", file=log)
        for item in status["processes"]:
            if set(item["nodes"]) & set(names):
                send_signal(item["pid"], signal_number)

    def kill_launcher(self, status):
        self.launcher.kill()
        self.launcher.wait()
        pids = [status["coordinator_pid"], *(item["pid"] for item in status["processes"])]
        deadline = time.monotonic() + EXIT_TIMEOUT_S
        while survivors := list(filter(is_running, pids)):
            if time.monotonic() > deadline:
                raise RuntimeError(f"processes {survivors} outlived the launcher")
            time.sleep(0.1)


def run_scheduled_faults(job):
    job.start_launcher()
    job.wait_for_exit()
    return [job.output]


def run_signals(job):
    """SIGKILL, a short SIGSTOP, a SIGSTOP beyond the hang timeout, and the evaluator's death."""
    job.start_launcher()
    status = job.wait_for_version(1)
    job.signal_nodes(status, job.choose_nodes(status), signal.SIGKILL)
    status = job.wait_for_version(4)
    names = job.choose_nodes(status)
    job.signal_nodes(status, names, signal.SIGSTOP)
    time.sleep(3)
    job.signal_nodes(status, names, signal.SIGCONT)
    send_signal(status["evaluator_pid"], signal.SIGKILL)
    status = job.wait_for_version(status["version"] + 2)
    job.signal_nodes(status, job.choose_nodes(status), signal.SIGSTOP)
    status = job.wait_for_version(status["version"] + 4)
    job.signal_nodes(status, job.choose_nodes(status), signal.SIGKILL)
    job.wait_for_exit()
    return [job.output]


def save_disks(job):
    for path in job.output.glob("nodes/*/node.sqlite"):
        copy = job.directory / "old" / path.parent.name
        shutil.copytree(path.parent, copy, ignore=shutil.ignore_patterns("*-shm"))


def run_disk_faults(job):
    """Delete, roll back and corrupt disks, with and without SIGKILL of their nodes."""
    job.start_launcher()
    status = job.wait_for_version(1)
    names = [name for item in status["processes"] for name in item["nodes"]]
    job.signal_nodes(status, names, signal.SIGSTOP)
    save_disks(job)
    job.signal_nodes(status, names, signal.SIGCONT)
    for action in job.generator.sample(["delete", "roll back", "corrupt"], 3):
        status = job.wait_for_version(status["version"] + 4)
        names = job.choose_nodes(status)[:-1]
        job.signal_nodes(status, names, signal.SIGSTOP)
        for name in names:
            disk = job.output / "nodes" / name
            if action == "corrupt":
                for path in disk.iterdir():
                    with path.open("r+b") as file:
                        file.write(job.generator.randbytes(path.stat().st_size))
                continue
            shutil.rmtree(disk, ignore_errors=True)
            if action == "roll back" and (job.directory / "old" / name).exists():
                shutil.copytree(job.directory / "old" / name, disk)
        job.signal_nodes(status, names, job.generator.choice([signal.SIGKILL, signal.SIGCONT]))
    job.wait_for_exit()
    return [job.output]


def require_recoverable_versions(job):
    """P3 during a job: the satellites' disks alone hold every version that the reader saved."""
    copy, output = job.directory / "disks", job.directory / "recovered"
    shutil.copytree(job.output / "nodes", copy / "nodes", ignore=shutil.ignore_patterns("relay-*"))
    for name in ("scenario.toml", "run.json"):
        shutil.copy(job.output / name, copy)
    run_command("recover", copy, "--output", output, check=False)
    found = {path.name: compute_digest(path) for path in output.rglob("*.*")}
    for path in job.output.glob("versions/*.safetensors"):
        if found.get(path.name) != compute_digest(path):
            raise RuntimeError(f"{path.name} is not recovered after the loss of two satellites")


def run_resumes(job):
    """Kill the launcher twice, the second time with two disks lost, and then the coordinator."""
    job.start_launcher()
    status = job.wait_for_version(2)
    job.kill_launcher(status)
    job.start_launcher("--resume")
    status = job.wait_for_version(status["version"] + 3)
    job.kill_launcher(status)
    for name in job.choose_nodes(status)[:-1]:
        shutil.rmtree(job.output / "nodes" / name)
    require_recoverable_versions(job)
    job.start_launcher("--resume")
    status = job.wait_for_version(status["version"] + 3)
    send_signal(status["coordinator_pid"], signal.SIGKILL)
    job.wait_for_exit()
    return [job.output]


def run_sweep_with_kills(job):
    """Kill nodes, a coordinator and the launcher; each job must still have its seed's digest."""
    job.start_launcher("--processes", "40")
    seeds = tomllib.loads((job.directory / "input.toml").read_text())["grid"]["seed"]
    jobs = [job.output / "jobs" / f"seed-{seed}" for seed in seeds]
    status = job.wait_for_version(1, jobs[0])
    job.signal_nodes(status, job.choose_nodes(status, 1)[:2], signal.SIGKILL)
    send_signal(job.wait_for_version(1, jobs[1])["coordinator_pid"], signal.SIGKILL)
    job.kill_launcher(job.wait_for_version(3, jobs[1]))
    job.start_launcher("--processes", "40")
    job.wait_for_exit()
    job.output = job.directory / "reference"
    job.start_launcher("--processes", "3")
    job.wait_for_exit()
    for directory in jobs:
        reference = job.output / "jobs" / directory.name
        actual, expected = (read_json(path / "summary.json") for path in (directory, reference))
        if actual["unplanned_faults"] or actual["final_digest"] != expected["final_digest"]:
            raise RuntimeError(f"{directory.name} differs from the sweep without kills")
    return jobs


# name: (function, relay count, version count, whether the scenario has satellite faults)
CASES = {
    "scheduled-full": (run_scheduled_faults, 200, 19, True),
    "sweep": (run_sweep_with_kills, 60, 6, True),
    "signals": (run_signals, 60, 15, False),
    "disks": (run_disk_faults, 60, 17, False),
    "resumes-full": (run_resumes, 200, 11, False),
    "scheduled": (run_scheduled_faults, 70, 19, True),
}


def run_case(name, seed, root):
    """Return whether the case passed. Only a failed case's directory is kept."""
    function, *shape = CASES[name]
    text, seeds = generate_scenario(seed, *shape), [seed, seed + 10**6]
    if name == "sweep":
        text = text.partition("\n")[2] + f"grid.seed = {seeds}\n"
    job = Job(root / f"{name}-{seed}", seed, text, "sweep" if name == "sweep" else "run")
    failures = []
    try:
        runs = function(job)
    except (RuntimeError, subprocess.TimeoutExpired) as error:
        failures.append(str(error))
        job.launcher.kill()
        runs = [path.parent for path in job.output.rglob("summary.json")]
    checker = [sys.executable, Path(__file__).with_name("check_promises.py"), "--run"]
    for run in runs:
        for label, command in (("verify", [*COMMAND, "verify"]), ("checker", checker)):
            with job.log_path.open("a") as log:
                if subprocess.run([*command, run], stdout=log, stderr=log, check=False).returncode:
                    failures.append(f"{label} rejects {run}")
    summaries = [read_json(run / "summary.json") for run in runs]
    counts = {
        key: sum(len(summary.get(key, ())) for summary in summaries)
        for key in ("faults", "unfired_faults", "unplanned_faults")
    }
    print(json.dumps({"case": name, "seed": seed, **counts, "failures": failures}), flush=True)
    if failures:
        print(f"kept {job.directory}", file=sys.stderr)
    else:
        shutil.copy(job.log_path, root / f"{name}-{seed}.txt")
        shutil.rmtree(job.directory)
    return not failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True, help="case i gets seed 10 * SEED + i")
    parser.add_argument("--case", choices=CASES, action="append", help="default: all")
    parser.add_argument("--jobs", type=int, default=6, help="cases that run at the same time")
    arguments = parser.parse_args()
    root = Path(tempfile.mkdtemp(prefix=f"campaign-{arguments.seed}-"))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(run_case, name, 10 * arguments.seed + index, root)
            for index, name in enumerate(CASES)
            if name in (arguments.case or CASES)
        ]
    passed = all(future.result() for future in futures)
    print(f"{'No violation' if passed else 'Violation'}; the logs are in {root}")
    return int(not passed)


if __name__ == "__main__":
    sys.exit(main())
