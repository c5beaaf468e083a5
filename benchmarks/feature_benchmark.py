"""Runs one job for each feature of a TOML file, and prints a line of JSON with its cost.

    python benchmarks/feature_benchmark.py benchmarks/scenarios/lab.toml --only plain loss

The cost is the CPU time of the whole command, with its start, verification and report. It is also
given over that of the first feature, which `--repeat-every` runs again because a machine's speed drifts.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
import tomllib
from datetime import date
from pathlib import Path
from typing import Any

from common import add_setting_options

from orbitsplit.records.events import ContributionSent
from orbitsplit.records.run import Run

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
API_PROGRAM = """
import sys, tomllib, orbitsplit
scenario = orbitsplit.load_scenario(sys.argv[1], {
    key: tomllib.loads(f"value = {value}")["value"]
    for key, _, value in (setting.partition("=") for setting in sys.argv[3:])
})
orbitsplit.run_job(scenario, sys.argv[2])
"""


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return value.isoformat() if isinstance(value, date) else json.dumps(value)


def measure_job(scenario_path: Path, settings: list[str], interface: str) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        output_directory = Path(name) / "run"
        arguments = ["-c", API_PROGRAM, scenario_path, output_directory, *settings]
        if interface == "cli":
            arguments = ["-m", "orbitsplit", "run", scenario_path, f"--output={output_directory}"]
            arguments += [f"--set={setting}" for setting in settings]
        before, start_s = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
        result = subprocess.run(
            [sys.executable, *map(str, arguments)],
            cwd=REPOSITORY_DIRECTORY,
            capture_output=True,
            text=True,
            check=False,
        )
        after, wall_s = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic() - start_s
        run = Run(output_directory)
        if not run.summary:
            return {"error": result.stderr[-500:]}
        return {
            "exit_status": result.returncode,
            "wall_s": round(wall_s, 1),
            "cpu_s": round(sum(after[:2]) - sum(before[:2]), 1),
            "version_count": run.summary["version_count"],
            "contribution_count": sum(type(row) is ContributionSent for row in run.read_history()),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--features", type=Path, default=Path(__file__).with_name("features.toml"))
    parser.add_argument("--only", nargs="+", metavar="NAME")
    parser.add_argument("--interface", choices=["cli", "api"], default="cli")
    parser.add_argument("--duration-s", type=float, default=1900, help="simulated")
    parser.add_argument("--repeat-every", type=int, default=6, metavar="COUNT")
    add_setting_options(parser)
    options = parser.parse_args()
    features = tomllib.loads(options.features.read_text())
    first_name, *names = options.only or features
    for index in reversed(range(0, max(len(names), 1), options.repeat_every)):
        names.insert(index, first_name)
    common = ["stop.target_macro_recall=0", f"stop.max_time_s={options.duration_s}"]
    first_cpu_s = None
    for name in names:
        settings = [f"{key}={format_value(value)}" for key, value in features[name].items()]
        settings = [*common, *options.settings, *settings]
        result = measure_job(options.scenario.resolve(), settings, options.interface)
        if name == first_name:
            first_cpu_s = result.get("cpu_s")
        if first_cpu_s and "cpu_s" in result:
            result["cpu_ratio"] = round(result["cpu_s"] / first_cpu_s, 2)
        print(json.dumps({"feature": name, "interface": options.interface} | result), flush=True)


if __name__ == "__main__":
    main()
