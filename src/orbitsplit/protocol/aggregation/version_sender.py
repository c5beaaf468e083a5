"""Which satellite sends a version's file to a gateway.

A gateway that is a replica reads the file from its own disk. Any other gets it from the aggregator.
If it asks again after that copy was due, a satellite on the route may be slow, so the next copy
comes from the nearest replica that has not sent one, and the timeout doubles.
"""

from msgspec.structs import replace

from orbitsplit.protocol.backoff import MAX_BACKOFF_FACTOR
from orbitsplit.protocol.consensus.peers import PeerMonitor
from orbitsplit.protocol.consensus.replication import Replicator
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.messages import VersionOrder, VersionReply
from orbitsplit.protocol.network import Network
from orbitsplit.protocol.timing import MIN_PART_BYTE_COUNT

SLOW_GATEWAY_PART_COUNT = 32


def send_version(
    context: NodeContext, network: Network, reply: VersionReply, file: bytes, gateways: list[int]
) -> None:
    """Send `file` in parts if it takes over a slot on a crosslink. Gateways pass on each part.

    A relay lags its gateway by the transmission of one part, so a slow gateway gets smaller ones.
    """
    slow_gateways = set(gateways).intersection(network.list_slow_satellites()) - {context.node}
    for receivers, part_byte_count in (
        (set(gateways) - slow_gateways, context.timing.compute_part_size(len(file))),
        (slow_gateways, -(-len(file) // SLOW_GATEWAY_PART_COUNT)),
    ):
        size = max(part_byte_count, MIN_PART_BYTE_COUNT)
        for offset in range(0, len(file) if receivers else 0, size):
            data, rest_count = file[offset : offset + size], max(len(file) - offset - size, 0)
            part = replace(reply, file=data, offset=offset, rest_byte_count=rest_count)
            network.multicast(receivers, part, "version")


class VersionSender:
    def __init__(
        self, context: NodeContext, network: Network, monitor: PeerMonitor, replicator: Replicator
    ) -> None:
        self._context = context
        self._network = network
        self._monitor = monitor
        self._replicator = replicator
        self._version = -1
        # By gateway, the sources of its copies of `_version` and the time of the last one.
        self._copies: dict[int, tuple[list[int], int]] = {}

    def send_file(self, reply: VersionReply, file: bytes, gateways: list[int]) -> None:
        """Send `reply` to `gateways`, with `file` unless an earlier copy is not due yet."""
        context, direct = self._context, []
        if reply.info.number != self._version:
            self._version, self._copies = reply.info.number, {}
        replicas = self._replicator.list_blob_holders(reply.info.digest)
        for gateway in gateways:
            source = self._select_source(gateway, replicas, len(file))
            if source is None:
                self._network.send(gateway, reply)
                continue
            sources, _ = self._copies.get(gateway, ([], 0))
            self._copies[gateway] = ([*sources, source], context.now_us)
            if source == context.node:
                direct.append(gateway)
            else:
                self._network.send(source, VersionOrder(gateway, reply))
        send_version(context, self._network, reply, file, direct)

    def _select_source(self, gateway: int, replicas: list[int], byte_count: int) -> int | None:
        """Return None while the last copy for `gateway` may be on its way."""
        context = self._context
        sources, sent_us = self._copies.get(gateway, ([], 0))
        if gateway == context.node or (gateway in replicas and gateway not in sources):
            return gateway
        # A gateway that did not ask for a second copy within W/2 was down, and its route is intact.
        was_down = (
            len(sources) == 1 and context.now_us > sent_us + context.timing.pass_window_us // 2
        )
        if not sources or was_down:
            return context.node
        candidates = {context.node, *replicas} - {gateway}
        routes = context.environment.router.find_routes(
            gateway,
            candidates,
            context.now_us,
            byte_count,
            horizon_us=context.timing.pass_window_us,
        )
        transfers_us = {node: route.arrival_us - context.now_us for node, route in routes.items()}
        timeout_us = transfers_us.get(sources[-1], 0) + context.timing.control_round_trip_us
        if context.now_us < sent_us + timeout_us * min(1 << (len(sources) - 1), MAX_BACKOFF_FACTOR):
            return None
        context.count_branch("version_sent_again")
        return min(
            transfers_us,
            key=lambda node: (
                self._monitor.is_suspected(node),
                sources.count(node),
                transfers_us[node],
                node,
            ),
            default=context.node,
        )
