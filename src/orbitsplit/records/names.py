"""Names of nodes and contributions, as users see them."""

import re
from dataclasses import dataclass

from orbitsplit.errors import InputError

_NODE_PATTERN = re.compile(r"(satellite|relay|sensor)-(0|[1-9][0-9]{0,11})")
_CONTRIBUTION_PATTERN = re.compile(r"relay-(0|[1-9][0-9]{0,11})\.v(0|[1-9][0-9]{0,11})")


@dataclass(frozen=True)
class NodeNames:
    """Converts between names and node numbers: satellites first, then relays, then sensors."""

    satellite_count: int
    relay_count: int
    sensor_count: int

    def format(self, node: int) -> str:
        if node < self.satellite_count:
            return f"satellite-{node}"
        if node < self.satellite_count + self.relay_count:
            return f"relay-{node - self.satellite_count}"
        return f"sensor-{node - self.satellite_count - self.relay_count}"

    def parse(self, name: str) -> int:
        match = _NODE_PATTERN.fullmatch(name)
        if match is None:
            raise InputError(f"{name!r} is not a node name: use satellite-N, relay-N or sensor-N")
        tier, index = match[1], int(match[2])
        first_node, count = {
            "satellite": (0, self.satellite_count),
            "relay": (self.satellite_count, self.relay_count),
            "sensor": (self.satellite_count + self.relay_count, self.sensor_count),
        }[tier]
        if index >= count:
            raise InputError(f"{name!r} does not exist: the {tier} count is {count}")
        return first_node + index


def format_contribution_id(relay: int, base_version: int) -> str:
    return f"relay-{relay}.v{base_version}"


def parse_contribution_id(contribution_id: str) -> tuple[int, int]:
    """Return the relay and the base version."""
    match = _CONTRIBUTION_PATTERN.fullmatch(contribution_id)
    if match is None:
        raise InputError(f"{contribution_id!r} is not a contribution id such as 'relay-12.v7'")
    return int(match[1]), int(match[2])
