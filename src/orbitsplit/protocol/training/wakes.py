"""Keeps a relay from missing the wakes in which a sensor could complete a step.

A relay has one round at a time, and duty cycles are periodic. So a round that fails can overlap the
same usable wake in every period. See journal/bugs/missed-brief-wakes.md.
"""

from collections.abc import Iterable

from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.timing import compute_step_timeout_us
from orbitsplit.units import NEVER_US, round_up


def find_next_attempt_us(
    environment: Environment, relay: int, since_us: int, now_us: int, shortfall_nj: float
) -> int:
    """Return when a sensor of `relay` first wakes, gets a clip or gains `shortfall_nj` after `since_us`."""
    traits, partition, times_us = environment.sensors, environment.partition, [NEVER_US]
    has_panels = environment.scenario.has_energy_flows() and environment.power.has_panels
    if not (traits.has_duty_cycle or has_panels or partition.times_us is not None):
        return NEVER_US
    sensors = environment.mobility.list_attached(relay, now_us)
    if traits.has_duty_cycle:
        times_us += [traits.find_next_wake_us(sensor, since_us) for sensor in sensors]
    times_us += filter(since_us.__lt__, map(partition.first_times_us.item, sensors))
    if has_panels:
        times_us.append(environment.power.find_next_gain_us(sensors, since_us, shortfall_nj))
    return min(times_us)


def find_invitation_times(
    phase: Environment, sensors: Iterable[int], now_us: int, latency_us: int
) -> dict[int, int]:
    """Return by sensor the first slot from `now_us` on in which its first step fits in its wake.

    Only the current and the next wake count. A sensor whose step fits in neither is omitted.
    """
    traits, scenario, times_us = phase.sensors, phase.scenario, {}
    for sensor in sensors:
        first_us = phase.compute_sensor_durations(sensor, latency_us).first_us
        if first_us > compute_step_timeout_us(scenario, first_us):
            continue
        wake_us = traits.find_next_wake_us(sensor, now_us)
        if traits.find_next_sleep_us(sensor, now_us) > now_us + first_us:
            times_us[sensor] = now_us
        elif wake_us != NEVER_US:
            slot_us = round_up(wake_us, phase.timing.slot_us)
            if traits.find_next_sleep_us(sensor, wake_us) > slot_us + first_us:
                times_us[sensor] = slot_us
    return times_us
