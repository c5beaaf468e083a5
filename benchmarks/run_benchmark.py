"""Times a sweep from a cold start, alternately with pool_baseline.py on the same cores.

    make benchmark BENCHMARK_ARGUMENTS="--repeats 3 --data recordings.npz"

The time includes start-up, verification and the report. Only clips in committed contributions
count. CPU times come from /proc/stat, for all cores that this process may use, so they include other
programs. `busy_share` omits the last 3 s, in which the last jobs end and the report is written.
"""

import argparse
import contextlib
import csv
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import psutil
from common import PSS_INTERVAL_S, SCENARIO_DIRECTORY, add_setting_options, measure_pss

CPU_INTERVAL_S = 0.25
TAIL_S = 3.0
VIOLATION_STATUS = 1
TARGET_MISSED_STATUS = 3
TIMELINE_PATTERNS = (
    "sweep.json",
    "jobs/*/scenario.toml",  # the job is started
    "jobs/*/run.json",  # its world is built
    "jobs/*/summary.json",
    "jobs/*/verdict.json",
    "report.html",
)
CPU_STATES = {
    "user": ("user", "nice"),
    "kernel": ("system", "irq", "softirq"),
    "idle": ("idle",),
    "iowait": ("iowait",),
    "steal": ("steal",),
}


@dataclass
class Usage:
    """Samples of the machine while one command runs."""

    times_s: list[float] = field(default_factory=list)
    cpu_times_s: list[dict[str, float]] = field(default_factory=list)
    peak_pss_byte_count: int = 0

    def record_cpu_times(self) -> None:
        all_cores = psutil.cpu_times(percpu=True)
        cores = [all_cores[index] for index in os.sched_getaffinity(0)]
        self.times_s.append(time.monotonic())
        self.cpu_times_s.append(
            {
                state: sum(getattr(core, name) for core in cores for name in names)
                for state, names in CPU_STATES.items()
            }
        )

    def get_cpu_times(self, end_index: int) -> dict[str, float]:
        """Return the seconds in each state from the first sample to sample `end_index`."""
        first, last = self.cpu_times_s[0], self.cpu_times_s[end_index]
        return {state: last[state] - first[state] for state in CPU_STATES}

    def list_busy_percentages(self) -> list[int]:
        """Return the share of user and kernel time between each two samples."""
        percentages = []
        for earlier, later in itertools.pairwise(self.cpu_times_s):
            times_s = {state: later[state] - earlier[state] for state in CPU_STATES}
            busy_s = times_s["user"] + times_s["kernel"]
            percentages.append(round(100 * busy_s / (sum(times_s.values()) or 1)))
        return percentages

    def compute_busy_share(self) -> float:
        """Return the share of user and kernel time before the last TAIL_S; NaN in a shorter run."""
        end_index = sum(time_s <= self.times_s[-1] - TAIL_S for time_s in self.times_s[1:])
        times_s = self.get_cpu_times(end_index)
        return (times_s["user"] + times_s["kernel"]) / (sum(times_s.values()) or float("nan"))


def measure_command(command: list[str], log_path: Path, samples_pss: bool) -> tuple[int, Usage]:
    """Run `command`, and return its exit status and the machine's usage."""
    usage, has_ended = Usage(), threading.Event()

    def sample_usage(pid: int) -> None:
        pss_time_s = time.monotonic()
        while not has_ended.wait(CPU_INTERVAL_S):
            usage.record_cpu_times()
            if samples_pss and time.monotonic() - pss_time_s >= PSS_INTERVAL_S:
                usage.peak_pss_byte_count = max(usage.peak_pss_byte_count, measure_pss(pid))
                pss_time_s = time.monotonic()

    usage.record_cpu_times()
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        sampler = threading.Thread(target=sample_usage, args=(process.pid,), daemon=True)
        sampler.start()
        process.wait()
        has_ended.set()
        sampler.join()
    usage.record_cpu_times()
    return process.returncode, usage


