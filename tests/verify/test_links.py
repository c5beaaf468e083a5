"""F1 and F2 on a constructed run. Relay nodes are 6 and 7; 256 kbit/s is 32,000 bytes a second."""

import numpy as np
import pytest
from msgspec.structs import replace

from orbitsplit.records import events
from orbitsplit.units import SECOND_US
from orbitsplit.verify import budgets, intervals


@pytest.fixture
def late(builder):
    """The successor's term begins 10 s after the aggregator has set."""
    builder.events[2] = replace(builder.events[2], time_us=310 * SECOND_US)
    return builder


def test_f1_reports_margin(builder):
    assert builder.assert_clean().get_check("F1").measures["min_margin_s"] == 20


def test_f1_late_handoff(late):
    late.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_f1_accepts_a_rotation_only_without_round_handoff(builder):
    builder.events[1].mechanism = builder.events[2].cause = "rotation"
    builder.assert_violation("F1", "by rotation at 280 s, but round.handoff = true")
    builder.settings = {"round": {"handoff": False}}
    assert builder.assert_clean().get_check("F1").measures["timely_rotation_count"] == 1


def fork_handoff_setting(builder, has_handoff_before, version):
    builder.settings = {
        "round": {"handoff": not has_handoff_before},
        "before_fork": [{"version": version, "round": {"handoff": has_handoff_before}}],
    }


def test_f1_judges_a_late_handoff_under_either_setting(late):
    fork_handoff_setting(late, True, 99)
    late.assert_violation("F1", "satellite-0 set at 300 s while it held the round")
    fork_handoff_setting(late, False, 0)
    late.assert_violation("F1", "satellite-0 set at 300 s while it held the round")
    fork_handoff_setting(late, True, 0)
    late.assert_violation("F1", "satellite-0 set at 300 s while it held the round")


def test_f1_counts_a_handoff_before_a_fork_as_a_handoff(builder):
    fork_handoff_setting(builder, True, 99)
    measures = builder.assert_clean().get_check("F1").measures
    assert (measures["timely_handoff_count"], measures["timely_rotation_count"]) == (1, 0)
    builder.events[1].mechanism = builder.events[2].cause = "rotation"
    builder.assert_violation("F1", "by rotation at 280 s, but round.handoff = true")


def test_f1_no_handoff(builder):
    del builder.events[1:3]
    builder.assert_violation("F1", "no other term began")


def test_f1_satellite_fault_exempts_but_relay_fault_does_not(late):
    late.add_fault("pause", [6], 275, 290)
    late.assert_violation("F1", "set at 300 s")
    late.add_fault("pause", [1], 275, 290)  # Another satellite could have been the successor.
    late.assert_violation("F1", "set at 300 s")
    late.add_fault("pause", [0], 275, 300)
    counts = late.assert_clean().get_check("F1").measures["late_handoff_counts"]
    assert counts == {"a satellite fault intervened": 1}


def test_f1_fault_more_than_one_window_before_setting_exempts_nothing(late):
    late.add_fault("crash", [4], 199)
    late.add_fault("pause", [0], 100, 110)
    late.assert_violation("F1", "set at 300 s")


def test_f1_term_that_starts_just_before_the_setting_needs_a_fault(late):
    late.events[0] = replace(late.events[0], time_us=299 * SECOND_US)
    late.events[1].time_us = 299 * SECOND_US
    late.add_transmission(0, 1, 300, 301, 5000, "handoff")
    late.assert_violation("F1", "set at 300 s")
    late.events.append(events.ColdStarted(298 * SECOND_US, "quorum_lost"))
    assert late.verify_files().get_check("F1").passed


def test_f1_aggregator_over_no_region(late):
    late.events[0] = events.TermStarted(20 * SECOND_US, 2, "takeover", -1, 20 * SECOND_US)
    assert "over no region" in late.assert_clean().get_check("F1").detail
    late.events[0] = events.TermStarted(SECOND_US, 0, "start", -1, SECOND_US)
    late.assert_violation("F1", "over no region, but it had contact with a relay")


