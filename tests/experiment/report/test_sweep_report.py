import html
import json
import re
import shutil
from pathlib import Path

import pytest

from orbitsplit import run_sweep
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.best_setting import describe_best_setting
from orbitsplit.experiment.analysis.report.charts import use_report_style
from orbitsplit.experiment.analysis.report.sweep_charts import (
    choose_styles,
    compute_band,
    plot_bands_by_time,
    plot_time_to_target,
)
from orbitsplit.experiment.analysis.report.sweep_jobs import JobGroup, JobResult, group_jobs
from orbitsplit.experiment.job.output_directory import lock_directory


def create_job(state="reached", target_time_s=None, curve=(), **settings):
    metrics = [{"time_s": time_s, "macro_recall": recall} for time_s, recall in curve]
    return JobResult("job", Path(), settings, state, "", {"target_time_s": target_time_s}, metrics)


def test_finished_sweep_has_one_band_for_each_variant(finished_sweep, read_figure_rows, user_names):
    rows = read_figure_rows(finished_sweep.path, "recall_by_time")
    assert {row["setting"] for row in rows} == set(user_names["variants"])
    assert {row["job_count"] for row in rows} == {"2"}
    page = finished_sweep.report_path.read_text(encoding="utf-8")
    assert html.escape(user_names["variants"][0]) in page
    assert "<b>" not in page
    assert ">6 of 6<" in page


def test_sweep_shows_jobs_in_every_state(finished_sweep, read_figure_rows, tmp_path):
    directory = shutil.copytree(finished_sweep.path, tmp_path / "sweep")
    _, failed, _, running, pending, corrupt = (
        directory / "jobs" / job.name for job in finished_sweep.jobs
    )
    (failed / "summary.json").write_text(json.dumps({"status": "failed", "reason": "<diverged>"}))
    (running / "summary.json").unlink()
    shutil.rmtree(pending)
    (corrupt / "summary.json").write_text("{")
    with lock_directory(running):
        page = write_report(directory).read_text(encoding="utf-8")
    rows = read_figure_rows(directory, "time_to_target")
    expected_states = ["reached", "failed", "target not reached", "running", "pending", "failed"]
    assert [row["state"] for row in rows] == expected_states
    assert [bool(row["target_time_s"]) for row in rows] == [True] + [False] * 5
    assert {row["job_count"] for row in read_figure_rows(directory, "recall_by_time")} == {"1"}
    assert "&lt;diverged&gt;" in page


def test_sweep_without_a_started_job_lists_its_jobs(finished_sweep, tmp_path):
    shutil.copy(finished_sweep.path / "sweep.json", tmp_path)
    assert write_report(tmp_path).read_text(encoding="utf-8").count(">pending<") == 6


def test_sweep_without_a_target_has_no_target_columns(repository_directory, tmp_path):
    result = run_sweep(
        repository_directory / "tests/scenarios/tiny.toml",
        tmp_path,
        overrides={"stop.target_macro_recall": 0, "stop.max_versions": 1},
        process_limit=1,
    )
    page = result.report_path.read_text(encoding="utf-8")
    assert "Final macro recall" in page
    assert "to target" not in page and "Not reached" not in page


def test_band_interpolates_and_holds_the_last_value():
    jobs = [create_job(curve=[(0, 0.0), (10, 0.5)]), create_job(curve=[(0, 0.0), (20, 0.4)])]
    band = compute_band(jobs, "time_s")
    assert band["time_s"].tolist() == [0, 10, 20]
    assert band["mean"] == pytest.approx([0, 0.35, 0.45])
    assert band["min"] == pytest.approx([0, 0.2, 0.4])
    assert band["ended_job_count"].tolist() == [0, 0, 1]


