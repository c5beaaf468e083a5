"""The `[privacy]` table."""

from typing import Annotated

from msgspec import Meta

from orbitsplit.scenario.sections.base import Section


class Privacy(Section):
    """[Differential privacy](privacy.md) for each relay's contribution."""

    clip_norm: Annotated[
        Annotated[float, Meta(ge=1e-9, le=1e9)] | None,
        Meta(description="A relay scales its change down to this L2 norm. Absent: no privacy."),
    ] = None
    noise_multiplier: Annotated[
        Annotated[float, Meta(ge=0, le=1e6)] | None,
        Meta(
            description="The noise's standard deviation, in units of `clip_norm`. The two require each other."
        ),
    ] = None
    delta: Annotated[
        float, Meta(ge=1e-30, lt=1, description="The delta for which epsilon is reported.")
    ] = 1e-5
    public_moments: Annotated[
        bool,
        Meta(
            description="`true` declares the training values' mean and standard deviation public, so "
            "that they [standardise](privacy.md#the-standardisation) the clips. Epsilon does not cover them."
        ),
    ] = False
