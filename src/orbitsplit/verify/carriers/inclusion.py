"""F2 with carriers: from its last inclusion, a relay is included by the commit after two attempts.

The first is what remains of rule 5's bound for the included work. Each later one is a training, with
rule 5's W to spare, and then that bound, with at least one commit. Each *setback* adds an attempt, up
to `ATTEMPT_COUNT`: a refusal, a slow training or a disturbance. Each restart of rule 5, and each crash
or pause of the relay, adds a further one. A wait that has all of those attempts ends with the last.
"""

import itertools
from collections import defaultdict
from functools import cached_property

import numpy as np

from orbitsplit.units import SECOND_US, to_microseconds
from orbitsplit.verify.availability import RelayAvailability
from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.carriers.disturbances import Attempt
from orbitsplit.verify.carriers.left_out import check_left_out_relays
from orbitsplit.verify.carriers.relay_progress import find_wait_end_us, iterate_idle_periods
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.inclusion_bound import ATTEMPT_COUNT
from orbitsplit.verify.inclusion_waits import describe_wait, iterate_wait_edges_us
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

MIN_ATTEMPT_COUNT = 2


class CarriedInclusion:
    def __init__(
        self, records: RunRecords, attempts: Attempts, waits: dict[int, list[Wait]]
    ) -> None:
        self._records, self._attempts, self._waits = records, attempts, waits
        self._commits_us = np.array([*sorted(records.commit_times_us.values()), np.inf])

    def check_waits(self, check: Check) -> None:
        records, fractions, unjudged_relays = self._records, [0.0], list[int]()
        relays = range(records.node_table.relay_count)
        absent_relays = set(filter(records.availability.has_opportunity, relays)).difference(
            np.flatnonzero(records.count_inclusions(records.final_version)).tolist()
        )
        for relay, edges_us in enumerate(iterate_wait_edges_us(records, (0, records.stop_us))):
            sensors = records.availability.select_relay(relay, assumes_sensors=False)
            starts_us, ends_us = edges_us[:-1].astype(np.float64), edges_us[1:]
            resumed_us = self._finish_first_attempts_us(relay, starts_us)
            deadlines_us = self._find_commits_us(self._add_attempt(relay, sensors, resumed_us))
            for index in np.flatnonzero(deadlines_us < ends_us).tolist():
                start_us, end_us = edges_us[index : index + 2].tolist()
                deadlines_us[index] = self._find_disturbed_deadline_us(
                    relay, sensors, start_us, resumed_us[index], end_us
                )
                if deadlines_us[index] < end_us:
                    check.add_finding(
                        describe_wait(relay, start_us, end_us, int(deadlines_us[index])),
                        records.interruptions.has_relay_gap(relay, start_us, end_us),
                    )
            if relay in absent_relays and (ends_us <= deadlines_us).all():
                unjudged_relays.append(relay)
            fractions.append(((ends_us - starts_us) / (deadlines_us - starts_us)).max(initial=0))
        check_left_out_relays(records, self._attempts.bounds, unjudged_relays, check)
        check.notes.append(f"waits for inclusion used at most {max(fractions):.0%} of their bound")
        check.measures["max_bound_fraction"] = float(max(fractions))

    def _find_commits_us(self, times_us: FloatArray) -> FloatArray:
        commits_us: FloatArray = self._commits_us[np.searchsorted(self._commits_us, times_us)]
        return commits_us

    def _finish_first_attempts_us(self, relay: int, starts_us: FloatArray) -> FloatArray:
        """A relay without a result needs only a version, which is issued a round and W later."""
        records = self._records
        ready_us = np.array([wait.ready_us for wait in self._waits.get(relay, ())], np.float64)
        first_us = to_microseconds(records.facts.round_duration_s or 0) + records.pass_window_us
        issued_us = np.append(first_us, self._attempts.compute_times_us(relay, ready_us)[1])
        issued_us = issued_us[np.searchsorted(ready_us, starts_us, "right")]
        return self._attempts.bounds.compute_download_us(relay, np.maximum(issued_us, starts_us))

    def _add_attempt(
        self, relay: int, sensors: RelayAvailability, times_us: FloatArray
    ) -> FloatArray:
        """`times_us` are ascending."""
        records = self._records
        planned_s = np.full(len(times_us), records.facts.training_duration_s)
        ready_us = sensors.compute_results_s(times_us / SECOND_US, planned_s) * SECOND_US
        arrivals_us, issued_us, _ = self._attempts.compute_times_us(
            relay, ready_us + records.pass_window_us
        )
        issued_us = np.maximum(issued_us, self._find_commits_us(arrivals_us))
        return self._attempts.bounds.compute_download_us(relay, issued_us)

    def _find_disturbed_deadline_us(
        self, relay: int, sensors: RelayAvailability, start_us: int, resumed_us: float, end_us: int
    ) -> float:
        """`resumed_us` is the end of the first attempt."""
        disturbed_us = self._list_disturbances_us(relay, start_us, end_us)
        setbacks_us = disturbed_us + self._list_setbacks_us(relay, start_us, resumed_us, end_us)
        times_us = np.array([resumed_us], np.float64)
        for count in itertools.count(MIN_ATTEMPT_COUNT):
            times_us = self._add_attempt(relay, sensors, times_us)
            setback_count, disturbed_count = (
                sum(time_us <= times_us[0] for time_us in items)
                for items in (setbacks_us, disturbed_us)
            )
            allowed_count = min(MIN_ATTEMPT_COUNT + setback_count, ATTEMPT_COUNT) + disturbed_count
            if count >= allowed_count or times_us[0] >= end_us:
                break
        is_last = MIN_ATTEMPT_COUNT + setback_count >= ATTEMPT_COUNT
        return float((times_us if is_last else self._find_commits_us(times_us))[0])

    def _list_disturbances_us(self, relay: int, start_us: int, end_us: int) -> list[float]:
        """Return the times of rule 5's restarts in the wait, and of the relay's crashes and pauses."""
        records, node = self._records, self._records.node_table.get_relay_node(relay)
        return [
            attempt.ready_us
            for wait in self._waits.get(relay, ())
            if wait.ready_us < end_us
            and start_us < (last_us := find_wait_end_us(records, self._attempts, relay, wait))
            for attempt in self._attempts.list_attempts(
                relay, wait.ready_us, last_us, wait.is_header
            )[:-1]
        ] + [
            fault.time_us
            for fault in records.faults.list_node_faults(node)
            if fault.kind in ("crash", "pause") and start_us <= fault.end_us
        ]

    def _list_setbacks_us(
        self, relay: int, start_us: int, resumed_us: float, end_us: int
    ) -> list[float]:
        """Return the times of the refusals, the slow trainings and the first fetch's disturbances."""
        records, disturbances = self._records, self._attempts.disturbances
        waits = self._waits.get(relay, [])
        limit_us = to_microseconds(records.facts.training_duration_s) + records.pass_window_us
        first = Attempt(relay, start_us, start_us, start_us, start_us, resumed_us)
        found = disturbances.list_download_disturbances(relay, start_us, resumed_us)
        found += disturbances.list_core_disturbances(first)
        return [
            *(start_us for _ in {cause for _, cause in found}),
            *(wait.ready_us for wait in waits if wait.is_refused and start_us <= wait.outcome_us),
            *(
                free_us
                for free_us, result_us in self._idle_periods[relay]
                if start_us < result_us and min(result_us, end_us) - free_us > limit_us
            ),
        ]

    @cached_property
    def _idle_periods(self) -> dict[int, list[tuple[int, int]]]:
        periods = defaultdict(list)  # by relay
        for relay, free_us, result_us in iterate_idle_periods(self._records, self._waits):
            periods[relay].append((free_us, result_us))
        return periods
