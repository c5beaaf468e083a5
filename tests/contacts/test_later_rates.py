"""A plan's crosslinks can become slower after its first hour."""

import itertools

import pytest

from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world

SCENARIO = """
constellation = { kind = "contact_plan", format = "csv", path = "plan.csv" }
fleet = { sensors_per_relay = 2, regions = [{ name = "valley", relay_count = 1 }] }
training.sensors_per_round = 2
data = { clips_per_sensor = 4, synthetic = { train_clips_per_class = 4, test_clips_per_class = 1 } }
"""


def derive_timing(directory, periods):
    """`periods` has the start, the end and the kbit/s of a ring's crosslinks."""
    rows = [
        (f"satellite-{index}", f"satellite-{(index + 1) % 6}", *period)
        for index in range(6)
        for period in periods
    ]
    rows += [
        ("relay-0", f"satellite-{index % 6}", 340 * index, 340 * index + 360, 256)
        for index in range(60)
    ]
    rows += [(destination, source, *values) for source, destination, *values in rows]
    lines = ["source,destination,start_s,end_s,kbit_s", *(",".join(map(str, row)) for row in rows)]
    directory.mkdir()
    (directory / "plan.csv").write_text("\n".join(lines))
    (directory / "scenario.toml").write_text(SCENARIO)
    return build_world(load_scenario(directory / "scenario.toml")).timing


@pytest.mark.parametrize(
    ("start_s", "end_s", "expected_kbit_s"),
    [(4000, 20000, 150), (600, 1800, 150), (9000, 10000, 150), (9000, 9020, 10000)],
)
def test_periods_suit_the_slowest_lasting_rate(tmp_path, start_s, end_s, expected_kbit_s):
    periods = [(0, start_s, 10000), (start_s, end_s, 150), (end_s, 21000, 10000)]
    timing = derive_timing(tmp_path / "changing", periods)
    expected = derive_timing(tmp_path / "constant", [(0, 21000, expected_kbit_s)])
    assert (timing.write_us, timing.handoff_lead_us) == (
        expected.write_us,
        expected.handoff_lead_us,
    )


def test_slow_period_is_found_among_many_changes(tmp_path):
    """The rate changes 400 times, and 64 evenly spaced changes skip the one at 9000 s."""
    edges_s = [*range(0, 9000, 45), 9000, *range(10000, 21001, 55)]
    periods = [
        (start_s, end_s, 150 if start_s == 9000 else 10000 + index % 2)
        for index, (start_s, end_s) in enumerate(itertools.pairwise(edges_s))
    ]
    expected = derive_timing(tmp_path / "constant", [(0, 21000, 150)])
    assert derive_timing(tmp_path / "changing", periods).write_us == expected.write_us
