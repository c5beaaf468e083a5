"""Jobs whose sensors have types: their times, bytes and energy, and their other features."""

import csv
import re
import shutil
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from tests.record_edits import write_run_info

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.notices import FIXED_STEP_NOTICE
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.learning import kernels
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.learning.training.rounds import (
    compute_round,
    divide_memory,
    iterate_fronts,
    measure_memory,
)
from orbitsplit.records import events
from orbitsplit.scenario import load_scenario
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run
from orbitsplit.verify.checker import judge_records
from orbitsplit.verify.run_records import RunRecords

TESTS = Path(__file__).parents[1]
SCENARIOS = TESTS / "scenarios"
TYPED = SCENARIOS / "sensor_types.toml"
# A header has 48 bytes and a label 2. The cuts have 144 and 72 values a clip, and 40 and 336 weights.
ACTIVATION_BYTES, GRADIENT_BYTES = (48 + 16 * 144 + 8, 48 + 16 * 72 + 8), (2352, 1200)
FRONT_BYTES, STEP_FLOPS = (48 + 4 * 40, 48 + 4 * 336), (4 * 24_192, 4 * (24_192 + 63_936))
# The relay runs 63,936 + 1,736 FLOP of a clip of the first type, and 1,736 of the second.
RELAY_SPEED = {
    "training.relay_step_s": None,
    "training.relay_mflop_s": 4 * (4 * 1736 + 3 * 63_936) / 1e6,
}
TYPES = [{"name": "a", "fraction": 0.5, "cut": 0}, {"name": "b", "fraction": 0.5, "cut": 2}]


def run_job(directory, overrides=(), scenario=TYPED, **options):
    options = {"process_limit": 1, "report": False} | options
    result = orbitsplit.run_job(scenario, directory, overrides=overrides, **options)
    assert result.summary["status"] != "failed" and result.verdict.passed
    return orbitsplit.load_run(directory)


def list_digests(run):
    return [manifest["digest"] for manifest in run.manifests]


@pytest.fixture(scope="module")
def typed_run(tmp_path_factory):
    return run_job(tmp_path_factory.mktemp("typed") / "run", RELAY_SPEED, report=True)


def test_times_equal_a_calculation_by_hand(typed_run):
    """Each message ends at a slot of 0.5 s. The steps take 4 s, 1 s, and 1 s on the relay.

    First type, at 4 kbit/s: front 0.416 s, activations 4 + 4.72 s, gradient 1 + 4.704 s.
    Second type, at 2 kbit/s: front 5.568 s, activations 1 + 4.832 s, gradient 1 + 4.8 s.
    So the second type ends the first exchange and the last one, and the first type the other.
    """
    rows = list(typed_run.read_history())
    start_us = next(
        r.time_us for r in rows if isinstance(r, events.TrainingStarted) and not r.relay
    )

    def list_times_s(row_type, name, index):
        own = [r for r in rows if isinstance(r, row_type) and getattr(r, name) == index]
        return [(row.time_us - start_us) / 1e6 for row in own if row.base_version == 0]

    assert list_times_s(events.StepSent, "sensor", 0) == [0.5, 18]
    assert list_times_s(events.StepSent, "sensor", 3) == [6, 18]
    assert list_times_s(events.GradientsSent, "relay", 0) == [6 + 6, 12 + 6 + 9]
    assert list_times_s(events.TrainingFinished, "relay", 0) == [27 + 6 + 6]
    # A deadline allows the time of the fastest sensor alone: 9.5 + 15 + 6.5 s, against 3 x 12 s.
    periods = [item for row in typed_run.read_availability() for item in row.iterate_periods()]
    assert {period[-1] for period in periods} == {31_000_000}
    assert typed_run.info["relay_min_training_durations_s"] == [31] * 6


def test_bytes_and_energy_equal_a_calculation_by_hand(typed_run):
    finished = [r for r in typed_run.read_history() if isinstance(r, events.TrainingFinished)]
    sent = [2 * ACTIVATION_BYTES[index] + FRONT_BYTES[index] for index in (0, 1)]
    received = [2 * GRADIENT_BYTES[index] + FRONT_BYTES[index] for index in (0, 1)]
    assert {(row.sent_byte_count, row.received_byte_count) for row in finished} == {
        (3 * received[0] + received[1], 3 * sent[0] + sent[1])
    }
    round_count = sum(row.time_us <= typed_run.summary["stop_time_s"] * 1e6 for row in finished)
    merged_count = sum(len(manifest["contributions"]) for manifest in typed_run.manifests)
    assert round_count >= 18
    for index, (name, count) in enumerate([("first", 3), ("second", 1)]):
        round_nj = 8 * (1000 * sent[index] + 200 * received[index]) + 2 * STEP_FLOPS[index]
        assert typed_run.summary["sensor_types"][name] == {
            "cut": index + 1,
            "sensor_count": 6 * count,
            "trained_clip_count": merged_count * count * 2 * 4,
            "uplink_byte_count": round_count * count * sent[index],
            "downlink_byte_count": round_count * count * received[index],
            "energy_j": pytest.approx(round_count * count * round_nj / 1e9),
        }


