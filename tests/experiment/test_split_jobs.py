"""A satellite aggregator with carriers, stations and partial sums, on real processes and disks."""

from pathlib import Path

import pytest
from tests.experiment.interruptions import assert_same_record, read_versions, run_until_killed

from orbitsplit import load_scenario, plan_job, run_job, run_sweep
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.events import ContributionAcknowledged, TermStarted

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "split.toml"
FAULTS = [
    {"targets": ["aggregator"], "at_s": 1500, "duration_s": 100, "disk": "empty"},
    {"targets": ["station-1"], "at_s": 300, "duration_s": 1000, "disk": "empty"},
    {"targets": ["satellite-12"], "at_s": 2500, "duration_s": 60, "disk": "old"},
    {"targets": ["relay-1"], "at_s": 900, "duration_s": 60, "disk": "old"},
]
SETTINGS = {"faults": FAULTS, "stop.max_versions": 10, "record.payloads": True}


def run_scenario(directory, overrides=SETTINGS, process_limit=1, **options):
    run = run_job(
        SCENARIO_PATH, directory, overrides=overrides, process_limit=process_limit, **options
    )
    assert {check.result for check in run.verdict.checks} == {"kept"}, run.verdict.format_text()
    assert run.summary["status"] == "finished", run.summary["reason"]
    return run


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return run_scenario(tmp_path_factory.mktemp("reference") / "run")


def test_every_relay_contributes_despite_the_faults(reference):
    rows = [row for row in reference.read_history() if isinstance(row, ContributionAcknowledged)]
    assert {row.relay for row in rows} == set(range(8))
    assert (reference.info["core_mode"], reference.summary["cold_start_count"]) == ("split", 0)
    causes = {row.cause for row in reference.read_events() if isinstance(row, TermStarted)}
    assert causes == {"start", "handoff", "takeover"}


def test_sums_save_bytes_and_change_no_version(reference, tmp_path):
    plain = run_scenario(tmp_path / "run", SETTINGS | {"round.partial_sums": False}, report=False)
    assert [item["digest"] for item in plain.manifests] == [
        item["digest"] for item in reference.manifests
    ]
    byte_counts = [run.verdict.quantities["terrestrial_byte_count"] for run in (reference, plain)]
    assert byte_counts[0] < byte_counts[1]


def test_a_process_for_each_node_gives_the_same_record(reference, tmp_path):
    run = run_scenario(tmp_path / "run", process_limit=None, report=False)
    assert run.summary["process_count"] >= len(run.node_table.disk_nodes)
    assert_same_record(run.path, reference.path)


@pytest.mark.parametrize("process_limit", [1, 8])
def test_killed_job_resumes_with_the_same_record(reference, tmp_path, process_limit):
    directory, scenario = tmp_path / "run", load_scenario(SCENARIO_PATH, SETTINGS)
    directory.mkdir()
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    for kill_s, checkpoint_s in ((1700, 1550), (3000, 2530)):
        run_until_killed(directory, kill_s, [checkpoint_s], process_limit=process_limit)
    assert_same_record(run_scenario(directory, resume=True).path, reference.path)


def test_fork_shares_the_versions_up_to_its_own(reference, tmp_path):
    same = run_scenario(tmp_path / "same", fork=reference, at_version=5)
    assert_same_record(same.path, reference.path)
    settings = SETTINGS | {"training.learning_rate": 0.01}
    fork = run_scenario(tmp_path / "fork", settings, fork=reference, at_version=5)
    assert fork.manifests[:6] == reference.manifests[:6]
    assert fork.manifests[-1]["digest"] != reference.manifests[-1]["digest"]


def test_sweep_can_mix_split_and_connected_jobs(reference, tmp_path):
    path = tmp_path / "sweep.toml"
    grid = '"links.crosslink_topology" = ["intra_plane", "range"]'
    path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\n{grid}\n')
    sweep = run_sweep(path, tmp_path / "sweep", overrides=SETTINGS)
    assert sweep.verdict.passed
    split, _ = sorted((tmp_path / "sweep/jobs").iterdir())
    assert read_versions(split) == read_versions(reference.path)


def test_plan_describes_the_core_or_the_idle_stations():
    text = format_preview(plan_job(SCENARIO_PATH))
    assert "Split constellation" in text and "connected 100% of the time" in text
    preview = plan_job(SCENARIO_PATH, overrides={"links.crosslink_topology": "range"})
    assert any("stations are idle" in warning for warning in preview["warnings"])
