"""Pages show violations, faults and versions as the records have them."""

import json
import shutil

import matplotlib
import pytest
from tests.experiment.report.test_interaction import (
    list_open_contacts,
    move_slider,
    open_map,
    read_contacts_in_view,
)
from tests.record_edits import read_embedded_json

from orbitsplit import load_run
from orbitsplit.experiment.analysis.report import write_report
from orbitsplit.experiment.analysis.report.page import Cell, Page, Table, write_page
from orbitsplit.experiment.analysis.report.verdicts import build_job_verdict_table
from orbitsplit.experiment.analysis.report.world_map import plot_map
from orbitsplit.experiment.analysis.watch.pages import build_live_page
from orbitsplit.experiment.job.saved_verdict import save_verdict
from orbitsplit.records.events import FaultFired
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US
from orbitsplit.verify.verdict import Check, Verdict


@pytest.fixture(scope="module")
def violating_sweep(finished_sweep, tmp_path_factory):
    """Return a copy whose first job has lost a sum, and that job's name."""
    directory = shutil.copytree(finished_sweep.path, tmp_path_factory.mktemp("copy") / "sweep")
    job = directory / "jobs" / finished_sweep.jobs[0].name
    (job / "audit/000001.safetensors").unlink()
    save_verdict(job)
    return directory, job.name


def test_live_pages_show_a_violation(finished_sweep, violating_sweep):
    directory, name = violating_sweep
    assert build_live_page(finished_sweep.path, name).facts["State"].style == "good"
    for arguments in ((directory, None), (directory, name), (directory / "jobs" / name, None)):
        state = build_live_page(*arguments).facts["State"]
        assert (state.text, state.style) == ("finished, violated: P2", "bad")


def test_job_without_a_verdict_is_not_green(copy_job, user_names):
    ((directory := copy_job(user_names["variants"][0])) / "verdict.json").unlink()
    assert build_live_page(directory, None).facts["State"] == Cell("finished")


def test_sweep_report_begins_with_its_violations(violating_sweep):
    text = write_report(violating_sweep[0]).read_text()
    assert text.index("violated a promise") < text.index("<section")


def test_report_counts_the_violations_that_it_omits():
    check = Check("P2", "title")
    for index in range(25):
        check.add_violation(f"violation {index}")
    (row,) = build_job_verdict_table(Verdict("", "finished", [check]).to_dict()).rows
    assert "violation 2; and 22 more" in row["Detail"].text


def test_live_page_has_the_version_and_time_of_its_recall(copy_job):
    directory = copy_job("unreachable")
    status = read_embedded_json(directory / "status.json")
    (directory / "status.json").write_text(json.dumps(status | {"version": 9, "time_s": 9e4}))
    facts, row = build_live_page(directory, None).facts, load_run(directory).metrics[2]
    assert facts["Version"].text == "2"
    assert facts["Version's time"].text == f"{row['time_s'] / 3600:.2f} h"


@pytest.mark.parametrize("index", [0, 1], ids=["relay", "satellite"])
def test_map_has_no_contact_of_a_silent_node(browser, copy_job, index):
    run = load_run(copy_job("unreachable"))
    contacts = list_open_contacts(run.path, 10)
    name = min(contacts)[index]
    nodes = [run.node_table.parse_name(name)]
    fault = FaultFired(5 * SECOND_US, 0, "link_outage", nodes, "intact", 20 * SECOND_US, 0)
    with (run.path / "events.log").open("ab") as stream:
        stream.write(encode_frame([fault]))
    open_map(browser, write_report(run.path))
    move_slider(browser, 10)
    assert read_contacts_in_view(browser) == {pair for pair in contacts if name not in pair}
    move_slider(browser, 20)
    assert read_contacts_in_view(browser) == list_open_contacts(run.path, 20)


def test_labels_stay_inside_both_maps(browser, job_report):
    open_map(browser, job_report)
    edges = browser.evaluate(
        """[...document.querySelectorAll(".map text")].map(item => item.getBBox())
          .flatMap(box => [box.x, box.x + box.width])"""
    )
    assert max(map(abs, edges)) < 180.1
    with matplotlib.rc_context({"text.parse_math": False}):
        figure = plot_map(load_run(job_report.parent), [1, 2, 3, 4]).figure
        figure.draw_without_rendering()
        box = figure.axes[0].get_window_extent()
        labels = [text.get_window_extent() for text in figure.axes[0].texts]
    assert len(labels) == 2 and all(box.x0 <= item.x0 and item.x1 <= box.x1 for item in labels)


def test_long_name_leaves_room_for_the_last_column(browser, tmp_path):
    row = {"Job": Cell("j" * 38)} | {f"Column {index}": Cell("value") for index in range(9)}
    page = Page("", "", {}, [Table("jobs", "Jobs", "", [row])], {})
    browser.open_page(write_page(page, tmp_path).as_uri(), width=400)
    assert browser.evaluate("document.querySelector('td').offsetWidth") <= 200
