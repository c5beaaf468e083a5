"""Whether the crosslinks split a constellation so that a satellite aggregator needs carriers.

A packet waits for its crosslinks, so a short split needs none. A relay is *cut off* from a pass of a
satellite outside the majority's component, until it has a pass of one inside.
"""

from collections.abc import Iterator

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US, BlockStore
from orbitsplit.contacts.graph import label_components
from orbitsplit.contacts.rows import (
    Mask,
    Rows,
    select_overlapping,
    select_packet_links,
    select_rows,
    select_uplinks,
)
from orbitsplit.contacts.sources import AlwaysConnectedSource, TableSource
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import NEVER_US, SECOND_US

ORBIT_HORIZON_US = 24 * 3600 * SECOND_US  # one rotation of the Earth
SAMPLES_PER_PASS_WINDOW = 8
MAX_SAMPLE_COUNT = 1500  # of orbits
# If orbits are connected in all of these samples, no more are taken. They lie in the
# first block, in which a low orbit passes every latitude.
FIRST_SAMPLE_COUNT = 32
MAX_TAIL_FRACTION = 1 / 64  # of a plan file, by which its last passes may outlast all crosslinks

Sample = tuple[int, IntArray, Rows]  # a time, the satellites' components and the open contacts


def is_split(blocks: BlockStore, pass_window_us: int) -> bool:
    """Return whether some relay is cut off for over W/2, in a plan file or the first day of orbits."""
    source, node_table = blocks.source, blocks.source.node_table
    table = source.source if isinstance(source, AlwaysConnectedSource) else source
    since_us = np.full(node_table.relay_count, NEVER_US)
    step_us = max(pass_window_us // SAMPLES_PER_PASS_WINDOW, 1)
    if isinstance(table, TableSource):
        times_us = range(step_us // 2, _find_end_us(node_table, table.contacts), step_us)
        samples = _iterate_file_samples(node_table, table.contacts, times_us, since_us)
    else:
        samples = _iterate_orbit_samples(blocks, BLOCK_US, BLOCK_US // FIRST_SAMPLE_COUNT + 1)
        if not any(labels.any() for _, labels, _ in samples):
            return False
        step_us = max(step_us, ORBIT_HORIZON_US // MAX_SAMPLE_COUNT)
        samples = _iterate_orbit_samples(blocks, ORBIT_HORIZON_US, step_us)
    for time_us, labels, contacts in samples:
        uplinks = select_uplinks(contacts, node_table)
        relays = node_table.get_relay_index(uplinks["source"])
        since_us[relays] = np.minimum(since_us[relays], time_us)
        since_us[relays[_mark_served(labels, uplinks)]] = NEVER_US
        if time_us - since_us.min() > pass_window_us // 2:
            return True
    return False


def _find_end_us(node_table: NodeTable, rows: Rows) -> int:
    """Return the end of the last pass, or of the last crosslink if the file ends soon after that."""
    end_us = int(select_uplinks(rows, node_table)["end_us"].max(initial=1))
    crosslink_us = int(select_packet_links(rows, node_table)["end_us"].max(initial=0))
    return crosslink_us if 0 < end_us - crosslink_us < MAX_TAIL_FRACTION * end_us else end_us


def _mark_served(labels: IntArray, uplinks: Rows) -> Mask:
    is_served: Mask = 2 * np.bincount(labels)[labels[uplinks["destination"]]] > len(labels)
    return is_served


def _iterate_orbit_samples(blocks: BlockStore, end_us: int, step_us: int) -> Iterator[Sample]:
    node_table = blocks.source.node_table
    for time_us in range(step_us // 2, end_us, step_us):
        contacts = blocks.get_block(time_us // BLOCK_US).contacts
        contacts = select_overlapping(contacts, time_us, time_us + 1)
        links = select_packet_links(contacts, node_table)
        yield time_us, label_components(links, node_table.satellite_count), contacts


def _iterate_file_samples(
    node_table: NodeTable, rows: Rows, times_us: range, since_us: IntArray
) -> Iterator[Sample]:
    """Bisect `times_us`. Skip a range whose lasting crosslinks serve every pass, while no relay is cut off.

    The caller updates `since_us` between two samples.
    """
    if not times_us:
        return
    rows = select_overlapping(rows, times_us[0], times_us[-1] + 1)
    links = select_packet_links(rows, node_table)
    is_lasting = (links["start_us"] <= times_us[0]) & (times_us[-1] < links["end_us"])
    labels = label_components(select_rows(links, is_lasting), node_table.satellite_count)
    if len(times_us) == 1:
        yield times_us[0], labels, rows
    elif (
        since_us.min() < NEVER_US
        or not _mark_served(labels, select_uplinks(rows, node_table)).all()
    ):
        middle = len(times_us) // 2
        yield from _iterate_file_samples(node_table, rows, times_us[:middle], since_us)
        yield from _iterate_file_samples(node_table, rows, times_us[middle:], since_us)
