"""A planned split of the crosslinks excuses no late handoff (F1)."""

import pytest
from tests.protocol.harness import WINDOW_S, create_ring_scenario, create_trial
from tests.protocol.test_split_core import create_split_scenario
from tests.seeded.promises import ViolationError, select_rows

from orbitsplit.contacts.blocks import BLOCK_US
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


def test_split_by_failed_contacts_is_excused(builder):
    isolate_aggregator(builder, 290)
    builder.settings["links"] = {"contact_early_end_fraction": 0.1}
    builder.events += [
        events.ContactFaultDrawn(0, 290 * SECOND_US, 305 * SECOND_US, *link, 10000)
        for satellite in range(1, 6)
        for link in ((0, satellite), (satellite, 0))
    ]
    assert is_excused(builder)


def test_failed_contact_elsewhere_excuses_no_planned_split(builder):
    isolate_aggregator(builder, 290)
    builder.settings["links"] = {"contact_early_end_fraction": 0.1}
    builder.events.append(events.ContactFaultDrawn(0, 0, 305 * SECOND_US, 4, 5, 10000))
    builder.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_split_before_format_6_with_a_failure_setting_is_not_judged(builder):
    isolate_aggregator(builder, 290)
    builder.settings["links"] = {"contact_early_end_fraction": 0.1}
    builder.facts["format_version"] = 5
    assert builder.verify_files().get_check("F1").result == "partial"


@pytest.mark.parametrize(("end_s", "is_kept"), [(220, False), (292, True)])
def test_earlier_fault_excuses_a_planned_split_only_if_it_lasts_until_then(builder, end_s, is_kept):
    isolate_aggregator(builder, 290)
    builder.add_fault("pause", [0], 210, end_s)
    assert builder.verify_files().get_check("F1").passed == is_kept


@pytest.mark.parametrize(("crash_s", "is_kept"), [(240, False), (270, True)])
def test_takeover_is_due_half_a_window_after_the_crash(builder, crash_s, is_kept):
    del builder.events[1]
    builder.events[1].time_us, builder.events[1].cause = 310 * SECOND_US, "takeover"
    builder.add_fault("crash", [0], crash_s)
    violations = builder.verify_files().get_check("F1").violations
    expected = [] if is_kept else ["satellite-0 crashed at 240 s while it held the round"]
    assert [text.partition(",")[0] for text in violations] == expected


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


@pytest.mark.parametrize("defect", ["planned_split", "wrong_setting_time"])
def test_failure_setting_excuses_no_late_handoff(builder, defect):
    builder.settings["links"] = {"contact_early_end_fraction": 1e-9}
    isolate_aggregator(builder, 290 if defect == "planned_split" else 304.5)
    if defect == "wrong_setting_time":
        builder.events[0].pass_end_us = 320 * SECOND_US
    assert not builder.verify_files().get_check("F1").passed


def test_job_logs_each_failed_uplink_and_crosslink(tmp_path):
    scenario = create_ring_scenario(tmp_path, overrides={"links.contact_early_end_fraction": 0.5})
    trial = create_trial(scenario, 10 * WINDOW_S)
    trial.run()
    plan, rows = trial.world.plan, select_rows(trial.events, events.ContactFaultDrawn)
    planned_us, real_us = (
        sum(
            min(end_us, BLOCK_US) - start_us
            for contacts in plan.iterate_contacts(BLOCK_US - 1, real=is_real)
            for _, destination, start_us, end_us, *_ in contacts.tolist()
            if trial.world.node_table.is_satellite(destination)
        )
        for is_real in (False, True)
    )
    assert 0 < sum(row.end_us - row.start_us for row in rows) == planned_us - real_us


@pytest.mark.parametrize(("victim", "is_kept"), [(4, True), (5, False)])
def test_only_an_involved_satellites_pause_stops_the_clock_of_a_takeover(builder, victim, is_kept):
    """Satellite 4 is a replica, and satellite 5 has no part in the round."""
    del builder.events[1]
    builder.events[1].time_us, builder.events[1].cause = 590 * SECOND_US, "takeover"
    builder.add_fault("crash", [0], 240)
    builder.add_fault("pause", [victim], 10, 2000)
    assert builder.verify_files().get_check("F1").passed == is_kept
