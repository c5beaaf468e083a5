"""The end of a job: after training stops, every contribution needs an outcome and every copy a holder."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from orbitsplit.contacts.plan import Contact
from orbitsplit.protocol.archive.layout import compute_hop_us
from orbitsplit.protocol.consensus.record import Member
from orbitsplit.simulation.conditions import Conditions
from orbitsplit.simulation.control import EndTrainings, MoveSensors, pack_nodes
from orbitsplit.simulation.progress import Progress
from orbitsplit.simulation.supervisor import Supervisor
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US, SECOND_US, compute_transmission_us, to_microseconds

REPAIR_WINDOW_COUNT = 6  # how long the end of a job waits for a repair that makes no progress
# A drain continues beyond stop.max_commit_gap_s, in steps, for a relay in a coverage gap.
DRAIN_EXTENSION_US = 3600 * SECOND_US
MAX_DRAIN_GAP_US = 48 * DRAIN_EXTENSION_US  # unless a plan's file lists a later contact


@dataclass
class ContactTotal:
    """A relay's usable contact from `since_us` to `until_us`."""

    since_us: int
    until_us: int
    last_contact_us: int
    byte_count: float  # of two uploads, less what the contacts can carry
    spare_us: int = 0  # beyond the time for those uploads
    slowed_us: int = NEVER_US  # the start of its first contact that a fault has slowed


