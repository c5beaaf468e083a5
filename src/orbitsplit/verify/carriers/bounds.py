"""U and D: earliest arrivals between a relay and the core, over the links that faults left.

Each hop is charged one transfer for every relay that can share it, plus W/16, and the greater of
its mean and its real losses. If a buffer cannot hold a payload of each relay, the bytes go in equal
*portions*, each of which starts when the previous one has arrived. Without crosslinks they can also take
the passes of different satellites. Where a transfer takes over W/2,
the bound is the earliest of several ways: whole, in portions, or in *parts* over the relay's passes.
Times are floats, and infinite beyond the contacts.
"""

import functools
import math
from functools import cached_property

import numpy as np

from orbitsplit.contacts.rows import Rows, select_crosslinks, select_rows
from orbitsplit.scenario.sections.network import ROUTER_TIERS
from orbitsplit.units import to_microseconds
from orbitsplit.verify.carriers.core import Core
from orbitsplit.verify.carriers.relay_hop import (
    Passes,
    RelayHop,
    find_minimum_from,
    spread_portions,
)
from orbitsplit.verify.carriers.remaining_links import LinkLosses, index_router_tiers
from orbitsplit.verify.carriers.route_table import RouteTable, create_grid
from orbitsplit.verify.cycle import ROUND_TRIP_BYTE_COUNT, compute_loss_factor
from orbitsplit.verify.links import FloatArray, IntArray
from orbitsplit.verify.run_records import RunRecords

STATUS_BYTES_PER_RELAY = 50
MAX_SLOWED_SPLIT_COUNT = 32  # of a transfer over slowed links, into portions or parts


