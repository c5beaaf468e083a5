"""A job that is slow, or that has no standard streams, is not taken for a dead one."""

from collections import Counter

import pytest

from orbitsplit import run_job, run_sweep
from orbitsplit.backends import watchdog

MODEL = """
import time
from torch import nn

class Delay(nn.Module):
    def __init__(self, step_s):
        super().__init__()
        self.step_s = step_s

    def forward(self, inputs):
        time.sleep(self.step_s if len(inputs) == 15 else 0)  # A relay's batch has 15 clips.
        return inputs

def create(shape, class_count, load_s=0.0, step_s=0.0):
    time.sleep(load_s)
    front = nn.Sequential(nn.Flatten(), nn.Linear(shape[1] * shape[2], 4))
    return nn.Sequential(front, Delay(step_s), nn.Linear(4, class_count))
"""


@pytest.fixture
def scenario_path(tiny_scenario_path, tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    path = tmp_path / "scenario.toml"
    path.write_text(
        f'base = "{tiny_scenario_path}"\nmodel.factory = "model.py:create"\nstop.max_versions = 1\n'
    )
    return path


def test_sweep_with_a_slow_factory_is_extended(scenario_path, tmp_path):
    path = tmp_path / "sweep.toml"
    path.write_text('base = "scenario.toml"\nmodel.arguments.load_s = 1.0\ngrid.seed = [1, 2]\n')
    options = {"process_limit": 1, "report": False, "verify": False}
    run_sweep(path, tmp_path / "sweep", **options)
    overrides = {"stop.max_versions": 2, "runtime.hang_timeout_s": 0.5}
    result = run_sweep(path, tmp_path / "sweep", overrides=overrides, **options)
    assert [row["version_count"] for row in result.rows] == [2, 2]


@pytest.mark.parametrize("process_limit", [1, 4])
def test_training_steps_are_progress(scenario_path, tmp_path, monkeypatch, process_limit):
    """The job's clock stands still while the steps of all relays are computed."""
    samples, kill_hung_processes = [], watchdog.Watchdog.kill_hung_processes

    def record_progress(self, timeout_s, progress=None, *arguments):
        for value in filter(None, (progress or {}).values()):
            samples.append((repr(value[:-1]), value[-1]))
        return kill_hung_processes(self, timeout_s, progress, *arguments)

    monkeypatch.setattr(watchdog.Watchdog, "kill_hung_processes", record_progress)
    overrides = {
        "training.batch_size": 5,
        "training.steps_per_round": 20,
        "training.sensor_step_s": 1,
    }
    overrides |= {"model.arguments.step_s": 0.1, "training.relay_step_s": 0.1}
    overrides |= {
        "fleet.regions": [{"name": "a", "latitude_deg": 35, "longitude_deg": 20, "relay_count": 2}]
    }
    run_job(
        scenario_path,
        tmp_path / "run",
        overrides=overrides,
        process_limit=process_limit,
        report=False,
    )
    assert max(Counter(status for status, _ in set(samples)).values()) > 3


@pytest.mark.parametrize("redirection", [">&-", "<&- >&- 2>&-"])
def test_job_runs_without_standard_streams(
    start_command, tiny_scenario_path, tmp_path, redirection
):
    arguments = ("run", tiny_scenario_path, "--output", tmp_path / "run", "--no-report")
    start_command(*arguments, "--processes=4", shell_prefix=f"exec {redirection}").expect_exit(0)
