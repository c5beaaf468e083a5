"""Fits the constants of `orbitsplit plan` to jobs on this machine, which should be idle.

    python benchmarks/calibrate_plan.py measurements.json [--write time memory disk]

It runs each job of `CASES` that the file lacks, for a few minutes in all on 32 cores. It then prints
each estimate over its measurement, before and after the fit. `--write` stores the fitted constants
in the source. A constant that the jobs do not determine stays near its value.
`NATIVE_FLOPS_PER_S` is not fitted: take it from `kernel_benchmark.py`.

    python benchmarks/calibrate_plan.py measurements.json --random FIRST_SEED COUNT

It fits nothing, and prints the quantiles of each estimate over its measurement for random jobs.
"""

import argparse
import json
import math
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np
from common import SCENARIO_DIRECTORY, add_setting_options, measure_pss
from growth_benchmark import measure_directory_bytes
from random_jobs import draw_settings

from orbitsplit import InputError, load_scenario
from orbitsplit.experiment.analysis.preview import costs, disk_space
from orbitsplit.experiment.analysis.preview.forecast import forecast_job
from orbitsplit.experiment.execution import capacity, memory_estimate
from orbitsplit.simulation.world import build_world

# A checkpoint after an interval of wall time would make the disk depend on the load.
COMMON_SETTINGS = ("stop.target_macro_recall=0", "runtime.checkpoint_interval_s=1e9")
LOSS = "links.loss_fraction=0.005"
# By name: the scenario, `--processes`, and the settings.
CASES: dict[str, tuple[str, int | None, list[str]]] = {
    "lab": ("lab", None, ["stop.max_versions=12"]),
    "lab-long": ("lab", None, ["stop.max_versions=100", LOSS]),
    "lab-one-process": ("lab", 1, ["stop.max_versions=6", LOSS]),
    "small-steps": ("lab", None, ["stop.max_versions=12", "training.sensors_per_round=1"]),
    "large-batches": ("lab", None, ["stop.max_versions=3", "training.batch_size=32"]),
    "wide-model": ("lab", None, ["stop.max_versions=3", "model.hidden_units=[256]"]),
    "ten-relays": ("long_job", None, ["stop.max_versions=100"]),
    "ten-relays-one-process": ("long_job", 1, ["stop.max_versions=100"]),
    "season": ("season", None, ["stop.max_time_s=180000"]),
    "season-one-process": ("season", 1, ["stop.max_time_s=180000"]),
}
# By kind: the module of its constants, their names, and the fields of `plan` that they determine.
KINDS: dict[str, tuple[ModuleType, str, tuple[str, ...]]] = {
    "time": (costs, r"\w+_CPU_S\w*|SERIAL_FRACTION|\w+_FACTOR|START_S", ("wall_time_s", "cpu_time_s")),
    "memory": (memory_estimate, r"(TASK|M.._PROCESS)_BYTE_COUNT|MODEL_COPIES_PER_NODE|ACTIVATION_COPIES_PER_STEP", ("memory_byte_count",)),
    "disk": (disk_space, r"LOG_BYTES_\w+|SUM_COPIES_PER_VERSION|RECORD_SUM_COPIES|REPLICAS_PER_PASS_WINDOW|CHECKPOINT_\w+_PER_\w+", ("disk_byte_count",)),
}  # fmt: skip
PRIOR_WEIGHT = 0.15  # of a constant's change, against an estimate's error, both as logarithms
ITERATION_COUNT = 20
STEP = 0.2  # of a logarithm. The estimates are rounded.
DAMPING = 0.5
POLL_INTERVAL_S = 0.5
RANDOM_SETTINGS = ("stop.target_macro_recall=0", "runtime.strict_inputs=false")
RANDOM_FIELDS = (
    "simulated_time_s", "version_count", "sensor_byte_count", "relay_byte_count",
    "disk_byte_count", "peak_disk_byte_count", "cpu_time_s", "wall_time_s",
)  # fmt: skip
QUANTILES = (0, 0.05, 0.25, 0.5, 0.75, 0.95, 1)
TOLERANCE = 1.5

Estimator = Callable[[], dict[str, Any]]


def measure_job(path: Path, process_limit: int | None, settings: list[str]) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name) / "run"
        command = [sys.executable, "-m", "orbitsplit", "run", path, "--output", directory]
        command += ["--no-report", *(f"--set={item}" for item in settings)]
        command += [f"--processes={process_limit}"] if process_limit else []
        started_s, memory_byte_count, peak_disk_byte_count = time.monotonic(), 0, 0
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while process.poll() is None:
            memory_byte_count = max(memory_byte_count, measure_pss(process.pid))
            if directory.exists():
                peak_disk_byte_count = max(peak_disk_byte_count, measure_directory_bytes(directory))
            try:
                process.wait(POLL_INTERVAL_S)
            except subprocess.TimeoutExpired:
                continue
        if process.returncode:  # A job with a violation or with depleted batteries has a result.
            print(f"{settings} exited with {process.returncode}", flush=True)
        summary = json.loads((directory / "summary.json").read_text())
        quantities = json.loads((directory / "verdict.json").read_text())["quantities"]
        disk_byte_count = measure_directory_bytes(directory)
        return {
            "simulated_time_s": summary["stop_time_s"],
            "version_count": summary["version_count"],
            **{
                f"{tier}_byte_count": quantities[f"{tier}_uplink_byte_count"]
                + quantities[f"{tier}_downlink_byte_count"]
                for tier in ("sensor", "relay")
            },
            "peak_disk_byte_count": max(peak_disk_byte_count, disk_byte_count),
            "wall_time_s": time.monotonic() - started_s,
            "cpu_time_s": summary["cpu_time_s"],
            "memory_byte_count": memory_byte_count,
            "disk_byte_count": disk_byte_count,
        }


