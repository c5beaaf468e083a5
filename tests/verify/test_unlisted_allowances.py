"""Violations that only an allowance beyond the promises, or trust in a node's word, would pass.

The constructed runs have W = 100 s.
"""

import pytest
from msgspec.structs import replace
from tests.verify.test_progress import (
    add_losses,
    delay_adoptions,
    list_violated_rules,
    remove_late_contacts,
)
from tests.verify.test_repairs import lose_copy

from orbitsplit.records import events
from orbitsplit.records.log import encode_frame
from orbitsplit.units import SECOND_US


@pytest.fixture
def late(create_builder):
    """Nothing commits between 400 s and 1,200 s."""
    return create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1185})


@pytest.fixture
def late_handoff(builder):
    """The successor's term begins 10 s after the aggregator has set."""
    builder.events[2].time_us = 310 * SECOND_US
    return builder


def select_rows(builder, row_type, base_version):
    return [
        row
        for row in builder.history
        if isinstance(row, row_type) and row.base_version == base_version
    ]


def add_computed_rows(builder, busy_s=40):
    """Add the workers' results. The links of each training were busy for `busy_s`."""
    digests = {
        (row.relay, row.base_version): row.payload_digest
        for row in builder.history
        if isinstance(row, events.ContributionSent)
    }
    rows = [
        events.TrainingComputed(row.time_us, *key, digests[key], 200, busy_s * SECOND_US)
        for row in builder.history
        if isinstance(row, events.TrainingFinished) and (key := (row.relay, row.base_version))
    ]
    (builder.write_files() / "history/relay-0.log").write_bytes(encode_frame(rows))


def test_late_rotation_violates_f1(late_handoff):
    late_handoff.settings = {"round": {"handoff": False}}
    late_handoff.events[1].mechanism = late_handoff.events[2].cause = "rotation"
    late_handoff.assert_violation("F1", "set at 300 s")


def test_late_handoff_on_links_that_hardly_lose_violates_f1(late_handoff):
    late_handoff.settings = {"links": {"loss_fraction": 1e-9}}
    late_handoff.assert_violation("F1", "set at 300 s")


def test_term_over_no_region_sets_at_the_end_of_its_first_pass(late_handoff):
    """F1 is about the relays that the aggregator serves, so it cannot be late before it has any."""
    late_handoff.events[0] = events.TermStarted(20 * SECOND_US, 2, "start", -1, 20 * SECOND_US)
    late_handoff.events[1].satellite = 2
    late_handoff.add_ground_contact(0, 2, 305, 310)
    late_handoff.assert_clean()
    late_handoff.add_ground_contact(0, 2, 290, 300)
    late_handoff.assert_violation("F1", "set at 300 s while it held the round")


def test_term_over_no_region_ends_within_three_windows(late_handoff):
    late_handoff.events[0] = events.TermStarted(9 * SECOND_US, 2, "start", -1, 9 * SECOND_US)
    late_handoff.events[1].satellite = 2
    late_handoff.assert_violation("F1", "while it held the round")


def test_pause_of_the_coming_satellites_only_stops_the_clock(builder):
    builder.events[0] = events.TermStarted(9 * SECOND_US, 2, "start", -1, 9 * SECOND_US)
    builder.events[1].satellite = 2
    builder.add_fault("pause", [1], 308.5, 309.5)
    builder.events[2].time_us = 310 * SECOND_US
    builder.assert_clean()
    builder.events[2].time_us += 1
    builder.assert_violation("F1", "while it held the round")


def test_pause_of_the_coming_satellites_prolongs_no_term_over_a_region(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800))
    builder.add_fault("link_outage", [0], 290, 700, rate_factor=0.01)
    builder.add_fault("pause", [1], 599.5, 600.5)
    builder.events[2].time_us = 600 * SECOND_US + 1
    builder.assert_violation("F1", "set at 300 s")


def test_late_handoff_after_the_crash_of_one_replica_violates_f1(late_handoff):
    late_handoff.add_fault("crash", [4], 210)
    late_handoff.assert_violation("F1", "set at 300 s")


