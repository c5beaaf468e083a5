"""Each sensor takes the steps that its own clips need."""

import math
from collections import Counter

import pytest
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_record,
    run_until_killed,
)

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.coordinator import execute_job
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records import events
from orbitsplit.records.row_tables import RowStore
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run
from orbitsplit.verify.energy import SensorTraffic

EPOCHS = {
    "training.local_epochs": 2,
    "training.steps_per_round": 4,  # The default, in place of the scenario's.
    "data.clips_per_sensor": {"median": 5, "sigma": 0.7},
}
LOSSY = {"links.loss_fraction": 0.05, "energy.deplete_batteries": True}


def list_step_counts(run):
    return [math.ceil(2 * count / 4) for count in run.info["sensor_clip_counts"]]


def test_sensors_take_their_own_steps_and_pay_for_those(run_tiny):
    run = run_tiny("run", EPOCHS | {"stop.max_versions": 2})
    assert verify_run(run.path).passed
    expected_counts, (sizes,) = list_step_counts(run), run.info["step_message_byte_counts"]
    assert len(set(expected_counts)) > 4
    rounds, finished_rows = {}, []
    for row in run.read_relay_history():
        if isinstance(row, events.GradientsSent):
            rounds.setdefault((row.relay, row.base_version), Counter()).update(row.sensors)
        elif isinstance(row, events.TrainingFinished) and row.base_version < 2:
            finished_rows.append(row)
    assert len(finished_rows) >= 10
    for row in finished_rows:
        counts = rounds[row.relay, row.base_version]
        assert counts == {sensor: expected_counts[sensor] for sensor in counts} and len(counts) == 3
        assert row.clip_count == 4 * counts.total()
        upload_count = counts.total() * sizes["activations"] + 3 * sizes["front_weights"]
        assert row.received_byte_count == upload_count


def test_report_counts_each_sensors_layers_once(run_tiny):
    run = run_tiny("run", EPOCHS | {"stop.max_versions": 1})
    (sizes,), expected_counts = run.info["step_message_byte_counts"], list_step_counts(run)
    stop_us, byte_count = run.read_stop_time_s() * 1e6, 0
    for row in run.read_history():
        if isinstance(row, events.StepSent) and row.time_us <= stop_us:
            byte_count += sizes["activations"]
        elif isinstance(row, events.StepApplied) and row.time_us <= stop_us:
            byte_count += sizes["front_weights"] * (row.step + 1 == expected_counts[row.sensor])
    traffic = SensorTraffic(run, RowStore(run.read_history()).get_table, stop_us)
    assert traffic.byte_counts["sensor_uplink"] == byte_count


@pytest.mark.parametrize("overrides", [{}, LOSSY])
def test_equal_sensors_take_the_equivalent_steps(run_tiny, overrides):
    epochs = run_tiny("epochs", EPOCHS | overrides | {"data.clips_per_sensor": 6})
    steps = run_tiny(
        "steps", overrides | {"data.clips_per_sensor": 6, "training.steps_per_round": 3}
    )
    assert_same_record(epochs.path, steps.path)


@pytest.mark.parametrize("overrides", [{}, LOSSY])
def test_predicted_rounds_equal_exchanged_ones(load_tiny, tmp_path, monkeypatch, overrides):
    scenario, records = load_tiny(EPOCHS | overrides), []
    for name in ("predicted", "exchanged"):
        directory = tmp_path / name
        directory.mkdir()
        initialize_run_directory(directory, scenario, describe_inputs(scenario))
        execute_job(
            scenario,
            directory,
            choose_process_limit=lambda _: 1,
            resume=False,
            cache_directory=None,
        )
        assert verify_run(directory).passed
        records.append(read_record(directory))
        monkeypatch.setattr(Cell, "_schedule_round", lambda *_: False)
    assert records[0]["versions"] == records[1]["versions"]


def test_epochs_survive_faults_and_a_resume(tmp_path):
    overrides = EPOCHS | {"training.max_gradient_norm": 0.5}
    scenario = orbitsplit.load_scenario(SCENARIO_PATH, overrides)
    orbitsplit.run_job(scenario, tmp_path / "expected", report=False, process_limit=1)
    assert verify_run(tmp_path / "expected").passed
    run_until_killed(tmp_path / "resumed", 1200, [500], overrides=overrides)
    orbitsplit.run_job(scenario, tmp_path / "resumed", report=False, process_limit=12, resume=True)
    assert_same_record(tmp_path / "resumed", tmp_path / "expected")


def test_fork_changes_from_steps_to_epochs(run_tiny):
    source = run_tiny("source", {"data.clips_per_sensor": EPOCHS["data.clips_per_sensor"]})
    fork = run_tiny("fork", EPOCHS, fork=source.path, at_version=2)
    assert verify_run(fork.path).passed
    clip_counts = [
        {entry["clip_count"] for entry in each["contributions"]} for each in fork.manifests
    ]
    assert clip_counts[2] == {24} and len(clip_counts[4]) > 2


@pytest.mark.parametrize(
    "overrides",
    [
        {"training.sensors_per_round": 20},
        EPOCHS | {"training.sensors_per_round": 8},
        EPOCHS
        | {"training.sensors_per_round": 8, "data.clips_per_sensor": 40}
        | {
            "data.seasons": [
                {"start_utc": "2026-12-31T20:00:00Z", "end_utc": "2027-01-01T04:00:00Z"}
            ]
        },
    ],
    ids=["few_sensors", "epochs", "arrivals"],
)
def test_central_training_does_the_fleets_work(run_tiny, overrides):
    overrides = overrides | {"mobility.mobile_fraction": 0, "stop.max_versions": 1}
    fleet = run_tiny("fleet", overrides)
    central = run_tiny("central", overrides | {"training.scheme": "central"})
    assert fleet.metrics[1]["contribution_count"] == 6
    assert central.metrics[1]["clip_count"] == fleet.metrics[1]["clip_count"]


def test_central_training_takes_the_mean_steps_of_each_relays_draw(run_tiny):
    run = run_tiny("run", EPOCHS | {"training.scheme": "central"})
    counts = list_step_counts(run)
    batch_counts = [round(3 * sum(counts[first : first + 8]) / 8) for first in range(0, 48, 8)]
    assert run.metrics[1]["clip_count"] == 4 * sum(batch_counts)


def test_epochs_exclude_steps_and_have_a_limit(load_tiny):
    with pytest.raises(InputError, match=r"steps_per_round.*local_epochs"):
        load_tiny({"training.local_epochs": 1, "training.steps_per_round": 3})
    with pytest.raises(InputError, match="the limit is 1,000,000"):
        build_world(load_tiny(EPOCHS | {"training.local_epochs": 10**6}))


def test_report_counts_the_layers_after_128_steps(run_tiny):
    overrides = {"training.steps_per_round": 128, "stop.max_versions": 1}
    overrides |= {"training.sensor_step_s": 0.1, "training.relay_step_s": 0.1}
    run = run_tiny("run", overrides)
    (sizes,), stop_us = run.info["step_message_byte_counts"], run.read_stop_time_s() * 1e6
    rows = [row for row in run.read_history() if row.time_us <= stop_us]
    sent_count = sum(isinstance(row, events.StepSent) for row in rows)
    last_count = sum(isinstance(row, events.StepApplied) and row.step == 127 for row in rows)
    traffic = SensorTraffic(run, RowStore(rows).get_table, stop_us)
    expected = sent_count * sizes["activations"] + last_count * sizes["front_weights"]
    assert last_count and traffic.byte_counts["sensor_uplink"] == expected
