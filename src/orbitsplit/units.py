"""Simulated time is an integer number of microseconds."""

SECOND_US = 1_000_000
NEVER_US = 2**62


def to_microseconds(seconds: float) -> int:
    return round(seconds * SECOND_US)


def to_seconds(microseconds: float) -> float:
    return microseconds / SECOND_US


def compute_transmission_us(byte_count: float, kbit_s: float) -> int:
    """Return the time that `byte_count` bytes occupy a link of `kbit_s`, rounded up."""
    return int(-(-byte_count * 8000 // kbit_s))


def round_up(time_us: int, slot_us: int) -> int:
    """Return the first slot boundary at or after `time_us`."""
    return -(-time_us // slot_us) * slot_us
