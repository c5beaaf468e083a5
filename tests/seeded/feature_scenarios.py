"""Repeats a trial with further features. All its other settings and its faults stay the same."""

import random
from pathlib import Path

from msgspec.structs import replace
from tests.seeded.link_scenarios import add_rates, add_shells
from tests.seeded.type_scenarios import add_sensor_types

FIXMATCH = Path(__file__).parents[2] / "examples/fixmatch.py"
VIEW_COUNT = 2


def hide_labels(seed, scenario):
    """Either many sensors lack a labelled clip and do not train, or all train with FixMatch."""
    generator, training, energy = (
        random.Random(f"labels {seed}"),
        scenario.training,
        scenario.energy,
    )
    if generator.random() < 0.5:
        fraction = generator.choice([0.4, 0.6])
        return replace(scenario, data=replace(scenario.data, labelled_fraction=fraction))
    # A battery then still pays for a round.
    names = ("transmit_nj_per_bit", "receive_nj_per_bit", "compute_nj_per_flop")
    return replace(
        scenario,
        data=replace(scenario.data, labelled_fraction=generator.choice([0.1, 0.5])),
        training=replace(training, algorithm_factory=f"{FIXMATCH}:FixMatch"),
        energy=replace(energy, **{name: getattr(energy, name) / VIEW_COUNT for name in names}),
    )


def add_features(feature_bits, seed, scenario):
    """`feature_bits` is the trial's seed over `TYPE_SEED_OFFSET`, and `seed` the remainder."""
    for bit, add_feature in enumerate((add_sensor_types, hide_labels, add_shells, add_rates)):
        if feature_bits >> bit & 1:
            scenario = add_feature(seed, scenario)
    return scenario
