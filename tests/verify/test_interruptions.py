"""Rows that a power loss removed are omissions. Everything else is still a violation."""

import msgspec
import pytest
from tests.protocol.harness import create_ground_scenario, create_trial
from tests.verify.test_repairs import lose_copy

from orbitsplit import load_run
from orbitsplit.records import events
from orbitsplit.records.layout import EVENT_LOG, WATERMARK_FILE
from orbitsplit.records.log import LogWriter
from orbitsplit.records.watermark import Watermark
from orbitsplit.units import SECOND_US, to_microseconds
from orbitsplit.verify.carriers.rule_results import RuleResults
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.verdict import Check

SYNCED_US, RESUME_US = 205 * SECOND_US, 399 * SECOND_US


@pytest.fixture
def resumed(builder):
    builder.events += [
        events.LogsInterrupted(RESUME_US, SYNCED_US, True),
        events.ColdStarted(RESUME_US, "resume"),
    ]
    return builder


def remove_rows(builder, row_type, start_s, end_s=399):
    builder.history = [
        row
        for row in builder.history
        if not (isinstance(row, row_type) and start_s <= row.time_us / SECOND_US < end_s)
    ]


def list_unconfirmed_promises(verdict):
    return [check.promise for check in verdict.checks if check.unconfirmed_count]


@pytest.fixture
def killed(builder):
    builder.events += [
        events.LogsInterrupted(RESUME_US, SYNCED_US, False),
        events.ColdStarted(RESUME_US, "resume"),
    ]
    return builder


def test_kill_leaves_no_omission(killed):
    assert not any(check.omissions for check in killed.assert_clean().checks)


@pytest.mark.parametrize(
    ("row_type", "expected_promises"),
    [(events.RelayRow, ["P2", "P4", "F3"]), (events.SensorRow, ["F3"])],
)
def test_history_rows_absent_after_a_kill_are_violations(killed, row_type, expected_promises):
    remove_rows(killed, row_type, 205)
    checks = killed.verify_files().checks
    assert [check.promise for check in checks if not check.passed] == expected_promises


def test_reboot_is_an_omission_even_if_no_row_is_known_to_be_absent(builder):
    builder.events.append(events.LogsInterrupted(RESUME_US, SYNCED_US, True))
    verdict = builder.assert_clean()
    assert [check.promise for check in verdict.checks if not check.omissions] == ["P3"]
    assert "from 205 s to 399 s" in verdict.get_check("P1").omissions[0]


@pytest.mark.parametrize(
    ("row_type", "start_s", "expected_promises"),
    [
        (events.RelayRow, 205, ["P2", "P4", "F3"]),
        (events.RelayRow, 246, ["P4"]),
        (events.SensorRow, 205, ["F3"]),
    ],
)
def test_lost_tail_is_an_omission(resumed, row_type, start_s, expected_promises):
    remove_rows(resumed, row_type, start_s)
    if start_s > 245:  # What the relays record when they boot.
        resumed.history += [
            events.ContributionLost(RESUME_US, row.relay, 1, row.payload_digest, "crash")
            for row in resumed.history
            if isinstance(row, events.ContributionSent) and row.base_version == 1
        ]
    assert list_unconfirmed_promises(resumed.assert_clean()) == expected_promises


@pytest.mark.parametrize(("start_s", "end_s"), [(0, 200), (400, 600)])
def test_rows_absent_outside_the_period_are_violations(resumed, start_s, end_s):
    remove_rows(resumed, events.RelayRow, start_s, end_s)
    verdict = resumed.verify_files()
    assert [check.promise for check in verdict.checks if not check.passed] == ["P2", "P4", "F3"]


@pytest.mark.parametrize(
    ("row_type", "promise", "fragment"),
    [
        (events.TrainingFinished, "P2", "finished no training"),
        (events.GradientsSent, "F3", "sent no gradient"),
    ],
)
def test_absent_row_before_a_surviving_row_of_its_relay_is_a_violation(
    resumed, row_type, promise, fragment
):
    remove_rows(resumed, row_type, 205)
    resumed.assert_violation(promise, fragment)


