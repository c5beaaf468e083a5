"""Which satellites were involved in the open round at a given time."""

import bisect
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter

import numpy as np

from orbitsplit.records.events import ReplicasChanged, TermStarted
from orbitsplit.records.node_table import NodeTable
from orbitsplit.verify.contact_table import ContactTable
from orbitsplit.verify.links import Transmissions

_get_time_us = attrgetter("time_us")


class Roles:
    """`terms` and `replica_sets` must be in time order.

    `read_transmissions` yields at least those in a closed range of times.
    """

    def __init__(
        self,
        terms: Sequence[TermStarted],
        replica_sets: Sequence[ReplicasChanged],
        read_transmissions: Callable[[int, int], Iterable[Transmissions]],
        contacts: ContactTable | None,
        node_table: NodeTable,
        pass_window_us: int,
    ) -> None:
        self._terms = terms
        self._replica_sets = replica_sets
        self._read_transmissions = read_transmissions
        self._contacts, self._node_table = contacts, node_table
        self._window_us = pass_window_us

    def find_aggregator(self, time_us: int) -> int | None:
        index = bisect.bisect_right(self._terms, time_us, key=_get_time_us)
        return self._terms[index - 1].satellite if index else None

    def list_replica_sets(self, time_us: int) -> Sequence[ReplicasChanged]:
        """Return the set at `time_us`, and the next, to which a change may be in progress.

        The result is empty before the first logged set: format 1 does not log the initial one.
        """
        index = bisect.bisect_right(self._replica_sets, time_us, key=_get_time_us)
        return self._replica_sets[index - 1 : index + 1] if index else ()

    def is_involved(self, satellite: int, start_us: int, end_us: int) -> bool:
        """Return whether a fault of `satellite` in the range can have delayed the round.

        It can if the satellite was the aggregator, a replica or a gateway, or if it had carried
        the round's data within W.
        """
        first = bisect.bisect_right(self._replica_sets, start_us, key=_get_time_us) - 1
        if first < 0 or self._contacts is None:
            return True
        last = bisect.bisect_right(self._replica_sets, end_us, key=_get_time_us)
        if satellite == self.find_aggregator(start_us) or any(
            satellite in row.satellites for row in self._replica_sets[first : last + 1]
        ):
            return True
        own = self._contacts.select_overlapping(start_us, end_us).select_source(satellite)
        if self._node_table.is_relay(own.destination).any():
            return True
        start_us -= self._window_us
        return any(
            np.any(
                links.is_round_traffic
                & ((links.source == satellite) | (links.destination == satellite))
                & (links.start_us <= end_us)
                & (links.end_us >= start_us)
            )
            for links in self._read_transmissions(start_us, end_us)
        )
