"""Measure how far macro recall falls after a model has converged, with ideal links.

    python benchmarks/strategy_stability.py --set data.path=wildlife30.npz --relays 10 20

A decrease is measured from the median of the previous 20 versions, from version 30 on. With the
arrivals `regional`, 20% to 90% of the relays are absent for 3 to 60 of every 80 versions.
Exits with 1 if a decrease exceeds 0.04.
"""

import argparse
import functools
import itertools
import multiprocessing
import statistics
import sys

import numpy as np
from ideal_fleet import ARRIVALS, IdealFleet, draw_arrivals
from threadpoolctl import threadpool_limits

from orbitsplit.scenario import apply_overrides, load_scenario

MAX_DECREASE = 0.04
FIRST_CONVERGED_VERSION = 30
WINDOW_VERSION_COUNT = 20
OUTAGE_PERIOD_VERSION_COUNT = 80


def select_connected_relays(relay_count: int, version: int, seed: int) -> np.ndarray:
    relays = np.arange(relay_count)
    period, offset = divmod(version - FIRST_CONVERGED_VERSION, OUTAGE_PERIOD_VERSION_COUNT)
    if period < 0:
        return relays
    generator = np.random.default_rng([seed, period])
    if offset >= generator.choice([3, 10, 30, 60]):
        return relays
    connected_count = max(1, round(relay_count * generator.choice([0.1, 0.2, 0.5, 0.8])))
    return np.roll(relays, generator.integers(relay_count))[:connected_count]


def measure_decrease(arguments: argparse.Namespace, job: tuple[int, str, int]) -> float:
    """Print the row of `job`, and return its largest decrease."""
    relay_count, pattern, seed = job
    scenario = load_scenario(None, {"fleet.regions": [{"relay_count": relay_count}], "seed": seed})
    fleet = IdealFleet(apply_overrides(scenario, arguments.set))
    generator, recalls = np.random.default_rng(seed), [0.0]
    threadpool_limits(1)
    for version in range(1, arguments.versions + 1):
        if pattern == "regional":
            relays = select_connected_relays(relay_count, version, seed)
            arrivals = draw_arrivals("fresh", version, relays, generator)
        else:
            arrivals = draw_arrivals(pattern, version, np.arange(relay_count), generator)
        file = fleet.commit_version([(fleet.train_relay(*pair), pair[1]) for pair in arrivals])
        evaluation = fleet.learner.evaluate(file)
        recalls.append(evaluation.macro_recall)
    decrease, worst_version = max(
        (statistics.median(recalls[index - WINDOW_VERSION_COUNT : index]) - recalls[index], index)
        for index in range(FIRST_CONVERGED_VERSION, len(recalls))
    )
    print(
        f"| {relay_count} | {pattern} | {seed} | {decrease:.3f} | {worst_version} | "
        f"{statistics.median(recalls[-WINDOW_VERSION_COUNT:]):.3f} | {evaluation.loss:.2f} |",
        flush=True,
    )
    return decrease


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--set", action="append", default=[], help="an override for all jobs")
    parser.add_argument("--relays", type=int, nargs="+", default=[10])
    parser.add_argument(
        "--arrivals", nargs="+", choices=[*ARRIVALS, "regional"], default=["fresh", "regional"]
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[21])
    parser.add_argument("--versions", type=int, default=2000)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    jobs = itertools.product(arguments.relays, arguments.arrivals, arguments.seeds)
    print(
        "| Relays | Arrivals | Seed | Largest decrease | At version | Final recall | Test loss |\n"
        f"{'|---' * 7}|",
        flush=True,
    )
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        decreases = pool.map(functools.partial(measure_decrease, arguments), jobs, chunksize=1)
    sys.exit(max(decreases) > MAX_DECREASE)


if __name__ == "__main__":
    main()
