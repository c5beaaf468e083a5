"""Advances a host's cells: it runs their compute effects, and carries their exchanges."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np
from msgspec.structs import replace

from orbitsplit.backends.frames import INLINE, PeerFrame, SensorBatch, SensorReplies
from orbitsplit.backends.round_permits import RoundPermits
from orbitsplit.backends.shared_buffers import Region
from orbitsplit.backends.transport import Buffer, align_length
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.training.rounds import RelayRound, SensorRounds, SlotLayout, Slots
from orbitsplit.protocol.training import effects
from orbitsplit.protocol.training.sensor import derive_seed
from orbitsplit.protocol.training.steps import FrontWeights, StepMessage, count_tensor_bytes
from orbitsplit.simulation.cell import Deliveries, Replies, RoundLog
from orbitsplit.simulation.drivers import RelayDriver
from orbitsplit.simulation.host import Host
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.world import World

# While this many rounds wait for other hosts, no other begins. That bounds the host's memory.
MAX_ACTIVE_ROUND_COUNT = 3


class PeerSender(Protocol):
    def send_frame(self, host: int, frame: PeerFrame, buffers: Sequence[Buffer]) -> None: ...

    def shares_memory(self, host: int) -> bool: ...


class Training(NamedTuple):
    """What the rounds with the same settings share."""

    learner: Learner
    layout: SlotLayout
    sensor_rounds: SensorRounds


@dataclass(slots=True)
class Workspace:
    """The memory and the back layers of an open round."""

    invited_us: int
    arena_offset: int | None
    slots: dict[int, memoryview]  # by sensor
    offsets: dict[int, int]  # of the slots, in the arena
    relay_round: RelayRound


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
        region: Region | None,
        permits: RoundPermits | None,
    ) -> None:
        self._world = world
        self._placement = placement
        self._index = index
        self._host = host
        self._peers = peers
        self._region = region if world.scenario.runtime.shared_memory else None
        self._permits = permits
        self._permitted: set[int] = set()  # the relays that hold a permit
        self.lost_hosts: set[int] = set()
        # All three are by relay. A round that has begun runs before the next one does.
        self._waiting: dict[int, RelayDriver] = {}
        self._runnable: dict[int, RelayDriver] = {}
        self._open: dict[int, OpenExchange] = {}
        self._workspaces: dict[int, Workspace] = {}
        self._trainings: dict[Learner, Training] = {}  # several only in a fork
        self._batches: deque[tuple[SensorBatch, memoryview]] = deque()

    def has_work(self) -> bool:
        return bool(
            self._batches
            or self._runnable
            or (
                self._waiting
                and len(self._open) < MAX_ACTIVE_ROUND_COUNT
                and (self._permits is None or self._permits.request_permit())
            )
        )

    def has_waiting_cell(self) -> bool:
        return bool(self._waiting)

    def schedule_cell(self, driver: RelayDriver) -> None:
        """Run the cell of `driver` until it is settled."""
        relay = driver.cell.relay
        if relay not in self._open:
            (self._runnable if relay in self._workspaces else self._waiting)[relay] = driver

    def is_cell_busy(self, driver: RelayDriver) -> bool:
        relay = driver.cell.relay
        return relay in self._open or relay in self._runnable or relay in self._waiting

    def remove_stopped_cells(self) -> None:
        first_relay = self._world.names.satellite_count
        for relay in {*self._waiting, *self._runnable, *self._open, *self._workspaces}:
            if first_relay + relay not in self._host.drivers:
                for table in (self._waiting, self._runnable, self._open):
                    table.pop(relay, None)
                self._release_workspace(relay)
                self._release_permit(relay)

    def close(self) -> None:
        """Release the workspaces, except those to which a sensor host may still write."""
        for relay in self._workspaces.keys() - self._open.keys():
            self._release_workspace(relay)
        for relay in list(self._permitted):
            self._release_permit(relay)

    def handle_frame(self, frame: SensorBatch | SensorReplies, payload: memoryview) -> None:
        if isinstance(frame, SensorBatch):
            self._batches.append((frame, payload))
            return
        exchange = self._open.get(frame.relay)
        if exchange is None or exchange.driver.cell.exchange_id != frame.exchange:
            return
        if frame.inline_lengths:
            _unpack_slots(payload, frame.inline_lengths, self._workspaces[frame.relay].slots)
        exchange.replies += frame.replies
        self._settle_exchange(exchange, frame.sender)

    def handle_lost_host(self, host: int) -> None:
        """Stop waiting for `host`: to the cells, its sensors are silent."""
        self.lost_hosts.add(host)
        for exchange in list(self._open.values()):
            self._settle_exchange(exchange, host)

    def run_work(self) -> None:
        """Answer a batch, or else advance one cell to its next exchange."""
        if self._batches:
            self._answer_batch(*self._batches.popleft())
            return
        table = self._runnable or self._waiting
        driver = table.pop(relay := next(iter(table)))
        if self._permits and table is self._waiting:
            self._permits.take_permit()
            self._permitted.add(relay)
        for compute in driver.advance_cell():
            self._run_relay_compute(driver, compute)
        if driver.cell.exchange:
            self._start_exchange(driver)
        else:
            self._release_permit(relay)

    def is_idle(self) -> bool:
        return not (self._waiting or self._runnable or self._open)

    def recompute_round(self, relay: int, log: RoundLog, own_sensors: set[int]) -> None:
        """Repeat an open round's arithmetic, and keep the parts of this host's nodes.

        A checkpoint cannot hold a session, since that may hold PyTorch's autograd graph.
        """
        workspace, seed = self._create_workspace(log.start), self._world.scenario.seed
        learner, _, own_rounds = self._get_training(log.start.base_version)
        other_rounds = SensorRounds(learner)
        for step in log.steps:
            if isinstance(step, effects.StepBack):
                workspace.relay_round.step_back(step.sensors)
                continue
            for rounds, is_own in ((own_rounds, True), (other_rounds, False)):
                sensors = [index for index in step.attachments if (index in own_sensors) == is_own]
                if sensors and step.tag.step:
                    rounds.step_fronts(sensors, workspace.slots, isinstance(step, FrontWeights))
                elif sensors:
                    invited_us = step.tag.invited_us
                    seeds = {index: derive_seed(seed, index, invited_us) for index in sensors}
                    rounds.start_fronts(seeds, workspace.slots)
        self._workspaces[relay] = workspace
        if self._world.names.satellite_count + relay not in self._host.drivers:
            self._release_workspace(relay)

    def _run_relay_compute(self, driver: RelayDriver, compute: effects.Compute) -> None:
        relay = driver.cell.relay
        if isinstance(compute, effects.StepBack):
            self._workspaces[relay].relay_round.step_back(compute.sensors)
        elif isinstance(compute, effects.StartBack):
            self._workspaces[relay] = self._create_workspace(compute)
        elif isinstance(compute, effects.FinishBack):
            relay_round = self._workspaces[relay].relay_round
            update = relay_round.finish_round(*compute) if compute.clip_counts else None
            self._release_workspace(relay)
            self._release_permit(relay)  # before the relay waits for its disk
            driver.accept_update(update)

    def _get_training(self, base_version: int) -> Training:
        learner = self._world.get_phase(base_version).learner
        if learner not in self._trainings:
            self._trainings[learner] = Training(learner, SlotLayout(learner), SensorRounds(learner))
        return self._trainings[learner]

    def _find_training(self, deliveries: Deliveries) -> Training:
        """Return that of a relay's latest round, which is the only one that can have slots."""
        return self._get_training(max([message.tag.base_version for _, message in deliveries]))

    def _create_workspace(self, compute: effects.StartBack) -> Workspace:
        learner, layout, _ = self._get_training(compute.base_version)
        stride, region = layout.byte_count, self._region
        byte_count = stride * len(compute.sensors)
        start = region.allocate_bytes(byte_count) if region else None
        memory = region.memory if region and start is not None else _allocate_private(byte_count)
        offsets = {
            sensor: (start or 0) + index * stride for index, sensor in enumerate(compute.sensors)
        }
        slots = {sensor: memory[offset : offset + stride] for sensor, offset in offsets.items()}
        relay_round = RelayRound(learner, compute.file, compute.seed, slots)
        return Workspace(compute.invited_us, start, slots, offsets, relay_round)

    def _release_permit(self, relay: int) -> None:
        if self._permits and relay in self._permitted:
            self._permitted.remove(relay)
            self._permits.release_permit()

    def _release_workspace(self, relay: int) -> None:
        workspace = self._workspaces.pop(relay, None)
        if self._region and workspace and workspace.arena_offset is not None:
            self._region.release_bytes(workspace.arena_offset)

    def _start_exchange(self, driver: RelayDriver) -> None:
        cell, now_us = driver.cell, self._host.now_us
        workspace = self._workspaces.get(cell.relay)
        parts = self._split_deliveries(cell.exchange)
        local_part = parts.pop(self._index, None)
        hosts = parts.keys() - self.lost_hosts
        exchange = self._open[cell.relay] = OpenExchange(driver, hosts)
        for host in hosts:
            lengths = self._measure_tensors(parts[host], workspace)
            offsets: dict[int, int] = {}
            buffers: list[Buffer] = []
            if workspace and workspace.arena_offset is not None and self._peers.shares_memory(host):
                offsets, lengths = {sensor: workspace.offsets[sensor] for sensor in lengths}, {}
            elif workspace:
                offsets = dict.fromkeys(lengths, INLINE)
                buffers = [workspace.slots[sensor][:length] for sensor, length in lengths.items()]
            batch = SensorBatch(
                self._index, cell.relay, cell.exchange_id, now_us, parts[host], offsets, lengths
            )
            self._peers.send_frame(host, batch, buffers)
        if local_part:
            sensors = self._measure_tensors(local_part, workspace)
            slots = {sensor: workspace.slots[sensor] for sensor in sensors} if workspace else {}
            exchange.replies += self._run_sensors(local_part, now_us, slots)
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

    def _measure_tensors(
        self, messages: Sequence[tuple[int, StepMessage]], workspace: Workspace | None
    ) -> dict[int, int]:
        """Return the used length of each sensor's slot.

        A late message of a round that has ended has no slot, because no reply to it can be used.
        """
        lengths: dict[int, int] = {}
        for _, message in messages:
            if workspace and message.tag.invited_us == workspace.invited_us:
                lengths.update(dict.fromkeys(message.attachments, self._measure_slot(message)))
        return lengths

    def _measure_slot(self, message: StepMessage) -> int:
        learner, layout, _ = self._get_training(message.tag.base_version)
        return layout.header_byte_count + count_tensor_bytes(message, learner)

    def _settle_exchange(self, exchange: OpenExchange, host: int) -> None:
        exchange.awaited_hosts.discard(host)
        if not exchange.awaited_hosts:
            cell = exchange.driver.cell
            del self._open[cell.relay]
            cell.finish_exchange(exchange.replies)
            self._runnable[cell.relay] = exchange.driver

    def _answer_batch(self, batch: SensorBatch, payload: memoryview) -> None:
        node = self._world.names.satellite_count + batch.relay
        if self._host.conditions.boot_times_us.get(node) != batch.exchange[0]:
            return  # The relay has crashed since, and its workspace may have a new owner.
        stride, region = self._find_training(batch.deliveries).layout.byte_count, self._region
        slots = {
            sensor: region.memory[offset : offset + stride]
            if region and offset != INLINE
            else _allocate_private(stride)
            for sensor, offset in batch.offsets.items()
        }
        _unpack_slots(payload, batch.inline_lengths, slots)
        replies = self._run_sensors(batch.deliveries, batch.global_us, slots)
        lengths = {
            sensor: self._measure_slot(reply)
            for _, reply in (replies if batch.inline_lengths else ())
            for sensor in reply.attachments
            if sensor in slots
        }
        self._peers.send_frame(
            batch.sender,
            SensorReplies(self._index, batch.relay, batch.exchange, replies, lengths),
            [slots[sensor][:length] for sensor, length in lengths.items()],
        )

    def _run_sensors(self, deliveries: Deliveries, global_us: int, slots: Slots) -> Replies:
        replies, computes = self._host.deliver_to_sensors(deliveries, global_us)
        rounds = self._find_training(deliveries).sensor_rounds
        for compute in computes:
            if isinstance(compute, effects.DropFront):
                self._drop_fronts([compute.sensor])
            elif isinstance(compute, effects.StartFronts):
                if compute.seeds.keys() <= slots.keys():
                    rounds.start_fronts(compute.seeds, slots)
            elif isinstance(compute, effects.StepFronts):
                if compute.sensors[0] in slots:
                    rounds.step_fronts(compute.sensors, slots, compute.is_last)
                else:
                    self._drop_fronts(compute.sensors)
        return replies

    def _drop_fronts(self, sensors: list[int]) -> None:
        for training in self._trainings.values():
            for sensor in sensors:
                training.sensor_rounds.drop_front(sensor)


def measure_region(world: World, placement: Placement) -> int:
    """Return the bytes of every round of the busiest host, all of which a fault can leave open."""
    relay_count: int = np.bincount(placement.node_hosts[world.names.satellite_count :]).max().item()
    slot_count = relay_count * world.scenario.training.sensors_per_round
    return slot_count * SlotLayout(world.learner).byte_count


def _allocate_private(byte_count: int) -> memoryview:
    return np.empty(byte_count, np.uint8).data


def _unpack_slots(payload: memoryview, lengths: dict[int, int], slots: Slots) -> None:
    offset = 0
    for sensor, length in lengths.items():
        slots[sensor][:length] = payload[offset : offset + length]
        offset += align_length(length)
