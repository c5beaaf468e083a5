"""P4 on a constructed run with W = 100 s."""

import pytest
from tests.seeded.promises import find_timed_violations

from orbitsplit.records import events
from orbitsplit.verify.intervals import add_running_time
from orbitsplit.verify.measures import compute_inclusion_waits, list_commit_times

RELAY_NODES = [6, 7]


@pytest.fixture
def late(create_builder):
    """Nothing commits between 400 s and 1,200 s, and nothing is acknowledged until 1,195 s."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1185})


def remove_late_contacts(builder, relays):
    """Remove the relays' contacts between 460 s and 1,180 s."""
    names = {f"relay-{relay}" for relay in relays}
    builder.contacts = [row for row in builder.contacts if not (names & set(row) and row[2] == 250)]
    for relay in relays:
        builder.add_ground_contact(relay, 1, 250, 460)
        builder.add_ground_contact(relay, 1, 1180, 3000)
    builder.events[2].pass_end_us = 460 * 10**6 if len(relays) == 2 else 3000 * 10**6
    builder.set_training_duration(60.0)  # too long for the contact that ends at 460 s


def list_violated_rules(builder):
    results = builder.verify_files().get_check("P4").measures["rule_results"]
    return [int(rule) for rule, result in results.items() if result == "violated"]


def delay_adoptions(builder, version, time_s):
    for row in builder.history:
        if isinstance(row, events.RelayAdopted) and row.version == version:
            row.time_us = round(time_s * 10**6)


def test_reports_median_and_worst_gap(create_builder):
    check = create_builder(round_starts_s=(0, 200, 400, 610)).assert_clean().get_check("P4")
    assert (check.measures["median_eligible_gap_s"], check.measures["max_eligible_gap_s"]) == (
        200,
        210,
    )
    assert set(check.measures["rule_results"].values()) == {"kept"}


def test_late_commit(late):
    late.assert_violation("P4", "rule 1: no version was committed from 400 s to 1200 s")
    assert list_violated_rules(late) == [1]


@pytest.mark.parametrize(("gap_s", "is_kept"), [(300, True), (300.5, False)])
def test_limit_is_three_windows(create_builder, gap_s, is_kept):
    builder = create_builder(round_starts_s=(0, 200, 200 + gap_s, 700))
    assert builder.verify_files().get_check("P4").passed == is_kept


def test_late_reception_does_not_hide_a_commit_gap(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 520, 700))
    delay_adoptions(builder, 1, 290)
    builder.assert_violation("P4", "no version was committed from 200 s to 520 s")


def test_commit_is_timed_by_the_first_client_and_not_by_the_close(builder):
    for row in builder.history:
        if isinstance(row, events.ReaderAdopted) and row.version == 2:
            row.time_us = 505 * 10**6
    builder.assert_clean()
    delay_adoptions(builder, 2, 510)
    builder.assert_violation("P4", "no version was committed from 200 s to 505 s")


@pytest.mark.parametrize("status", ["finished", "failed"])
def test_gap_until_the_end_counts(builder, status):
    builder.status, builder.events[3].time_us = status, 1000 * 10**6
    builder.assert_violation("P4", "no version was committed from 600 s to 1000 s")


def test_exactly_half_of_the_relays_is_eligible(late):
    remove_late_contacts(late, [0])
    late.assert_violation("P4", "from 400 s was eligible")


def test_no_contact_is_not_eligible(late):
    remove_late_contacts(late, [0, 1])
    assert late.assert_clean().get_check("P4").measures["ineligible_gap_count"] == 1


def test_one_short_contact_does_not_fit_a_cycle_but_two_do(late):
    remove_late_contacts(late, [0, 1])
    late.add_ground_contact(0, 2, 800, 810)
    assert list_violated_rules(late) == []
    late.add_ground_contact(0, 3, 900, 910)
    late.assert_violation("P4", "from 700.000001 s was eligible")
    assert list_violated_rules(late) == [2]


