"""`checker/` on failed jobs, absent sensors, brief intervals and starved relays."""

import importlib
import statistics
import subprocess
import sys

import pytest
from tests.checker.test_timeliness import END_S, add_fault, create_run, set_usable_periods
from tests.faults.geometries import draw_overrides, run_geometry

import orbitsplit


@pytest.fixture
def import_module(repository_directory, monkeypatch):
    monkeypatch.syspath_prepend(repository_directory / "checker")
    return importlib.import_module


def test_diverged_job_fails_only_the_check_of_its_summary(repository_directory, tmp_path):
    overrides = {"record.payloads": True, "strategy.optimizer": "fedavg"}
    overrides |= {"strategy.learning_rate": 1e6, "stop.max_versions": 20}
    scenario, directory = repository_directory / "tests/scenarios/tiny.toml", tmp_path / "run"
    run = orbitsplit.run_job(
        scenario, directory, overrides=overrides, process_limit=1, report=False
    )
    assert "diverged" in run.summary["reason"]
    command = [sys.executable, repository_directory / "checker/check_promises.py", "--run"]
    result = subprocess.run([*command, directory], capture_output=True, text=True, check=False)
    assert not result.stderr
    failures = [line for line in result.stdout.splitlines() if line.startswith("FAIL")]
    assert [line.partition(":")[0] for line in failures] == ["FAIL Docs"], result.stdout


def add_training(run, version, start_s, end_s, clip_count=0, busy_s=20):
    row = {"client": "relay-0", "base_version": version, "clip_count": clip_count}
    for event, time_s in (("training_started", start_s), ("training_finished", end_s)):
        run.events[event].append(row | {"event": event, "time_s": time_s})
    run.sensor_events["training_computed"].append(row | {"time_s": end_s, "busy_s": busy_s})


def test_relay_has_no_cycle_while_the_log_shows_no_usable_sensor(import_module):
    run = create_run([(0, END_S)])
    add_fault(run, "crash", ["sensor-0"], 50, 5000)
    assert import_module("timeliness").Coverage(run).is_eligible(100)
    set_usable_periods(run, [(0, 30), (5001, END_S)])
    coverage = import_module("timeliness").Coverage(run)
    assert not coverage.is_eligible(100)
    assert coverage.is_eligible(4000)


def test_briefly_eligible_interval_is_found(import_module):
    """A cycle fits only from 1,000 s, in contacts that end at 1,012 s and begin at 2,908 s."""
    run = create_run([(1000, 1012), (2908, 2920)])
    run.window_s, run.read_planned_passes_s, run.is_onboard = 640, lambda: [640], False
    run.fleet_events["training_stopped"].append({"time_s": 4000})
    timeliness = import_module("timeliness")
    assert timeliness.Coverage(run).is_eligible(1000.5)
    assert list(timeliness.check_commit_gaps(run))


@pytest.mark.parametrize(
    ("versions", "passes_s", "is_kept"),
    [
        ([1], [(0, END_S)], False),
        (range(1, 101, 4), [(0, END_S)], True),
        (range(1, 101, 5), [(0, END_S)], False),
        ([1], [(0, 640)], True),
    ],
)
def test_relay_in_contact_is_included_within_two_turns_and_four_attempts(
    import_module, versions, passes_s, is_kept
):
    """A version commits every 200 s. The turns take 21 s, and an attempt 172 s and a commit."""
    run = create_run(passes_s)
    run.scenario["round"] = {"commit_rule": "timer", "max_staleness_versions": 4}
    run.scenario["admission"] = {"policy": "longest_unserved"}
    run.manifests = [{"version": number, "time_s": 200 * number} for number in range(101)]
    run.entries = [(version, {"relay": "relay-0", "payload_digest": ""}) for version in versions]
    run.get_commit_times = lambda: {item["version"]: item["time_s"] for item in run.manifests}
    check = import_module("inclusion").check_inclusion_waits
    assert check in import_module("promise_checks").CHECKS
    assert (not list(check(run))) == is_kept


