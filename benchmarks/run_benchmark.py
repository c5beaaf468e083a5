"""Times a sweep from a cold start, alternately with a plain PyTorch pool on the same cores.

    make benchmark BENCHMARK_ARGUMENTS="--repeats 3"

`--shared` is the directory that holds `scenarios/`, `data/` and `peers/`. The sweep's time
includes start-up, verification and the report. Only clips in committed contributions count.
"""

import argparse
import contextlib
import csv
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

MEMORY_INTERVAL_S = 5.0  # reading every process's PSS is itself costly
PEER_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": "1073741824",
    "MALLOC_MMAP_THRESHOLD_": "33554432",
}


def measure_pss(pid: int) -> int:
    byte_count = 0
    with contextlib.suppress(psutil.Error):
        for process in psutil.Process(pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):
                byte_count += process.memory_full_info().pss
    return byte_count


def run_sweep(sweep: Path, settings: list[str]) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory) / "sweep"
        command = [sys.executable, "-m", "orbitsplit", "sweep", str(sweep), "--output", str(output)]
        command += [f"--set={setting}" for setting in settings]
        started_s, peak_bytes = time.monotonic(), 0
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            while process.poll() is None:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(MEMORY_INTERVAL_S)
                peak_bytes = max(peak_bytes, measure_pss(process.pid))
        wall_s = time.monotonic() - started_s
        if process.returncode not in (0, 3):
            sys.exit(f"the sweep failed or has a violation: exit status {process.returncode}")
        with (output / "results.csv").open() as stream:
            rows = list(csv.DictReader(stream))
        disk_bytes = sum(path.stat().st_size for path in output.rglob("*") if path.is_file())
    clip_count = sum(int(row["trained_clip_count"]) for row in rows)
    versions = [int(row["target_version"]) for row in rows if row["target_version"]]
    return {
        "jobs": len(rows),
        "reached": len(versions),
        "median_target_version": statistics.median(versions or [0]),
        "max_target_version": max(versions, default=0),
        "wall_s": wall_s,
        "jobs_per_hour": len(versions) * 3600 / wall_s,
        "cpu_s_per_64000_clips": sum(float(row["cpu_time_s"]) for row in rows) * 64000 / clip_count,
        "peak_pss_gib": peak_bytes / 2**30,
        "disk_mb_per_job": disk_bytes / len(rows) / 1e6,
        "clips_per_s": clip_count / wall_s,
    }


def run_peer(shared_directory: Path) -> float:
    """Return the pool's steady clips per second, in a network namespace with no interface up."""
    command = [
        "unshare",
        "--map-root-user",
        "--net",
        sys.executable,
        "run_pool.py",
        "--merge-groups",
    ]
    command += ["--workers", str(len(os.sched_getaffinity(0))), "--data", "../data/wildlife30.npz"]
    output = subprocess.check_output(
        command, cwd=shared_directory / "peers", env=os.environ | PEER_ENVIRONMENT, text=True
    )
    return float(re.findall(r"samples_per_s=([0-9.]+)", output)[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shared", type=Path, default=Path("../shared"))
    parser.add_argument("--sweep", type=Path, help="default: scenarios/sweep.toml under --shared")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--no-peer", action="store_true")
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        result = run_sweep(
            arguments.sweep or arguments.shared / "scenarios/sweep.toml", arguments.set
        )
        if not arguments.no_peer:
            result["peer_clips_per_s"] = run_peer(arguments.shared)
            result["ratio"] = result["clips_per_s"] / result["peer_clips_per_s"]
        print(" ".join(f"{key}={round(value, 2)}" for key, value in result.items()), flush=True)


if __name__ == "__main__":
    main()
