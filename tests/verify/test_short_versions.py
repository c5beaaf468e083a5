"""`buffer` and `all` commit with too few contributions only when a deadline needs it. W = 100 s."""

import pytest


@pytest.fixture
def short(create_builder):
    """Each version holds two contributions, and the second round lasts 70 s."""
    builder = create_builder(round_starts_s=(0, 250, 320, 570))
    builder.settings = {"round": {"commit_rule": "buffer", "buffer_size": 6}}
    builder.facts["round_duration_s"] = 250.0
    return builder


def test_short_version_of_a_short_round_violates_p2(short):
    short.assert_violation("P2", "version 2 holds 2 contributions")


def test_short_version_long_before_a_brief_coverage_gap_violates_p2(short):
    short.contacts = [row for row in short.contacts if row[2] != 250]
    for relay in (0, 1):
        short.add_ground_contact(relay, 1, 250, 700)
        short.add_ground_contact(relay, 1, 701, 3000)
    short.assert_violation("P2", "version 2 holds 2 contributions")


def test_gap_that_no_cycle_can_bridge_may_need_a_short_version(short):
    short.contacts = [row for row in short.contacts if row[2] != 250]
    for relay in (0, 1):
        short.add_ground_contact(relay, 1, 250, 400)
        short.add_ground_contact(relay, 1, 550, 3000)
    assert short.verify_files().get_check("P2").passed


@pytest.mark.parametrize("settings", [{"buffer_size": 2}, {"handoff": False}])
def test_full_version_or_a_rotation_needs_no_long_round(short, settings):
    short.settings["round"] |= settings
    assert short.verify_files().get_check("P2").passed


def test_drain_needs_no_long_round(short):
    short.events[3].time_us = 300 * 10**6
    assert short.verify_files().get_check("P2").passed


@pytest.mark.parametrize(
    ("gap_s", "is_kept"), [((330, 380), True), ((260, 270), True), ((400, 450), False)]
)
def test_only_a_nearby_quorum_gap_of_a_split_core_needs_a_short_version(short, gap_s, is_kept):
    short.facts |= {"core_mode": "split", "region_names": ["r0"]}
    for row in [row for row in short.contacts if row[4] == 10000]:
        short.contacts.remove(row)
        short.contacts += [(*row[:3], gap_s[0], row[4]), (*row[:2], gap_s[1], *row[3:])]
    assert short.verify_files().get_check("P2").passed == is_kept
