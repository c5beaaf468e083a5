"""An exchange that holds all of a round's gradients gives the history of one exchange a step."""

import pytest

import orbitsplit
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import build_world


class Observer:
    def publish_version(self, published):
        return "max_versions" if published.version.info.number >= 4 else None

    def __getattr__(self, name):
        return lambda *arguments: None


def run_simulation(scenario, directory, plans_steps):
    """Return the rows of each history log, by sensor and in each client's own order."""
    for name in ("history", "links"):
        (directory / name).mkdir(parents=True)
    world = build_world(scenario)
    files = RunFiles(world, directory, 100)
    backend = InProcessBackend(world, files)
    backend.runner.exchanges._plans_steps = plans_steps
    simulation = Simulation(world, backend, Observer())
    simulation.start(0, [])
    simulation.run()
    names = [f"history/{path.name}" for path in (directory / "history").iterdir()]
    return {
        name: sorted(files.read_log(name), key=lambda row: getattr(row, "sensor", 0))
        for name in names
    }


@pytest.mark.parametrize(
    "overrides",
    [
        [],
        ["mobility.mobile_fraction=0.5", "mobility.mean_dwell_s=60"],
        [
            'faults=[{kind="crash", targets=["sensor-1", "sensor-2"], at_s=19, every_s=977, '
            'duration_s=1}, {kind="pause", targets=["relay-1"], at_s=20, duration_s=90}]'
        ],
    ],
)
def test_planned_steps_save_exchanges_and_keep_the_history(
    repository_directory, tmp_path, monkeypatch, overrides
):
    path = repository_directory / "tests/scenarios/tiny.toml"
    scenario, exchange_sizes = orbitsplit.load_scenario(path, overrides), []
    deliver_to_sensors = Host.deliver_to_sensors

    def count_exchange(host, deliveries, global_us):
        exchange_sizes.append(len(deliveries))
        return deliver_to_sensors(host, deliveries, global_us)

    monkeypatch.setattr(Host, "deliver_to_sensors", count_exchange)
    expected = run_simulation(scenario, tmp_path / "stepwise", plans_steps=False)
    stepwise_count = len(exchange_sizes)
    assert run_simulation(scenario, tmp_path / "planned", plans_steps=True) == expected
    assert len(exchange_sizes) - stepwise_count < stepwise_count
