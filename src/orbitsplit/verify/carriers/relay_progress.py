"""P4's rule 5: each relay gets its outcome and a later version, and then trains."""

from collections.abc import Iterator

import numpy as np

from orbitsplit.records.events import DEFECTS
from orbitsplit.records.names import format_contribution_id
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.availability import RelayAvailability
from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.carriers.rule_results import RuleResults
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords


def find_wait_end_us(records: RunRecords, attempts: Attempts, relay: int, wait: Wait) -> int:
    """A relay needs no version after the stop, nor one that no contribution has caused.

    `_check_late_versions` judges the wait for a version that follows a refusal.
    """
    has_version = wait.next_version in records.commit_times_us
    is_due = has_version and not _has_late_version(records, attempts, relay, wait)
    adopted_us = min(wait.adopted_us, records.stop_us) if is_due else 0
    return min(max(wait.outcome_us, adopted_us), records.end_us)


def _has_late_version(records: RunRecords, attempts: Attempts, relay: int, wait: Wait) -> bool:
    """Refused work causes no version, so the next can follow the refusal and U + a round + W."""
    commit_us = records.commit_times_us.get(wait.next_version, NEVER_US)
    return (
        wait.is_refused
        and wait.outcome_us <= commit_us < NEVER_US
        and attempts.create_attempt(relay, wait.ready_us).issued_us <= commit_us
    )


def _check_late_versions(
    records: RunRecords, attempts: Attempts, relay: int, waits: list[Wait], results: RuleResults
) -> None:
    """Such a version is due by D(its commit), once for all attempts on its parent."""
    late = {
        wait.next_version: wait
        for wait in waits
        if _has_late_version(records, attempts, relay, wait)
    }
    for version, wait in late.items():
        commit_us = records.commit_times_us[version]
        end_us = min(wait.adopted_us, records.stop_us, records.end_us)
        deadline_us = attempts.find_version_deadline_us(relay, commit_us, end_us)
        if deadline_us < end_us:
            results.report_miss(
                5,
                commit_us,
                end_us,
                (commit_us, deadline_us),
                f"{format_contribution_id(relay, wait.base_version)} was refused, and version "
                f"{version} was committed at {format_time(commit_us)}, but its relay had no later "
                f"version by the deadline of {format_time(deadline_us)}; it waited until "
                f"{format_time(end_us)}",
                relay,
            )


def check_outcomes(
    records: RunRecords, attempts: Attempts, waits: dict[int, list[Wait]], results: RuleResults
) -> None:
    fractions, restart_count, check = [], 0, results.check
    for relay, own in sorted(waits.items()):
        _check_late_versions(records, attempts, relay, own, results)
        ready_us = np.array([wait.ready_us for wait in own], np.float64)
        ends_us = np.array(
            [find_wait_end_us(records, attempts, relay, wait) for wait in own], np.float64
        )
        *_, deadlines_us = attempts.compute_times_us(relay, ready_us)
        for index in np.flatnonzero(deadlines_us < ends_us).tolist():
            wait, end_us = own[index], ends_us[index]
            *earlier, last = attempts.list_attempts(relay, wait.ready_us, end_us, wait.is_header)
            deadline_us = deadlines_us[index] = last.deadline_us
            restart_count += bool(earlier)
            if deadline_us < end_us:
                subject = "no outcome" if wait.outcome_us > deadline_us else "no later version"
                restart = f", counted again from {format_time(last.ready_us)}" if earlier else ""
                results.report_miss(
                    5,
                    wait.ready_us,
                    end_us,
                    (wait.ready_us, deadline_us),
                    f"{format_contribution_id(relay, wait.base_version)} was ready at "
                    f"{format_time(wait.ready_us)}, but its relay had {subject} by the deadline of "
                    f"{format_time(deadline_us)}{restart}; it waited until {format_time(end_us)}",
                    relay,
                )
        is_bounded = deadlines_us < np.inf
        fractions += ((ends_us - ready_us) / (deadlines_us - ready_us))[is_bounded].tolist()
    if fractions:
        results.apply_rule(5)
        check.notes.append(
            f"{len(fractions):,} waits for an outcome used {np.median(fractions):.0%} of their "
            f"bound in the median, and at most {max(fractions):.0%}"
        )
        check.measures["max_bound_fraction"] = max(fractions)
    if restart_count:
        check.notes.append(f"a disturbed route started {restart_count:,} bounds again")