def test_plan_and_report_have_a_row_for_each_type(typed_run):
    types = orbitsplit.plan_job(TYPED)["sensor_types"]
    assert [(item["step_s"], item["training_s"]) for item in types.values()] == [(4, 31), (1, 36)]
    assert types["second"]["round_bytes"] == 2 * (1208 + 1200 + 1392)
    page = (typed_run.path / "report.html").read_text()
    assert "Sensor types" in page and ">first<" in page and ">second<" in page


def test_mixed_cuts_have_the_digests_and_kernels_of_the_deepest(tmp_path):
    learner = build_world(load_scenario(TYPED)).learner
    assert learner.fused_front and learner.back_plan
    # The times are short enough for every message to take one slot, so both draw the same seeds.
    fast = {"links.sensor_kbit_s": 1e6, "stop.max_versions": 2}
    typed = run_job(tmp_path / "typed", fast | {"sensors.types": TYPES}, SCENARIOS / "tiny.toml")
    deepest = run_job(tmp_path / "deepest", fast | {"model.cut": 2}, SCENARIOS / "tiny.toml")
    assert list_digests(typed) == list_digests(deepest)
    assert "sensor_types" not in deepest.summary


def test_crossings_without_the_kernels_give_the_same_change(monkeypatch):
    def compute_change():
        learner = build_world(load_scenario(TYPED, {"training.activation_bits": 8})).learner
        plan = RoundPlan(0, 0, 0, 1, {0: 2, 3: 3}, [[0, 3]] * 2, {0: 8, 3: 8}, True)
        buffers = divide_memory(memoryview(bytearray(measure_memory(learner, plan))), learner, plan)
        fronts = iterate_fronts(learner, plan, buffers)
        update = compute_round(learner, learner.initial_version, plan, buffers, fronts)
        return np.frombuffer(update.payload, "<i4").astype(float)

    expected = compute_change()
    monkeypatch.setattr(kernels, "is_available", lambda: False)
    assert np.linalg.norm(compute_change() - expected) < 1e-3 * np.linalg.norm(expected)


@pytest.fixture(scope="module")
def solar_run(tmp_path_factory):
    """A round costs the types 0.047 J and 0.037 J. Each battery pays for two, and it is noon."""
    overrides = {
        "energy.deplete_batteries": True,
        "sensors.types.0.battery_wh": 0.1 / 3600,
        "sensors.types.1.battery_wh": 0.08 / 3600,
        "sensors.types.1.solar_mw": 5,
        "constellation.start_utc": "2027-01-01T12:00:00Z",
        "stop.max_versions": 6,
    }
    return run_job(tmp_path_factory.mktemp("solar") / "run", overrides)


def test_only_the_type_with_a_panel_recharges(solar_run):
    # The deadlines then allow the second type's time, and no longer that of the faster one.
    periods = [item for row in solar_run.read_availability() for item in row.iterate_periods()]
    assert (periods[0][-1], periods[-1][-1]) == (31_000_000, 36_000_000)
    rows = list(solar_run.read_history())
    counts = Counter(r.sensor for r in rows if isinstance(r, events.StepSent) and r.step == 0)
    without_panel = {sensor for sensor in range(24) if sensor % 4 < 3}
    assert {row.sensor for row in rows if isinstance(row, events.BatteryDepleted)} == without_panel
    assert {counts[sensor] for sensor in without_panel} == {2}
    assert min(counts[sensor] for sensor in range(3, 24, 4)) > 3


def list_overdrawn_sensors(run):
    """Return the sensors that the verdict names for a round that exceeds their charge."""
    text = "\n".join(judge_records(RunRecords(run), False).get_check("F3").violations)
    return set(map(int, re.findall(r"sensor-(\d+) joined a round", text)))


@pytest.mark.parametrize("type_index", [0, 1])
@pytest.mark.parametrize("cost", ["activations", "gradient", "arithmetic"])
def test_higher_cost_of_one_type_is_a_violation_of_only_its_sensors(solar_run, type_index, cost):
    run = orbitsplit.load_run(solar_run.path)
    info = run.info["sensor_types"][type_index]
    if cost == "arithmetic":
        info["sensor_step_flop_counts"][0] *= 10_000
    else:
        info["step_message_byte_counts"][0][cost] *= 100
    sensors = list_overdrawn_sensors(run)
    assert {run.info["sensor_type_indices"][sensor] for sensor in sensors} == {type_index}


