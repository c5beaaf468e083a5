"""Judges P4, and the parts of F2 that differ in a job with carriers."""

import functools
from collections.abc import Callable

from orbitsplit.verify.carriers.attempts import Attempts
from orbitsplit.verify.carriers.inclusion import CarriedInclusion
from orbitsplit.verify.carriers.progress import CarriedProgress
from orbitsplit.verify.carriers.relay_progress import check_outcomes, check_trainings
from orbitsplit.verify.carriers.resources import check_antennas, check_buffers, report_merge_rates
from orbitsplit.verify.carriers.rule_results import Miss, RuleResults
from orbitsplit.verify.carriers.waits import Wait
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_carriers(records: RunRecords, checks: dict[str, Check]) -> None:
    """Without contacts.csv, `check_progress` and `check_budgets` report what is not judged."""
    assert records.work.relay_times is not None
    waits = records.work.relay_times.list_waits()
    if table := records.contacts:
        contacts = table.select_all()
        attempts = Attempts(records, contacts)

        @functools.cache
        def find_certain_misses() -> set[Miss]:
            """Judge again, with an exemption for each fault that may have taken the quorum."""
            exempted = Attempts(records, contacts, records.unknown_quorum_periods)
            return _check_rules(records, exempted, waits, Check("P4", ""), lambda _: True).misses

        def is_certain(miss: Miss) -> bool:
            return not records.unknown_quorum_periods or miss in find_certain_misses()

        results = _check_rules(records, attempts, waits, checks["P4"], is_certain)
        results.report_results()
        CarriedInclusion(records, attempts, waits).check_waits(checks["F2"])
        check_antennas(records, checks["F2"], contacts)
    check_buffers(records, checks["F2"])
    report_merge_rates(records, checks["F2"])
    if records.node_table.has_ground_core:
        checks["P3"].title = "Versions survive the loss of two servers"


def _check_rules(
    records: RunRecords,
    attempts: Attempts,
    waits: dict[int, list[Wait]],
    check: Check,
    is_certain: Callable[[Miss], bool],
) -> RuleResults:
    results = RuleResults(records, check, is_certain)
    progress = CarriedProgress(records, attempts, waits, results)
    progress.check_deliveries()
    if records.scenario.round.commit_deadline:
        progress.check_commit_gaps()
        progress.check_open_rounds()
        check_outcomes(records, attempts, waits, results)
        check_trainings(records, waits, results)
    return results
