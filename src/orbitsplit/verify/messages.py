"""Phrases that several checks' messages share."""

from orbitsplit.units import to_seconds


def describe_earlier_contacts(start_us: int) -> str:
    return f"before {format_time(start_us)}, when an earlier release may have had other contacts"


def format_time(time_us: float) -> str:
    return f"{to_seconds(time_us):.6f}".rstrip("0").rstrip(".") + " s"
