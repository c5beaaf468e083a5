"""With local epochs, no sensor's step count stands for another's."""

import random
from collections import Counter

import pytest

from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.protocol.training.selection import select_sensors
from orbitsplit.protocol.training.stragglers import plan_step_limits, reserve_returns
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run


@pytest.fixture
def assign_steps(tmp_path):
    """Return a function from some sensors' step counts to overrides. The other sensors take 2."""

    def assign_steps(step_counts, slow_step_s=4):
        rows = [
            f"{sensor},{(7 * sensor + index) % 160}\n"
            for sensor in range(48)
            for index in range(4 * step_counts.get(sensor, 2))
        ]
        (tmp_path / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
        (tmp_path / "sensors.csv").write_text(f"sensor,sensor_step_s\n0,{slow_step_s}\n")
        return {
            "data.partition_path": str(tmp_path / "partition.csv"),
            "sensors.path": str(tmp_path / "sensors.csv"),
            "mobility.mobile_fraction": 0,
            "training.local_epochs": 1,
            "training.steps_per_round": 4,  # The default, in place of the scenario's.
            "training.sensors_per_round": 8,
            "stop.max_versions": 2,
        }

    return assign_steps


def count_first_steps(run):
    """Return by sensor the steps of relay 0 on version 0."""
    rows = [row for row in run.read_relay_history() if isinstance(row, events.GradientsSent)]
    return Counter(
        item for row in rows if (row.relay, row.base_version) == (0, 0) for item in row.sensors
    )


def test_large_sensor_elsewhere_makes_no_straggler(run_tiny, assign_steps):
    run = run_tiny("run", assign_steps({0: 12, 47: 150}, slow_step_s=40))
    assert count_first_steps(run)[0] == 12
    assert "sensor-0" not in (run.summary["slow_sensor_note"] or "")


@pytest.mark.parametrize("scheme", ["merged", "splitfed_v1"])
def test_sensor_with_too_many_steps_delays_no_commit(run_tiny, assign_steps, scheme):
    run = run_tiny("run", assign_steps({0: 600}) | {"training.scheme": scheme})
    counts = count_first_steps(run)
    assert 50 < counts[0] < 600 and counts[1] == 2
    assert "first steps: sensor-0 " in run.summary["slow_sensor_note"]
    assert verify_run(run.path).passed
    rows = [row for row in run.read_relay_history() if isinstance(row, events.TrainingFinished)]
    assert next(row.clip_count for row in rows if row.relay == 0) == 4 * counts.total()


@pytest.mark.parametrize("loss_fraction", [0, 0.05])
def test_large_sensor_returns_its_layers_under_splitfed_v1(run_tiny, assign_steps, loss_fraction):
    overrides = assign_steps({0: 600}) | {"training.scheme": "splitfed_v1"}
    if loss_fraction:
        overrides["links.impairments"] = [{"tier": "sensor", "loss_fraction": loss_fraction}]
    run = run_tiny("run", overrides | {"energy.deplete_batteries": True})
    rows = [row for row in run.read_history() if getattr(row, "base_version", None) == 0]
    assert [row.sensor for row in rows if isinstance(row, events.FrontReturned)] == [0]
    assert not [row for row in rows if isinstance(row, events.StepRefused) and row.sensor == 0]
    assert verify_run(run.path).passed


def test_copy_of_a_straggler_without_a_return_is_dropped(run_tiny, assign_steps):
    fault = {"kind": "crash", "targets": ["sensor-0"], "at_s": 300, "duration_s": 5000}
    run = run_tiny(
        "run", assign_steps({0: 600}) | {"training.scheme": "splitfed_v1", "faults": [fault]}
    )
    counts = count_first_steps(run)
    rows = [row for row in run.read_relay_history() if isinstance(row, events.TrainingFinished)]
    assert counts[0] > 2
    assert next(row.clip_count for row in rows if row.relay == 0) == 4 * (
        counts.total() - counts[0]
    )


@pytest.mark.parametrize(("return_us", "expected"), [(1, 10), (5, 6), (10, 12)])
def test_layers_return_only_if_the_fastest_sensor_still_finishes(return_us, expected):
    assert reserve_returns({0: [1] * 3, 1: [*[1] * 20, return_us]}, 12) == expected


def test_step_limits_follow_each_sensors_own_steps():
    assert plan_step_limits({0: [1] * 3, 1: [2] * 4, 2: [1] * 20}, 12) == {2: 8}


def test_moving_sensors_weights_ignore_another_relays_steps(load_tiny, assign_steps):
    def count_draws(step_counts):
        overrides = assign_steps(step_counts) | {"training.sensors_per_round": 2}
        overrides |= {"mobility.mobile_fraction": 0.5, "mobility.mean_dwell_s": 10}
        world = build_world(load_tiny(overrides))
        return [select_sensors(world, 0, 0, random.Random(seed), {}, set()) for seed in range(200)]

    assert count_draws({47: 150}) == count_draws({})


def test_plan_uses_each_sensors_steps(load_tiny, assign_steps):
    equal = preview_scenario(load_tiny(assign_steps({})))
    unequal, extreme = (
        preview_scenario(load_tiny(assign_steps(dict.fromkeys(range(40, 48), count))))
        for count in (20, 2000)  # The first fits each round, and the second lasts longer than 3W.
    )
    sizes = equal["bytes"]
    added_count = 8 * 18 * (sizes["step_uplink"] + sizes["step_downlink"])
    assert (
        unequal["bytes"]["sensor_tier_per_version"]
        == sizes["sensor_tier_per_version"] + added_count
    )
    # In the two versions, the last relay trains once with 2,000 steps, and not twice with 2.
    relay_byte_count = sizes["sensor_tier_per_version"] // 6
    added_count = 8 * 1998 * (sizes["step_uplink"] + sizes["step_downlink"])
    assert 2 * extreme["bytes"]["sensor_tier_per_version"] == 11 * relay_byte_count + added_count
    assert extreme["three_window_promise"]["feasible"]
