"""The checks of a job with carriers report planted defects."""

import contextlib

import pytest
from tests.protocol.harness import WINDOW_S, create_ground_scenario, create_trial
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial
from tests.verify.test_refused_relays import CORRUPTION, OUTAGE

from orbitsplit.contacts.stations import AntennaSchedule
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.units import SECOND_US
from orbitsplit.verify import verify_run

DURATION_S = 30 * WINDOW_S
STALL_US = (10 * WINDOW_S * SECOND_US, 22 * WINDOW_S * SECOND_US)
LONG_STALL_END_US = 34 * WINDOW_S * SECOND_US


def run_trial(directory, overrides=(), crosslinks="none"):
    scenario = create_ground_scenario(directory, crosslinks, overrides)
    try:
        create_trial(scenario, DURATION_S).run(directory / "run", compares_checkers=True)
    except ViolationError as error:
        assert not [text for text in error.args if text.startswith("disagreement")]
        raise
    return verify_run(directory / "run")


def postpone_method(monkeypatch, owner, name, is_affected=lambda _: True, end_us=STALL_US[1]):
    """Calls from the start of `STALL_US` on run at `end_us`."""
    method = getattr(owner, name)

    def run_later(instance, *arguments):
        context = instance._context
        if STALL_US[0] <= context.now_us < end_us and is_affected(instance, *arguments):
            context.set_timer(lambda: method(instance, *arguments), end_us)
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


def test_wait_without_a_setback_has_two_attempts(tmp_path, monkeypatch):
    """The stall of 12W is shorter than four attempts."""
    postpone_method(monkeypatch, CarriedRelay, "_adopt_version", lambda item: item._relay == 1)
    with pytest.raises(ViolationError, match="F2: relay-1 had contact, but was in no version"):
        run_trial(tmp_path, crosslinks="ring")


def test_relay_that_is_refused_on_the_latest_version_has_no_cycle(tmp_path):
    """Only that relay has usable sensors for 6W."""
    faults = [OUTAGE, CORRUPTION]
    verdict = run_trial(tmp_path, {"faults": faults, "strategy.max_update_norm": 20}, "ring")
    assert verdict.get_check("P4").measures["max_gap_s"] > 4 * WINDOW_S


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


def create_fault(kind, target, at_s=0, **settings):
    return {"faults": [{"kind": kind, "targets": [target], "at_s": at_s} | settings]}


CONDITIONS = {
    "failure_setting": {"links.contact_failure_fraction": 1e-9},
    "failed_contacts": {"links.contact_failure_fraction": 0.05},
    "early_ends": {"links.contact_early_end_fraction": 0.1},
    "lossy_links": {"links.loss_fraction": 0.05},
    "late_messages": {
        "links.impairments": [{"tier": "relay", "late_fraction": 1e-9, "late_delay_s": 3000}]
    },
    "slowed_station": create_fault("link_outage", "station-1", rate_factor=0.5),
    "slowed_satellites": create_fault("link_outage", "satellite-2", rate_factor=0.01),
    "slowed_relay": create_fault("link_outage", "relay-1", rate_factor=0.5),
    "lost_satellite": create_fault("crash", "satellite-2"),
    "lost_station": create_fault("crash", "station-1"),
    "replica_restarts": create_fault("pause", "replica", 5, duration_s=1, every_s=WINDOW_S),
    "small_buffers": {"constellation.buffer_bytes": 2500},
}


@pytest.mark.parametrize("crosslinks", ["none", "ring"])
@pytest.mark.parametrize("condition", CONDITIONS)
def test_no_condition_excuses_a_stall(tmp_path, monkeypatch, crosslinks, condition):
    for name in ("control", "stall"):
        (tmp_path / name).mkdir()
    control = run_trial(tmp_path / "control", CONDITIONS[condition], crosslinks)
    assert control.get_check("P4").result == "kept"
    postpone_method(monkeypatch, Forwarder, "_forward_bundles", end_us=LONG_STALL_END_US)
    with pytest.raises(ViolationError, match=r"rule 5: .* had no outcome"):
        run_trial(tmp_path / "stall", CONDITIONS[condition], crosslinks)


