"""Which satellites should be the replicas."""

from collections.abc import Sequence

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import QUORUM_SIZE, REPLICA_COUNT, Member


def propose_members(
    aggregator: int,
    successor: int | None,
    members: tuple[Member, ...],
    monitor: PeerMonitor,
    by_distance: Sequence[int] = (),
) -> tuple[Member, ...] | None:
    """Return the replica set that should follow `members`, or None while a probe is unanswered.

    It holds the aggregator and its successor, and keeps the members that still answer. A silent
    member stays only if no other satellite can take its position. If `by_distance` is given, its
    first usable satellites complete a quorum with the aggregator.
    """
    current = {member.satellite: member for member in members}
    required = [aggregator] if successor is None else [aggregator, successor]
    if by_distance:
        required = monitor.fill_domains(required, by_distance, len(required) + QUORUM_SIZE - 1)
    chosen = monitor.fill_domains(required, current, REPLICA_COUNT)
    proposed = [
        current[satellite]
        if satellite in current and not monitor.has_restarted(current[satellite])
        else monitor.probe_member(satellite)
        for satellite in chosen
    ]
    answered = [member for member in proposed if member is not None]
    if len(answered) < len(proposed):
        return None
    answered += [member for member in members if member.satellite not in chosen]
    return tuple(sorted(answered[:REPLICA_COUNT]))


def replace_failed_members(
    aggregator: int, members: tuple[Member, ...], lagging: Sequence[Member], monitor: PeerMonitor
) -> tuple[Member, ...] | None:
    """Return a different replica set if one of `lagging` has failed, else None.

    Only the silent ones are probed. Each reply makes the aggregator repeat its write, which would
    congest a slow replica's links for good.
    """
    has_failed_member = False
    for member in lagging:
        if monitor.is_suspected(member.satellite) or monitor.has_restarted(member):
            has_failed_member = True
        elif monitor.is_silent(member.satellite):
            monitor.probe_member(member.satellite)
    proposed = propose_members(aggregator, None, members, monitor) if has_failed_member else None
    return None if proposed == members else proposed
