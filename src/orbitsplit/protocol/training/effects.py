"""What a trainer or a sensor asks its driver to do.

Arithmetic is an effect like a send. The driver runs `computes` in order, and appends `history`,
before any of `sends` leaves. No size or time depends on a computed value.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

from orbitsplit.protocol.training.steps import ToSensor
from orbitsplit.records.events import Row


class StartBack(NamedTuple):
    """Load the back layers from `file`, and give each of `sensors` the front layers."""

    file: bytes
    seed: int
    sensors: list[int]
    invited_us: int
    base_version: int


class StepBack(NamedTuple):
    """Step on the activations of `sensors`, and give each its gradient."""

    sensors: list[int]


class FinishBack(NamedTuple):
    """Encode the model's change, unless `clip_counts` is empty, and end the round."""

    clip_counts: dict[int, int]  # by sensor: the weight of its front layers
    has_fronts: bool  # if not, no sensor returned its layers, and the front is unchanged


class StartFronts(NamedTuple):
    """Load the front layers, and compute the first activations."""

    seeds: dict[int, int]  # by sensor


class StepFronts(NamedTuple):
    """Apply the gradient. Then compute the next activations or, if `is_last`, return the layers."""

    sensors: list[int]
    is_last: bool


class DropFront(NamedTuple):
    sensor: int


Compute = StartBack | StepBack | FinishBack | StartFronts | StepFronts | DropFront


@dataclass(slots=True)
class TrainingEffects:
    computes: list[Compute] = field(default_factory=list)
    history: list[Row] = field(default_factory=list)
    # A trainer's messages, each with the simulated time that computing it takes.
    sends: list[tuple[int, ToSensor]] = field(default_factory=list)
