"""Measures one job through the command line, and prints a line of JSON.

    python benchmarks/job_benchmark.py benchmarks/scenarios/lab.toml --versions 20

The steady state runs from the commit of version 2 to that of version `--versions`, and includes
kernel time. Training is the forward and backward passes, the optimiser's steps and evaluation.
"""

import argparse
import contextlib
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import psutil
from common import add_setting_options, measure_pss

from orbitsplit.records.run import Run

INSTRUMENTATION_DIRECTORY = Path(__file__).resolve().parent / "instrumentation"
COUNTER_COUNT = 1 << 16
FIRST_STEADY_VERSION = 2
MEMORY_INTERVAL_VERSIONS = 50
EXTRA_VERSION_COUNT = 4  # They keep the processes alive while their memory is read.


class Sample(NamedTuple):
    wall_s: float
    cpu_s: float
    training_cpu_s: float


def measure_cpu_time(pid: int) -> float:
    """Return the CPU seconds of the descendants of `pid`, including those that they have reaped."""
    cpu_s = 0.0
    for process in psutil.Process(pid).children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError):
            times = process.cpu_times()
            running_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0])
            cpu_s += running_ns / 1e9 + times.children_user + times.children_system
    return cpu_s


def measure_job(
    scenario_path: Path, version_count: int, settings: Sequence[str], process_limit: int | None
) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        run, counters_path = Run(Path(name) / "run"), Path(name) / "counters"
        counters = np.memmap(counters_path, np.float64, "w+", shape=COUNTER_COUNT)
        last_version = version_count + EXTRA_VERSION_COUNT
        settings = [
            "stop.target_macro_recall=0",
            f"stop.max_versions={last_version}",
            *settings,
        ]
        command = [sys.executable, "-m", "orbitsplit", "run", str(scenario_path), "--no-report"]
        command += [f"--output={name}/run", *(f"--set={setting}" for setting in settings)]
        command += [f"--processes={process_limit}"] if process_limit else []
        module_path = [str(INSTRUMENTATION_DIRECTORY), *filter(None, [os.getenv("PYTHONPATH")])]
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(module_path),
            "TRAINING_COUNTERS_PATH": str(counters_path),
        }
        started_s, samples, pss_gib = time.monotonic(), {}, {}
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        ) as process:
            for version in range(1, version_count + 1):
                while process.poll() is None and not run.get_version_path(version).exists():
                    time.sleep(0.005)
                if process.poll() is not None:
                    break
                if version in (1, FIRST_STEADY_VERSION, version_count):
                    samples[version] = Sample(
                        time.monotonic() - started_s,
                        measure_cpu_time(process.pid),
                        float(counters.sum()),
                    )
                if version == version_count or version % MEMORY_INTERVAL_VERSIONS == 0:
                    pss_gib[version] = round(measure_pss(process.pid) / 2**30, 2)
                    if run.get_version_path(last_version).exists():
                        pss_gib[version] = math.nan  # Processes may have exited meanwhile.
        if process.returncode != 0:
            sys.exit(f"the job failed or has a violation: exit status {process.returncode}")
        return summarize_job(run, samples, version_count) | {"pss_gib": pss_gib}


def summarize_job(run: Run, samples: dict[int, Sample], version_count: int) -> dict[str, Any]:
    steady = Sample(*np.subtract(samples[version_count], samples[FIRST_STEADY_VERSION]).tolist())
    manifests = run.manifests[FIRST_STEADY_VERSION + 1 : version_count + 1]
    contributions = [entry for manifest in manifests for entry in manifest["contributions"]]
    clip_count = sum(entry["clip_count"] for entry in contributions)
    other_cpu_s = steady.cpu_s - steady.training_cpu_s
    file_sizes = [path.stat().st_size for path in run.path.rglob("*") if path.is_file()]
    figures = {
        "processes": (run.summary or {})["process_count"],
        "first_version_s": samples[1].wall_s,
        "clips_per_s": round(clip_count / steady.wall_s),
        "version_s": steady.wall_s / len(manifests),
        "version_cpu_s": steady.cpu_s / len(manifests),
        "version_other_cpu_s": other_cpu_s / len(manifests),
        "clip_cpu_us": 1e6 * steady.cpu_s / clip_count,
        "contribution_other_cpu_ms": 1e3 * other_cpu_s / len(contributions),
        "contributions": statistics.median(len(entry["contributions"]) for entry in manifests),
        "last_commit_s": manifests[-1]["time_s"],
        "disk_mb": round(sum(file_sizes) / 1e6),
    }
    return {key: round(value, 2) for key, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--versions", type=int, default=20)
    add_setting_options(parser)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    figures = measure_job(
        arguments.scenario, arguments.versions, arguments.settings, arguments.processes
    )
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
