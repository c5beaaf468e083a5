"""A sensor or a relay cannot excuse a wait by reporting a depletion that did not happen."""

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial
from tests.seeded.agreement import list_checker_violations
from tests.seeded.promises import ViolationError, select_rows

from orbitsplit.protocol.training.batteries import Batteries
from orbitsplit.protocol.training.trainer import Trainer
from orbitsplit.records import events


def create_battery_trial(directory, overrides=()):
    overrides = {"energy.deplete_batteries": True} | dict(overrides)
    return create_trial(create_ring_scenario(directory, 6, 2, overrides=overrides), 900)


def test_relay_that_misreads_battery_levels_violates_p4_and_f2(tmp_path, monkeypatch):
    record_levels = Trainer.record_battery_levels

    def record_zero_levels(trainer, now_us, levels):
        record_levels(trainer, now_us, levels if trainer._relay else dict.fromkeys(levels, 0.0))

    monkeypatch.setattr(Trainer, "record_battery_levels", record_zero_levels)
    with pytest.raises(ViolationError, match=r"sensor-0 .* records no depletion") as error:
        create_battery_trial(tmp_path).run(tmp_path / "run")
    assert {message[:2] for message in error.value.args} == {"P4", "F2"}
    assert "sensor-0" in "".join(list_checker_violations(tmp_path / "run"))


@pytest.mark.parametrize("loss_fraction", [0, 0.3])
def test_sensor_that_stops_with_a_full_battery_is_a_violation(tmp_path, monkeypatch, loss_fraction):
    list_short_sensors = Batteries.list_short_sensors

    def deplete_sensor_0(batteries, *arguments):
        batteries._deficits_nj[0] = batteries._environment.power.capacities_nj[0]
        return list_short_sensors(batteries, *arguments)

    monkeypatch.setattr(Batteries, "list_short_sensors", deplete_sensor_0)
    impairments = [{"tier": "sensor", "loss_fraction": loss_fraction}]
    with pytest.raises(ViolationError, match=r"sensor-0 .* had spent only 0 J of 36000 J"):
        create_battery_trial(tmp_path, {"links.impairments": impairments}).run()


@pytest.mark.parametrize("loss_fraction", [0, 0.3])
def test_real_depletions_are_no_violation(tmp_path, loss_fraction):
    """The two sensors of relay 0 are in every round, and those of relay 1 in few."""
    region = {"latitude_deg": 0, "longitude_deg": 0, "relay_count": 1}
    overrides = {
        "fleet.regions": [
            region | {"name": "small", "sensors_per_relay": 2},
            region | {"name": "large", "sensors_per_relay": 40},
        ],
        "energy.battery_wh": 2e-5,
        "energy.transmit_nj_per_bit": 1000,
        "links.impairments": [{"tier": "sensor", "loss_fraction": loss_fraction}],
    }
    trial = create_battery_trial(tmp_path, overrides)
    trial.run(tmp_path / "run")
    rows = select_rows(trial.events, events.SensorsDepleted)
    assert {0, 1} <= {sensor for row in rows for sensor in row.sensors}
    assert not list_checker_violations(tmp_path / "run")
