"""The sensors' own step times, and what a round costs each sensor type."""

from typing import Any

import numpy as np

from orbitsplit.experiment.analysis.preview.sensor_forecast import estimate_sensor_steps
from orbitsplit.protocol.timing import compute_step_durations
from orbitsplit.protocol.training.round_costs import list_round_costs
from orbitsplit.protocol.training.steps import measure_round_messages
from orbitsplit.simulation.world import World
from orbitsplit.units import to_seconds


def summarize_step_times(world: World) -> dict[str, float]:
    """Return those that the sensors have, with their types, spreads and rows of `sensors.path`."""
    steps_us = world.sensors.step_us
    return {
        "sensor_step_s": to_seconds(float(np.median(steps_us))),
        "min_sensor_step_s": to_seconds(int(steps_us.min())),
        "max_sensor_step_s": to_seconds(int(steps_us.max())),
    }


def summarize_sensor_types(world: World) -> dict[str, dict[str, Any]]:
    """Return by name the values of each type's median sensor. A type without sensors has few."""
    scenario, learner, sensors = world.scenario, world.learner, world.sensors
    step_count, summaries = round(estimate_sensor_steps(world)), dict[str, dict[str, Any]]()
    type_sizes, type_costs = measure_round_messages(world, 0), list_round_costs(world, 0)
    for index, item in enumerate(scenario.sensors.types or ()):
        is_member, costs, sizes = (
            sensors.type_index == index,
            learner.sensor_costs[index],
            type_sizes[index],
        )
        summary = summaries[item.name] = {"cut": costs.cut, "sensor_count": int(is_member.sum())}
        if not is_member.any():
            continue
        kbit_s = float(np.median(sensors.kbit_s[is_member]))
        step_us = int(np.median(sensors.step_us[is_member]))
        durations = compute_step_durations(scenario, learner, index, kbit_s, step_us)
        summary |= {
            "activation_shape": list(costs.activation_shape),
            "kbit_s": kbit_s,
            "step_s": to_seconds(step_us),
            "training_s": to_seconds(sum(durations.list_durations(step_count))),
            "step_uplink_bytes": sizes.activations,
            "step_downlink_bytes": sizes.gradient,
            "round_bytes": step_count * (sizes.activations + sizes.gradient)
            + sizes.invitation
            + sizes.front_weights,
            "round_j": type_costs[index].compute_required_nj(step_count) / 1e9,
        }
    return summaries


def list_type_warnings(world: World) -> list[str]:
    types = world.scenario.sensors.types or ()
    counts = np.bincount(world.sensors.type_index, minlength=len(types))
    return [
        f"no sensor has the type {item.name!r} of sensors.types[{index}]"
        for index, item in enumerate(types)
        if not counts[index]
    ]
