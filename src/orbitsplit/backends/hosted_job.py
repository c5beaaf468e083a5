"""One job's nodes in a host process. It serves the requests of that job's coordinator."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from orbitsplit.backends import frames
from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.peers import Peers
from orbitsplit.backends.transport import Connection
from orbitsplit.backends.workers.clients import PoolClient
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.simulation.control import CommandLog, SaveBodies, SaveState
from orbitsplit.units import NEVER_US


class JobInputs(NamedTuple):
    assignment: Assignment
    create_storage: Callable[[], RunFiles]
    command_log: CommandLog  # the job's commands so far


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
        self._assignment, self._create_storage, command_log = inputs
        world, placement, self.run_directory = self._assignment
        self._bodies = DetachedBodies(
            world, placement, index, self, self._accept_batch, self._is_shared
        )
        self._create_runner(command_log)
        # Frames wait here, because they can arrive while a node waits for a plug-in's result.
        self.inbox: deque[tuple[frames.HostFrame, memoryview]] = deque()
        self.requests: deque[frames.Grant | frames.CommandBatch] = deque()
        self._received_tokens: set[int] = set()
        self._has_begun = False  # the first of `requests`
        self._report: frames.Report | None = None  # of that request's slot, until it is sent
        self._has_reported = False  # that request's slot, whose sends wait for a sync
        self._is_saving = False  # a checkpoint, whose next commands may ask for packets' bodies
        self.cpu_time_s = 0.0
        coordinator.send_frame(frames.Report(NEVER_US, {}, []))

    def send_frame(self, host: int, frame: frames.PeerFrame) -> None:
        frame.job = self.job_id
        self._peers.send_frame(host, frame)

    def serve_requests(self) -> bool:
        """Do all the work that needs no further frame or sync.

        Return whether a frame from another host may be needed before the next grant.
        """
        inbox, requests = self.inbox, self.requests
        while True:
            while inbox:
                self._handle_frame(*inbox.popleft())
            while requests and (
                self._try_slot(request)
                if type(request := requests[0]) is frames.Grant
                else self._try_commands(request)  # type: ignore[arg-type]
            ):
                self._has_begun = False
                requests.popleft()
            if self._exchanges.has_work():
                self._exchanges.run_work()
            elif not inbox:
                is_blocked = bool(requests) and not self._has_begun
                return is_blocked or self._is_saving or not self._exchanges.is_idle()

    def close(self) -> None:
        self._storage.close()
        if self._has_own_pool:
            self._rounds.close()

    def _handle_frame(self, frame: frames.HostFrame, payload: memoryview) -> None:
        if type(frame) is frames.Grant:
            self.requests.append(frame)
            self._is_saving = False
        elif isinstance(frame, frames.EnvelopeBatch):
            self._bodies.receive_batch(frame)
        elif isinstance(frame, RoundResult):
            if not self._has_own_pool:  # Its own workers are children of the job's coordinator.
                self.cpu_time_s += frame.cpu_time_s
            self._runner.accept_result(frame, payload)
        elif isinstance(frame, frames.SensorBatch | frames.SensorReplies):
            self._exchanges.handle_frame(frame)
        elif isinstance(frame, frames.PacketBody):
            self._bodies.receive_body(frame)
        elif isinstance(frame, frames.CommandBatch):
            self.requests.append(frame)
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
                self._exchanges.lost_hosts.discard(frame.index)
            else:
                self._exchanges.handle_lost_host(frame.index)

    def _create_runner(self, command_log: CommandLog) -> None:
        world, placement, _ = self._assignment
        self._storage = self._create_storage()
        self._runner = HostRunner(
            world,
            placement,
            self._index,
            self._storage,
            command_log,
            self._bodies,
            self._rounds,
            self.job_id,
        )
        self._exchanges = self._runner.exchanges

    def _kill_nodes(self, command_log: CommandLog) -> None:
        """Frames in transit belong to the links, and so move to the successor with this object."""
        reply = partial(self.coordinator.send_frame, frames.Report(NEVER_US, {}, []))
        self._kill_process(self, reply)
        self._storage.release_descriptors()  # Only the killed process could still have written.
        self._create_runner(command_log)

    def _try_slot(self, grant: frames.Grant) -> bool:
        runner, received = self._runner, self._received_tokens
        if not self._has_begun:
            for token in grant.tokens:
                if (
                    token not in received
                    and frames.get_token_sender(token) not in self._exchanges.lost_hosts
                ):
                    return False
            received.difference_update(grant.tokens)
            runner.begin_slot(grant.time_us, grant.horizon)
            self._has_begun = True
        if not self._has_reported:
            if self._report is None:
                if not runner.is_ready():
                    return False
                self._report = runner.run_slot()
            if not runner.flush_reported_stores():
                return False
            self.coordinator.send_frame(self._report)
            # A committed version must reach the observer before anything that follows from it.
            if self.coordinator.backlog:
                self.coordinator.flush_backlog()
            self._report, self._has_reported = None, True
        if not runner.flush_slot():
            return False
        self._has_reported = False
        self._bodies.flush_bodies()
        return True

    def _try_commands(self, batch: frames.CommandBatch) -> bool:
        if not self._has_begun:
            self._runner.apply_commands(batch.time_us, batch.commands)
            self._has_begun = True
        # The reply lets the coordinator kill or replace this process, but never a shared one.
        if not self._is_shared and self._peers.has_backlog():
            return False
        wake_us = self._runner.get_wake_us(batch.time_us)
        self.coordinator.send_frame(frames.Report(wake_us, {}, [], self.cpu_time_s))
        return True

    def _accept_batch(self, batch: frames.EnvelopeBatch) -> None:
        self._received_tokens.add(batch.token)
        self._runner.host.add_envelopes(batch.envelopes)
