"""Each hop costs a slot, so the default slot shrinks as the routes grow."""

from tests.protocol.harness import WINDOW_S, create_ring_scenario

import orbitsplit
from orbitsplit.scenario import apply_overrides
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

ROUND_S = 1.5 * WINDOW_S


def create_scenario(directory, satellite_count, slot_ms=None):
    overrides = {"links.slot_ms": slot_ms, "round.duration_s": ROUND_S, "stop.max_versions": 2}
    return create_ring_scenario(directory, satellite_count, overrides=overrides)


def test_short_routes_keep_the_longest_slot(tmp_path):
    assert build_world(create_scenario(tmp_path, 12)).timing.slot_us == 500_000


def test_explicit_slot_is_kept_although_it_shortens_the_rounds(tmp_path):
    timing = build_world(create_scenario(tmp_path, 160, slot_ms=500)).timing
    assert timing.slot_us == 500_000
    assert timing.round_us < ROUND_S * SECOND_US


def test_long_routes_keep_the_rounds_duration_through_an_extension(tmp_path):
    scenario, directory = create_scenario(tmp_path, 160), tmp_path / "run"
    orbitsplit.run_job(scenario, directory, process_limit=1, report=False)
    longer = apply_overrides(scenario, {"stop.max_versions": 3})
    run = orbitsplit.run_job(longer, directory, process_limit=1, report=False, resume=True)
    assert (run.info["slot_ms"], run.summary["round_duration_s"]) == (100, ROUND_S)
    assert 3 * ROUND_S < run.summary["final_time_s"] < 3 * ROUND_S + WINDOW_S / 4
    assert not any(check.violations for check in run.verdict.checks)
