"""A driver runs one incarnation of a satellite or relay: it feeds events and applies effects."""

import heapq
from collections.abc import Mapping

from msgspec.structs import replace

from orbitsplit.learning.learner import Update
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.protocol.access.contribution import (
    compute_attempt_digest,
    create_contribution,
    encode_contribution,
)
from orbitsplit.protocol.context import AdoptedVersion, Effects, NodeContext
from orbitsplit.protocol.custody.buffer import BUNDLE_KEY_PREFIX, count_bundle_bytes
from orbitsplit.protocol.custody.carrier import (
    Carrier,
    ForwardingCarrier,
    IdleStation,
    SatelliteCarrier,
    Station,
)
from orbitsplit.protocol.custody.relay import CarriedRelay
from orbitsplit.protocol.custody.split_satellite import SplitSatellite
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.observations import (
    BatteriesObserved,
    CopiesMissing,
    CorruptionDetected,
    Observation,
)
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.protocol.stored import parse_blob_keys, read_blob
from orbitsplit.protocol.training.trainer import TrainingResult
from orbitsplit.records.events import (
    BatteriesReported,
    BufferChanged,
    DiskChanged,
    DiskListed,
    TrainingComputed,
)
from orbitsplit.records.layout import HISTORY_DIRECTORY, LINK_DIRECTORY
from orbitsplit.records.member_values import select_member
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.control import AnyEnvelope, Delivery, Horizon, Undelivered, UplinkOffer
from orbitsplit.simulation.history import close_contributions
from orbitsplit.simulation.links import Links, SatelliteLinks
from orbitsplit.simulation.storage import DiskLostError, Storage
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, round_up


def format_history_name(world: World, node: int) -> str:
    return f"{HISTORY_DIRECTORY}/{world.node_table.format_name(node)}.log"


class Driver:
    machine: Satellite | Carrier | IdleStation | Relay

    def __init__(
        self, world: World, storage: Storage, links: Links, node: int, boot_us: int
    ) -> None:
        self.node = node
        self.links = links
        self._storage = storage
        self._boot_us = boot_us
        self._history_name = format_history_name(world, node)
        self._link_log_name = f"{LINK_DIRECTORY}/{world.node_table.format_name(node)}.log"
        self._inbox: list[tuple[int, int, int, int, AnyEnvelope]] = []
        self.have_rates_changed = False
        self.context = NodeContext(world, node, boot_us, self)

    def read(self, key: str) -> bytes | None:
        return self._storage.read(self.node, key)

    def has_value(self, key: str) -> bool:
        return self._storage.has_value(self.node, key)

    def scrub_index(self) -> None:
        self._storage.scrub_index(self.node)

    def list_keys(self) -> list[str]:
        return self._storage.list_keys(self.node)

    def get_link_backlog(self) -> Mapping[int, int]:
        return self.links.get_backlog()

    def is_transmitting(self, relay_node: int) -> bool:
        return self.links.is_transmitting(relay_node)

    def is_receiving(self, relay_node: int) -> bool:
        return self.links.is_receiving(relay_node)

    def is_training_stopped(self) -> bool:
        return self.links.is_training_stopped()

    def add_envelope(self, envelope: AnyEnvelope) -> None:
        if envelope.created_us >= self._boot_us:  # otherwise it was in flight to a crashed node
            entry = (
                envelope.arrival_us,
                envelope.creator,
                envelope.created_us,
                envelope.counter,
                envelope,
            )
            heapq.heappush(self._inbox, entry)

    def get_wake_us(self, now_us: int) -> int:
        inbox_us = self._inbox[0][0] if self._inbox else NEVER_US
        return min(inbox_us, self.context.get_next_timer_us(), self.links.get_wake_us())

    def run_slot(self, now_us: int, horizon: Horizon) -> Effects:
        """Handle every event of the slot. The envelopes to send are left in `links.envelopes`."""
        self.context.now_us = now_us
        links, machine, inbox = self.links, self.machine, self._inbox
        due: list[AnyEnvelope] = []
        offers = []
        while inbox and inbox[0][0] <= now_us:
            if type(envelope := heapq.heappop(inbox)[4]) is UplinkOffer:
                offers.append(envelope)
            else:
                due.append(envelope)
        links.receive_offers(now_us, offers)
        if self.have_rates_changed:
            self.have_rates_changed = False
            links.update_rates(now_us)
        if links.envelopes:
            created, links.envelopes = links.envelopes, []
            for envelope in created:
                (due if envelope.arrival_us <= now_us else links.envelopes).append(envelope)
        for envelope in due:
            if type(envelope) is Delivery:
                machine.handle_message(envelope.peer, envelope.message)
            elif type(envelope) is Undelivered:
                machine.handle_undelivered(envelope.peer, envelope.message)
        machine.finish_slot()
        links.is_round_overdue = self.context.is_round_overdue
        effects = self.context.take_effects()
        if effects.cancels_writes:
            links.cancel_writes(now_us, effects.sends)
        links.transmit_messages(now_us, effects.sends)
        return effects

    def cut_links(self, now_us: int) -> None:
        """End the transfers of a node that has just been paused. No other node is notified.

        A satellite learns of its undelivered messages to relays when it resumes.
        """
        self.links.receive_offers(now_us, [])
        self.links.update_rates(now_us)
        node_table = self.context.environment.node_table
        for envelope in self.links.envelopes:
            if isinstance(envelope, Undelivered) and node_table.is_relay(envelope.peer):
                self.add_envelope(envelope)
        self.links.envelopes.clear()

    def write_effects(self, effects: Effects) -> None:
        """Write the slot's history and stores. `write_logs` and its envelopes follow their sync."""
        # The history goes first: a kill in between then repeats an outcome instead of hiding it.
        if effects.history:
            self._storage.append_log(self._history_name, effects.history)
        if effects.stores:
            self._storage.commit(self.node, self.context.now_us, effects.stores, effects.needs_sync)

    def write_logs(self) -> None:
        if self.links.log:
            self._storage.append_log(self._link_log_name, self.links.log)
            self.links.log.clear()


