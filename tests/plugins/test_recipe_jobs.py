"""Recipes in whole jobs: their links, their stop, their loss, and their continuations."""

import subprocess
import sys

import pytest
import torch
from tests.experiment.interruptions import (
    SCENARIO_PATH,
    assert_same_record,
    read_versions,
    run_until_killed,
)

import orbitsplit
from orbitsplit.experiment.job.stop_rule import StopRule
from orbitsplit.learning.metrics import Evaluation
from orbitsplit.verify import verify_run

RECIPE = {
    "training.optimizer": "adamw",
    "training.learning_rate": 0.003,
    "training.weight_decay": 0.1,
    "training.max_gradient_norm": 0.5,
    "training.learning_rate_schedule": "cosine",
    "training.schedule_versions": 5,
    "training.warmup_versions": 1,
}
# No version improves by this much, so the plateau starts at version 0.
PLATEAU = {"stop.plateau_versions": 2, "stop.plateau_min_improvement": 2.0, "stop.max_versions": 9}


def test_recipe_survives_faults_and_a_resume_on_another_placement(tmp_path):
    def run_job(name, **options):
        scenario = orbitsplit.load_scenario(SCENARIO_PATH, RECIPE)
        orbitsplit.run_job(scenario, tmp_path / name, report=False, **options)
        return orbitsplit.load_run(tmp_path / name)

    expected = run_job("expected", process_limit=1)
    assert verify_run(expected.path).passed
    first_loss, *losses = (row["training_loss"] for row in expected.training_metrics)
    assert first_loss is None and min(losses) > 0
    assert expected.summary["final_training_loss"] == losses[-1]
    time_s = expected.metrics[3]["time_s"]  # Its contributions are open at the checkpoint.
    run_until_killed(tmp_path / "resumed", time_s + 30, [time_s - 30], overrides=RECIPE)
    assert_same_record(run_job("resumed", process_limit=12, resume=True).path, expected.path)


def test_training_loss_is_the_mean_of_the_merged_clips(run_tiny, write_plugin):
    source = """
        class Plugin:
            def compute_loss(self, logits, targets, context):
                return 0 * logits.sum() + 10 * context.base_version + context.relay
    """
    run = run_tiny("run", {"training.algorithm_factory": write_plugin(source)})
    for row, manifest in zip(run.metrics[1:], run.manifests[1:], strict=True):
        total = sum(
            entry["clip_count"] * (10 * entry["base_version"] + int(entry["relay"][6:]))
            for entry in manifest["contributions"]
        )
        assert row["training_loss"] == pytest.approx(total / row["clip_count"])


def test_clipping_costs_four_bytes_a_message(run_tiny):
    def count_bytes(name, overrides):
        rows = run_tiny(name, overrides | {"stop.max_versions": 1}).read_relay_history()
        row = next(row for row in rows if type(row).__name__ == "TrainingFinished")
        return row.sent_byte_count, row.received_byte_count

    plain, clipped = (
        count_bytes("plain", {}),
        count_bytes("clipped", {"training.max_gradient_norm": 1}),
    )
    # Each of 3 sensors gets 2 gradients, and sends 2 batches and its weights.
    assert clipped == (plain[0] + 3 * 2 * 4, plain[1] + 3 * 3 * 4)


@pytest.mark.parametrize("metric", ["loss", "macro_recall"])
@pytest.mark.parametrize("version_count", [1, 3])
@pytest.mark.parametrize("seed", range(5))
def test_plateau_is_where_pytorch_would_reduce_the_rate(load_tiny, metric, version_count, seed):
    overrides = {"stop.plateau_versions": version_count, "stop.plateau_metric": metric}
    rule = StopRule(load_tiny(overrides | {"stop.plateau_min_improvement": 0.05}).stop, [], True)
    optimizer = torch.optim.SGD([torch.zeros(1, requires_grad=True)], 1)
    mode = "min" if metric == "loss" else "max"
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(
        optimizer, mode, patience=version_count - 1, threshold=0.05, threshold_mode="abs"
    )
    for value in torch.rand(99, generator=torch.Generator().manual_seed(seed)).tolist():
        scheduler.step(value)
        is_reduced, is_possible = optimizer.param_groups[0]["lr"] < 1, rule.can_complete_plateau()
        evaluation = Evaluation(0, 0, [], 0, validation=Evaluation(0, value, [], value))
        assert rule.track_plateau(evaluation, is_reset=False) == is_reduced
        if is_reduced:
            break
    assert is_reduced and is_possible


