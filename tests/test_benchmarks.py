"""The benchmarks run on the repository's own files, and the pool baseline really trains."""

import importlib
import json
import subprocess
import sys

import pytest
import torch

import orbitsplit


@pytest.fixture(scope="module")
def pool_baseline(repository_directory):
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(repository_directory / "benchmarks")
        return importlib.import_module("pool_baseline")


def test_scenarios_need_no_data_file(repository_directory):
    paths = sorted(repository_directory.glob("benchmarks/scenarios/*.toml"))
    jobs = [job for path in paths for job in orbitsplit.load_sweep(path).jobs]
    assert {job.scenario.data.path for job in jobs} == {None}


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"model.factory": "{}/examples/model.py:create_model"},
        {
            "training.optimizer": "adamw",
            "training.learning_rate": 0.01,
            "training.max_gradient_norm": 1,
        },
        {
            "training.algorithm_factory": "{}/examples/mixup.py:Mixup",
            "training.algorithm_arguments.alpha": 0.2,
        },
    ],
)
def test_pool_reduces_the_loss(pool_baseline, repository_directory, overrides):
    overrides = {
        key: value.format(repository_directory) if isinstance(value, str) else value
        for key, value in overrides.items()
    }
    overrides |= {"data.partition": "iid", "training.sensors_per_round": 2}
    scenario = orbitsplit.load_scenario(
        repository_directory / "tests/scenarios/tiny.toml", overrides
    )
    workload = pool_baseline.Workload(scenario)
    initial_weights, dataset = workload.get_weights(), workload.dataset
    workload.select_layout()
    assert torch.equal(workload.get_weights(), initial_weights)

    def compute_loss():
        with torch.no_grad():
            logits = workload.model(torch.tensor(dataset.train_images))
        return torch.nn.functional.cross_entropy(logits, torch.tensor(dataset.train_labels)).item()

    initial_loss = compute_loss()
    assert len(pool_baseline.run_rounds(workload, worker_count=2, round_count=20)) == 20
    assert compute_loss() < 0.9 * initial_loss


@pytest.mark.parametrize("min_length", [0, 1 << 22])
def test_pools_round_is_the_mean_of_its_relays(
    pool_baseline, repository_directory, monkeypatch, min_length
):
    monkeypatch.setattr(pool_baseline, "MIN_PARALLEL_SUM_LENGTH", min_length)
    workload = pool_baseline.Workload(
        orbitsplit.load_scenario(repository_directory / "tests/scenarios/tiny.toml")
    )
    base, results = workload.get_weights(), []
    for relay in range(6):
        workload.train_relay(relay, 0)
        results.append(workload.get_weights())
        workload.set_weights(base)
    pool_baseline.run_rounds(workload, worker_count=2, round_count=1, job_count=2)
    torch.testing.assert_close(workload.get_weights(), torch.stack(results).mean(0))


def test_sweep_benchmark_prints_its_figures(repository_directory):
    command = [sys.executable, repository_directory / "benchmarks/run_benchmark.py"]
    command += [f"--sweep={repository_directory}/tests/scenarios/tiny.toml", "--processes=1"]
    output = subprocess.check_output(command, text=True)
    figures = {key: float(value) for key, value in (item.split("=") for item in output.split())}
    assert (figures["jobs"], figures["jobs_with_violations"]) == (1, 0)
    assert figures["clips_per_s"] > 0
    assert figures["pool_clips_per_s"] > 0


def test_job_benchmark_prints_its_figures(repository_directory):
    command = [sys.executable, repository_directory / "benchmarks/job_benchmark.py"]
    command += [repository_directory / "tests/scenarios/tiny.toml", "--versions=6"]
    figures = json.loads(subprocess.check_output(command, text=True))
    assert figures["processes"] > 1
    assert figures["contributions"] == 6
    assert figures["clips_per_s"] > 0
