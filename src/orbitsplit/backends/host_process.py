"""The event loop of a process that hosts nodes, for one job or for several at once."""

import gc
import itertools
import os
import resource
import socket
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends import frames
from orbitsplit.backends.assignment import Assignment
from orbitsplit.backends.detached_bodies import DetachedBodies
from orbitsplit.backends.forking import fork_file_holder, kill_child
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.peers import PeerHandler, Peers
from orbitsplit.backends.transport import Connection, DeferredPoller, Poller
from orbitsplit.backends.workers.clients import JobPoolClient, PoolClient, PoolLostError
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.errors import HostsLostError, describe_failure, is_caused_by_full_disk
from orbitsplit.simulation.control import CommandLog, SaveBodies, SaveState
from orbitsplit.simulation.storage import DiskLostError, Storage
from orbitsplit.units import NEVER_US

RESERVED_DESCRIPTOR_COUNT = 40
COLLECTION_THRESHOLD = 20_000  # new objects; a running job creates hardly any cycles
# Reading the CPU time is a system call, so one job is charged for this many turns of all jobs.
TURNS_PER_CPU_SAMPLE = 7
_decode = msgspec.msgpack.Decoder(frames.CoordinatorRequest).decode
# Returns a job's assignment, a function that opens its storage, and its commands so far.
JobFactory = Callable[[frames.StartJob], tuple[Assignment, Callable[[], Storage], CommandLog]]


def count_free_descriptors(host_count: int) -> int:
    """Return how many descriptors are left when every other host has connected."""
    limit = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] % 2**32, 8192)
    return max(limit - host_count - RESERVED_DESCRIPTOR_COUNT, 16)


class HostedJob:
    """One job's nodes in this process. It serves the requests of that job's coordinator."""

    def __init__(
        self,
        start: frames.StartJob,
        create_job: JobFactory,
        coordinator: Connection,
        peers: Peers[Any],
        index: int,
        rounds: PoolClient,
    ) -> None:
        self._own_rounds = rounds if start.pool_path else None
        self.job_id = start.job
        self._is_shared = bool(start.assignment_path)
        self._coordinator = coordinator
        self._peers = peers
        self._index = index
        self._rounds = rounds
        self._assignment, self._create_storage, command_log = create_job(start)
        world, placement, _ = self._assignment
        self._bodies = DetachedBodies(
            world, placement, index, self, self._accept_batch, self._is_shared
        )
        self._create_runner(command_log)
        self._isolated_pid = 0  # of the child that holds this job's former nodes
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

    def handle_frame(self, frame: frames.HostFrame, payload: memoryview) -> None:
        if isinstance(frame, (frames.Grant, frames.CommandBatch)):
            self.requests.append(frame)
            self._is_saving = isinstance(frame, frames.CommandBatch) and any(
                isinstance(command, SaveState | SaveBodies) for command in frame.commands
            )
        elif isinstance(frame, frames.EnvelopeBatch):
            self._bodies.receive_batch(frame)
        elif isinstance(frame, RoundResult):
            if not self._own_rounds:  # Its own workers are children of the job's coordinator.
                self.cpu_time_s += frame.cpu_time_s
            self._runner.accept_result(frame, payload)
        elif isinstance(frame, frames.PacketBody):
            self._bodies.receive_body(frame)
        elif isinstance(frame, frames.IsolateNodes):
            self._isolate_nodes(frame.command_log)
        elif isinstance(frame, frames.PeerChanged):
            self._peers.handle_change(frame.index, frame.is_alive)
            if not frame.is_alive or frame.index == self._index:
                self._bodies.void_bodies(frame.time_us)
            if frame.is_alive:
                self.exchanges.lost_hosts.discard(frame.index)
            else:
                self.exchanges.handle_lost_host(frame.index)
        else:
            self.exchanges.handle_frame(frame)

    def serve_requests(self) -> None:
        requests = self.requests
        while requests:
            request = requests[0]
            if isinstance(request, frames.Grant):
                if not self._try_slot(request):
                    return
            elif not self._try_commands(request):
                return
            self._has_begun = False
            requests.popleft()

    def awaits_peer(self) -> bool:
        """Return whether a frame from another host may be needed before the next grant."""
        is_blocked = bool(self.requests) and not self._has_begun
        return is_blocked or self._is_saving or not self.exchanges.is_idle()

    def close(self) -> None:
        if self._isolated_pid:
            kill_child(self._isolated_pid)
        self._storage.close()
        if self._own_rounds:
            self._own_rounds.close()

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
        self.exchanges = self._runner.exchanges

    def _isolate_nodes(self, command_log: CommandLog) -> None:
        """Leave the nodes' memory and open files to a child. Frames in transit stay with this job."""
        try:
            self._isolated_pid = fork_file_holder(self._assignment.run_directory)
        except BlockingIOError as error:  # the process limit
            raise HostsLostError(f"fork: {error}") from error
        self._storage.close()
        self._create_runner(command_log)
        self._coordinator.send_frame(frames.Report(NEVER_US, {}, [], 0.0, self._isolated_pid))

    def _try_slot(self, grant: frames.Grant) -> bool:
        runner, received = self._runner, self._received_tokens
        if not self._has_begun:
            for token in grant.tokens:
                if (
                    token not in received
                    and frames.get_token_sender(token) not in self.exchanges.lost_hosts
                ):
                    return False
            received.difference_update(grant.tokens)
            runner.begin_slot(grant.time_us, grant.horizon_us)
            self._has_begun = True
        if not self._has_reported:
            if self._report is None:
                if not runner.is_ready():
                    return False
                self._report = runner.run_slot()
            if not runner.flush_reported_stores():
                return False
            self._coordinator.send_frame(self._report)
            # A committed version must reach the observer before anything that follows from it.
            if self._coordinator.backlog:
                self._coordinator.flush_backlog()
            self._report, self._has_reported = None, True
        if not runner.flush_slot():
            return False
        self._has_reported = False
        self._bodies.flush_bodies()
        return True

    def _try_commands(self, batch: frames.CommandBatch) -> bool:
        if self._isolated_pid:
            os.waitpid(self._isolated_pid, 0)
            self._isolated_pid = 0
        if not self._has_begun:
            self._runner.apply_commands(batch.time_us, batch.commands)
            self._has_begun = True
        # The reply lets the coordinator kill or replace this process, but never a shared one.
        if not self._is_shared and self._peers.has_backlog():
            return False
        wake_us = self._runner.get_wake_us(batch.time_us)
        self._coordinator.send_frame(frames.Report(wake_us, {}, [], self.cpu_time_s))
        return True

    def _accept_batch(self, batch: frames.EnvelopeBatch) -> None:
        self._received_tokens.add(batch.token)
        self._runner.host.add_envelopes(batch.envelopes)