def test_wrong_row_inside_the_period_is_a_violation(resumed):
    remove_rows(resumed, events.RelayRow, 205)
    resumed.history.append(events.RelayAdopted(210 * SECOND_US, 0, 1, bytes(32)))
    resumed.assert_violation("P1", "but its digest is")


def test_lost_handoff_transmission_is_an_omission(resumed):
    del resumed.transmissions[0]
    assert list_unconfirmed_promises(resumed.assert_clean()) == ["F1"]


def test_delivery_over_lost_adoptions_is_an_omission(create_builder):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    remove_rows(builder, events.RelayRow, 0, 799)
    builder.assert_violation("P4", "no relay had version 1")
    builder = create_builder("resumed", round_starts_s=(0, 200, 400, 600, 800, 1000))
    remove_rows(builder, events.RelayRow, 0, 799)
    builder.events.append(events.LogsInterrupted(799 * SECOND_US, 0, True))
    check = builder.assert_clean().get_check("P4")
    assert any("no relay had version 1" in finding for finding in check.unconfirmed)


@pytest.mark.parametrize(
    ("name", "start_s", "is_excused"),
    [
        ("history/relay-0.log", 0, True),
        ("history/relay-0.log", 798, False),
        ("history/sensors-0.log", 0, False),
        ("links/satellite-0.log", 0, False),
        ("links/availability.log", 0, False),
    ],
)
def test_gap_of_one_log_excuses_only_its_own_rows(create_builder, name, start_s, is_excused):
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    remove_rows(builder, events.RelayRow, 0, 799)
    builder.events.append(events.LogsInterrupted(799 * SECOND_US, start_s * SECOND_US, True, name))
    check = builder.verify_files().get_check("P4")
    findings = check.unconfirmed if is_excused else check.violations
    assert any("no relay had version 1" in finding for finding in findings)
    assert any(name in omission for omission in check.omissions)


def test_lost_term_is_an_omission(resumed):
    del resumed.events[1:3]
    resumed.add_transmission(1, 2, 390, 391, 10)
    resumed.events.append(events.TermStarted(RESUME_US + 1, 1, "start", 0, 3000 * SECOND_US))
    assert list_unconfirmed_promises(resumed.assert_clean()) == ["F1"]


def test_job_that_has_not_resumed_is_judged_up_to_its_watermark(builder):
    builder.status = None
    remove_rows(builder, events.RelayRow, 205, 1000)
    builder.assert_violation("P2", "was never sent")
    watermark = msgspec.json.encode(Watermark(SYNCED_US, "earlier boot", {}))
    (builder.directory / WATERMARK_FILE).write_bytes(watermark)
    assert "from 205 s (" in builder.assert_clean().get_check("P2").omissions[0]


def test_gap_of_a_relay_without_contact_excuses_no_late_delivery(create_builder):
    """Relay 1 has no contact, so its lost rows cannot include an adoption of version 1."""
    builder = create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000))
    builder.contacts = [row for row in builder.contacts if "relay-1" not in row]
    remove_rows(builder, events.RelayRow, 0, 799)
    builder.events.append(events.LogsInterrupted(799 * SECOND_US, 0, True, "history/relay-1.log"))
    check = builder.verify_files().get_check("P4")
    assert any("no relay had version 1" in finding for finding in check.violations)


def add_log_gap(builder, name):
    builder.events.append(events.LogsInterrupted(799 * SECOND_US, 0, True, name))


def assert_finding(builder, promise, fragment, is_excused):
    check = builder.verify_files().get_check(promise)
    findings = check.unconfirmed if is_excused else check.violations
    assert any(fragment in finding for finding in findings)


