"""P4's rules 1 to 4 with carriers. U and D are the times of a cycle's transfers.

Each involved router that is lost adds W/2. A disturbance of a relay's route starts its cycle or
its fetch again, with the first status that can show it.
"""

import itertools

import numpy as np

from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.carriers.relay_progress import find_wait_end_us
from orbitsplit.verify.carriers.rule_results import RuleResults
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.deadlines import (
    list_refused_periods,
    list_relay_outages,
    measure_cycle_costs,
)
from orbitsplit.verify.excused_gaps import (
    EXEMPTION,
    NO_COVERAGE,
    NO_CYCLE,
    RESTARTED_CYCLE,
    report_long_gaps,
)
from orbitsplit.verify.intervals import add_running_time, measure_overlap_us
from orbitsplit.verify.links import BoolArray, FloatArray
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords

STARTS_PER_PASS_WINDOW = 32  # of the intervals that are tested for eligibility


class CarriedProgress:
    def __init__(
        self,
        records: RunRecords,
        attempts: Attempts,
        waits: dict[int, list[Wait]],
        results: RuleResults,
    ) -> None:
        self._records, self._attempts, self._waits = records, attempts, waits
        self._results = results
        self._bounds, self._window_us = attempts.bounds, records.pass_window_us
        self._exempt_periods = attempts.core.exempt_periods
        self._write_us = measure_cycle_costs(
            records, records.max_payload_byte_count
        ).quorum_write_us

    def check_commit_gaps(self) -> None:
        """Rules 1 and 2."""
        records, results, window_us = self._records, self._results, self._window_us
        times_us = {time for time in records.commit_times_us.values() if time < records.stop_us}
        edges_us = np.array([*sorted(times_us), records.stop_us], np.float64)
        starts_us = np.arange(0, records.stop_us, window_us / STARTS_PER_PASS_WINDOW)
        long_gaps = np.flatnonzero(np.diff(edges_us) > 3 * window_us)
        starts_us = np.union1d(starts_us, edges_us[long_gaps])
        ends_us = self._add_time(starts_us, 3 * window_us)
        gaps = np.searchsorted(edges_us, starts_us, "right") - 1
        late = np.flatnonzero(edges_us[gaps + 1] > ends_us)
        rules, is_covered, late_cycles = self._find_eligible_rules(starts_us, ends_us, late)
        causes: dict[int, str | None] = {}
        for gap in long_gaps.tolist():
            is_exempt = measure_overlap_us(self._exempt_periods, *edges_us[gap : gap + 2])
            causes[gap] = EXEMPTION if is_exempt else NO_COVERAGE
        causes |= dict.fromkeys(gaps[late[is_covered[late]]].tolist(), NO_CYCLE)
        causes |= dict.fromkeys(gaps[late[rules[late] > 0]].tolist(), RESTARTED_CYCLE)
        for rule in set(rules[ends_us <= records.stop_us].tolist()) - {0}:
            results.apply_rule(rule)
            results.apply_rule(2)
        outages = list_relay_outages(records)
        for gap, columns in itertools.groupby(np.flatnonzero(rules[late]), gaps[late].item):
            first_us, last_us = edges_us[gap : gap + 2]
            for column in columns:
                start_us, end_us = starts_us[late[column]], ends_us[late[column]]
                if measure_overlap_us(outages, start_us, end_us) <= window_us and any(
                    self._has_restarted_cycle(relay, start_us, end_us)
                    for relay in np.flatnonzero(late_cycles[:, column]).tolist()
                ):
                    results.report_miss(
                        int(rules[late[column]]),
                        first_us,
                        last_us,
                        (start_us, end_us),
                        f"no version was committed from {format_time(first_us)} to "
                        f"{format_time(last_us)}, although the interval of 3W from "
                        f"{format_time(start_us)} was eligible",
                    )
                    causes[gap] = None
                    break
        periods = {(int(edges_us[gap]), int(edges_us[gap + 1])): causes[gap] for gap in causes}
        report_long_gaps(records, results.check, periods)
        limit_s, max_gap_s = to_seconds(3 * window_us), to_seconds(np.diff(edges_us).max(initial=0))
        results.check.notes.append(f"longest commit gap {max_gap_s:.0f} s, 3W = {limit_s:.0f} s")
        results.check.measures.update(limit_s=limit_s, max_gap_s=max_gap_s)

    def check_open_rounds(self) -> None:
        """Rule 3, which no carrier can delay."""
        records, window_us, stopped = self._records, self._window_us, self._exempt_periods
        for version, acknowledged_us in sorted(
            records.work.merges.first_acknowledgements_us.items()
        ):
            if (previous_us := records.commit_times_us.get(version - 1)) is None:
                continue  # Either P1 or P2 reports this, or the job is live.
            self._results.apply_rule(3)
            end_us = records.commit_times_us.get(version, records.end_us)
            deadline_us = max(
                add_running_time(stopped, previous_us, 3 * window_us),
                add_running_time(stopped, acknowledged_us, window_us),
            )
            if deadline_us < end_us:
                self._results.report_miss(
                    3,
                    previous_us,
                    end_us,
                    (previous_us, deadline_us),
                    f"version {version} was not committed before {format_time(end_us)}; the deadline "
                    f"was {format_time(deadline_us)}, because the previous commit was at "
                    f"{format_time(previous_us)} and the round's first acknowledgement at "
                    f"{format_time(acknowledged_us)}",
                )

    def check_deliveries(self) -> None:
        """Rule 4."""
        records, window_us = self._records, self._window_us
        versions = sorted(set(records.commit_times_us) - {0})
        commits_us = np.array([records.commit_times_us[item] for item in versions], np.float64)
        first_times_us = np.full(max(versions, default=0) + 1, float(records.end_us))
        for row in records.first_relay_rows.values():
            if row.version < len(first_times_us):
                first_times_us[row.version] = min(first_times_us[row.version], row.time_us)
        received_us = np.minimum.accumulate(first_times_us[::-1])[::-1][versions]
        if (received_us < records.end_us).any():
            self._results.apply_rule(4)
        late = np.flatnonzero(received_us > commits_us + window_us)
        issued_us = commits_us[late] + self._write_us
        recoveries_us = self._sum_recoveries_us(commits_us[late], issued_us + window_us)
        fetches_us = np.empty((records.node_table.relay_count, len(late)))
        for relay in range(len(fetches_us) if len(late) else 0):
            prompt_us = self._bounds.compute_download_us(relay, issued_us)
            prompt_us += self._sum_recoveries_us(commits_us[late], prompt_us + window_us)
            delayed_us = self._bounds.compute_download_us(relay, issued_us + recoveries_us)
            fetches_us[relay] = np.maximum(prompt_us, delayed_us)
        for index, own_us in zip(late.tolist(), fetches_us.T, strict=True):
            commit_us, end_us = commits_us[index], received_us[index]
            fetched_us = self._find_half_fetched_us(commit_us, own_us, end_us)
            (deadline_us,) = self._add_time(np.array([fetched_us]), window_us)
            if deadline_us < end_us:
                self._results.report_miss(
                    4,
                    commit_us,
                    end_us,
                    (commit_us, deadline_us),
                    f"no relay had version {versions[index]} or a later one before {format_time(end_us)}, "
                    f"although half of the relays could have fetched it by {format_time(fetched_us)}",
                )

    def _find_half_fetched_us(
        self, commit_us: float, fetches_us: FloatArray, end_us: float
    ) -> float:
        """Return when half of the relays could have the version, if that is W before `end_us`."""
        last_us = end_us - self._window_us
        restarted_us = [
            self._restart_fetch_us(relay, commit_us, fetched_us, last_us)
            for relay, fetched_us in enumerate(fetches_us.tolist())
        ]
        return sorted(restarted_us)[(len(restarted_us) - 1) // 2]

    def _restart_fetch_us(
        self, relay: int, commit_us: float, fetched_us: float, last_us: float
    ) -> float:
        """Return `fetched_us` after the fetch's restarts, or any time from `last_us` on."""
        while fetched_us < last_us and (
            issued_us := self._attempts.find_fetch_restart_us(relay, commit_us, fetched_us)
        ):
            (restarted_us,) = self._bounds.compute_download_us(relay, np.array([issued_us]))
            if restarted_us <= fetched_us:
                break
            fetched_us = restarted_us
        return fetched_us

    def _find_eligible_rules(
        self, starts_us: FloatArray, ends_us: FloatArray, selected: np.ndarray
    ) -> tuple[np.ndarray, BoolArray, BoolArray]:
        """Return for each interval the first rule that requires a commit in it, or 0.

        Also return whether half of the relays get contact in its first W, and by relay whether it
        has a cycle in each of the `selected` intervals.
        """
        records, bounds = self._records, self._bounds
        relay_count = records.node_table.relay_count
        covered_counts, in_view_counts = np.zeros((2, len(starts_us)))
        for relay in range(relay_count):
            contact_us = bounds.list_covered_starts(relay, starts_us)
            in_view_counts += contact_us == starts_us
            covered_counts += contact_us <= starts_us + self._window_us
        gap_counts = np.cumsum(np.append(0, 2 * in_view_counts < relay_count))
        is_continuous = gap_counts[np.searchsorted(starts_us, ends_us, "right")] == gap_counts[:-1]
        has_cycle = np.zeros(len(starts_us), np.bool_)
        cycles = np.zeros((relay_count, len(selected)), np.bool_)
        recoveries_us = self._sum_recoveries_us(starts_us, ends_us)
        refused_periods = list_refused_periods(records, (0, records.stop_us))
        for relay in range(relay_count):
            contact_us = bounds.list_covered_starts(relay, starts_us)
            fits = is_continuous | (contact_us <= starts_us + self._window_us)
            for period in refused_periods.get(relay, ()):
                fits[slice(*np.searchsorted(starts_us, period))] = False
            # Each W/2 is spent at the start or at the end, whichever delays the cycle more.
            fits &= self._finish_cycles_us(relay, starts_us) + recoveries_us <= ends_us
            if len(delayed := np.flatnonzero(fits & (recoveries_us > 0))):
                delayed = delayed[np.argsort((starts_us + recoveries_us)[delayed])]
                delayed_us = self._finish_cycles_us(relay, (starts_us + recoveries_us)[delayed])
                fits[delayed] = delayed_us <= ends_us[delayed]
            has_cycle |= fits
            cycles[relay] = fits[selected]
        is_covered = 2 * covered_counts >= relay_count
        return np.where(has_cycle & is_covered, 2 - is_continuous, 0), is_covered, cycles

    def _finish_cycles_us(self, relay: int, starts_us: FloatArray) -> FloatArray:
        records = self._records
        fetched_s = self._bounds.compute_download_us(relay, starts_us) / SECOND_US
        sensors = records.availability.select_relay(relay, assumes_sensors=False)
        planned_s = np.full(len(starts_us), records.facts.training_duration_s)
        trained_us = sensors.compute_results_s(fetched_s, planned_s) * SECOND_US
        return self._bounds.compute_upload_us(relay, trained_us) + self._write_us

    def _has_restarted_cycle(self, relay: int, start_us: float, end_us: float) -> bool:
        """Return whether the relay's cycle from `start_us` ends by `end_us`, after its restarts.

        Until the cycle ends, a disturbance can strike its fetch, or work that the relay has outstanding.
        """
        attempts, restart_us = self._attempts, start_us
        while (cycle_us := self._finish_cycles_us(relay, np.array([restart_us]))[0]) <= end_us:
            issued_us = [
                attempts.find_upload_restart_us(relay, wait.ready_us, cycle_us, wait.is_header)
                for wait in self._waits.get(relay, ())
                if wait.ready_us <= cycle_us
                and start_us <= find_wait_end_us(self._records, attempts, relay, wait)
            ]
            issued_us.append(attempts.find_fetch_restart_us(relay, start_us, cycle_us))
            if max(issued_us) <= restart_us:
                return True
            restart_us = max(issued_us)
        return False

    def _sum_recoveries_us(self, starts_us: FloatArray, ends_us: FloatArray) -> FloatArray:
        """Return W/2 for each loss that still costs time in a range."""
        losses_us, recovery_us = self._attempts.core.loss_times_us, self._window_us / 2
        counts = np.searchsorted(losses_us, ends_us, "right")
        return (counts - np.searchsorted(losses_us, starts_us - recovery_us, "right")) * recovery_us

    def _add_time(self, times_us: FloatArray, duration_us: int) -> FloatArray:
        """No clock runs during an exemption."""
        if not self._exempt_periods:
            return times_us + duration_us
        ends_us = (add_running_time(self._exempt_periods, item, duration_us) for item in times_us)
        return np.fromiter(ends_us, np.float64, len(times_us))
