"""The link layer's frames, of which it repeats only those that were lost.

A message's frames are one transfer in the link model, so a link without loss pays nothing for
them. Each repeat costs its frame and a header, and follows a missing acknowledgement.
"""

import random
from typing import NamedTuple

from orbitsplit.protocol.messages import FRAME_OVERHEAD_BYTES
from orbitsplit.protocol.timing import Timing
from orbitsplit.units import compute_transmission_us

FRAMES_PER_PASS_WINDOW = 128
MIN_FRAME_BYTE_COUNT = 64
MAX_FRAME_BYTE_COUNT = 32768


class Repeats(NamedTuple):
    # The end and the size of each lost frame, in bytes of link time since the transfer's start.
    lost_frames: tuple[tuple[int, int], ...]
    delay_us: int  # for which the receiver waits for repeats after the link has fallen idle

    def count_bytes(self) -> int:
        return sum(size for _, size in self.lost_frames)

    def count_lost_bytes(self, sent_count: float) -> float:
        """Return how many of the first `sent_count` bytes on the link belong to lost frames."""
        return sum(min(max(sent_count - end + size, 0), size) for end, size in self.lost_frames)


NO_REPEATS = Repeats((), 0)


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
    offsets, lost_frames, lost_count = [], [], 0
    for offset in range(0, byte_count, frame_size):
        while generator.random() < loss_fraction:
            size = count_repeat_bytes(offset, byte_count, frame_size)
            lost_count += size
            offsets.append(offset)
            lost_frames.append((offset + lost_count, size))
    if not offsets:
        return NO_REPEATS
    delay_us = compute_repeat_delay_us(offsets, timing, kbit_s, byte_count, frame_size)
    return Repeats(tuple(lost_frames), delay_us)


def count_repeat_bytes(offset: int, byte_count: int, frame_size: int) -> int:
    """Return what one repeat of the frame at `offset` adds to a message of `byte_count`."""
    return min(frame_size, byte_count - offset) + FRAME_OVERHEAD_BYTES


def compute_repeat_delay_us(
    offsets: list[int], timing: Timing, kbit_s: float, byte_count: int, frame_size: int
) -> int:
    """`offsets` has the start of a frame for each time that it is lost, in ascending order."""
    delay_us, wait_us, previous = 0, 0, -1
    for offset in offsets:
        if offset != previous:
            wait_us = -compute_transmission_us(max(byte_count - offset - frame_size, 0), kbit_s)
        wait_us += timing.link_timeout_us
        delay_us, previous = max(delay_us, wait_us), offset
    return delay_us
