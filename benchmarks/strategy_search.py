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
from ideal_fleet import ARRIVALS, iterate_evaluations

from orbitsplit.scenario import Scenario, apply_overrides, load_scenario, load_sweep


def run_job(arguments: argparse.Namespace, scenario: Scenario) -> tuple[float, list[float], float]:
    """Return the versions to target, the macro recalls, and the worst class's late mean recall."""
    curve = iterate_evaluations(scenario, arguments.arrivals)
    target_version, evaluations = float("inf"), []
    for version in range(1, arguments.versions + 1):
        evaluations.append(next(curve))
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
