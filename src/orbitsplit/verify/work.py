"""Judges the contributions and steps window by window, and combines what each window leaves."""

from collections.abc import Callable

from orbitsplit.records import events
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.arrivals import check_held_clips
from orbitsplit.verify.carriers.waits import RelayTimes
from orbitsplit.verify.charges import Spending
from orbitsplit.verify.contributions import MergeTotals
from orbitsplit.verify.energy import SensorTraffic
from orbitsplit.verify.outcomes import OutcomeTotals
from orbitsplit.verify.paid_bytes import PaidBytes
from orbitsplit.verify.run_index import RunIndex
from orbitsplit.verify.steps import StepTotals
from orbitsplit.verify.trainings import Trainings
from orbitsplit.verify.verdict import Check
from orbitsplit.verify.window import Window, list_manifest_numbers


class Work:
    """The findings of one window, or of consecutive ones, and what later checks need of them.

    To add a check of contributions or steps, call it in `__init__`. If it needs the contacts or
    other windows, keep a few numbers for it, and combine them in `add_work`.
    """

    def __init__(self, window: Window) -> None:
        records = window.records
        self.checks = {promise: Check(promise, "") for promise in ("P2", "P4", "P5", "F3")}
        self.merges = MergeTotals(window, self.checks["P2"], self.checks["P4"])
        self.outcomes = OutcomeTotals(window, self.checks["P5"])
        self.steps = StepTotals(window, self.checks["P5"], self.checks["F3"])
        check_held_clips(window, self.checks["F3"])
        # Formats 1 to 4 had other costs.
        is_judged = records.scenario.energy.deplete_batteries
        self.spending = (
            Spending(window) if is_judged and records.format_history.initial_format >= 5 else None
        )
        self.trainings = Trainings(window)
        self.relay_times = RelayTimes(window) if records.node_table.has_carriers else None
        self.paid_bytes = PaidBytes(window)
        self.traffic = SensorTraffic(records.run, window.get_table, find_cost_end_us(records))
        self.battery_traffic = (  # It includes the drain's.
            SensorTraffic(records.run, window.get_table, NEVER_US)
            if records.scenario.energy.deplete_batteries or records.get_rows(events.SensorsDepleted)
            else None
        )

    def add_work(self, records: RunIndex, later: "Work") -> None:
        for promise, check in self.checks.items():
            check.add_findings(later.checks[promise])
        self.merges.add_totals(later.merges)
        self.outcomes.add_totals(later.outcomes)
        self.steps.add_totals(records, later.steps, self.checks["F3"])
        self.trainings.add_trainings(later.trainings)
        if self.relay_times and later.relay_times:
            self.relay_times.add_times(later.relay_times)
        self.paid_bytes.add_totals(later.paid_bytes)
        self.traffic.add_traffic(later.traffic)
        if self.spending and later.spending:
            self.spending.add_spending(later.spending)
        if self.battery_traffic and later.battery_traffic:
            self.battery_traffic.add_traffic(later.battery_traffic)


def judge_work(records: RunIndex, judge_window: Callable[[int, list[int]], Work]) -> Work:
    """`judge_window` gets a window, and the versions that list its entries."""
    numbers = list_manifest_numbers(records) or {0: []}
    records.prepare_windows()
    results = records.map_items(lambda index: judge_window(index, numbers[index]), list(numbers))
    work = next(results)
    for result in results:
        work.add_work(records, result)
    return work


def find_cost_end_us(records: RunIndex) -> int:
    """Return until when costs are counted. A job that failed can have run on after its last row."""
    if records.get_rows(events.TrainingStopped):
        return records.stop_us
    end_s = (records.run.summary or {}).get("simulated_time_s") or 0
    return max(records.stop_us, to_microseconds(end_s))
