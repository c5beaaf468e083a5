"""Runs one job's `Host` in a process: it grants slots, and carries out what the host returns."""

from collections.abc import Iterator

from msgspec.structs import replace

from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.exchanges import Exchanges, PeerSender
from orbitsplit.backends.frames import EnvelopeBatch, create_token
from orbitsplit.backends.workers.clients import RoundClient
from orbitsplit.backends.workers.frames import RoundRequest, RoundResult
from orbitsplit.errors import create_job_error
from orbitsplit.learning.memory import MIN_LARGE_VERSION_BYTE_COUNT, HeapLimit, release_free_memory
from orbitsplit.protocol.context import Effects
from orbitsplit.protocol.messages import CustodyTransfer, Packet, UploadPart, VersionPart
from orbitsplit.records.member_values import (
    MemberValues,
    create_frame_encoder,
    list_members,
    map_members,
)
from orbitsplit.simulation.control import (
    AnyEnvelope,
    Command,
    CommandLog,
    Horizon,
    RestoreState,
    SaveBodies,
    SettleHost,
)
from orbitsplit.simulation.drivers import Driver, RelayDriver, SatelliteDriver
from orbitsplit.simulation.host import Host, SlotResult
from orbitsplit.simulation.placement import Placement
from orbitsplit.simulation.state_files import format_body_name, write_checked
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US

SATELLITES_PER_TRIM_ROUND = 32
SHARED_TRIM_INTERVAL_S = 10.0  # of wall time. A standing host's other jobs soon reuse the memory.
MAX_REPORTED_PACKET_BYTE_COUNT = 8192  # A larger one is sent directly, unless it loses its body.
_BULK_TYPES = (UploadPart, VersionPart, CustodyTransfer)
_encode = create_frame_encoder().encode


