"""P4: commits in every eligible interval, rounds that close, and versions that are delivered.

Each rule is a deadline. It is first computed without exemptions, which is cheap and suffices
unless it was missed.
"""

import bisect
import itertools
import statistics
from collections.abc import Callable
from functools import partial
from operator import itemgetter

from orbitsplit.records import events
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds
from orbitsplit.verify.availability import describe_unlogged_findings
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.deadlines import Deadline, Deadlines
from orbitsplit.verify.excused_gaps import (
    EXEMPTION,
    NO_COVERAGE,
    NO_CYCLE,
    UNLOGGED,
    report_long_gaps,
)
from orbitsplit.verify.intervals import Interval, group_by_period
from orbitsplit.verify.measures import list_commit_times
from orbitsplit.verify.messages import describe_earlier_contacts, format_time
from orbitsplit.verify.pass_window import check_pass_window
from orbitsplit.verify.plateau import check_plateau_stop
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.voter_changes import check_voter_changes

RULES = (1, 2, 3, 4)
DELIVERY_RULE = 4


def check_progress(records: RunRecords, check: Check) -> None:
    if contacts := records.contacts:
        if start_us := records.facts.contacts_start_us:
            check.omissions.append(f"deadlines {describe_earlier_contacts(start_us)}")
        check_pass_window(records, check, contacts)
        check_voter_changes(records, check, contacts)
        if not records.node_table.has_carriers:  # `carriers/` has those rules.
            rules = _RuleChecker(records, contacts, check)
            if records.scenario.round.commit_deadline:
                rules.check_commit_gaps()
                rules.check_open_rounds()
            rules.check_deliveries()
            rules.report_results()
    else:
        report_missing_contacts(records, check, "commit gaps")
    if records.is_finished and not records.get_rows(events.TrainingStopped):
        check.add_violation("the job has finished, but events.log records no end of training")
    check_plateau_stop(records, check)
    check.add_findings(records.work.checks["P4"])


