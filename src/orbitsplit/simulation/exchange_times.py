"""How long each sensor's link and processor need for a training, if its relay waits for no other."""

from typing import NamedTuple, TypeVar

import numpy as np

from orbitsplit.fleet.geodesy import FloatArray
from orbitsplit.fleet.moves import Integers
from orbitsplit.protocol.timing import STEP_TIMEOUT_FACTOR
from orbitsplit.protocol.training.steps import measure_round_messages
from orbitsplit.simulation.link_quality import get_link_quality
from orbitsplit.simulation.world import World
from orbitsplit.units import round_up, to_microseconds

UNUSABLE_US = 2**60  # longer than any job, and safe to add to NEVER_US
_Value = TypeVar("_Value", float, FloatArray)


class TrainingTimes(NamedTuple):
    association_us: Integers  # one round trip, after which a relay knows of a returned sensor
    first_step_us: Integers  # or UNUSABLE_US. One completed step gives a result.
    training_us: Integers  # of all steps
    slack_us: Integers  # by which its first step can be delayed before it times out
    # The link's time for each message of the first step, and its latency.
    invitation_us: Integers
    activations_us: Integers
    latency_us: Integers


def compute_mean_loss_us(transmission_us: _Value, loss_fraction: _Value, timeout_us: int) -> _Value:
    """Return the mean delay of a message by its repeated frames, and by the last one's timeouts."""
    return (transmission_us + timeout_us) * loss_fraction // (1 - loss_fraction)


def compute_training_times(
    world: World,
    base_version: int,
    sensors: Integers,
    relays: Integers,
    rate_factor: float,
    time_us: int,
) -> TrainingTimes:
    """Return the times of `sensors` at `relays`, with `rate_factor` of their rates and the mean loss.

    Their step counts follow the clips that they hold at `time_us`.
    """
    phase, timing = world.get_phase(base_version), world.timing
    traits, slot_us = phase.sensors, timing.slot_us
    type_sizes = np.array(measure_round_messages(world, base_version))
    # One row serves all sensors of a fleet without types.
    rows = traits.type_index[sensors] if len(type_sizes) > 1 else [0]
    invitation_size, activations_size, gradient_size, front_size = type_sizes[rows].T
    qualities = [
        get_link_quality(world.scenario.links, "sensor", name) for name in world.relays.region_names
    ]
    regions = world.relays.region_index[relays]
    latency_us = np.array([quality.latency_us for quality in qualities])[regions]
    loss_fraction = np.array([quality.loss_fraction for quality in qualities], float)[regions]
    byte_us = 8000 / (traits.kbit_s[sensors] * rate_factor)

    def compute_message_us(
        compute_us: Integers | int, byte_count: Integers, has_loss: bool = True
    ) -> FloatArray:
        transmission_us = byte_count * byte_us
        duration_us: FloatArray = (
            np.ceil((compute_us + transmission_us + latency_us) / slot_us) * slot_us
        )
        if has_loss and loss_fraction.any():
            duration_us += compute_mean_loss_us(
                transmission_us, loss_fraction, timing.link_timeout_us
            )
        return duration_us

    activations_us = compute_message_us(traits.step_us[sensors], activations_size)
    gradient_us = compute_message_us(to_microseconds(phase.learner.relay_step_s), gradient_size)
    first_us = compute_message_us(0, invitation_size) + activations_us
    timeout_s = phase.scenario.round.step_timeout_s
    timeout_us: float | FloatArray = (
        round_up(to_microseconds(timeout_s), slot_us) if timeout_s else np.inf
    )
    middle_us = np.minimum(gradient_us + activations_us, timeout_us)
    last_us = np.minimum(gradient_us + compute_message_us(0, front_size), timeout_us)
    lossless_us = compute_message_us(0, invitation_size, has_loss=False)
    lossless_us += compute_message_us(traits.step_us[sensors], activations_size, has_loss=False)
    first_us = np.minimum(first_us, timeout_us)
    first_us[(lossless_us > timeout_us) | (world.partition.clip_counts[sensors] == 0)] = np.inf
    training, partition = phase.scenario.training, world.partition
    clip_counts = (
        partition.count_held_clips(time_us) if training.local_epochs else partition.clip_counts
    )
    step_counts = training.count_steps(clip_counts[sensors])
    training_us = first_us + (step_counts - 1) * middle_us + last_us
    if not timeout_s:  # The default follows the planned rate, so a slowed link has no slack.
        timeout_us = lossless_us * STEP_TIMEOUT_FACTOR * (rate_factor == 1)
    return TrainingTimes(
        2 * (latency_us // slot_us + 1) * slot_us,
        np.minimum(first_us, UNUSABLE_US).astype(np.int64),
        np.minimum(training_us, UNUSABLE_US).astype(np.int64),
        np.maximum(timeout_us - first_us, 0).astype(np.int64),
        np.ceil(invitation_size * byte_us).astype(np.int64),
        np.ceil(activations_size * byte_us).astype(np.int64),
        latency_us,
    )
