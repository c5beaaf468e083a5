"""What the aggregator does next, as a pure function of its state.

An action that begins a write, offers the handoff or waits is final. Any other changes the state,
so the aggregator then chooses again, among the actions of lower priority.
"""

from enum import IntEnum, auto
from typing import NamedTuple


class Action(IntEnum):
    """In the order of priority."""

    SUPERSEDE_WRITE = auto()  # with the commit, if the close is due
    AWAIT_WRITE = auto()
    END_MEMBER_CHANGE = auto()
    UPDATE_SUCCESSOR = auto()
    REPEAT_OFFER = auto()
    READMIT_MEMBERS = auto()  # Until then, one more loss can cost the quorum.
    APPLY_QUEUE = auto()
    COMMIT_DUE_ROUND = auto()  # This write also ends a change of replicas.
    END_DEFERRED_MEMBER_CHANGE = auto()  # The commit that would have ended it was postponed.
    CHANGE_MEMBERS = auto()
    FLUSH_FOR_HANDOFF = auto()
    OFFER_HANDOFF = auto()
    # Rounds can be complete without pause, so a change of replicas or aggregator goes first.
    COMMIT_COMPLETE_ROUND = auto()
    # An empty round waits for a contribution, and a relay cannot train before its reply.
    WRITE_FOR_REPLIES = auto()
    SET_TIMER = auto()


class AggregatorState(NamedTuple):
    is_writing: bool = False
    can_supersede_write: bool = False
    is_changing_members: bool = False  # the last record is a joint one
    can_commit_end_change: bool = False  # a commit is due, and no replica awaits its readmission
    has_restarted_voter: bool = False
    is_handoff_due: bool = False  # and the successor is a replica
    has_flushed: bool = False
    is_successor_current: bool = False  # it has stored the last record
    is_handoff_offered: bool = False
    can_apply_queue: bool = False
    has_contribution: bool = False
    can_commit_early: bool = False  # under a commit rule other than the timer
    is_dirty: bool = False


def choose_next_action(state: AggregatorState, previous: Action | None = None) -> Action:
    """Return the first action after `previous` whose precondition holds in `state`."""
    preconditions = {
        Action.SUPERSEDE_WRITE: state.is_writing and state.can_supersede_write,
        Action.AWAIT_WRITE: state.is_writing,
        Action.END_MEMBER_CHANGE: state.is_changing_members and not state.can_commit_end_change,
        Action.UPDATE_SUCCESSOR: True,
        Action.REPEAT_OFFER: state.is_handoff_offered,
        Action.READMIT_MEMBERS: state.has_restarted_voter,
        Action.APPLY_QUEUE: state.can_apply_queue,
        Action.COMMIT_DUE_ROUND: state.has_contribution,
        Action.END_DEFERRED_MEMBER_CHANGE: state.is_changing_members,
        Action.CHANGE_MEMBERS: True,
        Action.FLUSH_FOR_HANDOFF: state.is_handoff_due and not state.has_flushed,
        Action.OFFER_HANDOFF: state.is_handoff_due and state.is_successor_current,
        Action.COMMIT_COMPLETE_ROUND: state.can_commit_early,
        Action.WRITE_FOR_REPLIES: (
            state.is_dirty and not state.has_contribution and not state.has_flushed
        ),
    }
    for action, is_applicable in preconditions.items():
        if is_applicable and (previous is None or action > previous):
            return action
    return Action.SET_TIMER