def test_lost_control_message_is_charged_to_one_transfer(import_module):
    """The fetch and the upload take 11 s each, the training 20 s, and the loss counts as 10 s."""
    run = create_run([(0, 640)])
    row = {"time_s": 0, "end_s": 50, "source": "satellite-0", "destination": "relay-0"}
    run.fleet_events["transmission_lost"].append(row | {"kind": "control"})
    coverage = import_module("timeliness").Coverage(run)
    assert coverage.finish_cycle("relay-0", 0) == pytest.approx(52)


def test_cycle_trains_no_longer_than_a_real_training(import_module):
    """The fetch and the upload take 11 s each, and the real training 30 s and a round trip."""
    run, create_coverage = create_run([(0, END_S)]), import_module("timeliness").Coverage
    set_usable_periods(run, [(0, END_S)], training_s=5000)
    add_training(run, 0, 11, 12)
    assert create_coverage(run).finish_cycle("relay-0", 0) == pytest.approx(5022)
    add_training(run, 0, 12, 42, clip_count=8)
    assert create_coverage(run).finish_cycle("relay-0", 0) == pytest.approx(54)


def test_training_stops_while_the_links_delay_every_sensor(import_module):
    run = create_run([(0, END_S)])
    run.sensor_events["step_delayed"].append({"client": "relay-0", "time_s": 20, "end_s": 27})
    assert import_module("timeliness").Coverage(run).finish_cycle("relay-0", 0) == pytest.approx(49)


def test_pass_window_is_compared_with_the_first_hours_of_orbits(import_module, tmp_path):
    """The median pass of this geometry's first day is over 15% longer than W."""
    overrides = draw_overrides(1_000_092_018) | {"record.payloads": True, "stop.max_versions": 1}
    run_geometry(overrides, tmp_path)
    run = import_module("check_promises").RunRecords(tmp_path / "run")
    assert statistics.median(run.read_planned_passes_s()) == pytest.approx(run.window_s, rel=0.02)


def create_starved_run():
    """A version commits every 200 s, and makes all earlier work stale. A training takes 20 s."""
    run = create_run([(0, END_S)])
    run.scenario["round"] = {"commit_rule": "timer", "max_staleness_versions": 0}
    run.scenario["admission"] = {"policy": "longest_unserved"}
    run.manifests = [{"version": number, "time_s": 200 * number} for number in range(101)]
    run.get_commit_times = lambda: {item["version"]: item["time_s"] for item in run.manifests}
    return run


@pytest.mark.parametrize("kind", ["crash", "pause"])
@pytest.mark.parametrize(("period_s", "is_late"), [(700, True), (150, False)])
def test_faults_of_a_relay_do_not_restart_the_wait(import_module, kind, period_s, is_late):
    run = create_starved_run()
    for time_s in range(10, END_S, period_s):
        add_fault(run, kind, ["relay-0"], time_s, time_s + 1)
    assert bool(list(import_module("inclusion").check_inclusion_waits(run))) == is_late


def test_long_training_prolongs_the_bound_only_while_its_links_were_busy(import_module):
    deadlines_s = []
    for busy_s in (40, 599):
        run = create_starved_run()
        for version in range(0, 99, 3):
            add_training(run, version, 200 * version + 1, 200 * version + 600, busy_s=busy_s)
        (message,) = import_module("inclusion").check_inclusion_waits(run)
        deadlines_s.append(float(message.split()[-2]))
    assert deadlines_s[0] < deadlines_s[1]


@pytest.mark.parametrize("duration_s", [5, 30])
def test_only_the_log_excuses_trainings_without_a_step(import_module, duration_s):
    run, check_waits = create_starved_run(), import_module("inclusion").check_inclusion_waits
    add_fault(run, "crash", ["sensor-0"], 0, END_S)
    for version in range(99):
        add_training(run, version, 200 * version + 201 - duration_s, 200 * version + 201)
    assert list(check_waits(run))
    set_usable_periods(run, [])
    assert not list(check_waits(run))


def test_brief_crashes_of_every_relay_leave_an_interval_eligible(import_module):
    run = create_run([(0, END_S)])
    for time_s in range(405, 2400, 15):
        add_fault(run, "crash", ["relay-0"], time_s, time_s + 1)
    assert import_module("timeliness").Coverage(run).is_eligible(400)
