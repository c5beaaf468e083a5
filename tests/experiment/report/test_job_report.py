import html
import json
import os
import threading
from collections import Counter

import pytest

from orbitsplit.backends import build_identity
from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.world_map import plot_map
from orbitsplit.experiment.job.output_directory import lock_directory
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.records.run import load_run

FIGURE_NAMES = {
    "recall_by_time",
    "loss_by_time",
    "recall_by_species",
    "recall_by_region",
    "timeline",
    "inclusion_by_relay",
    "staleness_and_outcomes",
    "recall_by_bytes",
    "map",
}


def list_figure_names(directory):
    return {path.stem for path in (directory / "figures").iterdir()}


def test_every_figure_is_saved_in_three_formats(job_report, read_figure_rows):
    directory = job_report.parent
    assert list_figure_names(directory) == FIGURE_NAMES
    for name in FIGURE_NAMES:
        assert (directory / f"figures/{name}.png").read_bytes().startswith(b"\x89PNG")
        pdf = (directory / f"figures/{name}.pdf").read_bytes()
        assert pdf.startswith(b"%PDF")
        assert b"/Type3" not in pdf
        assert read_figure_rows(directory, name)


def test_figure_data_agree_with_the_run(job_report, read_figure_rows):
    run = load_run(job_report.parent)
    recalls = [float(row["macro_recall"]) for row in read_figure_rows(run.path, "recall_by_time")]
    assert recalls == [row["macro_recall"] for row in run.training_metrics]
    losses = [float(row["training_loss"]) for row in read_figure_rows(run.path, "loss_by_time")[1:]]
    assert losses == [row["training_loss"] for row in run.training_metrics[1:]]
    counts = Counter(row["kind"] for row in read_figure_rows(run.path, "timeline"))
    assert counts["round"] == len(run.manifests) - 1
    assert counts["handoff"] == run.summary["handoff_count"]
    assert counts["takeover"] == counts["fault_crash"] == 1
    assert counts["pass"] > 0
    measures = json.loads((run.path / "measures.json").read_text())
    merged_count = sum(row["contribution_count"] for row in run.training_metrics)
    acknowledged_count = measures["contributions"]["acknowledged_count"]
    assert acknowledged_count == sum(row["contribution_count"] for row in run.metrics)
    assert measures["bytes_by_kind"]["relay_uplink"]["upload"] >= (
        merged_count * run.info["update_byte_count"]
    )
    assert measures["takeovers"][0]["latency_s"] == measures["takeovers"][0]["time_s"] - 600


def test_user_text_stays_text(job_report, read_figure_rows, user_names):
    page = job_report.read_text(encoding="utf-8")
    for name in user_names["regions"]:
        assert html.escape(name) in page
    assert page.count("<script>") == 1
    species = {row["species"] for row in read_figure_rows(job_report.parent, "recall_by_species")}
    assert species == {"'=1+1", *user_names["classes"][1:]}


def test_central_run_has_only_learning_figures(copy_job):
    path = write_report(copy_job("central"))
    assert list_figure_names(path.parent) == {"recall_by_time", "loss_by_time", "recall_by_species"}
    assert "Central training" in path.read_text()


def test_change_after_the_saved_verdict_is_shown_as_a_violation(copy_job):
    directory = copy_job("central")
    assert "1 kept, 7 did not fully apply" in write_report(directory).read_text()
    with (directory / "versions/000001.safetensors").open("ab") as stream:
        stream.write(b" ")
    assert "violated: P1" in write_report(directory).read_text()


def test_saved_verdict_stays_current_in_a_copy_with_a_report(job_report):
    assert load_saved_verdict(job_report.parent)["passed"]


@pytest.mark.parametrize(
    "pattern",
    ["history/*.log", "links/*.log", "nodes/satellite-*/*", "audit/*", "*.toml", "verdict.json"],
)
def test_one_changed_byte_invalidates_the_saved_verdict(copy_job, pattern):
    directory = copy_job("unreachable")
    path = max(directory.glob(pattern), key=lambda path: path.stat().st_size)
    stat = path.stat()
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    os.utime(path, ns=(stat.st_atime_ns, stat.st_mtime_ns))
    assert load_saved_verdict(directory) is None


def test_other_source_of_the_package_invalidates_the_saved_verdict(job_report, monkeypatch):
    assert load_saved_verdict(job_report.parent)
    monkeypatch.setattr(build_identity, "SOURCE_DIGEST", "0" * 64)
    assert load_saved_verdict(job_report.parent) is None


def test_running_job_without_results_is_reported(copy_job):
    directory = copy_job("unreachable")
    for pattern in ("*.csv", "**/*.log", "versions/*", "s*.json", "verdict.json"):
        for path in directory.glob(pattern):
            path.unlink()
    with lock_directory(directory):
        assert ">running<" in write_report(directory).read_text()
    assert list_figure_names(directory) == {"map"}


@pytest.mark.parametrize(
    ("kind", "expected"),
    [("contact_plan", "A contact plan has no orbits"), ("tle", "There are no ground tracks")],
)
def test_map_without_orbits_has_only_relays(copy_job, kind, expected):
    run = load_run(copy_job("unreachable"))
    run.settings["constellation"] |= {"kind": kind, "format": "csv", "path": "deleted.txt"}
    chart = plot_map(run, [0, 1, 2, 3])
    assert expected in chart.caption
    assert [row["node"] for row in chart.rows] == [f"relay-{relay}" for relay in range(4)]


@pytest.mark.parametrize("thread_count", [1, 2], ids=["forked", "serial"])
def test_figures_and_errors_do_not_depend_on_forking(
    copy_job, job_report, user_names, monkeypatch, thread_count
):
    monkeypatch.setattr(threading, "active_count", lambda: thread_count)
    directory = copy_job(user_names["variants"][0])
    write_report(directory)
    for name in FIGURE_NAMES:
        path = f"figures/{name}.png"
        assert (directory / path).read_bytes() == (job_report.parent / path).read_bytes()
    (directory / "figures/map.pdf").unlink()
    (directory / "figures/map.pdf").mkdir()
    with pytest.raises(InputError, match=r"cannot write the report.*map\.pdf"):
        write_report(directory)


def test_other_directory_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="is not a run directory"):
        write_report(tmp_path)
    assert not list(tmp_path.iterdir())