@pytest.mark.parametrize("scheme", ["merged", "central"])
def test_plateau_stops_a_job_that_can_be_extended(run_tiny, scheme):
    settings = RECIPE | PLATEAU | {"training.scheme": scheme}
    run = run_tiny("run", settings)
    assert [run.summary[key] for key in ("status", "reason", "version_count")] == [
        "finished",
        "plateau",
        2,
    ]
    assert [row["is_drain"] for row in run.metrics] == [0] * 3 + [1] * (len(run.metrics) - 3)
    assert verify_run(run.path).passed
    settings["stop.plateau_versions"] = 4
    extended = run_tiny("run", settings, resume=True)
    assert extended.summary["version_count"] == 4
    assert_same_record(extended.path, run_tiny("expected", settings).path)


def test_plateau_before_the_target_is_a_miss(repository_directory, tmp_path):
    settings = PLATEAU | {"stop.target_macro_recall": 1}
    command = [sys.executable, "-m", "orbitsplit", "run", "tests/scenarios/tiny.toml"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    result = subprocess.run(
        [*command, "--output", tmp_path / "run", "--processes", "1"],
        cwd=repository_directory,
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 3
    assert "stopped on a plateau at version 2" in result.stdout + result.stderr


def test_fork_changes_the_recipe_and_counts_its_own_plateau(run_tiny):
    source = run_tiny("source", PLATEAU)
    fork = run_tiny("fork", PLATEAU | RECIPE, fork=source.path, at_version=2)
    assert (fork.summary["reason"], fork.summary["version_count"]) == ("plateau", 4)
    losses = [[row["training_loss"] for row in run.metrics[:3]] for run in (source, fork)]
    assert losses[0] == losses[1]
    assert verify_run(fork.path).passed


def test_sweeps_job_equals_the_job_alone(run_tiny, repository_directory, tmp_path):
    lines = [f'base = "{repository_directory}/tests/scenarios/tiny.toml"', "[grid]"]
    lines += [f"{key} = [{value!r}]" for key, value in (RECIPE | PLATEAU).items()]
    (path := tmp_path / "sweep.toml").write_text("\n".join([*lines, "seed = [1, 2]"]))
    orbitsplit.run_sweep(path, tmp_path / "sweep", report=False)
    jobs = map(orbitsplit.load_run, (tmp_path / "sweep/jobs").iterdir())
    job = next(job for job in jobs if job.settings["seed"] == 1)
    alone = run_tiny("alone", RECIPE | PLATEAU)
    assert read_versions(job.path) == read_versions(alone.path) and job.metrics == alone.metrics


def test_cluster_changes_no_version_or_loss(run_tiny, repository_directory, tmp_path):
    pytest.importorskip("distributed")
    from tests.cluster.loopback import WAIT_TIMEOUT_S, Cluster

    settings = RECIPE | PLATEAU | {"training.local_epochs": 2, "training.steps_per_round": 4}
    arguments = [f"--set={key}={value}" for key, value in settings.items()]
    arguments += ["--set=data.clips_per_sensor={median=5, sigma=0.7}", "--processes=4"]
    cluster, path = (
        Cluster(tmp_path / "workers"),
        repository_directory / "tests/scenarios/tiny.toml",
    )
    try:
        launcher = cluster.start_command("run", path, "--output", tmp_path / "run", *arguments)
        assert launcher.wait(WAIT_TIMEOUT_S) == 0
    finally:
        cluster.close()
    alone = run_tiny("alone", settings | {"data.clips_per_sensor": {"median": 5, "sigma": 0.7}})
    assert read_versions(tmp_path / "run") == read_versions(alone.path)
    assert orbitsplit.load_run(tmp_path / "run").metrics == alone.metrics
