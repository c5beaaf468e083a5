"""P4 with carriers: rules 1, 2 and 4 with U and D as a cycle's transfers, and rule 5."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache, partial

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.names import format_contribution_id
from orbitsplit.units import SECOND_US, to_microseconds, to_seconds
from orbitsplit.verify.carriers.bounds import DeliveryBounds
from orbitsplit.verify.carriers.disturbances import Disturbances, mark_overlaps
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.cycle import compute_cycle_costs
from orbitsplit.verify.deadlines import Deadlines
from orbitsplit.verify.links import BoolArray, Contacts, FloatArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.progress import report_turned_off_rules
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

RULES = (1, 2, 3, 4, 5)
STARTS_PER_PASS_WINDOW = 32  # of the intervals that are tested for eligibility
LOSS_CHARGES_PER_PASS_WINDOW = 64


class CarriedProgress:
    def __init__(
        self, records: RunRecords, contacts: Contacts, waits: dict[int, list[Wait]], check: Check
    ) -> None:
        self._records = records
        assert records.contacts is not None
        self._contacts = records.contacts
        self._waits = waits
        self._check = check
        self._window_us = records.pass_window_us
        self._bounds = DeliveryBounds(records, contacts)
        self._disturbances = Disturbances(records, contacts)
        self._results = dict.fromkeys(RULES, "not_applicable")
        self._unbounded_count = 0
        self._loss_times_us: defaultdict[int, list[int]] = defaultdict(list)  # by relay
        for row in records.get_rows(events.TransmissionLost):
            relay = records.node_table.get_link_relay_index(row.source_node, row.destination_node)
            bisect.insort(self._loss_times_us[relay], row.time_us)
        self._write_us = compute_cycle_costs(
            records.scenario,
            1,
            records.scenario.links.terrestrial_kbit_s,
            records.facts.version_byte_count,
            records.max_payload_byte_count,
        ).quorum_write_us

    def check_rules(self) -> None:
        self._results |= report_turned_off_rules(self._records, self._check, RULES)
        if has_deadline := self._records.scenario.round.commit_deadline:
            self._check_commit_gaps()
            self._check_open_rounds()
        self._check_deliveries()
        if has_deadline:
            self._check_outcomes()
            self._check_trainings()
        check = self._check
        if self._unbounded_count:
            check.omissions.append(
                f"{self._unbounded_count:,} delays beyond their bounds during failed contacts, slowed "
                "links, or detours around a satellite's fault"
            )
        if idle_rules := [rule for rule, item in self._results.items() if item == "not_applicable"]:
            check.notes.append(f"rules that never applied: {', '.join(map(str, idle_rules))}")
        check.applies = len(idle_rules) < len(RULES)
        check.measures["rule_results"] = {str(rule): item for rule, item in self._results.items()}

    def _apply_rule(self, rule: int) -> None:
        if self._results[rule] == "not_applicable":
            self._results[rule] = "kept"

    def _report_miss(self, rule: int, start_us: float, end_us: float, message: str) -> None:
        """Report a wait over the range, unless no bound holds in it."""
        if mark_overlaps(self._disturbances.unbounded, np.array([start_us]), np.array([end_us]))[0]:
            self._unbounded_count += 1
            return
        has_log_gap = self._records.interruptions.has_gap(int(start_us), int(end_us))
        self._check.add_finding(f"rule {rule}: {message}", has_log_gap)
        if not has_log_gap:
            self._results[rule] = "violated"

    def _charge_losses_us(self, relay: int, start_us: float, end_us: float) -> float:
        times_us = self._loss_times_us[relay]
        count = bisect.bisect_right(times_us, end_us) - bisect.bisect_left(times_us, start_us)
        return count * self._window_us / LOSS_CHARGES_PER_PASS_WINDOW

    def _get_close_us(self, version: int) -> int:
        manifest = self._records.manifests.get(version)
        return to_microseconds(manifest.time_s) if manifest else 0

    def _mark_undisturbed(
        self, relay: int, starts_us: FloatArray, ends_us: FloatArray
    ) -> BoolArray:
        """A fault also delays a relay if it has struck since the base of its last result."""
        waits = self._waits.get(relay, [])
        since_us = np.array([0, *(self._get_close_us(wait.base_version) for wait in waits)])
        indices = np.searchsorted([wait.ready_us for wait in waits], starts_us)
        return ~self._disturbances.mark_restarts(
            relay, since_us[indices] - self._window_us, ends_us
        )

    def _check_commit_gaps(self) -> None:
        """Rules 1 and 2."""
        records, check, window_us = self._records, self._check, self._window_us
        times_us = sorted(
            {time for time in records.commit_times_us.values() if time < records.stop_us}
        )
        edges_us = np.array([*times_us, records.stop_us], np.float64)
        starts_us = np.arange(
            0, records.stop_us - 3 * window_us, window_us / STARTS_PER_PASS_WINDOW
        )
        rules = self._find_eligible_rules(starts_us, 0)
        for rule in set(rules.tolist()) - {0}:
            self._apply_rule(rule)
            self._apply_rule(2)
        gaps = np.searchsorted(edges_us, starts_us, "right") - 1
        is_late = (rules > 0) & (edges_us[gaps + 1] > starts_us + 3 * window_us)
        for gap in np.unique(gaps[is_late]).tolist():
            first_us, last_us = edges_us[gap : gap + 2]
            late_us = starts_us[is_late & (gaps == gap)]
            late_rules = self._find_eligible_rules(late_us, last_us - first_us)
            for start_us, rule in list(
                zip(late_us[late_rules > 0], late_rules[late_rules > 0], strict=True)
            )[:1]:
                self._report_miss(
                    int(rule),
                    first_us,
                    last_us,
                    f"no version was committed from {format_time(first_us)} to {format_time(last_us)}, "
                    f"although the interval of 3W from {format_time(start_us)} was eligible",
                )
        max_gap_s = to_seconds(np.diff(edges_us).max(initial=0))
        check.notes.append(
            f"longest commit gap {max_gap_s:.0f} s, 3W = {3 * to_seconds(window_us):.0f} s"
        )
        check.measures.update(limit_s=3 * to_seconds(window_us), max_gap_s=max_gap_s)

    def _find_eligible_rules(self, starts_us: FloatArray, loss_range_us: float) -> np.ndarray:
        """Return for each interval the first rule that requires a commit in it, or 0.

        Each relay is charged its real losses within `loss_range_us` of the first interval.
        """
        records, bounds, window_us = self._records, self._bounds, self._window_us
        relay_count, ends_us = records.node_table.relay_count, starts_us + 3 * window_us
        covered_counts, has_cycle = np.zeros(len(starts_us)), np.zeros(len(starts_us), bool)
        in_view_counts = np.zeros(len(starts_us))
        planned_s = np.full(len(starts_us), records.facts.training_duration_s)
        for relay in range(relay_count if len(starts_us) else 0):
            contact_us = bounds.list_covered_starts(relay, starts_us)
            in_view_counts += contact_us == starts_us
            covered_counts += (is_covered := contact_us <= starts_us + window_us)
            loss_us = loss_range_us and self._charge_losses_us(
                relay, starts_us[0] - loss_range_us, starts_us[0] + loss_range_us
            )
            fetched_us = bounds.compute_download_us(relay, starts_us, loss_us)
            sensors = records.availability.select_relay(relay, assumes_sensors=False)
            trained_us = sensors.compute_results_s(fetched_us / SECOND_US, planned_s) * SECOND_US
            committed_us = bounds.compute_upload_us(relay, trained_us, loss_us) + self._write_us
            has_cycle |= (
                is_covered
                & (committed_us <= ends_us)
                & self._mark_undisturbed(relay, starts_us, ends_us)
            )
        gap_counts = np.cumsum(np.append(0, 2 * in_view_counts < relay_count))
        last_indices = np.searchsorted(starts_us, ends_us, "right")
        is_continuous = gap_counts[last_indices] == gap_counts[:-1]
        return np.where(has_cycle & (2 * covered_counts >= relay_count), 2 - is_continuous, 0)

    def _check_open_rounds(self) -> None:
        """Rule 3, which no carrier can delay."""
        records = self._records
        first_times_us = records.work.merges.first_acknowledgements_us
        for version, acknowledged_us in sorted(first_times_us.items()):
            if (previous_us := records.commit_times_us.get(version - 1)) is None:
                continue  # Either P1 or P2 reports this, or the job is live.
            self._apply_rule(3)
            end_us = records.commit_times_us.get(version, records.end_us)
            for has_exemptions in (False, True):
                deadlines = Deadlines(
                    records, self._contacts, (previous_us, end_us), has_exemptions=has_exemptions
                )
                deadline = deadlines.find_round_deadline(previous_us, acknowledged_us)
                if end_us <= deadline.time_us:
                    break
            else:
                message = (
                    f"rule 3: version {version} was not committed before {format_time(end_us)}; the "
                    f"deadline was {format_time(deadline.time_us)}, because {deadline.reason}"
                )
                has_log_gap = records.interruptions.has_gap(previous_us, end_us)
                self._check.add_finding(message, has_log_gap)
                self._results[3] = "kept" if has_log_gap else "violated"

    def _check_deliveries(self) -> None:
        """Rule 4."""
        records, window_us = self._records, self._window_us
        versions = sorted(set(records.commit_times_us) - {0})
        commits_us = np.array([records.commit_times_us[item] for item in versions], np.float64)
        first_times_us = np.full(max(versions, default=0) + 1, float(records.end_us))
        for row in records.adoptions.first_relay_rows.values():
            if row.version < len(first_times_us):
                first_times_us[row.version] = min(first_times_us[row.version], row.time_us)
        received_us = np.minimum.accumulate(first_times_us[::-1])[::-1][versions]
        if (received_us < records.end_us).any():
            self._apply_rule(4)
        late = np.flatnonzero(received_us > commits_us + window_us)
        late = late[
            self._find_half_fetched_us(commits_us[late], None) + window_us < received_us[late]
        ]
        for index in late.tolist():
            commit_us, end_us = commits_us[index], received_us[index]
            (fetched_us,) = self._find_half_fetched_us(commits_us[index : index + 1], end_us)
            if fetched_us + window_us < end_us:
                self._report_miss(
                    4,
                    commit_us,
                    end_us,
                    f"no relay had version {versions[index]} or a later one before {format_time(end_us)}, "
                    f"although half of the relays could have fetched it by {format_time(fetched_us)}",
                )

    def _find_half_fetched_us(self, commits_us: FloatArray, end_us: float | None) -> FloatArray:
        """With `end_us`, the losses and faults from the first commit until then count."""
        fetches_us = []
        for relay in range(self._records.node_table.relay_count):
            loss_us = 0 if end_us is None else self._charge_losses_us(relay, commits_us[0], end_us)
            fetched_us = self._bounds.compute_download_us(
                relay, commits_us + self._write_us, loss_us
            )
            if end_us is not None:
                is_undisturbed = self._mark_undisturbed(relay, commits_us, np.array([end_us]))
                fetched_us = np.where(is_undisturbed, fetched_us, np.inf)
            fetches_us.append(fetched_us)
        half_us: FloatArray = np.sort(fetches_us, axis=0)[(len(fetches_us) - 1) // 2]
        return half_us

    def _compute_deadlines_us(self, relay: int, ready_us: FloatArray, loss_us: float) -> FloatArray:
        round_us = to_microseconds(self._records.facts.round_duration_s or 0)
        issued_us = (
            self._bounds.compute_upload_us(relay, ready_us, loss_us) + round_us + self._window_us
        )
        return self._bounds.compute_download_us(relay, issued_us, loss_us)

    def _find_wait_end_us(self, wait: Wait) -> int:
        """A relay needs no version after the stop, nor one that no contribution has caused."""
        records = self._records
        has_version = wait.next_version in records.commit_times_us
        adopted_us = min(wait.adopted_us, records.stop_us) if has_version else 0
        return min(max(wait.outcome_us, adopted_us), records.end_us)

    def _check_outcomes(self) -> None:
        """Rule 5: the outcome and a later version."""
        fractions, restart_count = [], 0
        for relay, waits in sorted(self._waits.items()):
            ready_us = np.array([wait.ready_us for wait in waits], np.float64)
            ends_us = np.array([self._find_wait_end_us(wait) for wait in waits], np.float64)
            deadlines_us = self._compute_deadlines_us(relay, ready_us, 0)
            for index in np.flatnonzero(deadlines_us < ends_us).tolist():
                wait, end_us = waits[index], ends_us[index]
                deadline_us = deadlines_us[index] = self._extend_deadline_us(relay, wait, end_us)
                restart_count += end_us <= deadline_us
                if deadline_us < end_us:
                    subject = "no outcome" if wait.outcome_us > deadline_us else "no later version"
                    self._report_miss(
                        5,
                        wait.ready_us,
                        end_us,
                        f"{format_contribution_id(relay, wait.base_version)} was ready at "
                        f"{format_time(wait.ready_us)}, but its relay had {subject} by the deadline "
                        f"of {format_time(deadline_us)}; it waited until {format_time(end_us)}",
                    )
            fractions += ((ends_us - ready_us) / (deadlines_us - ready_us))[
                deadlines_us < np.inf
            ].tolist()
        if fractions:
            self._apply_rule(5)
            self._check.notes.append(
                f"{len(fractions):,} waits for an outcome used {np.median(fractions):.0%} of their "
                f"bound in the median, and at most {max(fractions):.0%}"
            )
            self._check.measures["max_bound_fraction"] = max(fractions)
        if restart_count:
            self._check.notes.append(f"faults or losses extended {restart_count:,} of those bounds")

    def _extend_deadline_us(self, relay: int, wait: Wait, end_us: float) -> float:
        """The relay chose its route by a status from its base's close on, or its last deadline's."""
        loss_us = self._charge_losses_us(relay, wait.ready_us, end_us)
        known_us = np.array([self._get_close_us(wait.base_version) - self._window_us], np.float64)
        start_us = np.array([wait.ready_us], np.float64)
        while (deadline_us := self._compute_deadlines_us(relay, start_us, loss_us))[0] < end_us:
            if not self._disturbances.mark_restarts(relay, known_us, deadline_us)[0]:
                break
            known_us, start_us = start_us, deadline_us
        return float(deadline_us[0])

    def _check_trainings(self) -> None:
        """Rule 5: a relay that has a version, no outstanding work and usable sensors, trains."""
        records, planned_us = (
            self._records,
            to_microseconds(self._records.facts.training_duration_s),
        )
        select_sensors = lru_cache(1)(
            partial(records.availability.select_relay, assumes_sensors=False)
        )
        for relay, free_us, started_us in self._iterate_idle_periods():
            started_us = min(started_us, records.stop_us)
            if started_us - free_us <= self._window_us:
                continue
            sensors = select_sensors(relay)
            deadline_us = sensors.find_result_us(free_us, planned_us) + self._window_us
            node = records.node_table.get_relay_node(relay)
            if deadline_us < started_us and not (
                records.faults.has_crashed(node, free_us, deadline_us)
                or records.faults.is_silent(node, free_us, deadline_us)
            ):
                self._report_miss(
                    5,
                    free_us,
                    started_us,
                    f"relay-{relay} had a version and could train from {format_time(free_us)} on, but "
                    f"had not begun by {format_time(deadline_us)}",
                )

    def _iterate_idle_periods(self) -> Iterator[tuple[int, int, int]]:
        """Yield a relay, when it could train on a new version, and when it began."""
        records = self._records
        assert records.work.relay_times is not None
        for relay, adopted_us, started_us in records.work.relay_times.iterate_first_times():
            yield relay, adopted_us, started_us
            node = records.node_table.get_relay_node(relay)
            for wait in self._waits.get(relay, ()):
                free_us = max(wait.outcome_us, wait.adopted_us)
                # A crash erases the version that the relay has adopted.
                if not records.faults.has_crashed(
                    node, min(wait.adopted_us, wait.ready_us), free_us
                ):
                    yield relay, free_us, wait.next_training_us
