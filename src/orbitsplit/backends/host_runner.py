"""Runs one job's `Host` in a process: it grants slots, and carries out what the host returns."""

import msgspec

from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.exchanges import Exchanges, PeerSender
from orbitsplit.backends.frames import EnvelopeBatch, create_token
from orbitsplit.backends.workers.clients import RoundClient
from orbitsplit.backends.workers.frames import RoundRequest, RoundResult
from orbitsplit.errors import create_job_error
from orbitsplit.learning.learner import Update
from orbitsplit.learning.memory import MIN_LARGE_VERSION_BYTE_COUNT, HeapLimit, release_free_memory
from orbitsplit.protocol.context import Effects
from orbitsplit.protocol.messages import CustodyTransfer, Packet, UploadPart, VersionPart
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
MAX_REPORTED_PACKET_BYTE_COUNT = 8192  # A larger one is sent directly, and may lose its body.
_BULK_TYPES = (UploadPart, VersionPart, CustodyTransfer)
_NO_SLOT = SlotResult([], [], [])
_encode = msgspec.msgpack.Encoder().encode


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
    ) -> None:
        self._node_hosts = placement.node_hosts
        self._index = index
        self._peers = peers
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
        self._slot = _NO_SLOT
        self._unwritten: list[tuple[Driver, Effects]] = []  # of `_slot`
        self._syncing_drivers: list[Driver] = []  # the report waits for their syncs
        self.unsent: dict[int, list[AnyEnvelope]] = {}  # the slot's batches, by host
        # Every satellite takes the busy roles in turn, and its process would keep that peak.
        # A process with many satellites soon needs it again.
        router_count = len(placement.list_routers(index))
        self._trim_period_us = -(-router_count // SATELLITES_PER_TRIM_ROUND) * world.timing.round_us
        self._trim_due_us = self._trim_period_us or NEVER_US

    def begin_slot(self, time_us: int, horizon: Horizon) -> None:
        self._unsettled = self.host.begin_slot(time_us, horizon)
        for driver in self._unsettled:
            self.exchanges.schedule_cell(driver)

    def is_ready(self) -> bool:
        """Return whether every cell that the slot waits for is settled, with its result."""
        if self._is_settling:
            return self.exchanges.is_idle()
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
            update = Update(
                result.read_payload(payload),
                result.defect,
                result.checksums,
                result.relay_state,
                result.loss,
            )
            driver.accept_update(invited_us, update, result.payload_digest)

    def run_slot(self) -> SlotResult:
        """Handle the slot's events. `flush_slot` and `send_batches` must follow."""
        return self.route_envelopes(self.host.run_slot())

    def route_envelopes(self, slot: SlotResult) -> SlotResult:
        """Deliver the envelopes for this host, and keep the others in batches."""
        self._slot, self._unwritten = slot, slot.effects
        self._is_settling = False
        unsent = self.unsent
        for envelope in slot.envelopes:
            unsent.setdefault(self._node_hosts[envelope.destination], []).append(envelope)
        if self._index in unsent:
            self.host.add_envelopes(unsent.pop(self._index))
        return slot

    def list_batches(self, is_flushed: bool) -> list[tuple[int, int, bytes]]:
        """Return `Report.batches`. If the slot `is_flushed`, that takes those of small messages."""
        batches = []
        for host, envelopes in tuple(self.unsent.items()):
            first_us, is_reported = NEVER_US, is_flushed
            for envelope in envelopes:
                if envelope.arrival_us < first_us:
                    first_us = envelope.arrival_us
                if type(message := envelope.message) is Packet:
                    is_reported &= message.byte_count <= MAX_REPORTED_PACKET_BYTE_COUNT
                else:
                    is_reported &= type(message) not in _BULK_TYPES
            batches.append((host, first_us, _encode(self.unsent.pop(host)) if is_reported else b""))
        return batches

    def send_batches(self) -> None:
        """Send those that no report carries. The slot must be flushed."""
        unsent, self.unsent = self.unsent, {}
        for host, envelopes in unsent.items():
            token = create_token(self._index, self.host.now_us)
            self._peers.send_frame(host, EnvelopeBatch(token, envelopes))

    def flush_reported_stores(self) -> bool:
        """Sync and log the stores that the slot's report implies. Return False during a sync.

        An aggregator counts its own copy in the slot in which it stores it, so its observations
        hold only after that sync. A relay's `PayloadCreated` must precede its store instead.
        """
        if not self._slot.observations:
            return True
        reported = [entry for entry in self._unwritten if is_store_reported(*entry)]
        if reported:
            self._unwritten = [entry for entry in self._unwritten if not is_store_reported(*entry)]
        for driver, effects in reported:
            driver.write_effects(effects)
            self._syncing_drivers.append(driver)
        if self._syncing_drivers and not self._storage.poll_syncs():
            return False
        while self._syncing_drivers:
            self._syncing_drivers.pop().write_logs()
        return True

    def flush_slot(self) -> bool:
        """Write the slot's history and stores, and its link logs once every store is synced.

        Return False while a sync is running. No other slot may begin until a call returns True.
        """
        unwritten, self._unwritten = self._unwritten, []
        for driver, effects in unwritten:
            if effects.history or effects.stores:
                driver.write_effects(effects)
            if isinstance(driver, RelayDriver) and effects.training_base:
                self.exchanges.schedule_cell(driver)
        if not self._storage.poll_syncs():
            return False
        for driver, _ in self._slot.effects:
            driver.write_logs()
        self._slot = _NO_SLOT
        return True

    def release_memory(self) -> None:
        """Return free memory to the system if that is due. No slot should be waiting."""
        if self._heap_limit:
            self._heap_limit.release_growth()
        elif self.host.now_us >= self._trim_due_us:
            self._trim_due_us = self.host.now_us + self._trim_period_us
            release_free_memory(SHARED_TRIM_INTERVAL_S if self._job_id else 0.0)

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        for command in commands:
            self.host.apply_commands(time_us, [command])
            self.exchanges.remove_stopped_cells()
            match command:
                case SettleHost():
                    self._is_settling = True
                case SaveBodies():
                    self._save_bodies(command)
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
            request = RoundRequest(self._job_id, base.info.digest, plan, uses_shared_memory)
            self._rounds.submit_round(request, base.file)

    def _save_bodies(self, command: SaveBodies) -> None:
        for key in command.keys:
            if isinstance(self._peers, DetachedBodies) and (body := self._peers.find_body(key)):
                write_checked(self._storage, format_body_name(command.directory, key), body)


def is_store_reported(driver: Driver, effects: Effects) -> bool:
    return bool(effects.observations and effects.stores) and isinstance(driver, SatelliteDriver)
