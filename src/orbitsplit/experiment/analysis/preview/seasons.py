"""When the sensors get their clips, and what their batteries gain and spend."""

from typing import Any

import numpy as np

from orbitsplit.experiment.analysis.preview.sensor_forecast import estimate_sensor_steps
from orbitsplit.fleet.power import WATT_HOUR_NJ
from orbitsplit.protocol.training.round_costs import compute_required_charges_nj
from orbitsplit.simulation.world import World
from orbitsplit.units import DAY_S, to_seconds


def summarize_seasons(world: World) -> dict[str, Any]:
    """Return the entries `arrivals` and `batteries` of a job that has them."""
    summary: dict[str, Any] = {}
    partition, energy = world.partition, world.scenario.energy
    if partition.times_us is not None:
        first_times_us = partition.first_times_us[partition.clip_counts > 0]
        summary["arrivals"] = {
            "clip_count": len(partition.times_us),
            "initial_clip_count": int(partition.count_held_clips(0).sum()),
            "final_clip_count": int(partition.clip_counts.sum()),
            "first_clip_s": to_seconds(int(first_times_us.min())),
            "median_first_clip_s": to_seconds(float(np.median(first_times_us))),
            "last_clip_s": to_seconds(int(partition.times_us.max())),
        }
    if energy.deplete_batteries:
        step_count = estimate_sensor_steps(world)
        capacities_wh = world.power.capacities_nj / WATT_HOUR_NJ
        idle_wh = (energy.idle_mw or 0) * 24 / 1000
        solar_wh = np.maximum(world.power.sum_daily_gains_nj(0) / WATT_HOUR_NJ + idle_wh, 0).round(
            9
        )
        summary["batteries"] = {
            "min_capacity_wh": float(capacities_wh.min()),
            "max_capacity_wh": float(capacities_wh.max()),
            "round_wh": float(compute_required_charges_nj(world, 0, step_count).max())
            / WATT_HOUR_NJ,
            "daily_idle_wh": idle_wh,
            "min_daily_solar_wh": float(solar_wh.min()),
            "max_daily_solar_wh": float(solar_wh.max()),
        }
    return summary


def describe_seasons(preview: dict[str, Any]) -> list[tuple[str, str]]:
    """Return the label and the text of each line."""
    lines = []
    if arrivals := preview.get("arrivals"):
        days = {key[:-2]: value / DAY_S for key, value in arrivals.items() if key.endswith("_s")}
        lines.append(
            (
                "Arrivals",
                "{clip_count:,} clips arrive until day {last_clip:,.2f}; the sensors hold {initial_clip_count:,} "
                "at the start and {final_clip_count:,} then. Half of the sensors have one by day "
                "{median_first_clip:,.2f}.".format_map(arrivals | days),
            )
        )
    if batteries := preview.get("batteries"):
        lines.append(
            (
                "Batteries",
                "{min_capacity_wh:.3g} to {max_capacity_wh:.3g} Wh. A round costs {round_wh:.3g} Wh, "
                "and an idle day {daily_idle_wh:.3g} Wh. On the first day, a panel delivers "
                "{min_daily_solar_wh:.3g} to {max_daily_solar_wh:.3g} Wh.".format_map(batteries),
            )
        )
    return lines
