"""A summary of how unevenly a partition spreads the classes."""

from typing import Any

import numpy as np

from orbitsplit.data.datasets import Dataset
from orbitsplit.data.holdings import count_relay_labels, iterate_held_labels
from orbitsplit.data.partition import Partition
from orbitsplit.data.shares import Integers
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors


def summarize_skew(
    dataset: Dataset, partition: Partition, relays: Relays, sensors: Sensors
) -> dict[str, Any]:
    """Return JSON-compatible statistics. A sensor's clips count at its home relay.

    `sensor_distance` and `relay_distance` are the clip-weighted mean total variation distance
    between a node's class distribution and the fleet's: 0 without skew, near 1 for one class each.
    A clip counts once for each of its labels.
    """
    class_count = dataset.class_count
    relay_counts = count_relay_labels(dataset, partition, relays, sensors)
    class_totals, label_count = relay_counts.sum(axis=0), max(relay_counts.sum(), 1)
    summary: dict[str, Any] = {
        "held_clip_count": len(partition.clip_indices),
        "distinct_clip_count": len(partition.list_distinct_clips(None)),
        "train_clip_count": len(dataset.train_labels),
        "empty_sensor_count": int(np.count_nonzero(partition.clip_counts == 0)),
        "clips_per_sensor": _summarize_counts(partition.clip_counts),
        "clips_by_class": class_totals.tolist(),
        "unheld_classes": [dataset.class_names[k] for k in np.flatnonzero(class_totals == 0)],
    }
    if (is_labelled := partition.is_labelled) is not None:
        summary["labelled_clip_count"] = int(is_labelled.sum())
        summary["held_labelled_clip_count"] = int(is_labelled[partition.clip_indices].sum())
    sensor_blocks = (
        np.unique(holders * class_count + labels, return_counts=True)
        for holders, labels in iterate_held_labels(dataset, partition)
    )
    relay_blocks = [(np.flatnonzero(relay_counts), relay_counts[relay_counts > 0])]
    for tier, node_count, blocks in (
        ("sensor", sensors.count, sensor_blocks),
        ("relay", relays.count, relay_blocks),
    ):
        species_counts, holder_counts = np.zeros(node_count, int), np.zeros(class_count, int)
        excess_count = 0.0
        for keys, counts in blocks:
            nodes, classes = np.divmod(keys, class_count)
            np.add.at(species_counts, nodes, 1)
            np.add.at(holder_counts, classes, 1)
            indices = nodes - nodes[:1]
            expected = np.bincount(indices, counts)[indices] * class_totals[classes] / label_count
            excess_count += np.maximum(counts - expected, 0).sum()
        summary[f"species_per_{tier}"] = _summarize_counts(species_counts)
        summary[f"{tier}s_by_class"] = holder_counts.tolist()
        summary[f"{tier}_distance"] = float(excess_count / label_count)
    return summary


def list_class_holders(
    dataset: Dataset, partition: Partition, relays: Relays, sensors: Sensors
) -> list[dict[str, Any]]:
    """Return, by class, its clips in each region, and its relays as ranges such as `0-3 7`."""
    holders = []
    for relay_counts in count_relay_labels(dataset, partition, relays, sensors).T:
        edges = np.flatnonzero(np.diff(relay_counts > 0, prepend=False, append=False))
        ranges = (
            f"{first}-{end - 1}" if end - first > 1 else str(first)
            for first, end in edges.reshape(-1, 2).tolist()
        )
        region_counts = np.bincount(relays.region_index, relay_counts, len(relays.region_names))
        holders.append(
            {"region_clip_counts": region_counts.astype(int).tolist(), "relays": " ".join(ranges)}
        )
    return holders


def _summarize_counts(counts: Integers) -> dict[str, float]:
    return {"min": int(counts.min()), "median": float(np.median(counts)), "max": int(counts.max())}