class RouterDriver(Driver):
    """It logs the payload bytes on a carrier's disk, so that `verify` need not take its word."""

    def __init__(
        self, world: World, conditions: Conditions, storage: Storage, node: int, boot_us: int
    ) -> None:
        super().__init__(
            world, storage, SatelliteLinks(world, conditions, node, boot_us), node, boot_us
        )
        self._byte_counts: dict[str, int] = {}  # by key
        if boot_us and node in world.node_table.carriers:
            keys = [key for key in self.list_keys() if key.startswith(BUNDLE_KEY_PREFIX)]
            self._log_buffer({key: self.read(key) for key in keys})

    def write_effects(self, effects: Effects) -> None:
        super().write_effects(effects)
        if effects.stores and self.context.environment.node_table.has_carriers:
            stores = effects.stores.items()
            if bundles := {
                key: value for key, value in stores if key.startswith(BUNDLE_KEY_PREFIX)
            }:
                self._log_buffer(bundles)

    def _log_buffer(self, bundles: Mapping[str, bytes | None]) -> None:
        for key, value in bundles.items():
            if value is None:
                self._byte_counts.pop(key, None)
            else:
                self._byte_counts[key] = count_bundle_bytes(value)
        byte_count = sum(self._byte_counts.values())
        self.links.log.append(BufferChanged(self.context.now_us, self.node, byte_count))


class SatelliteDriver(RouterDriver):
    machine: Satellite

    def __init__(
        self,
        world: World,
        conditions: Conditions,
        storage: Storage,
        node: int,
        boot_us: int,
        installed: Write | None,
    ) -> None:
        super().__init__(world, conditions, storage, node, boot_us)
        if boot_us:
            digests = parse_blob_keys(self.list_keys())
            intact = [digest for digest in digests if read_blob(self.read, digest) is not None]
            self.links.log.append(DiskListed(boot_us, node, intact))
        satellite_type = SplitSatellite if world.plan.core_schedule else Satellite
        self.machine = satellite_type(self.context, installed)

    def write_effects(self, effects: Effects) -> None:
        super().write_effects(effects)
        stores = effects.stores
        stored = parse_blob_keys(key for key, value in stores.items() if value is not None)
        deleted = parse_blob_keys(key for key, value in stores.items() if value is None)
        if stored or deleted:
            self.links.log.append(DiskChanged(self.context.now_us, self.node, stored, deleted))

    def find_copy_failure(self, now_us: int) -> Observation | None:
        """Return None if the disk has every copy that the satellite has reported."""
        self.context.now_us = now_us
        try:
            return None if self.machine.confirm_copies() else CopiesMissing(now_us, self.node)
        except DiskLostError:
            return CorruptionDetected(now_us, self.node)


