"""A summary of how unevenly a partition spreads the classes."""

from typing import Any

import numpy as np

from orbitsplit.data.datasets import Dataset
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
    clip_sensors = np.repeat(np.arange(sensors.count), partition.clip_counts)
    labels = dataset.train_labels[partition.clip_indices]
    if dataset.is_multilabel:
        held_clips, labels = labels.nonzero()
        clip_sensors = clip_sensors[held_clips]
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


def _summarize_counts(counts: Integers) -> dict[str, float]:
    return {"min": int(counts.min()), "median": float(np.median(counts)), "max": int(counts.max())}
