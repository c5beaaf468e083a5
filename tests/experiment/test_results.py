"""A job's results describe the version at which it stopped, and times are those of commits."""

import csv
import hashlib
import json
import re
import shutil

import pytest

import orbitsplit
from orbitsplit.cli.formatting import describe_outcome, format_duration
from orbitsplit.experiment.analysis.report.event_tables import build_event_tables
from orbitsplit.experiment.analysis.report.sweep_jobs import load_jobs
from orbitsplit.experiment.analysis.report.timeline_entries import list_timeline_entries
from orbitsplit.experiment.measures import compute_measures
from orbitsplit.records import events

# relay-0 trains for longer than a round, so the drain commits work that was under way.
LATE_UPLOADS = {
    "sensors.path": "slow_sensors.csv",
    "round.duration_s": 120,
    "stop.max_versions": 2,
}


@pytest.fixture
def run_tiny(repository_directory, tmp_path, monkeypatch):
    lines = ["sensor,sensor_step_s", *(f"sensor-{index},90" for index in range(8))]
    (tmp_path / "slow_sensors.csv").write_text("\n".join(lines))
    monkeypatch.chdir(tmp_path)

    def run_with_overrides(overrides):
        path = repository_directory / "tests/scenarios/tiny.toml"
        scenario = orbitsplit.load_scenario(path, overrides)
        orbitsplit.run_job(scenario, tmp_path / "run", process_limit=1, report=False, verify=False)
        return orbitsplit.load_run(tmp_path / "run")

    return run_with_overrides


def list_first_adoptions_s(run):
    times_us = {}
    for row in run.read_history():
        if isinstance(row, events.ReaderAdopted | events.RelayAdopted | events.SensorAdopted):
            times_us[row.version] = min(row.time_us, times_us.get(row.version, row.time_us))
    return [time_us / 1e6 for _, time_us in sorted(times_us.items())]


@pytest.mark.parametrize(
    ("overrides", "final_version"),
    [
        (LATE_UPLOADS, 2),
        ({"stop.max_time_s": 1300, "stop.max_versions": 50}, 2),
        (LATE_UPLOADS | {"stop.target_macro_recall": 0.01, "stop.max_versions": 50}, 2),
    ],
)
def test_results_exclude_the_versions_of_the_drain(run_tiny, overrides, final_version):
    run = run_tiny(overrides)
    summary, rows = run.summary, run.metrics
    drain_count = len(run.manifests) - 1 - final_version
    assert summary["drain_version_count"] == drain_count > 0
    assert [row["is_drain"] for row in rows] == [0] * (final_version + 1) + [1] * drain_count
    assert summary["version_count"] == run.final_version == final_version
    assert run.training_metrics == rows[: final_version + 1]
    file = run.get_version_path(final_version).read_bytes()
    assert summary["final_digest"] == hashlib.sha256(file).hexdigest()
    for column in ("accuracy", "macro_recall", "time_s"):
        assert summary[f"final_{column}"] == rows[final_version][column]
    assert summary["final_clip_count"] == sum(row["clip_count"] for row in run.training_metrics)
    assert summary["trained_clip_count"] == sum(row["clip_count"] for row in rows)
    inclusion_count = sum(relay["inclusion_count"] for relay in compute_measures(run)["relays"])
    assert inclusion_count == sum(row["contribution_count"] for row in run.training_metrics)

    # Format 1 has no is_drain column.
    (run.path / "checksums.sha256").unlink()
    path = run.path / "metrics.csv"
    lines = path.read_text().splitlines()
    path.write_text("".join(line.rpartition(",")[0] + "\n" for line in lines))
    assert run.metrics == rows


def test_times_are_those_at_which_a_client_first_saw_the_version(run_tiny):
    run = run_tiny({"stop.target_macro_recall": 0.01})
    adoptions_s = list_first_adoptions_s(run)
    assert [row["time_s"] for row in run.metrics] == adoptions_s
    assert run.summary["target_time_s"] == adoptions_s[2] > run.manifests[2]["time_s"]


def test_commit_gap_that_runs_to_the_end_of_training_counts(run_tiny):
    outage = {"kind": "link_outage", "at_s": 1000, "duration_s": 7000, "targets": ["relays"]}
    run = run_tiny({"stop.max_versions": 50, "stop.max_time_s": 7200, "faults": [outage]})
    start_s = max(time_s for time_s in list_first_adoptions_s(run) if time_s < 7200)
    assert run.summary["max_commit_gap_s"] == 7200 - start_s > 5000


def test_first_commit_gap_starts_with_the_job(run_tiny):
    crash = {"kind": "crash", "at_s": 0, "duration_s": 400, "targets": ["satellites"]}
    run = run_tiny({"stop.max_versions": 1, "faults": [crash]})
    times_s = list_first_adoptions_s(run)
    assert run.summary["max_commit_gap_s"] == times_s[1] > times_s[0] >= 400
    (row,) = build_event_tables(run, times_s)[0].rows
    assert row["Commit gap (s)"].number == times_s[1]


