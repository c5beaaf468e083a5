"""F1 excuses a planned split of the crosslinks only if no earlier handoff avoids it."""

import pytest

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


def test_planned_split_that_an_earlier_handoff_avoids_violates_f1(builder):
    isolate_aggregator(builder, 290)
    builder.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_split_before_the_terms_first_quorum_write_is_excused(builder):
    isolate_aggregator(builder, 0.5)
    assert is_excused(builder)


@pytest.mark.parametrize(("setting_count", "expected"), [(4, False), (5, True)])
def test_split_is_excused_if_every_other_satellite_sets_in_it(builder, setting_count, expected):
    isolate_aggregator(builder, 290)
    builder.contacts = [
        (*row[:2], 304, *row[3:]) if row[2] == 250 else row for row in builder.contacts
    ]
    for satellite in range(1, setting_count + 1):
        builder.add_ground_contact(0, satellite, 200, 302)
    assert is_excused(builder) == expected


def test_split_that_the_plan_may_not_show_is_excused(builder):
    isolate_aggregator(builder, 290)
    builder.settings["links"] = {"contact_early_end_fraction": 0.1}
    assert is_excused(builder)


def test_split_after_the_handoffs_arrival_is_excused(builder):
    isolate_aggregator(builder, 290)
    builder.events.append(events.HandoffArrived(289 * SECOND_US, 1, 0))
    assert is_excused(builder)
