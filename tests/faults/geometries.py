"""Small fault-free jobs over random geometries and settings.

`python -m tests.faults.geometries --seeds 200 --workers 8` prints one JSON line for each seed,
then the refusals by reason. It exits with 1 if a job that starts fails or violates a promise.
With `--crossing-count N`, the round's state can cross one crosslink N times in a pass window.
"""

import argparse
import json
import random
import re
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.campaigns.harness import PROGRAM, TINY_SCENARIO_PATH, Job
from tests.seeded.scenarios import draw_commit_rule

from orbitsplit.errors import InputError
from orbitsplit.scenario import format_scenario, load_scenario
from orbitsplit.scenario.link_budget import ROUND_STATE_SIZE_IN_VERSIONS
from orbitsplit.simulation.world import build_world
from orbitsplit.units import to_seconds

COMMAND_TIMEOUT_S = 240
INPUT_ERROR_STATUS = 2
# From this seed on, a job has any orbital phase and any commit rule.
FIRST_PHASE_SEED = 1_000_000_000


def draw_overrides(seed):
    generator = random.Random(seed)
    choose = generator.choice
    inclination_deg = choose([30, 53, 53, 70, 87, 98])
    max_latitude_deg = min(inclination_deg, 80)
    regions = [
        {
            "name": f"region{index}",
            "latitude_deg": round(generator.uniform(-max_latitude_deg, max_latitude_deg), 1),
            "longitude_deg": round(generator.uniform(-180, 180), 1),
            "radius_km": choose([20, 100, 600]),
            "relay_count": choose([1, 2, 3, 6]),
        }
        for index in range(choose([1, 2, 2, 3, 4]))
    ]
    satellite_count, plane_count = choose([(24, 4), (30, 3), (40, 5), (40, 5), (48, 6), (66, 6)])
    overrides = {
        "seed": seed,
        "fleet.regions": regions,
        "fleet.sensors_per_relay": 4,
        "mobility.max_distance_km": 40_000,
        "constellation.kind": choose(["walker_delta", "walker_delta", "walker_star"]),
        "constellation.satellite_count": satellite_count,
        "constellation.plane_count": plane_count,
        "constellation.first_node_longitude_deg": 0,
        "constellation.altitude_km": choose([700, 1000, 1200, 1200, 2000]),
        "constellation.inclination_deg": inclination_deg,
        "constellation.min_elevation_deg": choose([10, 25, 40, 50, 60]),
        "constellation.min_pass_s": choose([0, 30, 120]),
        "links.crosslink_range_km": 9000,
        "links.crosslink_kbit_s": choose([100, 10000, 10000]),
        "links.relay_uplink_kbit_s": choose([0.25, 2, 256, 256]),
        "links.relay_downlink_kbit_s": choose([0.5, 4, 1000, 1000]),
        "links.satellite_uplink_kbit_s": choose([2, 768, 768]),
        "training.sensor_step_s": choose([4, 4, 4, 20, 100]),
        "sensors.step_time_sigma": choose([0, 0, 0.5]),
        "round.duration_s": choose([60, 120, 480, 480, 1000, 3000]),
        "round.handoff": generator.random() < 0.85,
        "round.max_staleness_versions": choose([0, 1, 4, 4]),
        "stop.max_versions": 10,
    }
    if seed >= FIRST_PHASE_SEED:
        overrides["constellation.first_node_longitude_deg"] = generator.randrange(360)
        if generator.random() < 0.5:
            overrides |= draw_commit_rule(generator, sum(item["relay_count"] for item in regions))
    return overrides


def draw_slow_crosslink_overrides(seed, crossing_count):
    """Return the geometry of `seed` with a larger model, and the crosslinks as its bottleneck."""
    overrides = draw_overrides(seed) | {
        "model.conv_channels": [16, 64],
        "links.relay_uplink_kbit_s": 256,
        "links.relay_downlink_kbit_s": 1000,
        "links.satellite_uplink_kbit_s": 768,
        "links.allow_insufficient_rate": True,
    }
    world = build_world(load_scenario(TINY_SCENARIO_PATH, overrides))
    state_kbit = ROUND_STATE_SIZE_IN_VERSIONS * len(world.learner.initial_version) / 125
    kbit_s = crossing_count * state_kbit / to_seconds(world.timing.pass_window_us)
    return overrides | {"links.crosslink_kbit_s": kbit_s}


def run_geometry(overrides, directory):
    """Run and verify one job. Return why `run` refused it, if it did, and the job's problems."""
    path, output_directory = directory / "job.toml", directory / "run"
    path.write_text(format_scenario(load_scenario(TINY_SCENARIO_PATH, overrides)))
    options = ["--processes=1", "--no-report", f"--output={output_directory}"]
    job = Job(output_directory, [*PROGRAM, "run", str(path), *options], COMMAND_TIMEOUT_S)
    exit_status = job.wait_for_exit()
    if exit_status == INPUT_ERROR_STATUS:
        return {"refusal": job.read_log_tail(), "problems": []}
    if exit_status is None or not job.read_checks():
        return {"refusal": None, "problems": [f"exit status {exit_status}: {job.read_log_tail()}"]}
    summary = job.read_summary()
    problems = [summary["reason"]] if summary["status"] == "failed" else []
    for check in job.read_checks():
        problems += [f"{check['promise']}: {violation}" for violation in check["violations"]]
    return {"refusal": None, "problems": problems}


def run_seed(seed, crossing_count=None):
    try:
        overrides = (
            draw_slow_crosslink_overrides(seed, crossing_count)
            if crossing_count
            else draw_overrides(seed)
        )
    except InputError as error:
        return {"seed": seed, "refusal": str(error), "problems": []}
    with tempfile.TemporaryDirectory() as directory:
        return {"seed": seed} | run_geometry(overrides, Path(directory))


def run_search():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--crossing-count", type=float)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    failure_count, refusal_counts = 0, Counter()
    with ProcessPoolExecutor(arguments.workers) as executor:
        for result in executor.map(
            partial(run_seed, crossing_count=arguments.crossing_count), seeds
        ):
            print(json.dumps(result), flush=True)
            failure_count += bool(result["problems"])
            if result["refusal"]:
                refusal_counts[re.sub(r"\d[\d.,]*", "N", result["refusal"])] += 1
    print(json.dumps({"failure_count": failure_count, "refusal_counts": refusal_counts}))
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(run_search())
