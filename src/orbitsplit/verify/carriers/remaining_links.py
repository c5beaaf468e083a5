"""The contacts that faults left, the parts that they disturbed, and the links' real losses."""

from collections import Counter, defaultdict
from typing import Any

import numpy as np

from orbitsplit.contacts.rows import Rows, create_rows, select_rows
from orbitsplit.records.events import ContactFailed, FaultFired, TransmissionLost
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario.sections.network import ROUTER_TIERS
from orbitsplit.verify.cycle import compute_round_trip_us
from orbitsplit.verify.links import BoolArray, Contacts, FloatArray
from orbitsplit.verify.run_records import RunRecords

LOSS_CHARGES_PER_PASS_WINDOW = 64  # A real loss counts as at most W over this.

# `cause` is an index of `FaultTimeline.faults`, or a negative number for each failed contact.
_DTYPE = np.dtype(
    [
        *((name, np.int64) for name in ("source", "destination", "start_us", "end_us")),
        *((name, np.float64) for name in ("kbit_s", "rate_factor")),
        *((name, np.int64) for name in ("sharer_count", "cause")),
    ]
)


class RemainingLinks:
    def __init__(self, records: RunRecords, contacts: Contacts, min_crash_us: int) -> None:
        """A crash of a router closes its contacts for at least `min_crash_us`."""
        columns = (contacts.source, contacts.destination, contacts.start_us, contacts.end_us)
        rows = create_rows(_DTYPE, *columns, contacts.kbit_s, 1, 1, 0)
        failed = _list_failed_contacts(records)
        self.planned = np.concatenate([rows, failed])
        _count_sharers(self.planned, rows, records.node_table)
        rows = self.planned[: len(rows)]
        disturbed = [failed]
        for cause, fault in enumerate(records.faults.faults):
            is_brief = fault.kind == "crash" and any(map(records.node_table.is_router, fault.nodes))
            end_us = max(fault.end_us, fault.time_us + is_brief * min_crash_us)
            is_affected = _mark_affected(rows, fault, records.node_table)
            is_affected &= (rows["start_us"] < end_us) & (fault.time_us < rows["end_us"])
            if not is_affected.any():
                continue
            before, inside, after = (select_rows(rows, is_affected) for _ in range(3))
            before["end_us"], after["start_us"] = fault.time_us, end_us
            inside["start_us"] = inside["start_us"].clip(min=fault.time_us)
            inside["end_us"] = inside["end_us"].clip(max=end_us)
            factor = fault.rate_factor if fault.kind == "link_outage" else 0
            inside["rate_factor"], inside["cause"] = inside["rate_factor"].clip(max=factor), cause
            disturbed.append(inside)
            parts = np.concatenate([before, inside, after])
            parts = select_rows(parts, parts["start_us"] < parts["end_us"])
            rows = np.concatenate([select_rows(rows, ~is_affected), parts])
        self.remaining = select_rows(rows, rows["rate_factor"] > 0)
        self.disturbed = np.concatenate(disturbed)


