"""Where the core is at each time, and when a fault beyond the promises left none."""

import itertools
from collections.abc import Iterable, Iterator
from functools import cached_property

import numpy as np

from orbitsplit.contacts.rows import Rows, select_rows
from orbitsplit.records import events
from orbitsplit.units import NEVER_US
from orbitsplit.verify.exemptions import find_exemptions, list_repair_periods
from orbitsplit.verify.faults import QUORUM_SIZE, is_disconnecting
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.run_records import RunRecords


class Core:
    def __init__(self, records: RunRecords, added_exemptions: Iterable[Interval] = ()) -> None:
        self._records = records
        self.exempt_periods = merge_intervals([*_list_exempt_periods(records), *added_exemptions])
        self.sinks: list[tuple[int, int, int]] = []  # a node, and the period in which it decides
        # The aggregator's faults, each with the part of the term that it overlaps.
        self.aggregator_faults: list[tuple[int, int, int]] = []
        terms = records.get_rows(events.TermStarted)
        edges_us = [0, *(term.time_us for term in terms[1:]), NEVER_US]
        for term, period in zip(terms, itertools.pairwise(edges_us), strict=False):
            self._add_term(term.satellite, *period)

    @cached_property
    def loss_times_us(self) -> list[int]:
        """Of each crash of an involved router."""
        records = self._records
        recovery_us = records.pass_window_us // 2
        return [
            fault.time_us
            for fault in records.faults.faults
            if fault.kind == "crash"
            for node in filter(records.node_table.is_router, fault.nodes)
            if records.roles.is_involved(node, fault.time_us, fault.time_us + recovery_us)
        ]

    def iterate_inner_links(self, rows: Rows) -> Iterator[Rows]:
        """Yield, for each set of replicas, the parts of `rows` that connect two of them."""
        changes = self._records.get_rows(events.ReplicasChanged)
        ends_us = [*(change.time_us for change in changes[1:]), NEVER_US]
        for change, end_us in zip(changes, ends_us, strict=False):
            own = select_rows(rows, (rows["start_us"] < end_us) & (rows["end_us"] > change.time_us))
            own = select_rows(own, np.isin(own["source"], change.satellites))
            own = select_rows(own, np.isin(own["destination"], change.satellites))
            for name in ("start_us", "end_us"):
                own[name] = own[name].clip(change.time_us, end_us)
            yield own

    def _add_term(self, aggregator: int, start_us: int, end_us: int) -> None:
        """From W/2 after a quorum of the replicas has lost the aggregator, each could be the next."""
        records = self._records
        self.sinks.append((aggregator, start_us, end_us))
        for cause, fault in enumerate(records.faults.faults):
            first_us, last_us = max(fault.time_us, start_us), min(fault.end_us, end_us)
            if first_us > last_us or first_us == end_us:
                continue
            is_victim = aggregator in fault.nodes
            others = [
                replica
                for replica in records.roles.list_replicas(first_us)
                if (replica in fault.nodes) != is_victim
            ]
            is_cut = fault.kind == "partition" or (is_victim and is_disconnecting(fault))
            is_deposed = is_cut and len(others) >= QUORUM_SIZE
            if is_victim or is_deposed:
                self.aggregator_faults.append((cause, first_us, last_us))
            if is_deposed:
                ready_us = first_us + records.pass_window_us // 2
                self.sinks += [(replica, ready_us, last_us) for replica in others]


def _list_exempt_periods(records: RunRecords) -> list[Interval]:
    assert records.contacts is not None
    periods = list_repair_periods(records, records.involved_losses)
    for start_us, end_us in merge_intervals(
        (fault.time_us, min(fault.end_us, records.end_us) + records.pass_window_us)
        for fault in records.faults.faults
        if any(map(records.node_table.is_packet_router, fault.nodes))
    ):
        periods += find_exemptions(records, records.contacts, start_us, end_us).periods
    return merge_intervals(periods)
