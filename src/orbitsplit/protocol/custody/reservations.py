"""The space that a small buffer keeps for the regions that its carrier passes before it can unload.

Without that, the first region on a carrier's way fills it every time, and a later one starves.
"""

import numpy as np

from orbitsplit.protocol.context import Environment, NodeContext
from orbitsplit.protocol.custody.status import StatusReader
from orbitsplit.protocol.messages import UploadRequest

MAX_PASS_COUNT = 16  # bounds the search of each choice of a carrier


def has_small_buffers(environment: Environment) -> bool:
    """Return whether a buffer cannot hold a payload of every relay."""
    byte_count = environment.relays.count * environment.learner.max_update_byte_count
    return environment.scenario.constellation.buffer_bytes < byte_count


def count_reserved_bytes(
    context: NodeContext, reader: StatusReader | None, request: UploadRequest, space_us: int
) -> int:
    """Return the bytes that `request` must leave free. The buffer empties at `space_us`.

    They are for the relays of later regions whose last merge is older than the requester's, up to
    those regions' share. Such a relay may be down, so a requester that has waited for half a turn
    of the whole fleet leaves nothing.
    """
    environment, now_us, header = context.environment, context.now_us, request.header
    regions, byte_count = environment.relays.region_index, environment.learner.max_update_byte_count
    payload_count = environment.scenario.constellation.buffer_bytes // byte_count
    if reader is None:
        return 0
    carry_us = max(space_us - now_us, context.timing.pass_window_us)
    if now_us - request.last_served_us >= carry_us * len(regions) // (2 * payload_count):
        return 0
    own_region = regions[header.relay]
    later_regions = [
        item.region
        for item in environment.plan.list_region_passes(now_us, space_us)
        if item.satellite == context.node and item.start_us > now_us and item.region != own_region
    ]
    relays = np.flatnonzero(np.isin(regions, later_regions)).tolist()
    own_base = reader.get_recorded_base(header.relay)
    older_count = sum(reader.get_recorded_base(relay) < own_base for relay in relays)
    share = -(-payload_count * len(relays) // (len(relays) + int((regions == own_region).sum())))
    return min(older_count, share) * byte_count


def count_region_passes(context: NodeContext) -> int:
    """Return how many passes carry a payload of each relay in this relay's region.

    A carrier with a crosslink can empty its buffer during one pass.
    """
    environment = context.environment
    if environment.plan.has_crosslinks(environment.scenario.links):
        return 1
    buffer_byte_count = environment.scenario.constellation.buffer_bytes
    payload_count = buffer_byte_count // environment.learner.max_update_byte_count
    return min(-(-count_region_relays(environment, context.node) // payload_count), MAX_PASS_COUNT)


def count_region_relays(environment: Environment, relay_node: int) -> int:
    regions = environment.relays.region_index
    return int((regions == regions[environment.node_table.get_relay_index(relay_node)]).sum())