def create_estimator(path: Path, process_limit: int | None, settings: list[str]) -> Estimator:
    world = build_world(load_scenario(path, settings))
    forecast = forecast_job(world)
    return partial(costs.estimate_costs, world, forecast, process_limit, capacity.measure_machine())


def compare_random_jobs(path: Path, seeds: range) -> None:
    """Run each job of `seeds` that the file `path` lacks, in one process, and print the ratios."""
    measurements, rows = json.loads(path.read_text()) if path.exists() else {}, {}
    scenario_path = SCENARIO_DIRECTORY / "lab.toml"
    for seed in seeds:
        settings = [*RANDOM_SETTINGS, *draw_settings(seed)]
        try:
            world = build_world(load_scenario(scenario_path, settings))
        except InputError as error:
            print(f"seed {seed} is invalid: {error}")
            continue
        if (case := f"random-{seed}") not in measurements:
            measurements[case] = measure_job(scenario_path, 1, settings)
            path.write_text(json.dumps(measurements, indent=2))
        forecast = forecast_job(world)
        estimate = costs.estimate_costs(world, forecast, 1, capacity.measure_machine())
        traffic, count = costs.estimate_traffic(world, forecast.workload), estimate["version_count"]
        relay_bytes = traffic["relay_uplink_per_version"] + traffic["relay_downlink_per_version"]
        estimate["sensor_byte_count"] = max(count, 1) * traffic["sensor_tier_per_version"]
        estimate["relay_byte_count"] = max(count, 1) * relay_bytes
        rows[seed] = [max(estimate[x], 1) / max(measurements[case][x], 1) for x in RANDOM_FIELDS]
    print(f"estimate / measurement of {len(rows)} jobs, at the quantiles {QUANTILES}")
    for field, ratios in zip(RANDOM_FIELDS, np.transpose(list(rows.values())), strict=True):
        outliers = np.compress(np.abs(np.log(ratios)) > math.log(TOLERANCE), list(rows)).tolist()
        print(f"  {field:22} {np.quantile(ratios, QUANTILES).round(2)}", end=" ")
        print(f"{(ratios < 0.9).sum()} below 0.9; {len(outliers)} beyond {TOLERANCE}: {outliers}")


def fit_constants(
    module: ModuleType, names: list[str], compute_ratios: Callable[[], np.ndarray]
) -> None:
    """Set the constants `names` of `module`, by Gauss-Newton steps on their logarithms."""
    initial = np.array([getattr(module, name) for name in names], float)

    def compute_residuals(offsets: np.ndarray) -> np.ndarray:
        vars(module).update(zip(names, (initial * np.exp(offsets)).tolist(), strict=True))
        return np.concatenate([np.log(compute_ratios()).ravel(), PRIOR_WEIGHT * offsets])

    offsets = np.zeros(len(names))
    for _ in range(ITERATION_COUNT):
        residuals = compute_residuals(offsets)
        slopes = [
            (compute_residuals(offsets + step) - compute_residuals(offsets - step)) / (2 * STEP)
            for step in STEP * np.eye(len(names))
        ]
        offsets -= DAMPING * np.linalg.lstsq(np.transpose(slopes), residuals)[0]
    compute_residuals(offsets)
    for name in names:
        value = float(f"{getattr(module, name):.2g}")
        setattr(
            module, name, math.ceil(value) if module is memory_estimate or value >= 10 else value
        )


def write_constants(module: ModuleType, names: list[str]) -> None:
    text = (path := Path(str(module.__file__))).read_text()
    for name in names:
        line = f"{name} = {getattr(module, name):_}"
        text = re.sub(rf"^{name} = .*?(?=  #|$)", line, text, count=1, flags=re.MULTILINE)
    path.write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurements", type=Path, help="a JSON file, which is created or extended")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--write", nargs="+", choices=KINDS, default=[])
    parser.add_argument("--random", nargs=2, type=int, metavar=("FIRST_SEED", "COUNT"))
    add_setting_options(parser)
    arguments = parser.parse_args()
    path = arguments.measurements
    if arguments.random:
        compare_random_jobs(path, range(arguments.random[0], sum(arguments.random)))
        return
    measurements, estimators = json.loads(path.read_text()) if path.exists() else {}, {}
    for case in arguments.cases:
        name, process_limit, settings = CASES[case]
        settings = [*COMMON_SETTINGS, *settings, *arguments.settings]
        job = SCENARIO_DIRECTORY / f"{name}.toml", process_limit, settings
        if case not in measurements:
            measurements[case] = measure_job(*job)
            path.write_text(json.dumps(measurements, indent=2))
        estimators[case] = create_estimator(*job)

    def compute_ratios(fields: tuple[str, ...]) -> np.ndarray:
        estimates = {case: estimate() for case, estimate in estimators.items()}
        return np.array(
            [
                [row[key] / measurements[case][key] for key in fields]
                for case, row in estimates.items()
            ]
        )

    for kind, (module, pattern, fields) in KINDS.items():
        names = [name for name in vars(module) if re.fullmatch(pattern, name)]
        before = compute_ratios(fields)
        fit_constants(module, names, partial(compute_ratios, fields))
        print(f"\n{', '.join(fields)}: estimate / measurement, before and after the fit")
        for case, former, fitted in zip(estimators, before, compute_ratios(fields), strict=True):
            print(f"  {case:24} {former.round(2)} {fitted.round(2)}")
        print(*(f"  {name} = {getattr(module, name):_}" for name in names), sep="\n")
        if kind in arguments.write:
            write_constants(module, names)


if __name__ == "__main__":
    main()
