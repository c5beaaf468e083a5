"""P4 expects no commit from a relay whose result is refused for a defect, until the cause ends."""

import contextlib
import math
from functools import partial
from types import SimpleNamespace

import pytest
from tests.protocol.harness import (
    WINDOW_S,
    create_ground_scenario,
    create_ring_scenario,
    create_trial,
)
from tests.seeded.agreement import check_promises, list_checker_violations
from tests.seeded.promises import ViolationError
from tests.verify.test_usable_sensors import run_trial

from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.training import trainer
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.carriers.relay_progress import find_wait_end_us
from orbitsplit.verify.carriers.waits import Wait

OTHER_SENSORS = [f"sensor-{index}" for index in range(3, 9)]
OUTAGE = {"kind": "link_outage", "targets": OTHER_SENSORS, "at_s": 200, "duration_s": 6 * WINDOW_S}
CORRUPTION = {"kind": "corrupt_update", "scale": 1e4, "targets": ["relay-0"]}


def count_commit_gaps(run_directory):
    """Return the violations of rules 1 and 2 that `verify` finds, and those of `checker/`."""
    texts = verify_run(run_directory).get_check("P4").violations
    return (
        sum("no version was committed" in text for text in texts),
        sum("no commit from" in text for text in list_checker_violations(run_directory)),
    )


@pytest.mark.parametrize("scale", [1e4, 1e12], ids=["norm_limit", "out_of_range"])
def test_gap_in_which_only_a_refused_relay_can_train_is_not_eligible(tmp_path, scale):
    settings = {"faults": [OUTAGE, CORRUPTION | {"scale": scale}], "strategy.max_update_norm": 20}
    run_directory = run_trial(tmp_path, settings)
    assert verify_run(run_directory).get_check("P4").measures["max_gap_s"] > 5 * WINDOW_S
    assert count_commit_gaps(run_directory) == (0, 0)


@pytest.mark.parametrize(
    ("idle_relays", "faults"),
    [((1, 2), [CORRUPTION]), ((0,), [OUTAGE, CORRUPTION | {"duration_s": 100}])],
)
def test_refusal_excuses_no_other_relay_or_version(tmp_path, monkeypatch, idle_relays, faults):
    """Relay 0 is refused throughout while the others idle, or only before it idles itself."""
    select_sensors = trainer.select_sensors

    def select_none_in_gap(environment, relay, now_us, *arguments):
        is_idle = relay in idle_relays and 100 < now_us / SECOND_US < 900
        return [] if is_idle else select_sensors(environment, relay, now_us, *arguments)

    monkeypatch.setattr(trainer, "select_sensors", select_none_in_gap)
    settings = {"faults": faults, "strategy.max_update_norm": 20}
    assert count_commit_gaps(run_trial(tmp_path, settings)) == (1, 1)


def run_planted_job(directory, create_scenario, settings, duration_s):
    with contextlib.suppress(ViolationError):
        create_trial(create_scenario(directory, overrides=settings), duration_s).run(
            directory / "run"
        )
    return directory / "run"


@pytest.mark.parametrize("scale", [1e4, 1e12], ids=["norm_limit", "out_of_range"])
@pytest.mark.parametrize("has_stations", [False, True])
def test_excuse_of_a_refused_relay_ends_with_its_fault(tmp_path, monkeypatch, scale, has_stations):
    """Relay 0 is planted never to train again, and no other relay can."""
    monkeypatch.setattr(Relay, "_schedule_next_attempt", lambda *_: None)
    faults = [
        OUTAGE | {"duration_s": 20 * WINDOW_S},
        CORRUPTION | {"scale": scale, "at_s": 200, "duration_s": 6 * WINDOW_S},
    ]
    create_scenario = create_ring_scenario
    if has_stations:
        create_scenario = partial(create_ground_scenario, crosslinks="ring")
    settings = {"faults": faults, "strategy.max_update_norm": 20}
    assert count_commit_gaps(run_planted_job(tmp_path, create_scenario, settings, 3000)) == (1, 1)


def test_rule_5_requires_a_further_attempt(tmp_path, monkeypatch):
    """With carriers, few intervals may be eligible, so rules 1 and 2 could pass this stall."""
    monkeypatch.setattr(Relay, "_schedule_next_attempt", lambda *_: None)
    faults = [OUTAGE | {"duration_s": 20 * WINDOW_S}, CORRUPTION | {"duration_s": 8 * WINDOW_S}]
    settings = {"faults": faults, "strategy.max_update_norm": 20}
    run_directory = run_planted_job(tmp_path, create_ground_scenario, settings, 3000)
    verified = verify_run(run_directory).get_check("P4").violations
    for texts in (verified, list_checker_violations(run_directory)):
        assert any("relay-0" in text and "had no result" in text for text in texts)