@pytest.mark.parametrize(("duration_s", "rules"), [(1.0, []), (1.1, [2])])
def test_transfer_includes_a_round_trip_and_no_second_fetch_is_needed(late, duration_s, rules):
    remove_late_contacts(late, [0, 1])
    late.add_ground_contact(0, 2, 600, 600 + duration_s)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(
    ("training_s", "victims", "rules"),
    [(296, [], [1]), (297, [], []), (246, [4], [1]), (247, [4], []), (247, [5], [1])],
)
def test_cycle_includes_a_quorum_write_and_half_a_window_per_loss(
    create_builder, training_s, victims, rules
):
    builder = create_builder(round_starts_s=(0, 200, 520, 700), upload_times_s={1: 500})
    builder.set_training_duration(training_s)
    builder.add_fault("crash", victims, 400)
    assert list_violated_rules(builder) == rules


def test_failed_attempt_does_not_lengthen_the_training(late):
    late.history.append(events.TrainingFinished(416 * 10**6, 0, 2, 0, 900, 0))
    late.history.append(events.TrainingStarted(1150 * 10**6, 0, 2, 2))
    for row in late.history:
        if isinstance(row, events.TrainingFinished) and row.base_version == 2 and row.clip_count:
            row.time_us = 1180 * 10**6
    late.assert_violation("P4", "the interval of 3W from 400 s was eligible")


@pytest.mark.parametrize(("end_s", "rules"), [(428, [2]), (458, [2]), (460, [])])
@pytest.mark.parametrize("kind", ["crash", "pause"])
def test_fault_of_a_relay_only_closes_its_contacts(late, kind, end_s, rules):
    remove_late_contacts(late, [0, 1])
    late.set_training_duration(30.0)
    late.add_fault(kind, RELAY_NODES, 427, end_s)
    assert list_violated_rules(late) == rules


def test_relay_outage_does_not_stop_the_clock_of_a_delivery(builder):
    delay_adoptions(builder, 1, 390)
    builder.add_fault("link_outage", RELAY_NODES, 280, 385)
    assert list_violated_rules(builder) == [4]


@pytest.mark.parametrize(("loss_fraction", "rules"), [(0.0, [2]), (0.01, [2]), (0.5, [])])
def test_transfer_on_a_lossy_link_repeats_its_mean_loss(late, loss_fraction, rules):
    remove_late_contacts(late, [0, 1])
    late.settings = {"links": {"loss_fraction": loss_fraction}}
    late.add_ground_contact(0, 2, 600, 601.02)  # a round trip, and 640 bytes
    assert list_violated_rules(late) == rules


def add_losses(builder, relay_node, periods_s, kind="control", satellite=2):
    builder.disk_rows += [
        events.TransmissionLost(
            round(start_s * 1e6), round(end_s * 1e6), satellite, relay_node, kind
        )
        for start_s, end_s in periods_s
    ]


@pytest.mark.parametrize(
    ("relay_node", "periods_s", "rules"),
    [
        (6, [(600, 604)], [2]),  # It counts as W/64, or 1.56 s.
        (6, [(600, 600.1)] * 2, [2]),  # Each counts as its 0.1 s and a round trip of 1 s.
        (6, [(600, 604)] * 2, []),
        (6, [(600, 604), (602, 604)], []),  # The first delays the fetch until the second.
        (6, [(600, 604), (603, 604)], [2]),
        (7, [(600, 604)] * 2, [2]),
    ],
)
def test_transfer_is_charged_its_real_losses(late, relay_node, periods_s, rules):
    remove_late_contacts(late, [0, 1])
    late.add_ground_contact(0, 2, 600, 604)
    add_losses(late, relay_node, periods_s)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(
    ("contacts_s", "rules"), [([(600, 604), (600, 604)], [2]), ([(600, 602), (602, 604)], [])]
)
def test_losses_add_up_over_successive_contacts_but_not_parallel_ones(late, contacts_s, rules):
    remove_late_contacts(late, [0, 1])
    for satellite, contact_s in enumerate(contacts_s, 2):
        late.add_ground_contact(0, satellite, *contact_s)
        add_losses(late, 6, [contact_s], satellite=satellite)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(("region", "rules"), [("near", []), ("far", [2])])
def test_mean_loss_is_that_of_the_relays_region(late, region, rules):
    remove_late_contacts(late, [0, 1])
    late.facts["region_names"] = ["near", "far"]
    impairment = {"tier": "relay", "region": region, "loss_fraction": 0.5}
    late.settings = {"links": {"impairments": [impairment]}}
    late.add_ground_contact(0, 2, 600, 601.02)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(("kind", "rules"), [("version", []), ("upload", [4])])
