"""Reservations: rounds wait for a relay whose work has gone stale repeatedly (F2).

The relay asks with a nonce, and then trains on the latest version or a later one. The last round
in which that work is fresh waits for it, as long as P4 allows. Earlier rounds wait too, if the
remaining ones may be too short. Reservations are in the record, so a handoff keeps them.
"""

from collections.abc import Iterable

from orbitsplit.protocol.consensus.record import Reservation
from orbitsplit.protocol.messages import BootQuery
from orbitsplit.protocol.timing import Timing


class Reservations:
    def __init__(self, reservations: Iterable[Reservation]) -> None:
        self._by_relay = {item.relay: item for item in reservations}

    def apply_query(self, query: BootQuery, last_version: int) -> None:
        """Reserve the rounds up to the one after `last_version`. A query without a request cancels."""
        current, request = self._by_relay.get(query.relay), query.reservation
        if current and query.nonce < current.nonce:
            return
        if request is None:
            self.remove_relay(query.relay)
        elif current is None or query.nonce > current.nonce:
            self._by_relay[query.relay] = Reservation(
                query.relay, query.nonce, last_version, request.waiting_since_us, request.finish_us
            )

    def remove_relay(self, relay: int) -> None:
        self._by_relay.pop(relay, None)

    def remove_expired(self, latest_version: int) -> None:
        self._by_relay = {
            relay: item
            for relay, item in self._by_relay.items()
            if item.last_version >= latest_version
        }

    def list_due(self, latest_version: int, now_us: int, timing: Timing) -> list[Reservation]:
        """Return those that the open round waits for, the longest wait first."""
        due = (
            item
            for item in self._by_relay.values()
            if item.last_version == latest_version
            # P4 lets each of the remaining rounds last W.
            or item.finish_us
            > now_us + (item.last_version - latest_version) * timing.pass_window_us
        )
        return sorted(due, key=lambda item: (item.waiting_since_us, item.relay))

    def export_state(self) -> tuple[Reservation, ...]:
        return tuple(self._by_relay.values())
