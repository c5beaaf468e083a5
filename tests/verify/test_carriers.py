"""The checks of a job with carriers report planted defects."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_trial
from tests.seeded.promises import ViolationError

from orbitsplit.contacts.stations import AntennaSchedule
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run
from orbitsplit.verify.carriers import resources

DURATION_S = 30 * WINDOW_S
STALL_US = (10 * WINDOW_S * SECOND_US, 22 * WINDOW_S * SECOND_US)


def run_trial(directory, overrides=(), crosslinks="none"):
    scenario = create_ground_scenario(directory, crosslinks, overrides)
    create_trial(scenario, DURATION_S).run(directory / "run")
    return verify_run(directory / "run")


def postpone_method(monkeypatch, owner, name, is_affected=lambda instance: True):
    """Calls during `STALL_US` run at its end."""
    method = getattr(owner, name)

    def run_later(instance, *arguments):
        context = instance._context
        if STALL_US[0] <= context.now_us < STALL_US[1] and is_affected(instance, *arguments):
            context.set_timer(lambda: method(instance, *arguments), STALL_US[1])
        else:
            method(instance, *arguments)

    monkeypatch.setattr(owner, name, run_later)


@pytest.mark.parametrize("crosslinks", ["none", "ring"])
def test_correct_job_meets_rule_5_and_has_its_measures(tmp_path, crosslinks):
    verdict = run_trial(tmp_path, crosslinks=crosslinks)
    progress, budgets = (verdict.get_check(name).measures for name in ("P4", "F2"))
    assert progress["rule_results"]["5"] == "kept"
    assert 0.2 < progress["max_bound_fraction"] <= 1
    assert len(budgets["merges_per_day_by_relay"]) == 3
    assert budgets["peak_antenna_counts_by_station"] == [1, 1]


@pytest.mark.parametrize(
    ("crosslinks", "message"),
    [("none", "rule 5: .* had no outcome"), ("ring", "rule [12]: no version was committed")],
)
def test_carriers_that_withhold_payloads_are_reported(tmp_path, monkeypatch, crosslinks, message):
    postpone_method(monkeypatch, Forwarder, "_forward_bundles")
    with pytest.raises(ViolationError, match=message):
        run_trial(tmp_path, crosslinks=crosslinks)


@pytest.mark.parametrize(
    ("relays", "message"), [([1], "rule 5: relay-1"), ([0, 1, 2], "rule 4: no relay had version")]
)
def test_relays_that_fetch_no_version_are_reported(tmp_path, monkeypatch, relays, message):
    postpone_method(monkeypatch, CarriedRelay, "_adopt_version", lambda item: item._relay in relays)
    with pytest.raises(ViolationError, match=message):
        run_trial(tmp_path, crosslinks="ring")


def test_idle_relay_is_reported(tmp_path, monkeypatch):
    start_training = CarriedRelay._start_training

    def start_late(relay, base):
        if relay._relay == 1 and STALL_US[0] <= relay._context.now_us < STALL_US[1]:
            relay._held, relay._retraining_us = base, STALL_US[1]
        else:
            start_training(relay, base)

    monkeypatch.setattr(CarriedRelay, "_start_training", start_late)
    with pytest.raises(ViolationError, match="rule 5: relay-1 had a version and could train"):
        run_trial(tmp_path)


def test_earlier_fault_does_not_excuse_a_stall(tmp_path, monkeypatch):
    postpone_method(monkeypatch, Forwarder, "_forward_bundles")
    fault = {"targets": ["satellite-2", "station-0"], "at_s": 7 * WINDOW_S, "duration_s": 5}
    with pytest.raises(ViolationError, match="rule 5"):
        run_trial(tmp_path, {"faults": [fault]})


def test_delay_without_a_bound_is_listed_as_not_checked(tmp_path, monkeypatch):
    postpone_method(monkeypatch, Forwarder, "_forward_bundles")
    fault = {"kind": "link_outage", "targets": ["station-1"], "at_s": 0, "rate_factor": 0.5}
    check = run_trial(tmp_path, {"faults": [fault]}).get_check("P4")
    assert check.result == "partial"
    assert "delays beyond their bounds" in check.omissions[0]


def test_exceeded_buffer_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(Buffer, "has_space", lambda *_: True)
    with pytest.raises(ViolationError, match=r"F2: .* above constellation.buffer_bytes = 2500"):
        run_trial(tmp_path, {"constellation.buffer_bytes": 2500})


@pytest.mark.parametrize("is_planted", [False, True])
def test_exceeded_antenna_count_is_reported(tmp_path, monkeypatch, is_planted):
    stations = [{"name": "a", "antenna_count": 1}, {"name": "b"}]
    scenario = create_ground_scenario(tmp_path, overrides={"ground.stations": stations})
    with (tmp_path / "plan.csv").open("a") as file:
        file.write("\nsatellite-3,station-0,130,150,2000")
    if not is_planted:
        create_trial(scenario, 600).run()
        return
    monkeypatch.setattr(AntennaSchedule, "allocate_antennas", lambda _, nodes, *rest: nodes >= 0)
    with pytest.raises(ViolationError, match="station-0 had contact with 2 satellites"):
        create_trial(scenario, 600).run()


def test_relay_that_is_always_stale_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(resources, "DAY_US", 10 * WINDOW_S * SECOND_US)
    sensors = tmp_path / "sensors.csv"
    sensors.write_text("sensor,sensor_step_s\n0,100\n1,100\n2,100\n")
    settings = {
        "sensors.path": str(sensors),
        "round.max_staleness_versions": 0,
        "round.step_timeout_s": 200,
    }
    with pytest.raises(ViolationError, match=r"relay-0 had all \d+ contributions .* as stale"):
        run_trial(tmp_path, settings, "ring")
