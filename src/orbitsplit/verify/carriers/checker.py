"""Judges P4, F1 and the parts of F2 that differ in a job with ground stations."""

from orbitsplit.records import events
from orbitsplit.verify.carriers.progress import CarriedProgress
from orbitsplit.verify.carriers.resources import (
    check_antennas,
    check_buffers,
    check_exclusions,
    report_merge_rates,
)
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check


def check_carriers(records: RunRecords, checks: dict[str, Check]) -> None:
    """Without contacts.csv, `check_progress` and `check_budgets` report what is not judged."""
    assert records.work.relay_times is not None
    waits = records.work.relay_times.list_waits()
    if table := records.contacts:
        contacts = table.select_all()
        CarriedProgress(records, contacts, waits, checks["P4"]).check_rules()
        check_antennas(records, checks["F2"], contacts)
    check_buffers(records, checks["F2"])
    check_exclusions(records, checks["F2"], waits)
    report_merge_rates(records, checks["F2"])
    checks["P3"].title = "Versions survive the loss of two servers"
    takeover_count = sum(row.cause == "takeover" for row in records.get_rows(events.TermStarted))
    checks["F1"].applies = False
    checks["F1"].notes.append(f"a server does not set; {takeover_count} takeovers")
    checks["F1"].measures["takeover_count"] = takeover_count
