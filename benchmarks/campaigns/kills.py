"""Kills and stops a running job's processes from outside, and deletes or rolls back their disks.

Jobs with odd seeds stay within the promises: at most two satellites are lost in any 3W. Jobs with
even seeds also kill satellites and the coordinator at any rate, which forces cold starts. Disks
are lost on at most two satellites in any 3W. With ground stations, those limits apply to the servers.
Only descendants of the job's launcher are signalled.
The job's progress triggers each signal, up to its drain. A killed node must appear in the job's
own record, unless the job has run its last slot. A replay that fails must record its cold start.
"""

import collections
import contextlib
import random
import shutil
import signal
import time
from functools import partial
from typing import Any

import psutil
from harness import (
    SCENARIO_DIRECTORY,
    Campaign,
    Job,
    Status,
    create_parser,
    is_alive,
    open_campaign,
    print_result,
)

from orbitsplit.records.events import ColdStarted, FaultFired
from orbitsplit.records.layout import BACKUP_DIRECTORY
from orbitsplit.units import to_seconds

DISK_STATES: tuple[str, ...] = ("intact", "empty", "old")
REPAIR_WINDOW_COUNT = 3.5  # the 3W of the promises, plus a margin
MAX_STOP_DURATION_S = 0.3


class Injector:
    def __init__(self, job: Job, seed: int, hang_fraction: float, last_version: int) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.missed_signals: list[str] = []
        self.disk_states = DISK_STATES
        self._job = job
        self._last_version = last_version
        self._generator = random.Random(seed)
        self._exceeds_promises = seed % 2 == 0
        self._hang_fraction = hang_fraction
        self._snapshot_directory = job.directory.with_name(f"{job.name}-snapshots")
        self._repaired_s = 0.0
        self._coordinator_fault_version = 0

    def inject_faults(self, interval_versions: float) -> None:
        """Inject a fault every `interval_versions` on average, and the last in the drain."""
        job, progress = self._job, 0.0
        while job.wait_for_progress(progress) and job.wait_for_own_status():
            status = job.run.status
            if not status:
                break
            self._inject_satellite_loss(status)
            self._inject_process_fault(status)
            if progress >= self._last_version:  # One round of signals has reached the drain.
                break
            progress += self._generator.uniform(0, 2 * interval_versions)
            progress = min(progress, self._last_version)
        shutil.rmtree(self._snapshot_directory, ignore_errors=True)

    def _inject_satellite_loss(self, status: Status) -> None:
        """Kill the aggregator and another replica together, once the last loss is repaired."""
        others = [name for name in status["replicas"] if name != status["aggregator"]]
        if status["aggregator"] and others and status["time_s"] >= self._repaired_s:
            self._crash_nodes(status, [status["aggregator"], self._generator.choice(others)])
            self.counts["aggregator_and_replica"] += 1
            self._postpone_satellite_loss()
        for name in status["replicas"]:
            self._save_snapshot(name)

    def _postpone_satellite_loss(self) -> None:
        run = self._job.run
        time_s = to_seconds(max((row.time_us for row in run.read_events()), default=0))
        self._repaired_s = time_s + REPAIR_WINDOW_COUNT * run.info["pass_window_s"]

    def _inject_process_fault(self, status: Status) -> None:
        generator = self._generator
        carrier_tiers = ("satellite", "station") if self._job.run.node_table.has_ground_core else ()
        core_tier = "server" if carrier_tiers else "satellite"
        tier = generator.choice(
            (core_tier, "relay", "relay", "sensor", "evaluator", *carrier_tiers)
        )
        can_kill = tier != core_tier or self._exceeds_promises
        # A job fails, by design, after five coordinator deaths without a new version.
        is_due = status["version"] >= self._coordinator_fault_version + 3
        if self._exceeds_promises and is_due and generator.random() < 0.1:
            self._coordinator_fault_version = status["version"]
            tier, can_kill = "coordinator", True
        if tier in ("coordinator", "evaluator"):
            name, pid = tier, status[f"{tier}_pid"]
        else:
            pids = {entry["nodes"][0]: entry["pid"] for entry in status["processes"]}
            names = [name for name in pids if name.startswith(tier)]
            if tier == core_tier and generator.random() < 0.5:
                names = [name for name in status["replicas"] if name in pids]
            if not names:
                return
            name = generator.choice(names)
            pid = pids[name]
        if can_kill and generator.random() < 0.7:
            if tier in ("relay", *carrier_tiers):
                self._crash_nodes(status, [name])
            elif tier in ("coordinator", "evaluator"):
                self._send_signal(pid, signal.SIGKILL, tier)
            else:
                self._kill_hosts(status, [name])
        elif self._send_signal(pid, signal.SIGSTOP, tier):
            if can_kill and generator.random() < self._hang_fraction:
                self.counts["never_continued"] += 1
            else:
                time.sleep(generator.uniform(0, MAX_STOP_DURATION_S))
                self._send_signal(pid, signal.SIGCONT)
        if tier == "coordinator":
            self._job.wait_for_own_status()
            self._postpone_satellite_loss()
        if tier in carrier_tiers:
            self._save_snapshot(name)
        if tier == "relay" or not self._snapshot_directory.exists():
            self._save_snapshot(f"relay-{generator.randrange(self._job.run.info['relay_count'])}")

    def _crash_nodes(self, status: Status, names: list[str]) -> None:
        """Change the disks under the running processes of `names`, then kill the processes."""
        disk = self._generator.choice(self.disk_states)
        if disk == "old" and names[0].startswith("relay"):
            paths = sorted(self._snapshot_directory.glob("relay-*"))
            names = [self._generator.choice(paths).name] if paths else names
        if disk != "intact":
            # No job can repair a disk that is deleted after its end, which follows `_last_version`.
            self._send_signal(status["coordinator_pid"], signal.SIGSTOP)
            if not self._job.has_version(self._last_version):
                for name in names:
                    self._replace_disk(name, disk)
            self._send_signal(status["coordinator_pid"], signal.SIGCONT)
        self._kill_hosts(status, names)

    def _replace_disk(self, name: str, disk: str) -> None:
        directory, snapshot = self._job.directory / "nodes" / name, self._snapshot_directory / name
        shutil.rmtree(directory, ignore_errors=True)
        is_restored = disk == "old" and snapshot.exists()
        if is_restored:
            with contextlib.suppress(OSError):
                shutil.copytree(snapshot, directory, dirs_exist_ok=True)
        self.counts["old_disks" if is_restored else "deleted_disks"] += 1

    def _kill_hosts(self, status: Status, names: list[str]) -> None:
        """SIGKILL the processes of `names`, and wait until the job has recorded each crash."""
        job = self._job
        is_replay = (job.directory / BACKUP_DIRECTORY).exists()
        earlier_rows = {name: self._list_crash_rows(name, is_replay) for name in names}
        pids = {entry["nodes"][0]: entry["pid"] for entry in status["processes"]}
        killed = [
            name
            for name in names
            if self._send_signal(pids.get(name), signal.SIGKILL, name.split("-")[0])
        ]
        log_byte_count = job.measure_link_logs()

        def is_recorded(name: str) -> bool:
            return any(
                row not in earlier_rows[name] for row in self._list_crash_rows(name, is_replay)
            )

        for name in killed:
            if job.wait_until(partial(is_recorded, name)):
                self.counts["recorded_kills"] += 1
            elif job.has_version(self._last_version) and job.measure_link_logs() == log_byte_count:
                self.counts["kills_after_last_slot"] += 1
            else:
                self.missed_signals.append(f"SIGKILL of {name}")

    def _list_crash_rows(self, name: str, is_replay: bool) -> list[FaultFired | ColdStarted]:
        """A replay that a kill makes diverge is discarded, and a cold start is its record."""
        run = self._job.run
        node = run.node_table.parse_name(name.partition("..")[0])
        return [
            row
            for row in run.read_events()
            if (isinstance(row, FaultFired) and node in row.nodes)
            or (is_replay and isinstance(row, ColdStarted) and row.reason == "resume")
        ]

    def _save_snapshot(self, name: str) -> None:
        """Copy a disk once, while its node runs, as a careless backup would."""
        with contextlib.suppress(OSError):
            shutil.copytree(self._job.directory / "nodes" / name, self._snapshot_directory / name)

    def _send_signal(self, pid: int | None, number: signal.Signals, tier: str = "") -> bool:
        """Return whether `pid` was a live process of the job. With `tier`, await the effect."""
        process = self._job.signal_process(pid, number)
        if process and tier:
            self.counts.update((number.name, tier))
            if not self._job.wait_until(partial(has_taken_effect, process, number)):
                self.missed_signals.append(f"{number.name} of a {tier}")
        return process is not None


