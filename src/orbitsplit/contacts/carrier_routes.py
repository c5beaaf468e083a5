"""Earliest arrivals between the carriers and the core, as tables on a grid of time steps.

A relay compares a dozen passes for each upload, over routes that take hours. So one search from
all sinks fills a table for all satellites and a whole *span* of steps, and processes share it
through the cache directory. The same search, with time reversed, gives the newest status that a
satellite can hold. See journal/carrier-routes.md.

A route ends at a *sink*, which submits its bundles to the aggregator: a station of a ground core, or
a satellite while the plan connects it to a split core.
"""

import contextlib
import mmap
from collections.abc import Iterator
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.contacts.blocks import BLOCK_US, retain_entry
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.contacts.rows import (
    Contact,
    Mask,
    Rows,
    concatenate_contacts,
    join_adjacent,
    merge_overlapping,
    select_overlapping,
    select_rows,
)
from orbitsplit.contacts.sources import compute_cache_key
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.records.files import write_atomically
from orbitsplit.units import NEVER_US, SECOND_US

CACHE_FORMAT_VERSION = 2  # Increase it when the search changes.
SPAN_STEP_COUNT = 384
MIN_HORIZON_US = 24 * 3600 * SECOND_US  # A route that takes longer may not be found.
# A cost is an arrival's step times this, plus the route's hop count, which breaks ties.
COST_PER_STEP = 64
UNREACHABLE = 2**31 - 2
VARIANT_COUNT = 3
PERMANENT_TABLE_COUNT = 64  # in the cache directory, because each job reads the first days
MAPPED_TABLE_COUNT = 4  # in each direction; a mapping holds a file descriptor

Direction = Literal["up", "down"]
Costs = NDArray[np.int32]


class Load(NamedTuple):
    """The other relays' payloads on each upward link. They count for at most half of a contact and of W."""

    byte_count: int
    # A route takes a link only while the load still fits, because a grant books only the first link.
    is_reserved: bool = False
    is_queued: bool = False  # Each hop waits for the load.


NO_LOAD = Load(0)


