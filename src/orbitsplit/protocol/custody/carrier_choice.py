"""Which pass a relay uploads in.

P4 bounds an upload's arrival by that of the best pass with room for every relay of the region. The
relay takes the first pass that meets this deadline. Always waiting for the best one would leave the
other uplinks idle, and the first satellite in view may see no station for hours.
"""

from collections.abc import Mapping
from typing import NamedTuple

from orbitsplit.contacts.carrier_routes import CarrierRoutes
from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol.access.gateway_selection import rank_by_hash
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.reservations import count_region_relays
from orbitsplit.protocol.timing import compute_receipt_us
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

MIN_PART_PASS_FRACTION = 0.125  # of W, for a part of an upload that no pass can carry whole


class Limit(NamedTuple):
    """What a relay has learned of a satellite, for its passes that start before `end_us`."""

    start_us: int  # It takes no upload before this time.
    arrival_us: int  # It delivers none before this time.
    end_us: int


NO_LIMIT = Limit(0, 0, 0)


class Option(NamedTuple):
    uplink: Contact
    start_us: int
    arrival_us: int  # on an idle uplink
    loaded_arrival_us: int  # behind the uploads of the whole region, and the fleet's bundles


class Choice(NamedTuple):
    uplink: Contact | None  # None: no pass that is open now meets the deadline
    deadline_us: int
    retry_us: int  # when to choose again
    # No other pass arrives earlier, so a carrier need not defer until then.
    alternative_us: int = 0


def choose_carrier(
    context: NodeContext,
    byte_count: int,
    deadline_us: int,
    limits: Mapping[int, Limit],
    is_optional: bool = False,
    pass_count: int = 1,
    has_priority: bool = False,
    is_overdue: bool = False,
) -> Choice:
    """Keep `deadline_us` if any pass can still meet it. `limits` is by satellite.

    An upload that `is_optional` is not made if no pass can. A new deadline admits the best
    `pass_count` passes, and allows for the region's uploads unless this one `has_priority`.
    If the round `is_overdue`, it allows for no other upload and has no slack.
    """
    now_us, window_us = context.now_us, context.timing.pass_window_us
    options = _list_options(context, context.get_upward_routes(), byte_count, limits, pass_count)
    if not options and context.silent_stations:  # They may be back by the arrival.
        routes = context.environment.get_routes()
        options = _list_options(context, routes, byte_count, limits, pass_count)
    if not options:
        step_us = context.environment.get_routes().step_us
        return Choice(None, 0, round_up(now_us + window_us, step_us))
    earliest_us = min(item.arrival_us for item in options)
    if deadline_us < earliest_us and is_optional:
        return Choice(None, deadline_us, NEVER_US)
    if deadline_us < earliest_us:
        loaded_us = earliest_us if has_priority else min(item.loaded_arrival_us for item in options)
        # The bound allows W/16 for each of the last two hops, and a late round takes a tick of it.
        slack_us = max(window_us // 8 - context.timing.tick_us, 0)
        if is_overdue:
            loaded_us, slack_us = earliest_us, 0
        deadline_us = (earliest_us if loaded_us == NEVER_US else loaded_us) + slack_us
        deadline_us = max(deadline_us, sorted(item.arrival_us for item in options)[:pass_count][-1])
    all_options, options = options, [item for item in options if item.arrival_us <= deadline_us]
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
    arrivals_us = (item.arrival_us for item in all_options if item is not best)
    return Choice(best.uplink, deadline_us, retry_us, min(arrivals_us, default=NEVER_US))


def _list_options(
    context: NodeContext,
    routes: CarrierRoutes,
    byte_count: int,
    limits: Mapping[int, Limit],
    pass_count: int,
) -> list[Option]:
    """Return the usable passes that start before the best loaded arrival.

    Those before the last of the best `pass_count` arrivals, or of the best two, are included.
    """
    environment, now_us, timing = context.environment, context.now_us, context.timing
    links = environment.scenario.links
    region_byte_count = byte_count * count_region_relays(environment, context.node)
    shared_us = compute_transmission_us(region_byte_count, links.satellite_uplink_kbit_s)
    receipt_us = compute_receipt_us(environment.scenario, timing) + timing.link_timeout_us
    delay_us = timing.link_timeout_us + timing.poll_us  # for the grant, and the poll of the upload
    options: list[Option] = []
    end_us, best_us = NEVER_US, [NEVER_US] * max(pass_count, 2)
    for uplink in routes.iterate_passes(context.node, now_us, byte_count):
        if uplink.start_us >= max(end_us, best_us[-1]):
            break
        satellite, last_us = uplink.destination, uplink.end_us - receipt_us
        limit = limits.get(satellite, NO_LIMIT)
        limit = limit if uplink.start_us < limit.end_us else NO_LIMIT
        start_us = max(uplink.start_us, limit.start_us)
        if start_us >= last_us:
            continue
        start_us = round_up(start_us, routes.step_us) if start_us > now_us else now_us
        kbit_s = min(uplink.kbit_s, links.satellite_uplink_kbit_s)
        upload_us = compute_transmission_us(byte_count, kbit_s)
        part_us = min(upload_us, int(MIN_PART_PASS_FRACTION * timing.pass_window_us))
        if start_us + part_us > last_us:
            continue
        arrival_us = routes.get_arrival_us(satellite, min(start_us + upload_us, last_us) + delay_us)
        arrival_us = max(arrival_us, limit.arrival_us)
        if arrival_us == NEVER_US:
            continue
        loaded_us = start_us + max(upload_us, shared_us)
        if loaded_us <= last_us:
            loaded_us = routes.get_loaded().get_arrival_us(satellite, loaded_us + delay_us)
        elif max(upload_us, shared_us) + receipt_us > timing.pass_window_us // 2:
            # Few passes have room for all, so the next ones are needed too.
            loaded_us = routes.get_loaded().get_arrival_us(satellite, last_us)
            loaded_us += max(upload_us, shared_us)
        else:
            loaded_us = NEVER_US
        loaded_us = min(max(loaded_us, arrival_us), NEVER_US)
        options.append(Option(uplink, start_us, arrival_us, loaded_us))
        end_us = min(end_us, loaded_us)
        best_us = sorted([*best_us, arrival_us])[:-1]
    return options