class _RuleChecker:
    def __init__(self, records: RunRecords, contacts: ContactTable, check: Check) -> None:
        self._records = records
        self._check = check
        self._create_deadlines = partial(Deadlines, records, contacts)
        self._create_unexempted = partial(self._create_deadlines, has_exemptions=False)
        self._applied_rules: set[int] = set()
        self._violated_rules: set[int] = set()
        self._exempt_count = 0
        self._unlogged_findings: list[str] = []

    def check_commit_gaps(self) -> None:
        """Rules 1 and 2. The eligible part of a gap starts with its first eligible interval."""
        records, check = self._records, self._check
        limit_us, stop_us = 3 * records.pass_window_us, records.stop_us
        times_us = sorted({time for time in records.commit_times_us.values() if time < stop_us})
        gaps = list(itertools.pairwise([*times_us, stop_us]))
        eligible_gaps_us, ineligible_count = [], 0
        causes: dict[Interval, str | None] = {}
        for (start_us, end_us), (unexempted, cause) in zip(
            gaps, self._find_gap_deadlines(gaps), strict=True
        ):
            counts = self._exempt_count, len(self._unlogged_findings)
            deadline = self._judge_deadline(
                unexempted,
                partial(Deadlines.find_commit_deadline, start_us=start_us, end_us=end_us),
                start_us,
                end_us,
                f"no version was committed from {format_time(start_us)} to {format_time(end_us)}",
            )
            if deadline:
                eligible_gaps_us.append(max(end_us - deadline.time_us + limit_us, 0))
            ineligible_count += end_us - start_us > limit_us and (
                deadline is None or deadline.time_us >= end_us
            )
            if self._exempt_count > counts[0]:
                cause = EXEMPTION
            elif len(self._unlogged_findings) > counts[1]:
                cause = UNLOGGED
            if end_us - start_us > limit_us:
                causes[start_us, end_us] = cause
        report_long_gaps(records, check, causes)
        if 1 in self._applied_rules:  # Such an interval meets the conditions of rule 2 as well.
            self._applied_rules.add(2)
        median_s = worst_s = None
        if eligible_gaps_us:
            median_s = to_seconds(statistics.median(eligible_gaps_us))
            worst_s = to_seconds(max(eligible_gaps_us))
            check.notes.append(
                f"{len(eligible_gaps_us)} eligible gaps: median {median_s:.0f} s, "
                f"worst {worst_s:.0f} s, limit {to_seconds(limit_us):.0f} s"
            )
        else:
            check.notes.append("no interval was eligible")
        exempt_count = self._exempt_count
        if ineligible_count := ineligible_count - exempt_count:
            check.notes.append(f"{ineligible_count} longer gaps held no eligible interval")
        check.measures.update(
            limit_s=to_seconds(limit_us),
            median_eligible_gap_s=median_s,
            max_eligible_gap_s=worst_s,
            max_gap_s=to_seconds(max((end - start for start, end in gaps), default=0)),
            exempt_gap_count=exempt_count,
            ineligible_gap_count=ineligible_count,
        )

    def check_open_rounds(self) -> None:
        """Rule 3."""
        records, commit_times_us = self._records, self._records.commit_times_us
        first_times_us = records.work.merges.first_acknowledgements_us
        unexempted = self._create_unexempted((0, NEVER_US))  # This rule reads no contact.
        for version, acknowledged_us in sorted(first_times_us.items()):
            previous_us = commit_times_us.get(version - 1)
            if previous_us is None:
                continue  # Either P1 or P2 reports this, or the job is live.
            end_us = commit_times_us.get(version, records.end_us)
            self._judge_deadline(
                unexempted.find_round_deadline(previous_us, acknowledged_us),
                partial(
                    Deadlines.find_round_deadline,
                    previous_us=previous_us,
                    acknowledged_us=acknowledged_us,
                ),
                previous_us,
                end_us,
                f"version {version} was not committed before {format_time(end_us)}",
            )

    def check_deliveries(self) -> None:
        """Rule 4. The relays of format 1 fetch nothing in the drain, so it is not judged there."""
        records = self._records
        drain_start_us, drain_end_us = _find_format_1_drain(records)
        if drain_start_us < records.end_us:
            self._check.omissions.append(
                "rule 4 in the drain, in which the relays of format 1 fetch no version"
            )
        receptions = list_commit_times(records.first_relay_rows.values())
        waits: list[tuple[int, int, int]] = []  # version, commit_us and end_us
        for version, commit_us in records.commit_times_us.items():
            if version == 0:
                continue
            index = bisect.bisect_left(receptions, version, key=itemgetter(1))
            is_delivered = index < len(receptions)
            limit_us = drain_start_us if commit_us < drain_end_us else NEVER_US
            end_us = min(receptions[index][0] if is_delivered else records.end_us, limit_us)
            if is_delivered:
                self._applied_rules.add(4)
            if end_us - commit_us > records.pass_window_us:
                waits.append((version, commit_us, end_us))

        def find_deadlines(group: list[tuple[int, int, int]]) -> list[Deadline | None]:
            deadlines = self._create_unexempted((group[0][1], max(wait[2] for wait in group)))
            return [deadlines.find_delivery_deadline(*wait[1:]) for wait in group]

        groups = group_by_period(waits, itemgetter(1), records.pass_window_us)
        deadlines = list(itertools.chain.from_iterable(records.map_items(find_deadlines, groups)))
        for (version, commit_us, end_us), deadline in zip(waits, deadlines, strict=True):
            self._judge_deadline(
                deadline,
                partial(Deadlines.find_delivery_deadline, commit_us=commit_us, end_us=end_us),
                commit_us,
                end_us,
                f"no relay had version {version} or a later one before {format_time(end_us)}",
            )

    def report_results(self) -> None:
        check, off_rules = self._check, report_turned_off_rules(self._records, self._check, RULES)
        idle_rules = sorted(set(RULES) - self._applied_rules - set(off_rules))
        if exempt_count := self._exempt_count:
            check.notes.append(
                f"{exempt_count} delays are exempt because of a partition, a third loss or a resume"
            )
        if idle_rules:
            check.notes.append(f"rules that never applied: {', '.join(map(str, idle_rules))}")
        check.omissions += describe_unlogged_findings(self._unlogged_findings)
        check.applies = bool(self._applied_rules)
        results = {rule: "not_applicable" if rule in idle_rules else "kept" for rule in RULES}
        results |= dict.fromkeys(self._violated_rules, "violated") | off_rules
        check.measures["rule_results"] = {str(rule): result for rule, result in results.items()}

    def _find_gap_deadlines(self, gaps: list[Interval]) -> list[tuple[Deadline | None, str | None]]:
        """Return them without exemptions, each with the reason if it excuses a gap over 3W.

        Also record whether rule 1 applied anywhere.
        """
        records, window_us = self._records, self._records.pass_window_us

        def judge_gap(deadlines: Deadlines, gap: Interval) -> tuple[Deadline | None, str | None]:
            deadline, last_us = deadlines.find_commit_deadline(*gap), gap[1] - 3 * window_us
            if last_us <= gap[0] or (deadline and deadline.time_us < gap[1]):
                return deadline, None
            return deadline, NO_CYCLE if deadlines.has_coverage(gap[0], last_us) else NO_COVERAGE

        def find_deadlines(
            group: list[Interval],
        ) -> tuple[list[tuple[Deadline | None, str | None]], bool]:
            deadlines = self._create_unexempted(period := (group[0][0], group[-1][1]))
            found = [judge_gap(deadlines, gap) for gap in group]
            return found, deadlines.has_continuous_coverage(*period)

        records.prepare_deadlines()
        groups = group_by_period(gaps, itemgetter(0), records.pass_window_us)
        results = list(records.map_items(find_deadlines, groups))
        if any(is_continuous for _, is_continuous in results):
            self._applied_rules.add(1)
        return [deadline for found, _ in results for deadline in found]

    def _judge_deadline(
        self,
        deadline: Deadline | None,
        find_deadline: Callable[[Deadlines], Deadline | None],
        start_us: int,
        end_us: int,
        message: str,
    ) -> Deadline | None:
        """Judge a wait from `start_us` to `end_us`, given its `deadline` without exemptions.

        Return its final deadline, if it has one.
        """

        def is_missed(deadline: Deadline | None) -> bool:
            return deadline is not None and deadline.time_us < end_us

        if deadline is None:
            return None
        self._applied_rules.add(deadline.rule)
        if not is_missed(deadline):
            return deadline
        deadline = find_deadline(self._create_deadlines((start_us, end_us)))
        if deadline is None or not is_missed(deadline):
            self._exempt_count += 1
            return deadline
        if (periods := self._records.unknown_quorum_periods) and not is_missed(
            find_deadline(self._create_deadlines((start_us, end_us), periods))
        ):
            self._check.omissions.append(describe_unknown_voters(_describe_miss(deadline, message)))
            return deadline
        create_proven = partial(self._create_deadlines, (start_us, end_us), assumes_sensors=False)
        if not self._records.availability.is_complete():
            assumed, deadline = deadline, find_deadline(create_proven())
            if deadline is None or not is_missed(deadline):
                self._unlogged_findings.append(_describe_miss(assumed, message))
                return assumed
        # Only the part of the wait outside the unsynced periods is known to lack the row.
        log_names = self._records.list_refuting_logs(deadline.rule, start_us, deadline.time_us)
        log_gaps = self._records.interruptions.list_history_gaps(*log_names)
        has_log_gap = bool(log_gaps) and not is_missed(find_deadline(create_proven(log_gaps)))
        self._check.add_finding(_describe_miss(deadline, message), has_log_gap)
        if not has_log_gap:
            self._violated_rules.add(deadline.rule)
        return deadline


