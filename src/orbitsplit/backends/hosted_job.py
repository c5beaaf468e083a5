"""One job's nodes in a host process. It serves the requests of that job's coordinator."""

from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

from orbitsplit.backends import frames
from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.frames import Report
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.peers import Peers
from orbitsplit.backends.transport import Connection
from orbitsplit.backends.workers.clients import PoolClient
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.records.member_values import create_frame_decoder
from orbitsplit.simulation.control import AnyEnvelope, CommandLog, SaveBodies, SaveState
from orbitsplit.units import NEVER_US

_decode_envelopes = create_frame_decoder(list[AnyEnvelope])


class JobInputs(NamedTuple):
    assignment: Assignment
    create_storage: Callable[[], RunFiles]
    command_log: CommandLog  # the job's commands so far
    is_remote: bool = False  # Its sends wait until the coordinator's machine has its history.


class HostedJob:
    def __init__(
        self,
        start: frames.StartJob,
        inputs: JobInputs,
        coordinator: Connection,
        peers: Peers[Any],
        index: int,
        rounds: PoolClient,
        kill_process: Callable[["HostedJob", Callable[[], None]], None],
    ) -> None:
        """`kill_process` returns in the host's next process, which calls its second argument later."""
        self._kill_process = kill_process
        self.job_id = start.job
        self.coordinator = coordinator
        self._has_own_pool = start.has_own_pool
        self._is_shared = start.is_shared
        self._peers = peers
        self._index = index
        self._rounds = rounds
        self._assignment, self._create_storage, command_log, self._is_remote = inputs
        world, placement, self.run_directory = self._assignment
        self._bodies = DetachedBodies(
            world, placement, index, self, self._accept_batch, self._is_shared
        )
        self._create_runner(command_log)
        # Frames wait here, because they can arrive while a node waits for a plug-in's result.
        self.inbox: deque[tuple[frames.HostFrame, memoryview]] = deque()
        # Each yields while it is blocked: True if that is on a batch from another host.
        self.requests: deque[Iterator[bool]] = deque()
        # A contribution's store must follow the rows that its sensors' reply confirms.
        self._early_results: list[tuple[RoundResult, memoryview]] = []
        self._received_tokens: set[int] = set()
        self._is_saving = False  # a checkpoint, whose next commands may ask for packets' bodies
        self.cpu_time_s = 0.0
        coordinator.send_frame(Report(NEVER_US, [], []))

    def send_frame(self, host: int, frame: frames.PeerFrame) -> None:
        frame.job = self.job_id
        self._peers.send_frame(host, frame)

    def serve_requests(self) -> bool:
        """Do all the work that needs no further frame or sync.

        Return whether a frame from another host may be needed before the next grant or result.
        """
        inbox, requests = self.inbox, self.requests
        while True:
            while inbox:
                self._handle_frame(*inbox.popleft())
            exchanges = self.exchanges
            if exchanges.runnable or exchanges.batches:
                exchanges.run_work()
                inbox += self._early_results
                self._early_results.clear()
            elif not requests:
                needs_replies = len(exchanges.open) > len(exchanges.unconfirmed_plans)
                return needs_replies or self._is_saving or self._early_results != []
            elif (needs_batch := next(requests[0], None)) is None:
                requests.popleft()
                if self._runner.host.now_us >= self._runner.trim_due_us:
                    self._runner.release_memory()
            elif not (inbox or exchanges.runnable):
                return needs_batch or bool(exchanges.open)

    def serve_grant(self, grant: frames.Grant) -> Iterator[bool]:
        """Return an entry for `requests`."""
        runner, received, coordinator = self._runner, self._received_tokens, self.coordinator
        host, self._is_saving = runner.host, False
        for token in grant.tokens:
            while (
                token not in received
                and frames.get_token_sender(token) not in self.exchanges.lost_hosts
            ):
                yield True
            received.discard(token)
        for batch in grant.batches:
            host.add_envelopes(_decode_envelopes(batch))
        if runner.begin_slot(grant.time_us, grant.horizon):
            while not runner.is_ready():
                yield False
        slot = host.run_slot()
        # A report can carry messages only after the slot's writes. It waits for no sync for that.
        can_carry = slot.envelopes != [] and not (slot.needs_sync or self._is_remote)
        is_flushed = can_carry and runner.flush_slot(slot)
        if not is_flushed:
            yield from runner.flush_reported_stores(slot)
        batches = runner.route_envelopes(slot.envelopes, is_flushed) if slot.envelopes else []
        byte_count, self._bodies.spilled_byte_count = self._bodies.spilled_byte_count, 0
        report = Report(host.get_wake_us(), batches, slot.observations, 0.0, byte_count)
        coordinator.send_frame(report)
        # A committed version must reach the observer before anything that follows from it.
        if coordinator.backlog:
            coordinator.flush_backlog()
        while not (is_flushed or runner.flush_slot(slot)):
            yield False
        if runner.unsent:
            runner.send_batches()
        if batches and self._bodies.unsent:
            self._bodies.flush_bodies()

    def close(self) -> None:
        self._storage.close()
        if self._has_own_pool:
            self._rounds.close()

    def _handle_frame(self, frame: frames.HostFrame, payload: memoryview) -> None:
        if isinstance(frame, frames.EnvelopeBatch):
            self._bodies.receive_batch(frame)
        elif isinstance(frame, RoundResult):
            if frame.key[1] in self.exchanges.unconfirmed_plans:
                self._early_results.append((frame, payload))
                return
            if not self._has_own_pool:  # Its own workers are children of the job's coordinator.
                self.cpu_time_s += frame.cpu_time_s
            self._runner.accept_result(frame, payload)
        elif isinstance(frame, frames.SensorBatch | frames.SensorReplies):
            self.exchanges.handle_frame(frame)
        elif isinstance(frame, frames.PacketBody):
            self._bodies.receive_body(frame)
        elif isinstance(frame, frames.CommandBatch):
            self.requests.append(self._serve_commands(frame))
            self._is_saving = any(
                isinstance(command, SaveState | SaveBodies) for command in frame.commands
            )
        elif isinstance(frame, frames.KillNodes):
            self._kill_nodes(frame.command_log)
        elif isinstance(frame, frames.PeerChanged):
            self._peers.handle_change(frame.index, frame.is_alive)
            if not frame.is_alive or frame.index == self._index:
                self._bodies.void_bodies(frame.time_us)
            if frame.is_alive:
                self.exchanges.lost_hosts.discard(frame.index)
            else:
                self.exchanges.handle_lost_host(frame.index)

    def _create_runner(self, command_log: CommandLog) -> None:
        world, placement, _ = self._assignment
        self._storage = self._create_storage()
        self._runner = HostRunner(
            world,
            placement,
            self._index,
            self._storage,
            command_log,
            self,
            self._rounds,
            self.job_id,
            self._is_shared,
            self._bodies,
        )
        self.exchanges = self._runner.exchanges

    def _kill_nodes(self, command_log: CommandLog) -> None:
        """Frames in transit belong to the links, and so move to the successor with this object."""
        reply = partial(self.coordinator.send_frame, Report(NEVER_US, [], []))
        self._kill_process(self, reply)
        self._storage.release_descriptors()  # Only the killed process could still have written.
        self._create_runner(command_log)

    def _serve_commands(self, batch: frames.CommandBatch) -> Iterator[bool]:
        self._runner.apply_commands(batch.time_us, batch.commands)
        # The reply lets the coordinator kill or replace this process, but never a shared one.
        while not self._is_shared and self._peers.has_backlog():
            yield False
        wake_us = self._runner.get_wake_us(batch.time_us)
        self.coordinator.send_frame(Report(wake_us, [], [], self.cpu_time_s))

    def _accept_batch(self, batch: frames.EnvelopeBatch) -> None:
        self._received_tokens.add(batch.token)
        self._runner.host.add_envelopes(batch.envelopes)
