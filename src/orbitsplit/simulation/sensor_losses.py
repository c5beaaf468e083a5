"""The frames that the links of a round's sensors lose. Each is repeated until it has crossed.

They follow from the round's tag, so a relay and a battery count the same ones. The draw gives the
distance to the next lost frame, so its cost follows the losses. See journal/field-rounds.md.
"""

import functools
import hashlib
import itertools
import math
import struct
from bisect import bisect_right
from collections.abc import Collection, Iterable

from orbitsplit.protocol.timing import STEP_HEADER_BYTES
from orbitsplit.protocol.training.steps import (
    MessageSizes,
    RepeatedBytes,
    StepTag,
    measure_round_messages,
)
from orbitsplit.simulation.exchange_times import compute_mean_loss_us
from orbitsplit.simulation.selective_repeat import compute_repeat_delay_us, count_repeat_bytes
from orbitsplit.simulation.world import World
from orbitsplit.units import compute_transmission_us

SENSOR_FRAME_BYTE_COUNT = 2048
_unpack_words = struct.Struct("<16I").unpack

# A message's link time, its repeated bytes, the repeats' time less its mean, and that mean.
Transfer = tuple[int, int, int, int]
# Those of one link: by index for the messages that lose a frame, and by size for the others.
# The third item has each message's size, by index.
Transfers = tuple[dict[int, Transfer], dict[int, Transfer], list[int]]


class RoundLosses:
    """Messages are numbered by `get_message_index`."""

    def __init__(self, world: World, loss_fraction: float, tag: StepTag) -> None:
        self.invited_us, self.loss_fraction = tag.invited_us, loss_fraction
        self._timing = world.timing
        self._key = f"{world.scenario.seed}/lost frames/{tag.relay}/{tag.invited_us}".encode()
        step_count = world.get_phase(tag.base_version).scenario.training.steps_per_round
        self._sensors = world.sensors
        self._sizes = measure_round_messages(world, tag.base_version)  # by sensor type
        self._messages = [_list_messages(sizes, step_count) for sizes in self._sizes]  # likewise
        self._repeated_bytes: RepeatedBytes = {}
        self._transfers: dict[tuple[int, float], Transfers] = {}  # by sensor and rate

    def count_repeated_bytes(self, sensors: Iterable[int]) -> RepeatedBytes:
        """The result can have further sensors, and has none if the links lose no frame."""
        for sensor in sensors if self.loss_fraction else ():
            if sensor not in self._repeated_bytes:
                self.draw_offsets(sensor)
        return self._repeated_bytes

    def count_bytes(self, sensors: Collection[int], index: int) -> int:
        """Return the bytes of message `index` on the links of all `sensors`, without repeats."""
        messages = self._messages
        if len(messages) == 1:
            return len(sensors) * messages[0][0][index]
        return sum(messages[item][0][index] for item in map(self._sensors.type_index.item, sensors))

    def get_transfers(self, sensor: int, kbit_s: float) -> Transfers:
        if transfers := self._transfers.get((sensor, kbit_s)):
            return transfers
        timing, lossy, type_index = self._timing, {}, self._get_type_index(sensor)
        sizes, byte_counts = self._sizes[type_index], self._messages[type_index][0]
        planned = _plan_transfers(sizes, kbit_s, self.loss_fraction, timing.link_timeout_us)
        for index, offsets in self.draw_offsets(sensor).items() if self.loss_fraction else ():
            size, repeated_count = byte_counts[index], self._repeated_bytes[sensor][index]
            lossless_us, _, _, mean_us = planned[size]
            link_us = compute_transmission_us(size + repeated_count, kbit_s)
            link_us += compute_repeat_delay_us(
                offsets, timing, kbit_s, size, SENSOR_FRAME_BYTE_COUNT
            )
            lossy[index] = (link_us, repeated_count, link_us - lossless_us - mean_us, mean_us)
        transfers = self._transfers[sensor, kbit_s] = (lossy, planned, byte_counts)
        return transfers

    def draw_offsets(self, sensor: int) -> dict[int, list[int]]:
        """Return by message the offset of a frame for each time that it is lost.

        A hash gives the uniform values, because seeding a `random.Random` takes ten times as long.
        """
        offsets: dict[int, list[int]] = {}
        counts = self._repeated_bytes[sensor] = {}
        byte_counts, first_frames = self._messages[self._get_type_index(sensor)]
        frame = block = 0
        log_survival, frame_count = math.log1p(-self.loss_fraction), first_frames[-1]
        while True:
            key = b"%b/%d/%d" % (self._key, sensor, block)
            for word in _unpack_words(hashlib.blake2b(key).digest()):
                distance = math.log((word + 1) / 2**32) / log_survival  # 0 for a lost repeat
                if distance >= frame_count - frame:
                    return offsets
                frame += int(distance)
                index = bisect_right(first_frames, frame) - 1
                offset = (frame - first_frames[index]) * SENSOR_FRAME_BYTE_COUNT
                count = count_repeat_bytes(offset, byte_counts[index], SENSOR_FRAME_BYTE_COUNT)
                if index in offsets:
                    offsets[index].append(offset)
                    counts[index] += count
                else:
                    offsets[index], counts[index] = [offset], count
            block += 1

    def _get_type_index(self, sensor: int) -> int:
        return self._sensors.type_index.item(sensor) if len(self._sizes) > 1 else 0


@functools.lru_cache(maxsize=128)
def _list_messages(sizes: MessageSizes, step_count: int) -> tuple[list[int], list[int]]:
    """Return by index each message's bytes and first frame. The frames' total follows the last."""
    byte_counts = [sizes.invitation, *[sizes.activations, sizes.gradient] * step_count]
    byte_counts += [sizes.front_weights, *[STEP_HEADER_BYTES] * step_count]
    frame_counts = [-(-size // SENSOR_FRAME_BYTE_COUNT) for size in byte_counts]
    return byte_counts, list(itertools.accumulate(frame_counts, initial=0))


@functools.lru_cache(maxsize=512)  # the sensors of one relay in a few jobs
def _plan_transfers(
    sizes: MessageSizes, kbit_s: float, loss_fraction: float, timeout_us: int
) -> dict[int, Transfer]:
    """Return by size the transfer of a message without a lost frame."""
    transfers = {}
    for size in {*sizes, STEP_HEADER_BYTES}:
        link_us = compute_transmission_us(size, kbit_s)
        mean_us = int(compute_mean_loss_us(link_us, loss_fraction, timeout_us))
        transfers[size] = (link_us, 0, -mean_us, mean_us)
    return transfers
