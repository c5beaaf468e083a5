"""Gives a trial's fleet sensor types. All its other settings and its faults stay the same."""

import random

from msgspec.structs import replace

from orbitsplit.learning.models.architecture import count_builtin_flops, list_children
from orbitsplit.scenario.sections.sensors import SensorType

FRACTIONS = ([0.5, 0.5], [0.7, 0.3], [0.4, 0.3, 0.3])
DEEP_CUT_COST_FACTOR = 5  # A round with the large model's second block costs this much more.


def add_sensor_types(seed, scenario):
    """A type's step takes from half to twice the fleet's time, and its rate varies as much."""
    generator = random.Random(f"types {seed}")
    choose, energy, training = generator.choice, scenario.energy, scenario.training
    children, types = list_children(scenario.model, (1, 8, 8), 2), []
    fractions = choose(FRACTIONS)
    for index, cut in enumerate(generator.sample([0, 1, 2, 4], len(fractions))):
        step_flops = training.batch_size * count_builtin_flops(children, cut)[0].get_total()
        mflop_s = step_flops / 1e6 / (training.sensor_step_s or 1) or None
        has_panel = energy.deplete_batteries and energy.solar_mw
        types.append(
            SensorType(
                name=f"type{index}",
                fraction=fractions[index],
                cut=cut,
                mflop_s=mflop_s and choose([None, mflop_s / 2, mflop_s, 2 * mflop_s]),
                kbit_s=choose([None, 50, 200]),
                battery_wh=choose([None, 3 * energy.battery_wh]),
                solar_mw=choose([None, 0, 2 * energy.solar_mw]) if has_panel and index else None,
            )
        )
    if scenario.model.conv_channels[-1] > 16 and any(item.cut >= 2 for item in types):
        names = ("transmit_nj_per_bit", "receive_nj_per_bit", "compute_nj_per_flop")
        costs = {name: getattr(energy, name) / DEEP_CUT_COST_FACTOR for name in names}
        energy = replace(energy, **costs)
    return replace(
        scenario,
        sensors=replace(scenario.sensors, types=tuple(types)),
        training=replace(training, activation_bits=choose([32, 32, 8])),
        energy=energy,
    )
