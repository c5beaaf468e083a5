"""Names of contributions, as users see them."""

import re

from orbitsplit.errors import InputError

_CONTRIBUTION_PATTERN = re.compile(r"relay-(0|[1-9][0-9]{0,11})\.v(0|[1-9][0-9]{0,11})")


def format_contribution_id(relay: int, base_version: int) -> str:
    return f"relay-{relay}.v{base_version}"


def parse_contribution_id(contribution_id: str) -> tuple[int, int]:
    """Return the relay and the base version."""
    match = _CONTRIBUTION_PATTERN.fullmatch(contribution_id)
    if match is None:
        raise InputError(f"{contribution_id!r} is not a contribution id such as 'relay-12.v7'")
    return int(match[1]), int(match[2])


def list_region_columns(region_name: str) -> tuple[str, str]:
    """Return the columns of `metrics.csv` with a region's macro recall and accuracy."""
    name = "".join(item if item.isprintable() and item != " " else "_" for item in region_name)
    return f"region_{name}_macro_recall", f"region_{name}_accuracy"


def parse_ranges(text: str) -> list[range]:
    """Return the indices of a text such as `0-3 7`."""
    ends = (item.partition("-") for item in text.split())
    return [range(int(first), int(last or first) + 1) for first, _, last in ends]
