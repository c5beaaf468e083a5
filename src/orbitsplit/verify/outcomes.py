"""P5: every contribution ends in exactly one outcome, and its reason is true.

A relay that restarts cannot know what it has already logged. So after a crash it may repeat an
outcome, or learn the real outcome of work logged as lost, but never learn a different one.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from functools import cached_property

from msgspec.structs import astuple

from orbitsplit.records import events
from orbitsplit.records.names import format_contribution_id
from orbitsplit.units import NEVER_US
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import PayloadKey, Window, get_payload_key

_OUTCOME_NAMES: dict[type[events.ContributionRow], str] = {
    events.ContributionLost: "lost",
    events.ContributionAcknowledged: "acknowledged",
    events.ContributionRefused: "refused",
    events.ContributionSuperseded: "superseded",
}


class OutcomeTotals:
    def __init__(self, window: Window, check: Check) -> None:
        records, reasons = window.records, _ReasonChecker(window)
        outcomes: defaultdict[PayloadKey, list[events.ContributionRow]] = defaultdict(list)
        for row_type in _OUTCOME_NAMES:
            for row in window.get_rows(row_type):
                outcomes[get_payload_key(row)].append(row)
        self._counts: Counter[str] = Counter()
        self._refusal_counts: Counter[str] = Counter()
        self._superseded: list[events.ContributionRow] = []  # by no later base so far
        for key, rows in outcomes.items():
            # The most informative outcome is the one that is counted.
            outcome = next(
                (row for row in rows if type(row) is not events.ContributionLost), rows[0]
            )
            self._counts[_OUTCOME_NAMES[type(outcome)]] += 1
            if isinstance(outcome, events.ContributionRefused):
                self._refusal_counts[outcome.reason] += 1
            rows.sort(key=lambda row: row.time_us)
            _check_sequence(window, check, key, rows)
            for row in rows:
                if isinstance(row, events.ContributionSuperseded):
                    self._superseded += [] if reasons.has_sent_later_base(row) else [row]
                elif objection := reasons.find_objection(key, row):
                    _report_objection(records, check, row, objection)
        reasons.check_merged_norms(check)
        self._first_sends_us: dict[int, int] = {}  # by relay
        for key, sent in window.sent_contributions.items():
            time_us = self._first_sends_us.get(sent.relay, NEVER_US)
            self._first_sends_us[sent.relay] = min(time_us, sent.time_us)
            if key not in outcomes:
                self._counts["open"] += 1
                if records.is_finished:
                    check.add_violation(
                        f"{key[0]} was sent at {format_time(sent.time_us)} and has no outcome"
                    )
        self._unsent = _list_unsent_work(window)
        refusals = window.get_rows(events.ContributionRefused)
        self.invalid_results = [row for row in refusals if row.reason != "stale"]
        self.refused_starts_us = _find_refused_starts_us(window, self.invalid_results)
        # A relay can lose its disk before it learns of a defective result's refusal.
        refused_keys = set(map(get_payload_key, self.invalid_results))
        self.defective_results = [
            sent
            for key, sent in window.sent_contributions.items()
            if key in refused_keys or reasons.has_defect(key, sent)
        ]

    def add_totals(self, later: "OutcomeTotals") -> None:
        self._counts.update(later._counts)
        self._refusal_counts.update(later._refusal_counts)
        self._superseded = [
            row
            for row in self._superseded
            if row.time_us < later._first_sends_us.get(row.relay, NEVER_US)
        ] + later._superseded
        self._unsent += later._unsent
        self.invalid_results += later.invalid_results
        self.defective_results += later.defective_results
        self.refused_starts_us |= later.refused_starts_us

    def report_totals(self, records: RunIndex, contacts: ContactTable | None, check: Check) -> None:
        """A trained round must be sent or lost, unless its relay stays out of contact."""
        for outcome in self._superseded:
            objection = "its relay had sent no contribution with a later base"
            _report_objection(records, check, outcome, objection)
        for row in self._unsent if records.is_finished else ():
            node = records.node_table.get_relay_node(row.relay)
            if (
                not records.faults.is_silent(node, records.end_us, records.end_us)
                and contacts is not None
                and (contacts.last_starts_us[node : node + 1] > row.time_us).any()
            ):
                check.add_violation(
                    f"{format_contribution_id(row.relay, row.base_version)} was trained by "
                    f"{format_time(row.time_us)}, but was never sent and has no outcome"
                )
        counts = self._counts
        check.notes.append(
            f"{counts.total():,} contributions"
            + "".join(f", {count:,} {name}" for name, count in sorted(counts.items()))
        )
        check.measures.update(
            contribution_counts=dict(counts), refusal_counts=dict(self._refusal_counts)
        )
        check.applies = bool(counts)


def _find_refused_starts_us(
    window: Window, refusals: list[events.ContributionRefused]
) -> dict[tuple[int, int], int]:
    """Return, by the relay and the time of a refusal, when the training of its result began."""
    starts_us = defaultdict(list)
    for start_us, row in window.iterate_trainings() if refusals else ():
        if row.clip_count:
            starts_us[row.relay, row.base_version].append(start_us)
    return {
        (row.relay, row.time_us): times_us[index - 1]
        for row in refusals
        if (
            index := bisect.bisect_left(
                times_us := starts_us[row.relay, row.base_version], row.time_us
            )
        )
    }


def _list_unsent_work(window: Window) -> list[events.TrainingFinished]:
    crashed = [row for row in window.get_rows(events.ContributionLost) if row.reason == "crash"]
    rows = [*window.sent_contributions.values(), *crashed]
    recorded_ids = {(row.relay, row.base_version) for row in rows}
    return [
        row
        for row in window.get_rows(events.TrainingFinished)
        if row.clip_count and (row.relay, row.base_version) not in recorded_ids
    ]


def _report_objection(
    records: RunIndex, check: Check, row: events.ContributionRow, objection: str
) -> None:
    check.add_finding(
        f"{get_payload_key(row)[0]} was {_describe_outcome(row)}, but {objection}",
        _needs_earlier_row(row)
        and records.has_work_gap(row.relay, row.base_version, row.time_us - 1),
    )


def _needs_earlier_row(row: events.ContributionRow) -> bool:
    """Return whether only an earlier row of the same relay can show that the reason is true."""
    return isinstance(row, events.ContributionSuperseded) or (
        isinstance(row, events.ContributionRefused) and row.reason in ("duplicate", "wrong_shape")
    )


def _describe_outcome(row: events.ContributionRow) -> str:
    name = _OUTCOME_NAMES[type(row)]
    if isinstance(row, events.ContributionRefused):
        name += f" as {row.reason!r}"
    elif isinstance(row, events.ContributionAcknowledged):
        name += f" for version {row.version}"
    return f"{name} at {format_time(row.time_us)}"


def _check_sequence(
    window: Window, check: Check, key: PayloadKey, rows: list[events.ContributionRow]
) -> None:
    records, row_types = window.records, {type(row) for row in rows}
    sent = window.sent_contributions.get(key)
    node = records.node_table.get_relay_node(rows[0].relay)
    for row in rows:
        is_sent = sent is not None and sent.time_us <= row.time_us
        if not is_sent and not isinstance(row, events.ContributionLost):
            check.add_violation(f"{key[0]} was {_describe_outcome(row)}, but had not been sent")
    for first, second in itertools.pairwise(rows):
        if isinstance(first, events.ContributionLost) and any(
            get_payload_key(row) == key and first.time_us < row.time_us <= second.time_us
            for row in window.get_rows(events.ContributionSent)
        ):
            continue  # The restarted relay trained again, with the same result.
        if not records.faults.has_crashed(node, first.time_us, second.time_us):
            check.add_violation(
                f"{key[0]} has two outcomes without a crash of its relay between them: "
                f"{_describe_outcome(first)} and {_describe_outcome(second)}"
            )
    # Work that was lost can return with a rolled-back disk, but no decision on it changes.
    decided = itertools.dropwhile(lambda row: isinstance(row, events.ContributionLost), rows)
    for first, second in itertools.pairwise(decided):
        if astuple(first)[1:] != astuple(second)[1:] or type(first) is not type(second):
            check.add_violation(
                f"{key[0]} has two different outcomes: "
                f"{_describe_outcome(first)} and {_describe_outcome(second)}"
            )
    version = window.merged_versions.get(key)
    if events.ContributionRefused in row_types:
        if version is not None:
            check.add_violation(f"{key[0]} was refused, but is merged in version {version}")
        elif events.ContributionAcknowledged in row_types:
            check.add_violation(f"{key[0]} was both acknowledged and refused")
    elif version is not None and events.ContributionSuperseded in row_types:
        check.add_violation(f"{key[0]} was superseded, but is merged in version {version}")


class _ReasonChecker:
    def __init__(self, window: Window) -> None:
        self._window, self._records = window, window.records
        phases = window.records.scenario.list_phases()
        self._norm_limits = [phase.strategy.max_update_norm for phase in phases]
        self._sent_by_id: defaultdict[str, list[events.ContributionSent]] = defaultdict(list)
        # By relay: the times at which it first sent a higher base, and those bases.
        self._rising_bases: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        for key, sent in sorted(
            window.sent_contributions.items(), key=lambda item: item[1].time_us
        ):
            self._sent_by_id[key[0]].append(sent)
            bases = self._rising_bases[sent.relay]
            if not bases or sent.base_version > bases[-1][1]:
                bases.append((sent.time_us, sent.base_version))

    @cached_property
    def _norms(self) -> dict[PayloadKey, float]:
        return {
            get_payload_key(row): row.norm for row in self._window.get_rows(events.NormMeasured)
        }

    def _get_norm_limit(self, base_version: int) -> float | None:
        return self._norm_limits[self._records.scenario.find_phase_index(base_version)]

    def check_merged_norms(self, check: Check) -> None:
        for key, sent in self._window.sent_contributions.items() if any(self._norm_limits) else ():
            version, norm = self._window.merged_versions.get(key), self._norms.get(key, 0)
            limit = self._get_norm_limit(sent.base_version)
            if version is not None and limit and norm > limit:
                check.add_violation(
                    f"{key[0]} is merged in version {version}, but its norm {norm:g} exceeds "
                    f"strategy.max_update_norm = {limit:g}"
                )

    def _find_norm_objection(self, key: PayloadKey, base_version: int) -> str | None:
        norm, limit = self._norms.get(key), self._get_norm_limit(base_version)
        if norm is None or limit is None:
            return "strategy.max_update_norm was absent, or its relay had measured no norm"
        return None if norm > limit else f"its norm {norm:g} is within the limit {limit:g}"

    def has_defect(self, key: PayloadKey, sent: events.ContributionSent) -> bool:
        """Return whether the payload is the zeros of a non-finite result, or exceeds the norm limit."""
        is_zero = bool(sent.checksums) and not any(sent.checksums)
        exceeds_limit = self._find_norm_objection(key, sent.base_version) is None
        return (is_zero or exceeds_limit) and key not in self._window.merged_versions

    def has_sent_later_base(self, row: events.ContributionRow) -> bool:
        bases = self._rising_bases[row.relay]
        index = bisect.bisect_right(bases, row.time_us, key=lambda item: item[0])
        return index > 0 and bases[index - 1][1] > row.base_version

    def find_objection(self, key: PayloadKey, row: events.ContributionRow) -> str | None:
        """Return what contradicts the outcome `row`, or None if its reason is true."""
        if isinstance(row, events.ContributionRefused):
            return self._find_refusal_objection(key, row)
        if isinstance(row, events.ContributionLost):
            sent = self._window.sent_contributions.get(key)
            if sent is None and row.reason == "job_ended":
                return self._find_end_objection(row)
            start_us = sent.time_us if sent and sent.time_us <= row.time_us else 0
            node = self._records.node_table.get_relay_node(row.relay)
            if not self._records.faults.has_crashed(node, start_us, row.time_us):
                cause = "the job ended first, and " if row.reason == "job_ended" else ""
                return f"{cause}its relay had not crashed"
        return None

    def _find_end_objection(self, row: events.ContributionLost) -> str | None:
        """`report_totals` judges a training that had finished."""
        records = self._records
        if row.time_us < records.stop_us:
            return "training had not stopped"
        is_finished = any(
            (item.relay, item.base_version) == (row.relay, row.base_version) and item.clip_count
            for item in self._window.get_rows(events.TrainingFinished)
        )
        node = records.node_table.get_relay_node(row.relay)
        if is_finished or records.faults.is_silent(node, row.time_us, row.time_us):
            return None
        return "its relay was running, and had not finished that training"

    def _find_refusal_objection(
        self, key: PayloadKey, row: events.ContributionRefused
    ) -> str | None:
        records = self._records
        sent = self._window.sent_contributions.get(key)
        if sent is None:
            return None  # `_check_sequence` reports this.
        match row.reason:
            case "stale":
                latest_version = records.find_latest_version(row.time_us)
                limit = records.scenario.round.get_max_staleness()
                # In a job that has not finished, later versions may not be stored yet.
                is_known = records.is_finished or latest_version < records.latest_version
                if is_known and latest_version - row.base_version <= limit:
                    return (
                        f"the latest version was {latest_version} and "
                        f"round.max_staleness_versions = {limit}"
                    )
            case "duplicate":
                others = [other for other in self._sent_by_id[key[0]] if other is not sent]
                if not any(other.time_us <= row.time_us for other in others):
                    return "no other payload had been sent under its id"
            case "non_finite" | "out_of_range":
                # A relay that finds such values sends zeros, whose checksums are zero.
                if any(sent.checksums):
                    return "its relay had encoded it without a defect"
            case "wrong_shape":
                sizes = {
                    upload.offset + upload.byte_count
                    for upload in self._window.uploads.get(key, ())
                    if upload.is_last_part
                }
                if not sizes - {self._window.count_payload_bytes(key)}:
                    return "its relay had uploaded no payload of a wrong size"
            case events.NORM_LIMIT:
                return self._find_norm_objection(key, row.base_version)
            case "zero_weight":
                if sent.clip_count > 0:
                    return f"its clip_count is {sent.clip_count}"
            case _:
                return "that is not a known reason"
        return None
