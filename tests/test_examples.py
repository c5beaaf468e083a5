"""Runs the examples as a user would."""

import re
import subprocess
import sys

import numpy as np
import pytest

import orbitsplit
from orbitsplit.verify import verify_run


@pytest.fixture
def run_tiny(repository_directory, tmp_path):
    def run_with_overrides(name, overrides):
        scenario = orbitsplit.load_scenario(
            repository_directory / "tests/scenarios/tiny.toml", overrides
        )
        orbitsplit.run_job(scenario, tmp_path / name, process_limit=1, report=False)
        return orbitsplit.load_run(tmp_path / name)

    return run_with_overrides


def test_selector_changes_the_model(run_tiny, repository_directory):
    factory = f"{repository_directory}/examples/policies.py:LargeSensorsFirst"
    default, custom = (
        run_tiny("default", {}),
        run_tiny("custom", {"training.selector_factory": factory}),
    )
    assert custom.summary["status"] == "finished"
    assert custom.summary["final_digest"] != default.summary["final_digest"]


@pytest.mark.parametrize(
    ("key", "name"),
    [("admission.factory", "SlowLinksFirst"), ("round.successor_factory", "LongestPass")],
)
def test_policy_keeps_the_promises(run_tiny, repository_directory, key, name):

    run = run_tiny("custom", {key: f"{repository_directory}/examples/policies.py:{name}"})
    assert run.summary["version_count"] >= 4
    assert verify_run(run.path).passed


@pytest.mark.parametrize(
    "key", ["admission.factory", "round.successor_factory", "training.selector_factory"]
)
def test_failing_policy_ends_the_job_with_its_name(repository_directory, tmp_path, key):
    (tmp_path / "broken.py").write_text(
        "class Broken:\n    def get_priority(self, option):\n        return 1 / 0\n"
    )
    arguments = [
        repository_directory / "tests/scenarios/tiny.toml",
        "--output",
        tmp_path / "run",
        "--processes=2",
    ]
    command = [
        sys.executable,
        "-m",
        "orbitsplit",
        "run",
        *arguments,
        f"--set={key}={tmp_path}/broken.py:Broken",
    ]
    assert subprocess.run(command, capture_output=True, check=False).returncode == 1
    assert "Broken.get_priority" in orbitsplit.load_run(tmp_path / "run").summary["reason"]


@pytest.mark.parametrize(
    "overrides",
    [
        {"training.scheme": "central"},
        {"training.scheme": "splitfed_v1"},
        {"training.scheme": "splitfed_v2"},
        {"training.activation_bits": 8, "training.update_bits": 8},
        {"links.always_connected": True},
        {"round.handoff": False},
        {"admission.policy": "first_come"},
    ],
    ids=str,
)
def test_baseline_runs_and_verifies(run_tiny, overrides):

    run = run_tiny("baseline", overrides)
    assert run.summary["version_count"] >= 4
    assert verify_run(run.path).passed


@pytest.mark.parametrize(
    ("script", "section", "patterns", "figure"),
    [  # The patterns match the columns, and then the rows.
        ("run.py", 1, (r"(?m)^\| \| .*", r"(?m)^\| ([A-Z][^|]*) \| [-+*0-9]"), "study.png"),
        ("stations.py", 2, (r"(?m)^\| Variant .*", r"(?m)^\| (`\w+`) \|"), "stations.png"),
    ],
    ids=["admission", "stations"],
)
def test_one_command_prints_the_tables_of_the_study(
    repository_directory, tmp_path, script, section, patterns, figure
):
    images, labels = np.random.default_rng(0).standard_normal((120, 8, 8)), np.arange(120) % 30
    splits = {"train_images": images, "test_images": images}
    np.savez(tmp_path / "clips.npz", **splits, train_labels=labels, test_labels=labels)
    settings = ["stop.max_time_s=600", "fleet.sensors_per_relay=2", "model.conv_channels=[4, 4]"]
    if script == "run.py":
        settings += ["grid.seed=[1, 2]", *(f"fleet.regions.{i}.relay_count=10" for i in (0, 1))]
    else:
        settings += ["grid.seed=[1]", *(f"fleet.regions.{i}.relay_count=2" for i in range(5))]
    command = [sys.executable, repository_directory / "examples/study" / script]
    command += [tmp_path / "clips.npz", tmp_path / "study", *(f"--set={item}" for item in settings)]
    output = subprocess.check_output(command, text=True)
    page = (
        (repository_directory / "docs/study.md").read_text(encoding="utf-8").split("\n## ")[section]
    )
    for pattern in patterns:
        assert re.findall(pattern, output) == re.findall(pattern, page) != []
    assert (tmp_path / "study" / figure).stat().st_size