def test_handoff_after_a_gap_of_over_four_hours_is_due_at_the_setting(builder):
    builder.contacts = [
        (*row[:3], 30_000, row[4]) for row in builder.contacts if "relay" not in row[0] + row[1]
    ]
    builder.add_ground_contact(0, 0, 0, 300)
    builder.add_ground_contact(0, 1, 20_000, 20_100)
    builder.events[2].pass_end_us = 20_100 * SECOND_US
    builder.add_transmission(1, 2, 20_060, 20_061, 10)
    assert builder.verify_files().get_check("F1").passed
    builder.events[2].time_us = 19_990 * SECOND_US
    builder.assert_violation("F1", "set at 300 s")


@pytest.mark.parametrize(
    ("fault", "is_kept"),
    [
        (("link_outage", [4], 290, 400, 0.01), False),
        (("link_outage", [0], 250, 400, 0.5), False),
        (("link_outage", [0], 250, 400, 0.001), True),
        (("link_outage", [2, 3, 4], 250, 400, 0.001), True),
        (("partition", [4], 290, 305), False),
        (("partition", [0], 290, 305), True),
        (("pause", [0], 275, 290), False),
        (("pause", [2, 3, 4], 210, 220), False),
        (("pause", [2, 3, 4], 210, 305), True),
    ],
)
def test_fault_excuses_a_late_handoff_only_if_it_leaves_no_quorum(late_handoff, fault, is_kept):
    late_handoff.add_fault(*fault)
    assert late_handoff.verify_files().get_check("F1").passed == is_kept


def test_late_handoff_after_a_takeover_violates_f1(late_handoff):
    late_handoff.add_fault("crash", [4], 255)
    late_handoff.events[0] = events.TermStarted(265 * SECOND_US, 0, "takeover", 0, 300 * SECOND_US)
    late_handoff.assert_violation("F1", "set at 300 s")


def test_late_handoff_on_contacts_that_hardly_fail_violates_f1(late_handoff):
    late_handoff.settings = {"links": {"contact_failure_fraction": 1e-9}}
    late_handoff.assert_violation("F1", "set at 300 s")


def test_brief_pause_adds_no_half_window_to_a_delivery(builder):
    delay_adoptions(builder, 1, 340)
    builder.add_fault("pause", [4], 201, 201.5)
    assert list_violated_rules(builder) == [4]


def test_briefly_eligible_interval_is_found(late):
    """Only an interval that starts from 400.12 s to 400.29 s holds both the fetch and the upload."""
    remove_late_contacts(late, [0, 1])
    late.set_training_duration(200.0)
    late.contacts = [(*row[:3], 401.3, row[4]) if row[3] == 460 else row for row in late.contacts]
    late.add_ground_contact(0, 3, 698.1, 699.2)
    assert 2 in list_violated_rules(late)


@pytest.mark.parametrize("busy_s", [40, 800])
def test_relay_that_idles_or_awaits_a_slower_sensor_violates_p4(create_builder, busy_s):
    late = create_builder(round_starts_s=(0, 200, 400, 1200, 1400), upload_times_s={2: 1199})
    for row in select_rows(late, events.TrainingFinished | events.ContributionSent, 2):
        row.time_us = 1199 * SECOND_US  # Its only step was applied at 425 s.
    add_computed_rows(late, busy_s)
    assert list_violated_rules(late) == [1]


def test_planned_training_far_above_every_real_one_hides_no_gap(late):
    late.settings = {"training": {"steps_per_round": 1}}
    late.facts["training_duration_s"] = 300.0  # Each real training took 30 s.
    assert not late.verify_files().get_check("P4").passed


def test_pass_window_far_above_every_pass_hides_no_gap(late):
    late.facts["pass_window_s"] = 10_000.0
    assert not late.verify_files().get_check("P4").passed


