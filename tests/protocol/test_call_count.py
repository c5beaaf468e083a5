"""A host wakes with cold caches, so a slot costs about as much as the functions that it runs."""

import sys
from collections import Counter

from tests.seeded.scenarios import COMMON_SETTINGS

from orbitsplit.experiment.analysis.preview.simulation import simulate_protocol
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.drivers import Driver
from orbitsplit.simulation.world import build_world

SETTINGS = COMMON_SETTINGS | {
    "fleet.regions": [
        {"name": "r0", "latitude_deg": 28, "longitude_deg": 86, "relay_count": 60},
        {"name": "r1", "latitude_deg": -13, "longitude_deg": -72, "relay_count": 40},
    ],
    "links.loss_fraction": 0.005,
    "links.contact_failure_fraction": 0.01,
    "links.satellite_uplink_kbit_s": 16,  # low enough for the relays to need grants
    "links.satellite_downlink_kbit_s": 32,
    "model.conv_channels": [4, 6],
}
# For one contribution, summed over the slots: the distinct functions of each, and all calls.
MAX_COUNTS = {
    "SatelliteDriver": {"function_count": 350, "call_count": 1300},
    "RelayDriver": {"function_count": 240, "call_count": 290},
}


def test_calls_for_a_contribution_are_bounded(monkeypatch):
    run_slot, counts = Driver.run_slot, {name: Counter() for name in MAX_COUNTS}

    def count_calls(driver, *arguments):
        codes = []

        def record_call(frame, event, _):
            # Whether a comprehension is a call depends on the Python version.
            name, module = frame.f_code.co_name, frame.f_globals.get("__name__", "")
            if event == "call" and name.isidentifier() and module.startswith("orbitsplit."):
                codes.append(frame.f_code)

        sys.setprofile(record_call)
        try:
            return run_slot(driver, *arguments)
        finally:
            sys.setprofile(None)
            counts[type(driver).__name__].update(
                function_count=len(set(codes)), call_count=len(codes)
            )

    monkeypatch.setattr(Driver, "run_slot", count_calls)
    result = simulate_protocol(build_world(load_scenario(None, SETTINGS)), 3000)
    assert result["failure"] is None and result["merged_count"] >= 400
    for name, max_counts in MAX_COUNTS.items():
        for key, max_count in max_counts.items():
            assert counts[name][key] / result["merged_count"] <= max_count, (name, key)
