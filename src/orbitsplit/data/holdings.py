"""How many clips of each class each relay has. A sensor's clips count at its home relay."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from orbitsplit.data.datasets import Dataset
from orbitsplit.data.partition import Partition
from orbitsplit.data.shares import Integers
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.sensors import Sensors


class Holdings(NamedTuple):
    """One entry for each pair of a relay and a class that it has, by relay."""

    relays: Integers
    regions: Integers
    classes: Integers
    clip_counts: Integers
    region_count: int


def list_holdings(
    dataset: Dataset, partition: Partition, relays: Relays, sensors: Sensors
) -> Holdings:
    counts = count_relay_labels(dataset, partition, relays, sensors)
    holders, classes = counts.nonzero()
    return Holdings(
        holders, relays.region_index[holders], classes, counts[counts > 0], len(relays.region_names)
    )


def count_relay_labels(
    dataset: Dataset, partition: Partition, relays: Relays, sensors: Sensors
) -> Integers:
    """Return the clip counts by relay and class."""
    counts = np.zeros(relays.count * dataset.class_count, np.int64)
    for holders, labels in iterate_held_labels(dataset, partition):
        np.add.at(counts, sensors.home_relay[holders] * dataset.class_count + labels, 1)
    return counts.reshape(relays.count, -1)


def iterate_held_labels(
    dataset: Dataset, partition: Partition
) -> Iterator[tuple[Integers, Integers]]:
    """Yield by block the sensor and the class of each label of each clip that a sensor ever holds."""
    for rows, holders in partition.iterate_blocks():
        indices = partition.clip_indices[rows]
        if partition.is_labelled is not None:
            is_labelled = partition.is_labelled[indices]
            holders, indices = holders[is_labelled], indices[is_labelled]
        labels = dataset.train_labels[indices]
        clips, labels = labels.nonzero() if dataset.is_multilabel else (slice(None), labels)
        yield holders[clips], labels