def test_fetch_is_not_charged_the_losses_of_an_upload(builder, kind, rules):
    delay_adoptions(builder, 1, 303)
    periods_s = [(start_s, start_s + 1) for start_s in range(200, 230)]
    for relay_node in RELAY_NODES:
        add_losses(builder, relay_node, periods_s, kind)
    assert list_violated_rules(builder) == rules


def test_losses_are_charged_in_rule_4_but_not_in_rule_1(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 520, 700), upload_times_s={1: 500})
    builder.set_training_duration(296)
    delay_adoptions(builder, 1, 303)
    assert list_violated_rules(builder) == [1, 4]
    for relay_node in RELAY_NODES:
        add_losses(builder, relay_node, [(start_s, start_s + 1) for start_s in range(200, 230)])
    assert list_violated_rules(builder) == [1]


@pytest.mark.parametrize(
    ("victim", "fault_s", "rules"), [(2, 575, []), (2, 580, [2]), (3, 575, [2])]
)
def test_upload_repeats_what_a_slowed_gateway_had_not_forwarded(late, victim, fault_s, rules):
    """The upload is at 572 s, and its 456 bytes take 3.6 s on a crosslink."""
    remove_late_contacts(late, [0, 1])
    late.contacts = [(*row[:4], 1) if row[4] == 10000 else row for row in late.contacts]
    late.add_ground_contact(0, 2, 571, 573)
    late.add_fault("link_outage", [victim], fault_s, fault_s + 1, rate_factor=0.5)
    assert list_violated_rules(late) == rules


def test_contact_with_crashed_satellite_does_not_count(late):
    late.add_fault("crash", [1], 420, 1100)
    assert list_violated_rules(late) == []


@pytest.mark.parametrize(
    ("end_s", "rate_factor", "is_kept"), [(1100, 0.0, True), (1100, 0.5, False), (421, 0.0, False)]
)
def test_link_outage_of_all_relays(late, end_s, rate_factor, is_kept):
    late.add_fault("link_outage", RELAY_NODES, 420, end_s, rate_factor)
    assert late.verify_files().get_check("P4").passed == is_kept


@pytest.mark.parametrize(
    ("nodes", "end_s", "rules"), [(RELAY_NODES, 450, [2]), (RELAY_NODES, 451, []), ([6], 451, [1])]
)
def test_relay_fault_must_leave_fewer_than_half_for_over_a_window(
    create_builder, nodes, end_s, rules
):
    builder = create_builder(round_starts_s=(0, 200, 520, 700), upload_times_s={1: 500})
    builder.add_fault("link_outage", nodes, 350, end_s)
    assert list_violated_rules(builder) == rules


def test_gap_is_eligible_although_every_relay_diverged(late):
    late.history += [
        events.ContributionRefused(460_000_000, relay, 2, b"zeros", "non_finite")
        for relay in (0, 1)
    ]
    assert not late.verify_files().get_check("P4").passed


def test_rules_that_never_applied_are_not_reported_as_kept(late):
    late.set_training_duration(300.0)
    check = late.assert_clean().get_check("P4")
    assert "no interval was eligible" in check.detail
    assert list(check.measures["rule_results"].values()) == ["not_applicable"] * 2 + ["kept"] * 2


@pytest.mark.parametrize(
    ("upload_s", "close_s", "rules"),
    [(450, 700, []), (450, 700.5, [3]), (1180, 1290, []), (1180, 1290.5, [3])],
)
def test_open_round_closes_without_coverage(create_builder, upload_s, close_s, rules):
    builder = create_builder(round_starts_s=(0, 200, 400, close_s), upload_times_s={2: upload_s})
    remove_late_contacts(builder, [0, 1])
    assert list_violated_rules(builder) == rules


def test_open_round_at_the_end_of_a_failed_job(builder):
    builder.status = "failed"
    builder.pop_row(events.ReaderAdopted)
    del builder.manifests[3], builder.sums[3]
    assert list_violated_rules(builder) == []
    builder.add_transmission(0, 1, 701, 702, 10)
    assert list_violated_rules(builder) == [3]