def test_f1_loss_excuses_half_a_window(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800))
    builder.add_fault("crash", [4], 290)
    builder.events[2].time_us = 350 * SECOND_US
    builder.assert_violation("F1", "set at 300 s")
    builder.events.append(events.HandoffArrived(300 * SECOND_US, 1, 0))
    builder.assert_clean()
    builder.events[2].time_us += 1
    builder.assert_violation("F1", "set at 300 s")


def test_f1_exemption_within_the_promises_lasts_at_most_three_windows(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800))
    builder.add_fault("link_outage", [0], 290, 700, rate_factor=0.01)
    builder.events[2].time_us = 600 * SECOND_US
    builder.assert_clean()
    builder.events[2].time_us += 1
    builder.assert_violation("F1", "set at 300 s")
    builder.add_fault("partition", [5], 500, 510)
    builder.assert_violation("F1", "set at 300 s")
    builder.add_fault("partition", [1], 500, 510)
    builder.assert_clean()


def test_f1_fault_of_an_uninvolved_satellite_exempts_nothing(late):
    late.add_fault("crash", [5], 290)
    late.assert_violation("F1", "set at 300 s")


def test_f1_message_loss_excuses_half_a_window_only_after_a_timely_arrival(late):
    late.events.append(events.HandoffArrived(300 * SECOND_US, 1, 0))
    late.settings = {"links": {"loss_fraction": 0.01}}
    late.events[2].time_us = 350 * SECOND_US
    late.assert_clean()
    late.events[2].time_us += 1
    late.assert_violation("F1", "set at 300 s")
    late.events[2].time_us -= 1
    late.events[-1].time_us += 1
    late.assert_violation("F1", "set at 300 s")


@pytest.mark.parametrize(("victim", "is_kept"), [(None, False), (5, False), (2, True), (4, True)])
def test_f1_repeated_handoff_needs_a_fault_of_an_involved_satellite(builder, victim, is_kept):
    builder.settings = {"links": {"loss_fraction": 0.01}}
    builder.events.append(events.HandoffStarted(250 * SECOND_US, 0, 2, 300 * SECOND_US, 2))
    if victim is not None:
        builder.add_fault("pause", [victim], 251, 260)
    violations = builder.verify_files().get_check("F1").violations
    assert ["to satellite-2 was repeated at 270 s" in text for text in violations] == (
        [] if is_kept else [True]
    )


def test_f1_handoff_that_ends_in_a_takeover(builder):
    builder.events[2].cause = "takeover"
    builder.assert_violation("F1", "started no term: satellite-1 began one by takeover")


def test_f1_does_not_apply_before_the_first_pass_ends(create_builder):
    builder = create_builder(round_starts_s=(0, 200))
    del builder.events[1:3], builder.transmissions[0]
    verdict = builder.assert_clean()
    assert verdict.get_check("F1").to_dict()["result"] == "not_applicable"
    assert verdict.get_check("P1").to_dict()["result"] == "kept"
    assert "F1 n/a" in verdict.format_text()
    assert verdict.format_result() == "no violation; did not apply: F1"


def test_f1_latency_exempts_nothing_if_the_term_allows_for_it(late):
    late.settings = {"links": {"impairments": [{"tier": "crosslink", "latency_s": 0.1}]}}
    late.assert_violation("F1", "set at 300 s")


def test_f1_cold_start_exempts_only_if_the_fleet_stopped_before_the_setting(builder):
    builder.events[1:3] = [events.TermStarted(400 * SECOND_US, 1, "start", 0, 3000 * SECOND_US)]
    builder.assert_violation("F1", "set at 300 s")
    builder.events.append(events.ColdStarted(399 * SECOND_US, "resume"))
    assert "stopped for a cold start" in builder.assert_clean().get_check("F1").detail
    builder.add_transmission(0, 2, 350, 351, 100)
    builder.assert_violation("F1", "set at 300 s")


