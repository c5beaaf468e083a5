"""Bugs that are planted in the clips' arrivals and in the batteries' flows."""

import datetime

import pytest
from tests.protocol.harness import create_ring_scenario, create_trial
from tests.seeded.promises import ViolationError

from orbitsplit.data.partition import Partition
from orbitsplit.fleet.power import PowerSupply
from orbitsplit.protocol.training import batteries, selection
from orbitsplit.units import SECOND_US

SEASONS = {
    "data.seasons": [{"end_utc": datetime.datetime(2027, 1, 1, 0, 20, tzinfo=datetime.UTC)}],
    "data.clips_per_sensor": 20,
    "data.max_held_clips": 2,
}
SOLAR = {
    "constellation.start_utc": datetime.datetime(2027, 1, 1, 9, tzinfo=datetime.UTC),
    "energy": {"deplete_batteries": True, "battery_wh": 2e-5, "idle_mw": 0.01, "solar_mw": 0.15},
}


def run_trial(directory, overrides, duration_s=1500):
    create_trial(create_ring_scenario(directory, 6, 2, overrides=overrides), duration_s).run()


@pytest.mark.parametrize("overrides", [SEASONS, SOLAR])
def test_job_without_a_bug_has_no_violation(tmp_path, overrides):
    run_trial(tmp_path, overrides)


@pytest.mark.parametrize(
    ("shift_s", "message"), [(300, "the last had not arrived"), (-300, "keeps only the latest 2")]
)
def test_training_on_the_clips_of_another_time_is_a_violation(
    tmp_path, monkeypatch, shift_s, message
):
    get_held_range = Partition.get_held_range

    def get_shifted_range(partition, sensor, time_us):
        shifted = get_held_range(partition, sensor, time_us + shift_s * SECOND_US)
        return shifted or get_held_range(partition, sensor, time_us)

    monkeypatch.setattr(Partition, "get_held_range", get_shifted_range)
    with pytest.raises(ViolationError, match=f"F3.*{message}"):
        run_trial(tmp_path, SEASONS)


def test_relay_that_ignores_later_clips_is_a_violation(tmp_path, monkeypatch):
    list_sensors = selection.list_charged_sensors

    def list_initial_sensors(environment, relay, now_us, levels):
        return list_sensors(environment, relay, now_us if relay else 0, levels)

    monkeypatch.setattr(selection, "list_charged_sensors", list_initial_sensors)
    with pytest.raises(ViolationError, match=r"F2.*relay-0"):
        run_trial(tmp_path, SEASONS, 6000)


def test_round_that_its_sensor_cannot_pay_for_is_a_violation(tmp_path, monkeypatch):
    monkeypatch.setattr(batteries, "is_short", lambda *_: False)
    with pytest.raises(ViolationError, match=r"F3: sensor-. joined a round of .* with a charge of"):
        run_trial(tmp_path, {"energy": {"deplete_batteries": True, "battery_wh": 2e-5}})


def test_sunlight_that_charges_no_battery_is_a_violation(tmp_path, monkeypatch):
    monkeypatch.setattr(
        PowerSupply, "settle_deficit_nj", lambda _, sensor, deficit_nj, *periods: deficit_nj
    )
    monkeypatch.setattr(
        PowerSupply, "settle_deficits_nj", lambda _, deficits_nj, period: deficits_nj
    )
    monkeypatch.setattr(PowerSupply, "find_recharge_period", lambda *_: None)
    with pytest.raises(ViolationError, match=r"counts as discharged .* but kept"):
        run_trial(tmp_path, SOLAR)


def test_small_sensor_is_not_allowed_the_round_of_the_largest(tmp_path, monkeypatch):
    """With local epochs, sensor 0 stops with the charge of many of its own rounds."""
    list_short_sensors = batteries.Batteries.list_short_sensors

    def deplete_sensor_0(group, *arguments):
        if group._deficits_nj.get(0, 0) > 0.6 * (
            capacity_nj := group._environment.power.capacities_nj[0]
        ):
            group._deficits_nj[0] = capacity_nj
        return list_short_sensors(group, *arguments)

    monkeypatch.setattr(batteries.Batteries, "list_short_sensors", deplete_sensor_0)
    (path := tmp_path / "partition.csv").write_text("sensor,clip_index\n0,0\n" + "3,1\n" * 20)
    overrides = {"data.partition_path": str(path), "training.local_epochs": 1}
    overrides["energy"] = {"deplete_batteries": True, "battery_wh": 6e-5}
    with pytest.raises(ViolationError, match=r"sensor-0 .* had spent only"):
        run_trial(tmp_path, overrides, 3000)