class DeliveryBounds:
    def __init__(
        self, records: RunRecords, core: Core, losses: LinkLosses, rows: Rows, has_crashes: bool
    ) -> None:
        """`rows` are those of `RemainingLinks`. With `has_crashes`, routers lose what they hold."""
        self._records, self._core, self._losses = records, core, losses
        self._rows, self._has_crashes = rows, has_crashes
        self._node_table = records.node_table
        self._grid = create_grid(records)
        scenario = records.scenario
        self._margin_us = _compute_margin_us(records, "relay")
        # By the index in `ROUTER_TIERS`.
        self._margins_us = np.array([_compute_margin_us(records, tier) for tier in ROUTER_TIERS])
        self._loss_factors = np.array(
            [compute_loss_factor(scenario, "", tier) for tier in ROUTER_TIERS]
        )
        self._byte_counts = {  # by `is_upload`
            True: records.max_payload_byte_count + ROUND_TRIP_BYTE_COUNT,
            False: records.facts.version_byte_count + ROUND_TRIP_BYTE_COUNT,
        }
        byte_count = self._node_table.relay_count * records.max_payload_byte_count
        self._buffer_count = math.ceil(byte_count / records.scenario.constellation.buffer_bytes)
        self._get_table = functools.cache(self._search_table)
        self._list_hops = functools.lru_cache(2)(self._build_hops)

    def compute_upload_us(self, relay: int, ready_us: FloatArray) -> FloatArray:
        """Return U."""
        arrivals_us = np.full(len(ready_us), np.inf)
        for portion_count, hop in self._list_hops(relay, True):
            times_us = ready_us
            for _ in range(portion_count):
                times_us = hop.find_arrivals_us(times_us)
            arrivals_us = np.minimum(arrivals_us, times_us)
        return arrivals_us

    def compute_download_us(self, relay: int, issued_us: FloatArray) -> FloatArray:
        """Return D."""
        receptions_us = np.full(len(issued_us), np.inf)
        for portion_count, hop in self._list_hops(relay, False):
            times_us = issued_us
            for _ in range(portion_count):
                times_us = hop.find_receptions_us(times_us)
            receptions_us = np.minimum(receptions_us, times_us)
        return receptions_us

    def list_covered_starts(self, relay: int, times_us: FloatArray) -> FloatArray:
        """Return the first time from each of `times_us` on at which the relay has an uplink."""
        rows = self._select_passes(relay, is_upload=True)
        first_us = find_minimum_from(rows["end_us"] - 1, rows["start_us"] * 1.0, times_us)
        return np.maximum(first_us, times_us)

    def list_pass_starts_us(self, relay: int) -> IntArray:
        """Return the distinct starts of the relay's uplinks in ascending order."""
        return np.unique(self._select_passes(relay, is_upload=True)["start_us"])

    def _time_shared_transfers(self, rows: Rows, is_upload: bool) -> FloatArray:
        """Return what each link between routers is charged. One version serves all relays."""
        relay_count, byte_count = self._node_table.relay_count, self._byte_counts[is_upload]
        status_byte_count = byte_count + relay_count * STATUS_BYTES_PER_RELAY
        byte_count = relay_count * byte_count if is_upload else status_byte_count
        durations_us: FloatArray = byte_count * 8000 / (rows["kbit_s"] * rows["rate_factor"])
        return durations_us

    def _list_split_counts(self, rows: Rows, transfers_us: FloatArray) -> set[int]:
        """Return 1, and the counts that bring the usual and the slowed transfers under W/2."""
        counts, is_slowed = {1}, rows["rate_factor"] < 1
        for selection, limit in ((~is_slowed, math.inf), (is_slowed, MAX_SLOWED_SPLIT_COUNT)):
            if selection.any():
                count = math.ceil(
                    2 * np.median(transfers_us[selection]) / self._records.pass_window_us
                )
                counts.add(int(min(count, limit)))
        return counts

    @cached_property
    def _portion_counts(self) -> dict[bool, set[int]]:
        """By direction, the alternatives. Each tier of links between routers can need its own."""
        rows, counts = select_crosslinks(self._rows, self._node_table), {}
        for is_upload, far_end in ((True, "source"), (False, "destination")):
            minimum = self._buffer_count if is_upload else 1
            counts[is_upload] = {minimum}
            used = select_rows(rows, self._node_table.is_forwarder(rows[far_end]))
            tiers = index_router_tiers(self._node_table, used["source"], used["destination"])
            for tier, loss_factor in enumerate(self._loss_factors):
                own = select_rows(used, tiers == tier)
                transfers_us = self._time_shared_transfers(own, is_upload) * loss_factor
                counts[is_upload] |= {
                    max(count, minimum) for count in self._list_split_counts(own, transfers_us)
                }
        return counts

    def _search_table(self, is_upload: bool, portion_count: int) -> RouteTable:
        records, node_table = self._records, self._node_table
        table = RouteTable(self._grid, self._core, is_upload)
        for fault in records.faults.faults if self._has_crashes else ():
            for node in filter(node_table.is_router, fault.nodes if fault.kind == "crash" else ()):
                table.add_crash(node, fault.time_us)
        rows = select_crosslinks(self._rows, self._node_table)
        transfers_us = self._time_shared_transfers(rows, is_upload) / portion_count
        tiers = index_router_tiers(node_table, rows["source"], rows["destination"])
        plain_us = transfers_us + self._margins_us[tiers]
        mean_us = transfers_us * self._loss_factors[tiers] + self._margins_us[tiers]
        owners = rows["source" if is_upload else "destination"]
        lossy = [node for node in node_table.routers if self._losses.has_losses(node, is_upload)]
        is_lossless = ~np.isin(owners, lossy)
        table.add_links(select_rows(rows, is_lossless), mean_us[is_lossless])
        for node in lossy:
            own = np.flatnonzero(owners == node)
            time_hops = functools.partial(self._time_hops, is_upload, plain_us[own])
            table.add_links(select_rows(rows, own), mean_us[own], time_hops)
        for inner in self._core.iterate_inner_links(rows) if is_upload else ():
            table.add_links(inner, np.zeros(len(inner)))  # At a replica, it has reached the core.
        table.search_routes()
        return table

    def _time_hops(
        self,
        is_upload: bool,
        plain_us: FloatArray,
        node: int,
        links: IntArray,
        times_us: FloatArray,
    ) -> FloatArray:
        sign = 1 if is_upload else -1
        return self._losses.add_losses(node, is_upload, times_us, plain_us[links], sign)

    @cached_property
    def _passes(self) -> dict[bool, tuple[Rows, IntArray]]:
        """By direction, the relays' contacts in the order of their nodes, and those."""
        passes, rows = {}, self._rows
        for is_upload, end in ((True, "source"), (False, "destination")):
            own = select_rows(rows, self._node_table.is_relay(rows[end]))
            own = select_rows(own, np.argsort(own[end], kind="stable"))
            passes[is_upload] = own, own[end].copy()
        return passes

    def _select_passes(self, relay: int, is_upload: bool) -> Rows:
        (rows, nodes), node = self._passes[is_upload], self._node_table.get_relay_node(relay)
        return rows[slice(*np.searchsorted(nodes, [node, node + 1]))]

    def _build_hops(self, relay: int, is_upload: bool) -> list[tuple[int, RelayHop]]:
        """Return each way of splitting the relay's transfer, with its number of portions."""
        facts, links = self._records.facts, self._records.scenario.links
        rows, bit_count = self._select_passes(relay, is_upload), self._byte_counts[is_upload] * 8000
        budget_kbit_s = (
            links.satellite_uplink_kbit_s if is_upload else links.satellite_downlink_kbit_s
        )
        own_us = bit_count / (rows["kbit_s"] * rows["rate_factor"]).clip(max=budget_kbit_s)
        # A budget is granted in whole transfers, so the relay's own follows those of all others.
        shared_us = (rows["sharer_count"] - 1) * bit_count / budget_kbit_s + own_us
        region_name = facts.region_names[facts.relay_regions[relay]]
        loss_factor = compute_loss_factor(self._records.scenario, region_name)
        node = self._node_table.get_relay_node(relay)
        add_losses = functools.partial(self._losses.add_losses, node, is_upload, sign=1)
        hops, starts_us = [], rows["start_us"].astype(np.float64)
        for portion_count in sorted(self._portion_counts[is_upload]):
            table = self._get_table(is_upload, portion_count)
            portion_us = shared_us / portion_count
            if is_upload:  # A portion that fills a buffer has whole payloads.
                whole_count = portion_count / self._buffer_count
                portion_us = np.maximum(portion_us, own_us / whole_count)
            for part_count in self._list_split_counts(rows, portion_us * loss_factor):
                parts_us = portion_us / part_count
                mean_us = parts_us * loss_factor + self._margin_us
                passes = Passes(rows, table, add_losses, parts_us + self._margin_us, mean_us)
                fits, ends_us, costs_us = passes.time_transfers(np.arange(len(rows)), starts_us)
                columns = starts_us[fits], ends_us, costs_us
                hops.append((portion_count, RelayHop(*columns, part_count, passes)))
                if is_upload and part_count == 1 < portion_count and self._has_separate_carriers:
                    is_used = costs_us <= _find_next_passes_us(rows)[fits]
                    used = starts_us[fits][is_used], ends_us[is_used], costs_us[is_used]
                    hops.append((1, spread_portions(*used, portion_count)))
        return hops

    @cached_property
    def _has_separate_carriers(self) -> bool:
        """Whether portions on different satellites can share no buffer and no link of one."""
        node_table, rows = self._node_table, self._rows
        is_crosslink = node_table.is_satellite(rows["source"]) & node_table.is_satellite(
            rows["destination"]
        )
        return node_table.has_ground_core and not is_crosslink.any()


def _find_next_passes_us(uplinks: Rows) -> FloatArray:
    """Return for each of one relay's `uplinks` the start of the next one to its satellite."""
    order = np.lexsort((uplinks["start_us"], uplinks["destination"]))
    has_next = np.diff(uplinks["destination"][order]) == 0
    starts_us = np.full(len(uplinks), np.inf)
    starts_us[order[:-1][has_next]] = uplinks["start_us"][order[1:][has_next]]
    return starts_us


def _compute_margin_us(records: RunRecords, tier: str) -> float:
    """Return W/16, and a round trip of the latency that is configured for `tier`."""
    links = records.scenario.links
    latency_s = max((item.latency_s for item in links.impairments if item.tier == tier), default=0)
    latency_s += links.terrestrial_latency_s * (tier == "terrestrial")
    return records.pass_window_us / 16 + 2 * to_microseconds(latency_s)
