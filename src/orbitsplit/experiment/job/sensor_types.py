"""The sensor types in a job's `run.json` and `summary.json`."""

from typing import Any

import numpy as np

from orbitsplit.experiment.job.history_totals import HistoryTotals, hash_result
from orbitsplit.protocol.training.steps import measure_round_messages
from orbitsplit.records.names import parse_contribution_id
from orbitsplit.records.run import Run
from orbitsplit.simulation.world import World


def describe_type_costs(world: World, type_index: int) -> dict[str, Any]:
    """Each value has an item for each phase of a fork."""
    versions = (0, *(fork.version for fork in world.scenario.before_fork))
    return {
        "step_message_byte_counts": [
            measure_round_messages(world, version)[type_index]._asdict() for version in versions
        ],
        "sensor_step_flop_counts": [
            world.get_phase(version).learner.sensor_costs[type_index].step_flop_count
            for version in versions
        ],
    }


def describe_types(world: World) -> dict[str, Any]:
    """Return the keys of `run.json`, or nothing without types."""
    if not (types := world.scenario.sensors.types):
        return {}
    return {
        "sensor_types": [
            {"name": item.name, "cut": costs.cut, **describe_type_costs(world, index)}
            for index, (item, costs) in enumerate(
                zip(types, world.learner.sensor_costs, strict=True)
            )
        ],
        "sensor_type_indices": world.sensors.type_index.tolist(),
    }


def summarize_types(run: Run, totals: HistoryTotals) -> dict[str, dict[str, Any]]:
    """Return `sensor_types` of `summary.json`. Its clips are those of all versions' contributions."""
    types = run.info["sensor_types"]
    merged_keys = np.fromiter(
        (
            hash_result(
                *parse_contribution_id(entry["id"]),
                entry["clip_count"],
                bytes.fromhex(entry["payload_digest"]),
            )
            for manifest in run.iterate_manifests()
            for entry in manifest["contributions"]
        ),
        np.int64,
    )
    results = np.concatenate([np.zeros((0, 1 + len(types)), np.int64), *totals.type_results])
    results = results[np.unique(results[:, 0], return_index=True)[1]]  # A relay may repeat one.
    clip_counts = results[np.isin(results[:, 0], merged_keys), 1:].sum(axis=0).tolist()
    sensor_counts = np.bincount(run.info["sensor_type_indices"], minlength=len(types)).tolist()
    return {
        item["name"]: {
            "cut": item["cut"],
            "sensor_count": sensor_counts[index],
            "trained_clip_count": clip_counts[index],
            **costs,
        }
        for index, (item, costs) in enumerate(
            zip(types, totals.traffic.sum_by_type(run), strict=True)
        )
    }
