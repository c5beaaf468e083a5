"""The estimate that admits a job covers the blocks of its sensors' moves."""

import tracemalloc

from tests.experiment.studies import TINY_SCENARIO

from orbitsplit import load_scenario
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.execution.capacity import Resources, estimate_job_resources
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def estimate_memory(world):
    size = measure_job_size(world)
    return estimate_job_resources(size, 1, Resources(100, 1, 1 << 40)).memory_byte_count


def test_estimate_covers_the_moves_of_fast_sensors(tmp_path):
    worlds = []
    for fraction in (0, 1):
        overrides = {"fleet.sensors_per_relay": 300, "mobility.mobile_fraction": fraction}
        overrides |= {"mobility.mean_dwell_s": 1} if fraction else {}
        worlds.append(build_world(load_scenario(TINY_SCENARIO, overrides), tmp_path))
    added_byte_count = estimate_memory(worlds[1]) - estimate_memory(worlds[0])
    tracemalloc.start()
    try:
        worlds[1].mobility.prepare_until(1800 * SECOND_US)
        peak_byte_count = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_byte_count <= added_byte_count <= 1.5 * peak_byte_count


def test_short_trace_is_not_extrapolated(tmp_path):
    rows = [f"0,{sensor},{(sensor // 8 + 1) % 6}" for sensor in range(48)]
    (tmp_path / "moves.csv").write_text("\n".join(["time_s,sensor,relay", *rows]))
    scenario = load_scenario(TINY_SCENARIO, {"mobility.trace_path": str(tmp_path / "moves.csv")})
    mobility = build_world(scenario, tmp_path).mobility
    mobility.prepare_until(7200 * SECOND_US)
    stored_byte_count = sum(path.stat().st_size for path in tmp_path.glob("mobility-*/*"))
    assert 0.9 < mobility.estimate_cache_bytes(7200 * SECOND_US) / stored_byte_count < 1.1