def test_waits_exclude_a_version_that_closes_before_the_stop_and_commits_after_it(run_tiny):
    settings = {"round.commit_rule": "buffer", "round.buffer_size": 1}
    source = run_tiny(settings)
    max_time_s = (source.manifests[3]["time_s"] + source.metrics[3]["time_s"]) / 2
    shutil.rmtree(source.path)
    run = run_tiny(settings | {"stop.max_time_s": max_time_s})
    assert run.final_version == 2 and run.manifests[3]["time_s"] <= run.summary["stop_time_s"]
    checks = {check.promise: check for check in orbitsplit.verify_run(run.path).checks}
    assert checks["F2"].measures["max_wait_versions_by_relay"] == [
        relay["longest_wait_versions"] for relay in compute_measures(run)["relays"]
    ]


def test_a_pause_that_the_aggregator_outlasts_is_not_the_cause_of_a_takeover(run_tiny):
    faults = [{"kind": "pause", "at_s": 100, "duration_s": 5}, {"kind": "crash", "at_s": 300}]
    run = run_tiny({"stop.max_versions": 1, "faults": faults})
    (takeover,) = compute_measures(run)["takeovers"]
    assert takeover["latency_s"] == takeover["time_s"] - 300
    rows = build_event_tables(run, list_first_adoptions_s(run))[0].rows
    assert [row["Stall (s)"].number for row in rows] == [None, takeover["latency_s"]]
    terms = [entry for entry in list_timeline_entries(run, 1000) if entry.kind == "term"]
    assert [term.end_s for term in terms if term.start_s < 100 <= term.end_s] == [300]


def test_sweep_counts_the_uploads_of_sensors(repository_directory, tmp_path):
    base = json.dumps(str(repository_directory / "tests/scenarios/tiny.toml"))
    path = tmp_path / "sweep.toml"
    path.write_text(f'base = {base}\n[grid]\n"model.cut" = [1, 2]\n')
    orbitsplit.run_sweep(
        path, tmp_path / "out", overrides={"stop.max_versions": 1}, process_limit=1
    )
    with (tmp_path / "out/figures/recall_by_bytes.csv").open() as stream:
        totals = {
            row["setting"]: float(row["uploaded_byte_count"]) for row in csv.DictReader(stream)
        }
    assert totals["cut = 1"] != totals["cut = 2"]
    for directory in (tmp_path / "out/jobs").iterdir():
        run = orbitsplit.load_run(directory)
        model, row = run.info["model"], run.training_metrics[1]
        step_count = row["clip_count"] // run.settings["training"]["batch_size"]
        minimum = step_count * model["activation_byte_count"]
        minimum += row["contribution_count"] * model["update_byte_count"]
        assert minimum < totals[f"cut = {model['cut']}"] < 2 * minimum
        (directory / "summary.json").unlink()  # An unfinished job's are counted from its history.
    for job in load_jobs(tmp_path / "out"):
        expected = totals[f"cut = {job.settings['model.cut']}"]
        assert job.metrics[-1]["uploaded_byte_count"] == expected


def test_reported_time_and_waits_exclude_the_drain(run_tiny):
    run = run_tiny(LATE_UPLOADS)
    summary = run.summary
    assert summary["drain_version_count"] > 0
    assert f"2 versions in {format_duration(summary['final_time_s'])} " in describe_outcome(summary)
    page = orbitsplit.write_report(run.path).read_text(encoding="utf-8")
    assert re.search(rf"Simulated time</dt>[^/]*>{summary['final_time_s'] / 3600:.2f} h<", page)
    checks = {check.promise: check for check in orbitsplit.verify_run(run.path).checks}
    assert checks["F2"].measures["max_wait_versions_by_relay"] == [
        relay["longest_wait_versions"] for relay in compute_measures(run)["relays"]
    ]


def test_central_job_counts_the_clips_of_a_full_round(run_tiny):
    run = run_tiny({"training.scheme": "central"})
    clip_count = 6 * 2 * 3 * 4  # relays, steps, sensors and clips per batch
    assert [row["clip_count"] for row in run.metrics] == [0] + [clip_count] * 4
    assert run.summary["trained_clip_count"] == run.summary["final_clip_count"] == 4 * clip_count


@pytest.mark.parametrize("local_names", [[], ["3"]])
def test_outcome_has_the_local_recall_only_with_local_tensors(run_tiny, local_names):
    summary = run_tiny({"model.local": local_names, "stop.max_versions": 1}).summary
    phrase = f"own models {summary['final_local_macro_recall']:.3f}"
    assert (phrase in describe_outcome(summary)) == bool(local_names)
