"""A known disagreement of the two checkers. The constructed run of `verify` has W = 100 s."""

import importlib

import pytest
from tests.checker.test_timeliness import END_S, add_fault, create_run
from tests.verify.test_progress import list_violated_rules
from tests.verify.test_unlisted_allowances import late  # noqa: F401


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