def test_f1_no_pass_to_hand_off_to(late):
    late.contacts = [row for row in late.contacts if row[2] != 250]
    assert "no other satellite had a pass" in late.verify_files().get_check("F1").detail


@pytest.mark.parametrize("rise_s", [300 + 4 * 3600 - 1, 300 + 4 * 3600])
def test_f1_any_later_pass_needs_a_handoff(late, rise_s):
    late.contacts = [row for row in late.contacts if row[2] != 250]
    late.add_ground_contact(0, 1, rise_s, rise_s + 100)
    late.assert_violation("F1", "set at 300 s")


@pytest.mark.parametrize(
    ("victim", "term_s", "is_kept"), [(1, 610, True), (1, 611, False), (5, 610, False)]
)
def test_f1_clock_stops_only_while_the_successor_is_cut_off(
    create_builder, victim, term_s, is_kept
):
    """Satellite 2 serves the relays, so the partition of 10 s is no exemption of P4."""
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800))
    for relay in (0, 1):
        builder.add_ground_contact(relay, 2, 400, 700)
    builder.add_fault("link_outage", [0], 290, 700, rate_factor=0.01)
    builder.add_fault("partition", [victim], 500, 510)
    builder.events[2].time_us = term_s * SECOND_US
    assert builder.verify_files().get_check("F1").passed == is_kept


def test_f1_planned_partition_that_ends_before_the_setting_exempts_nothing(late):
    for row in [row for row in late.contacts if row[4] == 10000 and "satellite-1" in row]:
        late.contacts.remove(row)
        late.contacts += [(*row[:2], 0, 275, row[4]), (*row[:2], 295, *row[3:])]
    late.assert_violation("F1", "set at 300 s")


def test_f1_reported_setting_time_after_the_end_of_the_job(builder):
    del builder.events[1:3]
    builder.events[0].pass_end_us = 10_000 * SECOND_US
    builder.assert_violation("F1", "its pass over region 0 ended at 300 s")


def test_f1_loss_exempts_lateness_but_not_a_missing_transmission(late):
    late.settings = {"links": {"loss_fraction": 0.1}}
    late.events.append(events.HandoffArrived(272 * SECOND_US, 1, 0))
    assert (
        "1 late: the handoff arrived in time, but the crosslinks lose messages"
        in late.assert_clean().get_check("F1").detail
    )
    late.transmissions[0] = replace(late.transmissions[0], destination_node=2)
    late.assert_violation("F1", "no handoff transmission had reached it")


def test_f1_reported_setting_time_must_match_the_contacts(late):
    late.events[0] = replace(late.events[0], pass_end_us=320 * SECOND_US)
    late.assert_violation("F1", "had no contact with region 0")


@pytest.mark.parametrize(
    "transmission", [(6, 0, 299, 300.001, 10), (6, 1, 249.9, 251, 10), (6, 2, 100, 101, 10)]
)
def test_f2_outside_contact(builder, transmission):
    builder.add_transmission(*transmission)
    builder.assert_violation("F2", "is outside every contact")


@pytest.mark.parametrize(("start_s", "queue_end_s"), [(3590, None), (3605, 3605), (3605, 3604)])
@pytest.mark.parametrize(
    ("migration_s", "failure_fraction", "source", "close_s", "is_violation"),
    [
        (3700, 0.1, 0, 3600, False),
        (3700, 0.1, 0, 3603, False),  # The next hour's draw ends the contact early.
        (3700, 0.1, 0, 3599, True),
        (3700, 0.1, 6, 3600, True),
        (3700, 0.0, 0, 3600, True),
        (3500, 0.1, 0, 3600, True),
    ],
)
def test_f2_earlier_release_emptied_a_crosslink_queue_after_the_full_hour(
    builder, start_s, queue_end_s, migration_s, failure_fraction, source, close_s, is_violation
):
    builder.settings = {"links": {"contact_failure_fraction": failure_fraction}}
    builder.facts |= {
        "initial_format_version": 4,
        "migration": {"first_version": 1, "time_us": migration_s * SECOND_US},
    }
    builder.contacts.append(("satellite-0", "satellite-1", 3550, close_s, 10000))
    builder.add_ground_contact(0, 1, 3550, close_s)
    builder.add_transmission(source, 1, start_s, 3610, 1000)
    if queue_end_s:
        builder.add_transmission(source, 1, 3595, queue_end_s, 1000)
        is_violation |= queue_end_s < start_s
    assert ("is outside every contact" in builder.verify_files().format_text()) == is_violation


