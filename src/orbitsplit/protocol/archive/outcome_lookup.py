"""The outcome of a contribution whose relay has since sent one with a later base.

A relay whose disk was rolled back asks for it. The record keeps only each relay's last outcome,
but a merged contribution is in the manifest of one of the versions that followed its base. The
holders of those versions search them.
"""

from dataclasses import dataclass, field

from orbitsplit.protocol.aggregation.ledger import Ledger
from orbitsplit.protocol.archive.index import ArchiveIndex
from orbitsplit.protocol.archive.layout import list_sources
from orbitsplit.protocol.consensus.record import Outcome
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import ContributionHeader, ManifestQuery, ManifestReply
from orbitsplit.protocol.network import Network


@dataclass
class Search:
    gateway: int
    header: ContributionHeader
    merged: Outcome | None  # under the contribution's id, with any payload
    unsearched: dict[int, set[int]] = field(default_factory=dict)  # with the awaited sources
    has_lost_version: bool = False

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
        if search.is_finished():
            del self._searches[header.relay]
            return ledger.derive_outcome(header, search.merged, search.has_lost_version)
        search.gateway = gateway
        search.unsearched = {
            number: set(list_sources(self._index.archive, number)) for number in search.unsearched
        }
        query = ManifestQuery(header.relay, header.base_version, tuple(search.unsearched))
        self._network.multicast(set().union(*search.unsearched.values()), query)
        return None

    def handle_reply(self, source: int, reply: ManifestReply) -> Search | None:
        """Return the search that `reply` finishes, if any."""
        search = self._searches.get(reply.relay)
        if not search or search.header.base_version != reply.base_version or search.is_finished():
            return None
        search.merged = reply.merged
        for number, sources in list(search.unsearched.items()):
            sources.discard(source)
            if number in reply.searched_numbers or not sources:
                search.has_lost_version |= number not in reply.searched_numbers
                del search.unsearched[number]
        if not search.is_finished():
            return None
        self._context.count_branch("outcome_from_archive")
        return search
