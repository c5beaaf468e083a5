"""The link layer's frames, of which it repeats only those that were lost.

A message's frames are one transfer in the link model, so a link without loss pays nothing for
them. Each repeat costs its frame and a header, and follows a missing acknowledgement.
"""

import random
from typing import NamedTuple

from msgspec.structs import replace

from orbitsplit.protocol.messages import FRAME_OVERHEAD_BYTES
from orbitsplit.protocol.policies import create_generator
from orbitsplit.protocol.timing import Timing
from orbitsplit.protocol.training.steps import (
    Activations,
    FrontWeights,
    Gradient,
    Invitation,
    StepMessage,
    StepTag,
    measure_step_message,
)
from orbitsplit.simulation.world import World
from orbitsplit.units import compute_transmission_us

FRAMES_PER_PASS_WINDOW = 128
MIN_FRAME_BYTE_COUNT = 64
MAX_FRAME_BYTE_COUNT = 32768
SENSOR_FRAME_BYTE_COUNT = 2048


class Repeats(NamedTuple):
    # The end and the size of each lost frame, in bytes of link time since the transfer's start.
    lost_frames: tuple[tuple[int, int], ...]
    delay_us: int  # for which the receiver waits for repeats after the link has fallen idle

    def count_bytes(self) -> int:
        return sum(size for _, size in self.lost_frames)

    def count_lost_bytes(self, sent_count: float) -> float:
        """Return how many of the first `sent_count` bytes on the link belong to lost frames."""
        return sum(min(max(sent_count - end + size, 0), size) for end, size in self.lost_frames)


def compute_frame_byte_count(timing: Timing, kbit_s: float) -> int:
    byte_count = int(kbit_s * timing.pass_window_us / FRAMES_PER_PASS_WINDOW / 8000)
    return min(max(byte_count, MIN_FRAME_BYTE_COUNT), MAX_FRAME_BYTE_COUNT)


def draw_repeats(
    generator: random.Random,
    timing: Timing,
    loss_fraction: float,
    kbit_s: float,
    byte_count: int,
    frame_size: int,
) -> Repeats:
    lost_frames, lost_count, delay_us = [], 0, 0
    for offset in range(0, byte_count, frame_size):
        size = min(frame_size, byte_count - offset)
        wait_us = -compute_transmission_us(byte_count - offset - size, kbit_s)
        while generator.random() < loss_fraction:
            lost_count += size + FRAME_OVERHEAD_BYTES
            lost_frames.append((offset + lost_count, size + FRAME_OVERHEAD_BYTES))
            wait_us += timing.link_timeout_us
        delay_us = max(delay_us, wait_us)
    return Repeats(tuple(lost_frames), delay_us)


def draw_sensor_repeats(
    world: World, loss_fraction: float, sensor: int, message: StepMessage, kbit_s: float
) -> Repeats:
    """Return the repeats of `message` on the link of `sensor`, which repeats every lost frame.

    The lost frames follow from the message's tag, so a relay and a battery count the same ones.
    """
    tag, purpose = message.tag, f"lost frames of {type(message).__name__}"
    generator = create_generator(
        world.scenario.seed, purpose, sensor, tag.relay, tag.invited_us, tag.step
    )
    byte_count = measure_step_message(message, world)
    return draw_repeats(
        generator, world.timing, loss_fraction, kbit_s, byte_count, SENSOR_FRAME_BYTE_COUNT
    )


def count_repeated_bytes(
    world: World, loss_fraction: float, sensor: int, tag: StepTag
) -> tuple[int, int]:
    """Return the repeated bytes of the message that `sensor` answers with `tag`, and of that reply."""
    step_count = world.get_phase(tag.base_version).scenario.training.steps_per_round
    request = (
        Gradient({}, replace(tag, step=tag.step - 1))
        if tag.step
        else Invitation({}, tag, b"", 0, 0)
    )
    reply = Activations({}, tag) if tag.step < step_count else FrontWeights({}, tag)
    kbit_s = world.sensors.kbit_s.item(sensor)
    return (
        draw_sensor_repeats(world, loss_fraction, sensor, request, kbit_s).count_bytes(),
        draw_sensor_repeats(world, loss_fraction, sensor, reply, kbit_s).count_bytes(),
    )
