"""The drain, while a fault without an end slows a relay's links."""

import pytest
from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_drain import start_trial

import orbitsplit
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost


def list_outcome_types(rate_factor, target="relays"):
    fault = {"kind": "link_outage", "targets": [target], "at_s": 60, "rate_factor": rate_factor}
    overrides = COMMON_SETTINGS | {
        "fleet.regions": [{"name": "r0", "latitude_deg": 0, "longitude_deg": 10, "relay_count": 1}],
        "constellation.satellite_count": 5,
        "constellation.plane_count": 1,
        "constellation.phasing": 0,
        "constellation.altitude_km": 2500,
        "links.crosslink_range_km": 20_000,
        "links.always_connected": True,
        "links.relay_uplink_kbit_s": 2,
        "model.conv_channels": [8, 16],
        "mobility.mobile_fraction": 0,
        "training.sensor_step_s": 40,
        "stop.max_time_s": 70,
        "faults": [fault],
    }
    trial, simulation = start_trial(orbitsplit.load_scenario(None, overrides))
    simulation.run()
    outcome_types = ContributionAcknowledged | ContributionLost
    return [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]


@pytest.mark.parametrize("rate_factor", [0.1, 0.001])
def test_drain_waits_for_an_upload_on_a_slowed_link(rate_factor):
    assert list_outcome_types(rate_factor) == [ContributionAcknowledged]


def test_drain_waits_for_an_upload_to_slowed_satellites():
    assert list_outcome_types(0.001, "satellites") == [ContributionAcknowledged]


def test_drain_ends_if_a_slowed_link_delivers_nothing():
    assert list_outcome_types(1e-9) == [ContributionLost]
