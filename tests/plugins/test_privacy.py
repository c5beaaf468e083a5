"""Clipping, noise and epsilon under `[privacy]`."""

import csv
import math
import os
import subprocess
import sys
from statistics import NormalDist

import numpy as np
import pytest
from tests.experiment.interruptions import SCENARIO_PATH, assert_same_record, run_until_killed
from tests.plugins.test_corrupt_relays import PLAIN_SGD, list_violations, load_change

import orbitsplit
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.preview.job import preview_scenario
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.job.privacy_budget import compute_budget
from orbitsplit.records.events import ContributionRefused
from orbitsplit.scenario.sections.privacy import Privacy

pytest.importorskip("dp_accounting")

PRIVACY = {"privacy.clip_norm": 0.01, "privacy.noise_multiplier": 2}
BUFFERED_MODEL = """
import torch
from torch import nn

class Tracker(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("bank", torch.ones(3, 3))
        self.register_buffer("lowest", torch.tensor(float("inf")))

    def forward(self, x):
        if self.training:
            self.lowest.copy_(torch.minimum(self.lowest, x.detach().min()))
        return x * self.bank.mean()

def Plugin(shape, class_count):
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(1, 4, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)),
        nn.Sequential(nn.Conv2d(4, 4, 3, padding=1), nn.BatchNorm2d(4), Tracker(), nn.MaxPool2d(2)),
        nn.Flatten(),
        nn.Linear(36, class_count),
    )
"""
FIXED_NAMES = {"1.1.num_batches_tracked", "1.2.bank", "1.2.lowest", "is_set/1.2.lowest"}


def flatten_change(change, omitted_names=()):
    return np.concatenate([change[name].ravel() for name in sorted(change.keys() - omitted_names)])


def compute_delta(epsilon, sigma):
    """Theorem 8 of Balle and Wang (2018), for a sensitivity of 1."""
    cdf = NormalDist().cdf
    return cdf(0.5 / sigma - epsilon * sigma) - math.exp(epsilon) * cdf(
        -0.5 / sigma - epsilon * sigma
    )


@pytest.mark.parametrize(("noise_multiplier", "count"), [(1, 1), (4, 10), (30, 1000)])
def test_epsilon_is_tight_for_the_composed_gaussian_mechanisms(noise_multiplier, count):
    from dp_accounting import GaussianDpEvent, pld

    budget = compute_budget(Privacy(clip_norm=1, noise_multiplier=noise_multiplier), count)
    sigma = noise_multiplier / math.sqrt(count)
    assert compute_delta(budget["epsilon"], sigma) == pytest.approx(1e-5, rel=1e-3)
    assert compute_delta(budget["replacement_epsilon"], sigma / 2) == pytest.approx(1e-5, rel=1e-3)
    accountant = pld.PLDAccountant().compose(GaussianDpEvent(noise_multiplier), count)
    assert budget["epsilon"] == pytest.approx(accountant.get_epsilon(1e-5), rel=1e-3)


def test_buffers_and_extras_are_clipped_and_noised_or_fixed(
    run_tiny, repository_directory, write_plugin
):
    overrides = PLAIN_SGD | {
        "model.factory": write_plugin(BUFFERED_MODEL),
        "training.algorithm_factory": f"{repository_directory}/examples/scaffold.py:Scaffold",
        "stop.max_versions": 2,
    }
    plain = load_change(run_tiny("plain", overrides), 0, 0)
    clipping = run_tiny("clipping", overrides | PRIVACY | {"privacy.noise_multiplier": 0})
    noisy = run_tiny("noisy", overrides | PRIVACY)
    assert plain["1.2.lowest"].any()
    assert any(name.startswith("extras/") for name in plain)
    values = flatten_change(plain, FIXED_NAMES)
    clipped = flatten_change(load_change(clipping, 0, 0), FIXED_NAMES)
    np.testing.assert_allclose(clipped, 0.01 * values / np.linalg.norm(values), atol=2**-20)
    assert clipping.summary["epsilon"] is None

    changes = [load_change(noisy, relay, base) for relay in (0, 1) for base in (0, 1)]
    for change in changes:
        assert {name for name, value in change.items() if not value.any()} == FIXED_NAMES
    noise = flatten_change(changes[0], FIXED_NAMES) - clipped
    assert noise.std() == pytest.approx(0.02, rel=0.1)
    assert abs(noise.mean()) < 0.004
    correlations = np.corrcoef([flatten_change(change, FIXED_NAMES) for change in changes])
    assert np.abs(correlations - np.eye(4)).max() < 0.2
    assert noisy.load_version(2)["1.2.lowest"] == np.inf
    assert not list_violations(noisy)


