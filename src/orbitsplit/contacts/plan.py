"""The contact plan: which node can transmit to which, when, and at what rate.

The plan is unbounded in time and computed one block at a time. Every answer is a pure function
of the scenario and the arguments, whatever was asked before and whatever is cached.
"""

import bisect
import copy
import functools
import hashlib
import itertools
import math
import struct
from collections.abc import Collection, Iterator, Sequence
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from orbitsplit.attributes import InlineAttributes
from orbitsplit.contacts import graph
from orbitsplit.contacts.blocks import BLOCK_US, Block, BlockStore, retain_entry
from orbitsplit.contacts.core_schedule import CoreSchedule
from orbitsplit.contacts.file_source import load_table_source
from orbitsplit.contacts.rated_source import RatedSource
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Contact,
    RegionPass,
    Rows,
    compute_pair_keys,
    concatenate_contacts,
    join_adjacent,
    mark_adjacent,
    merge_overlapping,
    select_ground_contacts,
    select_overlapping,
    select_packet_links,
    select_passes,
    select_relay_links,
    select_rows,
)
from orbitsplit.contacts.sources import (
    LOOKAROUND_S,
    MAX_PASS_WINDOW_US,
    AlwaysConnectedSource,
    ContactSource,
    OrbitSource,
    TableSource,
)
from orbitsplit.contacts.splits import is_split
from orbitsplit.contacts.writers import write_plan
from orbitsplit.errors import InfeasibleError
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.fleet.relays import Relays
from orbitsplit.fleet.stations import load_stations
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.network import Links
from orbitsplit.units import SECOND_US, round_up

__all__ = ["Contact", "ContactPlan", "RegionPass", "build_contact_plan"]

# A longer search would reach blocks that `prepare` has not computed yet.
CHAIN_SAMPLE_COUNT = 16
DIAMETER_SAMPLE_COUNT = 64  # at least, of the times at which a plan file's crosslinks change
# The timeouts have room for the variation of a moving constellation's hop diameter.
DIAMETER_TOLERANCE = 1.25
RISE_SEARCH_US = 1200 * SECOND_US
PAST_BLOCK_COUNT = 3  # that stay in the cache, for lookups of recent times
MAX_WINDOW_BLOCK_COUNT = 24
MIN_WINDOW_BLOCK_COUNT = 4
SUFFICIENT_REGION_PASS_COUNT = 500
# The pass window of `links.always_connected` if the constellation has no pass to measure.
FALLBACK_PASS_WINDOW_US = 480 * SECOND_US
DRAW_LIMIT = 2**32
_CONTACT_KEY, _DRAWS = struct.Struct("<3q"), struct.Struct("<3I")

PassesByLink = dict[tuple[int, int], list[Contact]]


