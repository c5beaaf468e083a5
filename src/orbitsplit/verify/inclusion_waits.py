"""F2: a relay that has contact and can train is included within the bound of `inclusion_bound.py`.

A wait begins with the job, or at the relay's last inclusion. It begins again after a cold start,
and after a result that was not valid. A crash or a pause of the relay costs the attempt that it
interrupts. A crash also costs its turn, and so does a first step whose messages were all late.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property, partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import CONTACT_DTYPE, create_rows
from orbitsplit.records import events
from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds
from orbitsplit.verify.availability import describe_unlogged_findings
from orbitsplit.verify.cycle import compute_loss_factor
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.exemptions import Exemptions, find_exemptions
from orbitsplit.verify.ground_links import GroundLinks
from orbitsplit.verify.inclusion_bound import (
    ATTEMPT_COUNT,
    InclusionBound,
    count_attempt_versions,
    has_inclusion_bound,
)
from orbitsplit.verify.intervals import Interval, measure_overlap_us, merge_intervals
from orbitsplit.verify.links import Contacts, FloatArray
from orbitsplit.verify.run_records import RunRecords, format_time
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
        if has_inclusion_bound(phase):
            _WaitChecker(records, contacts, phase).check_period(period, check)
        else:
            check.notes.append("no wait has a bound under this admission policy")


class _WaitChecker:
    def __init__(self, records: RunRecords, contacts: Contacts, phase: Scenario) -> None:
        self._records = records
        self._contacts = contacts
        self._phase = phase
        self._version_count = count_attempt_versions(phase, records.node_table.relay_count)
        self._commits_us = sorted(records.commit_times_us.values())
        self._commits_s = np.append(np.array(self._commits_us) / SECOND_US, np.inf)

    def check_period(self, period: Interval, check: Check) -> None:
        """The bound is first computed without exemptions, which suffices unless it was missed."""
        records = self._records
        waits = [wait for wait in self._iterate_waits(period) if self._can_be_late(wait)]
        waits = [wait for wait, _ in self._iterate_late_waits(waits, has_exemptions=False)]
        assumed = proven = dict(self._iterate_late_waits(waits, has_exemptions=True))
        if not records.availability.is_complete():
            proven = dict(
                self._iterate_late_waits(list(assumed), has_exemptions=True, assumes_sensors=False)
            )
        for wait, deadline_us in proven.items():
            check.add_finding(
                _describe_wait(wait, deadline_us), records.interruptions.has_relay_gap(*wait)
            )
        check.omissions += describe_unlogged_findings(
            [_describe_wait(wait, assumed[wait]) for wait in assumed if wait not in proven]
        )

    def _can_be_late(self, wait: _Wait) -> bool:
        first, end = (bisect.bisect_left(self._commits_us, time_us) for time_us in wait[1:])
        return end - first >= ATTEMPT_COUNT * self._version_count

    def _iterate_waits(self, period: Interval) -> Iterator[_Wait]:
        records, (first_us, last_us) = self._records, period
        starts_us = self._list_wait_starts_us()
        for relay in range(records.node_table.relay_count):
            times_us = {first_us, last_us, *records.faults.cold_starts_us, *starts_us[relay]}
            edges_us = sorted(time_us for time_us in times_us if first_us <= time_us <= last_us)
            yield from (_Wait(relay, *pair) for pair in itertools.pairwise(edges_us))

    def _list_wait_starts_us(self) -> defaultdict[int | None, list[int]]:
        """Return by relay its inclusions, and its results that could not be merged."""
        records, starts_us = self._records, defaultdict[int | None, list[int]](list)
        for version, manifest in records.manifests.items():
            for entry in manifest.contributions:
                starts_us[entry.parse_relay()].append(records.commit_times_us[version])
        for refusal in records.get_rows(events.ContributionRefused):
            if refusal.reason != "stale":
                starts_us[refusal.relay].append(refusal.time_us)
        return starts_us

    def _iterate_late_waits(
        self, waits: list[_Wait], has_exemptions: bool, assumes_sensors: bool = True
    ) -> Iterator[tuple[_Wait, int]]:
        if not waits:
            return
        records, facts = self._records, self._records.facts
        bound, excluded = self._create_bound(waits, has_exemptions)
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
            late_steps = self._late_first_steps[relay]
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
            deadlines_s = bound.compute_deadlines_s(
                relay,
                np.array([wait.start_us for wait in relay_waits]) / SECOND_US,
                partial(self._add_training, relay, assumes_sensors, bound.max_attempt_s),
                compute_loss_factor(records.scenario, region_name),
                self._add_commits,
                merge_intervals(excluded + downtimes + late_steps),
                np.array(lost_turn_counts, float),
            )
            for wait, deadline_s in zip(relay_waits, deadlines_s.tolist(), strict=True):
                if deadline_s * SECOND_US + 1 < wait.end_us:
                    yield wait, to_microseconds(deadline_s)

    def _create_bound(
        self, waits: list[_Wait], has_exemptions: bool
    ) -> tuple[InclusionBound, list[Interval]]:
        """Return the bound on the usable contacts, and the periods in which no attempt counts."""
        records, node_table, facts = self._records, self._records.node_table, self._records.facts
        end_us = max(wait.end_us for wait in waits)
        excluded, partitions = Exemptions([], [])
        if has_exemptions:
            start_us = min(wait.start_us for wait in waits)
            excluded, partitions = find_exemptions(records, self._contacts, start_us, end_us)
            recovery_us = records.pass_window_us // 2
            losses = [
                (item.time_us, item.time_us + recovery_us) for item in records.involved_losses
            ]
            excluded = merge_intervals([*excluded, *losses])
        usable = GroundLinks(records, self._contacts, partitions).get_usable_contacts()
        columns = (usable.source, usable.destination, usable.start_us, usable.end_us, usable.kbit_s)
        bound = InclusionBound(
            self._phase,
            create_rows(CONTACT_DTYPE, *columns, 0),
            node_table.relays,
            measure_cycle_costs(records, self._contacts, facts.update_byte_count),
            records.pass_window_us,
            end_us,
        )
        return bound, excluded

    def _add_training(
        self, relay: int, assumes_sensors: bool, max_attempt_s: float, times_s: FloatArray
    ) -> FloatArray:
        """No training is shorter than a real one within `max_attempt_s` of it."""
        durations_s = np.zeros(len(times_s))
        for start_s, duration_s in self._busy_trainings_s[relay]:
            edges_s = start_s - max_attempt_s, start_s + duration_s + max_attempt_s
            near = slice(*np.searchsorted(times_s, edges_s))
            durations_s[near] = np.maximum(durations_s[near], duration_s)
        sensors = self._records.availability.get_relay(relay, assumes_sensors)
        return sensors.compute_results_s(times_s, durations_s)

    @cached_property
    def _busy_trainings_s(self) -> defaultdict[int, list[tuple[float, float]]]:
        """By relay, each training's start, and for how long its links or sensors were busy."""
        trainings_s = defaultdict(list)
        for start_us, row in self._records.iterate_trainings():
            results = self._records.computed_trainings.get((row.relay, row.base_version), ())
            index = bisect.bisect_left(results, row.time_us, key=attrgetter("time_us"))
            for result in results[index : index + 1]:
                busy_us = min(result.busy_us, row.time_us - start_us)
                trainings_s[row.relay].append((to_seconds(start_us), to_seconds(busy_us)))
        return trainings_s

    @cached_property
    def _late_first_steps(self) -> defaultdict[int, list[Interval]]:
        """By relay, each training without a result in which the links delayed every sensor."""
        delays, periods = self._records.availability.delays, defaultdict(list)
        for start_us, row in self._records.iterate_trainings():
            if not row.clip_count and measure_overlap_us(
                delays[row.relay], row.time_us - 1, row.time_us
            ):
                periods[row.relay].append((start_us, row.time_us))
        return periods

    def _add_commits(self, times_s: FloatArray, count: int) -> FloatArray:
        indices = np.searchsorted(self._commits_s, times_s, side="right") + count - 1
        return self._commits_s.take(indices, mode="clip")


def _describe_wait(wait: _Wait, deadline_us: int) -> str:
    return (
        f"relay-{wait.relay} had contact, but was in no version from "
        f"{format_time(wait.start_us)} to {format_time(wait.end_us)}; the bound on its "
        f"wait ended at {format_time(deadline_us)}"
    )
