"""Slow, silent and moving sensors delay a relay no longer than they must, and lose no work."""

from collections import Counter

import pytest

import orbitsplit
from orbitsplit.records import events
from orbitsplit.records.log import read_rows
from orbitsplit.records.scheduled_rounds import resolve_schedules
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US


def list_rows(run_directory, row_type, pattern="*"):
    paths = sorted(run_directory.glob(f"history/{pattern}.log"))
    rows = resolve_schedules(row for path in paths for row in read_rows(path))
    return [row for row in rows if isinstance(row, row_type)]


@pytest.fixture
def run_tiny(repository_directory, tmp_path):
    def run_job(name, overrides, process_limit=1):
        return orbitsplit.run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / name,
            overrides=overrides,
            process_limit=process_limit,
            report=False,
        )

    return run_job


@pytest.fixture
def slow_sensor_overrides(tmp_path):
    (tmp_path / "slow.csv").write_text("sensor,sensor_kbit_s\n0,0.01\n")
    return {
        "sensors.path": str(tmp_path / "slow.csv"),
        "training.sensors_per_round": 8,
        "training.steps_per_round": 8,
        "mobility.mobile_fraction": 0,
        "stop.max_versions": 2,
    }


@pytest.mark.parametrize("cause", ["timeout", "move"])
def test_relay_sends_when_its_training_ends(run_tiny, slow_sensor_overrides, tmp_path, cause):
    if cause == "timeout":
        slow_sensor_overrides["round.step_timeout_s"] = 30
    else:
        (tmp_path / "moves.csv").write_text("time_s,sensor,relay\n100,0,3\n")
        del slow_sensor_overrides["mobility.mobile_fraction"]
        slow_sensor_overrides["mobility.trace_path"] = str(tmp_path / "moves.csv")
    run = run_tiny("run", slow_sensor_overrides)
    finished = list_rows(tmp_path / "run", events.TrainingFinished, "relay-0")[0]
    sent = list_rows(tmp_path / "run", events.ContributionSent, "relay-0")[0]
    assert sent.time_us == finished.time_us < (90 if cause == "timeout" else 160) * SECOND_US
    assert sent.clip_count == 7 * 8 * 4
    assert run.verdict.passed


def test_steps_are_used_when_every_sensor_leaves(run_tiny, tmp_path):
    moves = "".join(f"25,{sensor},3\n" for sensor in range(8))
    (tmp_path / "moves.csv").write_text(f"time_s,sensor,relay\n{moves}")
    overrides = {
        "mobility.trace_path": str(tmp_path / "moves.csv"),
        "training.steps_per_round": 20,
        "stop.max_versions": 1,
    }
    run = run_tiny("run", overrides)
    steps = list_rows(tmp_path / "run", events.GradientsSent, "relay-0")
    [sent] = list_rows(tmp_path / "run", events.ContributionSent, "relay-0")
    assert 0 < len(steps) < 20
    assert sent.clip_count == 4 * sum(len(row.sensors) for row in steps)
    assert list_rows(tmp_path / "run", events.ContributionAcknowledged, "relay-0")
    assert run.verdict.passed


def test_job_that_ends_during_a_round_records_the_same_history_with_any_runtime_key(
    run_tiny, tmp_path
):
    (tmp_path / "slow.csv").write_text(
        "sensor,sensor_step_s\n" + "".join(f"{index},900\n" for index in range(8))
    )
    overrides = {
        "sensors.path": str(tmp_path / "slow.csv"),  # All sensors of relay 0 are slow.
        "training.sensors_per_round": 8,
        "training.steps_per_round": 40,
        "round.step_timeout_s": 1125,
        "mobility.mobile_fraction": 0,
        "stop.max_versions": 2,
    }
    variants = {
        "default": ({}, 1),
        "lockstep": ({"runtime.cell_lookahead": False}, 1),
        "sockets": ({"runtime.shared_memory": False}, 12),
    }
    histories = []
    for name, (runtime, process_limit) in variants.items():
        run_tiny(name, overrides | runtime, process_limit)
        histories.append(sorted(map(repr, list_rows(tmp_path / name, events.Row))))
    assert histories[0] == histories[1] == histories[2]
    assert 0 < len(list_rows(tmp_path / "default", events.GradientsSent, "relay-0")) < 40
    assert list_rows(tmp_path / "default", events.ContributionAcknowledged, "relay-0")
    assert not list_rows(tmp_path / "default", events.ContributionLost, "relay-0")


def test_moving_sensors_complete_half_as_many_steps_as_fixed_ones(repository_directory, tmp_path):
    scenario = orbitsplit.load_scenario(
        repository_directory / "tests/scenarios/moving_sensors.toml"
    )
    run = orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False)
    is_mobile = build_world(scenario).mobility.is_mobile
    step_counts = Counter(
        bool(is_mobile[row.sensor]) for row in list_rows(tmp_path / "run", events.StepApplied)
    )
    assert step_counts[True] / is_mobile.sum() >= 0.5 * step_counts[False] / (~is_mobile).sum()
    adoptions = Counter(
        (row.relay, row.version) for row in list_rows(tmp_path / "run", events.RelayAdopted)
    )
    assert set(adoptions.values()) == {1}
    assert run.verdict.passed
