"""A planned split of the crosslinks excuses no late handoff (F1)."""

import pytest
from tests.protocol.harness import WINDOW_S, create_trial
from tests.protocol.test_split_core import create_split_scenario
from tests.seeded.promises import ViolationError

from orbitsplit.records import events
from orbitsplit.units import SECOND_US


def isolate_aggregator(builder, start_s):
    """Satellite 0 has no crosslink from `start_s` to 305 s, sets at 300 s and hands off at 310 s."""
    builder.events[1].time_us, builder.events[2].time_us = 305 * SECOND_US, 310 * SECOND_US
    builder.transmissions = [row for row in builder.transmissions if row.kind != "handoff"]
    builder.add_transmission(0, 1, 306, 307, 5000, "handoff")
    for row in [row for row in builder.contacts if row[4] == 10000 and "satellite-0" in row]:
        builder.contacts.remove(row)
        builder.contacts += [(*row[:2], 0, start_s, row[4]), (*row[:2], 305, *row[3:])]


def is_excused(builder):
    check = builder.verify_files().get_check("F1")
    return check.passed and "1 late: the crosslinks were disconnected" in check.notes


@pytest.mark.parametrize("start_s", [0.5, 290])
def test_planned_split_violates_f1(builder, start_s):
    isolate_aggregator(builder, start_s)
    builder.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


@pytest.mark.parametrize("setting_count", [4, 5])
def test_planned_split_violates_f1_although_other_satellites_set_in_it(builder, setting_count):
    isolate_aggregator(builder, 290)
    builder.contacts = [
        (*row[:2], 304, *row[3:]) if row[2] == 250 else row for row in builder.contacts
    ]
    for satellite in range(1, setting_count + 1):
        builder.add_ground_contact(0, satellite, 200, 302)
    builder.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_split_that_the_plan_may_not_show_is_excused(builder):
    isolate_aggregator(builder, 290)
    builder.settings["links"] = {"contact_early_end_fraction": 0.1}
    assert is_excused(builder)


def test_split_after_the_handoffs_arrival_is_excused(builder):
    isolate_aggregator(builder, 290)
    builder.events.append(events.HandoffArrived(289 * SECOND_US, 1, 0))
    assert is_excused(builder)


def test_late_message_setting_excuses_no_planned_split(builder):
    isolate_aggregator(builder, 290)
    impairment = {"tier": "crosslink", "late_fraction": 1e-9, "late_delay_s": 1}
    builder.settings["links"] = {"impairments": [impairment]}
    builder.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_failure_setting_excuses_no_planned_split_with_carriers(tmp_path):
    """No contact fails, and five satellites are connected for two of every five windows."""
    scenario = create_split_scenario(tmp_path, "meetings", {"links.contact_failure_fraction": 1e-9})
    with pytest.raises(ViolationError, match=r"F1: satellite-\d+ set at [\d.]+ s while it held"):
        create_trial(scenario, 10 * WINDOW_S).run()


@pytest.mark.xfail(strict=True, reason="a connected job records no failed contact")
@pytest.mark.parametrize("defect", ["planned_split", "wrong_setting_time"])
def test_failure_setting_excuses_no_late_handoff(builder, defect):
    builder.settings["links"] = {"contact_early_end_fraction": 1e-9}
    isolate_aggregator(builder, 290 if defect == "planned_split" else 304.5)
    if defect == "wrong_setting_time":
        builder.events[0].pass_end_us = 320 * SECOND_US
    assert not builder.verify_files().get_check("F1").passed
