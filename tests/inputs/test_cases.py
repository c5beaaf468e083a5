"""Users' files that were once misread or refused, with their correct values."""

from pathlib import Path

import numpy as np
import pytest

from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.errors import InputError
from orbitsplit.fleet.relays import build_relays
from orbitsplit.scenario import load_scenario
from orbitsplit.units import SECOND_US

CASES = Path(__file__).parent / "cases"


def list_contacts(name):
    scenario = load_scenario(CASES / name)
    plan = build_contact_plan(scenario, build_relays(scenario))
    return np.concatenate(list(plan.iterate_contacts(86400 * SECOND_US))), plan.satellite_count


def test_region_in_another_case_keeps_its_settings():
    relays = build_relays(load_scenario(CASES / "region_case.toml"))
    assert relays.sensor_count.tolist() == [2, 2, 8]
    assert relays.uplink_kbit_s.tolist() == [1, 1, 256]
    assert [region.motion for region in relays.regions] == ["drone", "fixed"]


def test_scenario_key_as_a_column_is_an_error():
    overrides = {"fleet.relays_path": str(CASES / "ignored_column.csv")}
    with pytest.raises(InputError, match="'sensors_per_relay'; did you mean sensor_count"):
        build_relays(load_scenario(CASES / "tiny.toml", overrides))


def test_ion_briefing_has_30_contacts():
    contacts, _ = list_contacts("briefing.toml")
    assert len(contacts) == 30
    assert {row[2:] for row in contacts.tolist()} == {(0, 3600 * SECOND_US, 1000, SECOND_US)}


def test_day_of_year_epochs_give_28_uplink_contacts():
    contacts, satellite_count = list_contacts("day_of_year.toml")
    assert np.count_nonzero(contacts["source"] >= satellite_count) == 28