def test_small_change_is_not_scaled_and_a_non_finite_one_is_zero(run_tiny):
    overrides = PLAIN_SGD | {"stop.max_versions": 1}
    private = overrides | {"privacy.clip_norm": 100, "privacy.noise_multiplier": 0}
    plain, unclipped = run_tiny("plain", overrides), run_tiny("unclipped", private)
    changes = (flatten_change(load_change(run, 0, 0)) for run in (plain, unclipped))
    np.testing.assert_allclose(*changes, atol=2**-19)
    unstable = {"training.learning_rate": 1e6, "training.steps_per_round": 12}
    assert not flatten_change(load_change(run_tiny("diverged", private | unstable), 0, 0)).any()


@pytest.mark.parametrize("has_algorithm", [False, True])
@pytest.mark.parametrize("local", [[], ["3"]], ids=str)
def test_non_finite_relay_state_causes_no_refusal(
    run_tiny, repository_directory, local, has_algorithm
):
    overrides = PRIVACY | {"model.local": local, "stop.max_versions": 2}
    overrides |= {"training.learning_rate": 1e6, "training.steps_per_round": 12}
    if has_algorithm:
        overrides["training.algorithm_factory"] = (
            f"{repository_directory}/examples/top_k.py:ErrorFeedback"
        )
    run = run_tiny("run", overrides)
    assert run.summary["version_count"] == 2
    assert not any(isinstance(row, ContributionRefused) for row in run.read_relay_history())
    assert all(np.isfinite(value).all() for value in run.load_version(2, relay=0).values())


@pytest.mark.parametrize(
    "change", [{"training.learning_rate": 0.3}, {"privacy.noise_multiplier": 4}]
)
def test_jobs_with_one_seed_have_independent_noise(run_tiny, change):
    """With common noise, the difference of two payloads would reveal their clipped changes."""
    overrides = PRIVACY | PLAIN_SGD | {"stop.max_versions": 1}
    runs = run_tiny("first", overrides), run_tiny("second", overrides | change)
    assert abs(np.corrcoef([flatten_change(load_change(run, 0, 0)) for run in runs])[0, 1]) < 0.2


def test_noise_outside_the_words_range_names_its_settings(run_tiny):
    run = run_tiny("run", {"privacy.clip_norm": 1000, "privacy.noise_multiplier": 1000})
    assert "lower privacy.clip_norm or privacy.noise_multiplier" in run.summary["reason"]


def test_equal_payloads_of_different_rounds_are_separate_releases(run_tiny):
    """A codec can also map different noised changes to one payload."""
    run = run_tiny(
        "run", PRIVACY | {"faults": [{"kind": "corrupt_update", "scale": 0, "targets": ["relays"]}]}
    )
    assert run.summary["max_release_count"] == 4


