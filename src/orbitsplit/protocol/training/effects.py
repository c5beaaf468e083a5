"""What a trainer or a sensor asks its driver to do.

The driver appends `history` before any of `sends` leaves. No size or time depends on a computed
value, so a round's arithmetic is no effect of its steps: it follows from the trainer's plan.
"""

from dataclasses import dataclass, field

from orbitsplit.protocol.training.steps import ToSensor
from orbitsplit.records.events import Row


@dataclass(slots=True)
class TrainingEffects:
    history: list[Row] = field(default_factory=list)
    # A trainer's messages, each with the simulated time that computing it takes.
    sends: list[tuple[int, ToSensor]] = field(default_factory=list)
