"""One long attempt that no sensor explains does not remove the bound on a relay's wait."""

import importlib

import pytest
from tests.checker.test_timeliness import END_S, add_fault, create_run
from tests.verify.test_inclusion_waits import RELAY_NODE, list_late_waits, starved  # noqa: F401

from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US


def add_attempt(builder, base_version, start_s, computed_s=None, end_s=None):
    """Add an attempt of relay 1, of which timeouts and transfers explain 40 s."""
    builder.history.append(events.TrainingStarted(start_s * SECOND_US, 1, base_version, 2))
    if end_s:
        builder.history.append(
            events.TrainingFinished(end_s * SECOND_US, 1, base_version, 0, 900, 0)
        )
    if computed_s:
        row = events.TrainingComputed(
            computed_s * SECOND_US, 1, base_version, b"", 0, 40 * SECOND_US
        )
        (builder.write_files() / "history/relay-1.log").write_bytes(encode_frame([row]))


@pytest.mark.parametrize("end_s", [None, 2700])
def test_relay_that_idles_after_the_workers_result_violates_f2(starved, end_s):  # noqa: F811
    add_attempt(starved, 1, 210, computed_s=240, end_s=end_s)
    assert list_late_waits(starved)


@pytest.mark.xfail(strict=True, reason="an attempt without a worker's row counts in full")
def test_training_that_never_ends_violates_f2(starved):  # noqa: F811
    add_attempt(starved, 1, 210)
    assert list_late_waits(starved)


@pytest.mark.parametrize("end_s", [None, 2701])
def test_pause_in_a_training_excuses_no_earlier_wait(starved, end_s):  # noqa: F811
    starved.add_fault("pause", [RELAY_NODE], 2001, 2700 if end_s else 9000)
    add_attempt(starved, 10, 2000, computed_s=end_s, end_s=end_s)
    (violation,) = list_late_waits(starved)
    assert "from 200 s to 2001 s" in violation


def test_independent_checker_counts_no_pause_as_training(monkeypatch, pytestconfig):
    monkeypatch.syspath_prepend(pytestconfig.rootpath / "checker")
    run = create_run([(0, END_S)])
    add_fault(run, "pause", ["relay-0"], 1010, 9000)
    add_fault(run, "pause", ["relay-0"], 2000, 3000)
    for event, time_s in (("training_started", 1000), ("training_finished", 9490)):
        row = {"event": event, "client": "relay-0", "time_s": time_s, "clip_count": 8}
        run.events[event].append(row)
    assert importlib.import_module("inclusion").measure_trainings(run)[0]["relay-0"] == 500
