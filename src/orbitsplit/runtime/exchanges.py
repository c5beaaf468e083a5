"""Runs a host's cells, and answers other cells' messages to its sensors."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from orbitsplit.protocol.steps import Buffer, FromSensor
from orbitsplit.runtime.cell import Cell, SensorDelivery
from orbitsplit.runtime.control import PeerFrame, SensorBatch, SensorReplies
from orbitsplit.runtime.placement import Placement
from orbitsplit.runtime.sensor_group import SensorGroup
from orbitsplit.runtime.transport import align_length

SendFrame = Callable[[int, PeerFrame, Sequence[Buffer]], None]


@dataclass
class OpenExchange:
    cell: Cell
    awaited_hosts: set[int]
    replies: dict[int, tuple[FromSensor, Buffer]] = field(default_factory=dict)


class Exchanges:
    def __init__(
        self,
        placement: Placement,
        index: int,
        groups: dict[int, SensorGroup],
        send_frame: SendFrame,
    ) -> None:
        self._placement = placement
        self._index = index
        self._groups = groups
        self._send_frame = send_frame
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
        if exchange and exchange.cell.exchange_id == frame.exchange:
            buffers = _split_payload(payload, [length for _, length in frame.items])
            for (message, _), buffer in zip(frame.items, buffers, strict=True):
                exchange.replies[message.tag.sensor] = (message, buffer)
            self._settle_exchange(exchange, frame.sender)

    def handle_lost_host(self, host: int) -> None:
        """Stop waiting for `host`: to the cells, its sensors are silent."""
        self.lost_hosts.add(host)
        for exchange in list(self._open.values()):
            self._settle_exchange(exchange, host)

    def run_work(self, now_us: int, horizon_us: int) -> None:
        """Do one unit of work: answer a batch, or run the cell that is furthest behind."""
        if self._batches:
            self._answer_batch(*self._batches.popleft())
            return
        cell = min(self.runnable.values(), key=Cell.get_pending_us)
        del self.runnable[cell.relay]
        if cell.relay not in self._open:
            cell.run_events(now_us, horizon_us)
            if cell.exchange:
                self._start_exchange(cell, now_us)

    def _start_exchange(self, cell: Cell, now_us: int) -> None:
        placement = self._placement
        deliveries_by_host: dict[int, list[SensorDelivery]] = {}
        for delivery in cell.exchange:
            host = placement.group_hosts[placement.sensor_groups[delivery.sensor]]
            if host not in self.lost_hosts:
                deliveries_by_host.setdefault(host, []).append(delivery)
        local_deliveries = deliveries_by_host.pop(self._index, [])
        exchange = self._open[cell.relay] = OpenExchange(cell, set(deliveries_by_host))
        for host, deliveries in deliveries_by_host.items():
            items = [
                (entry.time_us, entry.sensor, entry.message, len(entry.buffer))
                for entry in deliveries
            ]
            batch = SensorBatch(self._index, cell.relay, cell.exchange_id, now_us, items)
            self._send_frame(host, batch, [entry.buffer for entry in deliveries])
        for message, buffer in self._deliver_messages(local_deliveries, now_us):
            exchange.replies[message.tag.sensor] = (message, buffer)
        self._settle_exchange(exchange, self._index)

    def _settle_exchange(self, exchange: OpenExchange, host: int) -> None:
        exchange.awaited_hosts.discard(host)
        if not exchange.awaited_hosts:
            cell = exchange.cell
            del self._open[cell.relay]
            cell.finish_exchange(exchange.replies)
            self.runnable[cell.relay] = cell

    def _answer_batch(self, batch: SensorBatch, payload: memoryview) -> None:
        buffers = _split_payload(payload, [item[3] for item in batch.items])
        deliveries = [
            SensorDelivery(*item[:3], buffer)
            for item, buffer in zip(batch.items, buffers, strict=True)
        ]
        replies = self._deliver_messages(deliveries, batch.global_us)
        items = [(message, len(buffer)) for message, buffer in replies]
        frame = SensorReplies(self._index, batch.relay, batch.exchange, items)
        self._send_frame(batch.sender, frame, [buffer for _, buffer in replies])

    def _deliver_messages(
        self, deliveries: list[SensorDelivery], global_us: int
    ) -> list[tuple[FromSensor, Buffer]]:
        replies, used_groups = [], {}
        for delivery in deliveries:
            index = int(self._placement.sensor_groups[delivery.sensor])
            group = used_groups[index] = self._groups[index]
            if reply := group.deliver_message(*delivery):
                replies.append(reply)
        for group in used_groups.values():
            group.release_rounds(global_us)
            group.write_history()
        return replies


def _split_payload(payload: memoryview, lengths: list[int]) -> Iterator[memoryview]:
    offset = 0
    for length in lengths:
        yield payload[offset : offset + length]
        offset += align_length(length)
