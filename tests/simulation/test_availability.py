"""The availability log, against a direct evaluation of each sensor's state in each slot."""

import random

import numpy as np
import pytest
from tests.protocol.harness import create_ring_scenario, create_trial, run_job
from tests.seeded.promises import select_rows

from orbitsplit.protocol.timing import compute_step_durations
from orbitsplit.records import events
from orbitsplit.records.events import SensorsDepleted
from orbitsplit.records.run import Run
from orbitsplit.simulation import control
from orbitsplit.simulation.availability import AvailabilityRecorder
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US
from orbitsplit.verify.availability import DELAY_DTYPE, Availability
from orbitsplit.verify.period_table import PeriodTable

SLOT_US, SLOT_COUNT = 500_000, 4000
SETTINGS = {
    "sensors.step_time_sigma": 0.5,
    "sensors.rate_sigma": 0.5,
    "links.sensor_kbit_s": 5,
    "mobility.mobile_fraction": 0.5,
}


def draw_commands(generator, node_table):
    commands = [(0, control.StartNodes(control.pack_nodes(node_table.list_nodes())))]
    for key in range(40):
        nodes = control.pack_nodes(generator.sample(node_table.sensors, generator.randint(1, 5)))
        start_us = generator.randrange(1, SLOT_COUNT) * SLOT_US
        outage = control.SetLinkFault(key, "link_outage", nodes, generator.choice([0, 0.2, 0.7]))
        pair = generator.choice(
            [
                (control.StopNodes(nodes, "intact"), control.StartNodes(nodes)),
                (control.SetPaused(nodes, True), control.SetPaused(nodes, False)),
                (outage, control.SetLinkFault(key, "", [], 1.0)),
                (control.MoveSensors(nodes), control.MoveSensors(nodes)),
            ]
        )
        commands += zip(
            (start_us, start_us + generator.randint(1, 300) * SLOT_US), pair, strict=True
        )
    return sorted(dict(commands).items())  # at most one in a slot


def compute_expected_trainings_us(world, commands, depleted_us):
    """Return by relay and slot the earliest result of a training that starts from that slot on."""
    conditions, table, commands = Conditions(world), world.node_table, dict(commands)
    results_us = np.full((table.relay_count, SLOT_COUNT), np.inf)
    states = [[] for _ in range(table.sensor_count)]
    for time_us in range(0, SLOT_COUNT * SLOT_US, SLOT_US):
        if time_us in commands:
            conditions.apply_command(time_us, commands[time_us])
        for sensor, node in enumerate(table.sensors):
            relay, move_count, _ = world.mobility.get_attachment(sensor, time_us)
            factor = conditions.get_rate_factor(table.get_relay_node(relay), node)
            factor *= world.sensors.is_awake(sensor, time_us) and (
                sensor > 0 or time_us < depleted_us
            )
            states[sensor].append((relay, move_count, factor))
    for sensor, (relays, move_counts, factors) in enumerate(np.array(states).transpose(0, 2, 1)):
        for factor in set(factors) - {0}:
            traits = factor * world.sensors.kbit_s[sensor], world.sensors.step_us.item(sensor)
            durations_us = compute_step_durations(
                world.scenario, world.learner, 0, *traits
            ).list_durations(world.scenario.training.steps_per_round)
            required_count = durations_us[0] // SLOT_US
            for slot in range(SLOT_COUNT - required_count):
                slots = slice(max(slot - 2, 0), slot + required_count + 1)
                if factors[slots].min() >= factor and not np.ptp(move_counts[slots]):
                    index = int(relays[slot]), slot
                    results_us[index] = min(results_us[index], slot * SLOT_US + sum(durations_us))
    return np.minimum.accumulate(results_us[:, ::-1], axis=1)[:, ::-1]


@pytest.mark.parametrize(("step_count", "awake_fraction"), [(1, 0.6), (2, 1), (2, 0.3), (5, 0.8)])
def test_log_gives_the_earliest_result_of_any_usable_sensor(tmp_path, step_count, awake_fraction):
    settings = {"training.steps_per_round": step_count, "sensors.awake_fraction": awake_fraction}
    settings |= {"sensors.duty_period_s": 600} if awake_fraction < 1 else {}
    world = build_world(create_ring_scenario(tmp_path, overrides=SETTINGS | settings))
    commands, end_us = (
        draw_commands(random.Random(step_count), world.node_table),
        SLOT_COUNT * SLOT_US,
    )
    recorder = AvailabilityRecorder(world, 0)
    recorder.record_charges(SensorsDepleted(end_us // 2, [0]))
    rows = [
        row
        for until_us in (7 * SLOT_US, end_us)
        for row in recorder.advance_time(until_us, 0, commands)
    ]
    availability = Availability(rows, (), PeriodTable(DELAY_DTYPE), 0, end_us)
    assert availability.is_complete()
    times_us = range(0, end_us, SLOT_US)
    for relay, expected_us in enumerate(
        compute_expected_trainings_us(world, commands, end_us // 2)
    ):
        sensors = availability.select_relay(relay, assumes_sensors=False)
        results_us = np.array(list(map(sensors.find_result_us, times_us)), float)
        results_us[results_us > 2 * end_us] = np.inf
        assert np.isfinite(expected_us).mean() > 0.5
        np.testing.assert_array_equal(results_us, expected_us)
        results_s = sensors.compute_results_s(np.array(times_us) / SECOND_US, np.zeros(SLOT_COUNT))
        np.testing.assert_allclose(results_s * SECOND_US, results_us)


def test_later_rows_alone_answer_for_their_time(tmp_path):
    create_trial(create_ring_scenario(tmp_path, overrides=SETTINGS), 1200).run(tmp_path / "run")
    rows = list(Run(tmp_path / "run").read_availability())
    later_rows = rows[len(rows) // 2 :]
    times_us = range(later_rows[0].time_us, rows[-1].end_us, SECOND_US)
    results_us = [
        list(
            map(
                Availability(part, (), PeriodTable(DELAY_DTYPE), 0, 0)
                .select_relay(0, False)
                .find_result_us,
                times_us,
            )
        )
        for part in (rows, later_rows)
    ]
    assert results_us[0] == results_us[1]


def test_sensors_that_need_longer_than_the_step_timeout_are_not_usable(tmp_path):
    (tmp_path / "sensors.csv").write_text("sensor,sensor_step_s\n0,20\n1,20\n2,20\n")
    settings = {"sensors.path": str(tmp_path / "sensors.csv"), "round.step_timeout_s": 10}
    create_trial(create_ring_scenario(tmp_path, overrides=settings), 1200).run(tmp_path / "run")
    assert {tuple(row.relays) for row in Run(tmp_path / "run").read_availability()} == {(1, 2)}


@pytest.mark.parametrize(
    ("impairment", "has_delays"),
    [
        ({"loss_fraction": 1e-9}, False),
        ({"loss_fraction": 0.6}, True),
        ({"late_fraction": 1.0, "late_delay_s": 0.5}, True),
    ],
)
def test_only_real_delays_of_the_links_are_logged(tmp_path, impairment, has_delays):
    settings = {"links.impairments": [{"tier": "sensor"} | impairment]}
    trial = run_job(create_ring_scenario(tmp_path, overrides=settings), 600)
    assert bool(select_rows(trial.read_history(), events.StepDelayed)) == has_delays
    if not has_delays:
        rows = select_rows(trial.read_history(), events.TrainingComputed)
        assert {row.busy_us for row in rows} == {trial.world.timing.training_us}
