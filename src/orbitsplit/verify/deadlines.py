"""The deadlines of P4's four rules.

A relay's cycle assumes idle links, and transfers that resume in the next contact. An exemption
stops the clocks and closes the ground contacts while it lasts, and has no other effect. Nor has a
relay's own fault: it closes that relay's contacts, and interrupts no training.
"""

import bisect
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import DEFECTS, NORM_LIMIT, TrainingFaultFired
from orbitsplit.units import NEVER_US
from orbitsplit.verify.availability import RelayAvailability
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.cycle import CycleCosts, compute_cycle_costs
from orbitsplit.verify.exemptions import Exemptions, find_exemptions
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.ground_links import GroundLinks, RateLimit
from orbitsplit.verify.intervals import (
    Interval,
    add_running_time,
    find_time_inside,
    intersect_majority,
    invert_intervals,
    measure_overlap_us,
    merge_intervals,
)
from orbitsplit.verify.messages import format_time
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.transfers import Transfers

# Where a relay's cycle misses 3W by very little, the search tries a step of W / this.
_MAX_STEPS_PER_PASS_WINDOW = 256
# Only the contacts this near a wait are read. A cycle that needs later ones is far too long.
_MARGIN_IN_PASS_WINDOWS = 12
_LINEARITY_TOLERANCE_US = 1000  # for the rounding of transfers' ends, which slow links magnify


class Deadline(NamedTuple):
    rule: int
    time_us: int
    reason: str


class Cycle(NamedTuple):
    fetched_us: int
    trained_us: int
    uploaded_us: int
    committed_us: int


def measure_cycle_costs(records: RunRecords, update_byte_count: int) -> CycleCosts:
    return compute_cycle_costs(
        records.scenario,
        records.hop_count,
        records.crosslink_kbit_s,
        records.facts.version_byte_count,
        update_byte_count,
    )


def list_relay_outages(records: RunRecords) -> list[Interval]:
    """Return the periods in which faults leave fewer than half of the relays able to use contacts."""
    node_table, faults = records.node_table, records.faults
    operable = []  # relay, start_us and end_us
    for relay in range(node_table.relay_count):
        outages = merge_intervals(
            (fault.time_us, fault.end_us)
            for fault in faults.list_node_faults(node_table.get_relay_node(relay))
            if is_disconnecting(fault)
        )
        operable += [(relay, *period) for period in invert_intervals(outages)]
    relays, starts_us, ends_us = np.array(operable, np.int64).reshape(-1, 3).T
    return invert_intervals(intersect_majority(relays, starts_us, ends_us, node_table.relay_count))


def list_refused_periods(records: RunRecords, horizon: Interval) -> dict[int, list[Interval]]:
    """Return by relay the starts of the intervals in which a refusal shows that it had no cycle.

    A training under a `corrupt_update` shows that until the fault's end, and any other until its
    refusal, or the end of a job that fails on that version. P5 checks a norm, but only the relay
    sees its other defects. So those count only under such a fault, or in such a job.
    """
    periods: defaultdict[int, list[Interval]] = defaultdict(list)
    faults = [row for row in records.get_rows(TrainingFaultFired) if row.scale != 1]
    for row in records.work.outcomes.invalid_results:
        start_us = records.commit_times_us.get(row.base_version, NEVER_US)
        end_us = records.commit_times_us.get(row.base_version + 1, NEVER_US)
        if row.reason not in DEFECTS or end_us < horizon[0] or horizon[1] < start_us:
            continue
        node = records.node_table.get_relay_node(row.relay)
        trained_us = records.work.outcomes.refused_starts_us.get(
            (row.relay, row.time_us), row.time_us
        )
        causes = [
            (item.time_us, item.end_us)
            for item in faults
            if node in item.nodes and item.time_us <= trained_us <= item.end_us
        ]
        if not causes and records.state == "failed" and end_us == NEVER_US:
            causes = [(trained_us, NEVER_US)]
        elif not causes and row.reason == NORM_LIMIT:
            causes = [(trained_us, row.time_us)]
        periods[row.relay] += [
            (max(start_us, first_us - 3 * records.pass_window_us), min(end_us, last_us))
            for first_us, last_us in causes
            if start_us < last_us and first_us - 3 * records.pass_window_us < end_us
        ]
    return {relay: merge_intervals(items) for relay, items in periods.items()}


