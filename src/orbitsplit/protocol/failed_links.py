"""The crosslinks that a satellite knows to have failed, although the plan has them open."""

from collections.abc import Iterable

from orbitsplit.protocol.context import NodeContext

Link = tuple[int, int]  # its two satellites, in either order


class FailedLinks:
    """An entry expires after three pass windows, or when a packet arrives over its link."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.expiries_us: dict[Link, int] = {}

    def record_failures(self, links: Iterable[Link]) -> None:
        context = self._context
        for link in links:
            self.expiries_us[link] = context.now_us + 3 * context.timing.pass_window_us

    def record_reply(self, neighbor: int) -> None:
        if self.expiries_us:
            self.expiries_us.pop((self._context.node, neighbor), None)
            self.expiries_us.pop((neighbor, self._context.node), None)

    def list_links(self) -> frozenset[Link]:
        now_us = self._context.now_us
        if self.expiries_us:
            self.expiries_us = {
                link: expiry_us
                for link, expiry_us in self.expiries_us.items()
                if now_us < expiry_us
            }
        return frozenset(self.expiries_us)
