"""Keeps decoded audio at its time in the recording, although damaged frames are lost."""

import math

from orbitsplit.errors import InputError

MAX_SHIFT_S = 0.05  # Above the rounding of containers' timestamps.
MAX_SILENCE_S = 3600.0  # For one file: a damaged timestamp can have any value.


class Timeline:
    """`lost_intervals_s` have unreliable audio; one ends at infinity if later times are unknown.

    `length_warning` describes a header whose length disagrees with the file's size.
    `rounding_error` is the largest error of a sample, at a full scale of 1; `is_lossy` adds more.
    `sample_rates_hz` are those at which the decoded parts were recorded.
    """

    def __init__(self) -> None:
        self.lost_intervals_s: list[tuple[float, float]] = []
        self.length_warning: str | None = None
        self.is_lossy, self.rounding_error = False, 0.0
        self.sample_rates_hz: set[int] = set()
        self.position_s = 0.0
        self.origin_s: float | None = None  # The timestamp of position 0.
        self._confirmed_s = 0.0  # The end of the last frame that had a timestamp.
        self._silence_s = 0.0

    def add_frame(self, timestamp_s: float | None, duration_s: float) -> float:
        """Return the seconds of silence that must precede the frame."""
        gap_s = 0.0
        if timestamp_s is not None:
            offset_s = timestamp_s - self.position_s
            if self.origin_s is None or offset_s < self.origin_s - MAX_SHIFT_S:  # a joined file
                self.origin_s = offset_s
            if offset_s - self.origin_s > MAX_SILENCE_S - self._silence_s + MAX_SHIFT_S:
                self.mark_times_unknown()
            elif offset_s - self.origin_s > MAX_SHIFT_S:
                gap_s = offset_s - self.origin_s
                self._silence_s += gap_s
                self.lost_intervals_s.append((self._confirmed_s, self.position_s + gap_s))
            self._confirmed_s = self.position_s + gap_s + duration_s
        self.position_s += gap_s + duration_s
        return gap_s

    def mark_times_unknown(self) -> None:
        if not self.lost_intervals_s or self.lost_intervals_s[-1][1] < math.inf:
            self.lost_intervals_s.append((self.position_s, math.inf))

    def check_segment(self, start_s: float, end_s: float) -> None:
        """Raise `InputError`, without the file's name, if the segment overlaps a lost interval."""
        for interval_s in self.lost_intervals_s:
            if start_s < interval_s[1] and end_s > interval_s[0]:
                raise InputError(_describe_interval(*interval_s))

    def list_warnings(self) -> list[str]:
        """Return the length's flaw and the first damage, without the file's name."""
        warnings = [self.length_warning] if self.length_warning else []
        return warnings + [_describe_interval(*interval) for interval in self.lost_intervals_s[:1]]


def _describe_interval(start_s: float, end_s: float) -> str:
    if end_s == math.inf:
        return f"damaged at {start_s:.2f} s, so the times of later samples are unknown"
    return f"damaged from {start_s:.2f} to {end_s:.2f} s"
