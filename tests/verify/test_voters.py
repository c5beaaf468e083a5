"""Only a fault that leaves a logged set of voters without a quorum exempts a stall. W = 100 s."""

import pytest
from tests.verify.test_progress import list_violated_rules

from orbitsplit.records import events
from orbitsplit.units import SECOND_US

OLD, NEW = (0, 1, 2, 3, 4), (0, 1, 2, 3, 5)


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
