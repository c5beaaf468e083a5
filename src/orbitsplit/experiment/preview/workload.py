"""The counts from which a job's time and disk are estimated."""

from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.experiment.preview.duty_cycles import forecast_timeline
from orbitsplit.learning.training.work import RelayWork, count_relay_work
from orbitsplit.simulation.world import World
from orbitsplit.units import to_microseconds


class Workload(NamedTuple):
    version_count: int
    duration_us: int
    contribution_count: float  # of one version, as are the steps
    step_count: float
    satellite_tick_count: float  # of the whole job, over all satellites, as are the next three
    relay_tick_count: float
    idle_relay_tick_count: float  # in rounds without a contribution
    contact_count: float


def forecast_workload(world: World, version_count: int) -> Workload:
    """Return the work of the job's first `version_count` versions."""
    timing, node_table = world.timing, world.node_table
    round_us = min(max(estimate_shortest_round_us(world), timing.training_us), timing.max_round_us)
    timeline = forecast_timeline(world, round_us)
    sleeping_round_us = timeline.duration_us // max(timeline.version_count, 1)
    duration_us = version_count * max(round_us, sleeping_round_us)
    if world.scenario.stop.max_time_s is not None:
        duration_us = min(duration_us, to_microseconds(world.scenario.stop.max_time_s))
    relay_count, sensor_count = _count_participants(world, max(round_us, sleeping_round_us))
    share = count_contributions(world) / world.relays.count
    tick_count = duration_us / timing.tick_us
    return Workload(
        version_count,
        duration_us,
        max(share * relay_count, 1),
        max(share * sensor_count, 1) * estimate_sensor_steps(world),
        len(node_table.routers) * tick_count,
        node_table.relay_count * tick_count,
        (node_table.relay_count - relay_count) * tick_count,
        len(world.plan.blocks.get_block(0).contacts) * duration_us / BLOCK_US,
    )


def count_fleet_work(world: World) -> RelayWork:
    training, clip_counts = world.scenario.training, world.partition.clip_counts
    return count_relay_work(training, clip_counts, world.sensors.home_relay, world.relays.count)


def estimate_sensor_steps(world: World) -> float:
    """Return the mean over the sensors of a round."""
    work = count_fleet_work(world)
    return float(work.batch_counts.sum() / work.sensor_counts.sum())


def count_contributions(world: World) -> int:
    """Return the contributions of a complete version."""
    return world.scenario.round.get_contribution_count(world.relays.count) or world.relays.count


def estimate_shortest_round_us(world: World) -> int:
    """Under `buffer` and `all`, the fleet's training limits the rate of versions."""
    timing = world.timing
    if world.scenario.round.has_timer():
        return timing.round_us
    training_us = timing.training_us * count_contributions(world) // world.relays.count
    return min(timing.round_us, max(training_us, timing.write_us))


def _count_participants(world: World, round_us: int) -> tuple[float, float]:
    """Return how many relays and sensors train in a round, if the sensors wake independently."""
    sensors, has_clips = world.sensors, world.partition.clip_counts > 0
    homes, period_us = sensors.home_relay[has_clips], sensors.duty_period_us[has_clips]
    awake_us = sensors.awake_us[has_clips]
    usable_us = (awake_us > 0) * (np.maximum(awake_us - world.timing.training_us, 0) + round_us)
    probabilities = np.where(awake_us < period_us, np.minimum(usable_us / period_us, 1), 1)
    idle_probabilities = np.ones(world.relays.count)
    np.multiply.at(idle_probabilities, homes, 1 - probabilities)
    awake_counts = np.bincount(homes, np.minimum(awake_us / period_us, 1), world.relays.count)
    sensor_counts = np.clip(
        awake_counts, 1 - idle_probabilities, world.scenario.training.sensors_per_round
    )
    return float((1 - idle_probabilities).sum()), float(sensor_counts.sum())
