"""Rounds of more than three pass windows, in a plan whose coverage makes no interval eligible (P4).

P4 still limits a round that holds an acknowledged contribution, whatever the coverage. So a long
round acknowledges nothing before it commits: a relay is told `pending`, keeps its contribution and
asks again. If an eligible interval does come, the round that it falls in closes in time for it.
"""

import dataclasses

import numpy as np

from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.timing import Timing
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds

PENDING = "pending"  # not an outcome: the relay must ask again
EXAMINED_WINDOW_COUNT = 12  # at the start of the plan; `orbitsplit plan` examines at least as many
SAMPLES_PER_PASS_WINDOW = 32


def lengthen_rounds(environment: Environment) -> Timing:
    """Return the timing with the whole `round.duration_s`, if P4 gives no reason to shorten it."""
    timing = environment.timing
    if environment.node_table.has_carriers:  # Its status publishes the open round's outcomes.
        return timing
    if not environment.scenario.round.commit_deadline:
        return timing
    duration_us = to_microseconds(environment.scenario.round.duration_s)
    end_us = (EXAMINED_WINDOW_COUNT - 3) * timing.pass_window_us
    if duration_us <= 3 * timing.pass_window_us or (
        find_eligible_start_us(environment, 0, end_us) is not None
    ):
        return timing
    return dataclasses.replace(timing, round_us=duration_us)


def compute_deadline_us(environment: Environment, closed_us: int) -> int:
    """Return when the long round that opened at `closed_us` must have committed."""
    timing = environment.timing
    # From this start on, a round of `max_round_us` ends with the long round.
    start_us = closed_us + timing.round_us - timing.max_round_us
    eligible_us = find_eligible_start_us(environment, closed_us, start_us)
    return (start_us if eligible_us is None else eligible_us) + 3 * timing.pass_window_us


def find_eligible_start_us(environment: Environment, start_us: int, end_us: int) -> int | None:
    """Return a time in the range before which no eligible interval starts, or None if none does.

    The cycle is timed without round trips and losses, so no eligible interval is missed.
    """
    timing, learner, links = environment.timing, environment.learner, environment.scenario.links
    step_us = timing.pass_window_us // SAMPLES_PER_PASS_WINDOW + 1
    window_s, horizon_us = to_seconds(timing.pass_window_us), end_us + 4 * timing.pass_window_us
    times_s = np.arange(start_us, end_us + 1, step_us) / SECOND_US
    next_times_s = times_s + to_seconds(step_us)
    contacts = environment.plan.list_ground_contacts(start_us, horizon_us)
    relay_count, nodes = environment.relays.count, environment.node_table.relays
    uplinks = GroundLinks(contacts, "source", nodes, links.satellite_uplink_kbit_s, horizon_us)
    downlinks = GroundLinks(
        contacts, "destination", nodes, links.satellite_downlink_kbit_s, horizon_us
    )
    covered_counts, has_cycle = np.zeros(len(times_s)), np.zeros(len(times_s), dtype=bool)
    for relay in range(relay_count):
        uplink, downlink = uplinks.build_capacity(relay), downlinks.build_capacity(relay)
        is_covered = uplink.compute_end_s(times_s, 1) <= next_times_s + window_s
        trained_s = downlink.compute_end_s(times_s, learner.version_byte_count)
        trained_s += to_seconds(timing.training_us)
        uploaded_s = uplink.compute_end_s(trained_s, learner.min_update_byte_count)
        covered_counts += is_covered
        has_cycle |= is_covered & (uploaded_s <= next_times_s + 3 * window_s)
    starts_s = times_s[has_cycle & (2 * covered_counts >= relay_count)]
    return to_microseconds(float(starts_s[0])) if len(starts_s) else None
