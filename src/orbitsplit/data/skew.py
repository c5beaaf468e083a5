"""A summary of how unevenly a partition spreads the classes."""

from typing import Any

import numpy as np

from orbitsplit.data.datasets import Dataset
from orbitsplit.data.holdings import list_held_labels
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
    clip_sensors, labels = list_held_labels(dataset, partition)
    class_totals = np.bincount(labels, minlength=class_count)
    summary: dict[str, Any] = {
        "held_clip_count": len(partition.clip_indices),
        "distinct_clip_count": int(np.count_nonzero(np.bincount(partition.clip_indices))),
        "train_clip_count": len(dataset.train_labels),
        "empty_sensor_count": int(np.count_nonzero(partition.clip_counts == 0)),
        "clips_per_sensor": _summarize_counts(partition.clip_counts),
        "clips_by_class": class_totals.tolist(),
        "unheld_classes": [dataset.class_names[k] for k in np.flatnonzero(class_totals == 0)],
    }
    for tier, node_count, sensor_nodes in (
        ("sensor", sensors.count, np.arange(sensors.count)),
        ("relay", relays.count, sensors.home_relay),
    ):
        clip_nodes = sensor_nodes[clip_sensors]
        keys, counts = np.unique(clip_nodes * class_count + labels, return_counts=True)
        nodes, classes = np.divmod(keys, class_count)
        expected = np.bincount(nodes, counts)[nodes] * class_totals[classes] / len(labels)
        species_counts = np.bincount(nodes, minlength=node_count)
        summary[f"species_per_{tier}"] = _summarize_counts(species_counts)
        summary[f"{tier}s_by_class"] = np.bincount(classes, minlength=class_count).tolist()
        summary[f"{tier}_distance"] = float(np.maximum(counts - expected, 0).sum() / len(labels))
    return summary


def list_class_holders(
    dataset: Dataset, partition: Partition, relays: Relays, sensors: Sensors
) -> list[dict[str, Any]]:
    """Return, by class, its clips in each region, and its relays as ranges such as `0-3 7`."""
    clip_sensors, labels = list_held_labels(dataset, partition)
    keys = labels.astype(np.int64) * relays.count + sensors.home_relay[clip_sensors]
    counts = np.bincount(keys, minlength=dataset.class_count * relays.count)
    holders = []
    for relay_counts in counts.reshape(-1, relays.count):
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
