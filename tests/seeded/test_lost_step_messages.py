"""A sensor's link repeats lost frames, so no profile loses a whole message on an open link."""

import random

import pytest
from msgspec.structs import replace
from tests.seeded.scenarios import get_profile
from tests.seeded.trial import Trial

from orbitsplit.records.events import StepAbandoned, StepApplied
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.sensor_links import SensorLinks

LOSS_FRACTION = 0.1
SEEDS = [seed for seed in range(100) if get_profile(seed) == "disks_survive"][:6]


@pytest.mark.parametrize("seed", SEEDS)
def test_steps_have_one_outcome_although_messages_are_lost(seed, monkeypatch):
    generator, add_event = random.Random(seed), SensorLinks.add_event

    def drop_messages(links, arrival_us, message):
        attachments = {
            sensor: attachment
            for sensor, attachment in message.attachments.items()
            if generator.random() >= LOSS_FRACTION
        }
        if attachments:
            add_event(links, arrival_us, replace(message, attachments=attachments))

    monkeypatch.setattr(SensorLinks, "add_event", drop_messages)
    monkeypatch.setattr(Cell, "_schedule_round", lambda *_: False)
    trial = Trial(seed)
    trial.run()
    history = trial.read_history()
    assert any(isinstance(row, StepApplied) for row in history)
    assert {"timeout", "replaced"} & {
        row.reason for row in history if isinstance(row, StepAbandoned)
    }
