"""Builders of contact plans."""

import numpy as np
import pytest

from orbitsplit.contacts.blocks import BlockStore
from orbitsplit.contacts.plan import ContactPlan, build_contact_plan
from orbitsplit.contacts.rows import CONTACT_DTYPE
from orbitsplit.contacts.sources import TableSource
from orbitsplit.fleet.relays import build_relays
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import load_scenario

REGIONS = [
    {"name": "north", "latitude_deg": 47, "longitude_deg": 11, "radius_km": 500, "relay_count": 4},
    {"name": "south", "latitude_deg": -20, "longitude_deg": 179, "relay_count": 3}
    | {"relay_uplink_kbit_s": 24, "relay_downlink_kbit_s": 32},
]


@pytest.fixture
def build_world():
    """Return a builder of (scenario, relays, plan) with 30 satellites and 7 relays."""

    def build_small_world(overrides=None, cache_directory=None):
        defaults = {
            "fleet.regions": REGIONS,
            "constellation.satellite_count": 30,
            "constellation.plane_count": 3,
        }
        scenario = load_scenario(None, defaults | (overrides or {}))
        relays = build_relays(scenario)
        return scenario, relays, build_contact_plan(scenario, relays, cache_directory)

    return build_small_world


@pytest.fixture(scope="session")
def build_crosslink_plan():
    """Return a builder of a plan without relays from contact tuples or rows."""

    def build_plan(contacts, satellite_count):
        node_table = NodeTable(satellite_count, 0, 0)
        source = TableSource(
            np.array(contacts, CONTACT_DTYPE), node_table, np.zeros(satellite_count, int)
        )
        return ContactPlan(BlockStore(source, np.empty(0, int), None), pass_window_us=1)

    return build_plan
