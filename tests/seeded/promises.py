"""The campaign's verdict: every check of `verify`, and the protocol's stricter design rules."""

from msgspec.structs import replace

from orbitsplit.records import events
from orbitsplit.records.run import load_run
from orbitsplit.units import NEVER_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.carriers.checker import check_carriers
from orbitsplit.verify.copies import check_copies
from orbitsplit.verify.handoffs import check_handoffs
from orbitsplit.verify.progress import check_progress
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

TIMED_PROMISES = {"P3": check_copies, "P4": check_progress, "F1": check_handoffs}


class ViolationError(Exception):
    """The message starts with the promise or rule, and a colon."""


def require(condition, message):
    if not condition:
        raise ViolationError(message)


def select_rows(rows, row_type):
    return [row for row in rows if isinstance(row, row_type)]


def find_promise_violations(run_directory, has_time_bounds):
    for check in verify_run(run_directory).checks:
        if has_time_bounds or check.promise not in TIMED_PROMISES:
            yield from (f"{check.promise}: {text}" for text in check.violations + check.unconfirmed)


def find_timed_violations(run_directory, start_us, end_us):
    """Judge P3, P4 and F1 in a range without late or dropped messages. No clock runs outside it."""
    records = RunRecords(load_run(run_directory))
    records.exempt_periods = [(0, start_us), (end_us, NEVER_US)]
    links = records.scenario.links
    impairments = [replace(entry, late_fraction=0.0) for entry in links.impairments]
    records.scenario = replace(records.scenario, links=replace(links, impairments=impairments))
    checks = {promise: Check(promise, promise) for promise in (*TIMED_PROMISES, "F2")}
    for promise, check_promise in TIMED_PROMISES.items():
        check_promise(records, checks[promise])
    if records.node_table.has_carriers:
        check_carriers(records, checks)
    for promise in TIMED_PROMISES:
        check = checks[promise]
        yield from (f"{promise}: {text}" for text in check.violations + check.unconfirmed)


def find_repeated_handoffs(rows):
    """Without a fault or a lost message, each handoff starts a term, and only a handoff does."""
    offer = None
    for row in rows:
        if isinstance(row, events.HandoffStarted):
            if offer:
                yield f"handoff: {offer} started no term before {row}"
            offer = row
        elif isinstance(row, events.TermStarted):
            if row.cause == "takeover":
                yield f"handoff: a takeover without a fault: {row}"
            offer = None


def find_slow_takeovers(rows, window_us):
    """The only fault within W before and after a crash of the aggregator costs at most W / 2."""
    faults, terms = select_rows(rows, events.FaultFired), select_rows(rows, events.TermStarted)
    for fault in faults:
        earlier = [term for term in terms if term.time_us < fault.time_us]
        later = terms[len(earlier) :]
        is_isolated = not any(
            other is not fault
            and other.time_us < fault.time_us + window_us
            and fault.time_us - window_us < other.end_us
            for other in faults
        )
        if (
            fault.kind == "crash"
            and is_isolated
            and earlier
            and later
            and earlier[-1].satellite in fault.nodes
            and later[0].time_us - fault.time_us > len(fault.nodes) * window_us // 2
        ):
            yield f"takeover: {later[0]} is over W / 2 per lost satellite after {fault}"


def follows_from_destroyed_version(violation):
    return violation.startswith("P3") or (violation.startswith("P5") and "superseded" in violation)


def find_repeated_adoptions(history, rows, node_table):
    """A relay adopts a version again only after it has restarted."""
    latest = {}
    for row in select_rows(history, events.RelayAdopted):
        previous, latest[row.relay] = latest.get(row.relay), row
        if previous and previous.version == row.version:
            has_restarted = any(
                isinstance(other, events.ColdStarted)
                or (other.kind == "crash" and node_table.get_relay_node(row.relay) in other.nodes)
                for other in select_rows(rows, events.FaultFired | events.ColdStarted)
                if previous.time_us <= other.time_us <= row.time_us
            )
            if not has_restarted:
                yield f"adoption: the relay already held the version: {row}"