@pytest.mark.parametrize(
    ("adoption_s", "victims", "rules"),
    [(302, [], []), (303, [], [4]), (352, [4], []), (353, [4], [4]), (303, [5], [4])],
)
def test_delivery_within_a_window(builder, adoption_s, victims, rules):
    """The commit is at 200 s. Its fetch includes a quorum write and a round trip, of 1 s each."""
    delay_adoptions(builder, 1, adoption_s)
    builder.add_fault("crash", victims, 201)
    assert list_violated_rules(builder) == rules


@pytest.mark.parametrize(("loss_s", "rules"), [(401, []), (490, [4])])
def test_loss_after_a_pass_does_not_move_the_fetch_to_the_next_pass(late, loss_s, rules):
    """Version 2 commits at 400 s, and the contacts end at 440 s."""
    remove_late_contacts(late, [0, 1])
    late.contacts = [(*row[:3], 440, row[4]) if row[3] == 460 else row for row in late.contacts]
    delay_adoptions(late, 2, 1181)
    late.add_fault("crash", [4], loss_s)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(("loss_s", "rules"), [(395, []), (450, [2])])
def test_loss_takes_its_half_window_when_it_happens(late, loss_s, rules):
    """The cycle fits the contact that ends at 460 s, unless the recovery has used that contact."""
    remove_late_contacts(late, [0, 1])
    late.set_training_duration(30.0)
    late.add_fault("crash", [4], loss_s)
    assert list_violated_rules(late) == rules


@pytest.mark.parametrize(("crosslink_kbit_s", "rules"), [(10000, [4]), (1, [])])
def test_slow_gateway_gets_the_version_over_its_slow_crosslinks(builder, crosslink_kbit_s, rules):
    builder.contacts = [
        (*row[:4], crosslink_kbit_s) if row[4] == 10000 else row for row in builder.contacts
    ]
    delay_adoptions(builder, 1, 340)
    builder.add_fault("link_outage", [0], 199, 300, rate_factor=0.01)
    assert list_violated_rules(builder) == rules


def test_brief_relay_fault_over_the_first_contacts_keeps_the_interval_eligible(create_builder):
    """Both relays lose all of the contact that they have in the first W, but for under W."""
    builder = create_builder(round_starts_s=(0, 200, 400, 740), upload_times_s={2: 725})
    names = {"relay-0", "relay-1"}
    builder.contacts = [row for row in builder.contacts if not (names & set(row) and row[2] == 250)]
    for relay in (0, 1):
        for start_s, end_s in ((250, 410), (560, 3000)):
            builder.add_ground_contact(relay, 1, start_s, end_s)
    builder.add_fault("link_outage", RELAY_NODES, 399, 411)
    assert list_violated_rules(builder) == [2]


def test_delivery_is_due_in_the_drain_but_not_without_contact(builder):
    builder.add_transmission(0, 1, 800, 801, 10)
    builder.assert_violation("P4", "rule 4: no relay had version 3")
    remove_late_contacts(builder, [0, 1])
    assert list_violated_rules(builder) == []


def test_delivery_in_format_1_is_judged_until_training_stops(builder):
    builder.facts["format_version"] = 1
    builder.add_transmission(0, 1, 800, 801, 10)
    check = builder.verify_files().get_check("P4")
    assert check.result == "partial"
    assert "rule 4 in the drain" in check.detail
    delay_adoptions(builder, 1, 303)
    assert list_violated_rules(builder) == [4]


@pytest.mark.parametrize(("stop_time_s", "violated_rules"), [(None, [4]), (500, [])])
def test_continued_format_1_is_exempt_only_in_its_own_drain(builder, stop_time_s, violated_rules):
    builder.facts |= {"initial_format_version": 1, "format_1_stop_time_s": stop_time_s}
    builder.add_transmission(0, 1, 800, 801, 10)
    assert list_violated_rules(builder) == violated_rules
    delay_adoptions(builder, 1, 303)
    assert 4 in list_violated_rules(builder)