@pytest.mark.parametrize(("satellite", "is_excused"), [(1, False), (3, True), (5, True)])
def test_gap_of_a_holder_excuses_no_late_repair(create_builder, satellite, is_excused):
    lose_copy(builder := create_builder(round_starts_s=(0, 200, 400, 600, 800, 1000)), 600)
    add_log_gap(builder, f"links/satellite-{satellite}.log")
    assert_finding(builder, "P3", "was due by 550 s", is_excused)


@pytest.mark.parametrize(("satellite", "is_excused"), [(0, True), (1, False), (5, False)])
def test_only_a_neighbors_gap_excuses_an_absent_handoff(builder, satellite, is_excused):
    builder.contacts = [
        row for row in builder.contacts if {*row[:2]} != {"satellite-1", "satellite-5"}
    ]
    del builder.transmissions[0]
    add_log_gap(builder, f"links/satellite-{satellite}.log")
    assert_finding(builder, "F1", "no handoff transmission", is_excused)


@pytest.mark.parametrize("has_deadline", [False, True])
def test_gap_of_a_merged_relay_excuses_no_short_version(create_builder, has_deadline):
    builder = create_builder(round_starts_s=(0, 250, 320, 570))
    rule = {"commit_rule": "buffer", "buffer_size": 6, "commit_deadline": has_deadline}
    builder.settings, builder.facts["round_duration_s"] = {"round": rule}, 250.0
    add_log_gap(builder, "history/relay-0.log")
    assert_finding(builder, "P2", "version 2 holds 2 contributions", is_excused=False)


@pytest.mark.parametrize(
    ("name", "delay_us", "expected_rules"),
    [
        ("history/sensors-0.log", 0, []),
        ("history/reader.log", 0, [1, 2, 3]),
        ("history/reader.log", 1, []),
        ("history/relay-0.log", 0, [1, 2, 4, 5]),
        ("history/relay-1.log", 0, [1, 2, 4]),
        ("links/satellite-0.log", 0, [1, 2, 4, 5]),
    ],
)
def test_carriers_rule_accepts_only_the_gaps_of_its_logs(tmp_path, name, delay_us, expected_rules):
    """Rule 5's wait is that of relay 0. Version 1 closes `delay_us` after the deadline."""
    create_trial(create_ground_scenario(tmp_path, "none"), 600).run(tmp_path / "run")
    with LogWriter(tmp_path / "run" / EVENT_LOG) as event_log:
        event_log.write([events.LogsInterrupted(RESUME_US, 0, True, name)])
    records = RunRecords(load_run(tmp_path / "run"))
    results = RuleResults(records, check := Check("P4", ""), lambda miss: True)
    deadline_us = to_microseconds(records.manifests[1].time_s) - delay_us
    for rule in (1, 2, 3, 4):
        results.report_miss(rule, 0, RESUME_US, (0, deadline_us), "late")
    results.report_miss(5, 0, RESUME_US, (0, deadline_us), "late", 0)
    assert check.unconfirmed == [f"rule {rule}: late" for rule in expected_rules]


@pytest.mark.parametrize("name", ["history/reader.log", "history/relay-0.log"])
def test_only_the_readers_gap_excuses_a_commit_that_a_relay_saw_late(create_builder, name):
    """Version 1 is committed 5 s before its deadline, and the relays adopt it 10 s later."""
    builder = create_builder(round_starts_s=(0, 295, 495, 695))
    builder.assert_clean()
    remove_rows(builder, events.ReaderAdopted, 200, 799)
    add_log_gap(builder, name)
    assert_finding(builder, "P4", "rule 3: version 1", is_excused="reader" in name)


@pytest.mark.parametrize("rule", [1, 3])
def test_readers_gap_excuses_no_round_that_closed_after_its_deadline(create_builder, rule):
    builder = create_builder(round_starts_s=(0, 395, 595, 795))
    remove_rows(builder, events.ReaderAdopted, 200, 799)
    add_log_gap(builder, "history/reader.log")
    assert_finding(builder, "P4", f"rule {rule}: ", is_excused=False)