@pytest.mark.parametrize(("victim", "is_excused"), [("satellite-5", True), ("satellite-2", False)])
def test_only_a_crash_on_the_route_starts_the_bound_again(
    tmp_path, monkeypatch, victim, is_excused
):
    """Satellite 5 withholds the payloads of window 11 from one station pass."""
    end_us = 15 * WINDOW_S * SECOND_US
    postpone_method(monkeypatch, Forwarder, "_forward_bundles", end_us=end_us)
    settings = create_fault("crash", victim, 11.9 * WINDOW_S, duration_s=1, disk="empty")
    with contextlib.nullcontext() if is_excused else pytest.raises(ViolationError, match="rule 5"):
        run_trial(tmp_path, settings)


@pytest.mark.parametrize("is_aggregator_victim", [False, True])
def test_minority_of_the_servers_is_no_core(tmp_path, is_aggregator_victim):
    """A partition separates the aggregator's quorum from both stations."""
    sides = ["server-3", "server-4", "station-0", "station-1"], ["server-0", "server-1", "server-2"]
    fault = {"kind": "partition", "at_s": 10 * WINDOW_S, "duration_s": 10 * WINDOW_S}
    settings = {"faults": [fault | {"targets": sides[is_aggregator_victim]}]}
    assert run_trial(tmp_path, settings, "ring").get_check("P4").result == "kept"


def test_stall_is_reported_if_an_upload_spans_passes(tmp_path, monkeypatch):
    postpone_method(monkeypatch, Forwarder, "_forward_bundles", end_us=LONG_STALL_END_US)
    with pytest.raises(ViolationError, match=r"rule 5: .* had no outcome"):
        run_trial(tmp_path, {"links.satellite_uplink_kbit_s": 0.2})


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


def create_stale_settings(directory):
    """Every result of relay 0 is stale."""
    sensors = directory / "sensors.csv"
    sensors.write_text("sensor,sensor_step_s\n0,100\n1,100\n2,100\n")
    return {
        "sensors.path": str(sensors),
        "round.max_staleness_versions": 0,
        "round.step_timeout_s": 200,
    }


@pytest.mark.parametrize("has_plugin", [False, True])
def test_relay_that_is_always_stale_is_reported(tmp_path, has_plugin):
    settings = create_stale_settings(tmp_path)
    if has_plugin:
        (tmp_path / "rule.py").write_text(
            "class Immediate:\n    def get_close_time(self, open_round):\n        return 0\n"
        )
        settings["round.commit_factory"] = f"{tmp_path}/rule.py:Immediate"
    with pytest.raises(ViolationError, match="F2: relay-0 had contact, but was in no version"):
        run_trial(tmp_path, settings, "ring")


def test_relay_in_no_version_leaves_f2_partial_if_its_bound_outlasts_the_job(tmp_path):
    scenario = create_ground_scenario(tmp_path, "ring", create_stale_settings(tmp_path))
    create_trial(scenario, 8 * WINDOW_S).run(tmp_path / "run")
    check = verify_run(tmp_path / "run").get_check("F2")
    assert check.result == "partial"
    assert "relay-0" in check.omissions[0]


def test_crash_of_a_satellite_without_the_payload_excuses_no_late_stale_refusal(
    tmp_path, monkeypatch
):
    """The result of 213 s is due at 535 s. Satellite 2 has set over the relays at 360 s."""
    receive_status = CarriedRelay._receive_status

    def drop_status(relay, *arguments):
        if relay._relay or not 100 * SECOND_US < relay._context.now_us < 590 * SECOND_US:
            receive_status(relay, *arguments)

    monkeypatch.setattr(CarriedRelay, "_receive_status", drop_status)
    settings = create_stale_settings(tmp_path) | create_fault(
        "crash", "satellite-2", 450, duration_s=1
    )
    with pytest.raises(ViolationError, match=r"rule 5: relay-0\.v0 was ready at 213 s"):
        run_trial(tmp_path, settings, "ring")


@pytest.mark.parametrize("seed", [3297004006, 3147002006])
def test_crosslink_that_fails_at_a_full_hour_is_no_route(seed):
    Trial(seed).run(compares_checkers=True)