@pytest.mark.parametrize("attempt", [1, 2, None])
@pytest.mark.parametrize("others_train", [False, True])
def test_further_attempt_excuses_no_later_training(tmp_path, monkeypatch, attempt, others_train):
    """Relay 0 is planted to stop after that further attempt, or else after its fault has ended."""
    start_training, attempts = Relay._start_training, []

    def start_until_stall(relay, base):
        is_stalled = attempt in attempts if attempt else relay._context.now_us > 2200 * SECOND_US
        if relay._relay == 0 and is_stalled:
            relay._held = None
            return
        if relay._relay == 0:
            attempts.append(relay._get_attempt(base.info.number))
        start_training(relay, base)

    monkeypatch.setattr(Relay, "_start_training", start_until_stall)
    outage = OUTAGE | {"duration_s": (14 if others_train else 30) * WINDOW_S}
    settings = {
        "faults": [outage, CORRUPTION | {"duration_s": 2000}],
        "strategy.max_update_norm": 20,
    }
    run_directory = run_planted_job(tmp_path, create_ground_scenario, settings, 4000)
    assert max(attempts) >= (attempt or 1)
    verified = verify_run(run_directory).get_check("P4").violations
    for texts in (verified, list_checker_violations(run_directory)):
        assert any("relay-0" in text and "had no result" in text for text in texts)


@pytest.mark.parametrize("is_planted", [False, True])
def test_version_after_a_refusal_is_due_by_the_delivery_of_its_commit(
    tmp_path, monkeypatch, is_planted
):
    """Relay 0 is refused until the others return at 1400 s, and is planted to fetch late."""
    request_download = CarriedRelay._request_download

    def delay_download(relay, request):
        is_delayed = relay._relay == 0 and 1400 < relay._context.now_us / SECOND_US < 2600
        return 2600 * SECOND_US if is_delayed else request_download(relay, request)

    if is_planted:
        monkeypatch.setattr(CarriedRelay, "_request_download", delay_download)
    faults = [OUTAGE | {"duration_s": 1200}, CORRUPTION]
    settings = {"faults": faults, "strategy.max_update_norm": 20}
    run_directory = run_planted_job(tmp_path, create_ground_scenario, settings, 3000)
    verified = verify_run(run_directory).get_check("P4").violations
    for texts in (verified, list_checker_violations(run_directory)):
        assert any("was refused, and" in text for text in texts) == is_planted


@pytest.mark.parametrize("checker", ["verify", "checker/"])
@pytest.mark.parametrize(("commit_s", "expected_end_s"), [(1300, 9000), (1341, 1110)])
def test_refused_relay_needs_a_version_that_commits_within_rule_5(
    checker, commit_s, expected_end_s
):
    """U(1000 s) is 1100 s, so rule 5's version is issued by 1340 s. The refusal arrives at 1110 s."""
    find_end_s = find_verified_end_s if checker == "verify" else find_checked_end_s
    assert find_end_s(commit_s, ready_s=1000, outcome_s=1110, adopted_s=9000) == expected_end_s


def find_verified_end_s(commit_s, ready_s, outcome_s, adopted_s):
    records = SimpleNamespace(
        commit_times_us={1: commit_s * SECOND_US},
        facts=SimpleNamespace(round_duration_s=WINDOW_S),
        pass_window_us=WINDOW_S * SECOND_US,
        stop_us=NEVER_US,
        end_us=NEVER_US,
    )
    attempt = SimpleNamespace(issued_us=(ready_s + 100 + 2 * WINDOW_S) * SECOND_US)
    attempts = SimpleNamespace(create_attempt=lambda *_: attempt)
    times_us = ready_s * SECOND_US, outcome_s * SECOND_US
    wait = Wait(0, *times_us, True, True, 1, adopted_s * SECOND_US, NEVER_US)
    return find_wait_end_us(records, attempts, 0, wait) / SECOND_US


def find_checked_end_s(commit_s, ready_s, outcome_s, adopted_s):
    run = SimpleNamespace(
        scenario={"round": {"commit_rule": "timer"}},
        info={"round_duration_s": WINDOW_S, "format_version": 6},
        window_s=WINDOW_S,
        summary={"simulated_time_s": math.inf},
    )
    fleet = SimpleNamespace(
        run=run,
        routes=SimpleNamespace(compute_upload_s=lambda _, time_s: time_s + 100),
        adoptions={"relay-0": [{"time_s": adopted_s, "version": 1}]},
        commit_times_s={1: commit_s},
        stop_s=math.inf,
    )
    result = {"client": "relay-0", "base_version": 0, "time_s": ready_s}
    outcome = {"event": "contribution_refused", "reason": "norm_limit", "time_s": outcome_s}
    return check_promises.carriers.Fleet.create_wait(fleet, result, outcome).end_s
