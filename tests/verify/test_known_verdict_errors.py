"""Known errors of the verdict, in both directions. The constructed runs have W = 100 s."""

import importlib

import pytest
from tests.checker.test_timeliness import END_S, add_fault, create_run
from tests.verify.test_progress import list_violated_rules
from tests.verify.test_unlisted_allowances import add_computed_rows, late, select_rows  # noqa: F401

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

WIDE_ALLOWANCE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the allowance is wider than every protocol needs"
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only verify repeats the training")
def test_checkers_agree_if_every_relay_crashes_in_every_training(late, monkeypatch, pytestconfig):  # noqa: F811
    """Both records have continuous contact, and a crash of 1 s in every 15 s."""
    monkeypatch.syspath_prepend(pytestconfig.rootpath / "checker")
    run = create_run([(0, END_S)])
    for time_s in range(405, 2400, 15):
        add_fault(run, "crash", ["relay-0"], time_s, time_s + 1)
        late.add_fault("crash", [6, 7], time_s, time_s + 1)
    is_eligible = importlib.import_module("timeliness").Coverage(run).is_eligible(400)
    assert is_eligible == (1 in list_violated_rules(late))


@WIDE_ALLOWANCE
def test_training_that_waits_for_one_slow_sensor_of_two_violates_p4(create_builder):
    """The fastest sensor of each relay needs 25 s for a training, and the slowest 800 s."""
    builder = create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1199})
    builder.facts["relay_min_training_durations_s"] = [25.0, 25.0]
    for row in select_rows(builder, events.TrainingFinished | events.ContributionSent, 2):
        row.time_us = 1199 * SECOND_US
    add_computed_rows(builder, 800)
    assert list_violated_rules(builder) == [1]
