"""The order of the aggregator's actions, without a simulation."""

import itertools

import pytest

from orbitsplit.protocol.aggregation.actions import Action, AggregatorState, choose_next_action
from orbitsplit.protocol.round_deadline import RoundDeadline

UNCONDITIONAL_ACTIONS = {Action.UPDATE_SUCCESSOR, Action.CHANGE_MEMBERS, Action.SET_TIMER}
ALL_STATES = [
    AggregatorState(*values)
    for values in itertools.product([False, True], repeat=len(AggregatorState._fields))
]


def list_actions(state):
    actions = [choose_next_action(state)]
    while actions[-1] not in (Action.AWAIT_WRITE, Action.SET_TIMER):
        actions.append(choose_next_action(state, actions[-1]))
    return actions


def test_only_a_superseding_commit_begins_during_a_write():
    for state in ALL_STATES:
        if state.is_writing:
            expected = [Action.SUPERSEDE_WRITE] * state.can_supersede_write + [Action.AWAIT_WRITE]
            assert list_actions(state) == expected


def test_no_optional_write_follows_the_flush_for_a_handoff():
    optional = {Action.FLUSH_FOR_HANDOFF, Action.WRITE_FOR_REPLIES}
    for state in ALL_STATES:
        assert not state.has_flushed or optional.isdisjoint(list_actions(state))


@pytest.mark.parametrize(
    ("true_fields", "expected_actions"),
    [
        ("", []),
        ("is_dirty", [Action.WRITE_FOR_REPLIES]),
        ("is_dirty has_contribution", [Action.COMMIT_DUE_ROUND]),
        ("is_handoff_due has_flushed", []),
        (
            "is_changing_members can_commit_end_change has_contribution",
            [Action.COMMIT_DUE_ROUND, Action.END_DEFERRED_MEMBER_CHANGE],
        ),
        (
            "is_handoff_due is_successor_current can_commit_early",
            [Action.FLUSH_FOR_HANDOFF, Action.OFFER_HANDOFF, Action.COMMIT_COMPLETE_ROUND],
        ),
        (
            "has_restarted_voter has_contribution",
            [Action.READMIT_MEMBERS, Action.COMMIT_DUE_ROUND],
        ),
    ],
)
def test_order_of_actions(true_fields, expected_actions):
    actions = list_actions(AggregatorState(**dict.fromkeys(true_fields.split(), True)))
    assert [item for item in actions if item not in UNCONDITIONAL_ACTIONS] == expected_actions


def test_round_is_overdue_one_window_before_its_deadline():
    deadline = RoundDeadline(opened_us=50, pass_window_us=100)
    assert deadline.commit_us == 350
    assert not deadline.is_overdue(250)
    assert deadline.is_overdue(251)
