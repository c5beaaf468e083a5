"""The fixed costs of a relay's cycle in P4, shared by the checker and the forecast of `plan`."""

from dataclasses import dataclass

from orbitsplit.scenario import Scenario
from orbitsplit.scenario.link_budget import ROUND_STATE_SIZE_IN_VERSIONS
from orbitsplit.tables.names import normalize_name
from orbitsplit.units import compute_transmission_us, round_up, to_microseconds

# A round trip's request and reply, and the header that names the payload's digest.
ROUND_TRIP_BYTE_COUNT = 256


@dataclass(frozen=True)
class CycleCosts:
    round_trip_us: int  # between a relay and a satellite, once per transfer
    quorum_write_us: int
    # What a transfer takes of a ground link, with its round trip and without a loss.
    fetch_byte_count: int
    upload_byte_count: int


def compute_cycle_costs(
    scenario: Scenario,
    hop_count: int,
    crosslink_kbit_s: float,
    version_byte_count: int,
    update_byte_count: int,
) -> CycleCosts:
    """A quorum write takes one contribution over `hop_count` crosslinks, and the commit over one."""
    hop_us = compute_round_trip_us(
        scenario, scenario.round.get_core_tier()
    ) + compute_transmission_us(update_byte_count, crosslink_kbit_s)
    commit_byte_count = ROUND_STATE_SIZE_IN_VERSIONS * version_byte_count
    return CycleCosts(
        compute_round_trip_us(scenario, "relay"),
        hop_count * hop_us + compute_transmission_us(commit_byte_count, crosslink_kbit_s),
        version_byte_count + ROUND_TRIP_BYTE_COUNT,
        update_byte_count + ROUND_TRIP_BYTE_COUNT,
    )


def compute_loss_factor(scenario: Scenario, region_name: str, tier: str = "relay") -> float:
    """Return how often the links of `tier` in a region send each byte, on average."""
    links = scenario.links
    fractions = [
        entry.loss_fraction
        for entry in links.impairments
        if entry.tier == tier
        and (entry.region is None or normalize_name(entry.region) == normalize_name(region_name))
    ]
    fraction = fractions[-1] if fractions else None
    return 1 / (1 - (links.loss_fraction if fraction is None else fraction))


def compute_round_trip_us(scenario: Scenario, tier: str) -> int:
    """A message arrives at the first slot boundary after its latency."""
    links = scenario.links
    latency_s = max((item.latency_s for item in links.impairments if item.tier == tier), default=0)
    return 2 * round_up(to_microseconds(latency_s) + 1, links.get_slot_us())
