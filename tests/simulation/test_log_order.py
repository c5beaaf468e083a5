"""A kill can follow any append, so the relays' and the sensors' logs must agree after each."""

import orbitsplit
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.records.events import GradientsSent, StepApplied, StepSent
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world


class Observer:
    def publish_version(self, published):
        return "max_versions" if published.version.info.number >= 2 else None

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


def test_step_message_is_logged_before_its_use(repository_directory, tmp_path, monkeypatch):
    keys, append_log = (
        {StepSent: set(), GradientsSent: set(), StepApplied: set()},
        RunFiles.append_log,
    )

    def check_append(files, name, rows):
        append_log(files, name, rows)
        for row in rows:
            if type(row) in keys:
                keys[type(row)].update(list_step_keys(row))
        assert keys[StepApplied] <= keys[GradientsSent] <= keys[StepSent]

    monkeypatch.setattr(RunFiles, "append_log", check_append)
    for name in ("history", "links"):
        (tmp_path / name).mkdir()
    world = build_world(
        orbitsplit.load_scenario(repository_directory / "tests/scenarios/tiny.toml")
    )
    backend = InProcessBackend(world, RunFiles(world, tmp_path, 100))
    simulation = Simulation(world, backend, Observer())
    simulation.start(0, [])
    simulation.run()
    assert keys[StepApplied]