@pytest.mark.parametrize(("victim", "exempt_count"), [(0, 1), (5, 0)])
def test_third_loss_exempts_only_if_it_is_involved(create_builder, victim, exempt_count):
    builder = create_builder(round_starts_s=(0, 200, 400, 1000), upload_times_s={2: 985})
    builder.add_fault("crash", [3, 4], 500)
    builder.assert_violation("P4", "was eligible")
    builder.add_fault("crash", [victim], 600)
    check = builder.verify_files().get_check("P4")
    assert (check.passed, check.measures["exempt_gap_count"]) == (victim == 0, exempt_count)


def test_third_loss_exempts_at_most_three_and_a_half_windows(late):
    late.add_fault("crash", [0, 3, 4], 420, 425)
    late.events.append(events.ReplicasChanged(430 * 10**6, [0, 1, 2, 3, 4]))
    late.assert_violation("P4", "the deadline was 1050 s")


def test_third_loss_after_repair_exempts_nothing(late):
    late.add_fault("crash", [3, 4], 200, 210)
    late.add_fault("crash", [0], 500)
    late.assert_violation("P4", "was eligible")


@pytest.mark.parametrize(
    ("nodes", "end_s", "is_kept"),
    [
        ([1], 950, True),  # the only gateway
        ([1], 940, False),
        ([0, 2, 3], 950, True),  # the quorum
        ([4, 5], 1100, False),  # a minority that serves no relay
        ([0, 1, 2, 3, 4, 5], 1100, False),
    ],
)
def test_partition_stops_the_clock_if_it_separates_the_quorum(late, nodes, end_s, is_kept):
    late.add_fault("partition", nodes, 500, end_s)
    assert late.verify_files().get_check("P4").passed == is_kept


def remove_crosslinks(builder, satellites):
    builder.contacts = [
        row
        for row in builder.contacts
        if row[4] != 10000 or not any(f"satellite-{satellite}" in row for satellite in satellites)
    ]


@pytest.mark.parametrize("satellites", [[1], [5], [0, 2, 3]])
@pytest.mark.parametrize("paused_satellites", [[], [5]])
def test_partition_in_the_contact_plan_exempts_nothing(late, satellites, paused_satellites):
    remove_crosslinks(late, satellites)
    late.add_fault("pause", paused_satellites, 400, 1200)
    assert 1 in list_violated_rules(late)


def test_fault_that_takes_the_quorum_exempts_beside_a_planned_partition(late):
    remove_crosslinks(late, [5])
    late.add_fault("partition", [0, 2, 3], 500, 950)
    assert list_violated_rules(late) == []


def test_slow_aggregator_exempts_nothing(late):
    late.add_fault("link_outage", [1], 401, 1190, 0.001)
    late.add_fault("partition", [5], 700, 701)
    late.add_fault("link_outage", RELAY_NODES, 800, 801)
    assert list_violated_rules(late) == [1]


@pytest.mark.parametrize(("reason", "is_kept"), [("resume", True), ("quorum_lost", False)])
def test_cold_start_exempts_only_if_the_job_was_resumed(late, reason, is_kept):
    late.events.append(events.ColdStarted(700 * 10**6, reason))
    assert late.verify_files().get_check("P4").passed == is_kept


@pytest.mark.parametrize(
    ("start_s", "end_s", "is_kept"), [(480, 490, False), (600, 601, False), (600, 1100, True)]
)
def test_pause_counts_as_a_loss_only_while_it_lasts(late, start_s, end_s, is_kept):
    late.add_fault("pause", [3, 4], 500, 1100)
    late.add_fault("pause", [0], start_s, end_s)
    assert late.verify_files().get_check("P4").passed == is_kept


@pytest.mark.parametrize(
    ("start_s", "end_s", "is_kept"), [(899, 3000, False), (900, 3000, True), (0, 700, True)]
)
def test_seeded_trial_is_judged_in_its_range_without_delays(late, start_s, end_s, is_kept):
    violations = find_timed_violations(late.write_files(), start_s * 10**6, end_s * 10**6)
    assert any(text.startswith("P4") for text in violations) != is_kept


def test_running_time_skips_the_stopped_periods():
    stopped = [(10, 20), (30, 40)]
    ends = [
        add_running_time(stopped, *item) for item in [(0, 9), (0, 11), (15, 5), (5, 25), (40, 1)]
    ]
    assert ends == [9, 21, 25, 50, 41]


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
