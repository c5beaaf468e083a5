"""How the sensors' duty cycles spread a job's versions over simulated time."""

from typing import NamedTuple

import numpy as np

from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, to_microseconds

MAX_WAKE_COUNT = 2000  # The forecast extrapolates from this many waking periods.


class Timeline(NamedTuple):
    version_count: int
    duration_us: int
    longest_sleep_us: int = 0  # without a sensor that stays awake for a training


def forecast_timeline(world: World, round_us: int) -> Timeline:
    """Return the timeline of a job that runs to its limit, with rounds of at least `round_us`.

    Contacts are ignored. A round needs one sensor that is awake for a training, or for as long as
    it ever is.
    """
    stop, sensors = world.scenario.stop, world.sensors
    end_us = NEVER_US if stop.max_time_s is None else to_microseconds(stop.max_time_s)
    can_train = (world.partition.clip_counts > 0) & (sensors.awake_us > 0)
    columns = (sensors.duty_period_us, sensors.wake_time_us, sensors.awake_us)
    period_us, wake_us, awake_us = (column[can_train] for column in columns)
    count = closed_us = sleep_us = 0
    if can_train.any() and (awake_us < period_us).all():
        usable_us = np.maximum(awake_us - world.timing.training_us, 1)  # for a training's start
        usable_until_us = 0
        for _ in range(MAX_WAKE_COUNT):
            starts_us = closed_us - (closed_us - wake_us) % period_us
            starts_us += period_us * (starts_us + usable_us <= closed_us)
            start_us = max(int(starts_us.min()), closed_us)
            if start_us > closed_us + round_us:
                sleep_us = max(sleep_us, start_us - usable_until_us)
            if start_us >= end_us:
                return Timeline(count, end_us, sleep_us)
            usable_until_us = int((starts_us + usable_us)[starts_us <= start_us].max())
            first_us = max(closed_us + round_us, start_us + world.timing.training_us)
            later_count = max(-((first_us - min(usable_until_us, end_us)) // round_us), 0)
            later_count = min(later_count, stop.max_versions - count - 1)
            count, closed_us = count + 1 + later_count, first_us + later_count * round_us
            if count == stop.max_versions or closed_us >= end_us:
                return Timeline(count, min(closed_us, end_us), sleep_us)
        round_us = closed_us // count
    rest_count = min(stop.max_versions - count, -((closed_us - end_us) // round_us))
    return Timeline(count + rest_count, min(closed_us + rest_count * round_us, end_us), sleep_us)
