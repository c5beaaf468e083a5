"""A scheduled round has the history and the result of one that runs message by message."""

import contextlib
import dataclasses
import itertools
import operator
import os
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace
from tests.protocol.harness import create_ring_scenario, run_job
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import SEASON_SEEDS, draw_specification, get_profile
from tests.seeded.trial import Trial

import orbitsplit
from orbitsplit.errors import JobError
from orbitsplit.protocol.training.sensor import Sensor
from orbitsplit.protocol.training.steps import Gradient, ScheduledRound
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.records import events
from orbitsplit.records.scheduled_rounds import resolve_schedules
from orbitsplit.scenario.sections.network import Impairment
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.sensor_links import SensorLinks
from orbitsplit.simulation.sensor_losses import RoundLosses
from orbitsplit.units import SECOND_US

SEED_COUNT = int(os.environ.get("ROUND_SCHEDULE_SEED_COUNT", "60"))
EARLY_ROWS = (events.RelayAdopted, events.BatteriesReported)
BATTERY_WH = 1e-4
SLOW_PROFILES = ("long_job", "long_routes", "orbits")
SEEDS = [seed for seed in range(SEED_COUNT) if get_profile(seed) not in SLOW_PROFILES]


def change_sections(specification, **changes):
    """Return `specification` with lookahead, and the fields in `changes`."""
    changes["runtime"] = {"cell_lookahead": True}
    scenario = specification.scenario
    sections = {name: replace(getattr(scenario, name), **changes[name]) for name in changes}
    return dataclasses.replace(specification, scenario=replace(scenario, **sections))


def draw_field_specification(generator, seed, directory):
    """Draw a trial with sensors that differ, move, sleep, time out, run down and lose frames."""
    choose, specification = generator.choice, draw_specification(generator, seed, directory)
    impairment = Impairment(
        tier="sensor",
        loss_fraction=choose([0, 0, 0.005, 0.3]),
        duplicate_fraction=choose([0, 0, 0, 0.2]),
        latency_s=choose([0, 0, 0.7]),
        **choose([{}, {}, {}, {"late_fraction": 0.2, "late_delay_s": 20}]),
    )
    return change_sections(
        specification,
        links={"impairments": (*specification.scenario.links.impairments, impairment)},
        sensors={
            "step_time_sigma": choose([0, 0.5]),
            "rate_sigma": choose([0, 0, 2]),
            "awake_fraction": choose([1, 1, 0.5, 0.9]),
            "duty_period_s": choose([15, 60]),
        },
        energy=choose([{}, {}, {"deplete_batteries": True, "battery_wh": BATTERY_WH}]),
        training={"steps_per_round": choose([1, 2, 4])},
        round={"step_timeout_s": choose([None, None, None, 6, 7, 60])},
        mobility={
            "mobile_fraction": choose([0, 0.5, 1]),
            "mean_dwell_s": choose([30, 300]),
            "unannounced_fraction": choose([0, 0.5]),
        },
    )


def draw_mobile_specification(generator, seed, directory):
    mobility = {"mobile_fraction": 0.7, "mean_dwell_s": 300}
    links = {"loss_fraction": 0, "duplicate_fraction": 0, "impairments": ()}
    specification = draw_specification(generator, seed, directory)
    return change_sections(specification, mobility=mobility, links=links)


def simulate_trial(seed):
    """Return each client's rows in its own order, the fleet's events and the versions.

    An idle sensor logs its moves late, so the moves that a kill would leave are returned too.
    """
    trial, rows_by_client = Trial(seed, draw_field_specification), defaultdict(list)
    logs, move_counts = trial._files.logs, []

    def count_moves():
        if len(trial.versions) > len(move_counts):
            rows = itertools.chain(*logs.values())
            move_counts.append(sum(isinstance(row, events.SensorMoved) for row in rows))

    trial.show_progress = count_moves
    with trial._directory, contextlib.suppress(JobError):
        trial.simulate()
    for name in sorted(logs):
        for row in resolve_schedules(logs[name]):
            rows_by_client[name, getattr(row, "sensor", None)].append(row)
    for rows in rows_by_client.values():  # A cell's rows and its relay's are appended separately.
        rows.sort(key=lambda row: (row.time_us, not isinstance(row, EARLY_ROWS)))
    return rows_by_client, trial.events, [entry.version for entry in trial.versions], move_counts


@pytest.fixture
def refusing_sensors(monkeypatch):
    """Sensors that have moved refuse some invitations, as they do when they have a later version."""
    can_join = Sensor.can_join

    def refuse_some(sensor, now_us, invitation):
        invited_us = invitation.tag.invited_us
        is_refusing = hash((sensor.index, invited_us)) % 3 == 0
        return can_join(sensor, now_us, invitation) and not (
            is_refusing and invitation.confirmed_us < invited_us
        )

    monkeypatch.setattr(Sensor, "can_join", refuse_some)


