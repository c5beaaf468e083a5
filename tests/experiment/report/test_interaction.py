"""The map's slider, long lists and wide tables, in Chromium."""

import csv
import datetime
import itertools
import re

import numpy as np
import pytest

import orbitsplit
from orbitsplit.experiment.analysis.report import time_map, write_report
from orbitsplit.experiment.analysis.report.best_setting import describe_best_setting
from orbitsplit.experiment.analysis.report.page import Curve, Curves, Page, write_page
from orbitsplit.experiment.analysis.report.species_table import build_species_table
from orbitsplit.experiment.analysis.report.sweep_jobs import group_jobs, load_jobs
from orbitsplit.experiment.analysis.report.world_map import build_run_orbits
from orbitsplit.records import events
from orbitsplit.records.names import parse_ranges

READ_MARKERS = """[...document.querySelectorAll(".map g circle")].map(item => [item.cy, item.cx].map(axis => axis.baseVal.value))"""


def open_map(browser, report_path):
    browser.open_page(report_path.as_uri())
    browser.evaluate("mapStarted")


def move_slider(browser, time_s):
    browser.evaluate(
        f"""(slider => {{ slider.value = {time_s}; slider.dispatchEvent(new Event("input")); }})(document.querySelector("input"))"""
    )


def read_contacts_in_view(browser):
    lines = (line.split(": relays ") for line in browser.list_texts(".contacts li"))
    return {
        (f"relay-{relay}", name)
        for name, text in lines
        for items in parse_ranges(text)
        for relay in items
    }


def list_open_contacts(directory, time_s):
    with (directory / "contacts.csv").open() as stream:
        return {
            (row["source"], row["destination"])
            for row in csv.DictReader(stream)
            if "relay" in row["source"] and float(row["start_s"]) <= time_s < float(row["end_s"])
        }


def measure_position_error_deg(browser, run, time_s):
    move_slider(browser, time_s)
    negated_latitudes, longitudes = np.array(browser.evaluate(READ_MARKERS)).T
    expected = np.squeeze(build_run_orbits(run).compute_ground_tracks(np.array([time_s])))
    east_deg = ((longitudes - expected[1] + 180) % 360 - 180) * np.cos(np.radians(expected[0]))
    return np.hypot(east_deg, negated_latitudes + expected[0]).max()


def test_slider_shows_the_recorded_contacts_and_sgp4s_positions(browser, job_report, user_names):
    open_map(browser, job_report)
    run, counts = orbitsplit.load_run(job_report.parent), []
    (crash,) = (row for row in run.read_events() if isinstance(row, events.FaultFired))
    (victim,) = map(run.node_table.format_name, crash.nodes)
    for time_s in (0, 333, 700, 901):
        assert measure_position_error_deg(browser, run, time_s) < 0.4
        expected = list_open_contacts(run.path, time_s)
        if crash.time_us <= time_s * 10**6 < crash.end_us:
            expected = {pair for pair in expected if victim not in pair}
        assert read_contacts_in_view(browser) == expected
        relays = {relay for relay, _ in expected}
        assert set(browser.list_texts(".map > circle.in-view")) == relays
        assert f"{len(relays)} of 4 relays in view" in browser.list_texts("output")[0]
        counts.append(len(expected))
    assert len(set(counts)) > 1
    assert {*user_names["regions"], "satellite-79"} <= set(
        browser.list_texts(".map text, .map title")
    )
    assert all(url.startswith(("file:", "data:")) for url in browser.urls)


def test_buttons_step_through_each_handoff(browser, job_report):
    open_map(browser, job_report)
    rows = orbitsplit.load_run(job_report.parent).read_events()
    terms = [row for row in rows if isinstance(row, events.TermStarted)]
    assert {"handoff", "takeover"} <= {term.cause for term in terms}
    for previous, term in itertools.pairwise(terms):
        browser.click_element("[name=next]")
        text = f"{term.cause} from satellite-{previous.satellite} to satellite-{term.satellite}"
        assert text in browser.list_texts("output")[0]
        assert browser.list_texts(".map text.aggregator") == [f"satellite-{term.satellite}"]
        assert browser.list_texts(".map line.handoff")
    browser.click_element("[name=previous]")
    [text] = browser.list_texts("output")
    assert f"aggregator satellite-{terms[-2].satellite}," in text
    browser.click_element("[name=play]")
    browser.wait_until(f"document.querySelector('output').textContent !== {text!r}")