class Drain:
    def __init__(self, world: World, progress: Progress, supervisor: Supervisor) -> None:
        self._world = world
        self._progress = progress
        self._supervisor = supervisor
        self._extended_until_us = 0
        self.empty_round_us = 0  # when the round was last empty: no commit was due until then
        self._drained_us = NEVER_US
        self._repair_us = 0  # of the last unplanned crash, or the last progress of a repair
        # The last `Holder.version_count`, by shard index, satellite and incarnation.
        self._version_counts: dict[tuple[int, int, int], int] = {}
        self._contact_totals: dict[int, ContactTotal] = {}  # by node
        self._next_confirmation_us = 0

    def record_loss(self, now_us: int) -> None:
        """Restart the timeout of the repair."""
        self._repair_us = now_us

    def is_finished(
        self, now_us: int, since_us: int, confirm_copies: Callable[[set[int]], bool]
    ) -> bool:
        """Return whether the job may end. `since_us` is the stop or a later fault's end.

        `confirm_copies` returns whether the given holders have read their copies from their disks.
        """
        # A long round's relays learn no outcome before its commit.
        since_us = max(since_us, self._progress.commit_us)
        if since_us > self._drained_us:
            self._drained_us = NEVER_US
        if not self._progress.is_round_empty():
            return False
        self.empty_round_us = now_us
        if not self._are_relays_drained(now_us, since_us):
            return False
        self._drained_us = min(self._drained_us, now_us)
        timing, holders = self._world.timing, self._find_complete_holders()
        if holders and now_us >= self._next_confirmation_us:
            if confirm_copies(holders):
                return True
            self._next_confirmation_us = now_us + timing.tick_us
        return self._has_repair_timed_out(now_us)

    def _has_repair_timed_out(self, now_us: int) -> bool:
        """A shard grows with the job, so each version that a holder gains restarts the timeout."""
        world, write = self._world, self._progress.confirmed
        for index, shard in enumerate(write.shards if write else ()):
            for holder in shard.holders:
                key = (index, holder.satellite, holder.incarnation)
                if holder.version_count > self._version_counts.get(key, 0):
                    self._repair_us = now_us
                self._version_counts[key] = holder.version_count
        transfer_us = world.plan.hop_diameter * compute_hop_us(world)
        timeout_us = REPAIR_WINDOW_COUNT * world.timing.pass_window_us + transfer_us
        return now_us - max(self._drained_us, self._repair_us) > timeout_us

    def _are_relays_drained(self, now_us: int, since_us: int) -> bool:
        """An unreachable relay times out, and its contribution is recorded as lost."""
        timeout_us = to_microseconds(self._world.scenario.stop.max_commit_gap_s)
        if now_us <= max(since_us + timeout_us, self._extended_until_us):
            return next(self._iterate_undrained_nodes(), None) is None
        if self._end_trainings(now_us) or self._is_awaiting_pass(now_us, since_us):
            self._extended_until_us = now_us + DRAIN_EXTENSION_US
            return False
        return True

    def _end_trainings(self, now_us: int) -> bool:
        """Have the running relays submit their completed steps. Return whether any was training.

        A step on a slow link can take any time. No cell has run ahead of the drain's timeout.
        """
        node_table, activities = self._world.node_table, self._progress.relay_activities
        nodes = [
            node
            for node in self._iterate_undrained_nodes()
            if activities.get(node_table.get_relay_index(node)) == "training"
            and not self._supervisor.is_unavailable(node)
        ]
        if nodes:
            time_us = now_us + self._world.timing.slot_us
            self._supervisor.apply_commands(time_us, [EndTrainings(pack_nodes(nodes))])
        return bool(nodes)

    def _is_awaiting_pass(self, now_us: int, since_us: int) -> bool:
        """Return whether an undrained relay has had too little usable contact, and may get more.

        A slowed link that delivers no part within MAX_DRAIN_GAP_US counts as closed.
        """
        plan, nodes = self._world.plan, list(self._iterate_undrained_nodes())
        end_us = plan.get_coverage_end_us()
        if self._drained_us != NEVER_US or (end_us is not None and now_us >= end_us):
            return False
        conditions = Conditions(self._world)
        for time_us, command in self._supervisor.command_log:
            if not isinstance(command, MoveSensors):  # It would move them a second time.
                conditions.apply_command(time_us, command)
        totals = {node: self._count_contacts(node, conditions, since_us, now_us) for node in nodes}
        awaited = {
            node: total.last_contact_us
            for node, total in totals.items()
            if total.spare_us < 3 * plan.pass_window_us
            and now_us - total.slowed_us < MAX_DRAIN_GAP_US
        }
        if any(now_us < last_us + MAX_DRAIN_GAP_US for last_us in awaited.values()):
            return True
        if not awaited or end_us is None:
            return False
        sources = plan.list_ground_contacts(now_us, end_us)["source"]
        return not awaited.keys().isdisjoint(sources.tolist())

    def _count_contacts(
        self, node: int, conditions: Conditions, since_us: int, now_us: int
    ) -> ContactTotal:
        """Add the real contacts of `node` since the last call to its total since `since_us`.

        The total begins again whenever the relay's work has advanced.
        A contact in a planned partition does not count: it may not reach the aggregator.
        A slowed one counts in proportion to its rate, because its round trips are slower too.
        """
        world, total = self._world, self._contact_totals.get(node)
        relay = world.node_table.get_relay_index(node)
        since_us = max(since_us, self._progress.relay_progress_us.get(relay, 0))
        if total is None or total.since_us != since_us:
            byte_count = 2.0 * world.get_phase(self._progress.version).learner.max_update_byte_count
            total = ContactTotal(since_us, since_us, since_us, byte_count)
            self._contact_totals[node] = total
        contacts = world.plan.list_ground_contacts(total.until_us, now_us, [node])
        for row in contacts[contacts["source"] == node].tolist():
            satellite = (contact := Contact(*row)).destination
            start_us = max(contact.start_us, total.until_us)
            end_us = min(world.plan.get_real_end_us(contact), now_us)
            if end_us <= start_us:
                continue
            others = set(world.node_table.core_nodes) - {satellite}
            reached = world.router.find_arrivals_us(satellite, others, start_us, 0, horizon_us=0)
            if len(reached) == len(others):
                # A link that a fault has closed for good must not prolong the drain.
                factor = conditions.get_rate_factor(node, satellite) or 1.0
                if factor < 1:
                    total.slowed_us = min(total.slowed_us, start_us)
                duration_us = int((end_us - start_us) * factor)
                upload_us = compute_transmission_us(total.byte_count, contact.kbit_s)
                total.spare_us += max(duration_us - upload_us, 0)
                total.byte_count *= max(1 - duration_us / max(upload_us, 1), 0)
                total.last_contact_us = max(total.last_contact_us, end_us)
        total.until_us = now_us
        return total

    def _iterate_undrained_nodes(self) -> Iterator[int]:
        node_table, activities = self._world.node_table, self._progress.relay_activities
        for relay, node in enumerate(node_table.relays):
            activity = activities.get(relay, "submitting")  # unknown after a resume
            down_until_us = self._supervisor.down_until_us.get(node)
            if activity != "idle" and (
                down_until_us is None or (activity == "submitting" and down_until_us != NEVER_US)
            ):
                yield node

    def _find_complete_holders(self) -> set[int]:
        """Return the archive's holders, or none while the record shows that a repair is open."""
        write = self._progress.confirmed
        if write is None or write.old_members or not write.shards:
            return set()
        holders = [holder for shard in write.shards for holder in shard.holders]
        members = [Member(holder.satellite, holder.incarnation) for holder in holders]
        is_archived = all(holder.version_count > write.version for holder in holders)
        if is_archived and all(map(self._supervisor.is_alive, [*write.members, *members])):
            return {holder.satellite for holder in holders}
        return set()
