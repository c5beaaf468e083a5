"""A reader describes one state of a run, although the job continues or is resumed meanwhile."""

import csv
import io
import json
import os
import shutil

import pytest
from tests.experiment.interruptions import run_until_killed

from orbitsplit import load_run, verify_run
from orbitsplit.experiment.analysis.report import charts, job_figures, write_report
from orbitsplit.experiment.job.continuation.backup import create_backup, restore_backup
from orbitsplit.experiment.job.output_directory import remove_report, remove_temporary_files
from orbitsplit.records import run as run_module
from orbitsplit.records.export import write_history
from orbitsplit.verify import checker


@pytest.fixture(scope="module")
def source_directory(tmp_path_factory):
    run_until_killed(directory := tmp_path_factory.mktemp("source") / "run", 2500)
    return directory


@pytest.fixture
def directory(source_directory, tmp_path):
    return shutil.copytree(source_directory, tmp_path / "run")


def insert_action(monkeypatch, module, name, action):
    """Call `action` once, before the first call of the function `name` of `module`."""
    function, actions = getattr(module, name), [action]

    def call_function(*arguments):
        while actions:
            actions.pop()()
        return function(*arguments)

    monkeypatch.setattr(module, name, call_function)


def format_history(directory):
    write_history(load_run(directory), stream := io.StringIO())
    return stream.getvalue()


@pytest.mark.parametrize("is_replaying", [False, True])
def test_rows_are_complete_if_a_replay_moves_the_logs(directory, is_replaying):
    expected = list(load_run(directory).read_link_rows())
    if is_replaying:
        create_backup(directory)
    rows = load_run(directory).read_link_rows()
    first_row = next(rows)
    (restore_backup if is_replaying else create_backup)(directory)
    assert [first_row, *rows] == expected


def test_history_is_complete_if_a_replay_moves_the_logs(directory, monkeypatch):
    expected = format_history(directory)
    insert_action(monkeypatch, run_module, "read_frames", lambda: create_backup(directory))
    assert format_history(directory) == expected


def test_verify_passes_if_a_replay_moves_the_logs(directory, monkeypatch):
    insert_action(monkeypatch, run_module, "read_frames", lambda: create_backup(directory))
    assert verify_run(directory).passed


def test_report_embeds_the_figures_that_a_resume_deletes(directory, monkeypatch):
    def save_and_delete(*arguments):
        results = map_in_processes(*arguments)
        remove_report(directory)
        return results

    map_in_processes = charts.map_in_processes
    monkeypatch.setattr(charts, "map_in_processes", save_and_delete)
    assert "data:image/png" in write_report(directory).read_text()


def withhold_last_metrics(directory):
    """Return the function that evaluates the last version again."""
    lines = (path := directory / "metrics.csv").read_text().splitlines(keepends=True)
    path.write_text("".join(lines[:-1]))
    return lambda: path.write_text("".join(lines))


def test_figures_and_measures_end_at_one_version(directory, monkeypatch):
    insert_action(monkeypatch, job_figures, "compute_measures", withhold_last_metrics(directory))
    write_report(directory)
    measures = json.loads((directory / "measures.json").read_text())
    rows = list(csv.DictReader((directory / "figures/recall_by_time.csv").read_text().splitlines()))
    assert measures["bytes_by_version"][-1]["version"] == int(rows[-1]["version"])


def test_verdict_ends_at_a_version_that_it_has_read(directory, monkeypatch):
    restore_metrics = withhold_last_metrics(directory)
    expected = verify_run(directory).quantities
    insert_action(monkeypatch, checker, "check_versions", restore_metrics)
    assert verify_run(directory).quantities == expected


def test_report_survives_the_removal_of_its_temporary_file(directory, monkeypatch):
    insert_action(monkeypatch, os, "fsync", lambda: remove_temporary_files(directory))
    assert write_report(directory).exists()
