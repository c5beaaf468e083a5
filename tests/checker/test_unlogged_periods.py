"""The independent checker passes no delay that only the availability log could explain."""

import pytest
from tests.checker.test_timeliness import END_S, set_usable_periods
from tests.checker.test_verdict_limits import create_starved_run
from tests.seeded.agreement import check_promises, inclusion


@pytest.mark.parametrize(
    ("usable_end_s", "logged_end_s", "expected_result"),
    [(END_S, END_S, "FAIL"), (10, END_S, "pass"), (10, 10, "partial"), (0, None, "partial")],
)
def test_wait_outside_the_log_is_partial(usable_end_s, logged_end_s, expected_result):
    run = create_starved_run()
    set_usable_periods(run, [(0, usable_end_s)])
    run.sensor_events["sensors_available"][0].update(time_s=0, end_s=logged_end_s)
    if logged_end_s is None:
        run.sensor_events.clear()
    result, messages = check_promises.run_check(inclusion.check_inclusion_waits, run)
    assert result == expected_result
    assert bool(messages) == (result != "pass")
