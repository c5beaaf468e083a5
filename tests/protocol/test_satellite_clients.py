"""Jobs whose clients are the satellites, and rounds without P4's deadline."""

import subprocess
import sys

import pytest

from orbitsplit import InputError, load_run, load_scenario, plan_job, run_job
from orbitsplit.records import events
from orbitsplit.simulation.world import build_world
from orbitsplit.verify import verify_run

SYNCHRONOUS = {"round.commit_rule": "all", "round.commit_deadline": False, "stop.max_versions": 2}


@pytest.fixture
def run_scenario(repository_directory, tmp_path):
    def run_with_overrides(name, overrides, directory_name="run", **options):
        path, directory = (
            repository_directory / f"tests/scenarios/{name}.toml",
            tmp_path / directory_name,
        )
        options = {"process_limit": 1, "report": False} | options
        result = run_job(path, directory, overrides=overrides, **options)
        assert result.summary["status"] == "finished", result.summary["reason"]
        assert verify_run(directory).passed
        return load_run(directory)

    return run_with_overrides


def list_relays(run):
    """Return by version, from 1 until training stopped, the relays of its contributions."""
    return [
        [entry["relay"] for entry in manifest["contributions"]]
        for manifest in run.manifests[1 : run.final_version + 1]
    ]


def test_each_satellite_has_one_permanent_link(repository_directory):
    overrides = {"links.contact_failure_fraction": 0.9}
    world = build_world(
        load_scenario(repository_directory / "tests/scenarios/onboard.toml", overrides)
    )
    assert (world.relays.count, world.sensors.count) == (10, 10)
    for time_us in (0, 10**11):
        for relay in range(10):
            (contact,) = world.plan.list_relay_contacts(relay, time_us)
            assert contact.destination == relay
            assert world.plan.get_real_end_us(contact) > 10**14
    assert 10 * 60e6 < world.timing.pass_window_us < 20 * 60e6  # a station's pass at 1,200 km


@pytest.mark.parametrize("target", ["satellite-3", "relay-3", "sensor-3"])
def test_crash_hits_a_satellite_and_both_nodes_on_board(run_scenario, target):
    fault = {"kind": "crash", "targets": [target], "at_s": 900, "duration_s": 300, "disk": "empty"}
    run = run_scenario("onboard", {"faults": [fault]})
    (row,) = (row for row in run.read_events() if isinstance(row, events.FaultFired))
    assert list(map(run.node_table.format_name, row.nodes)) == [
        "satellite-3",
        "relay-3",
        "sensor-3",
    ]


def test_local_links_lose_nothing(run_scenario):
    run = run_scenario("onboard", {"links.loss_fraction": 0.2, "stop.max_versions": 3})
    assert not [
        row
        for row in run.read_link_rows()
        if isinstance(row, events.TransmissionLost)
        if not run.node_table.is_crosslink(row.source_node, row.destination_node)
    ]


def test_exported_plan_gives_the_same_fleet(run_scenario, repository_directory, tmp_path):
    path, plan_path = repository_directory / "tests/scenarios/onboard.toml", tmp_path / "plan.csv"
    command = [sys.executable, "-m", "orbitsplit", "export-contacts", path, "--format=csv"]
    subprocess.run([*command, "--duration-s=86400", "--output", plan_path], check=True)
    table = {"kind": "contact_plan", "format": "csv", "path": str(plan_path)}
    run = run_scenario("onboard", {f"constellation.{key}": value for key, value in table.items()})
    assert run.node_table.relay_count == 10
    assert 10 * 60 < run.info["pass_window_s"] < 20 * 60


def test_synchronous_rounds_wait_for_every_satellite(run_scenario):
    run = run_scenario("onboard", SYNCHRONOUS, report=True)
    assert list(map(len, list_relays(run))) == [10, 10]
    check = verify_run(run.path).get_check("P4")
    assert check.measures["max_gap_s"] > 3 * run.info["pass_window_s"]
    assert "rules 1 to 3 and 5, which round.commit_deadline = false turned off" in check.detail
    results = dict.fromkeys("1235", "turned_off") | {"4": "kept"}
    assert (check.result, check.measures["rule_results"]) == ("partial", results)
    with_deadline = run_scenario("onboard", SYNCHRONOUS | {"round.commit_deadline": True}, "other")
    assert max(map(len, list_relays(with_deadline))) < 10


def test_verdict_reports_a_short_version_without_a_deadline(run_scenario):
    run = run_scenario("onboard", SYNCHRONOUS | {"round.commit_deadline": True})
    path = run.path / "scenario.toml"
    path.write_text(path.read_text().replace("commit_deadline = true", "commit_deadline = false"))
    assert "requires 10" in verify_run(run.path).get_check("P2").violations[0]


def test_satellite_aggregator_hands_off_a_round_until_it_is_complete(run_scenario):
    fault = {"kind": "link_outage", "targets": ["relay-0"], "at_s": 0, "duration_s": 6000}
    run = run_scenario("tiny", SYNCHRONOUS | {"faults": [fault]})
    assert list(map(len, list_relays(run))) == [6, 6]
    assert run.manifests[1]["time_s"] > 6000 > 3 * run.info["pass_window_s"]
    assert run.summary["handoff_count"] > 3


@pytest.mark.parametrize("name", ["tiny", "ground"])
def test_timer_keeps_a_long_duration(run_scenario, name):
    overrides = {"round.commit_deadline": False, "round.duration_s": 5000, "stop.max_versions": 2}
    run = run_scenario(name, overrides)
    assert [round(item["time_s"], -2) for item in run.manifests[1:3]] == [5000, 10000]


def test_drain_commits_an_incomplete_buffer(run_scenario):
    overrides = {"round.commit_rule": "buffer", "round.buffer_size": 7, "stop.max_versions": 1}
    run = run_scenario("onboard", SYNCHRONOUS | overrides)
    counts = [len(manifest["contributions"]) for manifest in run.manifests[1:]]
    assert counts[0] == 7 > counts[-1]


def test_refusal_does_not_block_a_synchronous_round(run_scenario, tmp_path):
    (tmp_path / "diverge.py").write_text(
        "class Diverge:\n"
        "    def correct_change(self, change, context):\n"
        "        return {k: v + 1e6 * (context.relay == 4) for k, v in change.items()}\n"
    )
    factory = {"training.algorithm_factory": f"{tmp_path}/diverge.py:Diverge"}
    assert list(map(len, list_relays(run_scenario("onboard", SYNCHRONOUS | factory)))) == [9, 9]


def test_round_that_can_never_complete_is_refused(repository_directory, tmp_path):
    (tmp_path / "clips.csv").write_text("sensor,clip_index\n0,0\n1,1\n")
    overrides = SYNCHRONOUS | {"data.partition_path": str(tmp_path / "clips.csv")}
    with pytest.raises(InputError, match="waits for 10 contributions, but only 2 relays"):
        plan_job(repository_directory / "tests/scenarios/onboard.toml", overrides=overrides)


@pytest.mark.parametrize(
    "overrides",
    [{"links.loss_fraction": 0.1, "stop.max_versions": 25}, SYNCHRONOUS],
    ids=["timer", "all"],
)
def test_independent_checker_passes_the_job(run_scenario, repository_directory, overrides):
    run = run_scenario("onboard", overrides | {"record.payloads": True})
    script = repository_directory / "checker/check_promises.py"
    subprocess.run([sys.executable, script, "--run", run.path], check=True)