def has_taken_effect(process: psutil.Process, number: signal.Signals) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        is_stopped = number == signal.SIGSTOP and process.status() == psutil.STATUS_STOPPED
        return is_stopped or not is_alive(process)
    return True


def run_job(campaign: Campaign, seed: int, arguments: Any) -> collections.Counter[str]:
    settings = [
        f"seed={seed}",
        "stop.target_macro_recall=0",
        f"stop.max_versions={arguments.versions}",
        f"runtime.hang_timeout_s={arguments.hang_timeout_s}",
    ]
    with campaign.start_job(f"kills-{seed}", settings) as job:
        injector = Injector(job, seed, arguments.hang_fraction, arguments.versions)
        injector.inject_faults(arguments.interval_versions)
        missed = injector.missed_signals
        campaign.expect(not missed, f"these signals had no effect: {missed}", job)
        if campaign.expect_success(job):
            summary, progress = job.read_summary(), job.read_measures("P4")
            campaign.expect(bool(summary["unplanned_faults"]), "unplanned_faults is empty", job)
            print_result(
                seed=seed,
                **injector.counts,
                missed_signal_count=len(missed),
                listed_fault_count=len(summary["unplanned_faults"]),
                **{key: summary[key] for key in ("takeover_count", "cold_start_count")},
                **{key: progress.get(key) for key in ("max_eligible_gap_s", "exempt_gap_count")},
                final_macro_recall=summary["final_macro_recall"],
            )
        return injector.counts


def main() -> None:
    parser = create_parser(__doc__, SCENARIO_DIRECTORY / "lab.toml")
    parser.add_argument("--signals", type=int, default=200, help="minimum SIGKILLs plus SIGSTOPs")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--versions", type=int, default=30, help="of each job")
    parser.add_argument("--interval-versions", type=float, default=0.1, help="mean, between faults")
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
