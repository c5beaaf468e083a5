"""A kill can follow any append, so the relays' and the sensors' logs must agree after each."""

from collections import Counter, defaultdict

import pytest

import orbitsplit
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.records.events import (
    GradientsScheduled,
    GradientsSent,
    ScheduleAccepted,
    StepApplied,
    StepSent,
)
from orbitsplit.records.scheduled_rounds import resolve_schedules
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world


class Observer:
    def publish_version(self, published):
        return "max_versions" if published.version.info.number >= 3 else None

    def __getattr__(self, name):
        return lambda *arguments: None


def list_step_keys(row):
    is_gradient = isinstance(row, GradientsSent)
    sensors = row.sensors if is_gradient else [row.sensor]
    attachments = row.attachments if is_gradient else [row.attachment]
    return [
        (*pair, row.relay, row.base_version, row.step)
        for pair in zip(sensors, attachments, strict=True)
    ]


def check_step_order(logs):
    """Return the number of applied gradients."""
    times_us = {StepSent: {}, GradientsSent: {}, StepApplied: {}}
    for row in resolve_schedules(row for name in sorted(logs) for row in logs[name]):
        for key in list_step_keys(row) if type(row) in times_us else ():
            assert key not in times_us[type(row)]
            times_us[type(row)][key] = row.time_us
    sent, used, applied = times_us.values()
    assert applied.keys() <= used.keys() <= sent.keys()
    assert all(sent[key] < used[key] for key in used)
    assert all(used[key] < applied[key] for key in applied)
    return len(applied)


# These divide each round into several schedules, in which some sensors take fewer steps.
FIELD_SETTINGS = {
    "training.steps_per_round": 6,
    "links.loss_fraction": 0.01,
    "sensors.rate_sigma": 0.5,
    "sensors.awake_fraction": 0.6,
    "sensors.duty_period_s": 60,
    "faults": [
        {"kind": "pause", "targets": ["sensors"], "count": 1, "every_s": 25, "duration_s": 25}
    ],
}


@pytest.mark.parametrize(
    ("has_lookahead", "settings"), [(True, {}), (False, {}), (True, FIELD_SETTINGS)]
)
def test_step_message_is_logged_before_its_use(
    repository_directory, tmp_path, monkeypatch, has_lookahead, settings
):
    logs, append_log = defaultdict(list), RunFiles.append_log

    def check_append(files, name, rows):
        append_log(files, name, rows)
        if name.startswith("history/"):
            logs[name] += rows
            check_step_order(logs)

    monkeypatch.setattr(RunFiles, "append_log", check_append)
    for name in ("history", "links"):
        (tmp_path / name).mkdir()
    overrides = settings | {
        "runtime.cell_lookahead": has_lookahead,
        "mobility.mobile_fraction": 0.5,
        "mobility.mean_dwell_s": 400,
    }
    world = build_world(
        orbitsplit.load_scenario(repository_directory / "tests/scenarios/tiny.toml", overrides)
    )
    backend = InProcessBackend(world, RunFiles(world, tmp_path, 100))
    simulation = Simulation(world, backend, Observer())
    simulation.start(0, [])
    simulation.run()
    assert check_step_order(logs)
    group_counts = Counter(
        (row.relay, row.time_us)
        for rows in logs.values()
        for row in rows
        if isinstance(row, ScheduleAccepted)
    )
    assert {1, 2} <= set(group_counts.values()) if has_lookahead else not group_counts
    schedules = [row for rows in logs.values() for row in rows if type(row) is GradientsScheduled]
    assert not settings or any(row.first_step and row.step_counts for row in schedules)
