"""A page claims only what its data shows, and omits no event that changes how it must be read."""

import dataclasses
import json
import re
import shutil
from pathlib import Path

import pytest
from tests.experiment.report.test_browser import CHROMIUM_PATH, probe_page
from tests.experiment.report.test_questions import list_texts

import orbitsplit
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.page import Page, write_page
from orbitsplit.experiment.analysis.report.setting_tables import (
    build_difference_table,
    build_result_table,
    build_weakest_species_table,
)
from orbitsplit.experiment.analysis.report.species_table import build_species_table
from orbitsplit.experiment.analysis.report.sweep_jobs import JobResult, group_jobs
from orbitsplit.experiment.analysis.report.targets import Target
from orbitsplit.experiment.sweep.central_reference import CentralReference
from orbitsplit.records.run import Run

TINY_SCENARIO = Path(__file__).parents[2] / "scenarios/tiny.toml"
VARIANTS = """
[variants.late]
faults = [{ at_s = 90000 }]
[variants.cold]
faults = [{ at_s = 600, targets = ["aggregator", "replica", "replica"] }]
[variants.failed]
faults = [{ at_s = 600, targets = ["relays"] }]
stop.max_commit_gap_s = 1000
"""


@pytest.fixture(scope="module")
def fault_sweep(tmp_path_factory):
    directory = tmp_path_factory.mktemp("faults")
    path = directory / "sweep.toml"
    path.write_text(f'base = "{TINY_SCENARIO}"\nstop.max_versions = 3\n{VARIANTS}')
    return orbitsplit.run_sweep(path, directory / "output", process_limit=1).path


def read_pages(sweep_directory, name, tmp_path):
    """Return the job's short page and its full report."""
    directory = shutil.copytree(sweep_directory / "jobs" / name, tmp_path / name)
    return (directory / "report.html").read_text(), write_report(directory).read_text()


def create_job(settings, recall=0.5, stop=None, digest=None, **info):
    stop = {"max_time_s": 3600} | (stop or {})
    time_s, run = stop["max_time_s"], Run(Path())
    run.settings, run.info = {"stop": stop}, info
    metrics = [{"version": 5, "time_s": time_s, "macro_recall": recall, "recall_0": recall}]
    summary = {"stop_time_s": time_s, "target_time_s": time_s * recall, "final_digest": digest}
    summary["target_version"] = 5
    target = Target(value=stop.get("target_macro_recall", 0.5))
    return JobResult("job", Path(), settings, "reached", "", summary, metrics, target, run=run)


def create_groups(**changes):
    """Return a baseline, and a setting whose recall is clearly higher."""
    return group_jobs(
        [create_job({"variant": "a", "seed": seed}, 0.1 + seed / 100) for seed in range(3)]
        + [create_job({"variant": "b", "seed": seed}, 0.9, **changes) for seed in range(3)]
    )


def test_settings_with_one_stop_rule_are_compared():
    row = build_difference_table(create_groups(), True).rows[1]
    assert row["Finding for final macro recall"].text == "higher"
    assert row["Finding for time to target"].text == "slower"


@pytest.mark.parametrize(
    ("stop", "measure"),
    [
        ({"max_time_s": 9600}, "final macro recall"),
        ({"target_macro_recall": 0.9}, "time to target"),
        ({"min_class_recall": 0.3}, "time to target"),
    ],
)
def test_settings_with_other_limits_or_targets_are_not_compared(stop, measure):
    table = build_difference_table(create_groups(stop=stop), True)
    assert table.rows[1][f"Finding for {measure}"].text.startswith("not compared")


def test_identical_jobs_are_no_replicates():
    groups = create_groups(digest="00")
    row = build_difference_table(groups, False).rows[1]
    assert row["Finding for final macro recall"].text.startswith("unknown")
    assert build_result_table(groups, False).rows[1]["SD of final macro recall"].number is None


def test_large_difference_of_few_seeds_is_unresolved():
    recalls = {"a": [0.8, 0.82, 0.79], "b": [0.68, 0.58, 0.68]}
    jobs = [
        create_job({"variant": name, "seed": seed}, recall)
        for name, values in recalls.items()
        for seed, recall in enumerate(values)
    ]
    table = build_difference_table(group_jobs(jobs), False)
    assert list_texts(table, "Finding for final macro recall")[1] == "not resolved with 3 seeds"


def test_weakest_species_has_the_regions_of_all_seeds():
    names = {"class_names": ["owl"], "region_names": ["valley", "ridge"]}
    jobs = [
        create_job({"seed": seed}, class_holders=[{"region_clip_counts": counts}], **names)
        for seed, counts in enumerate(([10, 0], [0, 30]))
    ]
    table = build_weakest_species_table(group_jobs(jobs), CentralReference([]))
    assert list_texts(table, "Held in") == ["ridge 75%, valley 25%"]


def test_omitted_holders_are_counted_as_relays():
    relays = " ".join(f"{10 * index}-{10 * index + 2}" for index in range(14))
    info = {"class_names": ["owl"], "region_names": ["ridge"]}
    info["class_holders"] = [{"region_clip_counts": [1], "relays": relays}]
    table = build_species_table(info, {"version": 1, "recall_0": 0.5}, None)
    assert table.rows[0]["Relays"].text.endswith("110-112 and 6 more")


@pytest.mark.parametrize(("name", "text"), [("late", "never fired"), ("cold", "cold start")])
def test_pages_name_unfired_faults_and_cold_starts(fault_sweep, tmp_path, name, text):
    for page in (
        (fault_sweep / "report.html").read_text(),
        *read_pages(fault_sweep, name, tmp_path),
    ):
        assert any(text in notice for notice in re.findall('class="notice">(.*)</p>', page))


def test_successor_of_a_cold_start_is_marked(fault_sweep):
    page = (fault_sweep / "jobs/cold/report.html").read_text()
    assert re.search(r">satellite-\d+, by a cold start<", page) and ">cold start</td>" in page


def test_failed_job_has_one_simulated_time(fault_sweep, tmp_path):
    summary = json.loads((fault_sweep / "jobs/failed/summary.json").read_text())
    assert summary["status"] == "failed"
    for page in read_pages(fault_sweep, "failed", tmp_path):
        (hours,) = re.findall(r"<dt>Simulated time</dt><dd[^>]*>(.*?) h<", page)
        assert hours == f"{summary['simulated_time_s'] / 3600:.2f}"


@pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
def test_settings_are_sorted_by_value(tmp_path):
    rates = [0.05, 1e-05, 0.1, 0.005]
    groups = group_jobs([create_job({"training.learning_rate": rate}) for rate in rates])
    table = dataclasses.replace(build_result_table(groups, False), name="sorted")
    path = write_page(Page("Sweep", "", {}, [table], {}), tmp_path)
    script = '<script>document.querySelectorAll("#sorted th")[1].click()</script></body>'
    path.write_text(path.read_text().replace("</body>", script))
    labels = [text for text in probe_page(path, tmp_path)["cells"] if "=" in text]
    assert labels == [f"learning_rate = {rate}" for rate in sorted(rates)]
