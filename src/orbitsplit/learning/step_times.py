"""The simulated compute time of one step on a sensor and on a relay."""

from orbitsplit.errors import InputError
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.learning import MAX_STEP_S, Training


def compute_sensor_step_s(scenario: Scenario, type_index: int, step_flops: int) -> float:
    training = scenario.training
    if mflop_s := scenario.sensors.list_types()[type_index].mflop_s:
        return _compute_step_s("sensor", step_flops, mflop_s, f"sensors.types[{type_index}].")
    if training.sensor_step_s is not None:
        return training.sensor_step_s
    return _compute_step_s("sensor", step_flops, training.sensor_mflop_s, "training.sensor_")


def compute_relay_step_s(training: Training, clip_flops: float) -> float:
    """`clip_flops` is the mean over the fleet's sensors of what follows their cuts."""
    if training.relay_step_s is not None:
        return training.relay_step_s
    step_flops = clip_flops * training.batch_size * training.sensors_per_round
    return _compute_step_s("relay", step_flops, training.relay_mflop_s, "training.relay_")


def _compute_step_s(tier: str, flops: float, mflop_s: float, key_prefix: str) -> float:
    step_s = round(flops / 1e6 / mflop_s, 6)
    if step_s > MAX_STEP_S:
        raise InputError(
            f"a {tier}'s step of {flops / 1e6:,.0f} MFLOP takes {step_s:,.0f} s at "
            f"{key_prefix}mflop_s = {mflop_s:g}; the limit is {MAX_STEP_S:,.0f} s"
        )
    return step_s