def report_turned_off_rules(
    records: RunRecords, check: Check, rules: tuple[int, ...]
) -> dict[int, str]:
    """Return the results of those of `rules` that `round.commit_deadline = false` turns off."""
    if records.scenario.round.commit_deadline:
        return {}
    times_us = sorted(time for time in records.commit_times_us.values() if time < records.stop_us)
    gaps_us = (end - start for start, end in itertools.pairwise([*times_us, records.stop_us]))
    check.measures["max_gap_s"] = max_gap_s = to_seconds(max(gaps_us, default=0))
    check.notes.append(f"longest commit gap {max_gap_s:.0f} s")
    check.omissions.append("rules 1 to 3 and 5, which round.commit_deadline = false turned off")
    return {rule: "turned_off" for rule in rules if rule != DELIVERY_RULE}


def describe_unknown_voters(miss: str) -> str:
    return f"whether a quorum remained, which no log before format 6 shows, for {miss}"


def _describe_miss(deadline: Deadline, message: str) -> str:
    return (
        f"rule {deadline.rule}: {message}; the deadline was {format_time(deadline.time_us)}, "
        f"because {deadline.reason}"
    )


def report_missing_contacts(records: RunRecords, check: Check, subject: str) -> None:
    if records.is_finished:
        check.add_violation(f"contacts.csv is missing, so nothing supports the {subject}")
    else:
        check.omissions.append(f"{subject}, because the job has not written contacts.csv")


def _find_format_1_drain(records: RunRecords) -> tuple[int, int]:
    """Return the start and the end of the drain that format 1 recorded, or NEVER_US twice."""
    if records.run.info["format_version"] == 1:
        return records.stop_us, NEVER_US
    if records.facts.format_1_stop_time_s is None:
        return NEVER_US, NEVER_US
    start_us = to_microseconds(records.facts.format_1_stop_time_s)
    resume_times_us = (
        row.time_us
        for row in records.get_rows(events.ColdStarted)
        if row.reason == "resume" and row.time_us >= start_us
    )
    return start_us, min(resume_times_us, default=NEVER_US)