def test_long_job_has_whole_regions_and_still_true_positions(
    browser, copy_job, user_names, monkeypatch
):
    """Its map spans 60 days with few knots."""
    monkeypatch.setattr(time_map, "MAX_CONTACT_FILE_BYTE_COUNT", 0)
    monkeypatch.setattr(time_map, "MAX_ELEMENT_SET_COUNT", 800)
    build_map = time_map.build_time_map
    monkeypatch.setattr(
        "orbitsplit.experiment.analysis.report.job_figures.build_time_map",
        lambda run, entries, _: build_map(run, entries, 60 * 86_400),
    )
    run = orbitsplit.load_run(copy_job(user_names["variants"][0]))
    open_map(browser, write_report(run.path))
    assert measure_position_error_deg(browser, run, 51.2 * 86_400) < 0.5
    move_slider(browser, 333)
    assert read_contacts_in_view(browser) == {
        (f"relay-{int(relay[-1]) // 2 * 2 + index}", satellite)
        for relay, satellite in list_open_contacts(run.path, 333)
        for index in (0, 1)
    }


@pytest.mark.parametrize("name", ["ground", "checkpoints"])
def test_map_works_for_other_fleets(browser, repository_directory, tmp_path, name):
    path = repository_directory / f"tests/scenarios/{name}.toml"
    orbitsplit.run_job(path, tmp_path / "run", overrides={"stop.max_versions": 2}, process_limit=1)
    open_map(browser, tmp_path / "run/report.html")
    move_slider(browser, 200)
    assert read_contacts_in_view(browser) == list_open_contacts(tmp_path / "run", 200)


def test_long_list_of_relays_expands_and_the_first_column_stays_in_view(browser, tmp_path):
    holders = {"relays": " ".join(map(str, range(0, 400, 2))), "region_clip_counts": [5]}
    info = {
        "class_names": ["owl"],
        "region_names": ["a long name " * 6],
        "class_holders": [holders],
    }
    table = build_species_table(info, {"recall_0": 0.5}, None, [0.7])
    browser.open_page(write_page(Page("", "", {}, [table], {}), tmp_path).as_uri(), width=400)
    read_text = "document.querySelector('td details').innerText"
    assert browser.evaluate(read_text).endswith("22 and 188 more")
    browser.click_element("td summary")
    assert browser.evaluate(read_text).endswith("396, 398")
    assert browser.evaluate("document.querySelector('.scroll').scrollLeft") > 100
    assert browser.evaluate(
        """(cell => {
          const box = cell.getBoundingClientRect();
          return document.elementFromPoint(box.x + 5, box.y + 5) === cell;
        })(document.querySelector("td"))"""
    )


def test_short_page_shows_the_target_and_when_it_was_written(browser, finished_sweep):
    job = next(job for job in finished_sweep.jobs if job.settings["variant"] == "unreachable")
    browser.open_page((path := job.directory / "report.html").as_uri())
    assert "Target 1" in browser.list_texts(".legend")[0]
    assert browser.evaluate("document.querySelector('line.target').y1.baseVal.value") == 0
    written = datetime.datetime.fromisoformat(
        browser.evaluate("document.querySelector('time').dateTime")
    )
    assert written.timestamp() == pytest.approx(path.stat().st_mtime, abs=60)


def test_curve_of_10_000_versions_has_few_points_and_keeps_its_extremes():
    values = [0.5] * 10_000
    values[1234], values[7777] = 0.0, 1.0
    curves = Curves("", "", [Curve("", 0, list(range(10_000)), values)])
    points = curves.format_points(curves.curves[0], 320, 150).split()
    assert len(points) <= 3 * 321
    assert {"39.5,150.0", "248.9,0.0", "320.0,75.0"} <= set(points)


def test_first_sentence_names_the_best_setting(finished_sweep, repository_directory, tmp_path):
    (path := tmp_path / "sweep.toml").write_text(
        f'base = "{repository_directory}/tests/scenarios/tiny.toml"\n'
        '[grid]\nseed = [1, 2]\n"round.duration_s" = [480, 240, 400]\n'
        "[stop]\ntarget_macro_recall = 0.01\n"
    )
    page = orbitsplit.run_sweep(path, tmp_path / "sweep", process_limit=1).report_path.read_text()
    assert re.search('"description">(.*?) h', page)[1] == (
        "The best setting is no. 2 (duration_s = 240), with a median time to target of 0.13"
    )
    groups = group_jobs(load_jobs(finished_sweep.path))
    recalls = [
        np.mean([job.summary["final_macro_recall"] for job in group.jobs]) for group in groups[:2]
    ]
    sentence = describe_best_setting(groups)
    assert f"apart from central training is no. {np.argmax(recalls) + 1} " in sentence
    assert f"final macro recall of {max(recalls):.3f}; it is not comparable with" in sentence
