"""P4 on a constructed run with W = 100 s."""

import pytest

from orbitsplit.records import events
from orbitsplit.verify.measures import compute_inclusion_waits, list_commit_times

RELAY_NODES = [6, 7]


@pytest.fixture
def late(create_builder):
    """No relay receives a new version between 410 s and 1,210 s."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400))


def remove_late_contacts(builder, relays):
    """Remove the relays' contacts between 460 s and 1,200 s."""
    names = {f"relay-{relay}" for relay in relays}
    builder.contacts = [row for row in builder.contacts if not (names & set(row) and row[2] == 250)]
    for relay in relays:
        builder.add_ground_contact(relay, 1, 250, 460)
        builder.add_ground_contact(relay, 1, 1200, 3000)
    builder.events[2].pass_end_us = 460 * 10**6 if len(relays) == 2 else 3000 * 10**6
    builder.facts["training_duration_s"] = 60.0  # too long for the contact that ends at 460 s


def test_reports_median_and_worst_gap(builder):
    measures = builder.assert_clean().get_check("P4").measures
    assert (measures["median_eligible_gap_s"], measures["max_eligible_gap_s"]) == (200, 210)


def test_late_commit(late):
    late.assert_violation("P4", "no relay received a new version from 410 s to 1210 s")


@pytest.mark.parametrize(("gap_s", "is_kept"), [(300, True), (300.5, False)])
def test_limit_is_three_windows(create_builder, gap_s, is_kept):
    builder = create_builder(round_starts_s=(0, 200, 200 + gap_s, 700))
    assert builder.verify_files().get_check("P4").passed == is_kept


def test_gap_until_training_stops(create_builder):
    create_builder(round_starts_s=(0, 200, 900)).assert_violation("P4", "from 210 s to 900 s")


def test_exactly_half_of_the_relays_is_eligible(late):
    remove_late_contacts(late, [0])
    late.assert_violation("P4", "from 410 s was eligible")


def test_no_contact_is_not_eligible(late):
    remove_late_contacts(late, [0, 1])
    assert late.assert_clean().get_check("P4").measures["ineligible_gap_count"] == 1


def test_one_short_contact_does_not_fit_a_cycle_but_two_do(late):
    remove_late_contacts(late, [0, 1])
    late.add_ground_contact(0, 2, 800, 810)
    assert late.verify_files().get_check("P4").passed
    late.add_ground_contact(0, 3, 900, 910)
    late.assert_violation("P4", "from 700.000001 s was eligible")


def test_contact_with_crashed_satellite_does_not_count(late):
    late.add_fault("crash", [1], 420, 1100)
    late.assert_clean()


@pytest.mark.parametrize(("rate_factor", "is_kept"), [(0.0, True), (0.5, False)])
def test_link_outage_of_all_relays(late, rate_factor, is_kept):
    late.add_fault("link_outage", RELAY_NODES, 420, 1100, rate_factor)
    assert late.verify_files().get_check("P4").passed == is_kept


@pytest.mark.parametrize(
    ("relays", "base_version", "is_kept"), [([0, 1], 2, True), ([0], 2, False), ([0, 1], 1, False)]
)
def test_gap_is_not_eligible_if_every_relay_diverged_on_the_latest_version(
    late, relays, base_version, is_kept
):
    late.history += [
        events.ContributionRefused(460_000_000, relay, base_version, b"zeros", "non_finite")
        for relay in relays
    ]
    assert late.verify_files().get_check("P4").passed == is_kept


def test_training_longer_than_the_interval_is_never_eligible(late):
    late.facts["training_duration_s"] = 300.0
    assert "no interval was eligible" in late.assert_clean().get_check("P4").detail


def test_two_losses_are_no_excuse_but_three_are(late):
    late.add_fault("crash", [4, 5], 500)
    late.assert_violation("P4", "was eligible")
    late.add_fault("crash", [0], 600)
    assert late.assert_clean().get_check("P4").measures["excused_gap_count"] == 1


def test_third_loss_after_repair_is_no_excuse(late):
    late.add_fault("crash", [4, 5], 200)
    late.add_fault("crash", [0], 500)
    late.assert_violation("P4", "was eligible")


@pytest.mark.parametrize(("end_s", "is_kept"), [(1000, True), (800, False)])
def test_partition_excuses_only_the_intervals_that_it_overlaps(late, end_s, is_kept):
    late.add_fault("partition", [4, 5], 500, end_s)
    assert late.verify_files().get_check("P4").passed == is_kept


def test_partition_in_the_contact_plan_excuses(late):
    late.contacts = [row for row in late.contacts if "satellite-5" not in row]
    late.assert_clean()


@pytest.mark.parametrize(("reason", "is_kept"), [("resume", True), ("quorum_lost", False)])
def test_cold_start_excuses_only_after_a_fault_beyond_the_promises(late, reason, is_kept):
    late.add_fault("crash", [4, 5], 690, 695)
    late.events += [events.ColdStarted(time_s * 10**6, reason) for time_s in (700, 950)]
    assert late.verify_files().get_check("P4").passed == is_kept


def test_cold_start_after_a_third_loss_excuses(late):
    late.add_fault("crash", [0, 4, 5], 700, 705)
    late.assert_violation("P4", "from 705.000001 s was eligible")
    late.events.append(events.ColdStarted(950 * 10**6, "quorum_lost"))
    late.assert_clean()


@pytest.mark.parametrize(
    ("start_s", "end_s", "is_kept"), [(480, 490, False), (600, 601, False), (600, 1000, True)]
)
def test_pause_counts_as_a_loss_only_while_it_lasts(late, start_s, end_s, is_kept):
    late.add_fault("crash", [4, 5], 500)
    late.add_fault("pause", [0], start_s, end_s)
    assert late.verify_files().get_check("P4").passed == is_kept


def test_partition_with_one_side_is_no_excuse(late):
    late.add_fault("partition", list(range(6)), 500, 1100)
    late.assert_violation("P4", "was eligible")


def test_truncated_upload(builder):
    builder.pop_row(events.UploadSent)
    builder.assert_violation("P4", "relay-1.v2 is merged in version 3")


def test_missing_contacts(builder):
    builder.contacts, builder.status = None, None
    assert builder.assert_clean().get_check("P4").omissions
    builder.status = "finished"
    builder.assert_violation("P4", "contacts.csv is missing")


def test_commit_times_ignore_older_versions():
    adoptions = [(5, 0), (9, 2), (12, 1), (10, 2), (20, 3)]
    rows = [events.RelayAdopted(time_us, 0, version, b"") for time_us, version in adoptions]
    assert list_commit_times(rows) == [(9, 2), (20, 3)]


def test_inclusion_waits_count_both_ends():
    inclusions = [(0, 1), (1, 1), (0, 2), (0, 3), (2, 3), (0, 4)]
    assert compute_inclusion_waits(inclusions, 4, 4) == [1, 4, 3, 5]
