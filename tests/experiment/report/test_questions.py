"""What a reader asks of a report: who holds a species, what a fault did, whether settings differ."""

import dataclasses
import io
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from matplotlib.backends.backend_pdf import FigureCanvasPdf

from orbitsplit import load_run
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.charts import use_report_style
from orbitsplit.experiment.analysis.report.comparisons import estimate_difference
from orbitsplit.experiment.analysis.report.event_tables import build_event_tables
from orbitsplit.experiment.analysis.report.learning_charts import plot_recall_by_species
from orbitsplit.experiment.analysis.report.relay_charts import plot_inclusion
from orbitsplit.experiment.analysis.report.setting_tables import (
    build_difference_table,
    build_result_table,
)
from orbitsplit.experiment.analysis.report.species_table import build_species_table
from orbitsplit.experiment.analysis.report.sweep_charts import (
    plot_bands_by_time,
    plot_time_to_target,
)
from orbitsplit.experiment.analysis.report.sweep_jobs import JobResult, group_jobs
from orbitsplit.experiment.analysis.report.targets import Target
from orbitsplit.experiment.analysis.report.verdicts import build_job_verdict_table, format_verdict
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.simulation.world import build_world


def create_job(settings, time_s, version_count=5, recall=0.5):
    metrics = [
        {"version": 0, "time_s": 0, "macro_recall": 0},
        {"version": version_count, "time_s": time_s, "macro_recall": recall},
    ]
    summary = {"target_time_s": time_s, "target_version": version_count}
    return JobResult(
        "job", Path(), settings, "reached", "", summary, metrics, target=Target(value=0.5)
    )


def list_texts(table, column):
    return [row[column].text for row in table.rows]


def test_holders_are_the_relays_whose_sensors_have_the_species(job_report):
    run = load_run(job_report.parent)
    world = build_world(convert_scenario(run.settings))
    counts = np.zeros((4, 4), int)
    for sensor, relay in enumerate(world.sensors.home_relay):
        np.add.at(
            counts[:, relay],
            world.dataset.train_labels[world.partition.get_clip_indices(sensor)],
            1,
        )
    for holders, relay_counts in zip(run.info["class_holders"], counts, strict=True):
        assert holders["region_clip_counts"] == [sum(relay_counts[:2]), sum(relay_counts[2:])]
        ranges = [[int(end) for end in text.split("-")] for text in holders["relays"].split()]
        relays = [relay for ends in ranges for relay in range(ends[0], ends[-1] + 1)]
        assert relays == np.flatnonzero(relay_counts).tolist()


def test_an_unlearned_species_is_listed_first_with_its_starved_relays():
    info = {
        "class_names": ["wren", "owl"],
        "region_names": ["valley", "ridge"],
        "class_holders": [
            {"region_clip_counts": [30, 10], "relays": "0-2"},
            {"region_clip_counts": [0, 8], "relays": "2-3"},
        ],
    }
    verdict = {"checks": [{"measures": {"max_wait_versions_by_relay": [1, 1, 4, 5]}}]}
    table = build_species_table(
        info, {"version": 4, "recall_0": 0.9, "recall_1": 0.0}, verdict, [1, 0.5]
    )
    assert [[cell.text for cell in row.values()] for row in table.rows] == [
        ["owl", "0.000", "0.500", "8", "ridge 100%", "2-3", "1 of 2", "4.5"],
        ["wren", "0.900", "1.000", "40", "valley 75%, ridge 25%", "0-2", "0 of 3", "1"],
    ]


def test_the_worst_of_many_species_are_named():
    row = {"version": 1, "time_s": 1} | {f"recall_{label}": label / 100 for label in range(100)}
    with use_report_style():
        chart = plot_recall_by_species([row], [f"s{label}" for label in range(100)])
    labels = [label.get_text() for label in chart.figure.axes[0].get_yticklabels()]
    assert labels == [f"s{label}" for label in range(59, -1, -1)]


def test_a_fault_has_its_victim_successor_and_stall(job_report):
    run = load_run(job_report.parent)
    (row,) = build_event_tables(run, sorted(run.read_commit_times_s().values()))[0].rows
    term = next(item for item in run.read_events() if getattr(item, "cause", "") == "takeover")
    assert [row["Victims"].text] == run.summary["faults"][0]["victims"]
    assert row["Successor"].text == f"satellite-{term.satellite}"
    assert row["Stall (s)"].number == term.time_us / 1e6 - 600
    assert row["Commit gap (s)"].number >= row["Stall (s)"].number


def test_confidence_intervals_follow_students_t():
    """By hand: the differences 1, 2, 3 have SD 1; unpaired, the variance of the mean is 1/3 + 1."""
    paired = estimate_difference({1: 11, 2: 22, 3: 33}, {1: 10, 2: 20, 3: 30})
    assert (paired.mean, paired.margin) == pytest.approx((2, 4.303 / 3**0.5))
    unpaired = estimate_difference({1: 1, 2: 2, 3: 3}, {4: 0, 5: 2})
    assert (unpaired.mean, unpaired.margin) == pytest.approx((1, 12.706 * (4 / 3) ** 0.5))