def test_median_counts_an_unreached_or_failed_job_as_slowest():
    reached = [create_job(target_time_s=time_s) for time_s in (10, 30)]
    unreached, failed = create_job("target not reached"), create_job("failed")
    running = create_job("running")
    assert JobGroup("", [*reached, unreached, running]).compute_median_target_time_s() == 30
    assert JobGroup("", [*reached, failed]).compute_median_target_time_s() == 30
    assert JobGroup("", [*reached, unreached, failed]).compute_median_target_time_s() is None
    assert JobGroup("", [*reached, unreached, unreached]).compute_median_target_time_s() is None


@pytest.mark.parametrize("state", ["reached", "finished"])
@pytest.mark.parametrize(
    ("failed_count", "best", "ending"),
    [
        (1, "2 (fragile)", "although 1 of its 5 jobs failed"),
        (4, "1 (reference)", "at least half of the ended jobs of no. 2 failed"),
    ],
)
def test_best_setting_is_not_one_whose_jobs_mostly_failed(state, failed_count, best, ending):
    reference = [create_job(state, 20, [(20, 0.5)], seed=seed) for seed in range(5)]
    fragile = [
        create_job("failed" if seed < failed_count else state, 10, [(10, 0.9)], seed=seed)
        for seed in range(5)
    ]
    groups = [JobGroup("reference", reference), JobGroup("fragile", fragile, number=2)]
    sentence = describe_best_setting(groups)
    assert sentence.startswith(f"The best setting is no. {best}") and ending in sentence


def test_line_style_shows_the_last_of_two_swept_keys():
    jobs = [create_job(variant=name, cut=cut) for name in "ab" for cut in (1, 2)]
    assert choose_styles(group_jobs(jobs)) == [(0, 0), (0, 1), (1, 0), (1, 1)]
    assert choose_styles(group_jobs(jobs[:2])) == [(0, 0), (1, 0)]


def test_labels_omit_seeds_and_keep_ambiguous_keys_whole():
    jobs = [
        create_job(
            **{"training.learning_rate": rate, "strategy.learning_rate": rate},
            **{"model.cut": 1, "model.hidden_units": [rate], "seed": seed},
        )
        for rate in (1, 2)
        for seed in (1, 2)
    ]
    first, _ = group_jobs(jobs)
    assert (
        first.label == "training.learning_rate = 1, strategy.learning_rate = 1, hidden_units = [1]"
    )
    assert first.jobs == jobs[:2]


def test_page_with_figures_drawn_earlier_equals_one_written_at_once(
    finished_sweep, read_undated_page, tmp_path
):
    directory = shutil.copytree(finished_sweep.path, tmp_path / finished_sweep.path.name)
    assert read_undated_page(write_report(directory)) == read_undated_page(
        finished_sweep.report_path
    )


def test_every_drawn_point_of_a_sweep_is_in_its_figures_table():
    jobs = [
        create_job(target_time_s=7200, curve=[(0, 0.0), (7200, 0.5)]),
        create_job("failed", curve=[(0, 0.1), (3600, 0.2)]),
        create_job("running", curve=[(0, 0.05), (1800, 0.3)]),
    ]
    with use_report_style():
        chart = plot_bands_by_time(group_jobs(jobs))
        target_rows = plot_time_to_target(group_jobs([*jobs, create_job(target_time_s=3600)])).rows
    points = {tuple(point) for line in chart.figure.axes[0].lines for point in line.get_xydata()}
    assert points == {
        (row["time_s"] / 3600, row["macro_recall" if "job" in row else "mean"])
        for row in chart.rows
    }
    assert [row.get("state") for row in chart.rows[::2]] == [None, "failed", "running"]
    assert {row["median_target_time_s"] for row in target_rows} == {7200}


def test_a_short_job_page_has_the_longest_commit_gap(finished_sweep):
    for job in finished_sweep.jobs:
        page = (job.directory / "report.html").read_text(encoding="utf-8")
        match = re.search(r"Longest commit gap(?:\s|<[^>]*>)*([\d,]+) s", page)
        if job.settings["variant"] == "central":
            assert "Longest commit gap" not in page
        else:
            assert match[1] == f"{job.summary['max_commit_gap_s']:,.0f}"