def test_charge_from_another_types_panel_is_a_violation(solar_run):
    run = orbitsplit.load_run(solar_run.path)
    first, second = run.settings["sensors"]["types"]
    first["solar_mw"] = second.pop("solar_mw")
    assert list_overdrawn_sensors(run) == set(range(3, 24, 4))


FIELD = {
    "training.activation_bits": 8,
    "training.max_gradient_norm": 1,
    "training.sensors_per_round": 3,
    "training.scheme": "splitfed_v1",
    "training.algorithm_factory": f"{TESTS}/oracle/algorithm.py:Algorithm",
    "links.loss_fraction": 0.05,
    "mobility": {"mobile_fraction": 0.5, "mean_dwell_s": 100},
}


def test_processes_and_an_extension_change_no_result(tmp_path):
    whole = run_job(tmp_path / "whole", FIELD)
    run_job(tmp_path / "parts", FIELD | {"stop.max_versions": 2}, process_limit=4)
    parts = run_job(tmp_path / "parts", FIELD, process_limit=4, resume=True)
    assert list_digests(whole) == list_digests(parts)
    types = whole.summary["sensor_types"]
    assert types == parts.summary["sensor_types"]
    measures = compute_measures(whole)
    for key, expected in {
        "trained_clip_count": whole.summary["trained_clip_count"],
        "uplink_byte_count": measures["bytes"]["sensor_uplink"],
        "downlink_byte_count": measures["bytes"]["sensor_downlink"],
        "energy_j": pytest.approx(measures["sensor_energy"]["total_j"]),
    }.items():
        assert sum(item[key] for item in types.values()) == expected
    # An invitation has the two variates of only its own type's layers.
    sizes = [item["step_message_byte_counts"][0] for item in whole.info["sensor_types"]]
    assert [item["invitation"] for item in sizes] == [48 + 12 * 40, 48 + 12 * 336]


def test_fork_charges_each_type_in_each_phase(tmp_path, typed_run):
    options = {"fork": typed_run.path, "at_version": 2}
    run = run_job(tmp_path / "fork", RELAY_SPEED | {"training.activation_bits": 8}, **options)
    assert list_digests(run)[:3] == list_digests(typed_run)[:3]
    sizes = [item["step_message_byte_counts"] for item in run.info["sensor_types"]]
    assert [[phase["gradient"] for phase in own] for own in sizes] == [[2352, 632], [1200, 344]]
    stop_us, rows = run.summary["stop_time_s"] * 1e6, run.read_history()
    finished = [r for r in rows if isinstance(r, events.TrainingFinished) and r.time_us <= stop_us]
    assert sum(item["uplink_byte_count"] for item in run.summary["sensor_types"].values()) == sum(
        row.received_byte_count for row in finished
    )
    with pytest.raises(InputError, match=r"sensors.types"):
        run_job(tmp_path / "other", RELAY_SPEED | {"sensors.types.0.cut": 2}, **options)


def test_sweep_varies_a_key_of_a_type(tmp_path):
    """Standing hosts and workers get copies of the learner, which rebuild the crossings."""
    (tmp_path / "sweep.toml").write_text(
        f'base = "{TYPED}"\nstop.max_versions = 2\ntraining.activation_bits = 8\n'
        '[grid]\n"sensors.types.0.cut" = [0, 1]\n'
    )
    orbitsplit.run_sweep(tmp_path / "sweep.toml", tmp_path / "sweep")
    with (tmp_path / "sweep/results.csv").open() as stream:
        rows = list(csv.DictReader(stream))
    assert [row["verified"] for row in rows] == ["true"] * 2
    alone = run_job(tmp_path / "alone", {"stop.max_versions": 2, "training.activation_bits": 8})
    assert rows[0]["final_digest"] != rows[1]["final_digest"] == alone.summary["final_digest"]
    energy_j = alone.summary["sensor_types"]["first"]["energy_j"]
    assert float(rows[1]["sensor_types.first.energy_j"]) == pytest.approx(energy_j)
    page = (tmp_path / "sweep/report.html").read_text()
    assert page.count(">second<") == 2 and FIXED_STEP_NOTICE not in page


def test_report_says_that_fixed_step_times_cannot_rank_cuts(tmp_path):
    (tmp_path / "sweep.toml").write_text(
        f'base = "{SCENARIOS}/tiny.toml"\nstop.max_versions = 1\n[grid]\n"model.cut" = [1, 2]\n'
    )
    orbitsplit.run_sweep(tmp_path / "sweep.toml", tmp_path / "sweep", process_limit=1)
    assert FIXED_STEP_NOTICE in (tmp_path / "sweep/report.html").read_text()


def test_invalid_type_index_is_reported(tmp_path, typed_run):
    directory = shutil.copytree(typed_run.path, tmp_path / "run")
    write_run_info(directory, typed_run.info | {"sensor_type_indices": [2] * 24})
    with pytest.raises(InputError, match="lacks valid sensor_types"):
        verify_run(directory)
