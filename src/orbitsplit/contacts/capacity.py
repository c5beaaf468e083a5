"""What the relays' planned contacts can carry.

Transfers resume in the next contact, so a relay's link is described by its cumulative bytes.
"""

import numpy as np

from orbitsplit.contacts.rows import Rows, select_rows
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.units import SECOND_US, to_seconds


class Capacity:
    """The bytes that one relay's link can carry from time 0 on."""

    def __init__(self, edges_s: FloatArray, rates: FloatArray) -> None:
        """`rates[i]` is in bytes per second, between `edges_s[i]` and `edges_s[i + 1]`."""
        self._edges_s, self._rates = edges_s, rates
        self._totals = np.concatenate(([0.0], np.cumsum(rates * np.diff(edges_s))))

    def compute_end_s(self, start_s: FloatArray, byte_count: float | FloatArray) -> FloatArray:
        """Return when a transfer from each of `start_s` ends, or infinity after the horizon."""
        totals = np.interp(start_s, self._edges_s, self._totals) + byte_count
        indices = np.searchsorted(self._totals, totals)
        end_s = np.full(len(start_s), np.inf)
        is_finite = indices < len(self._totals)
        indices, totals = indices[is_finite], totals[is_finite]
        surplus = self._totals[indices] - totals
        end_s[is_finite] = self._edges_s[indices] - surplus / self._rates[indices - 1]
        return end_s


class GroundLinks:
    """One direction of all relays' contacts."""

    def __init__(
        self,
        contacts: Rows,
        relay_end: str,
        relay_nodes: range,
        budget_kbit_s: float,
        horizon_us: int,
    ) -> None:
        """`relay_end` is `source` for the uplinks and `destination` for the downlinks."""
        contacts = select_rows(contacts, contacts[relay_end] >= relay_nodes.start)
        contacts = select_rows(contacts, np.argsort(contacts[relay_end], kind="stable"))
        nodes = np.arange(relay_nodes.start, relay_nodes.stop + 1)
        self._offsets = np.searchsorted(contacts[relay_end], nodes)
        self._horizon_s = to_seconds(horizon_us)
        start_us = contacts["start_us"].clip(max=horizon_us)
        end_us = contacts["end_us"].clip(max=horizon_us)
        self._start_s, self._end_s = start_us / SECOND_US, end_us / SECOND_US
        self._rates = contacts["kbit_s"].clip(max=budget_kbit_s) * 125
        satellites = contacts["destination" if relay_end == "source" else "source"]
        user_counts = _count_concurrent(satellites.astype(np.int64), start_us, end_us, horizon_us)
        self._shared_rates = budget_kbit_s * 125 / user_counts.clip(min=1)

    def build_capacity(self, relay: int, *, is_shared: bool = False) -> Capacity:
        """Return the relay's capacity on idle links, or with an equal share of each budget."""
        rows = slice(self._offsets[relay], self._offsets[relay + 1])
        edges_s, contact_counts = self._sum_open_contacts(rows, np.ones(rows.stop - rows.start))
        # A relay uses one gateway at a time, at the mean rate of those in view.
        rates = self._sum_open_contacts(rows, self._rates[rows])[1] / contact_counts.clip(min=1)
        rates[contact_counts == 0] = 0
        if is_shared:
            rates = self._sum_open_contacts(rows, self._shared_rates[rows])[1].clip(0, rates)
        return Capacity(edges_s, rates)

    def list_gaps(self, relay: int) -> tuple[FloatArray, FloatArray]:
        """Return the starts and ends of the times at which the relay has no contact."""
        rows = slice(self._offsets[relay], self._offsets[relay + 1])
        edges_s, contact_counts = self._sum_open_contacts(rows, np.ones(rows.stop - rows.start))
        indices = np.flatnonzero(contact_counts == 0)
        return edges_s[indices], edges_s[indices + 1]

    def _sum_open_contacts(self, rows: slice, values: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return sorted edges, and between them the sum of `values` over the open contacts."""
        edges_s = np.concatenate(([0], self._start_s[rows], self._end_s[rows], [self._horizon_s]))
        order = np.argsort(edges_s, kind="stable")
        return edges_s[order], np.cumsum(np.concatenate(([0], values, -values, [0]))[order])[:-1]


def _count_concurrent(
    satellites: IntArray, start_us: IntArray, end_us: IntArray, horizon_us: int
) -> IntArray:
    """Return how many contacts of the same satellite are open in the middle of each contact."""
    offsets = satellites * (horizon_us + 1)
    middles = offsets + (start_us + end_us) // 2
    started_counts = np.searchsorted(np.sort(offsets + start_us), middles, side="right")
    return started_counts - np.searchsorted(np.sort(offsets + end_us), middles, side="right")
