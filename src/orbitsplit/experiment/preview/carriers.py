"""The forecast for a job with carriers: its stations' passes, and each region's cycle and staleness."""

import math
from typing import Any

import numpy as np

from orbitsplit.contacts.rows import Rows, join_adjacent, order_contacts, select_rows
from orbitsplit.experiment.job.summary import describe_stations
from orbitsplit.experiment.preview.partitions import summarize_core
from orbitsplit.protocol.custody.forecast import (
    RegionForecast,
    estimate_version_period_us,
    explain_excluded_regions,
    forecast_regions,
)
from orbitsplit.simulation.world import World
from orbitsplit.units import SECOND_US, to_seconds
from orbitsplit.verify.carriers.left_out import count_complete_job_versions


def summarize_carriers(world: World, contacts: Rows, horizon_us: int) -> dict[str, Any]:
    """Return the `ground` entry of `orbitsplit plan --json`."""
    node_table, forecasts = world.node_table, forecast_regions(world)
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
    reason, core = explain_exclusion(world, forecasts), summarize_core(world, horizon_us)
    return {
        "split_core": core,
        "stations": stations,
        "satellites_without_station": node_table.satellite_count - len(np.unique(passes["source"])),
        "regions": [
            _summarize_region(name, forecast)
            for name, forecast in zip(world.relays.region_names, forecasts, strict=True)
            if forecast.cycles_us.size
        ],
        "reasons": [reason] if reason else [],
        "early_stop": _explain_early_stop(world, forecasts),
    }


def explain_exclusion(world: World, forecasts: list[RegionForecast]) -> str | None:
    """Return why the job's result would lack a region or a relay. A short trial may stop too early."""
    stop, reason = world.scenario.stop, explain_excluded_regions(world, forecasts)
    version_count = min(
        stop.max_versions,
        (stop.max_time_s or math.inf) * SECOND_US / estimate_version_period_us(world),
    )
    is_trial = version_count < count_complete_job_versions(world.scenario, world.relays.count)
    return reason or (None if is_trial else _explain_early_stop(world, forecasts))


def _explain_early_stop(world: World, forecasts: list[RegionForecast]) -> str | None:
    """Return a message if `[stop]` ends training before the first merge of some region."""
    stop, max_time_s = world.scenario.stop, world.scenario.stop.max_time_s or math.inf
    is_predictable = world.scenario.round.commit_factory is None  # in its versions
    late = {}  # by region
    for name, forecast in zip(world.relays.region_names, forecasts, strict=True):
        version, time_us = forecast.first_merge or (0, 0)
        if time_us > max_time_s * SECOND_US or (is_predictable and version > stop.max_versions):
            late[name] = version, time_us / SECOND_US
    if not late:
        return None
    name = max(late, key=late.__getitem__)
    version, time_s = late[name]
    limit = (
        f"max_time_s = {max_time_s:g}"
        if time_s > max_time_s
        else f"max_versions = {stop.max_versions}"
    )
    return (
        f"stop.{limit} ends training before the first contribution of region {name!r}, which is "
        f"expected in version {version}, after {time_s:,.0f} s (regions in no version: {len(late):,}); "
        "raise that limit, or add stations or crosslinks"
    )


def _summarize_region(name: str, forecast: RegionForecast) -> dict[str, Any]:
    cycles_s = np.quantile(
        forecast.cycles_us / SECOND_US, [0.5, 0.95, 1], method="nearest"
    ).tolist()
    median_s, high_s, longest_s = (
        round(item, 1) if math.isfinite(item) else None for item in cycles_s
    )
    stalenesses, first_merge = forecast.stalenesses, forecast.first_merge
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
        "refused_fraction": round(forecast.refused_count / max(len(stalenesses), 1), 3),
    }
