"""Reads a contact plan file of any format into validated rows."""

import bisect
import dataclasses
import datetime
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from orbitsplit.contacts.ion import parse_ion
from orbitsplit.contacts.parsers import parse_decimal_plan, parse_hdtn
from orbitsplit.contacts.rows import (
    CONTACT_DTYPE,
    Rows,
    compute_pair_keys,
    create_rows,
    find_union_starts,
    merge_overlapping,
    order_contacts,
    select_rows,
)
from orbitsplit.errors import InputError
from orbitsplit.fleet.geodesy import FloatArray, IntArray
from orbitsplit.orbits.text_files import read_text
from orbitsplit.scenario.sections.world import MAX_RELAY_COUNT, MAX_SATELLITE_COUNT
from orbitsplit.tables.names import parse_node_name
from orbitsplit.tables.reader import read_table
from orbitsplit.units import SECOND_US

MAX_CONTACT_COUNT = 50_000_000
MAX_NODE_COUNT = MAX_SATELLITE_COUNT + MAX_RELAY_COUNT
MAX_FILE_BYTE_COUNT = 2**30
MAX_TIME_S = 4e9
MAX_DELAY_S = 1e6
MIN_KBIT_S = 0.001

_TIERS = ("satellite", "station", "server", "relay")


class PlanNode(NamedTuple):
    """A node as the file names it. `tier` is one of `_TIERS`, or "" for a bare number."""

    tier: str
    number: int


@dataclasses.dataclass(frozen=True)
class PlanFile:
    """`source` and `destination` in `contacts` are indices into `nodes`, which is sorted."""

    nodes: list[PlanNode]
    node_locations: list[str]  # Where the file first mentions each node.
    contacts: Rows


def read_plan(path: Path, format_name: str, start_utc: datetime.datetime) -> PlanFile:
    """Read a plan. `start_utc` is time 0, against which ION's absolute times are taken."""
    if format_name == "csv":
        return _read_csv(path)
    text = read_text(path, MAX_FILE_BYTE_COUNT)
    if format_name == "hdtn":
        entries, location = parse_hdtn(path, text), "contacts[{}]"
    elif format_name == "ion":
        entries, location = parse_ion(path, text, start_utc), "line {}"
    else:
        entries, location = list(parse_decimal_plan(path, text, format_name)), "line {}"
    numbers = sorted({number for entry in entries for number in (entry.source, entry.destination)})
    index_by_number = {number: index for index, number in enumerate(numbers)}
    pairs = [(index_by_number[e.source], index_by_number[e.destination]) for e in entries]
    return _assemble_plan(
        path,
        [PlanNode("", number) for number in numbers],
        np.array(pairs, np.int64).reshape(-1, 2).T,
        np.array([entry[3:] for entry in entries], np.float64).reshape(-1, 4).T,
        lambda row: location.format(entries[row].position),
    )


def _assemble_plan(
    path: Path,
    nodes: list[PlanNode],
    pairs: IntArray,
    values: FloatArray,
    format_location: Callable[[int], str],
) -> PlanFile:
    """Validate the contacts, drop loopbacks and those before time 0, and merge overlaps."""
    start_s, end_s, kbit_s, delay_s = values
    if len(start_s) == 0:
        raise InputError(f"{path}: the file has no contacts; check constellation.format")
    if len(nodes) > MAX_NODE_COUNT:
        raise InputError(f"{path}: the plan has {len(nodes)} nodes; the limit is {MAX_NODE_COUNT}")
    for is_valid, problem in (
        (start_s < end_s, "the start, {0:g} s, is not before the end, {1:g} s"),
        (
            (start_s >= -MAX_TIME_S) & (end_s <= MAX_TIME_S),
            f"the times {{0:g}} and {{1:g}} must be seconds within {MAX_TIME_S:g} of time 0",
        ),
        (kbit_s >= MIN_KBIT_S, f"the rate, {{2:g}} kbit/s, must be at least {MIN_KBIT_S}"),
        (
            (delay_s >= 0) & (delay_s <= MAX_DELAY_S),
            f"the delay, {{3:g}} s, must be between 0 and {MAX_DELAY_S:g}",
        ),
    ):
        if not is_valid.all():
            row = int(is_valid.argmin())
            raise InputError(f"{path}, {format_location(row)}: {problem.format(*values[:, row])}")
    start_us, end_us, delay_us = np.round(np.stack([start_s, end_s, delay_s]) * SECOND_US)
    contacts = create_rows(CONTACT_DTYPE, *pairs, start_us.clip(min=0), end_us, kbit_s, delay_us)
    rows = order_contacts(contacts)
    rows = rows[((pairs[0] != pairs[1]) & (end_us > contacts["start_us"]))[rows]]
    contacts = select_rows(contacts, rows)
    keys = compute_pair_keys(contacts["source"], contacts["destination"])
    is_first = find_union_starts(keys, contacts["start_us"], contacts["end_us"])
    conflicts = np.flatnonzero(~is_first[1:] & (np.diff(contacts["kbit_s"]) != 0))
    if len(conflicts):
        earlier, later = sorted(rows[conflicts[0] : conflicts[0] + 2].tolist())
        raise InputError(
            f"{path}, {format_location(later)}: the contact at {kbit_s[later]:g} kbit/s overlaps "
            f"the same link's contact at {kbit_s[earlier]:g} kbit/s ({format_location(earlier)})"
        )
    first_rows = np.unique(pairs.T, return_index=True)[1] // 2
    locations = [format_location(row) for row in first_rows.tolist()]
    return PlanFile(nodes, locations, merge_overlapping(contacts))


def _read_csv(path: Path) -> PlanFile:
    table = read_table(
        path,
        {"source": str, "destination": str, "start_s": float, "end_s": float, "kbit_s": float},
        {"delay_s": float},
        max_row_count=MAX_CONTACT_COUNT,
    )
    node_by_label: dict[str, PlanNode] = {}
    for column in ("source", "destination"):
        for label in dict.fromkeys(table[column].tolist()):
            for tier in _TIERS:
                if (number := parse_node_name(label, tier)) is not None:
                    node_by_label[label] = PlanNode("" if label[0].isdigit() else tier, number)
            if label not in node_by_label:
                line = table.get_line(int((table[column] == label).argmax()))
                raise InputError(
                    f"{path}, line {line}: {column} = {label[:80]!r} must be satellite-N, "
                    "relay-N, station-N or a node number"
                )
    nodes = sorted(set(node_by_label.values()))
    index_by_label = {label: bisect.bisect_left(nodes, n) for label, n in node_by_label.items()}
    pairs = [
        np.fromiter(map(index_by_label.__getitem__, table[column].tolist()), np.int64)
        for column in ("source", "destination")
    ]
    delay_s = np.nan_to_num(table["delay_s"]) if "delay_s" in table else np.zeros(table.row_count)
    values = np.stack([table["start_s"], table["end_s"], table["kbit_s"], delay_s])
    return _assemble_plan(
        path, nodes, np.stack(pairs), values, lambda row: f"line {table.get_line(row)}"
    )
