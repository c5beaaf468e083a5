"""How many clips of each class each relay has. A sensor's clips count at its home relay."""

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
    clip_sensors, labels = list_held_labels(dataset, partition)
    counts = np.bincount(sensors.home_relay[clip_sensors] * dataset.class_count + labels)
    holders, classes = np.divmod(np.flatnonzero(counts), dataset.class_count)
    return Holdings(
        holders, relays.region_index[holders], classes, counts[counts > 0], len(relays.region_names)
    )


def list_held_labels(dataset: Dataset, partition: Partition) -> tuple[Integers, Integers]:
    """Return the sensor and the class of each label of each clip that a sensor ever holds."""
    clip_sensors = np.repeat(np.arange(len(partition.clip_counts)), np.diff(partition.offsets))
    labels = dataset.train_labels[partition.clip_indices]
    if dataset.is_multilabel:
        held_clips, labels = labels.nonzero()
        clip_sensors = clip_sensors[held_clips]
    return clip_sensors, labels
