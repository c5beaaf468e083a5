"""The seed sets the orbital phase, unless the user or an earlier release has fixed it."""

import pytest

from orbitsplit import load_scenario
from orbitsplit.contacts.plan import build_contact_plan
from orbitsplit.experiment.job.migration.settings import apply_kept_defaults
from orbitsplit.fleet.relays import build_relays
from orbitsplit.records.earlier_settings import list_earlier_defaults
from orbitsplit.units import SECOND_US

REGION = {"name": "a", "latitude_deg": 40, "longitude_deg": 10, "radius_km": 0, "relay_count": 1}
PHASE_KEY = "constellation.first_node_longitude_deg"


def list_passes(overrides):
    scenario = load_scenario(None, {"fleet.regions": [REGION], **overrides})
    plan = build_contact_plan(scenario, build_relays(scenario))
    return plan.list_ground_contacts(0, 1800 * SECOND_US).tolist()


def test_seeds_have_different_passes():
    assert list_passes({"seed": 1}) == list_passes({PHASE_KEY: 0})
    assert list_passes({"seed": 2}) != list_passes({"seed": 1})


@pytest.mark.parametrize("settings", [{PHASE_KEY: 0}, {PHASE_KEY: 20}, {"world_seed": 5}])
def test_a_fixed_phase_does_not_follow_the_seed(settings):
    assert list_passes({"seed": 2, **settings}) == list_passes({"seed": 3, **settings})


def test_a_job_of_an_earlier_release_keeps_its_phase():
    continued = apply_kept_defaults(load_scenario(None, {"seed": 2}), list_earlier_defaults(2), ())
    assert continued.get_constellation().first_node_longitude_deg == 0
