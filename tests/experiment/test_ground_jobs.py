"""Jobs with ground stations on real processes and disks."""

import json
import shutil
from collections import Counter
from pathlib import Path

import pytest
from tests.experiment.interruptions import assert_same_record, read_versions, run_until_killed

from orbitsplit import InputError, load_scenario, plan_job, run_job, run_sweep
from orbitsplit.backends.recovery import recover_versions
from orbitsplit.experiment.analysis.preview.text import format_preview
from orbitsplit.experiment.job.inputs import describe_inputs
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records.events import (
    ContributionAcknowledged,
    FaultFired,
    TermStarted,
    Transmission,
)
from orbitsplit.records.log import read_rows

SCENARIO_PATH = Path(__file__).parents[1] / "scenarios" / "ground.toml"
FAULTS = [
    {"targets": ["aggregator", "replica"], "at_s": 1500},
    {"targets": ["station-1"], "at_s": 300, "duration_s": 3000, "disk": "empty"},
    {"targets": ["satellites"], "fraction": 0.5, "at_s": 2500, "duration_s": 60, "disk": "empty"},
    {"targets": ["relay-1"], "at_s": 900, "duration_s": 60, "disk": "old"},
    {"kind": "pause", "targets": ["station-0"], "at_s": 4000, "duration_s": 500},
    {"kind": "partition", "targets": ["server-2"], "at_s": 4500, "duration_s": 500},
    {"kind": "link_outage", "targets": ["stations"], "at_s": 5200, "duration_s": 200},
]
SETTINGS = {"faults": FAULTS, "links.crosslink_topology": "intra_plane", "stop.max_versions": 12}
TIERS = {
    frozenset({"satellite"}): "crosslink",
    frozenset({"satellite", "station"}): "station",
    frozenset({"station", "server"}): "terrestrial",
    frozenset({"server"}): "terrestrial",
}
# One station near the north, so the south's contributions arrive several versions late.
REMOTE_SOUTH = {"ground.stations": [{"name": "a", "latitude_deg": 35, "longitude_deg": 20}]}


def run_scenario(directory, overrides=(), process_limit=1, **options):
    run = run_job(
        SCENARIO_PATH, directory, overrides=overrides, process_limit=process_limit, **options
    )
    assert [check.promise for check in run.verdict.checks if check.result != "kept"] == ["F1"], (
        run.verdict.format_text()
    )
    assert run.summary["status"] == "finished", run.summary["reason"]
    return run


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return run_scenario(tmp_path_factory.mktemp("reference") / "run", SETTINGS)


def test_every_relay_contributes_despite_the_faults(reference):
    rows = [row for row in reference.read_history() if isinstance(row, ContributionAcknowledged)]
    assert {row.relay for row in rows} == set(range(6))
    assert reference.summary["unfired_faults"] == []
    assert reference.summary["cold_start_count"] == 0
    terms = [row for row in reference.read_events() if isinstance(row, TermStarted)]
    assert [row.cause for row in terms][:2] == ["start", "takeover"]
    assert all(reference.node_table.is_server(row.satellite) for row in terms)


def test_stations_and_servers_have_their_own_tiers(reference):
    totals = json.loads((reference.path / "measures.json").read_text())["bytes"]
    names = [reference.node_table.format_name(node) for node in reference.node_table.disk_nodes]
    stop_us, expected = reference.read_stop_time_s() * 1e6, Counter()
    for path in reference.path.glob("links/*.log"):
        for row in read_rows(path):
            if isinstance(row, Transmission) and row.end_us <= stop_us:
                ends = (
                    names[node].partition("-")[0]
                    for node in (row.source_node, row.destination_node)
                )
                expected[TIERS.get(frozenset(ends))] += row.byte_count
    for tier in ("crosslink", "station", "terrestrial"):
        assert 0 < totals[tier] == pytest.approx(expected[tier], abs=10)
        assert reference.verdict.quantities[f"{tier}_byte_count"] == pytest.approx(
            totals[tier], abs=10
        )


def test_map_has_the_stations(reference):
    assert (reference.path / "figures/map.csv").read_text().count("station-") == 3


