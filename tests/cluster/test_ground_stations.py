"""A job with ground stations on several machines."""

import pytest
from tests.cluster.loopback import WAIT_TIMEOUT_S, kill_tree, read_json, wait_for_version
from tests.cluster.test_cluster import find_aggregator_pid

from orbitsplit import run_job


@pytest.fixture
def scenario_path(repository_directory):
    return repository_directory / "tests/scenarios/ground.toml"


@pytest.mark.parametrize("name", ["ground.toml", "split.toml"])
@pytest.mark.parametrize("placement", ["spread", "compact"])
def test_job_has_the_digest_of_one_machine(cluster, scenario_path, tmp_path, placement, name):
    scenario_path = scenario_path.with_name(name)
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", placement=placement
    )
    expected = run_job(scenario_path, tmp_path / "local", process_limit=1, report=False)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == expected.summary["final_digest"]


def test_job_survives_the_loss_of_the_aggregators_machine(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(4)
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", placement="spread"
    )
    kill_tree(cluster.find_worker(find_aggregator_pid(wait_for_version(tmp_path / "run", 2))).pid)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["lost_machine_count"], summary["cold_start_count"]) == (1, 0)


@pytest.mark.parametrize("rule", ["all", "factory"])
def test_satellite_clients_have_the_digest_of_one_machine(
    cluster, repository_directory, tmp_path, rule
):
    path = repository_directory / "tests/scenarios/onboard.toml"
    factory = repository_directory / "examples/satellites/fedspace.py:ScheduleSearch"
    setting = "round.commit_rule=all" if rule == "all" else f"round.commit_factory={factory}"
    overrides = [setting, "round.commit_deadline=false", "stop.max_versions=2"]
    arguments = [path, "--output", tmp_path / "run", *(f"--set={item}" for item in overrides)]
    launcher = cluster.start_command("run", *arguments, placement="spread")
    expected = run_job(path, tmp_path / "local", overrides=overrides, process_limit=1, report=False)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["final_digest"] == expected.summary["final_digest"]
