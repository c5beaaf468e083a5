"""P2: the relays' payloads, compared with the workers' results."""

from orbitsplit.verify.run_records import RunRecords, format_time
from orbitsplit.verify.verdict import Check


def check_computed_payloads(records: RunRecords, check: Check) -> None:
    """Require that a relay sends the result of its training from that base version, and no other.

    A crash can remove the row of a result that is already on the relay's disk.
    """
    for (contribution_id, digest), sent in records.sent_contributions.items():
        rows = records.computed_trainings.get((sent.relay, sent.base_version), ())
        times_us = [
            row.time_us for row in rows if row.payload_digest and row.time_us <= sent.time_us
        ]
        node = records.node_table.get_relay_node(sent.relay)
        if (
            times_us
            and all(row.payload_digest != sent.payload_digest for row in rows)
            and not records.faults.has_crashed(node, max(times_us), sent.time_us)
        ):
            check.add_violation(
                f"{contribution_id} was sent with digest {digest}, but the training that ended at "
                f"{format_time(max(times_us))} had computed another payload"
            )
