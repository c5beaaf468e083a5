"""When a round closes, so that versions commit as the three-window promise (P4) requires.

A close leaves a reserve for two takeovers and the commit before its deadline, unless the first
condition below needs that time. It is chosen from the contact plan, as near to `round.duration_s`
as these conditions allow, in order of importance:

1. A relay gets the version, and the next round commits, in time. A version must not arrive when a
   pass has just enough time left for a fetch or a cycle without the protocol's own round trips.
2. Relays can fetch the version before a coverage gap, and so train during it.

Each should also hold if a takeover intervenes. Every choice is a pure function of the plan
and its arguments, so a new aggregator repeats it.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from orbitsplit.contacts.capacity import GroundLinks
from orbitsplit.contacts.rows import Rows, select_rows
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.protocol.aggregation.long_rounds import compute_deadline_us
from orbitsplit.protocol.consensus.record import VersionInfo
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.round_deadline import RoundDeadline
from orbitsplit.units import SECOND_US, round_up, to_microseconds, to_seconds

SAMPLES_PER_PASS_WINDOW = 256
BURST_TICK_COUNT = 2
# A relay in view may be busy with an older version, so a close should suit this many.
RECEIVER_COUNT = 3


@dataclass(frozen=True)
class Forecast:
    """What follows a close at each of `close_s`. Infinite: not within the sampled range."""

    close_s: FloatArray
    deadline_s: FloatArray  # the end of the first eligible interval, which needs another commit
    merge_s: FloatArray  # the first contribution that is based on this version
    # Of this version, by relays that have contributed since the first of `close_s`. Row i is
    # the time of the (i + 1)th of them.
    delivery_s: FloatArray
    is_fetch_timely: NDArray[np.bool_]  # a relay has it within W of when half of them could

    def delay_samples(self, delay_us: int) -> NDArray[np.intp]:
        """Return the index of the close that is `delay_us` later than each one, or the last."""
        indices = np.searchsorted(self.close_s, self.close_s + to_seconds(delay_us))
        return np.minimum(indices, len(self.close_s) - 1)


class CloseSchedule:
    """One aggregator's close times. A round is identified by the version that it follows."""

    def __init__(self, environment: Environment) -> None:
        self._environment = environment
        self._earliest_closes_us: dict[int, int] = {}
        self._late_closes_us: dict[int, int] = {}
        self._latest_closes_us: dict[int, int] = {}
        self._forced_closes_us: dict[tuple[int, int], int] = {}

    def get_earliest_close_us(self, parent: VersionInfo) -> int:
        """Return the time before which no aggregator closes the round, if `round.handoff`."""
        closes_us = self._earliest_closes_us
        if parent.number not in closes_us:
            closes_us[parent.number] = schedule_close(self._get_phase(parent), parent.closed_us)
        return closes_us[parent.number]

    def get_close_us(self, parent: VersionInfo) -> int:
        return self._late_closes_us.get(parent.number) or self.get_earliest_close_us(parent)

    def get_latest_close_us(self, parent: VersionInfo) -> int:
        """Return the close of the longest round that P4 allows."""
        if parent.number not in self._latest_closes_us:
            environment, closed_us = self._get_phase(parent), parent.closed_us
            deadline_us = RoundDeadline(closed_us, environment.timing.pass_window_us).commit_us
            close_us = closed_us + environment.timing.max_round_us
            earliest_us = min(self.get_earliest_close_us(parent), close_us)
            forecast = _forecast_closes(environment, closed_us, deadline_us)
            close_us = choose_close(environment, forecast, earliest_us, close_us, deadline_us)
            self._latest_closes_us = {parent.number: close_us}
        return self._latest_closes_us[parent.number]

    def get_forced_close_us(self, parent: VersionInfo, now_us: int, handoff_us: int) -> int:
        """Return the close of a round that must close by `handoff_us`, without `round.handoff`."""
        key = (parent.number, handoff_us)
        if key not in self._forced_closes_us:
            close_us = schedule_forced_close(self._get_phase(parent), now_us, handoff_us)
            self._forced_closes_us = {key: close_us}
        return self._forced_closes_us[key]

    def is_close_imminent(self, parent: VersionInfo, now_us: int) -> bool:
        """Return whether a close that the contacts determined precedes a training begun now."""
        timing, close_us = self._get_phase(parent).timing, self.get_close_us(parent)
        return (
            close_us != parent.closed_us + timing.round_us
            and close_us < now_us + timing.expected_training_us + BURST_TICK_COUNT * timing.tick_us
        )

    def record_first_merge(self, parent: VersionInfo, merge_us: int) -> None:
        if merge_us > self.get_earliest_close_us(parent):
            close_us = schedule_late_close(self._get_phase(parent), parent.closed_us, merge_us)
            self._late_closes_us = {parent.number: close_us}

    def inherit_close(self, parent: VersionInfo, close_us: int) -> None:
        """Keep a close that the predecessor delayed, which depends on its first merge's time."""
        if close_us > self.get_earliest_close_us(parent):
            self._late_closes_us = {parent.number: close_us}

    def extend_round(
        self, parent: VersionInfo, now_us: int, merged_count: int, training_count: int
    ) -> None:
        """Delay a close that is due, once, if most of the fleet is about to finish its training.

        `training_count` relays contributed to `parent` and not since. Where training outlasts the
        round, the timer would otherwise commit the few relays that are out of step with them.
        """
        is_fleet_training = 2 * training_count >= self._environment.relays.count
        if (
            is_fleet_training
            and merged_count < training_count
            and not self._late_closes_us.get(parent.number)
        ):
            close_us = schedule_extended_close(self._get_phase(parent), parent.closed_us, now_us)
            self._late_closes_us = {parent.number: close_us}

    def postpone_close(self, parent: VersionInfo, now_us: int, finish_us: int) -> None:
        """Delay a close that is due, for a reserved upload that should end at `finish_us`."""
        environment = self._get_phase(parent)
        timing, closed_us = environment.timing, parent.closed_us
        if now_us < closed_us + timing.max_round_us:
            deadline_us = RoundDeadline(closed_us, timing.pass_window_us).commit_us
            forecast = _forecast_closes(environment, closed_us, deadline_us)
            # The upload may come earlier, and the round should then close soon.
            delay_us = min(max(finish_us - now_us, 0), timing.pass_window_us // 2)
            close_us = now_us + delay_us + timing.tick_us
            close_us = choose_close(environment, forecast, now_us, close_us, deadline_us)
            self._late_closes_us = {parent.number: close_us}

    def _get_phase(self, parent: VersionInfo) -> Environment:
        return self._environment.get_phase(parent.number)


class CarriedCloseSchedule(CloseSchedule):
    """The closes with carriers, which bridge the gaps in coverage. Only the quorum's gaps matter."""

    def get_earliest_close_us(self, parent: VersionInfo) -> int:
        return self._limit_close_us(parent.closed_us, self._get_phase(parent).timing.round_us)

    def get_latest_close_us(self, parent: VersionInfo) -> int:
        return self._limit_close_us(parent.closed_us, self._get_phase(parent).timing.max_round_us)

    def get_forced_close_us(self, parent: VersionInfo, now_us: int, handoff_us: int) -> int:
        return handoff_us

    def is_close_imminent(self, parent: VersionInfo, now_us: int) -> bool:
        return False

    def record_first_merge(self, parent: VersionInfo, merge_us: int) -> None:
        """A late round waits a tick for the rest of its first carrier's bundles, if P4 leaves one.

        A round that is too late for that still waits a slot, in which one transfer's bundles arrive.
        """
        if merge_us > self.get_earliest_close_us(parent):
            timing = self._environment.timing
            due_us = RoundDeadline(parent.closed_us, timing.pass_window_us).commit_us
            has_slack = merge_us + 2 * timing.tick_us + timing.write_us <= due_us
            has_slack |= not self._environment.scenario.round.commit_deadline
            close_us = self._limit_close_us(
                merge_us, timing.tick_us if has_slack else timing.slot_us
            )
            self._late_closes_us = {parent.number: close_us}

    def extend_round(
        self, parent: VersionInfo, now_us: int, merged_count: int, training_count: int
    ) -> None:
        """The relays are out of step anyway, so no round waits for their training."""

    def _limit_close_us(self, start_us: int, duration_us: int) -> int:
        """A round commits before the plan separates the replicas, which can take hours to meet."""
        timing, schedule = self._environment.timing, self._environment.plan.core_schedule
        close_us, lead_us = start_us + duration_us, timing.tick_us + timing.write_us
        if schedule is None or not self._environment.scenario.round.commit_deadline:
            return close_us
        end_us = schedule.find_quorum_end_us(start_us, close_us + lead_us)
        return max(min(close_us, end_us - lead_us), start_us)


class UnboundedCloseSchedule(CarriedCloseSchedule):
    """The closes with `round.commit_deadline = false`. No forecast moves them."""

    def postpone_close(self, parent: VersionInfo, now_us: int, finish_us: int) -> None:
        timing = self._get_phase(parent).timing
        if now_us < (latest_us := self.get_latest_close_us(parent)):
            close_us = min(max(finish_us, now_us) + timing.tick_us, latest_us)
            self._late_closes_us = {parent.number: close_us}


def create_close_schedule(environment: Environment) -> CloseSchedule:
    if not environment.scenario.round.commit_deadline:
        return UnboundedCloseSchedule(environment)
    has_carriers = environment.node_table.has_carriers
    return (CarriedCloseSchedule if has_carriers else CloseSchedule)(environment)


def schedule_close(environment: Environment, closed_us: int) -> int:
    """Return the earliest close of the round that opened at `closed_us`."""
    timing = environment.timing
    close_us = closed_us + timing.round_us
    if timing.has_long_rounds():
        deadline_us = compute_deadline_us(environment, closed_us)
        start_us = deadline_us - 3 * timing.pass_window_us
        forecast = _forecast_closes(environment, start_us, deadline_us)
        return choose_close(environment, forecast, start_us, close_us, deadline_us)
    end_us = close_us + timing.round_us + timing.expected_training_us
    if environment.plan.is_coverage_continuous(closed_us, end_us):
        return close_us
    deadline_us = RoundDeadline(closed_us, timing.pass_window_us).commit_us
    forecast = _forecast_closes(environment, closed_us, deadline_us)
    # A round that has just opened cannot close before its first contribution.
    earliest_us = to_microseconds(min(forecast.merge_s[0], to_seconds(close_us)))
    return choose_close(environment, forecast, earliest_us, close_us, deadline_us)


def schedule_late_close(environment: Environment, closed_us: int, merge_us: int) -> int:
    """Return the close of a round that was empty until `merge_us`, after its earliest close."""
    timing = environment.timing
    # After an outage, uploads arrive in a burst. One of them alone makes a poor version.
    close_us = merge_us + BURST_TICK_COUNT * timing.tick_us
    window_us = timing.pass_window_us
    # P4's rule 3
    deadline_us = max(RoundDeadline(closed_us, window_us).commit_us, merge_us + window_us)
    forecast = _forecast_closes(environment, max(closed_us, merge_us - 4 * window_us), deadline_us)
    if forecast.deadline_s[0] < np.inf:
        deadline_us = min(deadline_us, to_microseconds(forecast.deadline_s[0]))
    return choose_close(environment, forecast, merge_us, close_us, deadline_us)


def schedule_extended_close(environment: Environment, closed_us: int, now_us: int) -> int:
    """Return the close that includes trainings begun at `closed_us`, or `now_us` if none can."""
    timing = environment.timing
    trained_us, latest_us = closed_us + timing.expected_training_us, closed_us + timing.max_round_us
    is_training_short = (
        timing.expected_training_us + BURST_TICK_COUNT * timing.tick_us <= timing.round_us
    )
    if is_training_short or max(now_us, trained_us) >= latest_us:
        return now_us
    deadline_us = RoundDeadline(closed_us, timing.pass_window_us).commit_us
    forecast = _forecast_closes(environment, closed_us, deadline_us)
    close_us = trained_us + 2 * BURST_TICK_COUNT * timing.tick_us  # the downloads, then the uploads
    return choose_close(environment, forecast, now_us, close_us, deadline_us)


def schedule_forced_close(environment: Environment, now_us: int, limit_us: int) -> int:
    """Return the last close until `limit_us` after which the next round commits in time."""
    timing = environment.timing
    end_us = limit_us + timing.round_us + timing.expected_training_us
    if now_us >= limit_us or environment.plan.is_coverage_continuous(now_us, end_us):
        return limit_us
    forecast = _forecast_closes(environment, now_us, limit_us + 2 * timing.pass_window_us)
    is_candidate = forecast.close_s <= to_seconds(limit_us)
    is_safe = np.logical_and.reduce(_list_fault_free_conditions(environment, forecast))
    safe_closes_s = forecast.close_s[is_candidate & is_safe]
    if is_safe[is_candidate][-1] or not len(safe_closes_s):
        return limit_us
    return to_microseconds(float(safe_closes_s[-1]))


def _forecast_closes(environment: Environment, start_us: int, deadline_us: int) -> Forecast:
    return compute_forecast(environment, start_us, deadline_us + environment.timing.pass_window_us)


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
    # A transfer begins with a version query, and must not need the last moments of a pass.
    contacts = contacts.copy()
    contacts["start_us"] += timing.round_trip_us // 2
    contacts["end_us"] -= timing.tick_us // 2
    usable_contacts = select_rows(contacts, contacts["start_us"] < contacts["end_us"])
    usable_links = _build_links(environment, usable_contacts, horizon_us)
    version_bytes, update_bytes = learner.version_byte_count, learner.update_byte_count
    publication_s = to_seconds(timing.round_trip_us)
    training_s = to_seconds(timing.expected_training_us + timing.poll_us + 2 * timing.slot_us)
    submission_s = to_seconds(timing.poll_us + timing.round_trip_us // 2)

    covered_counts, has_cycle = np.zeros(len(times_s)), np.zeros(len(times_s), dtype=bool)
    first_merge_s = np.full(len(times_s), np.inf)
    delivery_s = np.full((RECEIVER_COUNT + 1, len(times_s)), np.inf)
    ideal_fetches_s, first_fetch_s = [], np.full(len(times_s), np.inf)
    for relay in range(relay_count):
        uplink, downlink = (links.build_capacity(relay) for links in ideal_links)
        ideal_fetches_s.append(downlink.compute_end_s(times_s, version_bytes))
        trained_s = ideal_fetches_s[-1] + to_seconds(timing.training_us)
        cycle_s = uplink.compute_end_s(trained_s, learner.min_update_byte_count)
        # The first eligible start may lie anywhere before the next sample.
        step_s = to_seconds(step_us)
        is_covered = uplink.compute_end_s(times_s, 1) <= times_s + step_s + window_s
        covered_counts += is_covered
        has_cycle |= is_covered & (cycle_s <= times_s + step_s + 3 * window_s)

        uplink, downlink = (links.build_capacity(relay) for links in usable_links)
        fetch_s = downlink.compute_end_s(times_s + publication_s, version_bytes)
        merge_s = uplink.compute_end_s(fetch_s + training_s, update_bytes)
        merge_s += submission_s
        first_merge_s = np.minimum(first_merge_s, merge_s)
        # A busy relay asks only once the version is due, and its gateway must then ask for it.
        prefetch_s = downlink.compute_end_s(times_s + 2 * publication_s, version_bytes)
        first_fetch_s = np.minimum(first_fetch_s, prefetch_s)
        next_fetch_s = downlink.compute_end_s(merge_s[:1] + publication_s, version_bytes)
        delivery_s[-1] = np.maximum(fetch_s, next_fetch_s)
        delivery_s.sort(axis=0)

    eligible_starts_s = np.append(times_s[has_cycle & (2 * covered_counts >= relay_count)], np.inf)
    deadline_s = eligible_starts_s[np.searchsorted(eligible_starts_s, times_s)] + 3 * window_s
    half_fetch_s = np.sort(ideal_fetches_s, axis=0)[(relay_count - 1) // 2]
    # Gateways that rise later have only the next version, so a download may start again then.
    next_close_s = times_s + to_seconds(timing.round_us)
    next_closes = np.searchsorted(times_s, next_close_s).clip(max=len(times_s) - 1)
    first_fetch_s = np.where(
        first_fetch_s > next_close_s, first_fetch_s[next_closes], first_fetch_s
    )
    is_timely = first_fetch_s <= half_fetch_s + window_s
    return Forecast(times_s, deadline_s, first_merge_s, delivery_s[:-1], is_timely)


def choose_close(
    environment: Environment,
    forecast: Forecast,
    earliest_us: int,
    preferred_us: int,
    deadline_us: int,
) -> int:
    """Return the close from `earliest_us` on, for a commit that is due by `deadline_us`."""
    timing, close_s = environment.timing, forecast.close_s
    reserved_us = deadline_us - (3 * timing.pass_window_us - timing.max_round_us)
    preferred_us = max(min(preferred_us, reserved_us), earliest_us)
    usual_us = max(min(preferred_us + timing.round_us // 2, reserved_us), earliest_us)
    latest_us = deadline_us - 3 * timing.write_us - timing.offer_timeout_us
    distances_s = np.abs(close_s - to_seconds(preferred_us))
    nearest = distances_s.argmin()
    is_candidate = (close_s >= to_seconds(earliest_us)) & (close_s <= to_seconds(latest_us))
    is_candidate[nearest] = True

    is_safe = _list_fault_free_conditions(environment, forecast)
    is_always_safe = np.logical_and.reduce(is_safe) & is_candidate
    is_usual = close_s <= to_seconds(usual_us)
    is_usual[nearest] = True
    if is_always_safe.any() and not (is_always_safe & is_usual).any():
        # Only a next round that would be late without any fault may take from the reserve.
        return to_microseconds(float(close_s[is_always_safe][0]))
    is_candidate &= is_usual
    is_delivered = forecast.delivery_s <= forecast.deadline_s[0]
    for condition in (
        is_always_safe,
        *is_safe,
        _is_next_round_timely(environment, forecast, timing.takeover_us),
        _is_next_round_timely(environment, forecast, 2 * timing.takeover_us),
        *is_delivered,
        *is_delivered[:, forecast.delay_samples(timing.takeover_us)],
    ):
        if (is_candidate & condition).any():
            is_candidate &= condition
    if is_candidate[nearest]:
        return preferred_us
    return to_microseconds(float(close_s[is_candidate][distances_s[is_candidate].argmin()]))


def _is_next_round_timely(
    environment: Environment, forecast: Forecast, delay_us: int
) -> NDArray[np.bool_]:
    """Return, for each close, whether the next commit is in time after a delay of `delay_us`."""
    merge_s = forecast.merge_s[forecast.delay_samples(delay_us)]
    timing = environment.timing
    return merge_s + to_seconds(timing.write_us + timing.tick_us // 2) <= forecast.deadline_s


def _list_fault_free_conditions(
    environment: Environment, forecast: Forecast
) -> list[NDArray[np.bool_]]:
    """Return what each close must meet so that P4 holds without faults, by importance."""
    timing = environment.timing
    conditions = [_is_next_round_timely(environment, forecast, 0), forecast.is_fetch_timely]
    if environment.scenario.round.get_max_staleness() == 0:
        # A relay first finishes its work on the older version, and that work is refused.
        cycle_s = (forecast.merge_s - forecast.close_s).min()
        cycle_us = to_microseconds(min(cycle_s, to_seconds(timing.pass_window_us)))
        for delay_us in (timing.expected_training_us, cycle_us):
            conditions.append(_is_next_round_timely(environment, forecast, delay_us))
    return conditions


def _build_links(environment: Environment, contacts: Rows, horizon_us: int) -> list[GroundLinks]:
    links, nodes = environment.scenario.links, environment.node_table.relays
    return [
        GroundLinks(contacts, "source", nodes, links.satellite_uplink_kbit_s, horizon_us),
        GroundLinks(contacts, "destination", nodes, links.satellite_downlink_kbit_s, horizon_us),
    ]