class Deadlines:
    """The deadlines of the waits within `period`, under `log_gaps` and any exemptions.

    With `assumes_sensors`, a relay can train wherever the log of its sensors has no row.
    """

    def __init__(
        self,
        records: RunRecords,
        contacts: ContactTable,
        period: Interval,
        log_gaps: Sequence[Interval] = (),
        assumes_sensors: bool = True,
        has_exemptions: bool = True,
    ) -> None:
        self._assumes_sensors = assumes_sensors
        self._records = records
        self._contacts = contacts
        self._window_us = records.pass_window_us
        self._trial_step_us = max(1, self._window_us // _MAX_STEPS_PER_PASS_WINDOW)
        exemptions = (
            find_exemptions(records, contacts, *period) if has_exemptions else Exemptions([], [])
        )
        self._stopped = merge_intervals([*exemptions.periods, *log_gaps])
        self._partitions = exemptions.partitions
        margin_us = _MARGIN_IN_PASS_WINDOWS * self._window_us
        self._horizon = period[0] - margin_us, self._add_time(period[1], margin_us)
        self._sensors: dict[int, RelayAvailability] = {}

    def find_commit_deadline(self, start_us: int, end_us: int) -> Deadline | None:
        """Rules 1 and 2: the end of the first eligible interval that starts in the range."""
        time_us = start_us
        while time_us < end_us:
            next_us = find_time_inside(self._links.covered_starts, time_us)
            if next_us == time_us:
                next_us = self._bound_eligible_start_us(time_us)
            if next_us == time_us:
                is_continuous = find_time_inside(self._continuous_starts, time_us) == time_us
                return Deadline(
                    1 if is_continuous else 2,
                    self._add_time(time_us, 3 * self._window_us),
                    f"the interval of 3W from {format_time(time_us)} was eligible",
                )
            time_us = next_us
        return None

    def has_coverage(self, start_us: int, end_us: int) -> bool:
        """Return whether an interval that starts in the range has the contacts of rule 2."""
        return find_time_inside(self._links.covered_starts, start_us) < end_us

    def has_continuous_coverage(self, start_us: int, end_us: int) -> bool:
        """Return whether an interval that starts in the range meets rule 1's conditions."""
        return any(
            (deadline := self.find_commit_deadline(max(first_us, start_us), min(last_us, end_us)))
            is not None
            and deadline.rule == 1
            for first_us, last_us in self._continuous_starts
        )

    def find_round_deadline(self, previous_us: int, acknowledged_us: int) -> Deadline:
        """Rule 3, given the previous commit and the round's first acknowledgement."""
        return Deadline(
            3,
            max(
                self._add_time(previous_us, 3 * self._window_us),
                self._add_time(acknowledged_us, self._window_us),
            ),
            f"the previous commit was at {format_time(previous_us)} and the round's first "
            f"acknowledgement at {format_time(acknowledged_us)}",
        )

    def find_delivery_deadline(self, commit_us: int, end_us: int) -> Deadline | None:
        """Rule 4, if half of the relays could have fetched the version before `end_us`.

        Only a loss's own recovery can close a contact. Otherwise it delays a fetch by at most W/2.
        """
        window_us, loss_count = self._window_us, 0
        transfers, recovering_transfers = self._allowed_transfers
        start_us = commit_us + self._costs.quorum_write_us

        def find_delayed_end_us(relay: int, delay_us: int) -> int:
            fetched_us = transfers.find_fetch_end_us(relay, start_us + delay_us)
            if not delay_us:
                return fetched_us
            undelayed_us = transfers.find_fetch_end_us(relay, start_us)
            return min(fetched_us, self._add_time(undelayed_us, delay_us))

        while True:  # A later deadline can include more losses.
            ends_us = sorted(
                max(
                    find_delayed_end_us(relay, loss_count * window_us // 2),
                    recovering_transfers.find_fetch_end_us(relay, start_us),
                )
                for relay in range(self._records.node_table.relay_count)
            )
            fetched_us = ends_us[(len(ends_us) - 1) // 2]
            if fetched_us >= end_us:
                return None
            deadline_us = self._add_time(fetched_us, window_us)
            previous_count, loss_count = loss_count, len(self._list_losses(commit_us, deadline_us))
            if loss_count <= previous_count:
                reason = f"half of the relays could have fetched it by {format_time(fetched_us)}"
                return Deadline(4, deadline_us, reason)

    def plan_cycle(self, relay: int, time_us: int, rule: int = 2) -> Cycle:
        """Return the cycle of `relay` from `time_us`, with the allowances of `rule`."""
        end_us = self._add_time(time_us, 3 * self._window_us)
        loss_count = len(self._list_losses(time_us, end_us))
        return self._plan_cycle(rule, relay, time_us, loss_count)

    def _add_time(self, time_us: int, duration_us: int) -> int:
        return add_running_time(self._stopped, time_us, duration_us)

    def _list_losses(self, start_us: int, end_us: int) -> list[int]:
        """Return the times of the losses whose allowance of W/2 overlaps the range."""
        times_us = self._loss_times_us
        first = bisect.bisect_right(times_us, start_us - self._window_us // 2)
        return times_us[first : bisect.bisect_right(times_us, end_us)]

    def _bound_eligible_start_us(self, time_us: int) -> int:
        """Return `time_us` if the interval from then is eligible, else the next candidate."""
        window_us = self._window_us
        end_us = self._add_time(time_us, 3 * window_us)
        if self._measure_outage_excess(time_us)[0] > 0:
            return self._skip_starts(self._measure_outage_excess, time_us, window_us)
        losses_us = self._list_losses(time_us, end_us)
        continuous_us = find_time_inside(self._continuous_starts, time_us)
        bound_us = losses_us[0] + window_us // 2 if losses_us else NEVER_US
        for relay in range(self._records.node_table.relay_count):
            contact_us = find_time_inside(self._links.list_contact_starts(relay), time_us)
            relay_bound_us = min(contact_us, continuous_us)
            if relay in self._refused_periods:
                able_periods = invert_intervals(self._refused_periods[relay])
                relay_bound_us = find_time_inside(able_periods, relay_bound_us)
            if relay_bound_us == time_us:
                measure = partial(self._measure_cycle_excess, relay, 1)
                if measure(time_us)[0] > 0:
                    # Without the allowances, the cycle's end never falls as its start rises.
                    relay_bound_us = self._skip_starts(measure, time_us, NEVER_US)
                else:
                    measure = partial(self._measure_cycle_excess, relay, 2)
                    if continuous_us == time_us or measure(time_us)[0] <= 0:
                        return time_us
                    relay_bound_us = min(self._skip_starts(measure, time_us, 1), continuous_us)
            bound_us = min(bound_us, relay_bound_us)
        return bound_us

    def _measure_outage_excess(self, time_us: int) -> Sequence[int]:
        end_us = self._add_time(time_us, 3 * self._window_us)
        return [measure_overlap_us(self._relay_outages, time_us, end_us) - self._window_us]

    def _measure_cycle_excess(self, relay: int, rule: int, time_us: int) -> Sequence[int]:
        """Return the running time by which the cycle from `time_us` exceeds 3W, then its times."""
        end_us = self._add_time(time_us, 3 * self._window_us)
        cycle = self.plan_cycle(relay, time_us, rule)
        excess_us = cycle.committed_us - end_us
        if excess_us > 0:
            stopped_us = measure_overlap_us(self._stopped, end_us, cycle.committed_us)
            excess_us = max(excess_us - stopped_us, 1)
        return [excess_us, *cycle]

    def _skip_starts(
        self, measure: Callable[[int], Sequence[int]], time_us: int, max_safe_step_us: int
    ) -> int:
        """Return a later start, before which the excess that `measure` returns first is positive.

        A step of the excess itself is safe, up to `max_safe_step_us`. So is a longer one over
        which all of the measures are linear, if the excess is positive at both of its ends.
        """
        first = measure(time_us)
        safe_step_us, half_us = min(first[0], max_safe_step_us), self._trial_step_us // 2
        while 2 * half_us > safe_step_us:
            middle, last = measure(time_us + half_us), measure(time_us + 2 * half_us)
            if min(middle[0], last[0]) > 0 and all(
                abs(left + right - 2 * center) <= _LINEARITY_TOLERANCE_US
                for left, center, right in zip(first, middle, last, strict=True)
            ):
                return time_us + 2 * half_us
            half_us //= 2
        return time_us + safe_step_us

    def _plan_cycle(self, rule: int, relay: int, time_us: int, loss_count: int) -> Cycle:
        """Spend each loss's W/2 at the end or at the loss, whichever delays the cycle more."""
        transfers = self._lossless_transfers if rule == 1 else self._allowed_transfers
        plan_steps = partial(
            self._plan_steps,
            relay,
            time_us,
            0 if rule == 1 else self._records.usual_trainings_us[relay],
        )
        cycle = plan_steps(transfers[0], loss_count * self._window_us // 2)
        if not loss_count:
            return cycle
        recovering_cycle = plan_steps(transfers[1], 0)
        return max(cycle, recovering_cycle, key=attrgetter("committed_us"))

    def _plan_steps(
        self, relay: int, time_us: int, min_training_us: int, transfers: Transfers, delay_us: int
    ) -> Cycle:
        records, fetched_us = self._records, transfers.find_fetch_end_us(relay, time_us)
        if relay not in self._sensors:
            self._sensors[relay] = records.availability.select_relay(
                relay, self._assumes_sensors, self._horizon
            )
        trained_us = self._sensors[relay].find_result_us(fetched_us, min_training_us)
        uploaded_us = transfers.find_upload_end_us(relay, trained_us, fetched_us)
        committed_us = self._add_time(uploaded_us, self._costs.quorum_write_us + delay_us)
        return Cycle(fetched_us, trained_us, uploaded_us, committed_us)

    @cached_property
    def _costs(self) -> CycleCosts:
        records = self._records
        return measure_cycle_costs(records, records.max_payload_byte_count)

    @cached_property
    def _links(self) -> GroundLinks:
        return self._build_links(self._stopped)

    @cached_property
    def _recovering_links(self) -> GroundLinks:
        """The links if each loss takes its W/2 when it happens, which can cost a relay its pass."""
        periods: list[Interval] = []
        for loss_us in self._loss_times_us:
            start_us = max(loss_us, periods[-1][1]) if periods else loss_us
            periods.append((start_us, start_us + self._window_us // 2))
        return (
            self._build_links(merge_intervals(self._stopped + periods)) if periods else self._links
        )

    @cached_property
    def _lossless_transfers(self) -> tuple[Transfers, Transfers]:
        return self._build_transfers(has_allowances=False)

    @cached_property
    def _allowed_transfers(self) -> tuple[Transfers, Transfers]:
        return self._build_transfers(has_allowances=True)

    def _build_transfers(self, has_allowances: bool) -> tuple[Transfers, Transfers]:
        """Return the transfers on `_links`, and on `_recovering_links`."""
        create_transfers = partial(Transfers, self._records, self._costs, self._horizon)
        return (
            create_transfers(self._links, has_allowances),
            create_transfers(self._recovering_links, has_allowances),
        )

    def _build_links(self, closed_periods: list[Interval]) -> GroundLinks:
        satellites = self._records.node_table.satellites
        closures = [RateLimit(*period, satellites, 0.0) for period in closed_periods]
        contacts = self._contacts.select_overlapping(*self._horizon)
        return GroundLinks(self._records, contacts, closures + self._partitions)

    @cached_property
    def _continuous_starts(self) -> list[Interval]:
        """The starts of the intervals throughout which half of the relays have contact."""
        limit_us = 3 * self._window_us
        return [
            (first_us, last_us - limit_us + 1)
            for first_us, last_us in self._links.covered_periods
            if last_us - first_us >= limit_us
        ]

    @cached_property
    def _loss_times_us(self) -> list[int]:
        """A pause or an outage closes its satellite's contacts, but adds no W/2."""
        return [loss.time_us for loss in self._records.involved_losses if loss.is_crash]

    @cached_property
    def _relay_outages(self) -> list[Interval]:
        return list_relay_outages(self._records)

    @cached_property
    def _refused_periods(self) -> dict[int, list[Interval]]:
        return list_refused_periods(self._records, self._horizon)