def test_weights_are_fixed_and_refused_contributions_count(
    run_tiny, repository_directory, tmp_path
):
    rows = [f"{8 * relay},{clip}\n" for relay in range(6) for clip in range(4 + 4 * relay)]
    (path := tmp_path / "partition.csv").write_text("sensor,clip_index\n" + "".join(rows))
    overrides = PRIVACY | {"training.local_epochs": 1, "record.payloads": True}
    run = run_tiny(
        "run", overrides | {"data.partition_path": str(path), "mobility.mobile_fraction": 0}
    )
    entries = [entry for manifest in run.iterate_manifests() for entry in manifest["contributions"]]
    assert len({entry["clip_count"] for entry in entries}) > 1
    assert {entry["weight"] for entry in entries} == {1}
    assert not list_violations(run)
    command = [
        sys.executable,
        repository_directory / "checker/check_promises.py",
        "--run",
        run.path,
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout

    refused = run_tiny("refused", PRIVACY | {"strategy.max_update_norm": 1e-6})
    assert (refused.summary["version_count"], refused.summary["max_release_count"]) == (0, 3)


def test_sweep_plan_and_report_show_epsilon(load_tiny, repository_directory, tmp_path):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n[privacy]\nclip_norm = 0.01\n'
        '[grid]\n"privacy.noise_multiplier" = [2, 8]\n'
    )
    orbitsplit.run_sweep(path, tmp_path / "sweep")
    rows = list(csv.DictReader((tmp_path / "sweep/results.csv").read_text().splitlines()))
    for row in rows:
        assert row["max_release_count"] == "4"
        sigma = float(row["privacy.noise_multiplier"]) / 2
        assert compute_delta(float(row["epsilon"]), sigma) == pytest.approx(1e-5, rel=1e-3)
    text = "epsilon 4.38 at delta 1e-05 for a relay with 4 contributions"
    assert text in write_report(tmp_path / "sweep/jobs" / rows[0]["job"]).read_text(
        encoding="utf-8"
    )
    assert text in " ".join(format_preview(preview_scenario(load_tiny(PRIVACY))).split())


@pytest.mark.parametrize("checkpoint_times_s", [[1000], []])
def test_resume_and_fork_keep_the_noise_and_the_budget(tmp_path, checkpoint_times_s):
    def run_job(name, changes=None, **options):
        options |= {"overrides": PRIVACY | (changes or {}), "report": False}
        return orbitsplit.run_job(SCENARIO_PATH, tmp_path / name, process_limit=1, **options)

    reference = run_job("reference")
    run_until_killed(tmp_path / "run", 1300, checkpoint_times_s, overrides=PRIVACY)
    resumed = run_job("run", resume=True)
    assert_same_record(resumed.path, reference.path)
    fork = run_job("fork", {"strategy.momentum": 0.1}, fork=reference.path, at_version=2)
    assert resumed.summary["epsilon"] == fork.summary["epsilon"] == reference.summary["epsilon"]
    with pytest.raises(InputError, match="other settings"):
        run_job("refused", {"privacy.noise_multiplier": 9}, fork=reference.path, at_version=2)


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"privacy.clip_norm": 1}, "requires privacy.noise_multiplier"),
        ({"privacy.noise_multiplier": 1}, "requires privacy.clip_norm"),
        (PRIVACY | {"privacy.delta": 1}, "privacy.delta"),
        (PRIVACY | {"privacy.clip_norm": 0}, "privacy.clip_norm"),
        (PRIVACY | {"training.scheme": "central"}, "has no effect with training.scheme"),
    ],
)
def test_invalid_setting_is_refused(run_tiny, overrides, message):
    with pytest.raises(InputError, match=message):
        run_tiny("run", overrides)


def test_missing_accountant_is_refused_before_training(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import sys\nsys.modules['dp_accounting'] = None\n")
    command = [
        sys.executable,
        "-m",
        "orbitsplit",
        "run",
        SCENARIO_PATH,
        "--output",
        tmp_path / "run",
    ]
    command += [f"--set={key}={value}" for key, value in PRIVACY.items()]
    environment = os.environ | {"PYTHONPATH": str(tmp_path)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 2
    assert "orbitsplit[privacy]" in result.stderr
    assert not list(tmp_path.glob("run/versions/*"))
