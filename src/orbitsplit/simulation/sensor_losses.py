"""The frames that the links of a round's sensors lose. Each is repeated until it has crossed.

They follow from the round's tag, so a relay and a battery count the same ones. The draw gives the
distance to the next lost frame, so its cost follows the losses. See journal/field-rounds.md.
"""

import hashlib
import itertools
import math
import struct
from bisect import bisect_right
from collections.abc import Iterator

from orbitsplit.protocol.messages import FRAME_OVERHEAD_BYTES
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
from orbitsplit.simulation.selective_repeat import create_repeats
from orbitsplit.simulation.world import World

SENSOR_FRAME_BYTE_COUNT = 2048
_unpack_words = struct.Struct("<16I").unpack
Losses = dict[int, list[int]]  # by message index: the offset of each lost frame


class RoundLosses:
    """Message `2 * step` of a sensor is the request of that step, and the next is its reply.

    The front layers have the index of the longest round's last reply. The refusals follow that.
    """

    def __init__(self, world: World, loss_fraction: float, tag: StepTag) -> None:
        self._timing = world.timing
        self.invited_us = tag.invited_us
        self._key = f"{world.scenario.seed}/lost frames/{tag.relay}/{tag.invited_us}"
        self._loss_fraction = loss_fraction
        self._phase = world.get_phase(tag.base_version)
        self._step_count = self._phase.scenario.training.steps_per_round
        sizes = measure_round_messages(tag, world)
        self.byte_counts = [
            sizes.invitation,
            *[sizes.activations, sizes.gradient] * self._step_count,
            sizes.front_weights,
            *[STEP_HEADER_BYTES] * self._step_count,
        ]
        frame_counts = [-(-size // SENSOR_FRAME_BYTE_COUNT) for size in self.byte_counts]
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

    def measure_repeats(self, offsets: list[int], index: int, kbit_s: float) -> tuple[int, int]:
        """Return the repeated bytes of message `index`, and the wait for them on an idle link."""
        repeats = create_repeats(
            offsets, self._timing, kbit_s, self.byte_counts[index], SENSOR_FRAME_BYTE_COUNT
        )
        return repeats.count_bytes(), repeats.delay_us

    def count_repeated_bytes(self, sensor: int, step: int) -> tuple[int, int]:
        """Return those of the request of `step`, and of its reply."""
        losses, index = self.get_losses(sensor), 2 * step
        is_last = losses and step == self._phase.get_step_count(sensor)
        reply_index = 2 * self._step_count + 1 if is_last else index + 1
        return (
            self._count_bytes(losses, index) if index in losses else 0,
            self._count_bytes(losses, reply_index) if reply_index in losses else 0,
        )

    def _count_bytes(self, losses: Losses, index: int) -> int:
        byte_count = self.byte_counts[index]
        return sum(
            min(SENSOR_FRAME_BYTE_COUNT, byte_count - offset) + FRAME_OVERHEAD_BYTES
            for offset in losses[index]
        )

    def _draw_losses(self, sensor: int) -> Losses:
        losses: Losses = {}
        frame, first_frames, scale = 0, self._first_frames, math.log1p(-self._loss_fraction)
        for word in self._iterate_words(sensor):
            distance = math.log((word + 1) / 2**32) / scale  # 0 if a repeat is lost too
            if distance >= first_frames[-1] - frame:
                break
            frame += int(distance)
            index = bisect_right(first_frames, frame) - 1
            offset = (frame - first_frames[index]) * SENSOR_FRAME_BYTE_COUNT
            losses.setdefault(index, []).append(offset)
        return losses

    def _iterate_words(self, sensor: int) -> Iterator[int]:
        """Yield uniform 32-bit values. Seeding a `random.Random` takes ten times as long."""
        for block in itertools.count():
            key = f"{self._key}/{sensor}/{block}".encode()
            yield from _unpack_words(hashlib.blake2b(key).digest())
