"""Upward: a carrier passes its bundles to the next carrier on the plan's earliest route.

It keeps a bundle until that carrier's receipt. A ground core's station in view takes precedence. If
the planned neighbor does not answer, a bundle takes a *detour* to any other that is better than
waiting, and records the carriers that it visits, so that their plans do not send it back.
"""

from msgspec.structs import replace

from orbitsplit.contacts.blocks import BLOCK_US
from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol import messages as m
from orbitsplit.protocol.context import NodeContext
from orbitsplit.protocol.custody.buffer import Buffer
from orbitsplit.protocol.custody.neighbors import Neighbors
from orbitsplit.protocol.timing import get_max_latency_us
from orbitsplit.scenario.sections.network import ROUTER_TIERS
from orbitsplit.units import NEVER_US, compute_transmission_us, round_up

MAX_TRANSFER_BUNDLE_COUNT = 16  # They share one message, one sync and one receipt.
BUNDLE_HEADER_BYTE_COUNT = 96  # at most, without `visited`
ENTRY_BYTE_COUNT = 40  # at most, for each contribution of a partial sum
MAX_BOOKED_CONTACT_COUNT = 16
DETOUR_TIMEOUT_COUNT = 3  # Fewer are common on a lossy link.


class Forwarder:
    def __init__(self, context: NodeContext, buffer: Buffer, neighbors: Neighbors) -> None:
        self._context = context
        self._buffer = buffer
        self._neighbors = neighbors
        # By bundle without a receipt: the neighbor that it was sent to, and the timeout.
        self._transfers: dict[m.BundleKey, tuple[int, int]] = {}
        self._full_until_us: dict[int, int] = {}  # by neighbor
        self._detour_end_us = 0  # when the bundles forget which carriers they have visited

    def schedule_forwarding(self) -> None:
        self._context.set_timer(self._forward_bundles, self._context.now_us)

    def update_routes(self, status_us: int, silent_stations: tuple[int, ...]) -> None:
        if self._context.record_silent_stations(status_us, silent_stations):
            self._context.count_branch("routes_changed_by_status")
            self.schedule_forwarding()

    def handle_receipt(self, neighbor: int, receipt: m.CustodyReceipt) -> None:
        for key in receipt.keys:
            self._transfers.pop(key, None)
            self._buffer.remove_bundle(key)
        if receipt.full_until_us:
            self._full_until_us[neighbor] = receipt.full_until_us
        for key in receipt.returned_keys:
            self._transfers.pop(key, None)
        self.schedule_forwarding()

    def handle_undelivered(self, transfer: m.CustodyTransfer) -> None:
        for bundle in transfer.bundles:
            self._transfers.pop(bundle.get_key(), None)
        self.schedule_forwarding()

    def find_departure(self, time_us: int) -> tuple[Contact, int] | None:
        """Return the first link of the best route from `time_us` on, and when a bundle takes it."""
        context, routes = self._context, self._context.get_upward_routes()
        first_step = -(-time_us // routes.step_us)
        cost, arrival_us = (
            routes.get_cost(context.node, first_step),
            routes.get_arrival_us(context.node, time_us),
        )
        for block_us in range(time_us // BLOCK_US * BLOCK_US, arrival_us, BLOCK_US):
            if cost == NEVER_US:
                break
            links = routes.list_links(context.node, block_us)
            for link in sorted(links, key=lambda item: item.start_us):
                step = max(first_step, -(-link.start_us // routes.step_us))
                link = context.environment.plan.extend_link(link)
                if link.start_us < arrival_us and routes.get_hop_cost(link, step) <= cost:
                    return link, step * routes.step_us
        return None

    def find_space_us(self) -> int:
        """Return when the full buffer should have space again."""
        context, routes = self._context, self._context.get_upward_routes()
        if departure := self.find_departure(context.now_us):
            return departure[1] + routes.step_us
        arrival_us = routes.get_arrival_us(context.node, context.now_us)  # It becomes a sink then.
        if arrival_us == NEVER_US:
            return context.now_us + context.timing.pass_window_us + routes.step_us
        return arrival_us + round_up(context.timing.tick_us, routes.step_us)

    def estimate_arrival_us(self, time_us: int, queued_byte_count: int) -> int:
        """Return when a bundle that is stored at `time_us` arrives, behind `queued_byte_count`."""
        bundle_byte_count = self._context.environment.get_routes().byte_counts["up"]
        queued_byte_count += -(-queued_byte_count // bundle_byte_count) * BUNDLE_HEADER_BYTE_COUNT
        for _ in range(MAX_BOOKED_CONTACT_COUNT):
            if not queued_byte_count or (departure := self.find_departure(time_us)) is None:
                break
            link, start_us = departure
            if (
                link.start_us <= time_us
            ):  # An open link waits for no step, and the arrival rounds up.
                start_us = time_us
            time_us = start_us + compute_transmission_us(queued_byte_count, link.kbit_s)
            if time_us <= link.end_us:
                break
            queued_byte_count -= int((link.end_us - start_us) * link.kbit_s / 8000)
            time_us = link.end_us
        return self._context.get_upward_routes().get_arrival_us(self._context.node, time_us)

    def _forward_bundles(self) -> None:
        context, now_us, bundles = self._context, self._context.now_us, self._buffer.bundles
        for key, (neighbor, timeout_us) in list(self._transfers.items()):
            if key not in bundles or now_us >= timeout_us:
                del self._transfers[key]
                if key in bundles:
                    self._neighbors.backoff.record_timeout(neighbor)
        if not bundles:
            return
        self._expire_detours()
        links = self._neighbors.list_open_links()
        if context.environment.scenario.round.partial_sums and self._rank_links(links, ()):
            self._buffer.sum_bundles()
        waiting: dict[tuple[int, ...], list[m.Bundle]] = {}
        for key, bundle in bundles.items():
            if key not in self._transfers:
                waiting.setdefault(bundle.visited, []).append(bundle)
        free_us = dict(context.device.get_link_backlog())
        for visited, group in waiting.items():
            group = _group_by_payload(group)
            for link, is_detour in self._rank_links(links, visited):
                trail = (*visited, context.node) if is_detour or visited else ()
                group = self._send_bundles(link, group, trail, free_us)
        times_us = [timeout_us for _, timeout_us in self._transfers.values()]
        if len(self._transfers) < len(bundles):
            times_us += [self._neighbors.find_change_us(True), self._detour_end_us]
            times_us += self._full_until_us.values()
            if links:  # One of them becomes the best if the planned departure fails.
                times_us.append(round_up(now_us + 1, self._get_retry_period_us()))
        context.set_timer(self._forward_bundles, min(item for item in times_us if item > now_us))

    def _get_retry_period_us(self) -> int:
        step_us = self._context.get_upward_routes().step_us
        return round_up(self._context.timing.pass_window_us // 4, step_us)

    def _expire_detours(self) -> None:
        bundles, now_us = self._buffer.bundles, self._context.now_us
        keys = [key for key, bundle in bundles.items() if bundle.visited]
        if not keys or not self._detour_end_us:
            self._detour_end_us = now_us + self._get_retry_period_us() if keys else 0
        elif now_us >= self._detour_end_us:
            self._detour_end_us = 0
            for key in keys:
                bundles[key] = replace(bundles[key], visited=())

    def _rank_links(
        self, links: list[Contact], visited: tuple[int, ...]
    ) -> list[tuple[Contact, bool]]:
        """Return the links to use, the best first, and whether each is a detour."""
        context, environment = self._context, self._context.environment
        routes, backoff = context.get_upward_routes(), self._neighbors.backoff
        step = context.now_us // routes.step_us
        planned_cost = limit = min(routes.get_cost(context.node, step + 1), NEVER_US - 1)
        ranked = []
        for link in links:
            neighbor = link.destination
            is_forwarder = environment.node_table.is_forwarder(neighbor)
            cost = routes.get_hop_cost(link, step) if is_forwarder else 0
            is_down = (
                backoff.is_delayed(neighbor)
                and backoff.count_timeouts(neighbor) >= DETOUR_TIMEOUT_COUNT
            )
            if not (is_down or neighbor in visited):
                ranked.append((cost, neighbor, link))
            elif cost <= planned_cost:
                end_us = min(link.end_us, context.now_us + routes.span_us)
                later_cost = routes.get_cost(context.node, end_us // routes.step_us)
                limit = max(limit, min(later_cost, NEVER_US - 1))
        return [
            (link, cost > planned_cost)
            for cost, neighbor, link in sorted(ranked, key=lambda item: item[:2])
            if cost <= limit
            and not backoff.is_delayed(neighbor)
            and context.now_us >= self._full_until_us.get(neighbor, 0)
        ]

    def _send_bundles(
        self,
        link: Contact,
        bundles: list[m.Bundle],
        visited: tuple[int, ...],
        free_us: dict[int, int],
    ) -> list[m.Bundle]:
        """Send the first of `bundles`, as many as fit the contact. Return the others."""
        context, timing, neighbor = self._context, self._context.timing, link.destination
        latency_us = link.delay_us + get_max_latency_us(context.environment.scenario, *ROUTER_TIERS)
        reply_us = 2 * latency_us + timing.link_timeout_us
        step_us, index = context.environment.get_routes().step_us, 0
        while index < len(bundles):
            start_us = end_us = max(free_us.get(neighbor, 0), context.now_us)
            batch: list[m.Bundle] = []
            for bundle in bundles[index : index + MAX_TRANSFER_BUNDLE_COUNT]:
                byte_count = len(bundle.data) + BUNDLE_HEADER_BYTE_COUNT
                byte_count += ENTRY_BYTE_COUNT * len(bundle.header.entries)
                finish_us = end_us + compute_transmission_us(byte_count, link.kbit_s)
                if finish_us + latency_us > link.end_us or (
                    batch and finish_us > start_us + step_us
                ):
                    break
                batch.append(replace(bundle, visited=visited))
                end_us = finish_us
            if not batch:
                break
            if visited:
                context.count_branch("bundle_detour")
            context.send(neighbor, m.CustodyTransfer(tuple(batch)), "upload")
            for bundle in bundles[index : index + len(batch)]:
                self._buffer.record_copy(bundle)
            free_us[neighbor], index = end_us, index + len(batch)
            # Lost frames and a version's precedence can delay it.
            timeout_us = min(2 * end_us - context.now_us + timing.tick_us, link.end_us) + reply_us
            self._transfers.update((item.get_key(), (neighbor, timeout_us)) for item in batch)
        return bundles[index:]


def _group_by_payload(bundles: list[m.Bundle]) -> list[m.Bundle]:
    """Concurrent uploads arrive interleaved. In that order, a full contact would complete none.

    Partial sums go first, because the core discards one if it has merged a copy of any entry.
    """
    payloads: dict[tuple[int, bytes], list[m.Bundle]] = {}
    for bundle in sorted(bundles, key=lambda item: not item.header.entries):
        payloads.setdefault((bundle.header.relay, bundle.header.payload_digest), []).append(bundle)
    return [bundle for parts in payloads.values() for bundle in parts]
