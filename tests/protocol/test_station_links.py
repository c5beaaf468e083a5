"""Stations whose links are one-way or brief."""

import pytest
from tests.protocol.harness import (
    create_ground_scenario,
    create_ring_scenario,
    create_trial,
    run_job,
)
from tests.seeded import contact_plans
from tests.seeded.promises import select_rows

from orbitsplit.records import events
from orbitsplit.scenario import apply_overrides
from orbitsplit.simulation.world import build_world
from orbitsplit.units import SECOND_US

PERIOD_S, END_S = 1200, 60_000
SETTINGS = {
    "round.aggregator_site": "ground",
    "round.max_staleness_versions": "auto",
    "model.conv_channels": [16, 32],
}


def create_scenario(directory, contacts, period_s=PERIOD_S, end_s=END_S):
    """Each of `contacts` is a source, a destination, its times within a period, and its kbit/s."""
    scenario = create_ring_scenario(directory, overrides=SETTINGS)
    rows = [
        f"{source},{destination},{offset_s + start_s},{offset_s + stop_s},{kbit_s}"
        for offset_s in range(0, end_s, period_s)
        for source, destination, start_s, stop_s, kbit_s in contacts
    ]
    contact_plans.write_contact_plan(directory / "plan.csv", rows)
    return scenario


def list_relay_contacts(start_s, end_s):
    links = [(f"relay-{relay}", "satellite-0") for relay in range(3)]
    return [(*pair, start_s, end_s, 64) for link in links for pair in (link, link[::-1])]


@pytest.mark.parametrize("pass_count", [0.1, 2.5])
def test_station_that_only_transmits_delivers_the_versions(tmp_path, pass_count):
    """A version's transfer takes `pass_count` of that station's passes."""
    byte_count = build_world(
        create_ground_scenario(tmp_path, overrides=SETTINGS)
    ).learner.version_byte_count
    contacts = [
        ("station-1", "satellite-0", 100, 200, byte_count * 8 / 1000 / 100 / pass_count),
        *list_relay_contacts(400, 520),
        ("satellite-0", "station-0", 700, 800, 2000),
    ]
    trial = create_trial(create_scenario(tmp_path, contacts), 2 * PERIOD_S)
    if pass_count < 1:
        trial.run(compares_checkers=True)
    else:
        trial.simulate()
    assert len(trial.versions) > 2


def test_version_crosses_an_uplink_that_opens_before_its_downlink(tmp_path):
    contacts = [
        ("station-0", "satellite-0", 100, 190, 2000),
        ("satellite-0", "station-0", 160, 190, 2000),
        *list_relay_contacts(400, 1000),
    ]
    trial = run_job(create_scenario(tmp_path, contacts), 6 * PERIOD_S)
    assert trial.versions[1].time_us < 2 * PERIOD_S * SECOND_US


def test_station_pass_may_be_far_shorter_than_the_pass_window(tmp_path):
    """W is 19,920 s, and no multiple of W/48 falls in a station's pass."""
    links = [("station-0", "satellite-0"), ("satellite-0", "station-0")]
    contacts = [
        (*link, start_s, start_s + 200, 2000)
        for start_s in range(100, 20_000, 2490)
        for link in links
    ]
    scenario = create_scenario(tmp_path, contacts + list_relay_contacts(0, 19_920), 22_410)
    trial = run_job(scenario, 5000)
    assert trial.versions[1].time_us < 3000 * SECOND_US


def test_carrier_leaves_its_station_with_a_status_for_a_relay_that_has_just_restarted(tmp_path):
    """The restart precedes the pass's end by 80 s, and periodic statuses are almost 300 s apart."""
    links = [("station-0", "satellite-0"), ("satellite-0", "station-0")]
    for end_s in (400, 500):  # One of these is over 80 s after a periodic status.
        contacts = [*((*link, 0, end_s, 2000) for link in links), *list_relay_contacts(580, 1180)]
        restart = {
            "targets": ["relays"],
            "at_s": PERIOD_S + end_s - 85,
            "duration_s": 5,
            "disk": "empty",
        }
        scenario = apply_overrides(create_scenario(tmp_path, contacts), {"faults": [restart]})
        trial = create_trial(scenario, 3 * PERIOD_S)
        trial.simulate()
        rows = select_rows(trial.read_history(), events.TrainingStarted)
        assert any(1 < row.time_us / SECOND_US / PERIOD_S < 2 for row in rows)
