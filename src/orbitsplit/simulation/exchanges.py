"""Runs a host's cells, and answers other cells' messages to its sensors."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from orbitsplit.backends.shared_buffers import BufferPool
from orbitsplit.backends.transport import align_length
from orbitsplit.protocol.training.steps import Buffer, FromSensor
from orbitsplit.simulation.cell import Cell, SensorDelivery
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.control import INLINE, PeerFrame, SensorBatch, SensorReplies
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.sensor_group import SensorGroup
from orbitsplit.simulation.world import World

SendFrame = Callable[[int, PeerFrame, Sequence[Buffer]], None]


@dataclass(slots=True)
class OpenExchange:
    cell: Cell
    awaited_hosts: set[int]
    leases: dict[int, memoryview] = field(default_factory=dict)  # by buffer index
    replies: dict[int, tuple[FromSensor, Buffer]] = field(default_factory=dict)  # by sensor


class Exchanges:
    def __init__(
        self,
        world: World,
        conditions: Conditions,
        placement: Placement,
        index: int,
        groups: dict[int, SensorGroup],
        send_frame: SendFrame,
        record_cell: Callable[[Cell], None],
    ) -> None:
        """`record_cell` writes what a cell has done, before any of its messages leave."""
        self._record_cell = record_cell
        self._conditions = conditions
        self._placement = placement
        self._index = index
        self._groups = groups
        self._send_frame = send_frame
        self._arena = world.arena
        self._poll_us = world.timing.poll_us  # a cell may lag by this much more than its round
        self._first_relay = world.names.satellite_count
        relays = [
            node - self._first_relay
            for node in placement.list_nodes(index)
            if node >= self._first_relay
        ]
        self._pool = BufferPool(world.arena, relays if world.scenario.runtime.shared_memory else ())
        self._arena_hosts: set[int] = set()  # those known to share this host's arena
        self.lost_hosts: set[int] = set()
        self.runnable: dict[int, Cell] = {}  # by relay
        self._open: dict[int, OpenExchange] = {}  # by relay
        self._batches: deque[tuple[SensorBatch, memoryview]] = deque()

    def has_work(self) -> bool:
        return bool(self._batches or self.runnable)

    def remove_cell(self, relay: int) -> None:
        self.runnable.pop(relay, None)
        self._open.pop(relay, None)

    def handle_frame(self, frame: SensorBatch | SensorReplies, payload: memoryview) -> None:
        if isinstance(frame, SensorBatch):
            self._batches.append((frame, payload))
            return
        exchange = self._open.get(frame.relay)
        if exchange is None or exchange.cell.exchange_id != frame.exchange:
            return
        if frame.arena_identity == self._arena.identity and frame.sender not in self.lost_hosts:
            self._arena_hosts.add(frame.sender)
        offset = 0
        for message, length, buffer_index in frame.items:
            if buffer_index == INLINE:
                buffer = payload[offset : offset + length]
                offset += align_length(length)
            else:
                buffer = exchange.leases[buffer_index][:length]
            exchange.replies[message.tag.sensor] = (message, buffer)
        self._settle_exchange(exchange, frame.sender)

    def handle_lost_host(self, host: int) -> None:
        """Stop waiting for `host`: to the cells, its sensors are silent."""
        self.lost_hosts.add(host)
        self._arena_hosts.discard(host)
        for exchange in list(self._open.values()):
            self._settle_exchange(exchange, host)

    def run_work(self, now_us: int, horizon_us: int) -> None:
        """Answer a batch, or else run the cell that is furthest behind."""
        if self._batches:
            self._answer_batch(*self._batches.popleft())
            return
        cell = min(self.runnable.values(), key=Cell.get_pending_us)
        del self.runnable[cell.relay]
        if cell.relay not in self._open:
            cell.run_events(now_us, horizon_us)
            self._record_cell(cell)
            if cell.exchange:
                self._start_exchange(cell, now_us)

    def _start_exchange(self, cell: Cell, now_us: int) -> None:
        group_hosts, sensor_groups = self._placement.group_hosts, self._placement.sensor_groups
        deliveries_by_host: dict[int, list[SensorDelivery]] = {}
        for delivery in cell.exchange:
            host = group_hosts[sensor_groups[delivery.sensor]]
            if host not in self.lost_hosts:
                deliveries_by_host.setdefault(host, []).append(delivery)
        local_deliveries = deliveries_by_host.pop(self._index, [])
        exchange = self._open[cell.relay] = OpenExchange(cell, set(deliveries_by_host))
        for host, deliveries in deliveries_by_host.items():
            items, inline_buffers = [], []
            for time_us, sensor, message, buffer in deliveries:
                buffer_index = INLINE
                if host in self._arena_hosts and (lease := self._pool.share_buffer(buffer)):
                    buffer_index, exchange.leases[buffer_index] = lease
                else:
                    inline_buffers.append(buffer)
                items.append((time_us, sensor, message, len(buffer), buffer_index))
            batch = SensorBatch(self._index, cell.relay, cell.exchange_id, now_us, items)
            self._send_frame(host, batch, inline_buffers)
        if local_deliveries:
            for delivery in local_deliveries:
                if reply := self._get_group(delivery.sensor).deliver_message(*delivery):
                    exchange.replies[delivery.sensor] = reply
            self._finish_batch([delivery.sensor for delivery in local_deliveries], now_us)
        self._settle_exchange(exchange, self._index)

    def _settle_exchange(self, exchange: OpenExchange, host: int) -> None:
        exchange.awaited_hosts.discard(host)
        if not exchange.awaited_hosts:
            cell = exchange.cell
            del self._open[cell.relay]
            cell.finish_exchange(exchange.replies)
            self.runnable[cell.relay] = cell

    def _answer_batch(self, batch: SensorBatch, payload: memoryview) -> None:
        if self._conditions.boot_times_us.get(self._first_relay + batch.relay) != batch.exchange[0]:
            return  # The relay has crashed since, and its buffers may have a new owner.
        arena, offset = self._arena, 0
        items, inline_buffers = [], []
        for time_us, sensor, message, length, buffer_index in batch.items:
            if buffer_index == INLINE:
                buffer = payload[offset : offset + length]
                offset += align_length(length)
            else:
                buffer = arena.get_buffer(buffer_index, length)
            if reply := self._get_group(sensor).deliver_message(time_us, sensor, message, buffer):
                answer, output = reply
                if buffer_index == INLINE:
                    inline_buffers.append(output)
                else:
                    arena.get_buffer(buffer_index, len(output))[:] = output
                items.append((answer, len(output), buffer_index))
        self._finish_batch([item[1] for item in batch.items], batch.global_us)
        frame = SensorReplies(self._index, batch.relay, batch.exchange, arena.identity, items)
        self._send_frame(batch.sender, frame, inline_buffers)

    def _get_group(self, sensor: int) -> SensorGroup:
        return self._groups[self._placement.sensor_groups.item(sensor)]

    def _finish_batch(self, sensors: list[int], global_us: int) -> None:
        for index in set(self._placement.sensor_groups[sensors].tolist()):
            self._groups[index].release_rounds(global_us - self._poll_us)
            self._groups[index].write_history()