def test_findings_distinguish_a_difference_from_noise_and_from_a_fraction_of_a_round():
    times_s = {
        "base": [2400, 2400, 2400],
        "close": [2500, 2500, 2500],
        "noisy": [1200, 2400, 7200],
        "slow": [4800, 4900, 5000],
        "single": [4800],
    }
    groups = group_jobs(
        [
            create_job({"variant": name, "seed": seed}, time_s)
            for name, values in times_s.items()
            for seed, time_s in enumerate(values)
        ]
    )
    table = build_difference_table(groups, has_target=True)
    assert list_texts(table, "Finding for time to target") == [
        "baseline",
        "less than one round",
        "not resolved with 3 seeds",
        "slower",
        "unknown with one seed",
    ]
    assert list_texts(table, "Cannot be told apart from")[3] == "3, 5"
    assert build_result_table(groups, True).rows[3]["SD of time to target (h)"].number == 100


def test_a_setting_that_misses_the_target_is_not_listed_as_indistinguishable():
    jobs = [create_job({"variant": "fast", "seed": seed}, 2400) for seed in range(3)]
    jobs += [
        dataclasses.replace(
            job, settings=job.settings | {"variant": "slow"}, state="target not reached"
        )
        for job in jobs
    ]
    table = build_difference_table(group_jobs(jobs), has_target=True)
    assert list_texts(table, "Cannot be told apart from") == ["not compared: 2", "not compared: 1"]


def test_the_page_says_when_time_to_target_only_counts_rounds(finished_sweep, tmp_path):
    directory = shutil.copytree(finished_sweep.path, tmp_path / "sweep")
    assert "only counts rounds" in write_report(directory).read_text(encoding="utf-8")
    for path in directory.glob("jobs/*/summary.json"):
        path.write_text(
            path.read_text().replace('"round_duration_s": 480', '"round_duration_s": 900')
        )
    assert "only counts rounds" not in write_report(directory).read_text(encoding="utf-8")


def test_a_sweep_keeps_the_full_report_of_a_job(
    read_undated_page, finished_sweep, tmp_path, user_names
):
    directory = shutil.copytree(finished_sweep.path, tmp_path / finished_sweep.path.name)
    job_directory = directory / "jobs" / finished_sweep.jobs[0].name
    overview = read_undated_page(job_directory / "report.html")
    assert "Central training" in overview
    assert not any(
        name in overview for name in (user_names["classes"][2], user_names["regions"][0])
    )
    full_page = write_report(job_directory).read_bytes()
    assert b"Central training" in full_page and b'href="../../report.html"' in full_page
    write_report(directory)
    assert (job_directory / "report.html").read_bytes() == full_page
    os.utime(job_directory / "measures.json", (0, 0))  # as if written while the job ran
    write_report(directory)
    assert read_undated_page(job_directory / "report.html") == overview


def test_a_promise_whose_conditions_never_held_is_not_shown_as_kept():
    check = {"promise": "P4", "title": "", "detail": "", "violations": [], "omissions": []}
    rules = {"1": "not_applicable", "2": "not_applicable", "3": "kept", "4": "kept"}
    check |= {"passed": True, "violation_count": 0, "result": "kept"}
    check["measures"] = {"rule_results": rules}
    verdict = {"passed": True, "checks": [check]}
    assert list_texts(build_job_verdict_table(verdict), "Verdict")[0].startswith("not applicable")
    assert format_verdict(verdict).text == "0 kept, 1 did not fully apply"


def assert_pdf_holds_everything(figure):
    """Lay the figure out as a PNG, and then measure it as a PDF, as the report does."""
    figure.canvas.draw()
    figure.set_layout_engine(None)
    boxes = []
    canvas = FigureCanvasPdf(figure)
    canvas.mpl_connect(
        "draw_event", lambda event: boxes.append(figure.get_tightbbox(event.renderer))
    )
    canvas.print_pdf(io.BytesIO())
    width, height = figure.get_size_inches()
    assert boxes[-1].x0 >= 0 <= boxes[-1].y0 and boxes[-1].x1 <= width and boxes[-1].y1 <= height
    assert figure.axes[0].get_position().height * height > 0.8


@pytest.mark.parametrize(
    ("setting_count", "value"), [(9, "x" * 12), (12, "W" * 90), (32, "m" * 30)]
)
def test_labels_of_three_swept_keys_differ_and_fit(setting_count, value):
    groups = group_jobs(
        [
            create_job(
                {
                    "a.first_long_key": index % 2,
                    "b.key": f"{value}{index}{value}",
                    "c.last": index % 3,
                },
                900,
            )
            for index in range(setting_count)
        ]
    )
    with use_report_style():
        bands, times = (plot(groups).figure for plot in (plot_bands_by_time, plot_time_to_target))
        for figure in (bands, times):
            assert_pdf_holds_everything(figure)
    for texts in (bands.legends[0].get_texts()[:-1], times.axes[0].get_yticklabels()):
        assert len({text.get_text() for text in texts}) == setting_count


def test_many_regions_have_their_own_colours_and_a_legend():
    names = [f"region {index}" for index in range(20)]
    measures = {"inclusion_count": 1, "weight_share": 0.05, "longest_wait_versions": 1}
    with use_report_style():
        figure = plot_inclusion([measures | {"region": name} for name in names], names).figure
        assert_pdf_holds_everything(figure)
    assert [text.get_text() for text in figure.legends[0].get_texts()] == names
    assert len({patch.get_facecolor() for patch in figure.legends[0].get_patches()}) == 20
