"""Which of its sensors a relay invites to a round."""

import functools
import math
import random
from collections.abc import Mapping, Set

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.policies import SensorCandidate, draw_sample, rank_options
from orbitsplit.units import to_seconds

# The default draw is uniform as long as a moving sensor completes this share of a round's steps.
# Below it, moving sensors are drawn more often, so that their data stays in the model.
MIN_MOBILE_STEP_SHARE = 0.75
MAX_MOBILE_WEIGHT = 4.0  # a sensor that hardly ever completes a step would displace the others
RATE_ROUND_COUNT = 16  # A trace's move rate is measured over this many training durations.


def list_charged_sensors(
    environment: Environment, relay: int, now_us: int, battery_levels: Mapping[int, float]
) -> list[int]:
    """Return the sensors that `relay` believes attached and charged, and that hold a clip."""
    attached = environment.mobility.list_attached(relay, now_us)
    partition = environment.partition
    if partition.times_us is None:
        sensors = list(filter(partition.clip_counts.item, attached))
    else:
        get_first_us = partition.first_times_us.item
        sensors = [sensor for sensor in attached if get_first_us(sensor) <= now_us]
    if battery_levels:
        sensors = [sensor for sensor in sensors if battery_levels.get(sensor, 1.0)]
    return sensors


def list_eligible_sensors(
    environment: Environment, relay: int, now_us: int, battery_levels: Mapping[int, float]
) -> list[int]:
    """Return those of `list_charged_sensors` that are awake."""
    traits = environment.sensors
    eligible = list_charged_sensors(environment, relay, now_us, battery_levels)
    if traits.has_duty_cycle:
        eligible = [sensor for sensor in eligible if traits.is_awake(sensor, now_us)]
    return eligible


def select_sensors(
    environment: Environment,
    relay: int,
    now_us: int,
    generator: random.Random,
    battery_levels: Mapping[int, float],
    silent_sensors: Set[int],
) -> list[int]:
    """Return at most `training.sensors_per_round` sensors, in ascending order.

    Those of `silent_sensors` are candidates only if there is no other.
    """
    count, mobility = environment.scenario.training.sensors_per_round, environment.mobility
    traits, partition = environment.sensors, environment.partition
    eligible = list_eligible_sensors(environment, relay, now_us, battery_levels)
    if silent_sensors:
        eligible = [sensor for sensor in eligible if sensor not in silent_sensors] or eligible
    if selector := environment.policies.selector:
        candidates = [
            SensorCandidate(
                sensor,
                len(partition.get_held_range(sensor, now_us)),
                float(traits.kbit_s[sensor]),
                to_seconds(int(traits.step_us[sensor])),
                bool(mobility.is_mobile[sensor]),
                generator.random(),
                battery_levels.get(sensor, 1.0),
            )
            for sensor in eligible
        ]
        ranks = rank_options(selector, candidates)
    elif weights := _compute_mobile_weights(environment, eligible, now_us):
        ranks = [(generator.expovariate(weights.get(sensor, 1)), sensor) for sensor in eligible]
    else:
        return draw_sample(generator, eligible, count)
    return sorted(sensor for _, sensor in sorted(ranks)[:count])


def _compute_mobile_weights(
    environment: Environment, sensors: list[int], now_us: int
) -> dict[int, float]:
    """Return the weights above 1 that `sensors` have in the default draw."""
    mobility, training_us = environment.mobility, environment.timing.training_us
    step_s = to_seconds(training_us) / environment.timing.training_step_count
    end_us = now_us + RATE_ROUND_COUNT * training_us
    weights = {
        sensor: _compute_weight(
            environment.get_step_count(sensor, now_us),
            step_s,
            mobility.estimate_move_rate_hz(sensor, now_us, end_us),
        )
        for sensor in filter(mobility.is_mobile.item, sensors)
    }
    return {sensor: weight for sensor, weight in weights.items() if weight > 1}


@functools.lru_cache(maxsize=256)
def _compute_weight(step_count: int, step_s: float, move_rate_hz: float) -> float:
    survival = math.exp(-step_s * move_rate_hz)  # of one step
    share = sum(survival**step for step in range(1, step_count + 1)) / step_count
    return max(MIN_MOBILE_STEP_SHARE / max(share, MIN_MOBILE_STEP_SHARE / MAX_MOBILE_WEIGHT), 1.0)
