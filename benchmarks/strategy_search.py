"""Compare merge strategies by versions to target, on ideal links with imposed staleness.

    python benchmarks/strategy_search.py SWEEP.toml --variant "" --variant strategy.optimizer=fedadam

Each variant is a space-separated list of overrides. The sweep's seeds are replaced by `--seeds`.
"""

import argparse
import functools
import multiprocessing
import statistics
from pathlib import Path

import numpy as np
from ideal_fleet import IdealFleet

from orbitsplit.scenario import Scenario, apply_overrides, load_scenario, load_sweep

# The fraction of relays that contribute to a version, and the probability of each staleness.
ARRIVALS = {
    "fresh": (1.0, [0.9, 0.1]),
    "stale": (1.0, [0.4, 0.6]),
    "burst": (0.25, [0.3, 0.4, 0.2, 0.1]),
    "outage": (1.0, [0.9, 0.1]),  # and every fourth version has 1 to 10 old contributions
}


def draw_arrivals(
    pattern: str, version: int, relays: np.ndarray, generator: np.random.Generator
) -> list[tuple[int, int]]:
    """Return the (relay, base version) of each contribution to `version`. Relays take turns."""
    fraction, probabilities = ARRIVALS[pattern]
    count = max(round(fraction * len(relays)), 1)
    selected = np.roll(relays, -count * version)[:count]
    if pattern == "outage" and version % 4 == 0:
        selected = generator.permutation(relays)[: generator.integers(1, 11)]
        probabilities = [0, 0.25, 0.25, 0.25, 0.25]
    staleness = generator.choice(len(probabilities), len(selected), p=probabilities)
    return list(
        zip(selected.tolist(), np.maximum(version - 1 - staleness, 0).tolist(), strict=True)
    )


def run_job(arguments: argparse.Namespace, scenario: Scenario) -> tuple[float, list[float], float]:
    """Return the versions to target, the macro recalls, and the worst class's late mean recall."""
    fleet, generator = IdealFleet(scenario), np.random.default_rng(scenario.seed)
    relays = generator.permutation(fleet.relays.count)
    target_version, evaluations = float("inf"), []
    for version in range(1, arguments.versions + 1):
        arrivals = draw_arrivals(arguments.arrivals, version, relays, generator)
        file = fleet.commit_version([(fleet.train_relay(*pair), pair[1]) for pair in arrivals])
        evaluations.append(fleet.learner.evaluate(file))
        if version > 1 and min(item.macro_recall for item in evaluations[-2:]) >= arguments.target:
            target_version = min(target_version, version)
            if not arguments.full:
                break
    worst_recall = np.nanmin(np.mean([item.recalls for item in evaluations[-3:]], axis=0))
    return target_version, [item.macro_recall for item in evaluations], float(worst_recall)


def list_scenarios(arguments: argparse.Namespace, variant: str) -> list[Scenario]:
    """Return one job for each seed, cycling through the sweep's settings of the first seed."""
    overrides = [*arguments.set, *variant.split()]
    if arguments.scenario:
        scenarios = [load_scenario(arguments.path)]
    else:
        jobs = load_sweep(arguments.path, ()).jobs
        scenarios = [job.scenario for job in jobs if job.scenario.seed == jobs[0].scenario.seed]
    return [
        apply_overrides(scenarios[index % len(scenarios)], [*overrides, f"seed={seed}"])
        for index, seed in enumerate(arguments.seeds)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--scenario", action="store_true", help="the file is one scenario")
    parser.add_argument("--variant", action="append", required=True)
    parser.add_argument("--set", action="append", default=[], help="an override for all variants")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(21, 29))
    parser.add_argument("--arrivals", choices=ARRIVALS, default="fresh")
    parser.add_argument("--target", type=float, default=0.54)
    parser.add_argument("--versions", type=int, default=45)
    parser.add_argument("--full", action="store_true", help="continue after the target")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    jobs = [job for variant in arguments.variant for job in list_scenarios(arguments, variant)]
    with multiprocessing.get_context("fork").Pool(arguments.processes) as pool:
        results = pool.imap(functools.partial(run_job, arguments), jobs)
        for variant in arguments.variant:
            versions, curves, worst_recalls = zip(
                *(next(results) for _ in arguments.seeds), strict=True
            )
            mean_curve = [f"{statistics.mean(values):.2f}" for values in zip(*curves, strict=False)]
            print(
                f"{variant or 'default'}: median {statistics.median(versions)} of {list(versions)}; "
                f"final macro recall {statistics.mean(curve[-1] for curve in curves):.3f}, "
                f"worst class {statistics.mean(worst_recalls):.3f}; mean curve {' '.join(mean_curve)}",
                flush=True,
            )


if __name__ == "__main__":
    main()
