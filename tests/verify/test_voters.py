"""Only a fault that leaves a logged set of voters without a quorum exempts a stall. W = 100 s."""

import pytest
from tests.protocol.harness import WINDOW_S
from tests.seeded.promises import ViolationError
from tests.seeded.trial import Trial
from tests.verify.test_carriers import create_fault, postpone_method, run_trial
from tests.verify.test_progress import list_violated_rules

from orbitsplit import load_run
from orbitsplit.protocol.consensus.leader import TermLeader
from orbitsplit.protocol.custody.forwarder import Forwarder
from orbitsplit.records import events
from orbitsplit.records.format_history import FormatHistory
from orbitsplit.units import NEVER_US, SECOND_US
from orbitsplit.verify.checker import judge_records
from orbitsplit.verify.run_records import RunRecords

OLD, NEW, OTHER = (0, 1, 2, 3, 4), (0, 1, 2, 3, 5), (0, 1, 2, 4, 5)


@pytest.fixture
def stalled(create_builder):
    """Nothing commits from 400 s to 900 s, and satellites 2, 3 and 5 are paused meanwhile."""
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    builder.add_fault("pause", [2, 3, 5], 420, 880)
    add_voters(builder, 0, OLD)
    return builder


def add_voters(builder, time_s, *sets, incarnations=None):
    rows = [[(node, (incarnations or {}).get(node, 0)) for node in nodes] for nodes in sets]
    builder.events.append(events.VotersChanged(time_s * SECOND_US, (0, 1), rows))


@pytest.mark.parametrize(("change_s", "rules"), [(410, []), (890, [1, 3])])
def test_new_set_counts_only_from_the_start_of_its_change(stalled, change_s, rules):
    add_voters(stalled, change_s, OLD, NEW)
    stalled.events.append(events.ReplicasChanged(895 * SECOND_US, list(NEW)))
    assert list_violated_rules(stalled) == rules


def list_open_changes(builder):
    violations = builder.verify_files().get_check("P4").violations
    return [text for text in violations if "change of the voters" in text]


@pytest.mark.parametrize(("change_s", "count"), [(1, 1), (119, 1), (410, 0)])
def test_change_that_stays_open_despite_both_quorums_is_reported(stalled, change_s, count):
    """The pause leaves the new set without a quorum, which excuses the stall."""
    add_voters(stalled, change_s, OLD, NEW)
    add_voters(stalled, 935, NEW)
    assert len(list_open_changes(stalled)) == count


@pytest.mark.parametrize(("second_sets", "count"), [((OLD, OTHER), 1), ((NEW, OTHER), 0)])
def test_only_the_retirement_of_the_oldest_set_ends_a_change(create_builder, second_sets, count):
    builder = create_builder(round_starts_s=(0, 200, 400, 600))
    for time_s, sets in {0: [OLD], 10: [OLD, NEW], 250: second_sets, 500: [OTHER]}.items():
        add_voters(builder, time_s, *sets)
    assert len(list_open_changes(builder)) == count


@pytest.mark.parametrize(("incarnation", "rules"), [(0, []), (301_000, [1, 3])])
def test_restarted_replica_votes_only_in_its_new_incarnation(stalled, incarnation, rules):
    stalled.add_fault("crash", [4], 300, 301)
    add_voters(stalled, 310, OLD, incarnations={4: incarnation})
    stalled.events.append(events.ReplicasChanged(310 * SECOND_US, list(OLD)))
    stalled.events[5].end_us = 595 * SECOND_US  # The replacement is overdue from 600 s on.
    assert list_violated_rules(stalled) == rules


@pytest.mark.parametrize(("victim", "rules"), [(5, []), (None, [1, 3])])
def test_quorum_needs_routes_in_both_directions(create_builder, victim, rules):
    """The crosslinks are a one-way ring, which one paused satellite turns into a chain."""
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    ring = {(f"satellite-{index}", f"satellite-{(index + 1) % 6}") for index in range(6)}
    builder.contacts = [row for row in builder.contacts if row[4] != 10000 or row[:2] in ring]
    if victim:
        builder.add_fault("pause", [victim], 420, 880)
    assert list_violated_rules(builder) == rules


@pytest.mark.parametrize(("victims", "result"), [([2, 3, 5], "partial"), ([2, 3], "violated")])
def test_stall_before_format_6_is_not_judged_if_voters_may_be_lost(create_builder, victims, result):
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    builder.facts["format_version"] = 5
    builder.add_fault("pause", victims, 420, 880)
    assert builder.verify_files().get_check("P4").result == result


@pytest.mark.parametrize(
    "faults",
    [
        [("partition", [5], 450, 451)],
        [("partition", [5], 800, 880)],  # after the deadline
        [("pause", [2, 3, 5], 450, 451)],
        [("pause", [2, 3], 420, 600), ("pause", [5], 650, 880)],
    ],
)
def test_stall_before_format_6_is_reported_if_it_outlasts_the_faults(create_builder, faults):
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    builder.facts["format_version"] = 5
    for fault in faults:
        builder.add_fault(*fault)
    assert list_violated_rules(builder) == [1, 3]


@pytest.mark.parametrize(
    ("start_s", "duration_s", "result"),
    [
        (21 * WINDOW_S, 1, "violated"),
        (12 * WINDOW_S, 1, "violated"),
        (9 * WINDOW_S, 14 * WINDOW_S, "partial"),
    ],
)
def test_carried_stall_before_format_6_is_reported_unless_faults_can_explain_it(
    tmp_path, monkeypatch, start_s, duration_s, result
):
    postpone_method(monkeypatch, Forwarder, "_forward_bundles")
    with pytest.raises(ViolationError):
        run_trial(tmp_path, create_fault("partition", "server-4", start_s, duration_s=duration_s))
    records = RunRecords(load_run(tmp_path / "run"))
    monkeypatch.setattr(FormatHistory, "get_start_us", lambda _, number: NEVER_US * (number > 5))
    check = judge_records(records, False).get_check("P4")
    assert check.result == result


@pytest.mark.parametrize(("voters", "victims"), [((0, 1), []), ((0, 1, 2), [2])])
def test_logged_set_of_too_few_voters_exempts_nothing(create_builder, voters, victims):
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    add_voters(builder, 0, voters)
    builder.add_fault("pause", victims or [5], 420, 880)
    assert list_violated_rules(builder) == [1, 3]


@pytest.mark.parametrize(("victims", "rules"), [([2, 3], [1, 3]), ([1, 2, 3, 5], [])])
def test_replica_that_is_overdue_in_a_small_constellation_exempts_nothing(
    create_builder, victims, rules
):
    """Of six satellites, 4 has restarted long ago, and no term has admitted it again."""
    builder = create_builder(round_starts_s=(0, 200, 400, 900))
    add_voters(builder, 0, OLD)
    builder.add_fault("crash", [4], 50, 51)
    builder.add_fault("pause", victims, 420, 880)
    assert list_violated_rules(builder) == rules


def test_both_checkers_report_a_protocol_that_logs_no_change_as_complete(monkeypatch):
    report_voters = TermLeader._report_voters
    logged_sets = []

    def report_initial_voters_too(leader, *voter_sets):
        logged_sets.extend(filter(None, voter_sets))
        report_voters(leader, logged_sets[0], *voter_sets)

    monkeypatch.setattr(TermLeader, "_report_voters", report_initial_voters_too)
    with pytest.raises(ViolationError, match="P4: the change of the voters") as raised:
        Trial(4).run(compares_checkers=True)
    assert not [text for text in raised.value.args if text.startswith("disagreement")]
