"""A job that ends between two refreshes of the progress still shows its last status."""

import json
from types import SimpleNamespace

import pytest

from orbitsplit.cli import progress


def report_states(directory, states):
    job = SimpleNamespace(
        name="run", directory=directory, reported_status=None, restart_reasons=[], summary=None
    )
    with progress.show_progress("") as update_progress:
        for job.state in states:
            if job.state in ("verifying", "ended"):
                status = {"version": 4, "evaluated_version": 4, "aggregator": "satellite-2"}
                (directory / "status.json").write_text(json.dumps(status))
            update_progress([job])


@pytest.fixture(autouse=True)
def suspend_refreshes(monkeypatch):
    monkeypatch.setattr(progress, "REFRESH_INTERVAL_S", float("inf"))
    monkeypatch.setenv("TERM", "dumb")


def test_short_job_shows_its_last_status_once(tmp_path, capsys):
    report_states(tmp_path, ["running", "running", "verifying", "ended"])
    assert capsys.readouterr().err.splitlines() == [
        "run: simulated 0:00:00, version 4, recall -, aggregator satellite-2"
    ]


def test_complete_job_shows_no_progress(tmp_path, capsys):
    report_states(tmp_path, ["ended"])
    assert not capsys.readouterr().err


def test_sweep_reads_a_status_only_when_its_line_is_due(tmp_path, monkeypatch, capsys):
    def open_run(directory):
        read_names.append(directory.name)
        return SimpleNamespace(status={"version": 4})

    read_names, clock = [], SimpleNamespace(monotonic=lambda: now_s)
    monkeypatch.setattr(progress, "REFRESH_INTERVAL_S", 0.25)
    monkeypatch.setattr(progress, "Run", open_run)
    monkeypatch.setattr(progress, "time", clock)
    fields = {"state": "running", "restart_reasons": [], "summary": None, "reported_status": None}
    jobs = [SimpleNamespace(name=name, directory=tmp_path / name, **fields) for name in "ab"]
    now_s = 0
    with progress.show_progress("") as update_progress:
        for now_s in range(1, 26):  # noqa: B007
            update_progress(jobs)
    assert read_names == ["a", "b"] * 3  # the first status, and those after 10 and 20 s
    assert capsys.readouterr().err.count("version 4") == 4
