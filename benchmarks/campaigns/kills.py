"""Kills and stops a running job's processes from outside, and deletes or rolls back their disks.

Jobs with odd seeds stay within the promises: at most two satellites are lost in any 3W. Jobs with
even seeds also kill satellites and the coordinator at any rate, which forces cold starts. Disks
are lost on at most two satellites in any 3W. Only descendants of the job's launcher are signalled.
"""

import collections
import contextlib
import random
import shutil
import signal
import time
from typing import Any

import psutil
from harness import (
    SHARED_SCENARIO_DIRECTORY,
    Campaign,
    Job,
    create_parser,
    open_campaign,
    print_result,
)

Status = dict[str, Any]

DISK_STATES = ("intact", "empty", "old")
REPAIR_WINDOW_COUNT = 3.5  # the 3W of the promises, plus a margin for the age of status.json
MAX_STOP_DURATION_S = 0.3


class Injector:
    def __init__(self, job: Job, seed: int, hang_fraction: float) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self._job = job
        self._generator = random.Random(seed)
        self._exceeds_promises = seed % 2 == 0
        self._hang_fraction = hang_fraction
        self._snapshot_directory = job.directory.with_name(f"{job.name}-snapshots")
        self._repaired_s: float | None = 0.0  # None: the next status gives the time of the loss
        self._coordinator_fault_version = 0

    def inject_until_exit(self, interval_s: float) -> None:
        previous_time_s = 0.0
        while self._job.is_running():
            time.sleep(self._generator.uniform(0, 2 * interval_s))
            status = self._job.run.status
            if status and status["state"] == "running" and status["time_s"] > previous_time_s:
                self._inject_satellite_loss(status)
                self._inject_process_fault(status)
                previous_time_s = status["time_s"]
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)

    def _inject_satellite_loss(self, status: Status) -> None:
        """Kill the aggregator and another replica together, once the last loss is repaired."""
        others = [name for name in status["replicas"] if name != status["aggregator"]]
        if self._repaired_s is None:
            window_s = self._job.run.info["pass_window_s"]
            self._repaired_s = status["time_s"] + REPAIR_WINDOW_COUNT * window_s
        elif status["aggregator"] and others and status["time_s"] >= self._repaired_s:
            self._crash_nodes(status, [status["aggregator"], self._generator.choice(others)])
            self.counts["aggregator_and_replica"] += 1
            self._repaired_s = None
        for name in status["replicas"]:
            self._save_snapshot(name)

    def _inject_process_fault(self, status: Status) -> None:
        generator = self._generator
        tier = generator.choice(("satellite", "relay", "relay", "sensor", "evaluator"))
        can_kill = tier != "satellite" or self._exceeds_promises
        # A job fails, by design, after five coordinator deaths without a new version.
        is_due = status["version"] >= self._coordinator_fault_version + 3
        if self._exceeds_promises and is_due and generator.random() < 0.1:
            self._coordinator_fault_version, self._repaired_s = status["version"], None
            tier, can_kill = "coordinator", True
        if tier in ("coordinator", "evaluator"):
            name, pid = tier, status[f"{tier}_pid"]
        else:
            pids = {entry["nodes"][0]: entry["pid"] for entry in status["processes"]}
            names = [name for name in pids if name.startswith(tier)]
            if tier == "satellite" and generator.random() < 0.5:
                names = [name for name in status["replicas"] if name in pids]
            if not names:
                return
            name = generator.choice(names)
            pid = pids[name]
        if can_kill and generator.random() < 0.7:
            if tier == "relay":
                self._crash_nodes(status, [name])
            else:
                self._send_signal(pid, signal.SIGKILL, tier)
        elif self._send_signal(pid, signal.SIGSTOP, tier):
            if can_kill and generator.random() < self._hang_fraction:
                self.counts["never_continued"] += 1
            else:
                time.sleep(generator.uniform(0, MAX_STOP_DURATION_S))
                self._send_signal(pid, signal.SIGCONT)
        if tier == "relay" or not self._snapshot_directory.exists():
            self._save_snapshot(f"relay-{generator.randrange(self._job.run.info['relay_count'])}")

    def _crash_nodes(self, status: Status, names: list[str]) -> None:
        """Change the disks under the running processes of `names`, then kill the processes."""
        disk = self._generator.choice(DISK_STATES)
        if disk == "old" and names[0].startswith("relay"):
            paths = sorted(self._snapshot_directory.glob("relay-*"))
            names = [self._generator.choice(paths).name] if paths else names
        for name in names:
            directory = self._job.directory / "nodes" / name
            snapshot = self._snapshot_directory / name
            if disk != "intact":
                shutil.rmtree(directory, ignore_errors=True)
                is_restored = disk == "old" and snapshot.exists()
                if is_restored:
                    with contextlib.suppress(OSError):
                        shutil.copytree(snapshot, directory, dirs_exist_ok=True)
                self.counts["old_disks" if is_restored else "deleted_disks"] += 1
        for entry in status["processes"]:
            if entry["nodes"][0] in names:
                self._send_signal(entry["pid"], signal.SIGKILL, entry["nodes"][0].split("-")[0])

    def _save_snapshot(self, name: str) -> None:
        """Copy a disk once, while its node runs, as a careless backup would."""
        with contextlib.suppress(OSError):
            shutil.copytree(self._job.directory / "nodes" / name, self._snapshot_directory / name)

    def _send_signal(self, pid: int | None, number: signal.Signals, tier: str = "") -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid) if pid else None
            ancestors = [parent.pid for parent in process.parents()] if process else []
            if process and self._job.process.pid in ancestors:
                process.send_signal(number)
                if tier:
                    self.counts.update((number.name, tier))
                return True
        return False


