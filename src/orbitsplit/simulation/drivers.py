"""A driver runs one incarnation of a satellite or relay: it feeds events and applies effects."""

import heapq
from collections.abc import Mapping

from orbitsplit.backends.host_files import HostFiles
from orbitsplit.protocol.context import Effects, NodeContext
from orbitsplit.protocol.messages import Write
from orbitsplit.protocol.relay import Relay
from orbitsplit.protocol.satellite import Satellite
from orbitsplit.protocol.stored import parse_blob_keys, read_blob
from orbitsplit.records.events import DiskChanged, DiskListed
from orbitsplit.simulation.cell import Cell
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.control import Delivery, Undelivered, UplinkOffer
from orbitsplit.simulation.history import close_contributions
from orbitsplit.simulation.links import AnyEnvelope, Links, SatelliteLinks
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US


def format_history_name(world: World, node: int) -> str:
    return f"history/{world.names.format(node)}.log"


class Driver:
    machine: Satellite | Relay

    def __init__(
        self, world: World, files: HostFiles, links: Links, node: int, boot_us: int
    ) -> None:
        self.node = node
        self.links = links
        self._files = files
        self._boot_us = boot_us
        self._history_name = format_history_name(world, node)
        self._link_log_name = f"links/{world.names.format(node)}.log"
        self._inbox: list[tuple[int, int, int, int, AnyEnvelope]] = []
        self.have_rates_changed = False
        self.context = NodeContext(world, node, boot_us, self)

    def read(self, key: str) -> bytes | None:
        return self._files.read(self.node, key)

    def get_link_backlog(self) -> Mapping[int, int]:
        return self.links.get_backlog()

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

    def get_wake_us(self, now_us: int, horizon_us: int) -> int:
        inbox_us = self._inbox[0][0] if self._inbox else NEVER_US
        return min(inbox_us, self.context.get_next_timer_us(), self.links.get_wake_us())

    def run_slot(self, now_us: int) -> Effects:
        """Handle every event of the slot. The envelopes to send are left in `links.envelopes`."""
        self.context.now_us = now_us
        links, machine = self.links, self.machine
        due = []
        while self._inbox and self._inbox[0][0] <= now_us:
            due.append(heapq.heappop(self._inbox)[4])
        links.receive_offers(
            now_us, [envelope for envelope in due if isinstance(envelope, UplinkOffer)]
        )
        if self.have_rates_changed:
            self.have_rates_changed = False
            links.update_rates(now_us)
        if links.envelopes:
            due += [envelope for envelope in links.envelopes if envelope.arrival_us <= now_us]
            links.envelopes = [
                envelope for envelope in links.envelopes if envelope.arrival_us > now_us
            ]
        for envelope in due:
            if isinstance(envelope, Delivery):
                machine.handle_message(envelope.peer, envelope.message)
            elif isinstance(envelope, Undelivered):
                machine.handle_undelivered(envelope.peer, envelope.message)
        machine.finish_slot()
        effects = self.context.take_effects()
        links.transmit_messages(now_us, effects.sends)
        return effects

    def cut_links(self, now_us: int) -> None:
        """End the transfers of a node that has just been paused. No node is notified."""
        self.links.receive_offers(now_us, [])
        self.links.update_rates(now_us)
        self.links.envelopes.clear()

    def write_effects(self, effects: Effects) -> None:
        """Write the slot's history and stores. Its envelopes may leave the process afterwards."""
        # The history goes first: a kill in between then repeats an outcome instead of hiding it.
        if effects.history:
            self._files.append_log(self._history_name, effects.history)
        if effects.stores:
            self._files.commit(self.node, self.context.now_us, effects.stores, effects.needs_sync)
            self._log_disk_change(effects.stores)
        self.write_logs()

    def _log_disk_change(self, stores: Mapping[str, bytes | None]) -> None:
        stored = parse_blob_keys(key for key, value in stores.items() if value is not None)
        deleted = parse_blob_keys(key for key, value in stores.items() if value is None)
        if stored or deleted:
            self.links.log.append(DiskChanged(self.context.now_us, self.node, stored, deleted))

    def write_logs(self) -> None:
        if self.links.log:
            self._files.append_log(self._link_log_name, self.links.log)
            self.links.log.clear()


class SatelliteDriver(Driver):
    def __init__(
        self,
        world: World,
        conditions: Conditions,
        files: HostFiles,
        node: int,
        boot_us: int,
        installed: Write | None,
    ) -> None:
        super().__init__(
            world, files, SatelliteLinks(world, conditions, node, boot_us), node, boot_us
        )
        if boot_us:
            digests = parse_blob_keys(files.list_keys(node))
            intact = [digest for digest in digests if read_blob(self.read, digest) is not None]
            self.links.log.append(DiskListed(boot_us, node, intact))
        self.machine = Satellite(self.context, installed)


class RelayDriver(Driver):
    machine: Relay

    def __init__(
        self, world: World, conditions: Conditions, files: HostFiles, node: int, boot_us: int
    ) -> None:
        super().__init__(world, files, Links(world, conditions, node), node, boot_us)
        self.cell = cell = Cell(world, conditions, node - world.names.satellite_count, boot_us)
        self.machine = Relay(
            self.context,
            lambda job: cell.start_round(self.context.now_us, job),
            is_provisioned=boot_us == 0,
        )
        self._early_effects: Effects | None = None
        self._records_payloads = world.scenario.record.payloads
        self.machine.is_stopped = conditions.is_training_stopped
        if boot_us:
            contribution = self.machine.contribution
            retained = contribution.header if contribution else None
            close_contributions(files, self._history_name, boot_us, "crash", retained)

    def get_wake_us(self, now_us: int, horizon_us: int) -> int:
        return min(
            super().get_wake_us(now_us, horizon_us), self.cell.get_wake_us(now_us, horizon_us)
        )

    def run_slot(self, now_us: int) -> Effects:
        if self.cell.result_us <= now_us:
            if self._early_effects:
                self.context.effects.observations += self._early_effects.observations
            else:
                self.context.now_us = now_us
                self.machine.finish_training(self.cell.trainer.result)
            self.cell.result_us, self._early_effects = NEVER_US, None
        return super().run_slot(now_us)

    def store_result_early(self, horizon_us: int) -> None:
        """Give the relay a result that lies ahead of the clock, so that no slot waits for its sync.

        Until then the relay would only have waited for it, and no fault comes before `horizon_us`.
        A payload that is recorded must reach the experimenter before it is stored.
        """
        result_us, result = self.cell.result_us, self.cell.trainer.result
        if (
            result
            and result_us < horizon_us
            and not (self._early_effects or self._records_payloads)
        ):
            self.context.now_us = result_us
            self.machine.finish_training(result)
            self._early_effects = self.context.take_effects()
            self.write_effects(self._early_effects)

    def discard_early_result(self, now_us: int) -> None:
        """Undo `store_result_early` if a cold start precedes the result's time."""
        if self._early_effects:
            self._files.commit(self.node, now_us, dict.fromkeys(self._early_effects.stores), True)

    def write_logs(self) -> None:
        history = self.cell.trainer.history
        if history:
            self._files.append_log(self._history_name, history)
            history.clear()
