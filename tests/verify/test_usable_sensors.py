"""F2 is judged by what a relay could have done, not by its choice of sensors."""

import contextlib

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial
from tests.seeded.agreement import list_checker_violations
from tests.seeded.promises import ViolationError

from orbitsplit.protocol.training import trainer
from orbitsplit.records.run import Run
from orbitsplit.verify import verify_run
from orbitsplit.verify.run_records import RunRecords

# A step takes 5 s. It completes across a sleep of 0.5 s, because the computation continues.
BRIEF_SLEEPS = {"sensors.awake_fraction": 0.9, "sensors.duty_period_s": 5}
# A sleep of 2 s exceeds the timeout's slack, unless the computation covers it.
LONGER_SLEEPS = {"sensors.awake_fraction": 0.65, "sensors.duty_period_s": 5.7}


def run_trial(directory, overrides, duration_s=1500):
    directory.mkdir(exist_ok=True)
    scenario = create_ring_scenario(directory, satellite_count=6, overrides=overrides)
    with contextlib.suppress(ViolationError):
        create_trial(scenario, duration_s).run(directory / "run")
    return directory / "run"


def set_relay_0_selection(monkeypatch, sensors):
    select_sensors = trainer.select_sensors

    def select_fixed_sensors(environment, relay, *arguments):
        return select_sensors(environment, relay, *arguments) if relay else sensors

    monkeypatch.setattr(trainer, "select_sensors", select_fixed_sensors)


def get_f2_result(run_directory):
    return verify_run(run_directory).get_check("F2").result


@pytest.mark.parametrize("settings", [BRIEF_SLEEPS, LONGER_SLEEPS])
def test_relay_contributes_although_no_step_fits_in_a_wake(tmp_path, settings):
    _, *manifests = RunRecords(Run(run_trial(tmp_path, settings))).manifests.values()
    assert sum(0 in item.relays for item in manifests) > 10


def test_idle_relay_violates_f2_although_no_step_fits_in_a_wake(tmp_path, monkeypatch):
    set_relay_0_selection(monkeypatch, [])
    assert get_f2_result(run_trial(tmp_path, BRIEF_SLEEPS)) == "violated"


def test_idle_relay_violates_f2_if_a_step_completes_only_from_some_phases(tmp_path, monkeypatch):
    set_relay_0_selection(monkeypatch, [])
    assert get_f2_result(run_trial(tmp_path, LONGER_SLEEPS)) == "violated"


def test_relay_that_invites_only_its_slowest_sensor_violates_f2(tmp_path, monkeypatch):
    (tmp_path / "sensors.csv").write_text("sensor,sensor_step_s\n0,1500\n")
    set_relay_0_selection(monkeypatch, [0])
    run_directory = run_trial(tmp_path, {"sensors.path": str(tmp_path / "sensors.csv")}, 3600)
    assert get_f2_result(run_directory) == "violated"
    assert any("relay-0 waited" in text for text in list_checker_violations(run_directory))


def test_idle_relay_violates_f2_if_its_sensors_stay_for_only_one_step(tmp_path, monkeypatch):
    """Each sensor restarts after 9 s, which is too brief for a second exchange."""
    restarts = {"targets": ["sensors"], "at_s": 9, "every_s": 10, "duration_s": 1}
    settings = {"faults": [restarts], "training.steps_per_round": 4}
    assert get_f2_result(run_trial(tmp_path / "control", settings)) == "kept"
    set_relay_0_selection(monkeypatch, [])
    assert get_f2_result(run_trial(tmp_path / "idle", settings)) == "violated"


def test_no_sensor_is_usable_if_each_step_would_end_in_a_sleep(tmp_path):
    settings = {"sensors.awake_fraction": 1 / 3, "sensors.duty_period_s": 3}
    run = Run(run_trial(tmp_path, settings))
    assert len(RunRecords(run).manifests) == 1
    assert not any(row.relays for row in run.read_availability())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a relay does not choose that slot")
def test_relay_uses_the_few_slots_from_which_a_step_spans_a_sleep(tmp_path):
    settings = {"sensors.awake_fraction": 4 / 8.4, "sensors.duty_period_s": 8.4}
    assert get_f2_result(run_trial(tmp_path, settings)) == "kept"
