"""The valid cuts of a scenario's model, each with what it costs one sensor."""

import math
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.sensor_forecast import estimate_sensor_steps
from orbitsplit.learning.codecs import create_activation_codec
from orbitsplit.learning.models.building import list_cut_costs
from orbitsplit.learning.models.cut_costs import CutCost, estimate_memory_bytes
from orbitsplit.protocol.timing import STEP_HEADER_BYTES
from orbitsplit.simulation.world import World


def describe_cuts(world: World) -> tuple[list[dict[str, Any]], list[str]]:
    """Also return warnings. A cut between the children of an `nn.Sequential` needs no such trace."""
    scenario, dataset = world.scenario, world.dataset
    try:
        costs = list_cut_costs(
            scenario.model,
            dataset.train_images,
            dataset.class_count,
            scenario.seed,
            world.learner.view_count * scenario.training.batch_size,
            set(world.learner.version_format.frozen_names).difference(world.learner.local_names),
        )
    except InputError as error:
        return [], [f"the valid cuts cannot be listed: {error}"]
    return [_describe_cut(world, cost) for cost in costs], []


def _describe_cut(world: World, cost: CutCost) -> dict[str, Any]:
    training, learner = world.scenario.training, world.learner
    batch_size = learner.view_count * training.batch_size
    value_count = batch_size * math.prod(cost.activation_shape)
    codec = create_activation_codec(training.activation_bits)
    downlink_count = codec.count_bytes(value_count) + STEP_HEADER_BYTES
    uplink_count = downlink_count + learner.link_label_byte_count
    front_count = 4 * cost.sent_value_count + STEP_HEADER_BYTES
    return {
        "cut": cost.cut,
        "activation_shape": list(cost.activation_shape),
        "front_value_count": cost.sent_value_count,
        "front_flops_per_clip": cost.flop_count,
        "sensor_memory_bytes": estimate_memory_bytes(
            cost, training, world.dataset.input_shape, learner.view_count
        ),
        "step_uplink_bytes": uplink_count,
        "step_downlink_bytes": downlink_count,
        "round_bytes": round(estimate_sensor_steps(world) * (uplink_count + downlink_count))
        + 2 * front_count,
    }
