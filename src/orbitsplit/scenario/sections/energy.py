"""The `[energy]` table."""

from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section

MAX_BATTERY_WH = 1e12


class Energy(Section):
    """The sensors' linear energy model. It changes a result only with `deplete_batteries`."""

    transmit_nj_per_bit: Annotated[
        float, Meta(ge=0, le=1e12, description="Nanojoules for each bit that a sensor sends.")
    ] = 1000.0
    receive_nj_per_bit: Annotated[
        float, Meta(ge=0, le=1e12, description="Nanojoules for each bit that a sensor receives.")
    ] = 200.0
    compute_nj_per_flop: Annotated[
        float,
        Meta(
            ge=0,
            le=1e12,
            description="Nanojoules for each floating-point operation of the front layers.",
        ),
    ] = 1.0
    battery_wh: Annotated[
        float,
        Meta(
            gt=0,
            le=MAX_BATTERY_WH,
            description="Capacity of a sensor's battery in watt-hours, unless `sensors.path` has its own.",
        ),
    ] = 10.0
    idle_mw: Annotated[
        Annotated[float, Meta(ge=0, le=1e9)] | None,
        Meta(description="Milliwatts that a sensor draws at all times, beside its training."),
    ] = None
    solar_mw: Annotated[
        Annotated[float, Meta(ge=0, le=1e9)] | None,
        Meta(
            description="Milliwatts that a sensor's level [panel](seasons.md#batteries) delivers at 1,000 W/m²."
        ),
    ] = None
    # It shows what a selector or a codec gains for the fleet's lifetime. It is off because the
    # costs above are no device's, and because each round then needs a probe. Turn it on once they
    # are yours (journal/batteries.md).
    deplete_batteries: Annotated[
        bool,
        Meta(
            description="A sensor stops once its [battery](seasons.md#batteries) cannot pay for another round."
        ),
    ] = False
