"""Measures each tenth of a long job, and prints a line of JSON for each.

    python benchmarks/growth_benchmark.py benchmarks/scenarios/long_job.toml RUN

Times are per version. Memory is the proportional set size of all processes at the tenth's end, and
disk is the size of the run directory then. The last line compares the last tenth with the first.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from common import add_setting_options, measure_pss
from job_benchmark import measure_cpu_time

from orbitsplit import load_scenario
from orbitsplit.records.run import Run

PART_COUNT = 10
POLL_INTERVAL_S = 0.05


def measure_directory_bytes(directory: Path) -> int:
    output = subprocess.run(["du", "-sB1", directory], capture_output=True, text=True).stdout
    return int(output.split()[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--processes")
    add_setting_options(parser)
    arguments = parser.parse_args()
    part_length = load_scenario(arguments.scenario, arguments.settings).stop.max_versions
    part_length //= PART_COUNT
    command = [sys.executable, "-m", "orbitsplit", "run", arguments.scenario, "--no-report"]
    command += ["--output", arguments.output, *(f"--set={item}" for item in arguments.settings)]
    command += ["--processes", arguments.processes] if arguments.processes else []
    process, run = subprocess.Popen(command, stdout=sys.stderr), Run(arguments.output)
    rows, previous = [], None
    for version in range(0, PART_COUNT * part_length + 1, part_length):
        while not run.get_version_path(version).exists():
            if process.poll() is not None:
                sys.exit(f"the job ended before version {version}")
            time.sleep(POLL_INTERVAL_S)
        wall_s, cpu_s = time.monotonic(), measure_cpu_time(process.pid)
        if previous:
            row = {
                "version": version,
                "wall_s": round((wall_s - previous[0]) / part_length, 4),
                "cpu_s": round((cpu_s - previous[1]) / part_length, 4),
                "memory_mb": round(measure_pss(process.pid) / 1e6),
                "disk_mb": round(measure_directory_bytes(run.path) / 1e6),
            }
            rows.append(row)
            print(json.dumps(row), flush=True)
        previous = wall_s, cpu_s
    ratios = {key: rows[-1][key] / rows[0][key] for key in ("wall_s", "cpu_s", "memory_mb")}
    print(json.dumps({key: round(ratio, 2) for key, ratio in ratios.items()}), flush=True)
    sys.exit(process.wait())


if __name__ == "__main__":
    main()
