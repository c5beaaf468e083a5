"""What a relay's own faults, and those of its sensors, add to its cycle."""

from tests.protocol.harness import WINDOW_S, create_ring_scenario, run_job
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US


def run_single_relay(directory, overrides):
    scenario = create_ring_scenario(directory, relay_count=1, overrides=overrides)
    return run_job(scenario, 8 * WINDOW_S)


def test_sensors_that_are_down_cost_one_link_timeout_once(tmp_path):
    fault = {"at_s": 0, "duration_s": 100 * WINDOW_S, "targets": ["sensor-0", "sensor-1"]}
    trial = run_single_relay(tmp_path, {"faults": [fault], "training.sensors_per_round": 1})
    history, timing = trial.read_history(), trial.world.timing
    adoptions_us = {row.version: row.time_us for row in select_rows(history, events.RelayAdopted)}
    delays_us = [
        row.time_us - adoptions_us[row.base_version] - timing.training_us
        for row in select_rows(history, events.TrainingFinished)
        if row.clip_count
    ]
    assert len(delays_us) > 5
    assert sum(delays_us) == 2 * timing.link_timeout_us


def test_a_lossy_sensor_link_delays_steps_but_loses_none(tmp_path):
    impairment = {"tier": "sensor", "loss_fraction": 0.3}
    overrides = {"links.impairments": [impairment], "round.step_timeout_s": 20}
    trial = run_single_relay(tmp_path, overrides)
    history = trial.read_history()
    starts = select_rows(history, events.TrainingStarted)
    ends = select_rows(history, events.TrainingFinished)
    assert {row.clip_count for row in ends} == {8}
    assert ends[-1].time_us - starts[-1].time_us > trial.world.timing.training_us


def test_a_restarted_relay_fetches_during_its_boot_query(tmp_path):
    return_s = 3 * WINDOW_S + 40
    fault = {"at_s": WINDOW_S + 10, "duration_s": return_s - WINDOW_S - 10, "targets": ["relay-0"]}
    scenario = create_ring_scenario(tmp_path, ground_kbit_s=4, overrides={"faults": [fault]})
    trial = run_job(scenario, 5 * WINDOW_S)
    relay_node = trial.world.node_table.get_relay_node(0)
    first_bytes_us = {}
    for name, rows in trial._files.logs.items():
        for row in select_rows(rows if name.startswith("links/") else [], events.Transmission):
            if row.destination_node == relay_node and row.time_us >= return_s * SECOND_US:
                first_bytes_us[row.kind] = min(
                    row.time_us, first_bytes_us.get(row.kind, row.time_us)
                )
    assert first_bytes_us["version"] < first_bytes_us["control"]
