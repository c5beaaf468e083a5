"""Advances the timelines of a host's cells, and carries their exchanges with the sensors."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from msgspec.structs import replace

from orbitsplit.backends.frames import PeerFrame, SensorBatch, SensorReplies
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.training.steps import ScheduledRound
from orbitsplit.simulation.cell import Deliveries, Replies
from orbitsplit.simulation.drivers import RelayDriver
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World


class PeerSender(Protocol):
    def send_frame(self, host: int, frame: PeerFrame) -> None: ...


@dataclass(slots=True)
class OpenExchange:
    driver: RelayDriver
    awaited_hosts: set[int]
    replies: Replies = field(default_factory=list)


class Exchanges:
    def __init__(
        self,
        world: World,
        placement: Placement,
        index: int,
        host: Host,
        peers: PeerSender,
        submit_round: Callable[[RelayDriver], None],
        is_standing: bool,
    ) -> None:
        """`submit_round` is called for a relay whose timeline has produced a round's plan.

        Only the death of the sensors' host can change a predicted plan, and that ends a standing
        host's job. So with `is_standing`, the call precedes their reply, which then needs no wake-up.
        """
        self._is_standing = is_standing
        self._relay_nodes = world.node_table.relays
        self._placement = placement
        self._index = index
        self._host = host
        self._peers = peers
        self._submit_round = submit_round
        self.lost_hosts: set[int] = set()
        self.runnable: dict[int, RelayDriver] = {}  # by relay
        self.open: dict[int, OpenExchange] = {}  # likewise
        self.unconfirmed_plans: dict[int, RoundPlan] = {}  # likewise, those that were submitted
        self.batches: deque[SensorBatch] = deque()

    def is_idle(self) -> bool:
        return not (self.runnable or self.open)

    def schedule_cell(self, driver: RelayDriver) -> None:
        """Run the cell of `driver` until it is settled."""
        if driver.cell.relay not in self.open:
            self.runnable[driver.cell.relay] = driver

    def is_cell_busy(self, driver: RelayDriver) -> bool:
        return driver.cell.relay in self.open or driver.cell.relay in self.runnable

    def remove_stopped_cells(self) -> None:
        for relay in {*self.runnable, *self.open}:
            if self._relay_nodes[relay] not in self._host.drivers:
                self.runnable.pop(relay, None)
                self.open.pop(relay, None)
                self.unconfirmed_plans.pop(relay, None)

    def handle_frame(self, frame: SensorBatch | SensorReplies) -> None:
        if isinstance(frame, SensorBatch):
            self.batches.append(frame)
            return
        exchange = self.open.get(frame.relay)
        if exchange and exchange.driver.cell.exchange_id == frame.exchange:
            exchange.replies += frame.replies
            self._settle_exchange(exchange, frame.sender)

    def handle_lost_host(self, host: int) -> None:
        """Stop waiting for `host`: to the cells, its sensors are silent."""
        self.lost_hosts.add(host)
        for exchange in list(self.open.values()):
            self._settle_exchange(exchange, host)

    def run_work(self) -> None:
        """Answer every batch, and advance every cell until it is settled or awaits another host."""
        while self.batches:
            self._answer_batch(self.batches.popleft())
        while self.runnable:
            driver = self.runnable.pop(next(iter(self.runnable)))
            cell, has_ended = driver.cell, driver.advance_cell()
            if plan := self.unconfirmed_plans.pop(cell.relay, None):
                check_invariant(plan is cell.trainer.plan, "sensors have refuted a submitted plan")
            elif has_ended:
                self._submit_round(driver)
            if cell.exchange:
                is_scheduled = self._is_standing and type(cell.exchange[0][1]) is ScheduledRound
                self._start_exchange(driver)
                if is_scheduled and (plan := cell.trainer.plan):
                    self.unconfirmed_plans[cell.relay] = plan
                    self._submit_round(driver)

    def _start_exchange(self, driver: RelayDriver) -> None:
        cell, now_us = driver.cell, self._host.now_us
        parts = self._split_deliveries(cell.exchange)
        local_part = parts.pop(self._index, None)
        hosts = parts.keys() - self.lost_hosts
        exchange = self.open[cell.relay] = OpenExchange(driver, hosts)
        for host in hosts:
            batch = SensorBatch(self._index, cell.relay, cell.exchange_id, now_us, parts[host])
            self._peers.send_frame(host, batch)
        if local_part:
            exchange.replies += self._host.deliver_to_sensors(local_part, now_us)
        self._settle_exchange(exchange, self._index)

    def _split_deliveries(self, deliveries: Deliveries) -> dict[int, Deliveries]:
        """Return, by host, every delivery with only that host's sensors. Indices are kept."""
        get_host = self._placement.sensor_hosts.item
        hosts = {get_host(sensor) for _, message in deliveries for sensor in message.attachments}
        if len(hosts) == 1:
            return {hosts.pop(): deliveries}
        return {
            host: [
                (time_us, replace(message, attachments=selected))
                for time_us, message in deliveries
                for selected in [
                    {
                        sensor: attachment
                        for sensor, attachment in message.attachments.items()
                        if get_host(sensor) == host
                    }
                ]
            ]
            for host in hosts
        }

    def _settle_exchange(self, exchange: OpenExchange, host: int) -> None:
        exchange.awaited_hosts.discard(host)
        if not exchange.awaited_hosts:
            cell = exchange.driver.cell
            del self.open[cell.relay]
            cell.finish_exchange(exchange.replies)
            self.runnable[cell.relay] = exchange.driver

    def _answer_batch(self, batch: SensorBatch) -> None:
        boot_us = self._host.conditions.boot_times_us.get(self._relay_nodes[batch.relay])
        if boot_us != batch.exchange[0]:
            return  # The relay has crashed since.
        replies = self._host.deliver_to_sensors(batch.deliveries, batch.global_us)
        frame = SensorReplies(self._index, batch.relay, batch.exchange, replies)
        self._peers.send_frame(batch.sender, frame)
