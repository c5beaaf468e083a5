"""The forecast for a job with carriers: its stations' passes, and each region's cycle and staleness."""

import math
from typing import Any

import numpy as np

from orbitsplit.contacts.rows import Rows, join_adjacent, order_contacts, select_rows
from orbitsplit.experiment.job.summary import describe_stations
from orbitsplit.experiment.preview.partitions import summarize_core
from orbitsplit.protocol.custody.forecast import (
    RegionForecast,
    explain_excluded_regions,
    forecast_regions,
)
from orbitsplit.simulation.world import World
from orbitsplit.units import SECOND_US, to_seconds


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
    reason, core = explain_excluded_regions(world, forecasts), summarize_core(world, horizon_us)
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
    }


def _summarize_region(name: str, forecast: RegionForecast) -> dict[str, Any]:
    cycles_s = np.quantile(
        forecast.cycles_us / SECOND_US, [0.5, 0.95, 1], method="nearest"
    ).tolist()
    median_s, high_s, longest_s = (
        round(item, 1) if math.isfinite(item) else None for item in cycles_s
    )
    stalenesses = forecast.stalenesses
    return {
        "name": name,
        "median_cycle_s": median_s,
        "p95_cycle_s": high_s,
        "longest_cycle_s": longest_s,
        "median_staleness": int(np.median(stalenesses)) if stalenesses else None,
        "max_staleness": max(stalenesses, default=None),
        "merges_per_relay_day": round(forecast.merges_per_relay_day, 1),
        "refused_fraction": round(forecast.refused_count / max(len(stalenesses), 1), 3),
    }
