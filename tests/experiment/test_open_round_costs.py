"""The sensors' costs are what their links carried, whether or not their batteries can deplete."""

from collections import Counter

import pytest

from orbitsplit import run_job
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.records import events

LOSSES = {"links.impairments": [{"tier": "sensor", "loss_fraction": 0.3}]}
SLOW_STEPS = {"training.sensor_step_s": 30, "stop.max_versions": 1}
RELAY_CRASH = {"faults": [{"at_s": 45, "duration_s": 100, "targets": ["relays"]}]}
SENSOR_CRASH = {"faults": [{"at_s": 25, "duration_s": 5000, "targets": ["sensors"]}]}


@pytest.fixture
def run_tiny(repository_directory, tmp_path):
    def run_with_overrides(overrides, name="run", process_limit=1):
        return run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / name,
            overrides=overrides,
            process_limit=process_limit,
            report=False,
        )

    return run_with_overrides


@pytest.mark.parametrize(
    "overrides",
    [
        {"stop.max_time_s": 12},
        {"stop.max_versions": 2, "links.loss_fraction": 0.2},
        SLOW_STEPS | RELAY_CRASH,
    ],
    ids=["open round", "own retransmissions", "crash"],
)
def test_costs_equal_those_with_batteries(run_tiny, overrides):
    def measure_costs(has_batteries):
        run = run_tiny(overrides | {"energy.deplete_batteries": has_batteries}, str(has_batteries))
        measures = compute_measures(run)
        del measures["sensor_energy"]["model"]
        return measures["sensor_energy"], measures["bytes"], run.summary["uploaded_byte_counts"]

    energy, byte_counts, _ = costs = measure_costs(False)
    assert costs == measure_costs(True)
    assert energy["transmit_j"] == pytest.approx(byte_counts["sensor_uplink"] * 8e-6)
    assert energy["receive_j"] == pytest.approx(byte_counts["sensor_downlink"] * 1.6e-6)
    assert energy["transmit_j"] > 0


@pytest.mark.parametrize("overrides", [{}, LOSSES], ids=["lossless", "lossy"])
def test_bytes_of_complete_rounds_are_those_that_the_relays_counted(run_tiny, overrides):
    run = run_tiny(overrides | {"mobility.mobile_fraction": 0, "stop.max_time_s": 400})
    rounds = [row for row in run.read_history() if isinstance(row, events.TrainingFinished)]
    assert rounds and max(row.time_us for row in rounds) < 400e6
    byte_counts = compute_measures(run)["bytes"]
    assert byte_counts["sensor_uplink"] == sum(row.received_byte_count for row in rounds)
    assert byte_counts["sensor_downlink"] == sum(row.sent_byte_count for row in rounds)


def test_round_that_a_relay_crash_ends_costs_only_its_messages(run_tiny):
    """Each sensor has sent one step, got its gradient, and then sends a second to a dead relay."""
    run = run_tiny(SLOW_STEPS | RELAY_CRASH | {"stop.max_time_s": 80})
    (sizes,), byte_counts = run.info["step_message_byte_counts"], compute_measures(run)["bytes"]
    sensor_count = 3 * run.node_table.relay_count
    assert byte_counts["sensor_uplink"] == sensor_count * 2 * sizes["activations"]
    assert byte_counts["sensor_downlink"] == sensor_count * (
        sizes["invitation"] + sizes["gradient"]
    )


@pytest.mark.parametrize("process_limit", [1, 8], ids=["stopped", "killed"])
def test_sensor_that_crashes_while_it_computes_has_sent_nothing(run_tiny, process_limit):
    overrides = SLOW_STEPS | SENSOR_CRASH | LOSSES | {"stop.max_time_s": 100}
    run = run_tiny(overrides, process_limit=process_limit)
    row_counts, measures = Counter(map(type, run.read_history())), compute_measures(run)
    assert row_counts[events.StepSent] and row_counts[events.FramesRepeated]
    assert measures["bytes"]["sensor_uplink"] == measures["sensor_energy"]["transmit_j"] == 0
    assert measures["bytes"]["sensor_downlink"] > 0