class HostProcess:
    """A job begins with a coordinator's `StartJob`, and ends when that connection closes."""

    def __init__(
        self,
        poller: Poller,
        index: int,
        create_peers: Callable[[PeerHandler], Peers[Any]],
        create_job: JobFactory,
        pool_directory: Path,
        peer_inputs: DeferredPoller | None = None,
    ) -> None:
        """With `peer_inputs`, which serves the peers' frames, those are read only when needed."""
        self._poller = poller
        self._peer_inputs = peer_inputs
        self._awaiting_jobs: set[int] = set()  # that need a peer's frame
        self._index = index
        self._create_peers = create_peers
        self._peers: Peers[Any] | None = None
        self._create_job = create_job
        self._pool_directory = pool_directory
        self._rounds = PoolClient(pool_directory, poller, self._handle_peer_frame)
        self._coordinators: dict[Connection, HostedJob | None] = {}
        self._jobs: dict[int, tuple[HostedJob, Connection]] = {}
        self._active: dict[int, HostedJob] = {}  # those that may have a request or work

    def add_coordinator(self, stream: socket.socket) -> None:
        def handle_frame(header: memoryview, payload: memoryview) -> None:
            frame = _decode(header)
            try:
                if isinstance(frame, frames.StartJob):
                    self._start_job(connection, frame)
                elif job := self._coordinators[connection]:
                    self._active[job.job_id] = job
                    job.handle_frame(frame, payload)
            except (Exception, SystemExit) as error:
                self._fail_job(connection, error)
            if self._peer_inputs and isinstance(frame, frames.Grant) and frame.tokens:
                self._peer_inputs.dispatch_events(0)

        connection = Connection(
            stream, self._poller, handle_frame, lambda: self._remove_coordinator(connection)
        )
        self._coordinators[connection] = None

    def serve_jobs(self, is_standing: bool) -> None:
        """Return when no coordinator is left or, with `is_standing`, never."""
        gc.set_threshold(COLLECTION_THRESHOLD)
        active, jobs = self._active, self._jobs
        turns, charged_s = itertools.cycle(range(TURNS_PER_CPU_SAMPLE)), 0.0
        while is_standing or self._coordinators:
            self._poller.dispatch_events(None)
            for job_id, job in list(active.items()):
                try:
                    job.serve_requests()
                    while job.exchanges.has_work():
                        job.exchanges.run_work()
                        job.serve_requests()
                except (Exception, SystemExit) as error:
                    self._fail_job(jobs[job_id][1], error)
                if job.awaits_peer() and job_id in jobs:
                    self._awaiting_jobs.add(job_id)
                else:
                    self._awaiting_jobs.discard(job_id)
                if not job.requests:
                    active.pop(job_id, None)
                if next(turns) == 0:
                    now_s = time.process_time()
                    job.cpu_time_s += now_s - charged_s
                    charged_s = now_s
            if self._awaiting_jobs and self._peer_inputs:
                self._peer_inputs.request_wakeup()

    def _start_job(self, connection: Connection, start: frames.StartJob) -> None:
        self._peers = self._peers or self._create_peers(self._handle_peer_frame)
        rounds = self._rounds
        if start.pool_path:
            rounds = JobPoolClient(
                self._pool_directory / start.pool_path,
                self._poller,
                self._handle_peer_frame,
                lambda: self._remove_coordinator(connection),
            )
        job = HostedJob(start, self._create_job, connection, self._peers, self._index, rounds)
        self._coordinators[connection], self._jobs[start.job] = job, (job, connection)

    def _handle_peer_frame(
        self, frame: frames.PeerFrame | RoundResult, payload: memoryview
    ) -> None:
        if entry := self._jobs.get(frame.job):
            job, connection = entry
            self._active[frame.job] = job
            try:
                job.handle_frame(frame, payload)
            except (Exception, SystemExit) as error:
                self._fail_job(connection, error)

    def _fail_job(self, connection: Connection, error: BaseException) -> None:
        """End the job of `connection`, and no other. To the job, a lost disk or pool is a crash."""
        if not isinstance(error, DiskLostError | HostsLostError | PoolLostError):
            is_disk_full = is_caused_by_full_disk(error)
            connection.send_frame(frames.HostFailure(describe_failure(error), is_disk_full))
            connection.flush_backlog()
        self._remove_coordinator(connection)

    def _remove_coordinator(self, connection: Connection) -> None:
        """Closing the connection tells the coordinator that this process is done with its files."""
        if job := self._coordinators.pop(connection, None):
            del self._jobs[job.job_id]
            self._active.pop(job.job_id, None)
            self._awaiting_jobs.discard(job.job_id)
            job.close()
        connection.close()
