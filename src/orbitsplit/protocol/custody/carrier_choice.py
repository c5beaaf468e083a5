"""Which pass a relay uploads in.

P4 bounds an upload's arrival by that of the best pass with room for every relay of the region. The
relay takes the first pass that meets this deadline. Always waiting for the best one would leave the
other uplinks idle, and the first satellite in view may see no station for hours.
"""

from collections.abc import Mapping
from typing import NamedTuple

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol.access.gateway_selection import rank_by_hash
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.timing import compute_receipt_us
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

MIN_PART_PASS_FRACTION = 0.125  # of W, for a part of an upload that no pass can carry whole


class Option(NamedTuple):
    uplink: Contact
    start_us: int
    arrival_us: int  # on an idle uplink
    loaded_arrival_us: int  # behind the uploads of the whole region


class Choice(NamedTuple):
    uplink: Contact | None  # None: no pass that is open now meets the deadline
    deadline_us: int
    retry_us: int  # when to choose again


def choose_carrier(
    context: NodeContext, byte_count: int, deadline_us: int, avoided_until_us: Mapping[int, int]
) -> Choice:
    """Keep `deadline_us` if any pass can still meet it. `avoided_until_us` is by satellite."""
    now_us, window_us = context.now_us, context.timing.pass_window_us
    options = _list_options(context, byte_count, avoided_until_us)
    if not options:
        step_us = context.environment.get_routes().step_us
        return Choice(None, 0, round_up(now_us + window_us, step_us))
    earliest_us = min(item.arrival_us for item in options)
    if deadline_us < earliest_us:
        loaded_us = min(item.loaded_arrival_us for item in options)
        deadline_us = (earliest_us if loaded_us == NEVER_US else loaded_us) + window_us // 4
    options = [item for item in options if item.arrival_us <= deadline_us]
    open_options = [item for item in options if item.start_us == now_us]
    later = [item for item in options if item.start_us > now_us]
    if not open_options:
        return Choice(None, deadline_us, min(item.start_us for item in later))
    soon_us = min(item.arrival_us for item in open_options) + window_us // 4
    best = max(
        open_options,
        key=lambda item: (
            item.loaded_arrival_us <= deadline_us,
            item.arrival_us <= soon_us,
            rank_by_hash(context.node, item.uplink.destination),
        ),
    )
    retry_us = best.uplink.end_us
    if best.loaded_arrival_us > deadline_us:  # A full queue must not cost the pass that has room.
        starts_us = (item.start_us for item in later if item.loaded_arrival_us <= deadline_us)
        retry_us = min([retry_us, *starts_us])
    return Choice(best.uplink, deadline_us, retry_us)


def _list_options(
    context: NodeContext, byte_count: int, avoided_until_us: Mapping[int, int]
) -> list[Option]:
    """Return the usable passes that start before the best loaded arrival."""
    environment, now_us, timing = context.environment, context.now_us, context.timing
    routes, links = environment.get_routes(), environment.scenario.links
    regions = environment.relays.region_index
    region = regions[environment.node_table.get_relay_index(context.node)]
    region_byte_count = byte_count * int((regions == region).sum())
    shared_us = compute_transmission_us(region_byte_count, links.satellite_uplink_kbit_s)
    receipt_us = compute_receipt_us(environment.scenario, timing) + timing.link_timeout_us
    options, end_us = [], NEVER_US
    for uplink in routes.iterate_passes(context.node, now_us, byte_count):
        if uplink.start_us >= end_us:
            break
        satellite, last_us = uplink.destination, uplink.end_us - receipt_us
        start_us = max(uplink.start_us, avoided_until_us.get(satellite, 0))
        if start_us >= last_us:
            continue
        start_us = round_up(start_us, routes.step_us) if start_us > now_us else now_us
        kbit_s = min(uplink.kbit_s, links.satellite_uplink_kbit_s)
        upload_us = compute_transmission_us(byte_count, kbit_s)
        part_us = min(upload_us, int(MIN_PART_PASS_FRACTION * timing.pass_window_us))
        if start_us + part_us > last_us:
            continue
        arrival_us = routes.get_arrival_us(satellite, min(start_us + upload_us, last_us))
        if arrival_us == NEVER_US:
            continue
        loaded_us = start_us + max(upload_us, shared_us)
        if loaded_us <= last_us:
            loaded_us = routes.get_arrival_us(satellite, loaded_us)
        elif max(upload_us, shared_us) + receipt_us > timing.pass_window_us // 2:
            # Few passes have room for all, so the next ones are needed too.
            loaded_us = routes.get_arrival_us(satellite, last_us) + max(upload_us, shared_us)
        else:
            loaded_us = NEVER_US
        options.append(Option(uplink, start_us, arrival_us, min(loaded_us, NEVER_US)))
        end_us = min(end_us, loaded_us)
    return options
