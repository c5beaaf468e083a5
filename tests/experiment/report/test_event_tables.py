"""The tables of faults and aggregators agree with the run's records."""

import pytest

from orbitsplit import run_job
from orbitsplit.experiment.analysis.report.event_tables import build_event_tables
from orbitsplit.experiment.analysis.report.timeline_entries import list_timeline_entries


@pytest.fixture
def run_with_tables(repository_directory, tmp_path):
    def run_scenario(faults):
        run = run_job(
            repository_directory / "tests/scenarios/tiny.toml",
            tmp_path / "run",
            overrides={"faults": faults, "stop.max_versions": 50, "stop.max_time_s": 6000},
            process_limit=1,
            report=False,
        )
        tables = build_event_tables(run, sorted(run.read_commit_times_s().values()))
        return run, {table.name: table.rows for table in tables}

    return run_scenario


@pytest.mark.parametrize("duration_s", [3000, 9000], ids=["ends", "outlasts_training"])
def test_a_fault_has_the_longest_commit_gap_that_overlaps_it(run_with_tables, duration_s):
    outage = {"kind": "link_outage", "targets": ["relays"]}
    run, tables = run_with_tables(
        [outage | {"at_s": 100, "duration_s": 1}, outage | {"at_s": 900, "duration_s": duration_s}]
    )
    times_s = run.read_commit_times_s()
    assert 900 < times_s[2] < 1500  # The open round commits during the outage.
    short_gap_s, long_gap_s = (row["Commit gap (s)"].number for row in tables["faults"])
    assert short_gap_s == times_s[1]
    assert long_gap_s == run.summary["max_commit_gap_s"] > 2500


def test_a_term_has_its_anchor_and_the_end_of_that_pass(run_with_tables):
    run, tables = run_with_tables([])
    passes = [entry for entry in list_timeline_entries(run, 1e9) if entry.kind == "pass"]
    starts_s = {(entry.nodes, entry.region, entry.end_s): entry.start_s for entry in passes}
    delays_s = [
        starts_s[row["Satellite"].text, row["Anchor region"].text, end_s] - row["Time (s)"].number
        for row in tables["aggregators"]
        if (end_s := row["Pass ends (s)"].number) and end_s < 6000
    ]
    assert max(delays_s) > 0  # So no column may say that the satellite is over its anchor.
    assert "Over" not in tables["aggregators"][0]


@pytest.mark.parametrize("duration", [{}, {"duration_s": 5000}], ids=["permanent", "long"])
def test_a_fault_that_the_job_has_survived_has_no_later_gap(run_with_tables, duration):
    pause = {"kind": "pause", "targets": ["relay-0"], "at_s": 100}
    outage = {"kind": "link_outage", "targets": ["relays"], "at_s": 2000, "duration_s": 3500}
    _, tables = run_with_tables([pause | duration, outage])
    pause_gap_s, outage_gap_s = (row["Commit gap (s)"].number for row in tables["faults"])
    assert pause_gap_s < 1000 and outage_gap_s > 2500
