"""The simulated compute time of one step on a sensor and on a relay."""

from orbitsplit.errors import InputError
from orbitsplit.scenario.sections.learning import MAX_STEP_S, Training


def compute_step_times(
    training: Training, front_flops: int, back_flops: int
) -> tuple[float, float]:
    """Return the seconds of a sensor's and a relay's step, given each half's FLOPs per clip."""
    sensor_flops = front_flops * training.batch_size
    relay_flops = back_flops * training.batch_size * training.sensors_per_round
    return (
        _compute_step_s("sensor", training.sensor_step_s, sensor_flops, training.sensor_mflop_s),
        _compute_step_s("relay", training.relay_step_s, relay_flops, training.relay_mflop_s),
    )


def _compute_step_s(tier: str, step_s: float | None, flops: int, mflop_s: float) -> float:
    if step_s is not None:
        return step_s
    step_s = round(flops / 1e6 / mflop_s, 6)
    if step_s > MAX_STEP_S:
        raise InputError(
            f"a {tier}'s step of {flops / 1e6:,.0f} MFLOP takes {step_s:,.0f} s at "
            f"training.{tier}_mflop_s = {mflop_s:g}; the limit is {MAX_STEP_S:,.0f} s"
        )
    return step_s