def print_timeline(usage: Usage, output_directory: Path, start_time_s: float) -> None:
    """Print when each stage wrote its files, in seconds since the Unix time `start_time_s`."""
    for pattern in TIMELINE_PATTERNS:
        times_s = sorted(path.stat().st_mtime for path in output_directory.glob(pattern))
        print(f"{pattern}:", *(f"{time_s - start_time_s:.1f}" for time_s in times_s))
    print(f"busy percentage every {CPU_INTERVAL_S} s:", *usage.list_busy_percentages())


def run_sweep(arguments: argparse.Namespace, options: list[str]) -> dict[str, float]:
    """Return the figures of one sweep with the command-line `options`."""
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        output, log_path = Path(directory, "sweep"), Path(directory, "log")
        command = [sys.executable, "-m", "orbitsplit", "sweep", str(arguments.sweep), *options]
        start_time_s = time.time()
        status, usage = measure_command([*command, f"--output={output}"], log_path, arguments.pss)
        rows = []
        if status in (0, VIOLATION_STATUS, TARGET_MISSED_STATUS):
            with contextlib.suppress(FileNotFoundError), (output / "results.csv").open() as stream:
                rows = list(csv.DictReader(stream))
        if not rows or not all(row.get("verified") for row in rows):
            sys.exit(f"{log_path.read_text()[-1500:]}\na job has no verdict; exit status {status}")
        if arguments.timeline:
            print_timeline(usage, output, start_time_s)
        disk_bytes = sum(path.stat().st_size for path in output.rglob("*") if path.is_file())
    wall_s = usage.times_s[-1] - usage.times_s[0]
    clip_count = sum(int(row["trained_clip_count"]) for row in rows)
    versions = [int(row["target_version"]) for row in rows if row["target_version"]]
    figures = {
        "jobs": len(rows),
        "reached": len(versions),
        "jobs_with_violations": sum(row["verified"].lower() != "true" for row in rows),
        "versions": sum(int(row["version_count"]) for row in rows),
        "clips": clip_count,
        "median_target_version": statistics.median(versions or [0]),
        "max_target_version": max(versions, default=0),
        "disk_mb_per_job": disk_bytes / len(rows) / 1e6,
    }
    if arguments.pss:
        figures["peak_pss_gib"] = usage.peak_pss_byte_count / 2**30
    for state, time_s in usage.get_cpu_times(-1).items():
        figures[f"{state}_us_per_clip"] = time_s * 1e6 / clip_count
    return figures | {
        "busy_share": usage.compute_busy_share(),
        "wall_s": wall_s,
        "jobs_per_hour": len(versions) * 3600 / wall_s,
        "clips_per_s": clip_count / wall_s,
    }


def run_pool(scenario_path: Path, options: list[str]) -> float:
    """Return the clips per second of pool_baseline.py with the command-line `options`."""
    command = [
        sys.executable,
        Path(__file__).with_name("pool_baseline.py"),
        scenario_path,
        *options,
    ]
    return float(subprocess.check_output(command, text=True).rpartition("=")[2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sweep", type=Path, default=SCENARIO_DIRECTORY / "sweep.toml")
    add_setting_options(parser)
    parser.add_argument("--processes", type=int, help="passed to `orbitsplit sweep`")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--no-pool", action="store_true", help="skip the baseline")
    parser.add_argument(
        "--pss", action="store_true", help=f"sample memory every {PSS_INTERVAL_S} s"
    )
    parser.add_argument("--timeline", action="store_true", help="print stages and busy cores")
    parser.add_argument("--work-directory", type=Path, help="default: the temporary directory")
    arguments = parser.parse_args()
    options = [f"--set={setting}" for setting in arguments.settings]
    process_options = [f"--processes={arguments.processes}"] if arguments.processes else []
    violation_count = 0.0
    for _ in range(arguments.repeats):
        figures = run_sweep(arguments, options + process_options)
        violation_count += figures["jobs_with_violations"]
        if not arguments.no_pool:
            figures["pool_clips_per_s"] = run_pool(arguments.sweep, options)
            figures["ratio"] = figures["clips_per_s"] / figures["pool_clips_per_s"]
        print(" ".join(f"{key}={round(value, 2)}" for key, value in figures.items()), flush=True)
    sys.exit(VIOLATION_STATUS if violation_count else 0)


if __name__ == "__main__":
    main()
