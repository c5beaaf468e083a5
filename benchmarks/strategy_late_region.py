"""Measure how fast a strategy learns the exclusive species of a region that connects late.

    python benchmarks/strategy_late_region.py --set data.path=wildlife30.npz \
        --variant "" --variant strategy.optimizer=fedavg

Each variant is a space-separated list of overrides. Links are ideal.
"""

import argparse
import multiprocessing

import numpy as np
from ideal_fleet import IdealFleet, draw_arrivals
from threadpoolctl import threadpool_limits

from orbitsplit.scenario import Scenario, apply_overrides, load_scenario

FLEET_SETTINGS = {
    "fleet.sensors_per_relay": 100,
    "fleet.regions": [
        {"name": "early", "relay_count": 12},
        {"name": "late", "relay_count": 3, "exclusive_species": [0, 6, 18, 28]},
    ],
}
VERSION_OFFSETS = (0, 5, 10, 20)


def measure_late_recalls(scenario: Scenario, outage_version_count: int) -> list[float]:
    """Return the last region's exclusive species' mean recall at `VERSION_OFFSETS` after it joins."""
    fleet, generator = IdealFleet(scenario), np.random.default_rng(scenario.seed)
    region, recalls = scenario.fleet.regions[-1], []
    for version in range(1, outage_version_count + max(VERSION_OFFSETS) + 1):
        absent_count = region.relay_count if version <= outage_version_count else 0
        relays = np.arange(fleet.relays.count - absent_count)
        arrivals = draw_arrivals("fresh", version, relays, generator)
        with threadpool_limits(1):
            file = fleet.commit_version([(fleet.train_relay(*pair), pair[1]) for pair in arrivals])
            if version - outage_version_count in VERSION_OFFSETS:
                class_recalls = np.array(fleet.learner.evaluate(file).recalls)
                recalls.append(float(class_recalls[list(region.exclusive_species)].mean()))
    return recalls


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--variant", action="append", required=True)
    parser.add_argument("--set", action="append", default=[], help="an override for all variants")
    parser.add_argument("--outage-versions", type=int, default=90)
    parser.add_argument("--seeds", type=int, nargs="+", default=[21, 22, 23])
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    scenario = apply_overrides(load_scenario(None, FLEET_SETTINGS), arguments.set)
    jobs = [
        (apply_overrides(scenario, [*variant.split(), f"seed={seed}"]), arguments.outage_versions)
        for variant in arguments.variant
        for seed in arguments.seeds
    ]
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        results = np.array(pool.starmap(measure_late_recalls, jobs, chunksize=1))
    means = results.reshape(len(arguments.variant), len(arguments.seeds), -1).mean(axis=1)
    print(f"Mean recall {VERSION_OFFSETS} versions after the outage")
    for variant, recalls in zip(arguments.variant, means, strict=True):
        print(f"{variant or 'default'}: {' '.join(f'{recall:.2f}' for recall in recalls)}")


if __name__ == "__main__":
    main()
