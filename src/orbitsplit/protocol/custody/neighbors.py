"""A carrier's links to other carriers: which are open, and which of them do not answer."""

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol.backoff import Backoff
from orbitsplit.protocol.context import NodeContext
from orbitsplit.units import round_up


class Neighbors:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.backoff: Backoff[int] = Backoff(context, context.timing.poll_us)

    def list_open_links(self) -> list[Contact]:
        context, now_us = self._context, self._context.now_us
        links = context.environment.get_routes().list_links(context.node, now_us)
        plan = context.environment.plan
        return [plan.extend_link(link) for link in links if link.start_us <= now_us < link.end_us]

    def find_change_us(self, includes_sinks: bool) -> int:
        """Return the step in which a link next opens or may be tried again, or when to ask again."""
        context, now_us = self._context, self._context.now_us
        routes, node_table = context.environment.get_routes(), context.environment.node_table
        times_us = [
            link.start_us
            for link in routes.list_links(context.node, now_us)
            if link.start_us > now_us
            and (includes_sinks or node_table.is_forwarder(link.destination))
        ]
        times_us += map(self.backoff.get_retry_us, self.backoff.list_delayed())
        return round_up(min([*times_us, round_up(now_us + 1, BLOCK_US)]), routes.step_us)
