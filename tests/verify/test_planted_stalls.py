"""A planted stall and a starved relay are reported, whatever else could have hindered the job."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.seeded.promises import ViolationError

from orbitsplit.protocol.training import trainer
from orbitsplit.simulation.cell import Cell
from orbitsplit.units import SECOND_US

DURATION_S = 10 * WINDOW_S
FILES = {
    "sensors.csv": "sensor,sensor_step_s\n0,10\n3,10\n",
    "moves.csv": "time_s,sensor,relay\n"
    + "".join(f"{50 * index},0,{index % 2}\n" for index in range(1, 40)),
    "selector.py": "class Selector:\n    def get_priority(self, item):\n        return item.sensor\n",
}


def repeat_fault(kind, targets, **settings):
    duration = {} if kind == "move" else {"duration_s": 1}
    return {
        "faults": [
            {"kind": kind, "targets": targets, "at_s": 5, "every_s": 110} | duration | settings
        ]
    }


def strike_once(kind, targets, **settings):
    return {"faults": [{"kind": kind, "targets": targets, "at_s": 30, "duration_s": 40} | settings]}


def impair_sensors(**settings):
    return {"links.impairments": [{"tier": "sensor"} | settings]}


CONDITIONS = {
    "none": {},
    "negligible_loss": {"links.loss_fraction": 1e-9},
    "heavy_loss": impair_sensors(loss_fraction=0.5),
    "latency": impair_sensors(latency_s=1),
    "late_messages": impair_sensors(late_fraction=0.05, late_delay_s=3),
    "step_timeout": {"round.step_timeout_s": 60},
    "exact_step_timeout": {"round.step_timeout_s": 5} | impair_sensors(loss_fraction=1e-4),
    "brief_sleeps": {"sensors.awake_fraction": 0.999},
    "long_sleeps": {"sensors.awake_fraction": 0.5, "sensors.duty_period_s": 100},
    "wakes_of_one_step": {"sensors.awake_fraction": 0.1, "sensors.duty_period_s": 60},
    "frequent_wakes": {"sensors.awake_fraction": 0.9, "sensors.duty_period_s": 10},
    "batteries": {"energy.deplete_batteries": True},
    "trait_file": {"sensors.path": "sensors.csv"},
    "selector": {"training.selector_factory": "selector.py:Selector"},
    "random_moves": {"mobility.mobile_fraction": 0.5},
    "unannounced_moves": {"mobility.mobile_fraction": 0.3, "mobility.unannounced_fraction": 1.0},
    "move_trace": {"mobility.trace_path": "moves.csv"},
    "forced_moves": repeat_fault("move", ["sensor-0"]),
    "sensor_restarts": repeat_fault("crash", ["sensors"]) | {"mobility.mobile_fraction": 0.3},
    "sensor_pauses": repeat_fault("pause", ["sensors"]),
    "sensor_outages": repeat_fault("link_outage", ["sensors"]),
    "slowed_sensors": repeat_fault("link_outage", ["sensors"], rate_factor=0.5, every_s=7),
    "lost_sensor": {"faults": [{"targets": ["sensor-0"], "at_s": 0}]},
    "relay_restarts": repeat_fault("crash", ["relay-0"], every_s=250),
    "relay_pauses": repeat_fault("pause", ["relay-0"], every_s=250),
    "relay_outages": repeat_fault("link_outage", ["relay-0"]),
    "outage_of_all_relays": strike_once("link_outage", ["relays"], duration_s=1.1 * WINDOW_S),
    "lost_aggregator": strike_once("crash", ["aggregator"]),
    "third_loss": strike_once("crash", ["satellite-1", "satellite-5", "satellite-6"]),
    "no_quorum": strike_once("pause", [f"satellite-{index}" for index in range(5)]),
    "outage_of_replicas": strike_once("link_outage", ["successor", "replica"], at_s=0.5),
    "slow_satellites": strike_once("link_outage", ["satellites"], rate_factor=0.5),
    "corrupt_relays": strike_once("corrupt_update", ["relays"], at_s=0, scale=1e30),
    "lossy_relays": {"links.impairments": [{"tier": "relay", "loss_fraction": 0.2}]},
    "early_contact_ends": {"links.contact_early_end_fraction": 0.05},
    "first_come": {"admission.policy": "first_come"},
}


def plant_missing_invitations(monkeypatch, is_affected):
    select_sensors = trainer.select_sensors

    def select_no_sensor(environment, relay, now_us, *arguments):
        return (
            []
            if is_affected(relay, now_us)
            else select_sensors(environment, relay, now_us, *arguments)
        )

    monkeypatch.setattr(trainer, "select_sensors", select_no_sensor)


def plant_early_ends(monkeypatch, is_affected):
    start_round = Cell.start_round

    def start_brief_round(cell, now_us, *arguments):
        start_round(cell, now_us, *arguments)
        if is_affected(cell.relay, now_us):
            cell.end_round(now_us + 3 * SECOND_US)

    monkeypatch.setattr(Cell, "_schedule_round", lambda *_: False)
    monkeypatch.setattr(Cell, "start_round", start_brief_round)


@pytest.fixture(params=CONDITIONS)
def list_violations(request, tmp_path, monkeypatch):
    """Run the job. A finding that only one of the two checkers has is a further violation."""
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    monkeypatch.chdir(tmp_path)
    scenario = create_ring_scenario(tmp_path, 7, 2, overrides=CONDITIONS[request.param])

    def run_trial():
        try:
            create_trial(scenario, DURATION_S).run(compares_checkers=True)
        except ViolationError as error:
            return error.args
        return ()

    return run_trial


def test_job_without_a_planted_bug_has_no_violation(list_violations):
    assert not list_violations()


@pytest.mark.parametrize("plant_bug", [plant_missing_invitations, plant_early_ends])
def test_stall_violates_p4(list_violations, monkeypatch, plant_bug):
    plant_bug(monkeypatch, lambda _, now_us: WINDOW_S < now_us / SECOND_US < 7 * WINDOW_S)
    violations = list_violations()
    assert any(text.startswith("P4") and "no version was committed" in text for text in violations)
    assert all(text.startswith("P4") for text in violations)


@pytest.mark.parametrize("plant_bug", [plant_missing_invitations, plant_early_ends])
def test_starved_relay_violates_f2(list_violations, monkeypatch, plant_bug):
    plant_bug(monkeypatch, lambda relay, _: relay == 0)
    (violation,) = list_violations()
    assert violation.startswith("F2: relay-0 had contact, but was in no version from 0 s")