class ContactPlan(InlineAttributes):
    """Parameters named `relay` and `satellite` are indices in the tier; others are node numbers."""

    def __init__(
        self,
        blocks: BlockStore,
        pass_window_us: int,
        seed: int = 0,
        failure_fraction: float = 0.0,
        early_end_fraction: float = 0.0,
        pass_durations_us: Sequence[int] | IntArray = (),
        is_onboard: bool = False,
        has_split_core: bool = False,
        unrated_blocks: BlockStore | None = None,
    ) -> None:
        """`unrated_blocks` has the contacts that `links.rate_factory` has divided into rows."""
        self.blocks = blocks
        self.is_onboard = is_onboard  # Each relay flies on a satellite.
        node_table = blocks.source.node_table
        self.node_table = node_table.split_core() if has_split_core else node_table
        self.core_schedule = CoreSchedule(blocks, pass_window_us) if has_split_core else None
        # Stations that no server links are in no component of the packets' graph.
        self._router_count = node_table.packet_routers.stop
        self.plane_index = blocks.source.plane_index
        self.pass_window_us = pass_window_us
        # Of the passes whose median W is. Hosts map a pickled array, but would copy a list.
        self.pass_durations_us = np.asarray(pass_durations_us, np.int64)
        self._failure_key = hashlib.sha256(f"contact-failures:{seed}".encode()).digest()
        self._failure_fraction = failure_fraction
        self._early_end_fraction = early_end_fraction
        self._has_contact_faults = bool(failure_fraction or early_end_fraction)
        self._prepared_indices = range(0)
        self._block_index, self._block = 0, blocks.get_block(0)
        source = blocks.source
        source = source.source if isinstance(source, AlwaysConnectedSource) else source
        self._table = source if isinstance(source, TableSource) else None
        self._unrated_blocks = unrated_blocks
        self._has_adjacent_rows = self._table is not None or unrated_blocks is not None
        # By link, the last result of `_join_rated_rows`, and the range of time in which it holds.
        self._rated_passes: dict[tuple[int, int], tuple[int, int, Contact | None]] = {}
        self._joined_passes = (
            _index_joined_passes(self._table.contacts, self.node_table) if self._table else {}
        )
        # Fillers extend a table's passes and have no end, so those passes are indexed by block.
        self._has_filled_table = self._table is not None and blocks.source is not self._table
        self._filled_passes: dict[int, PassesByLink] = {}
        self._components: tuple[int, int, list[list[int]]] = (
            0,
            0,
            [],
        )  # with the range they hold in
        self._chains = self._find_chains()
        self.initial_hop_diameter = graph.compute_hop_diameter(
            self._select_crosslinks(0), self._router_count
        )
        self.hop_diameter = self._find_hop_diameter()

    def get_defining_contacts(self) -> Rows:
        """Return all rows of a plan file, or else the first block, which depends on every orbit."""
        return self._table.contacts if self._table else self.blocks.get_contacts(0)

    def copy_for_job(self) -> "ContactPlan":
        """Return a copy whose lookups at other times evict none of this plan's blocks."""
        plan = copy.copy(self)
        plan.blocks, plan._filled_passes = self.blocks.copy_blocks(), {}
        if self._unrated_blocks:
            plan._unrated_blocks, plan._rated_passes = self._unrated_blocks.copy_blocks(), {}
        return plan

    def get_end_us(self) -> int | None:
        """Return the end of a plan file's last contact, or None if the plan has no end."""
        source = self.blocks.source
        if not isinstance(source, TableSource):
            return None
        rows = source.contacts
        return int(rows["end_us"][~self._is_permanent(rows["source"], rows["destination"])].max())

    def _is_permanent(self, source: Any, destination: Any) -> Any:
        """Return whether a link is terrestrial or on board. It takes node numbers, or arrays."""
        node_table = self.node_table
        is_relay_link = node_table.is_relay(source) | node_table.is_relay(destination)
        return node_table.is_terrestrial(source, destination) | (is_relay_link & self.is_onboard)

    def get_coverage_end_us(self) -> int | None:
        """Return the end of a plan file's last pass, or None if the plan has no end."""
        source = self.blocks.source
        if not isinstance(source, TableSource):
            return None
        return int(select_passes(source.contacts, self.node_table, self.is_onboard)["end_us"].max())

    def prepare_until(self, until_us: int, now_us: int = 0) -> None:
        """Compute the plan through `until_us`, so that other processes find it in the cache.

        The blocks well before `now_us` are skipped, or leave the cache.
        """
        first_index = max(now_us // BLOCK_US - PAST_BLOCK_COUNT, 0)
        prepared, stores = self._prepared_indices, [self.blocks]
        if self._unrated_blocks and self._has_contact_faults:
            stores.append(self._unrated_blocks)
        stop_index = max(until_us // BLOCK_US + 1, prepared.stop)
        for blocks in stores:
            for index in range(prepared.start, min(first_index, prepared.stop)):
                blocks.evict_block(index)
            for index in range(max(prepared.stop, first_index), stop_index):
                blocks.get_block(index)
        self._prepared_indices = range(max(first_index, prepared.start), stop_index)

    def get_contact(self, source_node: int, destination_node: int, time_us: int) -> Contact | None:
        """Return the contact that is planned to be open at `time_us`."""
        is_current = time_us // BLOCK_US == self._block_index
        block = self._block if is_current else self._get_block(time_us)
        for contact in block.list_link_contacts(source_node, destination_node):
            if contact.start_us <= time_us < contact.end_us:
                return contact
        return None

    def find_adjacent_contact(self, source: int, destination: int, end_us: int) -> Contact | None:
        """Return the link's row that starts exactly at `end_us`, where its rate changes."""
        if not self._has_adjacent_rows:
            return None
        rows = self.blocks.get_block(end_us // BLOCK_US).list_link_contacts(source, destination)
        index = bisect.bisect_left(rows, end_us, key=lambda row: row.start_us)
        return rows[index] if index < len(rows) and rows[index].start_us == end_us else None

    def find_continuation(self, source: int, destination: int, time_us: int) -> Contact | None:
        """Return the row in which a transfer continues at `time_us`, a result of `find_close_us`."""
        if time_us % BLOCK_US or not self._has_contact_faults:
            return self.find_adjacent_contact(source, destination, time_us)
        rows = self.blocks.get_block(time_us // BLOCK_US).list_link_contacts(source, destination)
        return next((row for row in rows if row.start_us <= time_us < row.end_us), None)

    def extend_link(self, row: Contact) -> Contact:
        """Return `row` with its next row, at the lower rate, if the link has one."""
        following = self.find_adjacent_contact(row.source, row.destination, row.end_us)
        if following is None:
            return row
        return replace(row, end_us=following.end_us, kbit_s=min(row.kbit_s, following.kbit_s))

    def get_pass(
        self, source: int, destination: int, time_us: int, byte_count: int
    ) -> Contact | None:
        """Return the ground contact that is open at `time_us`, as `extend_to_pass` extends it."""
        row = self.get_contact(source, destination, time_us)
        if row is None or not self._has_adjacent_rows:
            return row
        return self.extend_to_pass(row, time_us, byte_count)

    def extend_to_pass(self, row: Contact, time_us: int, byte_count: int) -> Contact:
        """Return the ground contact `row`, which is open at `time_us`, joined with adjacent rows.

        `kbit_s` is the mean from `time_us` until `byte_count` bytes have crossed or the pass ends.
        """
        joined = self._has_adjacent_rows and self.find_joined_pass(
            row.source, row.destination, time_us
        )
        if not joined:
            return row
        kbit_s = self._compute_mean_kbit_s(row, time_us, byte_count)
        return Contact(
            row.source, row.destination, joined.start_us, joined.end_us, kbit_s, row.delay_us
        )

    def find_joined_pass(self, source: int, destination: int, time_us: int) -> Contact | None:
        """Return the ground link's pass at `time_us`, if it has several rows."""
        if self._unrated_blocks:
            start_us, end_us, joined = self._rated_passes.get((source, destination), (0, 0, None))
            is_known = start_us <= time_us < end_us
            return joined if is_known else self._join_rated_rows(source, destination, time_us)
        by_link = (
            self._get_filled_passes(time_us) if self._has_filled_table else self._joined_passes
        )
        if passes := by_link.get((source, destination)):
            index = bisect.bisect_right(passes, time_us, key=lambda item: item.end_us)
            if index < len(passes) and passes[index].start_us <= time_us:
                return passes[index]
        return None

    def _join_rated_rows(self, source: int, destination: int, time_us: int) -> Contact | None:
        """A very long pass is followed only for `LOOKAROUND_S` beyond the block of `time_us`."""
        if (row := _find_row(self.blocks, source, destination, time_us)) is None:
            return None
        block_us, margin_us = time_us // BLOCK_US * BLOCK_US, LOOKAROUND_S * SECOND_US
        first = last = row
        while first.start_us > max(block_us - margin_us, 0):
            previous = _find_row(self.blocks, source, destination, first.start_us - 1)
            if previous is None or previous.end_us != first.start_us:
                break
            first = previous
        while last.end_us < block_us + BLOCK_US + margin_us and (
            following := self.find_adjacent_contact(source, destination, last.end_us)
        ):
            last = following
        joined = None if first is last else replace(first, end_us=last.end_us)
        range_us = (max(first.start_us, block_us), min(last.end_us, block_us + BLOCK_US))
        self._rated_passes[source, destination] = (*range_us, joined)
        return joined

    def _get_filled_passes(self, time_us: int) -> PassesByLink:
        index = time_us // BLOCK_US
        if index in self._filled_passes:
            return self._filled_passes[index]
        rows = self.blocks.source.compute_ground_contacts(index * BLOCK_US, (index + 1) * BLOCK_US)
        return retain_entry(self._filled_passes, index, _index_joined_passes(rows, self.node_table))

    def _compute_mean_kbit_s(self, row: Contact, time_us: int, byte_count: int) -> float:
        millibits = byte_count * 8000  # 1 kbit/s is 1 millibit per microsecond
        capacity_millibits = row.kbit_s * (row.end_us - time_us)
        if millibits <= capacity_millibits:
            return row.kbit_s
        while following := self.find_adjacent_contact(row.source, row.destination, row.end_us):
            row = following
            remaining_us = (millibits - capacity_millibits) / row.kbit_s
            if remaining_us <= row.end_us - row.start_us:
                return millibits / (row.start_us - time_us + remaining_us)
            capacity_millibits += row.kbit_s * (row.end_us - row.start_us)
        return capacity_millibits / (row.end_us - time_us)

    def _is_pass_start(self, row: Contact) -> bool:
        joined = self.find_joined_pass(row.source, row.destination, row.start_us)
        return joined is None or joined.start_us == row.start_us

    def list_relay_contacts(self, relay: int, time_us: int) -> list[Contact]:
        """Return the relay's uplinks that are open at `time_us`, in order of satellite."""
        contacts = self._get_block(time_us).list_contacts(self.node_table.relays[relay])
        return [contact for contact in contacts if contact.start_us <= time_us < contact.end_us]

    def list_relay_passes(self, relay: int, time_us: int, byte_count: int) -> list[Contact]:
        """Return `list_relay_contacts`, as `extend_to_pass` extends them."""
        rows = self.list_relay_contacts(relay, time_us)
        if not self._has_adjacent_rows:
            return rows
        return [self.extend_to_pass(row, time_us, byte_count) for row in rows]

    def find_next_rise_us(self, relay: int, time_us: int) -> int:
        """Return the start of the next pass or, if none is near, a time at which to ask again."""
        node = self.node_table.get_relay_node(relay)
        end_index = (time_us + RISE_SEARCH_US) // BLOCK_US + 1
        for index in range(time_us // BLOCK_US, end_index):
            contacts = self.blocks.get_block(index).list_contacts(node)
            later_rows = [contact for contact in contacts if contact.start_us > time_us]
            for row in sorted(later_rows, key=attrgetter("start_us")):
                if self._is_pass_start(row):
                    return row.start_us
        return end_index * BLOCK_US

    def find_next_downlink_us(self, uplink: Contact, time_us: int) -> int:
        """Return when the reverse of `uplink` next opens or, if not soon, when to ask again."""
        contacts = self._get_block(time_us).list_link_contacts(uplink.destination, uplink.source)
        starts_us = (contact.start_us for contact in contacts if contact.start_us > time_us)
        return min(starts_us, default=(time_us // BLOCK_US + 1) * BLOCK_US)

    def list_neighbors(self, satellite: int, time_us: int) -> list[int]:
        """Return the core nodes to which `satellite` has an open crosslink, in ascending order."""
        neighbors, core_nodes = [], self.node_table.core_nodes
        for contact in self._get_block(time_us).list_contacts(satellite):
            if contact.destination >= core_nodes.stop:
                break
            if contact.start_us <= time_us < contact.end_us and contact.destination in core_nodes:
                neighbors.append(contact.destination)
        return neighbors

    def list_region_passes(self, start_us: int, end_us: int) -> list[RegionPass]:
        """Return the passes that overlap the range, in order of start."""
        first_index = max(0, start_us) // BLOCK_US
        passes = []
        for index in range(first_index, (end_us - 1) // BLOCK_US + 1):
            earliest_us = 0 if index == first_index else index * BLOCK_US
            passes += self.blocks.get_block(index).list_region_passes(earliest_us, start_us, end_us)
        return passes

    def is_coverage_continuous(self, start_us: int, end_us: int) -> bool:
        """Return whether some region has a satellite in view at every time in the range."""
        for region_pass in self.list_region_passes(start_us, end_us):
            if region_pass.start_us > start_us:
                return False
            start_us = max(start_us, region_pass.end_us)
        return start_us >= end_us

    def list_ground_contacts(self, start_us: int, end_us: int, nodes: Sequence[int] = ()) -> Rows:
        """Return the uplinks and downlinks that overlap the range: those of `nodes`, or else all."""
        batches = []
        for index in range(start_us // BLOCK_US, (end_us - 1) // BLOCK_US + 1):
            if len(nodes) == 1 and self.blocks.is_shared():  # Every relay of a job can ask that.
                rows = select_relay_links(
                    self.blocks.get_block(index).contacts, self.node_table, nodes[0]
                )
            else:
                rows = self.blocks.get_ground_contacts(index)
            if nodes:  # Of a ground link's two nodes, the relay has the higher number.
                relay_nodes = np.maximum(rows["source"], rows["destination"])
                rows = select_rows(rows, np.isin(relay_nodes, nodes))
            batches.append(select_overlapping(rows, start_us, end_us))
        contacts = concatenate_contacts(batches)
        return merge_overlapping(contacts) if len(contacts) else contacts

    def find_components(self, time_us: int) -> list[list[int]]:
        """Return the sets of satellites that crosslinks connect at `time_us`, largest first."""
        start_us, end_us, components = self._components
        if not start_us <= time_us < end_us:
            components = graph.find_components(self._select_crosslinks(time_us), self._router_count)
            if self.core_schedule:  # Its aggregator asks at each message.
                rows = self.blocks.get_block(time_us // BLOCK_US).crosslinks
                changes_us = np.append(rows["start_us"], rows["end_us"])
                end_us = changes_us[changes_us > time_us].min(
                    initial=round_up(time_us + 1, BLOCK_US)
                )
                self._components = (time_us, int(end_us), components)
        return components

    def find_component(self, satellite: int, time_us: int) -> set[int]:
        return next(set(nodes) for nodes in self.find_components(time_us) if satellite in nodes)

    def list_core_hosts(self, time_us: int) -> list[int]:
        """Return the satellites that should hold a split core. Any other core has no preference."""
        return self.core_schedule.list_hosts(time_us) if self.core_schedule else []

    def is_connected(self, time_us: int) -> bool:
        return len(self.find_components(time_us)) == 1

    def is_in_chain_with_two(self, satellite: int, others: Collection[int]) -> bool:
        """Return whether `satellite` and two of `others` share a chain (`graph.find_chains`)."""
        return any(
            satellite in chain and len(chain.intersection(others)) >= 2 for chain in self._chains
        )

    def get_real_end_us(self, row: Contact, time_us: int = 0) -> int:
        """Return when `row`, of the block at `time_us`, really closes: its start if it never opens.

        The rows of `links.rate_factory` share the fault of the contact that they divide.
        """
        if not self._has_contact_faults:
            return row.end_us
        contact = self.find_undivided_contact(row, time_us)
        if (end_us := self._draw_end_us(contact)) == contact.end_us:
            return row.end_us
        return min(max(end_us, row.start_us), row.end_us)

    def find_undivided_contact(self, row: Contact, time_us: int) -> Contact:
        """Return the contact of which `links.rate_factory` has made `row`, or else `row`."""
        if self._unrated_blocks is None:
            return row
        time_us = max(time_us, row.start_us)
        return _find_row(self._unrated_blocks, row.source, row.destination, time_us) or row

    def _draw_end_us(self, contact: Contact) -> int:
        source, destination, start_us = contact.source, contact.destination, contact.start_us
        failure_draw, early_draw, time_draw = _draw_contact_faults(
            self._failure_key, min(source, destination), max(source, destination), start_us
        )
        has_failed = failure_draw / DRAW_LIMIT < self._failure_fraction
        if not has_failed and early_draw / DRAW_LIMIT >= self._early_end_fraction:
            return contact.end_us
        if self._is_permanent(source, destination):
            return contact.end_us  # It is not a scheduled contact.
        open_us = int(time_draw / DRAW_LIMIT * (contact.end_us - start_us))
        return start_us if has_failed else start_us + open_us

    def find_close_us(self, row: Contact, time_us: int) -> int:
        """Return until when `row`, of the block at `time_us`, is really open.

        Each block has its own row of a long contact, whose fault is drawn again.
        """
        if not self._has_contact_faults:
            return row.end_us
        return min(self.get_real_end_us(row, time_us), round_up(time_us + 1, BLOCK_US))

    def iterate_contacts(self, until_us: int, *, real: bool = False) -> Iterator[Rows]:
        """Yield, in batches of `CONTACT_DTYPE` rows, each contact that starts by `until_us`.

        With `real`, failed contacts are left out and the others have their real ends.
        """
        unfinished = np.empty(0, CONTACT_DTYPE)
        for index in range(until_us // BLOCK_US + 1):
            contacts, unfinished = self.split_block(index, unfinished, until_us, real=real)
            yield contacts
        yield unfinished

    def split_block(
        self, index: int, unfinished: Rows, until_us: int, *, real: bool
    ) -> tuple[Rows, Rows]:
        """Join block `index` to the `unfinished` contacts. Return those that end in it, and the rest."""
        start_us, end_us = index * BLOCK_US, (index + 1) * BLOCK_US
        contacts = self.blocks.get_contacts(index)
        contacts = select_rows(contacts, contacts["start_us"] <= until_us)
        has_faults = real and self._has_contact_faults
        if has_faults:
            contacts["end_us"] = [
                self.get_real_end_us(Contact(*fields), start_us) for fields in contacts.tolist()
            ]
        # The part of a contact before this block was described by the preceding blocks.
        contacts["start_us"] = contacts["start_us"].clip(min=start_us)
        contacts = select_rows(contacts, contacts["start_us"] < contacts["end_us"])
        if has_faults:  # Only this block's draws decide which contacts continue in it.
            first = select_rows(contacts, contacts["start_us"] == start_us)
            keys = [compute_pair_keys(x["source"], x["destination"]) for x in (unfinished, first)]
            unfinished = unfinished.copy()
            unfinished["end_us"] = start_us + np.isin(keys[0], keys[1])
        contacts = merge_overlapping(concatenate_contacts([unfinished, contacts]))
        is_unfinished = contacts["end_us"] > end_us
        return select_rows(contacts, ~is_unfinished), select_rows(contacts, is_unfinished)

    def write_contacts_csv(self, path: Path, until_us: int) -> None:
        """Write the contacts that really opened by `until_us`."""
        write_plan(path, "csv", self.iterate_contacts(until_us, real=True), self.node_table)

    def export_contacts(self, path: Path, format_name: str, until_us: int) -> None:
        """Write the planned contacts that start by `until_us` as `csv`, `ion` or `hdtn`."""
        write_plan(path, format_name, self.iterate_contacts(until_us), self.node_table)

    def _get_block(self, time_us: int) -> Block:
        index = time_us // BLOCK_US
        if index != self._block_index:
            if index > self._block_index:
                self._block.release_contacts()
            self._block_index, self._block = index, self.blocks.get_block(index)
        return self._block

    def find_slowest_median_kbit_s(self) -> float:
        """Return the lowest median rate that a plan file's crosslinks keep for a pass window.

        Times with too few links for a connected constellation do not count. The default is infinity.
        """
        if self._table is None:
            return math.inf
        window_us = self.pass_window_us

        def compute_median_kbit_s(rows: Rows, time_us: int) -> float:
            rates = select_overlapping(rows, time_us, time_us + 1)["kbit_s"]
            is_connectable = len(rates) >= len(self.node_table.packet_routers)
            return float(np.median(rates)) if is_connectable else math.inf

        return min(
            (
                max(
                    compute_median_kbit_s(rows, time_us + part * window_us // 2)
                    for part in range(3)
                )
                for time_us, rows in self._sample_crosslinks(self._table.contacts)
            ),
            default=math.inf,
        )

    def _sample_crosslinks(self, contacts: Rows) -> Iterator[tuple[int, Rows]]:
        """Yield times at which the crosslinks change, each with at least those of the next W.

        They include the last change in each W, so no state that lasts W is missed in a long plan.
        """
        rows, window_us = select_packet_links(contacts, self.node_table), self.pass_window_us
        changes_us = np.union1d(rows["start_us"], rows["end_us"])
        is_sampled = np.diff(changes_us // window_us, append=-1) != 0
        is_sampled[:: len(changes_us) // DIAMETER_SAMPLE_COUNT + 1] = True
        times_us = changes_us[is_sampled].tolist()
        for first in range(0, len(times_us), DIAMETER_SAMPLE_COUNT):
            batch_us = times_us[first : first + DIAMETER_SAMPLE_COUNT]
            near = select_overlapping(rows, batch_us[0], batch_us[-1] + window_us + 1)
            yield from ((time_us, near) for time_us in batch_us)

    def has_crosslinks(self, links: Links) -> bool:
        """Return whether the plan can have a link between two satellites."""
        if self._table is None:
            return links.crosslink_topology != "none"
        rows, is_satellite = self._table.contacts, self.node_table.is_satellite
        return bool((is_satellite(rows["source"]) & is_satellite(rows["destination"])).any())

    def find_slowest_carrier_kbit_s(self, links: Links) -> float:
        """Return the lowest rate on which a carrier forwards bundles."""
        node_table, kbit_s = self.node_table, links.terrestrial_kbit_s
        batches = [self._table.contacts] if self._table else []
        if self._table is None:
            if links.crosslink_topology != "none":
                kbit_s = min(kbit_s, links.crosslink_kbit_s)
            if node_table.stations:
                kbit_s = min(kbit_s, links.station_downlink_kbit_s)
            if self.core_schedule and node_table.stations:  # Bundles also go up from them.
                kbit_s = min(kbit_s, links.station_uplink_kbit_s)
        if self._unrated_blocks:
            batches = [self.blocks.get_block(i).contacts for i in range(MIN_WINDOW_BLOCK_COUNT)]
        for rows in batches:
            is_upward = node_table.is_forwarder(rows["source"])
            is_upward &= node_table.is_router(rows["destination"])
            kbit_s = float(rows["kbit_s"][is_upward].min(initial=kbit_s))
        return kbit_s

    def _find_hop_diameter(self) -> int:
        """Return the initial hop diameter, unless a plan file has a much larger one later."""
        diameter = self.initial_hop_diameter
        if self._table is None:
            return diameter
        count = self._router_count
        later_diameter = max(
            (
                graph.compute_hop_diameter(select_overlapping(rows, time_us, time_us + 1), count)
                for time_us, rows in self._sample_crosslinks(self._table.contacts)
            ),
            default=0,
        )
        return later_diameter if later_diameter > DIAMETER_TOLERANCE * diameter else diameter

    def _find_chains(self) -> set[frozenset[int]]:
        """Return the chains of the first block, in which a low orbit passes every latitude.

        A plan with partitions has none, because satellites that are spread out would be separated.
        """
        times_us = list(range(0, BLOCK_US, BLOCK_US // CHAIN_SAMPLE_COUNT))
        if self._table:  # Its crosslinks may open after time 0.
            times_us = list(itertools.dropwhile(lambda t: not self.is_connected(t), times_us))
        chains = {
            chain
            for time_us in times_us
            for chain in graph.find_chains(self._select_crosslinks(time_us), self._router_count)
        }
        return chains if chains and all(map(self.is_connected, times_us)) else set()

    def _select_crosslinks(self, time_us: int) -> Rows:
        """`time_us` may be far ahead, so its block does not become the current one."""
        crosslinks = self.blocks.get_block(time_us // BLOCK_US).crosslinks
        return select_overlapping(crosslinks, time_us, time_us + 1)


def _find_row(blocks: BlockStore, source: int, destination: int, time_us: int) -> Contact | None:
    rows = blocks.get_block(time_us // BLOCK_US).list_link_contacts(source, destination)
    index = bisect.bisect_right(rows, time_us, key=attrgetter("end_us"))
    return rows[index] if index < len(rows) and rows[index].start_us <= time_us else None


@functools.lru_cache(maxsize=4096)
def _draw_contact_faults(key: bytes, lower: int, higher: int, start_us: int) -> tuple[int, ...]:
    """Return three uniform values below `DRAW_LIMIT`, which both directions of a contact share."""
    digest = hashlib.blake2b(_CONTACT_KEY.pack(lower, higher, start_us), digest_size=12, key=key)
    return _DRAWS.unpack(digest.digest())


def _index_joined_passes(contacts: Rows, node_table: NodeTable) -> PassesByLink:
    """Return the ground passes of several rows by source and destination, in order of start."""
    rows = select_ground_contacts(contacts, node_table)
    is_joined = mark_adjacent(rows)
    is_member = np.zeros(len(rows), dtype=bool)
    is_member[1:] = is_joined
    is_member[:-1] |= is_joined
    passes: PassesByLink = {}
    for fields in join_adjacent(select_rows(rows, is_member)).tolist():
        passes.setdefault(fields[:2], []).append(Contact(*fields))
    return passes


def build_contact_plan(
    scenario: Scenario, relays: Relays, cache_directory: Path | None = None
) -> ContactPlan:
    """Build the scenario's plan. Jobs that share `cache_directory` share computed blocks."""
    links, stations = scenario.links, load_stations(scenario)
    is_table = scenario.constellation.kind == "contact_plan"
    source: ContactSource = (load_table_source if is_table else OrbitSource)(
        scenario, relays, stations
    )
    blocks, unrated_blocks = BlockStore(source, relays.region_index, cache_directory), None
    if links.rate_factory and isinstance(source, OrbitSource):
        source, unrated_blocks = RatedSource(source, scenario, relays, stations), blocks
        blocks = BlockStore(source, relays.region_index, cache_directory)
    is_onboard = scenario.fleet.is_onboard()
    durations_us = _list_pass_durations(blocks, is_onboard)
    if len(durations_us) == 0 and not links.always_connected:
        raise InfeasibleError(_explain_missing_passes(scenario, relays))
    window_us = round(np.median(durations_us)) if len(durations_us) else FALLBACK_PASS_WINDOW_US
    window_us = min(window_us, MAX_PASS_WINDOW_US)
    if links.always_connected:
        joins_rows = not isinstance(source, OrbitSource)
        filled_source = AlwaysConnectedSource(source, relays, window_us, joins_rows)
        blocks = BlockStore(filled_source, relays.region_index, cache_directory)
    return ContactPlan(
        blocks,
        window_us,
        scenario.seed,
        links.contact_failure_fraction,
        links.contact_early_end_fraction,
        durations_us if len(durations_us) else [window_us],
        is_onboard,
        not source.node_table.has_ground_core and is_split(blocks, window_us),
        unrated_blocks,
    )


def _list_pass_durations(blocks: BlockStore, is_onboard: bool) -> IntArray:
    """Return the durations of a table's passes, or of the uplinks in the first hours of orbits."""
    source = blocks.source
    if isinstance(source, TableSource):
        uplinks = select_passes(source.contacts, source.node_table, is_onboard)
        batches = [join_adjacent(uplinks)]
    else:
        blocks.prepare_blocks(range(MIN_WINDOW_BLOCK_COUNT))
        batches, region_pass_count = [], 0
        for index in range(MAX_WINDOW_BLOCK_COUNT):
            block = blocks.get_block(index)
            start_us, end_us = index * BLOCK_US, (index + 1) * BLOCK_US
            uplinks = select_passes(block.contacts, source.node_table, is_onboard)
            if isinstance(source, RatedSource):  # A block lacks its passes' rows of other hours.
                compute = source.compute_contacts if is_onboard else source.compute_ground_contacts
                uplinks = select_passes(compute(start_us, end_us), source.node_table, is_onboard)
                uplinks = select_overlapping(join_adjacent(uplinks), start_us, end_us)
            batches.append(select_rows(uplinks, uplinks["start_us"] >= start_us))
            region_pass_count += len(batches[-1] if is_onboard else block.region_pass_rows)
            is_last = index + 1 >= MIN_WINDOW_BLOCK_COUNT
            if region_pass_count >= (1 if is_last else SUFFICIENT_REGION_PASS_COUNT):
                break
    uplinks = concatenate_contacts(batches)
    # A pass that is under way at time 0 has lost its beginning.
    is_whole = uplinks["start_us"] > 0
    if 2 * is_whole.sum() > len(uplinks):
        uplinks = select_rows(uplinks, is_whole)
    durations_us: IntArray = uplinks["end_us"] - uplinks["start_us"]
    return durations_us


def _explain_missing_passes(scenario: Scenario, relays: Relays) -> str:
    settings = scenario.constellation
    if scenario.fleet.is_onboard():
        return (
            'fleet.relay_site = "satellite" takes the pass window from the stations, but the plan\'s '
            f"first {MAX_WINDOW_BLOCK_COUNT} hours have no contact from a satellite to a station"
        )
    if settings.kind == "contact_plan":
        return (
            f"{settings.path}: no relay ever sees a satellite: no contact leads from a relay to a "
            "satellite. In a plan with numbered nodes, constellation.relay_nodes lists the relays; "
            f"without it they follow constellation.satellite_count = {settings.satellite_count}"
        )
    orbit_keys = (
        f"path = {settings.path!r}"
        if settings.kind == "tle"
        else f"inclination_deg = {settings.inclination_deg:g}, "
        f"altitude_km = {settings.altitude_km:g}"
    )
    if settings.shells:
        orbit_keys = f"{len(settings.shells)} constellation.shells"
    if scenario.links.rate_factory:
        orbit_keys += ", a rate above 0 from links.rate_factory"
    return (
        f"no relay ever sees a satellite: the first {MAX_WINDOW_BLOCK_COUNT} hours have no pass of "
        f"at least constellation.min_pass_s = {settings.min_pass_s:g} above min_elevation_deg = "
        f"{settings.min_elevation_deg:g}, with {orbit_keys} and relays at latitudes "
        f"{relays.latitude_deg.min():.1f} to {relays.latitude_deg.max():.1f}"
    )
