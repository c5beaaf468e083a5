"""Successors that are lost just before their offer, which is 30 s before the setting at 360 s."""

from tests.protocol.harness import create_ring_scenario, create_trial
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.units import SECOND_US


def run_with_crash(directory, crash_s, targets):
    crash = {"kind": "crash", "at_s": crash_s, "targets": targets, "duration_s": 600}
    trial = create_trial(create_ring_scenario(directory, overrides={"faults": [crash]}), 400)
    trial.run()
    return select_rows(trial.events, events.TermStarted)


def test_replica_takes_over_before_the_setting_if_two_successors_are_lost(tmp_path):
    terms = run_with_crash(tmp_path, 325, ["satellite-3", "satellite-4"])
    fallback, following = [term for term in terms if term.time_us > 325 * SECOND_US][:2]
    assert fallback.cause == "handoff"
    assert fallback.time_us <= 360 * SECOND_US
    assert (following.satellite, following.cause) == (5, "handoff")