@pytest.mark.parametrize("seed", [*SEEDS, *(SEASON_SEEDS[seed] for seed in SEEDS[::4])])
def test_both_paths_give_the_same_history_and_versions(seed, refusing_sensors, monkeypatch):
    """Trials draw their faults by slot, so those with faults keep the slots of the early hold."""
    schedule_round, start_round = Cell._schedule_round, Cell.start_round

    def start_held_round(cell, now_us, *arguments):
        start_round(cell, now_us, *arguments)
        cell.hold_us = max(cell.hold_us, now_us + cell._slot_us)

    if get_profile(seed) != "fault_free":
        monkeypatch.setattr(Cell, "start_round", start_held_round)
        monkeypatch.setattr(Cell, "_schedule_round", lambda *args: schedule_round(*args) and False)
    *scheduled, move_counts = simulate_trial(seed)
    monkeypatch.setattr(Cell, "_schedule_round", lambda *_: False)
    *stepwise, stepwise_move_counts = simulate_trial(seed)
    assert scheduled == stepwise
    assert all(map(operator.ge, move_counts, stepwise_move_counts))  # A probe logs some earlier.


def test_seeds_predict_every_kind_of_round(refusing_sensors, monkeypatch):
    cases, deliver, transmit_step = set(), Host.deliver_to_sensors, SensorLinks.transmit_step

    def record_schedule(host, deliveries, global_us):
        replies, (_, scheduled) = deliver(host, deliveries, global_us), deliveries[0]
        if isinstance(scheduled, ScheduledRound):
            cases.update(type(message).__name__ for message, _ in scheduled.deliveries)
            count = sum(len(reply.attachments) for _, reply in replies)
            if scheduled.is_probe:
                cases.add("accepted" if count == len(scheduled.attachments) else "refused")
            levels = [item for _, reply in replies for item in reply.battery_levels.values()]
            cases.update("charged" if all(item.values()) else "depleted" for item in levels)
        return replies

    def record_step(links, *arguments):
        step = transmit_step(links, *arguments)
        cases.add(
            ("one event" if step else "events", bool(links._losses and links._losses.loss_fraction))
        )
        return step

    monkeypatch.setattr(Host, "deliver_to_sensors", record_schedule)
    monkeypatch.setattr(SensorLinks, "transmit_step", record_step)
    expected = {"Invitation", "Gradient", "StepRefusal", "RoundExtension"}
    expected |= {"accepted", "refused", "charged", "depleted"}
    expected |= set(itertools.product(["one event", "events"], [False, True]))
    for seed in SEEDS:
        if cases != expected:
            simulate_trial(seed)
    assert cases == expected


@pytest.mark.parametrize("has_logged", [False, True])
def test_history_is_valid_if_a_group_dies_before_it_replies(tmp_path, monkeypatch, has_logged):
    deliver, lost_by_group_count = Host.deliver_to_sensors, {}

    def lose_one_group(host, deliveries, global_us):
        """Lose one round of a single group, and one group of a round that has two."""
        time_us, message = deliveries[0]
        if not isinstance(message, ScheduledRound) or len(message.deliveries) < 2:
            return deliver(host, deliveries, global_us)
        groups = {sensor: host._placement.sensor_groups[sensor] for sensor in message.attachments}
        if (group_count := len(set(groups.values()))) in lost_by_group_count:
            return deliver(host, deliveries, global_us)
        lost = {item for item in groups if groups[item] == groups[min(message.attachments)]}
        gradient_us = next(
            times_us[min(lost)]
            for request, times_us in message.deliveries
            if isinstance(request, Gradient) and min(lost) in times_us
        )
        lost_by_group_count[group_count] = (min(lost), gradient_us)
        nodes = [sensor_nodes[sensor] for sensor in sorted(lost)]
        trial.events.append(events.FaultFired(time_us, -1, "crash", nodes, "intact", time_us, 0.0))
        if not has_logged:
            kept = {key: value for key, value in message.attachments.items() if key not in lost}
            deliveries = [(time_us, replace(message, attachments=kept))]
        replies = deliver(host, deliveries, global_us)
        return [entry for entry in replies if lost.isdisjoint(entry[1].attachments)]

    monkeypatch.setattr(Host, "deliver_to_sensors", lose_one_group)
    seed = next(seed for seed in SEEDS if get_profile(seed) == "fault_free")
    trial = Trial(seed, draw_mobile_specification)
    sensor_nodes = trial.world.node_table.sensors
    trial.run(tmp_path / "run")
    assert lost_by_group_count.keys() == {1, 2}
    rows = orbitsplit.load_run(tmp_path / "run").read_history()
    applied = {(row.sensor, row.time_us) for row in rows if isinstance(row, events.StepApplied)}
    assert all((key in applied) == has_logged for key in lost_by_group_count.values())