class LinkLosses:
    """The link time that real losses cost each node, in bins of `step_us`.

    A transfer uses one contact at a time, so a bin has only the losses of the node's lossiest link.
    """

    def __init__(self, records: RunRecords, step_us: int) -> None:
        self._step_us = step_us
        node_table = records.node_table
        max_us = records.pass_window_us // LOSS_CHARGES_PER_PASS_WINDOW
        round_trips_us = [
            compute_round_trip_us(records.scenario, tier) for tier in (*ROUTER_TIERS, "relay")
        ]
        # By node and direction, and then by bin and peer.
        self._bins: defaultdict[tuple[int, bool], Counter[tuple[int, int]]] = defaultdict(Counter)
        for row in records.get_rows(TransmissionLost):
            link = sorted((row.source_node, row.destination_node))
            is_crosslink = node_table.is_crosslink(*link)
            tier = index_router_tiers(node_table, *link) if is_crosslink else -1
            lost_us = min(row.end_us - row.time_us + round_trips_us[tier], max_us)
            for node, peer in (link[::-1], link)[: 1 + is_crosslink]:
                for is_upload, kind in ((True, "upload"), (False, "version")):
                    if row.kind in (kind, "control"):
                        self._bins[node, is_upload][row.time_us // step_us, peer] += lost_us

    def has_losses(self, node: int, is_upload: bool) -> bool:
        return (node, is_upload) in self._bins

    def add_losses(
        self, node: int, is_upload: bool, times_us: FloatArray, durations_us: FloatArray, sign: int
    ) -> FloatArray:
        """Return `durations_us` plus the losses during each transfer, as that grows by them.

        A transfer starts at its time if `sign` is 1, and ends there if it is -1.
        """
        if not self.has_losses(node, is_upload):
            return durations_us
        highest: dict[int, int] = {}
        for (index, _), lost_us in self._bins[node, is_upload].items():
            highest[sign * index] = max(highest.get(sign * index, 0), lost_us)
        indices, losses_us = np.array(sorted(highest.items())).T
        totals_us = np.append(0, losses_us.cumsum())
        earlier_us = totals_us[np.searchsorted(indices, sign * (times_us // self._step_us))]
        charged_us, growing = durations_us.copy(), np.arange(len(times_us))
        while len(growing):
            last = sign * ((times_us[growing] + sign * charged_us[growing]) // self._step_us)
            lost_us = totals_us[np.searchsorted(indices, last, "right")] - earlier_us[growing]
            longer_us = durations_us[growing] + lost_us
            is_longer = longer_us > charged_us[growing]
            charged_us[growing], growing = longer_us, growing[is_longer]
        return charged_us


def index_router_tiers(node_table: NodeTable, source: Any, destination: Any) -> Any:
    """Return the index in `ROUTER_TIERS` of each link between routers."""
    return 2 - node_table.is_satellite(source) - node_table.is_satellite(destination)


def _list_failed_contacts(records: RunRecords) -> Rows:
    """Both directions of a contact fail together."""
    contacts = {
        (*sorted((row.source_node, row.destination_node)), row.start_us, row.end_us): row.kbit_s
        for row in records.get_rows(ContactFailed)
    }
    return np.array(
        [
            (*link, *period, kbit_s, 1, 1, -1 - index)
            for index, ((first, second, *period), kbit_s) in enumerate(contacts.items())
            for link in ((first, second), (second, first))
        ],
        _DTYPE,
    )


def _mark_affected(rows: Rows, fault: FaultFired, node_table: NodeTable) -> BoolArray:
    is_victim = np.zeros(node_table.node_limit, np.bool_)
    is_victim[fault.nodes] = True
    is_source, is_destination = is_victim[rows["source"]], is_victim[rows["destination"]]
    is_affected: BoolArray = is_source | is_destination
    if fault.kind == "partition":
        is_affected &= node_table.is_crosslink(rows["source"], rows["destination"])
        is_affected &= is_source != is_destination
    return is_affected & (fault.kind in ("crash", "pause", "link_outage", "partition"))


def _count_sharers(rows: Rows, opened: Rows, node_table: NodeTable) -> None:
    """Set for each relay contact in `rows` how many of `opened` share its satellite and direction."""
    for relay_end, satellite_end in (("source", "destination"), ("destination", "source")):
        indices = np.flatnonzero(node_table.is_relay(rows[relay_end]))
        own, shared = rows[indices], select_rows(opened, node_table.is_relay(opened[relay_end]))
        # NumPy orders complex numbers by real part, then imaginary part: by satellite, then time.
        starts, ends = (shared[satellite_end] + 1j * shared[key] for key in ("start_us", "end_us"))
        counts = np.searchsorted(np.sort(starts), own[satellite_end] + 1j * own["end_us"])
        counts -= np.searchsorted(np.sort(ends), own[satellite_end] + 1j * own["start_us"], "right")
        rows["sharer_count"][indices] = counts.clip(1, node_table.relay_count)
