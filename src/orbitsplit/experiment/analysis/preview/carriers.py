"""The forecast for a job with carriers: its stations' passes, and each region's cycle and staleness."""

import math
from typing import Any

import numpy as np

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.rows import (
    Rows,
    join_adjacent,
    order_contacts,
    select_rows,
    select_uplinks,
)
from orbitsplit.experiment.analysis.preview.forecast import Forecast, RegionForecast, forecast_job
from orbitsplit.experiment.analysis.preview.partitions import summarize_core
from orbitsplit.experiment.job.summary import describe_stations
from orbitsplit.protocol.custody.cycles import FORECAST_US
from orbitsplit.simulation.world import World
from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.carriers.left_out import count_complete_job_versions

# An exclusion is certain only if the forecast has it with limits that are this much higher.
CERTAINTY_FACTOR = 1.25


def summarize_carriers(
    world: World, forecast: Forecast, contacts: Rows, horizon_us: int
) -> dict[str, Any]:
    """Return the `ground` entry of `orbitsplit plan --json`."""
    node_table = world.node_table
    rows = select_rows(
        contacts,
        node_table.is_satellite(contacts["source"])
        & node_table.is_station(contacts["destination"]),
    )
    passes = join_adjacent(select_rows(rows, order_contacts(rows)))
    durations_us = passes["end_us"].clip(max=horizon_us) - passes["start_us"]
    stations = [
        {
            "name": name,
            "pass_count": int((is_own := passes["destination"] == node).sum()),
            "contact_s": to_seconds(int(durations_us[is_own].sum())),
        }
        for node, name in zip(
            node_table.stations, describe_stations(world)["station_names"], strict=True
        )
    ]
    reason, core = explain_certain_exclusion(world, forecast), summarize_core(world, horizon_us)
    return {
        "split_core": core,
        "stations": stations,
        "satellites_without_station": node_table.satellite_count - len(np.unique(passes["source"])),
        "regions": [
            _summarize_region(name, region, world.scenario.round.get_max_staleness())
            for name, region in zip(world.relays.region_names, forecast.regions, strict=True)
            if region.links
        ],
        "reasons": [reason] if reason else [],
        "early_stop": None if reason else explain_likely_exclusion(world, forecast),
    }


def explain_likely_exclusion(world: World, forecast: Forecast) -> str | None:
    """Return why the forecast has a region in no version."""
    reasons = _explain_exclusions(world, forecast, 1)
    return next(iter(reasons.values()), None)


def explain_certain_exclusion(world: World, forecast: Forecast) -> str | None:
    """Return why the job's result must lack a region or a relay. A short trial may stop too early.

    Queues and unusable sensors can cause an exclusion or prevent one, so the forecast must have it
    both with and without them.
    """
    for name, region in zip(world.relays.region_names, forecast.regions, strict=True):
        if region.links and all(math.isinf(links.cycles_us[0]) for links in region.links):
            return (
                f"no satellite that passes over region {name!r} brings it a version and then "
                "reaches the core within a day; add stations, satellites or crosslinks"
            )
    if relays := _list_unroutable_relays(world):
        return (
            f"no satellite that passes over relay-{relays[0]} ever reaches the core (relays without "
            f"a route: {len(relays):,}); add stations, satellites or crosslinks"
        )
    min_count = count_complete_job_versions(world.scenario, world.relays.count)
    is_trial = forecast.workload.version_count < min_count
    if not (reasons := _explain_exclusions(world, forecast, CERTAINTY_FACTOR, is_trial)):
        return None
    ideal = forecast_job(world, is_ideal=True)
    names = _explain_exclusions(world, ideal, CERTAINTY_FACTOR, is_trial)
    return next((reason for name, reason in reasons.items() if name in names), None)


def _explain_exclusions(
    world: World, forecast: Forecast, factor: float, ignores_stop: bool = False
) -> dict[str, str]:
    """Return by region why it is in no version, even with `factor` times the job's limits."""
    stop, max_time_s = world.scenario.stop, world.scenario.stop.max_time_s or math.inf
    limit, reasons = world.scenario.round.get_max_staleness(), {}
    is_predictable = world.scenario.round.commit_factory is None  # in its versions
    for name, region in zip(world.relays.region_names, forecast.regions, strict=True):
        stalenesses = region.list_stalenesses()
        version, time_us = region.find_first_merge(factor * limit) or (0, 0)
        is_late = time_us > factor * max_time_s * SECOND_US
        if is_predictable and min(stalenesses, default=0) > factor * limit:
            reasons[name] = (
                f"round.max_staleness_versions = {limit} excludes region {name!r}, whose "
                f"contributions arrive {min(stalenesses)} to {max(stalenesses)} "
                'versions late; set it to "auto", or add stations'
            )
        elif not ignores_stop and (
            is_late or (is_predictable and version > factor * stop.max_versions)
        ):
            setting = (
                f"max_time_s = {max_time_s:g}" if is_late else f"max_versions = {stop.max_versions}"
            )
            reasons[name] = (
                f"stop.{setting} ends training before the first contribution of region "
                f"{name!r}, which is expected in version {version}, after "
                f"{time_us / SECOND_US:,.0f} s; raise that limit, or add stations or crosslinks"
            )
    return reasons


def _list_unroutable_relays(world: World) -> list[int]:
    """Return those that have passes, but none with a route, in a plan file or a day of orbits."""
    plan, node_table, routes = world.plan, world.node_table, world.get_routes()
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


def _summarize_region(name: str, forecast: RegionForecast, limit: int) -> dict[str, Any]:
    cycles_us = np.ravel([links.cycles_us for links in forecast.links])
    cycles_s = np.quantile(cycles_us / SECOND_US, [0.5, 0.95, 1], method="nearest").tolist()
    median_s, high_s, longest_s = (
        round(item, 1) if math.isfinite(item) else None for item in cycles_s
    )
    stalenesses, first_merge = forecast.list_stalenesses(), forecast.find_first_merge(limit)
    return {
        "name": name,
        "median_cycle_s": median_s,
        "p95_cycle_s": high_s,
        "longest_cycle_s": longest_s,
        "first_merge_version": first_merge and first_merge[0],
        "first_merge_s": first_merge and round(float(first_merge[1]) / SECOND_US, 1),
        "median_staleness": int(np.median(stalenesses)) if stalenesses else None,
        "max_staleness": max(stalenesses, default=None),
        "merges_per_relay_day": round(forecast.merges_per_relay_day, 1),
        "refused_fraction": round(
            sum(item > limit for item in stalenesses) / max(len(stalenesses), 1), 3
        ),
    }