def check_trainings(
    records: RunRecords, waits: dict[int, list[Wait]], results: RuleResults
) -> None:
    """A relay that has a version, no outstanding work and usable sensors gets a result."""
    selected: dict[int, RelayAvailability] = {}
    limit_us = to_microseconds(records.facts.training_duration_s) + records.pass_window_us
    for relay, free_us, result_us in iterate_idle_periods(records, waits):
        result_us = min(result_us, records.stop_us)
        if result_us - free_us <= limit_us:
            continue
        if relay not in selected:
            selected = {relay: records.availability.select_relay(relay, assumes_sensors=False)}
        deadline_us = _find_training_deadline_us(
            records, selected[relay], relay, free_us, result_us
        )
        if deadline_us < result_us:
            results.report_miss(
                5,
                free_us,
                result_us,
                (free_us, free_us),  # A training needs no quorum.
                f"relay-{relay} had a version and could train from {format_time(free_us)} on, but "
                f"had no result by {format_time(deadline_us)}",
                relay,
            )


def _find_training_deadline_us(
    records: RunRecords, sensors: RelayAvailability, relay: int, free_us: int, result_us: int
) -> int:
    """The planned time is that of the sensors that the relay invited. A pause starts it again.

    W runs only while a sensor is usable. A crash erases the relay's version, so F2 bounds what follows.
    """
    trainings = records.work.trainings.iterate_trainings(free_us + 1, result_us)
    planned_us = max(
        [
            to_microseconds(records.facts.training_duration_s),
            *(item.busy_us for item in trainings if item.relay == relay),
        ]
    )
    node = records.node_table.get_relay_node(relay)

    def find_deadline_us(start_us: int) -> int:
        start_us = sensors.add_usable_time(start_us, records.pass_window_us)
        return sensors.find_result_us(start_us, planned_us)

    deadline_us = find_deadline_us(free_us)
    faults = records.faults.list_node_faults(node)
    pauses = [(fault.time_us, fault.end_us) for fault in faults if fault.kind == "pause"]
    for first_us, last_us in sorted(pauses + records.exempt_periods):
        if first_us <= deadline_us and free_us < last_us:
            deadline_us = max(deadline_us, find_deadline_us(last_us))
    return result_us if records.faults.has_crashed(node, free_us, deadline_us) else deadline_us


def iterate_idle_periods(
    records: RunRecords, waits: dict[int, list[Wait]]
) -> Iterator[tuple[int, int, int]]:
    """Yield a relay, when it could train, and when it had a result.

    From format 6 on, it can train on the latest version again after a refusal for a defect.
    """
    assert records.work.relay_times is not None
    retries = {
        (row.relay, row.time_us)
        for row in records.work.outcomes.invalid_results
        if row.reason in DEFECTS
        and row.time_us < records.commit_times_us.get(row.base_version + 1, NEVER_US)
        and records.format_history.get_log_format(row.time_us) >= 6
    }
    for relay, adopted_us, result_us in records.work.relay_times.iterate_first_times():
        yield relay, adopted_us, result_us
        node = records.node_table.get_relay_node(relay)
        for wait in waits.get(relay, ()):
            is_retry = (relay, wait.outcome_us) in retries
            free_us = wait.outcome_us if is_retry else max(wait.outcome_us, wait.adopted_us)
            if not records.faults.has_crashed(node, min(wait.adopted_us, wait.ready_us), free_us):
                yield relay, free_us, wait.next_result_us
