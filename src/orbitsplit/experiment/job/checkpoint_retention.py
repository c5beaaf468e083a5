"""Which checkpoints a job keeps, so that it can continue from near any of its versions.

The versions are divided into spans, and the first checkpoint of each span is kept. A span's length
doubles as the job grows, so a job keeps at most 64, and a long one replays about 3% of its versions.
"""

from collections.abc import Sequence
from typing import Protocol, TypeVar

RECENT_CHECKPOINT_COUNT = 2  # so that one damaged checkpoint costs only one more interval
MIN_SPAN_LENGTH = 48  # The lab's checkpoint is then a tenth of its span's records.
MAX_SPAN_COUNT = 64


class Position(Protocol):
    version_count: int
    is_stopped: bool
    has_unplanned_faults: bool


_Checkpoint = TypeVar("_Checkpoint", bound=Position)


def compute_span_length(version_count: int) -> int:
    length = MIN_SPAN_LENGTH
    while version_count >= length * MAX_SPAN_COUNT:
        length *= 2
    return length


def is_span_uncovered(checkpoints: Sequence[Position], version_count: int) -> bool:
    """Return whether the span of `version_count` lacks its checkpoint. The first needs none."""
    length = compute_span_length(version_count)
    return version_count // length > (checkpoints[-1].version_count // length if checkpoints else 0)


def select_start_points(checkpoints: Sequence[_Checkpoint]) -> list[_Checkpoint]:
    """Return those that a complete job keeps: the first of each span, and the last before its stop.

    The first unplanned fault or cold start begins a span, because no replay repeats it.
    """
    running = [entry for entry in checkpoints if not entry.is_stopped]
    length = compute_span_length(running[-1].version_count if running else 0)
    spans = [
        (0, False),
        *((each.version_count // length, each.has_unplanned_faults) for each in running),
    ]
    firsts = [entry for index, entry in enumerate(running[:-1]) if spans[index + 1] > spans[index]]
    return firsts + running[-1:]


def select_retained(checkpoints: Sequence[_Checkpoint]) -> list[_Checkpoint]:
    """Return those that a running job keeps, in order."""
    kept = [*select_start_points(checkpoints), *checkpoints[-RECENT_CHECKPOINT_COUNT:]]
    return [entry for entry in checkpoints if entry in kept]