def test_f2_contact_may_span_several_rows(builder):
    builder.add_ground_contact(0, 2, 100, 110)
    builder.add_ground_contact(0, 2, 110, 120)
    builder.add_transmission(6, 2, 109, 111, 1000)
    builder.assert_clean()


def test_f2_back_to_back_at_the_full_rate(builder):
    builder.add_transmission(6, 0, 100, 101, 32000)
    builder.add_transmission(6, 0, 101, 102, 32000)
    builder.assert_clean()


@pytest.mark.parametrize(
    "transmissions",
    [[(100, 101, 32001)], [(100, 100, 1)], [(100, 101, 20000), (100.999, 101.999, 20000)]],
)
def test_f2_link_rate(builder, transmissions):
    for transmission in transmissions:
        builder.add_transmission(6, 0, *transmission)
    builder.assert_violation("F2", "the link from relay-0 to satellite-0 exceeded 256 kbit/s")


@pytest.mark.parametrize(
    ("key", "links"),
    [
        ("satellite_uplink_kbit_s", [(6, 0), (7, 0)]),
        ("satellite_downlink_kbit_s", [(0, 6), (0, 7)]),
    ],
)
def test_f2_shared_budget(builder, key, links):
    for link in links:
        builder.add_transmission(*link, 100, 101, 25000)
    builder.settings = {"links": {key: 400.0}}
    builder.assert_clean()
    builder.settings = {"links": {key: 399.9}}
    builder.assert_violation("F2", f"satellite-0 exceeded links.{key} = 399.9")


def test_f2_reduced_rate(builder):
    builder.add_fault("link_outage", [6], 100, 110, rate_factor=0.5)
    builder.add_transmission(6, 0, 99, 100, 32000)
    builder.add_transmission(6, 0, 100, 101, 16000)
    builder.assert_clean()
    builder.add_transmission(6, 0, 109.5, 110.5, 17000)
    builder.assert_violation("F2", "exceeded 128 kbit/s")


def test_f2_partition_cuts_only_crosslinks_between_its_sides(builder):
    builder.add_fault("partition", [0, 2], 100, 110)
    builder.add_transmission(0, 2, 101, 102, 100)
    builder.add_transmission(0, 6, 101, 102, 100)
    builder.assert_clean()
    builder.add_transmission(3, 2, 101, 102, 100)
    builder.assert_violation("F2", "the partition at 100 s had cut")


@pytest.mark.parametrize(
    ("kind", "subject"), [("version", "adopted versions"), ("upload", "merged contributions")]
)
def test_f2_transfer_without_transmission(builder, kind, subject):
    builder.transmissions.remove(next(row for row in builder.transmissions if row.kind == kind))
    builder.assert_violation("F2", f"relay-0 has 3 {subject}")


def test_batches_of_groups_change_no_result(monkeypatch):
    generator = np.random.default_rng(0)
    groups, starts_us, lengths_us = generator.integers(0, [[12], [900], [90]], (3, 100))
    ends_us, loads = starts_us + lengths_us, generator.uniform(0.2, 0.7, 100)

    def compute_results():
        peak_load, excesses = budgets._sweep_loads(groups, starts_us, ends_us, loads)
        majority = intervals.intersect_majority(groups, starts_us, ends_us, 12)
        return excesses, peak_load, majority

    expected = compute_results()
    monkeypatch.setattr(intervals, "GROUP_BATCH_ROW_COUNT", 5)
    assert len(intervals.split_groups(groups)) > 5
    assert all(expected)
    assert compute_results() == expected
