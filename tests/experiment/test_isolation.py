"""A sweep's job equals the same job run alone, whatever its factories do."""

import contextlib

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from tests.experiment.studies import read_artifact_words

import orbitsplit
from orbitsplit.backends import watchdog
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.scheduler import Scheduler
from orbitsplit.records.run import Run

MODELS = """
import os
import torch
from torch import nn

CACHE = {}


def create_standard(shape, class_count, layer=None):
    with open(os.path.join(os.path.dirname(__file__), "pids"), "a") as stream:
        print(os.getpid(), file=stream)
    front = nn.Sequential(nn.Flatten(), nn.Linear(shape[0] * shape[1] * shape[2], 16))
    layer = layer or nn.PReLU()
    return nn.Sequential(front, layer, nn.Dropout(0.1), nn.Linear(16, class_count))


class CachedScale(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale = CACHE.setdefault("scale", torch.rand(16))

    def forward(self, inputs):
        return torch.sin(inputs * self.scale)


class Residual(nn.Module):
    def __init__(self):
        super().__init__()
        self.inner = nn.Linear(16, 16)

    def forward(self, inputs):
        return inputs + self.inner(inputs).relu()


def create_residual(shape, class_count):
    front = nn.Sequential(nn.Flatten(), nn.Linear(shape[0] * shape[1] * shape[2], 16))
    return nn.Sequential(front, Residual(), *create_standard(shape, class_count)[2:])


def create_cached(shape, class_count):
    return create_standard(shape, class_count, CachedScale())


def create_patched(shape, class_count):
    limit = 1000.0 + torch.initial_seed()  # No step of a check reaches it.
    nn.Softsign.forward = lambda _, inputs: torch.nn.functional.softsign(inputs).clamp(max=limit)
    return create_standard(shape, class_count, nn.Softsign())


def create_hooked(shape, class_count):
    model = create_standard(shape, class_count)
    model[1].weight.register_hook(torch.relu)
    return model
"""
BLOCKING_SELECTOR = """
import time


class Selector:
    def get_priority(self, option):
        time.sleep(3600)
"""
BLOCKING_MODEL = """
import time
import torch
from torch import nn


def create_model(shape, class_count):
    if torch.initial_seed() == {seed}:
        time.sleep(3600)
    return nn.Sequential(nn.Flatten(), nn.Linear(shape[0] * shape[1] * shape[2], class_count))
"""


class SweepEndedError(Exception):
    pass


@pytest.mark.parametrize(
    ("function", "shares_workers"),
    [
        ("create_standard", True),
        ("create_residual", False),
        ("create_cached", False),
        ("create_patched", False),
        ("create_hooked", False),
    ],
)
def test_job_of_a_sweep_equals_its_run(tmp_path, function, shares_workers):
    (tmp_path / "models.py").write_text(MODELS)
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO_PATH}"\ngrid.seed = [1, 2]\n')
    overrides = {
        "model.factory": f"{tmp_path}/models.py:{function}",
        "model.cut": 1,
        "stop.max_versions": 2,
    }
    sweep = orbitsplit.run_sweep(
        path, tmp_path / "sweep", overrides=overrides, process_limit=16, report=False
    )
    factory_pids = set(map(int, read_artifact_words(sweep, "pids")))
    for index, job in enumerate(sweep.jobs):
        directory = tmp_path / f"sweep/jobs/seed-{index + 1}"
        scenario = orbitsplit.load_scenario(directory / "scenario.toml")
        alone = orbitsplit.run_job(scenario, tmp_path / str(index), process_limit=1, report=False)
        assert job.summary["final_digest"] == alone.summary["final_digest"]
        coordinator_pid = Run(directory).status["coordinator_pid"]
        assert (coordinator_pid not in factory_pids) == shares_workers


def test_blocked_job_is_named_and_runs_after_the_others(tmp_path):
    def stop_after_neighbor(jobs):
        if jobs[1].state == "ended":
            raise SweepEndedError

    (tmp_path / "selector.py").write_text(BLOCKING_SELECTOR)
    blocking = [f"training.selector_factory='{tmp_path}/selector.py:Selector'"]
    jobs = [
        ScheduledJob(
            name,
            orbitsplit.load_scenario(TINY_SCENARIO_PATH, ["runtime.hang_timeout_s=2", *overrides]),
            tmp_path / name,
        )
        for name, overrides in (("blocked", blocking), ("neighbor", []))
    ]
    # A job of unknown size occupies the whole machine.
    with contextlib.closing(LocalExecutor()) as executor, pytest.raises(SweepEndedError):
        Scheduler(
            executor, jobs, tmp_path / "cache", True, 2, False, False, stop_after_neighbor
        ).run_jobs()
    assert jobs[1].get_status() == "finished"
    (reason,) = jobs[0].restart_reasons
    assert "no progress for runtime.hang_timeout_s = 2" in reason


def test_preempted_jobs_take_turns(tmp_path, monkeypatch):
    """The second job may only have been slow, so it must not wait for every timeout of the first."""

    def stop_after_four_attempts(jobs):
        if sum(len(job.restart_reasons) for job in jobs) >= 4:
            raise SweepEndedError

    monkeypatch.setattr(watchdog, "compute_silence_timeout_s", lambda timeout_s: timeout_s)
    (tmp_path / "selector.py").write_text("import time\n\ntime.sleep(3600)\n")
    overrides = [
        "runtime.hang_timeout_s=2",
        f"training.selector_factory='{tmp_path}/selector.py:Selector'",
    ]
    scenario = orbitsplit.load_scenario(TINY_SCENARIO_PATH, overrides)
    jobs = [ScheduledJob(name, scenario, tmp_path / name) for name in ("first", "second")]
    with contextlib.closing(LocalExecutor()) as executor, pytest.raises(SweepEndedError):
        Scheduler(
            executor, jobs, tmp_path / "cache", True, 2, False, False, stop_after_four_attempts
        ).run_jobs()
    assert [len(job.restart_reasons) for job in jobs] == [2, 2]


@pytest.mark.parametrize("seed", [1, 2])
def test_blocked_model_factory_does_not_hold_the_other_job(tmp_path, seed):
    """The sweep's check and its standing hosts build the model of the first job."""

    def stop_after_neighbor(jobs):
        blocked, neighbor = jobs[seed - 1], jobs[2 - seed]
        if neighbor.state == "ended" and blocked.restart_reasons:
            assert neighbor.get_status() == "finished"
            assert "no progress for runtime.hang_timeout_s = 5" in blocked.restart_reasons[0]
            raise SweepEndedError

    (tmp_path / "model.py").write_text(BLOCKING_MODEL.format(seed=seed))
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO_PATH}"\ngrid.seed = [1, 2]\n')
    overrides = {
        "model.factory": f"{tmp_path}/model.py:create_model",
        "model.cut": 1,
        "stop.max_versions": 1,
        "runtime.hang_timeout_s": 5,
    }
    with pytest.raises(SweepEndedError):
        orbitsplit.run_sweep(
            path,
            tmp_path / "sweep",
            overrides=overrides,
            process_limit=16,
            progress_callback=stop_after_neighbor,
        )