class CarrierRoutes:
    """Every answer is a pure function of the plan. Each hop takes at least one step."""

    def __init__(
        self,
        plan: ContactPlan,
        step_us: int,
        hop_us: int,
        byte_counts: dict[Direction, int],
        load: Load = NO_LOAD,
        excluded_stations: tuple[int, ...] = (),
    ) -> None:
        """A hop takes `hop_us`, the light time, and the transmission of its direction's bytes."""
        self._plan = plan
        self.step_us = step_us
        self.span_us = SPAN_STEP_COUNT * step_us
        self._hop_us = hop_us
        self.byte_counts = byte_counts
        self._load = load
        self._max_span_count = -(-MIN_HORIZON_US // self.span_us) + 1
        self.horizon_us = self._max_span_count * self.span_us
        self._excluded_stations = excluded_stations
        self._variants: dict[tuple[int, ...], CarrierRoutes] = {}  # by excluded stations
        settings = (
            CACHE_FORMAT_VERSION,
            SPAN_STEP_COUNT,
            step_us,
            hop_us,
            byte_counts,
            load,
            excluded_stations,
        )
        self._key = compute_cache_key(*settings)[:16]
        self._tables: dict[Direction, dict[int, memoryview]] = {"up": {}, "down": {}}
        self._links: dict[int, Rows] = {}  # by block
        self._prepared_indices = range(0)
        self._loaded: CarrierRoutes | None = None

    def __reduce__(self) -> tuple[type["CarrierRoutes"], tuple[object, ...]]:
        return CarrierRoutes, self._get_arguments()

    def _get_arguments(self) -> tuple[ContactPlan, int, int, dict[Direction, int], Load]:
        return self._plan, self.step_us, self._hop_us, self.byte_counts, self._load

    def exclude_stations(self, stations: tuple[int, ...]) -> "CarrierRoutes":
        """Return the routes that avoid `stations`. The first process that needs a table computes it."""
        if not stations:
            return self
        if stations not in self._variants:
            routes = CarrierRoutes(*self._get_arguments(), stations)
            routes._links = self._links
            retain_entry(self._variants, stations, routes, VARIANT_COUNT)
        return self._variants[stations]

    def get_loaded(self) -> "CarrierRoutes":
        """Return the routes of a bundle that queues behind the load on every link."""
        if self._loaded is None:
            load = Load(self._load.byte_count, is_queued=True)
            self._loaded = CarrierRoutes(*self._get_arguments()[:-1], load, self._excluded_stations)
            self._loaded._links = self._links
        return self._loaded

    def get_cost(self, carrier: int, step: int) -> int:
        """Return the cost of the best route to a sink from the start of `step`, or NEVER_US."""
        index, offset = divmod(step, SPAN_STEP_COUNT)
        cost = self._get_table("up", index)[carrier * SPAN_STEP_COUNT + offset]
        return NEVER_US if cost == UNREACHABLE else cost + index * SPAN_STEP_COUNT * COST_PER_STEP

    def is_sink(self, carrier: int, time_us: int) -> bool:
        step = time_us // self.step_us
        return self.get_cost(carrier, step) == step * COST_PER_STEP

    def get_hop_cost(self, link: Contact, step: int) -> int:
        """Return the cost of the best route that takes `link` at the start of `step`."""
        duration_us = self._hop_us + link.delay_us + self.byte_counts["up"] * 8000 / link.kbit_s
        if step * self.step_us + duration_us > link.end_us:
            return NEVER_US
        cost = self.get_cost(link.destination, step + int(-(-duration_us // self.step_us)))
        return min(cost + 1, NEVER_US)

    def get_arrival_us(self, carrier: int, time_us: int) -> int:
        """Return when a bundle that `carrier` holds at `time_us` reaches a sink, or NEVER_US."""
        cost = self.get_cost(carrier, -(-time_us // self.step_us))
        return NEVER_US if cost == NEVER_US else cost // COST_PER_STEP * self.step_us

    def get_status_us(self, carrier: int, time_us: int) -> int:
        """Return when the newest status that `carrier` can hold at `time_us` left a sink, or -1."""
        index, offset = divmod(time_us // self.step_us, SPAN_STEP_COUNT)
        cost = self._get_table("down", index)[(carrier + 1) * SPAN_STEP_COUNT - 1 - offset]
        step = (index + 1) * SPAN_STEP_COUNT - 1 - cost // COST_PER_STEP
        return -1 if cost == UNREACHABLE else step * self.step_us

    def list_arrivals_us(self, carriers: IntArray, times_us: IntArray) -> FloatArray:
        """Return `get_arrival_us` of each pair, with infinity for NEVER_US."""
        indices, offsets = np.divmod(-(-times_us // self.step_us), SPAN_STEP_COUNT)
        steps = self._gather_steps("up", indices, carriers * SPAN_STEP_COUNT + offsets)
        arrivals_us: FloatArray = (indices * SPAN_STEP_COUNT + steps) * self.step_us
        return arrivals_us

    def list_statuses_us(self, carriers: IntArray, times_us: IntArray) -> FloatArray:
        """Return `get_status_us` of each pair, with minus infinity for -1."""
        indices, offsets = np.divmod(times_us // self.step_us, SPAN_STEP_COUNT)
        steps = self._gather_steps("down", indices, (carriers + 1) * SPAN_STEP_COUNT - 1 - offsets)
        statuses_us: FloatArray = ((indices + 1) * SPAN_STEP_COUNT - 1 - steps) * self.step_us
        return statuses_us

    def _gather_steps(self, direction: Direction, indices: IntArray, cells: IntArray) -> FloatArray:
        costs = np.empty(len(indices), np.int64)
        for index in np.unique(indices).tolist():
            is_member = indices == index
            costs[is_member] = np.asarray(self._get_table(direction, index))[cells[is_member]]
        return np.where(costs == UNREACHABLE, np.inf, costs // COST_PER_STEP)

    def list_links(self, carrier: int, time_us: int) -> list[Contact]:
        """Return the links of `carrier` to other carriers in the block of `time_us`."""
        block, limit = (
            self._plan.blocks.get_block(time_us // BLOCK_US),
            self._plan.node_table.carriers,
        )
        return block.list_contacts_below(carrier, limit.stop)

    def iterate_passes(self, relay_node: int, time_us: int, byte_count: int) -> Iterator[Contact]:
        """Yield the relay's uplink passes that end after `time_us`, by start, up to the horizon."""
        plan, first_index = self._plan, time_us // BLOCK_US
        for index in range(first_index, (time_us + self.horizon_us) // BLOCK_US):
            earliest_us = index * BLOCK_US if index > first_index else 0
            rows = plan.blocks.get_block(index).list_contacts(relay_node)
            rows = [row for row in rows if row.end_us > time_us and row.start_us >= earliest_us]
            for row in sorted(rows, key=lambda row: row.start_us):
                joined = plan.extend_to_pass(row, max(row.start_us, time_us), byte_count)
                if row.start_us <= time_us or row.start_us == joined.start_us:
                    yield joined

    def prepare_until(self, until_us: int, now_us: int) -> None:
        """Compute the tables that nodes read until `until_us`, so that other processes find them.

        A relay compares the passes up to the arrival of its first one's route. The tables well
        before `now_us` are skipped, or leave the cache.
        """
        tables: list[tuple[CarrierRoutes, Direction]]
        tables = [(self, "up"), (self, "down"), (self.get_loaded(), "up")]
        first_index, prepared = max(now_us // self.span_us - 1, 0), self._prepared_indices
        for index in range(prepared.start, min(first_index, prepared.stop)):
            for routes, direction in tables if index >= PERMANENT_TABLE_COUNT else ():
                if path := routes._get_path(direction, index):
                    with contextlib.suppress(OSError):
                        path.unlink()
        index = until_us // self.span_us
        costs = np.asarray(self._get_table("up", index))
        last_step = int(costs[costs != UNREACHABLE].max(initial=0)) // COST_PER_STEP
        stop_index = max(index + last_step // SPAN_STEP_COUNT + 1, prepared.stop)
        for index in range(max(prepared.stop, first_index), stop_index):
            for routes, direction in tables:
                routes._get_table(direction, index)
        self._prepared_indices = range(first_index, stop_index)

    def _get_path(self, direction: Direction, index: int) -> Path | None:
        directory = self._plan.blocks.directory
        return directory and directory / f"routes-{self._key}-{direction}-{index}.bin"

    def _get_table(self, direction: Direction, index: int) -> memoryview:
        tables = self._tables[direction]
        if (table := tables.get(index)) is not None:
            return table
        path = self._get_path(direction, index)
        byte_count = 4 * SPAN_STEP_COUNT * len(self._plan.node_table.carriers)
        if path:
            with contextlib.suppress(OSError, ValueError), open(path, "rb", buffering=0) as stream:
                mapping = mmap.mmap(stream.fileno(), byte_count, prot=mmap.PROT_READ)
                return retain_entry(
                    tables, index, memoryview(mapping).cast("i"), MAPPED_TABLE_COUNT
                )
        data = self._compute_table(direction, index).tobytes()
        if path:
            with contextlib.suppress(OSError):  # As for a block, a failure costs only time.
                write_atomically(path, data, sync=True)
        return retain_entry(tables, index, memoryview(data).cast("i"), 3 * self._max_span_count)

    def _compute_table(self, direction: Direction, index: int) -> Costs:
        """Widen the search until every satellite has a route. One that is found is the best."""
        span_count = 2
        limit = self._max_span_count if direction == "up" else min(self._max_span_count, index + 1)
        while True:
            span_count = min(span_count, limit)
            costs = self._search_spans(direction, index, span_count)[:, :SPAN_STEP_COUNT]
            if span_count == limit or (costs != UNREACHABLE).all():
                return costs
            span_count *= 4

    def _search_spans(self, direction: Direction, index: int, span_count: int) -> Costs:
        """Downward, step 0 is the span's last one, and the steps go back in time."""
        step_us, step_count = self.step_us, span_count * SPAN_STEP_COUNT
        if direction == "up":
            origin_us = index * self.span_us
            links = self._list_rows(origin_us, origin_us + step_count * step_us)
            nodes = links["source"], links["destination"]
            start_us, end_us = links["start_us"] - origin_us, links["end_us"] - origin_us
        else:
            origin_us = (index + 1) * self.span_us - step_us
            links = self._list_rows(max(origin_us - step_count * step_us, 0), origin_us + 1)
            nodes = links["destination"], links["source"]
            start_us, end_us = origin_us - links["end_us"], origin_us - links["start_us"]
        transmissions_us = self.byte_counts[direction] * 8000 / links["kbit_s"]
        if (
            direction == "down"
        ):  # A status needs no whole version, whose transfer can span contacts.
            transmissions_us = np.minimum(transmissions_us, (end_us - start_us) / 2)
        durations_us = self._hop_us + links["delay_us"] + transmissions_us
        if direction == "up":
            limits_us = np.minimum(end_us - start_us, self._plan.pass_window_us) // 2
            load_us = np.minimum(self._load.byte_count * 8000 / links["kbit_s"], limits_us)
            end_us = end_us - load_us * self._load.is_reserved
            durations_us += load_us * self._load.is_queued
        hop_steps = (-(-durations_us // step_us)).astype(np.int64)
        first_steps = np.maximum(-(-start_us // step_us), 0)
        end_steps = ((end_us - durations_us) // step_us).astype(np.int64) + 1
        end_steps = np.minimum(end_steps, step_count - hop_steps)
        node_table = self._plan.node_table
        hops = np.stack([*nodes, first_steps, end_steps, hop_steps], axis=1)
        hops = hops[(first_steps < end_steps) & node_table.is_forwarder(nodes[0])]
        hops = hops[~np.isin(hops[:, 1], self._excluded_stations)]
        is_sink = np.zeros((len(node_table.carriers), step_count), bool)
        if schedule := self._plan.core_schedule:
            order = slice(None, None, 1 if direction == "up" else -1)
            times_us = (origin_us + order.step * step_us * np.arange(step_count))[order]
            is_sink[: node_table.satellite_count] = schedule.mark_connected(times_us)[order].T
        else:
            is_sink[node_table.stations.start :] = True
        return search_sink_costs(hops, is_sink)

    def _list_rows(self, start_us: int, end_us: int) -> Rows:
        """Return the links between carriers that overlap the range."""
        indices = range(start_us // BLOCK_US, (end_us - 1) // BLOCK_US + 1)
        limit, retained_count = self._plan.node_table.carriers.stop, self.horizon_us // BLOCK_US
        for index in set(indices).difference(self._links):
            rows = self._plan.blocks.get_block(index).contacts
            is_link = (rows["source"] < limit) & (rows["destination"] < limit)
            self._links[index] = select_rows(rows, is_link)
        rows = concatenate_contacts([self._links[index] for index in indices])
        for index in [item for item in self._links if item < indices.start - retained_count]:
            del self._links[index]
        rows = select_overlapping(rows, start_us, end_us)
        return join_adjacent(merge_overlapping(rows)) if len(rows) else rows


def measure_contact_duration_us(plan: ContactPlan) -> int:
    """Return the median duration of a plan file's crosslinks or station passes, whichever is less.

    It is that of the first day. In orbits, those contacts are about as long as the relays' passes.
    """
    if plan.get_coverage_end_us() is None:
        return NEVER_US
    blocks = map(plan.blocks.get_block, range(MIN_HORIZON_US // BLOCK_US))
    rows = concatenate_contacts([block.contacts for block in blocks])
    higher_nodes = np.maximum(rows["source"], rows["destination"])
    duration_us, node_table = NEVER_US, plan.node_table
    for nodes in (node_table.satellites, node_table.stations):
        is_link = (nodes.start <= higher_nodes) & (higher_nodes < nodes.stop)
        if is_link.any():
            links = join_adjacent(merge_overlapping(select_rows(rows, is_link)))
            duration_us = min(duration_us, int(np.median(links["end_us"] - links["start_us"])))
    return duration_us


def search_sink_costs(hops: NDArray[np.int64], is_sink: Mask) -> Costs:
    """Return by carrier and step the cost of the earliest arrival at a cell of `is_sink`.

    A row of `hops` has a sender, a receiver, a range of departure steps, and the steps that the
    hop takes. This is the Bellman-Ford algorithm, with all steps of a link relaxed at once.
    """
    costs = np.full(is_sink.shape, UNREACHABLE, np.int32)
    changed = np.flatnonzero(is_sink.any(axis=1))
    own = np.where(is_sink[changed], np.arange(is_sink.shape[1]) * COST_PER_STEP, UNREACHABLE)
    costs[changed] = np.minimum.accumulate(own[:, ::-1], axis=1)[:, ::-1]
    while len(selected := hops[np.isin(hops[:, 1], changed)]):
        senders = np.unique(selected[:, 0])
        previous = costs[senders]
        for sender, receiver, first, end, delay in selected.tolist():
            own = costs[sender, first:end]
            np.minimum(own, costs[receiver, first + delay : end + delay] + 1, out=own)
        costs[senders] = np.minimum.accumulate(costs[senders, ::-1], axis=1)[:, ::-1]  # waiting
        changed = senders[(costs[senders] != previous).any(axis=1)]
    return costs
