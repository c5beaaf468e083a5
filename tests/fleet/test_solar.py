"""The sunlight against pvlib 0.16.2: `spa_python` and `clearsky.haurwitz`, every 10 s of a UTC day."""

import datetime

import numpy as np
import pytest

from orbitsplit import load_scenario
from orbitsplit.fleet.power import BLOCK_PERIOD_COUNT, WATT_HOUR_NJ, PowerSupply
from orbitsplit.fleet.solar import GroundSunlight, compute_zenith_cosine

# latitude_deg, longitude_deg, date, the zenith angle at 09:00 in degrees, and the day's Wh/m²
REFERENCE = [
    (46.5, 10.2, "2027-06-21", 36.452, 8749.9),
    (46.5, 10.2, "2027-12-21", 76.501, 1613.2),
    (-36.5, 148.3, "2027-01-01", 85.822, 8722.3),
    (0, -72.3, "2031-03-20", 119.189, 7673.8),
    (78.2, 15.6, "2027-06-21", 56.491, 8830.8),
    (78.2, 15.6, "2027-12-21", 103.005, 0.0),
    (35.6, -83.5, "2027-11-03", 126.483, 4101.1),
]


def create_supply(latitude_deg, longitude_deg, date, battery_wh, **energy):
    overrides = {"energy": {"deplete_batteries": True, **energy}}
    scenario = load_scenario(None, overrides | {"constellation.start_utc": f"{date}T00:00:00Z"})
    site, homes = np.array([[latitude_deg], [longitude_deg]], float), np.zeros(len(battery_wh), int)
    sunlight = GroundSunlight(*site, scenario.constellation.get_start_utc().timestamp())
    return PowerSupply(scenario, sunlight, homes, np.array(battery_wh, float), homes)


@pytest.mark.parametrize(
    ("latitude_deg", "longitude_deg", "date", "zenith_deg", "wh_m2"), REFERENCE
)
def test_sunlight_matches_pvlib(latitude_deg, longitude_deg, date, zenith_deg, wh_m2):
    time_s = datetime.datetime.fromisoformat(f"{date}T09:00:00Z").timestamp()
    cosine = compute_zenith_cosine(latitude_deg, longitude_deg, np.array([time_s]))
    assert np.degrees(np.arccos(cosine[0])) == pytest.approx(zenith_deg, abs=0.01)
    supply = create_supply(latitude_deg, longitude_deg, date, [100], solar_mw=1000)
    deficit_nj = supply.settle_deficit_nj(0, 50 * WATT_HOUR_NJ, 0, BLOCK_PERIOD_COUNT)
    assert 1000 * (50 - deficit_nj / WATT_HOUR_NJ) == pytest.approx(wh_m2, rel=1e-3)


def test_one_battery_and_all_batteries_settle_alike_within_their_limits():
    supply = create_supply(46.5, 10.2, "2027-03-01", [0.01, 0.2, 5, 0.01], solar_mw=60, idle_mw=8)
    initial_nj = deficits_nj = np.array([0, 0.1, 1, 0.015]) * WATT_HOUR_NJ  # The last is in debt.
    fractions = []
    for period in range(3 * BLOCK_PERIOD_COUNT):
        deficits_nj = supply.settle_deficits_nj(deficits_nj, period)
        fractions.append(deficits_nj / supply.capacities_nj)
    assert deficits_nj.tolist() == [
        supply.settle_deficit_nj(sensor, deficit_nj, 0, len(fractions))
        for sensor, deficit_nj in enumerate(initial_nj)
    ]
    assert np.min(fractions, axis=0)[[0, 3]].tolist() == [0, 0]
    assert np.max(fractions, axis=0)[[0, 3]].tolist() == pytest.approx([1, 1.5])


@pytest.mark.parametrize(("date", "day_range"), [("2027-06-01", (0, 1)), ("2027-12-21", (80, 130))])
def test_forecast_finds_the_first_period_with_enough_charge(date, day_range):
    supply = create_supply(78.2, 15.6, date, [1], solar_mw=100, idle_mw=10)
    arguments = np.array([0]), np.array([0.01 * WATT_HOUR_NJ]), np.array([0.05 * WATT_HOUR_NJ])
    end = supply.find_recharge_period(*arguments, range(7, 366 * BLOCK_PERIOD_COUNT))
    deficit_nj, period = 0.99 * WATT_HOUR_NJ, 7
    while deficit_nj > 0.95 * WATT_HOUR_NJ:
        deficit_nj, period = supply.settle_deficit_nj(0, deficit_nj, period, period + 1), period + 1
    assert end == period
    assert day_range[0] <= end / BLOCK_PERIOD_COUNT <= day_range[1]