def test_lost_servers_are_replaced_by_empty_ones(reference):
    faults = [row for row in reference.read_events() if isinstance(row, FaultFired)]
    (loss,) = [row for row in faults if row.fault_index == 0]
    assert (loss.disk, len(loss.nodes)) == ("empty", 2)
    assert (loss.end_us - loss.time_us) / 1e6 == pytest.approx(
        reference.info["pass_window_s"], abs=1
    )


def test_a_process_for_each_node_gives_the_same_record(reference, tmp_path):
    run = run_scenario(tmp_path / "run", SETTINGS, process_limit=None)
    assert run.summary["process_count"] >= len(run.node_table.disk_nodes)
    assert_same_record(run.path, reference.path)


@pytest.mark.parametrize("process_limit", [1, 8])
def test_killed_job_resumes_with_the_same_record(reference, tmp_path, process_limit):
    directory, scenario = tmp_path / "run", load_scenario(SCENARIO_PATH, SETTINGS)
    directory.mkdir()
    initialize_run_directory(directory, scenario, describe_inputs(scenario))
    for kill_s, checkpoint_s in ((1700, 1550), (3000, 2530)):
        run_until_killed(directory, kill_s, [checkpoint_s], process_limit=process_limit)
    assert_same_record(run_scenario(directory, SETTINGS, resume=True).path, reference.path)


def test_fork_shares_the_versions_up_to_its_own(reference, tmp_path):
    same = run_scenario(tmp_path / "same", SETTINGS, fork=reference, at_version=5)
    assert_same_record(same.path, reference.path)
    settings = SETTINGS | {"training.learning_rate": 0.01}
    fork = run_scenario(tmp_path / "fork", settings, fork=reference, at_version=5)
    assert fork.manifests[:6] == reference.manifests[:6]
    assert fork.manifests[-1]["digest"] != reference.manifests[-1]["digest"]


def test_any_three_servers_recover_every_version(reference, tmp_path):
    for lost in ((0, 1), (2, 3), (4, 0)):
        directory = shutil.copytree(reference.path, tmp_path / f"run-{lost[0]}")
        for pattern in ("satellite-*", "station-*", *(f"server-{index}" for index in lost)):
            for path in directory.glob(f"nodes/{pattern}"):
                shutil.rmtree(path)
        shutil.rmtree(directory / "versions")
        recover_versions(directory, tmp_path / f"out-{lost[0]}" / "versions")
        assert read_versions(tmp_path / f"out-{lost[0]}") == read_versions(reference.path)


def test_plan_forecasts_each_region_of_the_job(tmp_path):
    settings = REMOTE_SOUTH | {"stop.max_versions": 10_000, "stop.max_time_s": 86_400}
    preview = plan_job(SCENARIO_PATH, overrides=settings)
    run = run_scenario(tmp_path / "run", settings, report=False)
    rates = run.verdict.get_check("F2").measures["merges_per_day_by_relay"]
    north, south = preview["ground"]["regions"]
    assert north["median_cycle_s"] < 600 < 1800 < south["median_cycle_s"]
    assert (north["merges_per_relay_day"], south["merges_per_relay_day"]) == pytest.approx(
        (rates[0], rates[3]), rel=0.2
    )
    assert run.verdict.quantities["max_staleness"] <= run.info["max_staleness_versions"]
    assert "Cycles by region" in format_preview(preview)


def test_limit_that_excludes_a_region_is_refused(tmp_path):
    settings = REMOTE_SOUTH | {"round.max_staleness_versions": 1}
    for command in (plan_job, lambda path, **options: run_job(path, tmp_path / "run", **options)):
        with pytest.raises(InputError, match="= 1 excludes region 'south'"):
            command(SCENARIO_PATH, overrides=settings)
    preview = plan_job(SCENARIO_PATH, overrides=settings | {"runtime.strict_inputs": False})
    assert not preview["three_window_promise"]["feasible"]


def test_buffer_below_one_payload_is_refused():
    with pytest.raises(InputError, match="cannot hold one payload"):
        plan_job(SCENARIO_PATH, overrides={"constellation.buffer_bytes": 100})


def test_sweep_gives_each_job_its_own_record(reference, tmp_path):
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = "{SCENARIO_PATH}"\n[grid]\nseed = [1, 2]\n')
    sweep = run_sweep(path, tmp_path / "sweep", overrides=SETTINGS)
    assert sweep.verdict.passed
    assert read_versions(tmp_path / "sweep/jobs/seed-1") == read_versions(reference.path)
