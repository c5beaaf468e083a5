"""The `[sensors]` and `[mobility]` tables."""

from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section

MAX_DURATION_S = 1e9
UNLIMITED_DISTANCE_KM = 40_000.0  # more than between any two points of the Earth


class SensorTraits(Section):
    """How sensors differ in compute time, link rate and duty cycle."""

    step_time_sigma: Annotated[
        float,
        Meta(ge=0, le=3, description="Log-normal spread around `training.sensor_step_s`."),
    ] = 0.0
    rate_sigma: Annotated[
        float,
        Meta(ge=0, le=3, description="Log-normal spread around the home relay's `sensor_kbit_s`."),
    ] = 0.0
    awake_fraction: Annotated[
        float,
        Meta(gt=0, le=1, description="Part of each duty period in which a sensor is awake."),
    ] = 1.0
    duty_period_s: Annotated[
        float,
        Meta(ge=1, le=MAX_DURATION_S, description="Each sensor has its own random phase in it."),
    ] = 3600.0
    path: Annotated[
        str | None,
        Meta(
            description="CSV `sensor` and any of `sensor_step_s`, `sensor_kbit_s`, "
            "`awake_fraction`, `duty_period_s`, `wake_time_s`, `battery_wh`. Blank cells keep generated values."
        ),
    ] = None


class Mobility(Section):
    """Sensors that move between relays."""

    mobile_fraction: Annotated[
        float, Meta(ge=0, le=1, description="Fraction of the sensors that move.")
    ] = 0.05
    mean_dwell_s: Annotated[
        float,
        Meta(
            ge=1,
            le=MAX_DURATION_S,
            description="Mean of the exponential time that a mobile sensor stays at one relay.",
        ),
    ] = 3600.0
    neighbor_count: Annotated[
        int, Meta(ge=1, le=64, description="A sensor moves to one of this many nearest relays.")
    ] = 4
    max_distance_km: Annotated[
        float,
        Meta(
            ge=0,
            le=UNLIMITED_DISTANCE_KM,
            description="A generated move covers at most this distance along the ground. A sensor with no other relay in range stays.",
        ),
    ] = 300.0
    trace_path: Annotated[
        str | None,
        Meta(description="CSV `time_s,sensor,relay`. It replaces the generated moves."),
    ] = None
    unannounced_fraction: Annotated[
        float,
        Meta(ge=0, le=1, description="Fraction of moves of which the old relay is not notified."),
    ] = 0.0
    association_timeout_s: Annotated[
        float,
        Meta(
            ge=0,
            le=86400,
            description="How long a relay still lists a sensor that left without notifying it.",
        ),
    ] = 600.0
