"""The `[sensors]` and `[mobility]` tables."""

import math
from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Fraction, PositiveInteger, Section
from orbitsplit.scenario.sections.energy import MAX_BATTERY_WH
from orbitsplit.scenario.sections.network import MIN_KBIT_S
from orbitsplit.tables.names import normalize_name

MAX_DURATION_S = 1e9
UNLIMITED_DISTANCE_KM = 40_000.0  # more than between any two points of the Earth
MAX_TYPE_COUNT = 64
FRACTION_TOLERANCE = 1e-6  # of the sum of the types' fractions


class SensorType(Section):
    """One [type of sensor](sensor-types.md). An absent key has the value of the region or the fleet."""

    name: Annotated[str, Meta(description="Required. Results and `sensors.path` use it.")] = ""
    fraction: Annotated[
        Fraction | None,
        Meta(
            description="Of each relay's sensors, by largest remainder. Omit it if `sensors.path` has a column `type`."
        ),
    ] = None
    cut: Annotated[
        Annotated[int, Meta(ge=0)] | str | None, Meta(description="Replaces `model.cut`.")
    ] = None
    mflop_s: Annotated[
        Annotated[float, Meta(ge=1e-6)] | None,
        Meta(description="Replaces `training.sensor_mflop_s` and `training.sensor_step_s`."),
    ] = None
    kbit_s: Annotated[
        Annotated[float, Meta(ge=MIN_KBIT_S, le=1e9)] | None,
        Meta(description="Replaces the home relay's `sensor_kbit_s`."),
    ] = None
    battery_wh: Annotated[
        Annotated[float, Meta(gt=0, le=MAX_BATTERY_WH)] | None,
        Meta(description="Replaces `energy.battery_wh`."),
    ] = None
    solar_mw: Annotated[
        Annotated[float, Meta(ge=0, le=1e9)] | None,
        Meta(description="Replaces `energy.solar_mw`. 0 is no panel."),
    ] = None
    memory_bytes: Annotated[
        PositiveInteger | None,
        Meta(description="A cut whose training needs more is refused. Absent: no limit."),
    ] = None


class SensorTraits(Section):
    """How sensors differ in compute time, link rate and duty cycle."""

    step_time_sigma: Annotated[
        float,
        Meta(
            ge=0,
            le=3,
            description="Log-normal spread around the step time of the type or the fleet.",
        ),
    ] = 0.0
    rate_sigma: Annotated[
        float,
        Meta(
            ge=0,
            le=3,
            description="Log-normal spread around the rate of the type or the home relay.",
        ),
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
            description="CSV `sensor` and any of `type`, `sensor_mflop_s`, `sensor_step_s`, `sensor_kbit_s`, "
            "`awake_fraction`, `duty_period_s`, `wake_time_s`, `battery_wh`. Blank cells keep generated values."
        ),
    ] = None
    types: tuple[SensorType, ...] | None = None

    def __post_init__(self) -> None:
        types = self.types or ()
        names = [normalize_name(item.name.strip()) for item in types]
        if len(types) > MAX_TYPE_COUNT:
            raise ValueError(f"types has {len(types)} entries; the limit is {MAX_TYPE_COUNT}")
        for index, name in enumerate(names):
            if not name:
                raise ValueError(f"types[{index}] requires a name")
            if name in names[:index]:
                raise ValueError(f"types[{index}] repeats the name {types[index].name!r}")
        fractions = [item.fraction for item in types if item.fraction is not None]
        if len(fractions) < len(types) and (fractions or (len(types) > 1 and not self.path)):
            index = next(index for index, item in enumerate(types) if item.fraction is None)
            raise ValueError(
                f"types[{index}] has no fraction; give every type one, or else none and "
                "sensors.path with a column `type`"
            )
        if fractions and abs(math.fsum(fractions) - 1) > FRACTION_TOLERANCE:
            raise ValueError(
                f"types: each type's fraction must add up to 1, but "
                f"{' + '.join(f'{item:.10g}' for item in fractions)} = {math.fsum(fractions):.10g}"
            )

    def list_types(self) -> tuple[SensorType, ...]:
        """A fleet without types has a single one, whose keys are all absent."""
        return self.types or (SensorType(),)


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