def test_lost_control_message_is_charged_to_one_transfer(late):
    """The fetch and the upload take 1 s each, and the loss counts as W/64, or 1.56 s."""
    remove_late_contacts(late, [0, 1])
    late.set_training_duration(1.0)
    late.contacts = [(*row[:3], 400, row[4]) if row[3] == 460 else row for row in late.contacts]
    late.add_ground_contact(0, 2, 600, 605.5)
    late.contacts = [row for row in late.contacts if row[2] != 1180]
    add_losses(late, 6, [(600, 605)])
    assert 2 in list_violated_rules(late)


def test_slightly_slowed_holders_repair_in_time(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    lose_copy(builder, 900)
    builder.add_fault("link_outage", [1, 2], 250, 900, rate_factor=0.99)
    builder.assert_violation("P3", "version 1 was on 2 live satellites' disks")


def test_older_payload_under_a_new_id_violates_p2(builder):
    add_computed_rows(builder)
    builder.assert_clean()
    digest = select_rows(builder, events.ContributionSent, 1)[0].payload_digest
    for row in select_rows(builder, events.ContributionRow, 2):
        if row.relay == 0:
            row.payload_digest = digest
    builder.manifests[3]["contributions"][0]["payload_digest"] = digest.hex()
    builder.assert_violation("P2", "had computed another payload")


def test_upload_that_a_relay_with_a_codec_calls_complete_is_compared(builder):
    builder.settings = {"training": {"update_codec_factory": "codec.py:create"}}
    for row in builder.history:
        if isinstance(row, events.ContributionSent | events.UploadSent):
            row.byte_count = 200
    add_computed_rows(builder)
    builder.assert_clean()
    for row in select_rows(builder, events.ContributionSent | events.UploadSent, 2):
        row.byte_count = 1  # The worker computed 200 bytes.
    assert not builder.verify_files().get_check("P4").passed


def schedule_round(builder, attachments):
    """Replace relay 0's gradients at 220 s by a schedule, and return the replaced row."""
    logged = select_rows(builder, events.GradientsSent, 1)[0]
    builder.history.remove(logged)
    builder.history += [
        events.GradientsScheduled(210 * SECOND_US, 0, 1, [logged.time_us], [0, 1]),
        events.ScheduleAccepted(210 * SECOND_US, 0, [0, 1], attachments),
    ]
    return logged


def test_scheduled_round_with_an_attachment_that_never_existed_violates_f3(builder):
    logged = schedule_round(builder, [7, 0])
    builder.history.insert(0, replace(logged, attachments=[7, 0]))
    for row in select_rows(builder, events.StepRow, 1):
        if row.sensor == 0:
            row.attachment = 7  # It has attachment 0 before and after, and never moves.
    assert not builder.verify_files().get_check("F3").passed


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_cold_start_excuses_only_the_gradients_of_its_interruption(builder, is_interrupted):
    schedule_round(builder, [0, 0])
    builder.events.append(events.ColdStarted(1000 * SECOND_US, "resume"))
    builder.transmissions = [row for row in builder.transmissions if row.time_us < 240 * SECOND_US]
    if not is_interrupted:
        builder.add_transmission(0, 1, 900, 901, 1)
    assert ("but did not log it" in builder.verify_files().format_text()) != is_interrupted


def test_planned_fault_after_the_training_excuses_no_unlogged_gradient(builder):
    schedule_round(builder, [0, 0])
    builder.add_fault("pause", [8], 310, 311)  # The training finished at 240 s.
    builder.assert_violation("F3", "but did not log it")


def test_repair_waits_for_holders_whose_links_carry_next_to_nothing(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    lose_copy(builder, 901)
    builder.add_fault("link_outage", [1, 2], 250, 900, rate_factor=1e-7)
    assert builder.verify_files().get_check("P3").passed


def test_repair_over_slowed_but_ample_crosslinks_is_due_in_three_windows(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    lose_copy(builder, 700)
    builder.add_fault("link_outage", [1, 2], 250, 900, rate_factor=0.5)
    builder.assert_violation("P3", "version 1 was on 2 live satellites' disks")
