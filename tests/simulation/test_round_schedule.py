"""A scheduled round has the history and the result of one that runs message by message."""

import contextlib
import dataclasses
import itertools
import os
from collections import defaultdict

import pytest
from msgspec.structs import replace
from tests.seeded.promises import ViolationError
from tests.seeded.scenarios import draw_specification, get_profile
from tests.seeded.trial import Trial

import orbitsplit
from orbitsplit.errors import JobError
from orbitsplit.protocol.training.sensor import Sensor
from orbitsplit.protocol.training.steps import ScheduledRound
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.records import events
from orbitsplit.records.scheduled_rounds import resolve_schedules
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.round_schedule import ScheduledExchanges

SEED_COUNT = int(os.environ.get("ROUND_SCHEDULE_SEED_COUNT", "40"))
SLOW_PROFILES = ("long_job", "long_routes", "orbits")
SEEDS = [seed for seed in range(SEED_COUNT) if get_profile(seed) not in SLOW_PROFILES]
# Fault-free seeds in which a schedule of two stages is refused. Few seeds have that case.
SEEDS += [seed for seed in (105, 367) if seed >= SEED_COUNT]


def change_sections(specification, **changes):
    """Return `specification` with lossless links, lookahead, and the fields in `changes`."""
    changes["links"] = {"loss_fraction": 0, "duplicate_fraction": 0, "impairments": ()}
    changes["runtime"] = {"cell_lookahead": True}
    scenario = specification.scenario
    sections = {name: replace(getattr(scenario, name), **changes[name]) for name in changes}
    return dataclasses.replace(specification, scenario=replace(scenario, **sections))


def draw_schedulable_specification(generator, seed, directory):
    """Draw a trial with sensors that differ, move and time out."""
    choose = generator.choice
    return change_sections(
        draw_specification(generator, seed, directory),
        sensors={"step_time_sigma": choose([0, 0.5]), "rate_sigma": choose([0, 0, 2])},
        training={"steps_per_round": choose([1, 2, 4])},
        round={"step_timeout_s": choose([None, None, 6, 7, 60])},
        mobility={
            "mobile_fraction": choose([0, 0.5, 1]),
            "mean_dwell_s": choose([30, 300]),
            "unannounced_fraction": choose([0, 0.5]),
        },
    )


def draw_mobile_specification(generator, seed, directory):
    mobility = {"mobile_fraction": 0.7, "mean_dwell_s": 300}
    return change_sections(draw_specification(generator, seed, directory), mobility=mobility)


def simulate_trial(seed):
    """Return each client's rows in its own order, the fleet's events and the versions.

    An idle sensor logs its moves late, so the moves that a kill would leave are returned too.
    """
    trial, rows_by_client = Trial(seed, draw_schedulable_specification), defaultdict(list)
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
        rows.sort(key=lambda row: (row.time_us, not isinstance(row, events.RelayAdopted)))
    return rows_by_client, trial.events, [entry.version for entry in trial.versions], move_counts


@pytest.fixture
def refusing_sensors(monkeypatch):
    """Mobile sensors refuse some invitations, as they do when they have a later version."""
    can_join = Sensor.can_join

    def refuse_some(sensor, now_us, invitation):
        is_refusing = hash((sensor.index, invitation.tag.invited_us)) % 7 == 0
        return can_join(sensor, now_us, invitation) and not (
            is_refusing and sensor._environment.mobility.is_mobile[sensor.index]
        )

    monkeypatch.setattr(Sensor, "can_join", refuse_some)


@pytest.mark.parametrize("seed", SEEDS)
def test_both_paths_give_the_same_history_and_versions(seed, refusing_sensors, monkeypatch):
    scheduled = simulate_trial(seed)
    monkeypatch.setattr(Cell, "_schedule_round", lambda *_: False)
    assert scheduled == simulate_trial(seed)


def test_seeds_have_accepted_and_refused_schedules_and_probes(refusing_sensors, monkeypatch):
    cases, add_replies = set(), ScheduledExchanges.add_replies

    def record_case(exchanges, replies):
        add_replies(exchanges, replies)
        cases.add((tuple(is_probe for _, is_probe in exchanges._stages), exchanges.is_refused))

    monkeypatch.setattr(ScheduledExchanges, "add_replies", record_case)
    expected = set(itertools.product([(False,), (False, False), (True, False)], [False, True]))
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
        if not isinstance(message, ScheduledRound) or message.is_probe:
            return deliver(host, deliveries, global_us)
        groups = {sensor: host._placement.sensor_groups[sensor] for sensor in message.arrivals_us}
        if (group_count := len(set(groups.values()))) in lost_by_group_count:
            return deliver(host, deliveries, global_us)
        lost = {item for item in groups if groups[item] == groups[min(message.attachments)]}
        lost_by_group_count[group_count] = (min(lost), message.arrivals_us[min(lost)][1])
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


def test_schedule_does_not_replace_the_gradients_of_a_relay_without_a_fault(monkeypatch):
    complete_schedule = Trainer.complete_schedule

    def omit_gradients(trainer, *arguments):
        complete_schedule(trainer, *arguments)
        history = trainer.effects.history
        history[:] = [row for row in history if not isinstance(row, events.GradientsSent)]

    monkeypatch.setattr(Trainer, "complete_schedule", omit_gradients)
    seed = next(seed for seed in SEEDS if get_profile(seed) == "fault_free")
    with pytest.raises(ViolationError, match=r"F3: .* but did not log it"):
        Trial(seed, draw_mobile_specification).run()
