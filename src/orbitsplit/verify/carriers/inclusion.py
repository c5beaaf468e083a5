"""F2 with carriers: from its last inclusion, a relay is included within `ATTEMPT_COUNT` attempts.

An attempt is a training, with rule 5's W to spare, and then rule 5's bound, with at least one commit.
Each restart of that bound, and each crash or pause of the relay, adds an attempt.
"""

import itertools

import numpy as np

from orbitsplit.units import SECOND_US
from orbitsplit.verify.availability import RelayAvailability
from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.carriers.left_out import check_left_out_relays
from orbitsplit.verify.carriers.relay_progress import find_wait_end_us
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.inclusion_bound import ATTEMPT_COUNT, has_inclusion_bound
from orbitsplit.verify.inclusion_waits import describe_wait, iterate_wait_edges_us
from orbitsplit.verify.links import FloatArray
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


class CarriedInclusion:
    def __init__(
        self, records: RunRecords, attempts: Attempts, waits: dict[int, list[Wait]]
    ) -> None:
        self._records, self._attempts, self._waits = records, attempts, waits
        self._commits_us = np.array([*sorted(records.commit_times_us.values()), np.inf])

    def check_waits(self, check: Check) -> None:
        records, fractions, unjudged_relays = self._records, [0.0], list[int]()
        if not all(map(has_inclusion_bound, records.scenario.list_phases())):
            check.notes.append("no wait has a bound under this admission policy")
            return
        relays = range(records.node_table.relay_count)
        absent_relays = set(filter(records.availability.has_opportunity, relays)).difference(
            relay for relay, _, _ in records.iterate_inclusions(records.final_version)
        )
        for relay, edges_us in enumerate(iterate_wait_edges_us(records, (0, records.stop_us))):
            sensors = records.availability.select_relay(relay, assumes_sensors=False)
            starts_us, ends_us = edges_us[:-1].astype(np.float64), edges_us[1:]
            deadlines_us = self._add_attempts(relay, sensors, starts_us, ATTEMPT_COUNT)
            for index in np.flatnonzero(deadlines_us < ends_us).tolist():
                start_us, end_us = edges_us[index : index + 2].tolist()
                deadlines_us[index] = self._find_disturbed_deadline_us(
                    relay, sensors, start_us, end_us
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

    def _add_attempts(
        self, relay: int, sensors: RelayAvailability, times_us: FloatArray, count: int
    ) -> FloatArray:
        """`times_us` are ascending."""
        records, bounds = self._records, self._attempts.bounds
        planned_s = np.full(len(times_us), records.facts.training_duration_s)
        for _ in range(count):
            ready_us = sensors.compute_results_s(times_us / SECOND_US, planned_s) * SECOND_US
            arrivals_us, issued_us, _ = self._attempts.compute_times_us(
                relay, ready_us + records.pass_window_us
            )
            commits_us = self._commits_us[np.searchsorted(self._commits_us, arrivals_us)]
            times_us = bounds.compute_download_us(relay, np.maximum(issued_us, commits_us))
        return times_us

    def _find_disturbed_deadline_us(
        self, relay: int, sensors: RelayAvailability, start_us: int, end_us: int
    ) -> float:
        """Add an attempt for each restart of rule 5 in the wait, and for each crash or pause."""
        records, node = self._records, self._records.node_table.get_relay_node(relay)
        disturbed_us = [
            attempt.ready_us
            for wait in self._waits.get(relay, ())
            if wait.ready_us < end_us and start_us < (last_us := find_wait_end_us(records, wait))
            for attempt in self._attempts.list_attempts(
                relay, wait.ready_us, last_us, wait.is_header
            )[:-1]
        ] + [
            fault.time_us
            for fault in records.faults.list_node_faults(node)
            if fault.kind in ("crash", "pause") and start_us <= fault.end_us
        ]
        times_us = np.array([start_us], np.float64)
        for count in itertools.count(1):
            times_us = self._add_attempts(relay, sensors, times_us, 1)
            disturbed_count = sum(time_us <= times_us[0] for time_us in disturbed_us)
            if count >= ATTEMPT_COUNT + disturbed_count or times_us[0] >= end_us:
                break
        return float(times_us[0])
