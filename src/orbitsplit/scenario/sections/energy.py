"""The `[energy]` table."""

from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section


class Energy(Section):
    """The sensors' linear energy model. It is used only by reports and never changes a result."""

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
        float, Meta(gt=0, le=1e12, description="Capacity of a sensor's battery in watt-hours.")
    ] = 10.0