def run_job(campaign: Campaign, seed: int, arguments: Any) -> collections.Counter[str]:
    settings = [
        f"seed={seed}",
        "stop.target_macro_recall=0",
        f"stop.max_versions={arguments.versions}",
        f"runtime.hang_timeout_s={arguments.hang_timeout_s}",
    ]
    with campaign.start_job(f"kills-{seed}", settings) as job:
        injector = Injector(job, seed, arguments.hang_fraction)
        injector.inject_until_exit(arguments.interval_s)
        if campaign.expect_success(job):
            summary, progress = job.read_summary(), job.read_measures("P4")
            campaign.expect(bool(summary["unplanned_faults"]), "unplanned_faults is empty", job)
            print_result(
                seed=seed,
                **injector.counts,
                listed_fault_count=len(summary["unplanned_faults"]),
                **{key: summary[key] for key in ("takeover_count", "cold_start_count")},
                **{key: progress[key] for key in ("max_eligible_gap_s", "excused_gap_count")},
                final_macro_recall=summary["final_macro_recall"],
            )
        return injector.counts


def main() -> None:
    parser = create_parser(__doc__, SHARED_SCENARIO_DIRECTORY / "lab.toml")
    parser.add_argument("--signals", type=int, default=200, help="minimum SIGKILLs plus SIGSTOPs")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--interval-s", type=float, default=0.1, help="mean time between faults")
    parser.add_argument("--hang-timeout-s", type=float, default=3)
    parser.add_argument("--hang-fraction", type=float, default=0.15, help="of SIGSTOPs: no SIGCONT")
    arguments = parser.parse_args()
    with open_campaign(arguments) as campaign:
        counts: collections.Counter[str] = collections.Counter()
        job_count = 0
        while job_count < 2 or counts["SIGKILL"] + counts["SIGSTOP"] < arguments.signals:
            job_counts = run_job(campaign, arguments.first_seed + job_count, arguments)
            counts += job_counts
            job_count += 1
            if not campaign.expect(bool(job_counts), "the job ended before any fault"):
                break
        print_result(job_count=job_count, **counts, failure_count=campaign.failure_count)


if __name__ == "__main__":
    main()
