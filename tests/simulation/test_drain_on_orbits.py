"""Orbits have no last contact, so the drain's timeout must restart at each of a relay's contacts."""

from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_drain import start_trial

import orbitsplit
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost
from orbitsplit.simulation import drain
from orbitsplit.units import SECOND_US

TIMEOUT_S = 3600


def run_drain(monkeypatch, faults):
    """Return the types of the outcomes of one relay, whose upload takes over `TIMEOUT_S`."""
    monkeypatch.setattr(drain, "MAX_DRAIN_GAP_US", TIMEOUT_S * SECOND_US)
    overrides = COMMON_SETTINGS | {
        "stop.max_time_s": 1500,
        "stop.max_commit_gap_s": TIMEOUT_S,
        "fleet.regions": [{"name": "r0", "latitude_deg": 0, "longitude_deg": 0, "relay_count": 1}],
        "constellation.satellite_count": 8,
        "constellation.plane_count": 1,
        "constellation.phasing": 0,
        "constellation.altitude_km": 1500,
        "constellation.inclination_deg": 0,
        "links.crosslink_range_km": 9000,
        "links.relay_uplink_kbit_s": 0.002,
        "model.conv_channels": [4, 6],
        "mobility.mobile_fraction": 0,
        "faults": faults,
    }
    trial, simulation = start_trial(orbitsplit.load_scenario(None, overrides))
    simulation.run()
    assert simulation.now_us > 2 * TIMEOUT_S * SECOND_US
    outcome_types = ContributionAcknowledged | ContributionLost
    return [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]


def test_drain_waits_for_an_upload_that_outlasts_its_timeout(monkeypatch):
    assert run_drain(monkeypatch, []) == [ContributionAcknowledged]


def test_drain_ends_although_a_permanent_outage_blocks_the_contacts(monkeypatch):
    outage = {"kind": "link_outage", "at_s": 1400, "targets": ["relay-0"]}
    assert run_drain(monkeypatch, [outage]) == [ContributionLost]
