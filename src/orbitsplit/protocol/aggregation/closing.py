"""When a round closes, so that its version reaches a relay as the three-window promise requires.

The promise counts from one first reception of a version to the next, and a version that closes in
a coverage gap is received only after it. So a close is chosen from the contact plan, as near to
`round.duration_s` as two conditions allow:

1. A relay can fetch the version before the first eligible interval since the last one ends.
2. The next round can do the same. Eligibility ignores the protocol's own round trips, so a version
   must not arrive when a pass has just enough time left for a cycle without them.

Every choice is a pure function of the plan and its arguments, so a new aggregator repeats it.
"""

from dataclasses import dataclass

import numpy as np

from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.contacts.rows import Rows, select_rows
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.timing import RATE_MARGIN
from orbitsplit.units import SECOND_US, round_up, to_microseconds, to_seconds

SAMPLES_PER_PASS_WINDOW = 256
BURST_TICK_COUNT = 2
# A relay in view may be busy with an older version, so a close should suit this many.
RECEIVER_COUNT = 3


@dataclass(frozen=True)
class Forecast:
    """What follows a close at each of `close_s`. Infinite: not within the sampled range."""

    close_s: FloatArray
    deadline_s: FloatArray  # by which a relay must receive the next version
    merge_s: FloatArray  # the first contribution that is based on this version
    reception_s: FloatArray  # of the next version, if its round closes at `merge_s`
    delayed_reception_s: FloatArray  # if every relay first finishes its work on an older version
    # Of this version, by relays that have contributed since the first of `close_s`. Row i is
    # the time of the (i + 1)th of them.
    delivery_s: FloatArray