@pytest.mark.parametrize("has_logged", [False, True])
def test_group_that_dies_in_a_later_schedule_keeps_its_confirmed_steps(monkeypatch, has_logged):
    deliver, get_horizon_us, lost = Host.deliver_to_sensors, Simulation._get_horizon_us, []

    def lose_group(host, deliveries, global_us):
        time_us, message = deliveries[0]
        requests = [request for request, _ in getattr(message, "deliveries", ())]
        if lost or [(type(item), item.tag.step) for item in requests[:1]] != [(Gradient, 1)]:
            return deliver(host, deliveries, global_us)
        lost.append(message.tag)
        nodes = [trial.world.node_table.sensors[sensor] for sensor in message.attachments]
        trial.events.append(events.FaultFired(time_us, -1, "crash", nodes, "intact", time_us, 0.0))
        if has_logged:
            deliver(host, deliveries, global_us)
        return []

    def draw_long_rounds(generator, seed, directory):
        specification = draw_mobile_specification(generator, seed, directory)
        training = {"steps_per_round": 6, "sensor_step_s": 4}
        return change_sections(specification, training=training, mobility={"mobile_fraction": 0})

    monkeypatch.setattr(Host, "deliver_to_sensors", lose_group)
    monkeypatch.setattr(
        Simulation,
        "_get_horizon_us",
        lambda item: min(get_horizon_us(item), item.now_us + 12 * SECOND_US),
    )
    trial = Trial(
        next(seed for seed in SEEDS if get_profile(seed) == "fault_free"), draw_long_rounds
    )
    trial.run()
    rows = [row for row in trial.read_history() if isinstance(row, events.TrainingFinished)]
    (tag,), full_count = lost, max(row.clip_count for row in rows)
    row = next(row for row in rows if row.relay == tag.relay and row.time_us > tag.invited_us)
    assert 0 < row.clip_count < full_count


def test_schedule_does_not_replace_the_gradients_of_a_relay_without_a_fault(monkeypatch):
    confirm_steps = Trainer.confirm_steps

    def omit_gradients(trainer, *arguments):
        confirm_steps(trainer, *arguments)
        history = trainer.effects.history
        history[:] = [row for row in history if not isinstance(row, events.GradientsSent)]

    monkeypatch.setattr(Trainer, "confirm_steps", omit_gradients)
    seed = next(seed for seed in SEEDS if get_profile(seed) == "fault_free")
    with pytest.raises(ViolationError, match=r"F3: .* but did not log it"):
        Trial(seed, draw_mobile_specification).run()


@pytest.mark.parametrize("kind", ["crash", "pause", "link_outage"])
def test_armed_fault_of_a_relay_limits_only_its_own_cell(tmp_path, kind):
    fault = {"kind": kind, "targets": ["relay-0"], "trigger": "training_started", "delay_s": 3}
    fault |= {"occurrence": 4, "every_s": 250, "duration_s": 20}

    def simulate_job(has_lookahead):
        overrides = {"faults": [fault], "runtime.cell_lookahead": has_lookahead}
        overrides |= {"sensors.rate_sigma": 0.5, "links.loss_fraction": 0.02}
        trial = run_job(create_ring_scenario(tmp_path, overrides=overrides), 1200)
        assert sum(isinstance(row, events.FaultFired) for row in trial.events) > 2
        return trial

    trials = trial, _ = simulate_job(True), simulate_job(False)
    rows, stepwise_rows = (
        sorted(map(repr, resolve_schedules(item.read_history()))) for item in trials
    )
    assert rows == stepwise_rows
    whole_counts = Counter(
        row.relay
        for row in itertools.chain(*trial._files.logs.values())
        if isinstance(row, events.GradientsScheduled) and len(row.steps_us) == 2
    )
    assert min(whole_counts[1], whole_counts[2]) > max(whole_counts[0], len(trial.versions) // 2)


def test_scheduled_round_draws_its_losses_once_and_keeps_no_table(tmp_path, monkeypatch):
    draw_counts, draw_offsets, cells = Counter(), RoundLosses.draw_offsets, []
    confirm_schedule = Cell._confirm_schedule

    def count_draw(losses, sensor):
        draw_counts[losses._key, sensor] += 1
        return draw_offsets(losses, sensor)

    def record_tables(cell, *arguments):
        cells.append((cell.trainer.is_training(), cell.links._losses, cell.links._steady_links))
        confirm_schedule(cell, *arguments)

    monkeypatch.setattr(RoundLosses, "draw_offsets", count_draw)
    monkeypatch.setattr(Cell, "_confirm_schedule", record_tables)
    trial = run_job(create_ring_scenario(tmp_path, overrides={"links.loss_fraction": 0.05}), 1200)
    assert any(isinstance(row, events.FramesRepeated) for row in trial.read_history())
    assert set(draw_counts.values()) == {1}
    ended = [tables for is_training, *tables in cells if not is_training]
    assert ended and all(tables == [None, {}] for tables in ended)
