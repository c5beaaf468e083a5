"""What the plan implies for each region of a job with carriers: its staleness and its merges."""

import bisect
import heapq
import math
from dataclasses import dataclass, field

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.rows import select_uplinks
from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.protocol.context import Environment
from orbitsplit.protocol.custody.cycles import FORECAST_US, Cycles, list_cycles
from orbitsplit.scenario.sections.network import DEFAULT_MAX_STALENESS

# Later days have other passes, and a lost upload takes a second cycle.
AUTOMATIC_STALENESS_FACTOR = 2


@dataclass
class RegionForecast:
    cycles_us: FloatArray  # on idle links, of its sampled relays and closes
    stalenesses: list[int] = field(default_factory=list)  # of their contributions
    refused_count: int = 0
    merges_per_relay_day: float = 0.0
    first_merge: tuple[int, float] | None = None  # the version, and the contribution's arrival


def estimate_version_period_us(environment: Environment) -> int:
    """Return the shortest mean time between commits."""
    timing, relay_count = environment.timing, environment.relays.count
    count = environment.scenario.round.get_contribution_count(relay_count)
    if environment.scenario.round.has_timer():
        return timing.round_us
    count = count or 1  # The user's rule may commit each contribution.
    return min(max(timing.training_us * count // relay_count, timing.write_us), timing.round_us)


def derive_staleness_limit(environment: Environment) -> int:
    """Return the value of `round.max_staleness_versions = "auto"`."""
    if not environment.node_table.has_carriers:
        return DEFAULT_MAX_STALENESS
    cycles_us = _list_durations_us([item for own in list_cycles(environment, True) for item in own])
    version_count = cycles_us[np.isfinite(cycles_us)].max(initial=0) / estimate_version_period_us(
        environment
    )
    return max(math.ceil(AUTOMATIC_STALENESS_FACTOR * version_count), DEFAULT_MAX_STALENESS)


def forecast_regions(environment: Environment) -> list[RegionForecast]:
    """Run the sampled relays in a closed loop on idle links, with one contribution outstanding."""
    regions = list_cycles(environment, is_loaded=False)
    forecasts = [RegionForecast(_list_durations_us(own)) for own in regions]
    relays = [(region, item) for region, own in enumerate(regions) for item in own]
    period_us, max_staleness = (
        estimate_version_period_us(environment),
        environment.scenario.round.get_max_staleness(),
    )
    end_us = float(relays[0][1].closes_us[-1])
    closes_us = [0.0]  # The last close is in the future while its round is open.
    arrivals: list[
        tuple[float, int, float]
    ] = []  # with the relay, and the time of its base's status

    settings = environment.scenario.round
    required_count = None  # of the contributions without which a round stays open
    if not settings.commit_deadline:
        required_count = settings.get_contribution_count(environment.relays.count)
    region_sizes = np.bincount(environment.relays.region_index)
    open_count = 0.0  # A sampled relay stands for its share of its region.
    waiting_relays: list[int] = []  # for the close of such a round

    def start_cycle(relay: int, issued_us: float) -> None:
        cycles = relays[relay][1]
        if issued_us <= end_us:
            first = np.searchsorted(cycles.closes_us, issued_us)
            last = np.searchsorted(cycles.fetched_us, cycles.fetched_us[first], "right") - 1
            if (arrival_us := cycles.arrivals_us[first]) < math.inf:
                heapq.heappush(arrivals, (arrival_us, relay, cycles.closes_us[last]))

    for relay in range(len(relays)):
        start_cycle(relay, 0)
    while arrivals:
        time_us, relay, status_us = heapq.heappop(arrivals)
        base, latest = (bisect.bisect(closes_us, item) - 1 for item in (status_us, time_us))
        region = relays[relay][0]
        forecasts[region].stalenesses.append(latest - base)
        if latest - base > max_staleness:
            forecasts[region].refused_count += 1
        else:
            forecasts[region].merges_per_relay_day += (
                FORECAST_US / max(end_us, 1) / len(regions[region])
            )
            forecasts[region].first_merge = forecasts[region].first_merge or (latest + 1, time_us)
            open_count += region_sizes[region] / len(regions[region])
            if required_count and open_count > required_count - 0.5:
                closes_us.append(time_us)
                open_count = 0
                while waiting_relays:
                    start_cycle(waiting_relays.pop(), time_us)
            elif not required_count and closes_us[-1] <= time_us:
                closes_us.append(
                    max(closes_us[-1] + period_us, time_us + environment.timing.tick_us)
                )
        if base + 1 < len(closes_us):
            start_cycle(relay, max(time_us, closes_us[base + 1]))
        else:
            waiting_relays.append(relay)
    return forecasts


def explain_excluded_regions(
    environment: Environment, forecasts: list[RegionForecast]
) -> str | None:
    """Return why no version would have a contribution of some region or relay, if none would."""
    limit = environment.scenario.round.get_max_staleness()
    for name, forecast in zip(environment.relays.region_names, forecasts, strict=True):
        if forecast.cycles_us.size and not forecast.stalenesses:
            return (
                f"no satellite that passes over region {name!r} brings it a version and then "
                "reaches the core within a day; add stations, satellites or crosslinks"
            )
        is_predictable = environment.scenario.round.commit_factory is None
        if is_predictable and forecast.refused_count and not forecast.merges_per_relay_day:
            return (
                f"round.max_staleness_versions = {limit} excludes region {name!r}, whose "
                f"contributions arrive {min(forecast.stalenesses)} to {max(forecast.stalenesses)} "
                'versions late; set it to "auto", or add stations'
            )
    if relays := list_unroutable_relays(environment):
        return (
            f"no satellite that passes over relay-{relays[0]} ever reaches the core (relays without "
            f"a route: {len(relays):,}); add stations, satellites or crosslinks"
        )
    return None


def list_unroutable_relays(environment: Environment) -> list[int]:
    """Return those that have passes, but none with a route, in a plan file or a day of orbits."""
    plan, node_table, routes = environment.plan, environment.node_table, environment.get_routes()
    has_pass, has_route = np.zeros((2, node_table.relay_count), bool)
    for start_us in range(0, plan.get_coverage_end_us() or FORECAST_US, BLOCK_US):
        contacts = plan.list_ground_contacts(start_us, start_us + BLOCK_US)
        uplinks = select_uplinks(contacts, node_table)
        relays = node_table.get_relay_index(uplinks["source"])
        arrivals_us = routes.list_arrivals_us(uplinks["destination"], uplinks["start_us"])
        has_pass[relays] = has_route[relays[np.isfinite(arrivals_us)]] = True
        if has_route.all():
            break
    return np.flatnonzero(has_pass & ~has_route).tolist()


def _list_durations_us(relays: list[Cycles]) -> FloatArray:
    return np.ravel([item.arrivals_us - item.closes_us for item in relays])
