"""Central training on a learner of `create_learner`, whose sensors every relay has a copy of."""

import numpy as np

from orbitsplit.data.partition import Partition
from orbitsplit.learning.training.central import iterate_central_versions


def train_centrally(learner, relay_count, *arguments, **keywords):
    partition, fleet = learner.partition, object.__new__(type(learner))
    counts = np.tile(partition.clip_counts, relay_count)
    clip_indices = np.tile(partition.clip_indices, relay_count)
    vars(fleet).update(vars(learner))
    fleet.partition = Partition(clip_indices, np.cumsum([0, *counts]), counts)
    homes = np.repeat(range(relay_count), len(partition.clip_counts))
    return iterate_central_versions(fleet, homes, relay_count, *arguments, **keywords)
