"""Which satellites were involved in the open round at a given time."""

import bisect
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

import numpy as np

from orbitsplit.records.events import ReplicasChanged, TermStarted, VotersChanged
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import NEVER_US
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.links import Transmissions

_get_time_us = attrgetter("time_us")


class Roles:
    """`terms`, `replica_sets` and `voter_rows` must be in time order.

    `read_transmissions` yields at least those in a closed range of times. `has_link_gap` returns
    whether a link log has lost synced rows of one.
    """

    def __init__(
        self,
        terms: Sequence[TermStarted],
        replica_sets: Sequence[ReplicasChanged],
        voter_rows: Sequence[VotersChanged],
        read_transmissions: Callable[[int, int], Iterable[Transmissions]],
        has_link_gap: Callable[[int, int], bool],
        contacts: ContactTable | None,
        node_table: NodeTable,
        pass_window_us: int,
    ) -> None:
        self._terms = terms
        self._replica_sets, self._voter_rows = replica_sets, voter_rows
        self._read_transmissions, self._has_link_gap = read_transmissions, has_link_gap
        self._contacts, self._node_table = contacts, node_table
        self._window_us = pass_window_us

    def find_aggregator(self, time_us: int) -> int | None:
        index = bisect.bisect_right(self._terms, time_us, key=_get_time_us)
        return self._terms[index - 1].satellite if index else None

    def list_replicas(self, time_us: int) -> list[int]:
        """Return the last complete set. Format 1 does not log the initial one."""
        index = bisect.bisect_right(self._replica_sets, time_us, key=_get_time_us)
        return self._replica_sets[index - 1].satellites if index else []

    def list_voter_sets(self, time_us: int) -> list[dict[int, int]]:
        """Return the sets of which a write needs a quorum each, with each voter's boot time.

        Before format 6, they are derived: the last complete set, whose members had booted by then,
        and the next one, to which a change may be in progress.
        """
        if index := bisect.bisect_right(self._voter_rows, time_us, key=_get_time_us):
            return [
                {satellite: incarnation * 1000 for satellite, incarnation in voters}
                for voters in self._voter_rows[index - 1].voter_sets
            ]
        index = bisect.bisect_right(self._replica_sets, time_us, key=_get_time_us)
        return [
            dict.fromkeys(row.satellites, row.time_us if row.time_us <= time_us else NEVER_US)
            for row in (self._replica_sets[index - 1 : index + 1] if index else ())
        ]

    def list_change_times_us(self, start_us: int, end_us: int) -> list[int]:
        """Return when the voters changed, after `start_us` and until `end_us`."""
        return [
            row.time_us
            for rows in (self._voter_rows, self._replica_sets)
            for row in rows[
                slice(*(bisect.bisect_right(rows, t, key=_get_time_us) for t in (start_us, end_us)))
            ]
        ]

    def is_involved(self, satellite: int, start_us: int, end_us: int) -> bool:
        """Return whether a fault of `satellite` in the range can have delayed the round.

        It can if the satellite was the aggregator, a replica or a gateway, or if it had carried
        the round's data within W.
        """
        if not self.list_replicas(start_us) or self._contacts is None:
            return True
        if satellite == self.find_aggregator(start_us) or any(
            satellite in voters
            for time_us in (start_us, *self.list_change_times_us(start_us, end_us))
            for voters in self.list_voter_sets(time_us)
        ):
            return True
        own = self._contacts.select_overlapping(start_us, end_us).select_source(satellite)
        if self._node_table.is_relay(own.destination).any():
            return True
        start_us -= self._window_us
        return self._has_link_gap(start_us, end_us) or any(
            np.any(
                links.is_round_traffic
                & ((links.source == satellite) | (links.destination == satellite))
                & (links.start_us <= end_us)
                & (links.end_us >= start_us)
            )
            for links in self._read_transmissions(start_us, end_us)
        )
