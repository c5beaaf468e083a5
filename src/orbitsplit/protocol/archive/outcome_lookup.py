"""The outcome of a contribution whose relay has since sent one with a later base.

A relay whose disk was rolled back asks for it. The record keeps only each relay's last outcome,
but a merged contribution is in the manifest of one of the versions that followed its base. The
holders of those versions search them. Before a version counts as lost, every satellite is asked.
"""

from dataclasses import dataclass, field

from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.archive.layout import list_sources
from orbitsplit.protocol.consensus.record import Outcome
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ContributionHeader, ManifestQuery, ManifestReply
from orbitsplit.protocol.network import Network
from orbitsplit.units import NEVER_US


@dataclass
class Search:
    gateway: int
    header: ContributionHeader
    merged: Outcome | None  # under the contribution's id, with any payload
    unsearched: dict[int, set[int]] = field(default_factory=dict)  # with the awaited sources
    missing: set[int] = field(default_factory=set)  # on none of the sources
    # A drifting core never has all sources in reach at once, so their replies accumulate.
    answered: set[int] = field(default_factory=set)
    expires_us: int = NEVER_US  # of the query to every satellite, once it is sent

    def is_finished(self) -> bool:
        return self.merged is not None or not self.unsearched


class OutcomeLookup:
    def __init__(
        self, context: NodeContext, network: Network, ledger: Ledger, index: ArchiveIndex
    ) -> None:
        self._context = context
        self._network = network
        self._ledger = ledger
        self._index = index
        self._searches: dict[int, Search] = {}  # by relay

    def find_outcome(self, gateway: int, header: ContributionHeader) -> Outcome | None:
        """Return the outcome, or None after asking the holders. A repeated call asks them again."""
        ledger, search = self._ledger, self._searches.get(header.relay)
        if search is None or search.header != header:
            search = Search(gateway, header, ledger.find_recorded_merge(header))
            search.unsearched = {number: set() for number in ledger.list_archived_merges(header)}
            self._searches[header.relay] = search
        context, is_broadcast = self._context, search.expires_us != NEVER_US
        if search.missing and not (search.unsearched or search.merged or is_broadcast):
            satellites = context.environment.node_table.core_nodes
            search.unsearched = {number: set(satellites) for number in sorted(search.missing)}
            search.missing = set()
            search.expires_us = context.now_us + context.timing.outcome_timeout_us
        elif search.is_finished() or context.now_us >= search.expires_us:
            del self._searches[header.relay]
            has_lost_version = bool(search.missing or search.unsearched)
            return ledger.derive_outcome(header, search.merged, has_lost_version)
        elif not is_broadcast:
            for number in search.unsearched:
                sources = set(list_sources(self._index.archive, number))
                search.unsearched[number] = sources - search.answered or sources
        search.gateway = gateway
        query = ManifestQuery(header.relay, header.base_version, tuple(search.unsearched))
        self._network.multicast(set().union(*search.unsearched.values()), query)
        return None

    def handle_reply(self, source: int, reply: ManifestReply) -> Search | None:
        """Return the search that `reply` finishes, if any."""
        search = self._searches.get(reply.relay)
        if not search or search.header.base_version != reply.base_version or search.is_finished():
            return None
        search.merged = reply.merged
        search.answered.add(source)
        for number, sources in list(search.unsearched.items()):
            sources.discard(source)
            if number in reply.searched_numbers or not sources:
                search.missing.update({number}.difference(reply.searched_numbers))
                del search.unsearched[number]
        if not search.is_finished():
            return None
        self._context.count_branch("outcome_from_archive")
        return search
