"""The drain, while a fault without an end slows a relay's links."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario
from tests.seeded.promises import select_rows
from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_drain import start_trial

import orbitsplit
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost
from orbitsplit.units import SECOND_US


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


OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a request and a header fill most of each pass"
)


@pytest.mark.parametrize("pass_byte_count", [2400, pytest.param(300, marks=OPEN_BUG)])
def test_drain_on_short_passes_takes_at_most_twice_the_uploads_link_time(tmp_path, pass_byte_count):
    rate_factor = pass_byte_count / (WINDOW_S * 64 * 125)
    fault = {"kind": "link_outage", "targets": ["relays"], "at_s": 5, "rate_factor": rate_factor}
    overrides = {"stop.max_time_s": 10, "model.conv_channels": [8, 16], "faults": [fault]}
    scenario = create_ring_scenario(tmp_path, 6, 1, end_s=20_000, overrides=overrides)
    trial, simulation = start_trial(scenario)
    simulation.run()
    (row,) = select_rows(trial.read_history(), ContributionAcknowledged)
    link_time_s = WINDOW_S * trial.world.learner.update_byte_count / pass_byte_count
    assert row.time_us <= 2 * link_time_s * SECOND_US
