"""Whether the crosslinks split a constellation so that a satellite aggregator needs carriers.

A packet waits for its crosslinks, so a short split needs none. A relay is *cut off* from a pass of a
satellite outside the majority's component, until it has a pass of one inside.
"""

from collections.abc import Iterator

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US, BlockStore
from orbitsplit.contacts.graph import label_components
from orbitsplit.contacts.rows import Rows, select_overlapping, select_packet_links, select_uplinks
from orbitsplit.contacts.sources import AlwaysConnectedSource, TableSource
from orbitsplit.fleet.geodesy import IntArray
from orbitsplit.units import NEVER_US, SECOND_US

ORBIT_HORIZON_US = 24 * 3600 * SECOND_US  # one rotation of the Earth
SAMPLES_PER_PASS_WINDOW = 8
MAX_SAMPLE_COUNT = 1500
# If the satellites are connected in all of these, no more are taken. Those of orbits lie in the
# first block, in which a low orbit passes every latitude.
FIRST_SAMPLE_COUNT = 32


def is_split(blocks: BlockStore, pass_window_us: int) -> bool:
    """Return whether some relay is cut off for over W/2, in a plan file or the first day of orbits."""
    source, node_table = blocks.source, blocks.source.node_table
    table = source.source if isinstance(source, AlwaysConnectedSource) else source
    first_end_us, end_us = BLOCK_US, ORBIT_HORIZON_US
    rows = None
    if isinstance(table, TableSource):
        rows = table.contacts
        first_end_us = end_us = int(select_uplinks(rows, node_table)["end_us"].max(initial=1))
    samples = _iterate_samples(blocks, rows, first_end_us, first_end_us // FIRST_SAMPLE_COUNT + 1)
    if not any(labels.any() for _, labels, _ in samples):
        return False
    since_us = np.full(node_table.relay_count, NEVER_US)
    step_us = max(pass_window_us // SAMPLES_PER_PASS_WINDOW, end_us // MAX_SAMPLE_COUNT, 1)
    for time_us, labels, contacts in _iterate_samples(blocks, rows, end_us, step_us):
        uplinks = select_uplinks(contacts, node_table)
        relays = node_table.get_relay_index(uplinks["source"])
        is_served = 2 * np.bincount(labels)[labels[uplinks["destination"]]] > len(labels)
        since_us[relays] = np.minimum(since_us[relays], time_us)
        since_us[relays[is_served]] = NEVER_US
        if time_us - since_us.min() > pass_window_us // 2:
            return True
    return False


def _iterate_samples(
    blocks: BlockStore, rows: Rows | None, end_us: int, step_us: int
) -> Iterator[tuple[int, IntArray, Rows]]:
    """Yield each time, the satellites' components and the open contacts. `rows` is a plan file."""
    node_table = blocks.source.node_table
    for time_us in range(step_us // 2, end_us, step_us):
        contacts = blocks.get_block(time_us // BLOCK_US).contacts if rows is None else rows
        contacts = select_overlapping(contacts, time_us, time_us + 1)
        links = select_packet_links(contacts, node_table)
        yield time_us, label_components(links, node_table.satellite_count), contacts
