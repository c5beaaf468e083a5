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
