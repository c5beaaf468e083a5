"""The faults after which a carried transfer's bound starts again.

A fault does so at its start and at its end, if its victim can be on the relay's route. Meanwhile
the bound uses the links that remain. A status names the silent stations, but no satellite. So each
pass of one that is down starts the bound again, and the detours around it over crosslinks have no
bound. Nor has a route over a slowed link.
"""

import numpy as np

from orbitsplit.verify.exemptions import find_exemptions
from orbitsplit.verify.faults import is_disconnecting
from orbitsplit.verify.intervals import Interval, merge_intervals
from orbitsplit.verify.links import BoolArray, Contacts, FloatArray
from orbitsplit.verify.run_records import RunRecords


class Disturbances:
    def __init__(self, records: RunRecords, contacts: Contacts) -> None:
        self._contacts = contacts
        self._records, table = records, records.contacts
        assert table is not None
        node_table, window_us = records.node_table, records.pass_window_us
        is_satellite = node_table.is_satellite
        has_crosslinks = (is_satellite(contacts.source) & is_satellite(contacts.destination)).any()
        self._shared: list[Interval] = [(item, item) for item in records.faults.cold_starts_us]
        self._shared += records.exempt_periods
        self.unbounded: list[Interval] = []
        for fault in records.faults.faults:
            routers = list(filter(node_table.is_router, fault.nodes))
            if not routers:
                continue
            self._shared += [(fault.time_us, fault.time_us), (fault.end_us, fault.end_us)]
            is_noticed = is_disconnecting(fault) or (
                fault.kind == "partition" and all(map(node_table.is_server, routers))
            )
            if not is_noticed or (has_crosslinks and any(map(is_satellite, routers))):
                self.unbounded.append((fault.time_us, fault.end_us))
            if any(map(node_table.is_server, routers)):
                end_us = min(fault.end_us, records.end_us) + window_us
                self._shared += find_exemptions(records, table, fault.time_us, end_us).periods
        if records.scenario.links.has_contact_faults():  # contacts.csv lacks the failed contacts.
            self.unbounded.append((0, records.end_us))
        self.unbounded = merge_intervals(self.unbounded)

    def mark_restarts(self, relay: int, starts_us: FloatArray, ends_us: FloatArray) -> BoolArray:
        """Mark the closed ranges in which a bound of `relay` starts again."""
        periods = list(self._shared)
        node = self._records.node_table.get_relay_node(relay)
        for fault in self._records.faults.list_node_faults(node):
            periods += [(fault.time_us, fault.time_us), (fault.end_us, fault.end_us)]
        uplinks = self._contacts.select_source(node)
        for fault in filter(is_disconnecting, self._records.faults.faults):
            passes = uplinks.select_overlapping(fault.time_us, fault.end_us)
            passes = passes.select_rows(np.isin(passes.destination, fault.nodes))
            periods += zip(passes.start_us.tolist(), passes.end_us.tolist(), strict=True)
        return mark_overlaps(merge_intervals(periods), starts_us, ends_us)


def mark_overlaps(periods: list[Interval], starts_us: FloatArray, ends_us: FloatArray) -> BoolArray:
    """Mark the closed ranges that overlap one of the merged `periods`."""
    first_us, last_us = np.array(periods, np.float64).reshape(-1, 2).T
    is_overlapping: BoolArray = np.searchsorted(first_us, ends_us, "right") > np.searchsorted(
        last_us, starts_us
    )
    return is_overlapping