class CarrierDriver(RouterDriver):
    """It runs a satellite or station that holds no record."""

    def __init__(
        self, world: World, conditions: Conditions, storage: Storage, node: int, boot_us: int
    ) -> None:
        super().__init__(world, conditions, storage, node, boot_us)
        node_table = world.node_table
        if not node_table.has_carriers:
            self.machine = IdleStation()
        elif node_table.is_satellite(node):
            self.machine = SatelliteCarrier(self.context)
        else:
            self.machine = (Station if node_table.servers else ForwardingCarrier)(self.context)


class RelayDriver(Driver):
    machine: Relay

    def __init__(
        self, world: World, conditions: Conditions, storage: Storage, node: int, boot_us: int
    ) -> None:
        super().__init__(world, storage, Links(world, conditions, node), node, boot_us)
        self.cell = Cell(world, conditions, world.node_table.get_relay_index(node), boot_us)
        relay_type = CarriedRelay if world.node_table.has_carriers else Relay
        self.machine = relay_type(self.context, is_provisioned=boot_us == 0)
        self._result: TrainingResult | None = None
        self._training_base: AdoptedVersion | None = None
        self._conditions = conditions
        self._training_faults = conditions.list_training_faults()  # at the round's start
        self._association_us = NEVER_US  # when silent sensors are back
        self._restarted_sensors: list[int] = []  # among them
        self._records_payloads = world.scenario.record.payloads
        self.machine.is_stopped = conditions.is_training_stopped
        if boot_us:
            retained = self.machine.upload.header if self.machine.upload else None
            close_contributions(storage, self._history_name, boot_us, "crash", retained)
            # It knows the levels as it knows its sensors: from their radios' association.
            has_batteries = world.scenario.energy.deplete_batteries
            read_log = select_member(storage, 0).read_log
            for row in read_log(self._history_name) if has_batteries else ():
                if isinstance(row, BatteriesReported):
                    self.cell.trainer.batteries.add_report(row)

    def get_wake_us(self, now_us: int) -> int:
        return min(super().get_wake_us(now_us), self.cell.get_wake_us(now_us), self._association_us)

    def associate_sensors(self, time_us: int, sensors: set[int], have_restarted: bool) -> None:
        """The radios of `sensors` associate with the relay at `time_us`."""
        self.cell.reopen_links(time_us, sensors, have_restarted)
        self._association_us = time_us
        self._restarted_sensors += sorted(sensors) if have_restarted else []

    def grant_slot(self, now_us: int, horizon: Horizon) -> bool:
        """Return whether the slot at `now_us` waits for the cell."""
        return now_us >= self.cell.hold_us and self.cell.grant_slot(
            now_us, self._limit_horizon_us(horizon, now_us)
        )

    def has_open_work(self) -> bool:
        return bool(self.machine.upload or self._training_base)

    def run_slot(self, now_us: int, horizon: Horizon) -> Effects:
        if self.cell.result_us <= now_us:
            self.context.now_us = now_us
            self.cell.clear_result()
            self._record_result()
            lacks_sensors = self._result is None and not self.cell.has_usable_sensor(now_us)
            self.machine.shortfall_nj = self.cell.trainer.batteries.shortfall_nj
            self.machine.finish_training(self._result, lacks_sensors)
            if reports := self.cell.trainer.batteries.take_new_reports():
                self.context.emit_observation(BatteriesObserved(now_us, reports))
            if self._result is None and self.cell.has_new_candidates:
                self._association_us = min(self._association_us, now_us)
            self._training_base = self._result = None
        if self._association_us <= now_us:
            self.context.now_us = now_us
            self.machine.handle_association(self._restarted_sensors)
            self._association_us, self._restarted_sensors = NEVER_US, []
        effects = super().run_slot(now_us, horizon)
        if effects.training_base:
            self._training_base = effects.training_base
            self._training_faults = self._conditions.list_training_faults()
            horizon_us = self._limit_horizon_us(horizon, now_us)
            self.cell.start_round(now_us, horizon_us, effects.training_base)
        elif effects.ends_training:
            self.cell.end_round(now_us + self.context.timing.slot_us)
        return effects

    def _record_result(self) -> None:
        """Log the result before the relay gets it, so that `verify` need not take its word."""
        result = self._result
        if self._training_base and (result or self.cell.links.meter.busy_us):
            version = self._training_base.info.number
            self.context.append_history(
                TrainingComputed(
                    self.context.now_us,
                    self.cell.relay,
                    version,
                    result.payload_digest if result else b"",
                    len(result.update.payload) if result else 0,
                    self.cell.links.meter.busy_us,
                    (result and self.cell.trainer.type_clip_counts) or 0,
                )
            )

    def _limit_horizon_us(self, horizon: Horizon, now_us: int) -> int:
        """The cell must not run ahead of a time at which the relay may end its round.

        Nor may an extended round run over `max_training_us` ahead, which the job has reserved.
        """
        version = self._training_base.info.number if self._training_base else 0
        timing = self.context.environment.get_phase(version).timing
        end_us = min(max(self.machine.abandon_us, now_us), now_us + timing.max_training_us)
        return min(
            horizon.get_time_us(self.node), round_up(end_us, timing.slot_us) + timing.slot_us
        )

    def advance_cell(self) -> bool:
        """Run the cell to its next exchange. Return whether its round has ended since the last call."""
        has_ended = self.cell.run_events()
        self.write_logs()
        return has_ended

    def get_open_round(self) -> tuple[RoundPlan, AdoptedVersion] | None:
        """Return the round whose timeline has ended, and whose result has not been accepted."""
        plan = self.cell.trainer.plan
        return (
            (self._add_faults(plan), self._training_base) if plan and self._training_base else None
        )

    def _add_faults(self, plan: RoundPlan) -> RoundPlan:
        get_node = self.context.environment.node_table.get_sensor_node
        for kind, nodes, scale in self._training_faults:
            if kind == "label_flip":
                flipped = [
                    sensor
                    for sensor in plan.front_seeds
                    if sensor in plan.flipped_sensors or {self.node, get_node(sensor)} & nodes
                ]
                plan = replace(plan, flipped_sensors=tuple(flipped))
            elif self.node in nodes:
                plan = replace(plan, change_scale=plan.change_scale * scale)
        return plan

    def is_result_due(self, now_us: int) -> bool:
        return self.cell.trainer.plan is not None and self.cell.result_us <= now_us

    def accept_update(self, invited_us: int, update: Update, digest: bytes) -> None:
        """Take the result of the round of `invited_us`, which is due at `cell.result_us`.

        No fault comes first, so the contribution is written now, and no slot waits for that sync.
        A payload that is recorded must reach the observer before the disk.
        """
        trainer = self.cell.trainer
        if (
            trainer.plan is None
            or trainer.plan.invited_us != invited_us
            or self._training_base is None
        ):
            return  # An earlier incarnation asked for it.
        trainer.plan = None
        base, incarnation = self._training_base, self.context.incarnation
        digest = compute_attempt_digest(digest, update.defect, base.attempt, incarnation)
        self._result = TrainingResult(
            update, trainer.clip_count, digest, not self._records_payloads
        )
        if self._result.is_stored:
            contribution = create_contribution(self.cell.relay, incarnation, base, self._result)
            stores = encode_contribution(contribution, update.payload)
            self._storage.commit(self.node, self.cell.result_us, stores, True)

    def write_effects(self, effects: Effects) -> None:
        if history := self.cell.trainer.effects.history:  # One append holds the cell's rows too.
            effects.history += history
            history.clear()
        super().write_effects(effects)

    def write_logs(self) -> None:
        history = self.cell.trainer.effects.history
        if history:
            self._storage.append_log(self._history_name, history)
            history.clear()
