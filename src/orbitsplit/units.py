"""Simulated time is an integer number of microseconds."""

SECOND_US = 1_000_000
DAY_S = 86_400
WATT_HOUR_J = 3600.0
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


def format_bytes(byte_count: float) -> str:
    for unit, size in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if byte_count >= size:
            return f"{byte_count / size:,.1f} {unit}"
    return f"{byte_count:.0f} B"
