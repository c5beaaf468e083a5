"""A fleet in which no relay can contribute is quiet, and keeps its promises when that ends."""

import itertools
from collections import Counter

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial, run_job
from tests.seeded.promises import select_rows

from orbitsplit.errors import JobError
from orbitsplit.experiment.analysis.preview.forecast import forecast_job
from orbitsplit.protocol.aggregation.aggregator import Aggregator
from orbitsplit.protocol.messages import UploadPart
from orbitsplit.protocol.relay import Relay
from orbitsplit.records import events
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US

HOUR_S = 3600
DUTY_PERIOD_S = 20 * WINDOW_S
AWAKE_S = 3 * WINDOW_S - 30
IDLE_FAULT = {"at_s": HOUR_S, "duration_s": 3 * HOUR_S, "fraction": 1.0}


def write_duty_cycles(directory, sensor_count, awake_s, period_s):
    rows = [f"{sensor},{awake_s / period_s},{period_s},0\n" for sensor in range(sensor_count)]
    path = directory / "sensors.csv"
    path.write_text("sensor,awake_fraction,duty_period_s,wake_time_s\n" + "".join(rows))
    return {"sensors.path": str(path)}


def measure_hourly_bytes(trial, hour_count):
    trial._start_simulation(0)
    while trial._simulation.now_us < hour_count * HOUR_S * SECOND_US:
        trial._simulation.run_slot()
    byte_counts = [0] * (hour_count + 1)
    for rows in trial._files.logs.values():
        for row in select_rows(rows, events.Transmission):
            byte_counts[row.time_us // (HOUR_S * SECOND_US)] += row.byte_count
    return byte_counts[:hour_count]


@pytest.mark.parametrize(
    ("awake_s", "faults"),
    [
        pytest.param(HOUR_S, [], id="sleep"),
        pytest.param(7 * 480 + 20, [], id="sleep_during_a_training"),
        pytest.param(None, [IDLE_FAULT | {"targets": ["sensors"]}], id="crashed_sensors"),
        pytest.param(
            None, [IDLE_FAULT | {"targets": ["relays"], "kind": "link_outage"}], id="outage"
        ),
    ],
)
def test_idle_hour_carries_at_most_a_twentieth_of_a_training_hour(tmp_path, awake_s, faults):
    region = {"name": "alps", "latitude_deg": 46.5, "longitude_deg": 10.2, "relay_count": 2}
    settings = {"fleet.regions": [region], "fleet.sensors_per_relay": 10, "faults": faults}
    settings |= {"training.sensors_per_round": 2, "stop.target_macro_recall": 0}
    if awake_s:
        settings |= write_duty_cycles(tmp_path, 20, awake_s, 24 * HOUR_S)
    trial = create_trial(load_scenario(None, settings), 0)
    training_byte_count, _, idle_byte_count = measure_hourly_bytes(trial, 3)
    assert 0 < idle_byte_count <= training_byte_count / 20
    attempts = select_rows(trial.read_history(), events.TrainingStarted)
    assert len([row for row in attempts if row.time_us > 2 * HOUR_S * SECOND_US]) < 60


def create_outage_scenario(directory, duration_s):
    fault = {"targets": ["relays"], "kind": "link_outage", "fraction": 1.0, "at_s": 2 * WINDOW_S}
    faults = [fault | {"duration_s": duration_s}]
    return create_ring_scenario(directory, overrides={"faults": faults})


def test_relays_get_no_timeout_in_a_long_outage(tmp_path, monkeypatch):
    handle_undelivered, times_us = Relay.handle_undelivered, []

    def record_timeout(relay, destination, message):
        if not isinstance(message, UploadPart):
            times_us.append(relay._context.now_us)
        handle_undelivered(relay, destination, message)

    monkeypatch.setattr(Relay, "handle_undelivered", record_timeout)
    run_job(create_outage_scenario(tmp_path, 10 * WINDOW_S), 13 * WINDOW_S)
    timeout_counts = Counter(time_us // SECOND_US // WINDOW_S for time_us in times_us)
    assert timeout_counts[2] + timeout_counts[3] > WINDOW_S / 4
    assert sum(timeout_counts[index] for index in range(5, 12)) < 10


@pytest.mark.parametrize("duration_s", [2 * WINDOW_S + 17, 4 * WINDOW_S + 53, 9 * WINDOW_S + 101])
def test_request_of_each_relay_crosses_as_soon_as_a_long_outage_ends(tmp_path, duration_s):
    end_s = 2 * WINDOW_S + duration_s
    trial = run_job(create_outage_scenario(tmp_path, duration_s), end_s + 1)
    first_slot_us = range(end_s * SECOND_US, end_s * SECOND_US + trial.world.timing.slot_us)
    rows = select_rows(itertools.chain(*trial._files.logs.values()), events.Transmission)
    sources = {row.source_node for row in rows if row.time_us in first_slot_us}
    assert sources >= set(trial.world.node_table.relays)


def create_sleeping_scenario(directory, overrides=()):
    settings = write_duty_cycles(directory, 9, AWAKE_S, DUTY_PERIOD_S)
    settings |= {"stop.max_commit_gap_s": 5 * WINDOW_S} | dict(overrides)
    return create_ring_scenario(directory, end_s=6 * DUTY_PERIOD_S, overrides=settings)


@pytest.mark.parametrize(
    "fault",
    [
        {"targets": ["aggregator", "successor"], "disk": "empty"},
        {"targets": ["aggregator"], "kind": "link_outage", "rate_factor": 0.01},
        {"targets": ["relays"], "fraction": 1.0, "disk": "empty", "duration_s": 25},
    ],
    ids=["two_losses", "slow_aggregator", "relays_restart"],
)
@pytest.mark.parametrize("at_s", [DUTY_PERIOD_S // 2, DUTY_PERIOD_S - 30])
def test_promises_hold_with_a_fault_while_all_sensors_sleep(tmp_path, fault, at_s):
    faults = [{"at_s": at_s, "duration_s": WINDOW_S // 2} | fault]
    trial = run_job(create_sleeping_scenario(tmp_path, {"faults": faults}), DUTY_PERIOD_S)
    assert trial.world.branch_counts["region_idle"]
    assert trial.versions[-1].time_us > DUTY_PERIOD_S * SECOND_US


def test_plan_predicts_the_versions_of_a_job_that_sleeps_longer_than_the_commit_gap(tmp_path):
    trial = run_job(create_sleeping_scenario(tmp_path, {"stop.max_versions": 9}), 2 * DUTY_PERIOD_S)
    forecast = forecast_job(trial.world)
    assert abs(forecast.workload.duration_us - trial.versions[9].time_us) < WINDOW_S * SECOND_US
    assert forecast.longest_sleep_us / SECOND_US == pytest.approx(DUTY_PERIOD_S - AWAKE_S, abs=20)


def test_stall_fails_a_job_whose_sensors_sleep(tmp_path, monkeypatch):
    monkeypatch.setattr(Aggregator, "handle_upload_part", lambda *_: None)
    trial = create_trial(create_sleeping_scenario(tmp_path), 5 * DUTY_PERIOD_S)
    with pytest.raises(JobError, match="max_commit_gap_s"):
        trial.simulate()
    assert 0 < trial._simulation.now_us / SECOND_US - DUTY_PERIOD_S < AWAKE_S


@pytest.mark.parametrize("is_forced", [False, True])
def test_relay_without_a_sensor_trains_when_one_arrives(tmp_path, is_forced):
    move_s = 5 * WINDOW_S + 17
    faults = [{"at_s": 1, "targets": ["sensor-3", "sensor-4", "sensor-5"]}]
    overrides = {"faults": faults}
    if is_forced:
        faults.append({"at_s": move_s, "kind": "move", "targets": ["sensor-0"]})
    else:
        (tmp_path / "moves.csv").write_text(f"time_s,sensor,relay\n{move_s},0,1\n")
        overrides["mobility.trace_path"] = str(tmp_path / "moves.csv")
    trial = run_job(create_ring_scenario(tmp_path, relay_count=2, overrides=overrides), move_s + 1)
    steps = select_rows(trial.read_history(), events.StepApplied)
    first_us = min(row.time_us for row in steps if row.relay == 1)
    assert 0 < first_us / SECOND_US - move_s < 10
