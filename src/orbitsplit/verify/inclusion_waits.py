"""F2: a relay that has contact and can train is included within the bound of `inclusion_bound.py`.

A wait begins with the job, or at the relay's last inclusion. It begins again after a cold start,
and after a turn in which the relay itself had nothing valid to contribute. A crash or a pause of the
relay costs the attempt that it interrupts, and a crash also its turn.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.rows import CONTACT_DTYPE, create_rows
from orbitsplit.records import events
from orbitsplit.scenario import Scenario
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds
from orbitsplit.verify.cycle import compute_loss_factor
from orbitsplit.verify.deadlines import measure_cycle_costs
from orbitsplit.verify.empty_relays import (
    list_empty_periods,
    list_mobility_periods,
    list_silent_periods,
)
from orbitsplit.verify.exemptions import Exemptions, find_exemptions
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.ground_links import GroundLinks
from orbitsplit.verify.inclusion_bound import (
    ATTEMPT_COUNT,
    InclusionBound,
    count_attempt_versions,
    has_inclusion_bound,
)
from orbitsplit.verify.intervals import Interval, find_time_inside, merge_intervals
from orbitsplit.verify.links import Contacts, FloatArray
from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.trainings import iterate_credited_attempts, iterate_credited_trainings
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
        self._trainings_s = _measure_trainings_s(records, iterate_credited_trainings(records))
        self._attempts_s = _measure_trainings_s(records, iterate_credited_attempts(records))

    def check_period(self, period: Interval, check: Check) -> None:
        """The bound is first computed without exemptions, which suffices unless it was missed."""
        records = self._records
        waits = [wait for wait in self._iterate_waits(period) if self._can_be_late(wait)]
        waits = [wait for wait, _ in self._iterate_late_waits(waits, has_exemptions=False)]
        for wait, deadline_us in self._iterate_late_waits(waits, has_exemptions=True):
            check.add_finding(
                f"relay-{wait.relay} had contact, but was in no version from "
                f"{format_time(wait.start_us)} to {format_time(wait.end_us)}; the bound on its "
                f"wait ended at {format_time(deadline_us)}",
                records.interruptions.has_relay_gap(wait.relay, wait.start_us, wait.end_us),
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
        """Return by relay its inclusions, and its turns without a result that could be merged."""
        records, starts_us = self._records, defaultdict[int | None, list[int]](list)
        for version, manifest in records.manifests.items():
            for entry in manifest.contributions:
                starts_us[entry.parse_relay()].append(records.commit_times_us[version])
        for refusal in records.get_rows(events.ContributionRefused):
            if refusal.reason != "stale":
                starts_us[refusal.relay].append(refusal.time_us)
        for relay, periods in enumerate(list_empty_periods(records)):
            starts_us[relay] += itertools.chain.from_iterable(periods)
        silent_periods = list_silent_periods(records)
        for row in records.get_rows(events.TrainingFinished):
            is_silent = find_time_inside(silent_periods[row.relay], row.time_us) == row.time_us
            if not row.clip_count and (
                is_silent or (self._can_lose_sensors(row) and not self._is_abandoned(row))
            ):
                starts_us[row.relay].append(row.time_us)
        return starts_us

    def _can_lose_sensors(self, row: events.TrainingFinished) -> bool:
        """Return whether a fault, a move or a setting can have kept the sensors from their step."""
        records, phase, node_table = self._records, self._phase, self._records.node_table
        start_us = records.training_starts_us.get((row.relay, row.base_version), row.time_us)
        counts = records.facts.relay_sensor_counts
        first_sensor = node_table.get_sensor_node(sum(counts[: row.relay]))
        # Without `relay_sensor_counts`, any sensor may be one of this relay's.
        sensors = range(
            first_sensor, first_sensor + (counts[row.relay] if counts else node_table.sensor_count)
        )
        # A sensor that has arrived since this commit can have a later version, and then declines.
        base_us = min(start_us, records.commit_times_us.get(row.base_version, start_us))
        return bool(
            records.facts.sensor_duty_cycles_us != []
            or phase.energy.deplete_batteries
            or phase.round.step_timeout_s
            or any(item.tier == "sensor" and item.late_fraction for item in phase.links.impairments)
            or any(
                node == node_table.get_relay_node(row.relay) or node in sensors
                for fault in records.faults.faults
                if is_disconnecting(fault)
                and fault.time_us <= row.time_us
                and start_us <= fault.end_us
                for node in fault.nodes
            )
            or find_time_inside(self._mobility_periods[row.relay], base_us) <= row.time_us
        )

    @cached_property
    def _mobility_periods(self) -> list[list[Interval]]:
        return list_mobility_periods(self._records)

    def _is_abandoned(self, row: events.TrainingFinished) -> bool:
        """Return whether the first training on its base version had gone stale when it ended."""
        records = self._records
        start_us = records.training_starts_us.get((row.relay, row.base_version), row.time_us)
        last_fresh = row.base_version + self._phase.round.max_staleness_versions
        is_stale = records.find_latest_version(row.time_us) > last_fresh
        # A longer one has had the time for a step, so its sensors have failed.
        return is_stale and 0 < to_seconds(row.time_us - start_us) < self._trainings_s[row.relay]

    def _iterate_late_waits(
        self, waits: list[_Wait], has_exemptions: bool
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
            crashes = [fault for fault in faults if fault.kind == "crash"]
            crash_counts = [
                sum(item.time_us < wait.end_us and wait.start_us <= item.end_us for item in crashes)
                for wait in relay_waits
            ]
            deadlines_s = bound.compute_deadlines_s(
                relay,
                np.array([wait.start_us for wait in relay_waits]) / SECOND_US,
                self._attempts_s[relay],
                compute_loss_factor(records.scenario, region_name),
                self._add_commits,
                merge_intervals(excluded + downtimes),
                np.array(crash_counts, float),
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

    def _add_commits(self, times_s: FloatArray, count: int) -> FloatArray:
        indices = np.searchsorted(self._commits_s, times_s, side="right") + count - 1
        return self._commits_s.take(indices, mode="clip")


def _measure_trainings_s(
    records: RunRecords, trainings: Iterable[tuple[int, Interval]]
) -> list[float]:
    """Return by relay the planned training's duration, or that of the longest of its `trainings`."""
    durations_s = [records.facts.training_duration_s] * records.node_table.relay_count
    for relay, (start_us, end_us) in trainings:
        durations_s[relay] = max(durations_s[relay], to_seconds(end_us - start_us))
    return durations_s
