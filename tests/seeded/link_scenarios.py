"""Gives a trial on orbits several shells or limited crosslinks, and rates that follow the geometry."""

import random
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.scenario.sections.world import Shell

RATE_FACTORY = f"{Path(__file__).with_name('range_rates.py')}:RangeRates"
SHELL_SIZES = ([50, 30], [40, 40], [40, 20, 20])  # The faults' targets are among 80 satellites.
PLANE_SIZE = 10


def add_shells(seed, scenario):
    """A trial with a plan file stays the same."""
    generator, links = random.Random(f"shells {seed}"), scenario.links
    if scenario.constellation.path:
        return scenario
    shells = tuple(
        Shell(
            kind=generator.choice(["walker_delta", "walker_delta", "walker_star"]),
            satellite_count=count,
            plane_count=count // PLANE_SIZE,
            altitude_km=generator.choice([580, 620, 700]),
            inclination_deg=generator.choice([53, 60, 70]),
            first_node_longitude_deg=generator.choice([None, generator.randrange(360)]),
        )
        for count in generator.choice(SHELL_SIZES)
    )
    if links.crosslink_topology == "range":
        links = replace(links, max_crosslink_count=generator.choice([None, 3, 4, 4, 6]))
    return replace(
        scenario, constellation=replace(scenario.constellation, shells=shells), links=links
    )


def add_rates(seed, scenario):
    """A trial with a plan file stays the same."""
    generator, links = random.Random(f"rates {seed}"), scenario.links
    if scenario.constellation.path:
        return scenario
    tiers = ("relay_uplink", "relay_downlink", "station_uplink", "station_downlink", "crosslink")
    arguments = {
        "nominal_kbit_s": {
            tier: getattr(links, f"{tier}_kbit_s")
            / generator.choice([1, 1, 30] if "relay" in tier else [1])
            for tier in tiers
            if generator.random() < 0.8
        },
        "min_elevation_deg": generator.choice([0, 0, 13]),
        "has_outages": generator.random() < 0.3,
    }
    links = replace(
        links,
        rate_factory=RATE_FACTORY,
        rate_arguments=arguments,
        rate_interval_s=generator.choice([12.5, 30, 30, 100]),
    )
    return replace(scenario, links=links)
