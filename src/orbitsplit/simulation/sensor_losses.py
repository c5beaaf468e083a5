"""The frames that the links of a round's sensors lose. Each is repeated until it has crossed.

They follow from the round's tag, so a relay and a battery count the same ones. The draw gives the
distance to the next lost frame, so its cost follows the losses. See journal/field-rounds.md.
"""

import hashlib
import itertools
import math
import struct
from bisect import bisect_right

import msgspec

from orbitsplit.protocol.timing import STEP_HEADER_BYTES
from orbitsplit.protocol.training.steps import (
    FrontWeights,
    Gradient,
    Invitation,
    StepMessage,
    StepRefusal,
    StepTag,
    measure_round_messages,
)
from orbitsplit.simulation.selective_repeat import compute_repeat_delay_us, count_repeat_bytes
from orbitsplit.simulation.world import World

SENSOR_FRAME_BYTE_COUNT = 2048
_unpack_words = struct.Struct("<16I").unpack


class LostFrames(msgspec.Struct, gc=False):
    byte_count: int  # of their repeats
    offsets: list[int]  # in their message, once for each loss


Losses = dict[int, LostFrames]  # by message index


class RoundLosses:
    """Message `2 * step` of a sensor is the request of that step, and the next is its reply.

    The front layers have the index of the longest round's last reply. The refusals follow that.
    """

    def __init__(self, world: World, loss_fraction: float, tag: StepTag) -> None:
        self._world = world
        self.invited_us = tag.invited_us
        self._key = f"{world.scenario.seed}/lost frames/{tag.relay}/{tag.invited_us}"
        self._log_survival = math.log1p(-loss_fraction)
        self._step_count = world.get_phase(tag.base_version).scenario.training.steps_per_round
        sizes = measure_round_messages(tag, world)
        self._byte_counts = [
            sizes.invitation,
            *[sizes.activations, sizes.gradient] * self._step_count,
            sizes.front_weights,
            *[STEP_HEADER_BYTES] * self._step_count,
        ]
        frame_counts = [-(-size // SENSOR_FRAME_BYTE_COUNT) for size in self._byte_counts]
        self._first_frames = list(itertools.accumulate(frame_counts, initial=0))
        self._losses: dict[int, Losses] = {}  # by sensor

    def get_message_index(self, message: StepMessage) -> int:
        step = message.tag.step
        if isinstance(message, StepRefusal):
            return 2 * self._step_count + 2 + step
        if isinstance(message, Invitation):
            return 0
        if isinstance(message, FrontWeights):
            return 2 * self._step_count + 1
        return 2 * step + (2 if isinstance(message, Gradient) else 1)

    def get_losses(self, sensor: int) -> Losses:
        if (losses := self._losses.get(sensor)) is None:
            losses = self._losses[sensor] = self._draw_losses(sensor)
        return losses

    def compute_delay_us(self, lost: LostFrames, index: int, kbit_s: float) -> int:
        """Return for how long an idle link awaits the repeats of message `index`."""
        timing = self._world.timing
        return compute_repeat_delay_us(
            lost.offsets, timing, kbit_s, self._byte_counts[index], SENSOR_FRAME_BYTE_COUNT
        )

    def count_repeated_bytes(self, sensor: int, step: int, is_last: bool) -> tuple[int, int]:
        """Return those of the request of `step`, and of its reply."""
        losses = self.get_losses(sensor)
        request = losses.get(2 * step)
        reply = losses.get(2 * (self._step_count if is_last else step) + 1)
        return request.byte_count if request else 0, reply.byte_count if reply else 0

    def _draw_losses(self, sensor: int) -> Losses:
        """A hash gives the uniform values, because seeding a `random.Random` takes ten times as long."""
        losses: Losses = {}
        frame, block, first_frames = 0, 0, self._first_frames
        while True:
            key = f"{self._key}/{sensor}/{block}".encode()
            for word in _unpack_words(hashlib.blake2b(key).digest()):
                distance = math.log((word + 1) / 2**32) / self._log_survival  # 0 for a lost repeat
                if distance >= first_frames[-1] - frame:
                    return losses
                frame += int(distance)
                index = bisect_right(first_frames, frame) - 1
                offset = (frame - first_frames[index]) * SENSOR_FRAME_BYTE_COUNT
                lost = losses.get(index) or losses.setdefault(index, LostFrames(0, []))
                lost.offsets.append(offset)
                lost.byte_count += count_repeat_bytes(
                    offset, self._byte_counts[index], SENSOR_FRAME_BYTE_COUNT
                )
            block += 1