class HostRunner:
    def __init__(
        self,
        world: World,
        placement: Placement,
        index: int,
        storage: Storage,
        command_log: CommandLog,
        peers: PeerSender,
        rounds: RoundClient,
        job_id: int = 0,
        is_standing: bool = False,
        bodies: DetachedBodies | None = None,
    ) -> None:
        self._node_hosts = placement.node_hosts
        self._index = index
        self._peers = peers
        self._bodies = bodies
        self._storage = storage
        self._world = world
        self._rounds = rounds
        self._job_id = job_id
        self.host = Host(world, placement, index, storage, command_log)
        self.exchanges = Exchanges(
            world, placement, index, self.host, peers, self._submit_round, is_standing
        )
        self._unsettled: list[RelayDriver] = []
        self._is_settling = False
        byte_count = world.learner.version_byte_count
        is_large = byte_count >= MIN_LARGE_VERSION_BYTE_COUNT
        self._heap_limit = (
            HeapLimit(byte_count // 2 + MIN_LARGE_VERSION_BYTE_COUNT) if is_large else None
        )
        self.unsent: dict[int, list[AnyEnvelope]] = {}  # the slot's batches, by host
        # Every satellite takes the busy roles in turn, and its process would keep that peak.
        # A process with many satellites soon needs it again.
        router_count = len(placement.list_routers(index))
        self._trim_period_us = -(-router_count // SATELLITES_PER_TRIM_ROUND) * world.timing.round_us
        self.trim_due_us = 0 if is_large else self._trim_period_us or NEVER_US

    def begin_slot(self, time_us: int, horizon: Horizon) -> bool:
        """Return whether `Host.run_slot` must wait until `is_ready`."""
        self._unsettled = holding = self.host.begin_slot(time_us, horizon)
        for driver in holding:
            if driver.grant_slot(time_us, horizon):
                self.exchanges.schedule_cell(driver)
        return self._is_settling or holding != []

    def is_ready(self) -> bool:
        """Return whether every cell that the slot waits for is settled, with its result."""
        if self._is_settling:
            self._is_settling = not self.exchanges.is_idle()
            return not self._is_settling
        unsettled = self._unsettled
        while unsettled and not self.exchanges.is_cell_busy(unsettled[-1]):
            unsettled.pop()
        return not (unsettled or self.host.is_result_due())

    def accept_result(self, result: RoundResult, payload: memoryview) -> None:
        if result.failure:
            raise create_job_error(result.failure, result.is_disk_full)
        _, relay, invited_us = result.key
        driver = self.host.drivers.get(self._world.node_table.get_relay_node(relay))
        if isinstance(driver, RelayDriver):
            driver.accept_update(invited_us, *result.read_update(payload))

    def route_envelopes(
        self, envelopes: list[AnyEnvelope], is_flushed: bool
    ) -> list[tuple[int, int, bytes]]:
        """Deliver this host's `envelopes`, and return the others' `Report.batches`.

        If the slot `is_flushed`, that has the batches of small messages. `send_batches` gets the rest.
        """
        by_host: dict[int, list[AnyEnvelope]] = {}
        for envelope in envelopes:
            by_host.setdefault(self._node_hosts[envelope.destination], []).append(envelope)
        if self._index in by_host:
            self.host.add_envelopes(by_host.pop(self._index))
        batches = []
        for host, batch in by_host.items():
            first_us, is_reported = NEVER_US, is_flushed
            for envelope in batch:
                if envelope.arrival_us < first_us:
                    first_us = envelope.arrival_us
                if type(message := envelope.message) is Packet:
                    is_reported &= message.byte_count <= MAX_REPORTED_PACKET_BYTE_COUNT or (
                        self._bodies is not None
                        and self._bodies.detach_body(envelope, message, host)
                    )
                else:
                    is_reported &= type(message) not in _BULK_TYPES
            batches.append((host, first_us, _encode(batch) if is_reported else b""))
            if not is_reported:
                self.unsent[host] = batch
        return batches

    def send_batches(self) -> None:
        """Send those that no report carries. The slot must be flushed."""
        unsent, self.unsent = self.unsent, {}
        for host, envelopes in unsent.items():
            token = create_token(self._index, self.host.now_us)
            self._peers.send_frame(host, EnvelopeBatch(token, envelopes))

    def flush_reported_stores(self, slot: SlotResult) -> Iterator[bool]:
        """Sync and log the stores that the report of `slot` implies. Yield False during a sync.

        An aggregator counts its own copy in the slot in which it stores it, so its observations
        hold only after that sync. A relay's `PayloadCreated` must precede its store instead.
        """
        reported = [entry for entry in slot.effects if is_store_reported(*entry)]
        for driver, effects in reported:
            driver.write_effects(effects)
            effects.history, effects.stores = [], {}
        while reported and not self._storage.poll_syncs():
            yield False
        for driver, _ in reported:
            driver.write_logs()

    def flush_slot(self, slot: SlotResult) -> bool:
        """Write the history and stores of `slot`, and its link logs once every store is synced.

        Return False while a sync is running. No other slot may begin until a call returns True.
        """
        for driver, effects in slot.effects:
            if effects.history or effects.stores:
                driver.write_effects(effects)
                effects.history, effects.stores = [], {}
            if effects.training_base and isinstance(driver, RelayDriver):
                self.exchanges.schedule_cell(driver)
                effects.training_base = None
        if not self._storage.poll_syncs():
            return False
        for driver, _ in slot.effects:
            driver.write_logs()
        return True

    def release_memory(self) -> None:
        """Return free memory to the system. It is due from `trim_due_us` on, after each request."""
        if self._heap_limit:
            self._heap_limit.release_growth()
        elif self.host.now_us >= self.trim_due_us:
            self.trim_due_us = self.host.now_us + self._trim_period_us
            release_free_memory(SHARED_TRIM_INTERVAL_S if self._job_id else 0.0)

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        for command in commands:
            self.host.apply_commands(time_us, [command])
            self.exchanges.remove_stopped_cells()
            match command:
                case SettleHost():
                    self._is_settling = True
                case SaveBodies() if self._bodies:
                    self._save_bodies(command, self._bodies)
                case RestoreState():
                    for driver in self.host.list_relays():
                        self._submit_round(driver)

    def get_wake_us(self, now_us: int) -> int:
        """Before a checkpoint, every host needs a slot to collect its envelopes and settle."""
        return now_us if self._is_settling or self.host.copy_failures else self.host.get_wake_us()

    def _submit_round(self, driver: RelayDriver) -> None:
        if open_round := driver.get_open_round():
            plan, base = open_round
            uses_shared_memory = self._world.scenario.runtime.shared_memory
            digests = b"".join(list_members(base.info.digest))
            if isinstance(plan.relay_state, MemberValues):
                plan = replace(plan, relay_state=b"".join(plan.relay_state.members))
            request = RoundRequest(
                self._job_id, digests, plan, uses_shared_memory, driver.cell.result_us
            )
            self._rounds.submit_round(request, base.file)

    def _save_bodies(self, command: SaveBodies, bodies: DetachedBodies) -> None:
        bodies.retain_bodies(set(command.keys))
        for key in command.keys:
            if body := bodies.find_body(key):
                name = format_body_name(command.directory, key)
                map_members(write_checked, self._storage, name, body)


def is_store_reported(driver: Driver, effects: Effects) -> bool:
    return bool(effects.observations and effects.stores) and isinstance(driver, SatelliteDriver)
