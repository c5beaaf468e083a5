"""Compare each version's macro recall with that under statistics recomputed on pooled clips.

python benchmarks/statistics_lag.py SCENARIO.toml --set model.factory=model.py:create_model
"""

import argparse
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import torch
from ideal_fleet import ARRIVALS, IdealFleet, draw_arrivals
from threadpoolctl import threadpool_limits

from orbitsplit.learning.layout import format_tensors, parse_tensors
from orbitsplit.learning.models.torch_bindings import load_state
from orbitsplit.learning.models.torch_model import create_user_module
from orbitsplit.scenario import Scenario, apply_overrides, load_scenario

POOLED_CLIP_COUNT = 1000


@torch.no_grad()
def recompute_statistics(fleet: IdealFleet, version_file: bytes) -> bytes:
    scenario, dataset = fleet.scenario, fleet.learner.dataset
    model = create_user_module(scenario.model, dataset.input_shape, dataset.class_count, 0)
    load_state(model.train(), parse_tensors(version_file))
    for layer in model.modules():
        if getattr(layer, "track_running_stats", False):
            vars(layer)["momentum"] = 1.0
    indices = np.random.default_rng(0).permutation(len(dataset.train_images))[:POOLED_CLIP_COUNT]
    model(torch.tensor(dataset.train_images[indices]))
    return format_tensors({name: value.numpy() for name, value in model.state_dict().items()})


def iterate_recalls(
    scenario: Scenario, pattern: str, versions: list[int]
) -> Iterator[tuple[float, float]]:
    """Yield the macro recall of each of `versions`, as stored and with recomputed statistics."""
    fleet, generator = IdealFleet(scenario), np.random.default_rng(scenario.seed)
    relays = generator.permutation(fleet.relays.count)
    for version in range(1, max(versions) + 1):
        arrivals = draw_arrivals(pattern, version, relays, generator)
        file = fleet.commit_version([(fleet.train_relay(*pair), pair[1]) for pair in arrivals])
        if version in versions:
            stored, recomputed = map(
                fleet.learner.evaluate, (file, recompute_statistics(fleet, file))
            )
            yield stored.macro_recall, recomputed.macro_recall


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path)
    parser.add_argument("--set", action="append", default=[], help="an override")
    parser.add_argument("--arrivals", choices=ARRIVALS, default="fresh")
    parser.add_argument("--versions", type=int, nargs="+", default=[4, 8, 12, 16, 20])
    arguments = parser.parse_args()
    scenario = apply_overrides(load_scenario(arguments.path), arguments.set)
    threadpool_limits(1)
    recalls = iterate_recalls(scenario, arguments.arrivals, arguments.versions)
    for version, (stored, recomputed) in zip(sorted({*arguments.versions}), recalls, strict=True):
        print(f"version {version}: {stored:.3f} stored, {recomputed:.3f} recomputed", flush=True)


if __name__ == "__main__":
    main()
