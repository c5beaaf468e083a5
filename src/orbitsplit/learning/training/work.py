"""The work of a round in which every relay trains on its home sensors, and no step is lost."""

from typing import NamedTuple

import numpy as np

from orbitsplit.learning.layout import Array
from orbitsplit.scenario.sections.learning import Training


class RelayWork(NamedTuple):
    """Each field has an item for each relay."""

    sensor_counts: Array
    batch_counts: Array  # of all those sensors together, expected under a uniform draw

    def count_clips(self, settings: Training) -> int:
        return int(self.batch_counts.sum()) * settings.batch_size


def count_relay_work(
    settings: Training, clip_counts: Array, home_relays: Array, relay_count: int
) -> RelayWork:
    """`clip_counts` and `home_relays` have an item for each sensor."""
    has_clips = clip_counts > 0
    homes, step_counts = home_relays[has_clips], settings.count_steps(clip_counts[has_clips])
    eligible_counts = np.bincount(homes, minlength=relay_count)
    sensor_counts = np.minimum(eligible_counts, settings.sensors_per_round)
    totals = sensor_counts * np.bincount(homes, step_counts, relay_count)
    batch_counts = np.rint(totals / np.maximum(eligible_counts, 1)).astype(np.int64)
    return RelayWork(sensor_counts, batch_counts)


def estimate_round_steps(settings: Training, step_counts: Array) -> int:
    """A round lasts as long as the sensor with the most steps in a draw among `step_counts`."""
    quantile = 1 - 1 / (settings.sensors_per_round + 1)
    return int(np.quantile(step_counts, quantile, method="higher"))
