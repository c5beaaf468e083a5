"""F2: a relay that has contact and can train is included within the bound of `inclusion_bound.py`.

A wait begins with the job, or at the relay's last inclusion. It begins again after a cold start,
and after a result that was not valid. A crash or a pause of the relay costs the attempt that it
interrupts. A crash also costs its turn, and so does a first step whose messages were all late.
"""

import itertools
from array import array
from collections import defaultdict
from collections.abc import Iterator
from functools import partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import CONTACT_DTYPE, create_rows
from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds
from orbitsplit.verify.availability import RelayAvailability, describe_unlogged_findings
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.cycle import compute_loss_factor
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.exemptions import Exemptions, find_exemptions
from orbitsplit.verify.ground_links import GroundLinks, RateLimit
from orbitsplit.verify.inclusion_bound import (
    ATTEMPT_COUNT,
    InclusionBound,
    count_attempt_versions,
    has_inclusion_bound,
)
from orbitsplit.verify.intervals import (
    Interval,
    group_by_period,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.trainings import Training
from orbitsplit.verify.verdict import Check


class _Wait(NamedTuple):
    relay: int
    start_us: int
    end_us: int


def check_inclusion_waits(records: RunRecords, check: Check) -> None:
    """Judge each phase of a fork by its own settings, until training stops."""
    contacts, scenario = records.contacts, records.scenario
    if contacts is None:  # `check_budgets` reports that.
        return
    availability, relays = records.availability, range(records.node_table.relay_count)
    idle_relays = list(itertools.filterfalse(availability.has_opportunity, relays))
    if idle_relays and availability.is_complete():
        check.notes.append(
            f"{len(idle_relays):,} relays never had a usable sensor, such as relay-{idle_relays[0]}"
        )
    edges_us = [
        min(records.commit_times_us.get(entry.version, records.stop_us), records.stop_us)
        for entry in scenario.before_fork
    ]
    periods = itertools.pairwise([0, *edges_us, records.stop_us])
    for phase, period in zip(scenario.list_phases(), periods, strict=True):
        _WaitChecker(records, contacts, phase).check_period(period, check)
    # Only the default policy ensures that a relay which is still waiting gets its turn.
    is_default = all(map(has_inclusion_bound, scenario.list_phases()))
    if records.is_finished and check.passed and not is_default:
        unmerged = np.flatnonzero(records.count_inclusions(records.final_version) == 0).tolist()
        report_unjudged_relays(sorted(set(unmerged).difference(idle_relays)), check)


def report_unjudged_relays(relays: list[int], check: Check) -> None:
    if relays:
        check.omissions.append(
            f"the inclusion of {len(relays):,} relays that are in no version, such as "
            f"relay-{relays[0]}, because training stopped before their bound"
        )


def iterate_wait_edges_us(records: RunRecords, period: Interval) -> Iterator[IntArray]:
    """Yield for each relay the times in the closed `period` at which one wait ends and one begins."""
    starts_us: defaultdict[int, array[int]] = defaultdict(partial(array, "q"))
    for relays, version, _ in records.iterate_inclusions(records.latest_version):
        commit_us = records.commit_times_us[version]
        for relay in relays.tolist():
            starts_us[relay].append(commit_us)
    for refusal in records.work.outcomes.invalid_results:
        starts_us[refusal.relay].append(refusal.time_us)
    for relay in range(records.node_table.relay_count):
        edges_us = np.unique([*period, *records.faults.cold_starts_us, *starts_us[relay]])
        yield edges_us[(period[0] <= edges_us) & (edges_us <= period[1])]


class _WaitChecker:
    def __init__(self, records: RunRecords, contacts: ContactTable, phase: Scenario) -> None:
        self._records = records
        self._contacts = contacts
        self._phase = phase
        self._version_count = count_attempt_versions(phase, records.node_table.relay_count)
        self._commits_us = sorted(records.commit_times_us.values())
        self._commits_s = np.append(np.array(self._commits_us) / SECOND_US, np.inf)

    def check_period(self, period: Interval, check: Check) -> None:
        records = self._records
        waits = sorted(self._iterate_long_waits(period), key=attrgetter("start_us"))
        groups = group_by_period(waits, attrgetter("start_us"), records.pass_window_us)
        horizon_us = max((wait.end_us for wait in waits), default=0)
        if groups:
            records.prepare_deadlines()
        assumed, proven = dict[_Wait, int](), dict[_Wait, int]()
        for late, certain in records.map_items(partial(self._judge_waits, horizon_us), groups):
            assumed |= late
            proven |= certain
        for wait, deadline_us in sorted(proven.items()):
            check.add_finding(
                describe_wait(*wait, deadline_us), records.interruptions.has_relay_gap(*wait)
            )
        check.omissions += describe_unlogged_findings(
            [describe_wait(*wait, assumed[wait]) for wait in sorted(assumed) if wait not in proven]
        )

    def _judge_waits(
        self, horizon_us: int, waits: list[_Wait]
    ) -> tuple[dict[_Wait, int], dict[_Wait, int]]:
        """Return the deadlines of the late waits if unlogged sensors were usable, and in any case.

        The bound is first computed without exemptions, which suffices unless it was missed.
        """
        waits = [wait for wait, _ in self._iterate_late_waits(sorted(waits), horizon_us, False)]
        horizon_us = max((wait.end_us for wait in waits), default=0)
        assumed = dict(self._iterate_late_waits(waits, horizon_us, has_exemptions=True))
        if self._records.availability.is_complete():
            return assumed, assumed
        horizon_us = max((wait.end_us for wait in assumed), default=0)
        return assumed, dict(
            self._iterate_late_waits(
                list(assumed), horizon_us, has_exemptions=True, assumes_sensors=False
            )
        )

    def _iterate_long_waits(self, period: Interval) -> Iterator[_Wait]:
        """Yield those that hold enough commits to be late."""
        commits_us = np.array(self._commits_us)
        for relay, edges_us in enumerate(iterate_wait_edges_us(self._records, period)):
            commit_counts = np.diff(np.searchsorted(commits_us, edges_us))
            for index in np.flatnonzero(commit_counts >= ATTEMPT_COUNT * self._version_count):
                yield _Wait(relay, int(edges_us[index]), int(edges_us[index + 1]))

    def _iterate_late_waits(
        self,
        waits: list[_Wait],
        horizon_us: int,
        has_exemptions: bool,
        assumes_sensors: bool = True,
    ) -> Iterator[tuple[_Wait, int]]:
        """`waits` are sorted, and none ends after `horizon_us`."""
        if not waits:
            return
        records, facts = self._records, self._records.facts
        period = min(wait.start_us for wait in waits), max(wait.end_us for wait in waits)
        bound, excluded = self._create_bound(period, horizon_us, has_exemptions)
        margin_us = 2 * to_microseconds(bound.max_attempt_s) + records.pass_window_us
        period = period[0] - margin_us, period[1] + margin_us
        trainings = defaultdict(list)
        for training in records.work.trainings.iterate_trainings(*period):
            trainings[training.relay].append(training)
        for relay, group in itertools.groupby(waits, key=lambda wait: wait.relay):
            relay_waits = list(group)
            region_name = (
                facts.region_names[facts.relay_regions[relay]] if facts.region_names else ""
            )
            faults = records.faults.list_node_faults(records.node_table.get_relay_node(relay))
            downtimes = [
                (fault.time_us, fault.end_us + 1)
                for fault in faults
                if fault.kind in ("crash", "pause")
            ]
            sensors = records.availability.select_relay(relay, assumes_sensors, period)
            late_steps = [  # the trainings without a result in which the links delayed every sensor
                (item.start_us, item.end_us)
                for item in trainings[relay]
                if not item.clip_count
                and measure_overlap_us(sensors.delays, item.end_us - 1, item.end_us)
            ]
            lost_turns = late_steps + [
                (item.time_us, item.end_us) for item in faults if item.kind == "crash"
            ]
            lost_turn_counts = [
                sum(
                    first_us < wait.end_us and wait.start_us <= last_us
                    for first_us, last_us in lost_turns
                )
                for wait in relay_waits
            ]
            add_training = partial(_add_training, sensors, trainings[relay], bound.max_attempt_s)
            deadlines_s = bound.compute_deadlines_s(
                relay,
                np.array([wait.start_us for wait in relay_waits]) / SECOND_US,
                partial(add_training, True),
                compute_loss_factor(records.scenario, region_name),
                self._add_commits,
                merge_intervals(excluded + downtimes + late_steps),
                np.array(lost_turn_counts, float),
                partial(add_training, False),
            )
            for wait, deadline_s in zip(relay_waits, deadlines_s.tolist(), strict=True):
                if deadline_s * SECOND_US + 1 < wait.end_us:
                    yield wait, to_microseconds(deadline_s)

    def _create_bound(
        self, period: Interval, horizon_us: int, has_exemptions: bool
    ) -> tuple[InclusionBound, list[Interval]]:
        """Return the bound on the usable contacts, and the periods in which no attempt counts."""
        records, node_table, facts = self._records, self._records.node_table, self._records.facts
        excluded, partitions = Exemptions([], [])
        if has_exemptions:
            excluded, partitions = find_exemptions(records, self._contacts, *period)
            # A turn ends with an outcome, and none is given without a quorum.
            partitions += [RateLimit(*item, node_table.satellites, 0.0) for item in excluded]
            recovery_us = records.pass_window_us // 2
            losses = [
                (item.time_us, item.time_us + recovery_us) for item in records.involved_losses
            ]
            excluded = merge_intervals([*excluded, *losses])
        # A contact's share of a budget depends on the contacts that are open in its middle.
        near = self._contacts.select_overlapping(period[0] - records.pass_window_us, period[1])
        near = near.select_rows(~node_table.is_crosslink(near.source, near.destination))
        contacts = self._contacts.select_overlapping(
            int(near.start_us.min(initial=period[0])), int(near.end_us.max(initial=period[1]))
        )
        links = GroundLinks(records, contacts, partitions)
        usable = links.get_usable_contacts()
        columns = (usable.source, usable.destination, usable.start_us, usable.end_us, usable.kbit_s)
        bound = InclusionBound(
            self._phase,
            create_rows(CONTACT_DTYPE, *columns, 0),
            node_table.relays,
            measure_cycle_costs(records, facts.update_byte_count),
            records.pass_window_us,
            horizon_us,
            period,
            to_microseconds(facts.round_duration_s or 0),
            self._commits_us,
            links.list_limit_edges_us(),
        )
        return bound, excluded

    def _add_commits(self, times_s: FloatArray, count: int) -> FloatArray:
        indices = np.searchsorted(self._commits_s, times_s, side="right") + count - 1
        return self._commits_s.take(indices, mode="clip")


def _add_training(
    sensors: RelayAvailability,
    trainings: list[Training],
    max_attempt_s: float,
    uses_fastest_sensor: bool,
    times_s: FloatArray,
) -> FloatArray:
    """No training is shorter than the busy time of a real one within `max_attempt_s` of it.

    With `uses_fastest_sensor`, only that one's delays by lost frames and late messages count.
    """
    durations_s = np.zeros(len(times_s))
    for item in trainings:
        if item.busy_us >= 0:
            start_s = to_seconds(item.start_us)
            duration_s = to_seconds(min(item.busy_us, item.end_us - item.start_us))
            edges_s = start_s - max_attempt_s, start_s + duration_s + max_attempt_s
            near = slice(*np.searchsorted(times_s, edges_s))
            if uses_fastest_sensor:
                delay_us = measure_overlap_us(sensors.delays, item.start_us, item.end_us)
                duration_s = to_seconds(delay_us)
            durations_s[near] = np.maximum(durations_s[near], duration_s)
    if uses_fastest_sensor:
        return sensors.compute_results_s(times_s, np.zeros(len(times_s))) + durations_s
    return sensors.compute_results_s(times_s, durations_s)


def describe_wait(relay: int, start_us: int, end_us: int, deadline_us: int) -> str:
    return (
        f"relay-{relay} had contact, but was in no version from "
        f"{format_time(start_us)} to {format_time(end_us)}; the bound on its "
        f"wait ended at {format_time(deadline_us)}"
    )
