"""Which satellites should be the replicas."""

from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.record import REPLICA_COUNT, Member


def propose_members(
    aggregator: int, successor: int | None, members: tuple[Member, ...], monitor: PeerMonitor
) -> tuple[Member, ...] | None:
    """Return the replica set that should follow `members`, or None while a probe is unanswered.

    It holds the aggregator and its successor, and keeps the members that still answer. A silent
    member stays only if no other satellite can take its position.
    """
    current = {member.satellite: member for member in members}
    required = [aggregator] if successor is None else [aggregator, successor]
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
