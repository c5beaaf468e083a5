"""A job that ends between two refreshes of the progress still shows its last status."""

import json
from types import SimpleNamespace

import pytest

from orbitsplit.cli import progress


def report_states(directory, states):
    job = SimpleNamespace(name="run", directory=directory, restart_reasons=[], summary=None)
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
