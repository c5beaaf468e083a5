"""The fixed costs of a relay's cycle in P4, shared by the checker and the forecast of `plan`."""

from dataclasses import dataclass

from orbitsplit.scenario import Scenario
from orbitsplit.scenario.link_budget import ROUND_STATE_SIZE_IN_VERSIONS
from orbitsplit.units import compute_transmission_us, round_up, to_microseconds

# A round trip's request and reply, and the header that names the payload's digest.
ROUND_TRIP_BYTE_COUNT = 256


@dataclass(frozen=True)
class CycleCosts:
    round_trip_us: int  # between a relay and a satellite, once per transfer
    quorum_write_us: int
    # What a transfer takes of a ground link, with its round trip and the lost chunks.
    fetch_byte_count: float
    upload_byte_count: float


def compute_cycle_costs(
    scenario: Scenario,
    hop_count: int,
    crosslink_kbit_s: float,
    version_byte_count: int,
    update_byte_count: int,
) -> CycleCosts:
    """A quorum write takes one contribution over `hop_count` crosslinks, and the commit over one."""
    links = scenario.links
    loss_fraction = max(
        [links.loss_fraction]
        + [entry.loss_fraction or 0 for entry in links.impairments if entry.tier == "relay"]
    )
    hop_us = _compute_round_trip_us(scenario, "crosslink") + compute_transmission_us(
        update_byte_count, crosslink_kbit_s
    )
    commit_byte_count = ROUND_STATE_SIZE_IN_VERSIONS * version_byte_count
    return CycleCosts(
        _compute_round_trip_us(scenario, "relay"),
        hop_count * hop_us + compute_transmission_us(commit_byte_count, crosslink_kbit_s),
        _add_overhead(version_byte_count, loss_fraction),
        _add_overhead(update_byte_count, loss_fraction),
    )


def _add_overhead(byte_count: int, loss_fraction: float) -> float:
    """Add the round trip, and the mean share of chunks that the link repeats."""
    return (byte_count + ROUND_TRIP_BYTE_COUNT) / (1 - loss_fraction)


def _compute_round_trip_us(scenario: Scenario, tier: str) -> int:
    """A message arrives at the first slot boundary after its latency."""
    links = scenario.links
    latency_s = max((item.latency_s for item in links.impairments if item.tier == tier), default=0)
    return 2 * round_up(to_microseconds(latency_s) + 1, links.slot_ms * 1000)