class RoundSchedule:
    """One aggregator's close times. A round is identified by the version that it follows."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._earliest_closes_us: dict[int, int] = {}
        self._late_closes_us: dict[int, int] = {}

    def get_earliest_close_us(self, parent: VersionInfo) -> int:
        """Return the time before which no aggregator closes the round, if `round.handoff`."""
        closes_us = self._earliest_closes_us
        if parent.number not in closes_us:
            closes_us[parent.number] = schedule_close(self._environment, parent.closed_us)
        return closes_us[parent.number]

    def get_close_us(self, parent: VersionInfo) -> int:
        return self._late_closes_us.get(parent.number) or self.get_earliest_close_us(parent)

    def is_close_imminent(self, parent: VersionInfo, now_us: int) -> bool:
        """Return whether a close that the contacts determined precedes a training begun now."""
        timing, close_us = self._environment.timing, self.get_close_us(parent)
        return (
            close_us != parent.closed_us + timing.round_us
            and close_us < now_us + timing.expected_training_us + BURST_TICK_COUNT * timing.tick_us
        )

    def record_first_merge(self, parent: VersionInfo, merge_us: int) -> None:
        if merge_us > self.get_earliest_close_us(parent):
            close_us = schedule_late_close(self._environment, parent.closed_us, merge_us)
            self._late_closes_us = {parent.number: close_us}


def schedule_close(environment: Environment, closed_us: int) -> int:
    """Return the earliest close of the round that opened at `closed_us`."""
    timing = environment.timing
    close_us = closed_us + timing.round_us
    end_us = close_us + timing.round_us + timing.expected_training_us
    if _is_coverage_continuous(environment, closed_us, end_us):
        return close_us
    return _choose_close(environment, closed_us, closed_us, close_us)


def schedule_late_close(environment: Environment, closed_us: int, merge_us: int) -> int:
    """Return the close of a round that was empty until `merge_us`, after its earliest close."""
    timing = environment.timing
    # After an outage, uploads arrive in a burst. One of them alone makes a poor version.
    close_us = merge_us + BURST_TICK_COUNT * timing.tick_us
    start_us = max(closed_us, merge_us - 4 * timing.pass_window_us)
    return _choose_close(environment, start_us, merge_us, close_us)


def compute_forecast(environment: Environment, start_us: int, end_us: int) -> Forecast:
    """Return the forecast for closes in the range, from the planned contacts on idle links."""
    timing, learner = environment.timing, environment.learner
    window_us, relay_count = timing.pass_window_us, environment.relays.count
    window_s = to_seconds(window_us)
    step_us = round_up(window_us // SAMPLES_PER_PASS_WINDOW + 1, timing.slot_us)
    times_s = np.arange(start_us, end_us, step_us) / SECOND_US
    horizon_us = end_us + 3 * window_us
    contacts = environment.plan.list_ground_contacts(start_us, horizon_us)
    ideal_links = _build_links(environment, contacts, horizon_us)
    # A transfer begins with a request and a version query, and is granted with a margin.
    contacts = contacts.copy()
    contacts["start_us"] += timing.round_trip_us // 2
    contacts["end_us"] -= 2 * timing.link_timeout_us + timing.slot_us
    usable_contacts = select_rows(contacts, contacts["start_us"] < contacts["end_us"])
    usable_links = _build_links(environment, usable_contacts, horizon_us)
    version_bytes, update_bytes = len(learner.initial_version), learner.update_byte_count
    publication_s = to_seconds(timing.round_trip_us)
    training_s = to_seconds(timing.expected_training_us + timing.poll_us + 2 * timing.slot_us)
    submission_s = to_seconds(timing.poll_us + timing.round_trip_us // 2)

    covered_counts, has_cycle = np.zeros(len(times_s)), np.zeros(len(times_s), dtype=bool)
    earliest_s = np.full((4, len(times_s)), np.inf)
    delivery_s = np.full((RECEIVER_COUNT + 1, len(times_s)), np.inf)
    for relay in range(relay_count):
        uplink, downlink = (links.build_capacity(relay) for links in ideal_links)
        ideal_fetch_s = downlink.compute_end_s(times_s, version_bytes)
        trained_s = ideal_fetch_s + to_seconds(timing.training_us)
        cycle_s = downlink.compute_end_s(
            uplink.compute_end_s(trained_s, update_bytes), version_bytes
        )
        # The first eligible start may lie anywhere before the next sample.
        step_s = to_seconds(step_us)
        is_covered = uplink.compute_end_s(times_s, 1) <= times_s + step_s + window_s
        covered_counts += is_covered
        has_cycle |= is_covered & (cycle_s <= times_s + step_s + 3 * window_s)

        uplink, downlink = (links.build_capacity(relay) for links in usable_links)
        fetch_s = downlink.compute_end_s(times_s + publication_s, version_bytes / RATE_MARGIN)
        merge_s = uplink.compute_end_s(fetch_s + training_s, update_bytes / RATE_MARGIN)
        merge_s += submission_s
        reception_s = downlink.compute_end_s(merge_s + publication_s, version_bytes / RATE_MARGIN)
        delayed_s = np.append(reception_s, np.inf)[np.searchsorted(times_s, merge_s)]
        earliest_s = np.minimum(earliest_s, (ideal_fetch_s, merge_s, reception_s, delayed_s))
        delivery_s[-1] = np.maximum(fetch_s, reception_s[0])
        delivery_s.sort(axis=0)

    if start_us == 0:
        earliest_s[0, 0] = 0  # the reception of version 0 is not a commit
    eligible_starts_s = np.append(times_s[has_cycle & (2 * covered_counts >= relay_count)], np.inf)
    deadline_s = eligible_starts_s[np.searchsorted(eligible_starts_s, earliest_s[0])] + 3 * window_s
    return Forecast(
        times_s, deadline_s, earliest_s[1], earliest_s[2], earliest_s[3], delivery_s[:-1]
    )


def _choose_close(
    environment: Environment, start_us: int, earliest_us: int, preferred_us: int
) -> int:
    """Return the close from `earliest_us` on, of a round that has been open since `start_us`."""
    timing = environment.timing
    window_us = timing.pass_window_us
    forecast = compute_forecast(environment, start_us, preferred_us + 2 * window_us)
    close_s, deadline_s = forecast.close_s, forecast.deadline_s[0]
    if deadline_s < to_seconds(earliest_us - window_us // 2):
        return preferred_us  # a fault has delayed this round, so the plan does not describe it
    latest_s = to_seconds(preferred_us + timing.round_us // 2)
    # A round that has just opened cannot close before its first contribution.
    first_s = min(forecast.merge_s[0], to_seconds(preferred_us)) if earliest_us == start_us else 0
    if forecast.delayed_reception_s[0] > deadline_s:
        preferred_us = earliest_us  # the relays' progress is too uncertain to wait for more of them
    is_timely = (forecast.delivery_s[::-1] <= deadline_s) & (close_s >= to_seconds(earliest_us))
    is_timely &= close_s <= latest_s
    is_safe = is_timely & (forecast.reception_s <= forecast.deadline_s) & (close_s >= first_s)
    distances_s = np.abs(close_s - to_seconds(preferred_us))
    for is_candidate in (*is_safe, *is_timely):
        if is_candidate[distances_s.argmin()]:
            return preferred_us
        if is_candidate.any():
            return to_microseconds(float(close_s[is_candidate][distances_s[is_candidate].argmin()]))
    return earliest_us


def _is_coverage_continuous(environment: Environment, start_us: int, end_us: int) -> bool:
    """Return whether some region has a satellite in view at every time in the range."""
    for region_pass in environment.plan.list_region_passes(start_us, end_us):
        if region_pass.start_us > start_us:
            return False
        start_us = max(start_us, region_pass.end_us)
    return start_us >= end_us


def _build_links(environment: Environment, contacts: Rows, horizon_us: int) -> list[GroundLinks]:
    links, first_relay = environment.scenario.links, environment.plan.satellite_count
    nodes = range(first_relay, first_relay + environment.relays.count)
    return [
        GroundLinks(contacts, "source", nodes, links.satellite_uplink_kbit_s, horizon_us),
        GroundLinks(contacts, "destination", nodes, links.satellite_downlink_kbit_s, horizon_us),
    ]
