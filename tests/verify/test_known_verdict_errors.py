"""Known errors of the verdict, in both directions. The constructed runs have W = 100 s."""

import contextlib
import importlib

import pytest
from tests.checker.test_timeliness import END_S, add_fault, create_run
from tests.protocol.harness import create_trial
from tests.seeded.promises import ViolationError
from tests.verify.test_inclusion_waits import add_failed_attempts, list_late_waits, starved  # noqa: F401
from tests.verify.test_progress import list_violated_rules
from tests.verify.test_sensor_locations import CRASH, OUTAGE, PAUSE, create_mobile_scenario
from tests.verify.test_unlisted_allowances import late  # noqa: F401

from orbitsplit.scenario import apply_overrides
from orbitsplit.verify import verify_run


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any step_timeout_s excuses the turn")
def test_turns_that_end_before_the_step_timeout_violate_f2(starved):  # noqa: F811
    starved.facts["sensor_duty_cycles_us"] = []
    starved.settings["round"] = {"step_timeout_s": 20}
    add_failed_attempts(starved, staleness=0)
    assert list_late_waits(starved)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the trace locates the sensor")
def test_crashed_sensor_gives_no_false_violation_without_the_trace(tmp_path):
    scenario = create_mobile_scenario(tmp_path, ["200,1,1"], [OUTAGE, PAUSE, CRASH])
    create_trial(scenario, 1200).run(tmp_path / "run")
    (tmp_path / "moves.csv").unlink()
    assert verify_run(tmp_path / "run").get_check("P4").passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any attachment permits a training")
def test_attachments_shorter_than_a_step_give_no_false_violation(tmp_path):
    """Until 600 s, each sensor moves every 10 s, and `training.sensor_step_s` is 20."""
    moves = [
        f"{time_s},{sensor},{(sensor // 2 + time_s // 10) % 2}"
        for time_s in range(10, 610, 10)
        for sensor in range(4)
    ]
    scenario = create_mobile_scenario(tmp_path, moves, [])
    scenario = apply_overrides(scenario, {"training.sensor_step_s": 20})
    with contextlib.suppress(ViolationError):
        create_trial(scenario, 800).run(tmp_path / "run")
    assert not verify_run(tmp_path / "run").get_check("P4").violations
