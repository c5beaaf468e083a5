"""A contact that never opens gives a relay no time in the drain."""

from tests.seeded.scenarios import COMMON_SETTINGS
from tests.simulation.test_drain import start_trial

import orbitsplit
from orbitsplit.contacts.plan import ContactPlan
from orbitsplit.records.events import ContributionAcknowledged, ContributionLost
from orbitsplit.units import SECOND_US


def test_drain_waits_for_a_contact_that_opens(tmp_path, monkeypatch):
    rows = [
        f"satellite-{a},satellite-{b},0,90000,10000" for a in range(5) for b in range(5) if a != b
    ]
    for index in range(12):
        names, start_s = ("relay-0", f"satellite-{index % 5}"), 7200 * index
        rows += [f"{a},{b},{start_s},{start_s + 360},256" for a, b in (names, names[::-1])]
    path = tmp_path / "plan.csv"
    path.write_text("\n".join(["source,destination,start_s,end_s,kbit_s", *rows]))

    def fail_eight_passes(_, contact, time_us=0):
        has_failed = 0 < contact.start_us <= 8 * 7200 * SECOND_US
        return contact.start_us if has_failed else contact.end_us

    monkeypatch.setattr(ContactPlan, "get_real_end_us", fail_eight_passes)
    overrides = COMMON_SETTINGS | {
        "constellation": {"kind": "contact_plan", "format": "csv", "path": str(path)},
        "fleet.regions": [{"name": "r0", "relay_count": 1}],
        "links.contact_failure_fraction": 0.5,
        "mobility.mobile_fraction": 0,
        "training.sensor_step_s": 400,
        "stop.max_time_s": 70,
    }
    trial, simulation = start_trial(orbitsplit.load_scenario(None, overrides))
    simulation.run()
    outcome_types = ContributionAcknowledged | ContributionLost
    outcomes = [type(row) for row in trial.read_history() if isinstance(row, outcome_types)]
    assert outcomes == [ContributionAcknowledged]
