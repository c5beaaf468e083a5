"""The event loop of a process that hosts nodes, for one job or for several at once."""

import errno
import gc
import itertools
import resource
import socket
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from orbitsplit.backends import frames
from orbitsplit.backends.frames import Grant
from orbitsplit.backends.host_migration import HostMigration
from orbitsplit.backends.hosted_job import HostedJob, JobInputs
from orbitsplit.backends.job_directories import clear_host_flag, get_job_directory
from orbitsplit.backends.peers import PeerHandler, Peers
from orbitsplit.backends.plugin_calls import PluginCaller
from orbitsplit.backends.transport import Connection, DeferredPoller, Poller
from orbitsplit.backends.workers.clients import JobPoolClient, PoolClient, PoolLostError
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.errors import (
    CohortSplitError,
    HostsLostError,
    JobError,
    describe_failure,
    is_caused_by_full_disk,
)
from orbitsplit.records.member_values import create_frame_decoder
from orbitsplit.records.shared_blobs import count_blob_descriptors
from orbitsplit.simulation.storage import DiskLostError

RESERVED_DESCRIPTOR_COUNT = 40
JOBS_PER_COLLECTION = 8
COLLECTION_THRESHOLD = 20_000  # new objects; a running job creates hardly any cycles
# Reading the CPU time is a system call, so one job is charged for this many turns of all jobs.
TURNS_PER_CPU_SAMPLE = 7
_decode = create_frame_decoder(frames.CoordinatorRequest)
JobFactory = Callable[[frames.StartJob, PluginCaller], JobInputs]
# Takes the handler of the peers' frames, and the poller that reads them.
PeersFactory = Callable[[PeerHandler, Poller], Peers[Any]]


def count_free_descriptors(host_count: int, shares_blobs: bool = False) -> int:
    """Return how many descriptors are left when every other host has connected."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0] % 2**32
    limit = min(limit - count_blob_descriptors() * shares_blobs, 8192)
    return max(limit - host_count - RESERVED_DESCRIPTOR_COUNT, 16)


class HostProcess:
    """A job begins with a coordinator's `StartJob`, and ends when that connection closes."""

    def __init__(
        self,
        poller: Poller,
        index: int,
        create_peers: PeersFactory,
        create_job: JobFactory,
        pool_directory: Path,
        migration: HostMigration | None = None,
    ) -> None:
        """Only a standing host has `migration`."""
        self._migration = migration
        self._poller = poller
        self._peer_inputs: DeferredPoller | None = None  # if peers' frames are read only at need
        self._awaiting_jobs: set[int] = set()  # that need a peer's frame
        self._index = index
        self._create_peers = create_peers
        self._peers: Peers[Any] | None = None
        self._create_job = create_job
        self._pool_directory = pool_directory
        self._rounds = PoolClient(pool_directory, poller, self._handle_result)
        self._coordinators: dict[Connection, HostedJob | None] = {}
        self._job_directories: dict[Connection, Path] = {}  # of a standing host's jobs
        self._jobs: dict[int, HostedJob] = {}
        self._active: dict[int, HostedJob] = {}  # those that may have a request or work
        # By the coordinator of each job whose node waits for a plug-in: the result, once it is here.
        self._plugin_results: dict[Connection, bytes | None] = {}
        self._ended_job_count = 0  # since the last collection
        self._turns, self._charged_s = itertools.cycle(range(TURNS_PER_CPU_SAMPLE)), 0.0

    def add_coordinator(self, stream: socket.socket) -> None:
        def handle_frame(header: memoryview, payload: memoryview) -> None:
            frame = _decode(header)
            job, needs_peers = self._coordinators[connection], False
            if type(frame) is Grant and job:
                job.requests.append(job.serve_grant(frame))
                needs_peers = frame.tokens != []
            elif isinstance(frame, frames.StartJob):
                try:
                    self._start_job(connection, frame)
                except (Exception, SystemExit) as error:
                    self._fail_job(connection, error)
            elif isinstance(frame, frames.PluginResult):
                self._plugin_results[connection] = bytes(payload)
            elif job:
                job.inbox.append((frame, payload))
            if job:
                self._active[job.job_id] = job
                if self._peer_inputs and (needs_peers or job.exchanges.unconfirmed_plans):
                    self._peer_inputs.dispatch_events(0)

        connection = Connection(
            stream, self._poller, handle_frame, lambda: self._remove_coordinator(connection)
        )
        self._coordinators[connection] = None

    def serve_jobs(self, is_standing: bool) -> None:
        """Return when no coordinator is left or, with `is_standing`, never."""
        gc.set_threshold(COLLECTION_THRESHOLD)
        while is_standing or self._coordinators:
            try:
                self._poller.dispatch_events(None)
            except (JobError, OSError) as error:
                # After this process's death, only a standing host's jobs return to a checkpoint.
                lacks_descriptor = getattr(error, "errno", None) in (errno.EMFILE, errno.ENFILE)
                if is_standing or not (lacks_descriptor or isinstance(error, JobError)):
                    raise
                for connection in list(self._coordinators):
                    self._fail_job(connection, error)
            self._serve_active_jobs()

    def _serve_active_jobs(self) -> None:
        active = self._active
        for job_id, job in list(active.items()):
            if job_id not in active or job.coordinator in self._plugin_results:
                continue
            try:
                if job.serve_requests():
                    self._awaiting_jobs.add(job_id)
                else:
                    self._awaiting_jobs.discard(job_id)
                if not job.requests:
                    del active[job_id]
            except (Exception, SystemExit) as error:
                self._fail_job(job.coordinator, error)
            if next(self._turns) == 0:
                now_s = time.process_time()
                job.cpu_time_s += now_s - self._charged_s
                self._charged_s = now_s
        if self._awaiting_jobs and self._peer_inputs:
            self._peer_inputs.request_wakeup()

    def _call_plugin(self, coordinator: Connection, path: str, arguments: bytes) -> bytes:
        """Serve the other jobs until `coordinator` has answered, since the user's code may block."""
        coordinator.send_frame(frames.PluginCall(path), [arguments])
        self._plugin_results[coordinator] = None
        try:
            while True:
                self._serve_active_jobs()
                if coordinator.is_closed:
                    raise HostsLostError(f"the job has ended during a call of {path}")
                if (result := self._plugin_results[coordinator]) is not None:
                    return result
                self._poller.dispatch_events(None)
        finally:
            del self._plugin_results[coordinator]

    def _start_job(self, connection: Connection, start: frames.StartJob) -> None:
        if self._ended_job_count >= JOBS_PER_COLLECTION:
            self._ended_job_count = 0
            gc.collect()  # The objects of ended jobs form cycles, which hold memory and descriptors.
        if start.is_shared:
            self._job_directories[connection] = get_job_directory(self._pool_directory, start.job)
        inputs = self._create_job(start, partial(self._call_plugin, connection))
        if self._peers is None:
            # A grant follows each batch of envelopes, but none follows an exchange with sensors.
            # Unread descriptors of shared blobs count against `ulimit -n`, and then nobody can send.
            has_sensors = self._index in inputs.assignment.placement.group_hosts
            if start.is_shared and not has_sensors and not self._poller.shares_blobs:
                self._peer_inputs = DeferredPoller(self._poller)
            input_poller = self._peer_inputs or self._poller
            self._peers = self._create_peers(self._handle_peer_frame, input_poller)
        rounds = self._rounds
        if start.has_own_pool:
            rounds = JobPoolClient(
                self._job_directories[connection],
                self._poller,
                self._handle_result,
                lambda: self._remove_coordinator(connection),
            )
        job = HostedJob(
            start, inputs, connection, self._peers, self._index, rounds, self._kill_process
        )
        self._coordinators[connection] = self._jobs[start.job] = job

    def _kill_process(self, victim: HostedJob, handle_exit: Callable[[], None]) -> None:
        def drop_other_jobs() -> None:
            for job in self._jobs.values():
                if job is not victim:
                    vars(job).clear()
            self._rounds.drop_requests()
            gc.collect()

        if self._migration is None:
            raise JobError(f"host {self._index} got KillNodes, but it is no standing host")
        self._migration.kill_process(victim.run_directory, drop_other_jobs, handle_exit)
        self._charged_s = 0.0  # the successor's CPU time at its fork

    def _handle_peer_frame(
        self, frame: frames.PeerFrame | RoundResult, payload: memoryview
    ) -> None:
        if job := self._jobs.get(frame.job):
            self._active[job.job_id] = job
            job.inbox.append((frame, payload))

    def _handle_result(self, result: RoundResult, payload: memoryview) -> None:
        job = self._jobs.get(result.job)
        if self._peer_inputs and job and job.exchanges.unconfirmed_plans:
            self._peer_inputs.dispatch_events(0)
        self._handle_peer_frame(result, payload)

    def _fail_job(self, connection: Connection, error: BaseException) -> None:
        """End the job of `connection`, and no other. To the job, a lost disk or pool is a crash."""
        if not isinstance(error, DiskLostError | HostsLostError | PoolLostError):
            failure = frames.HostFailure(describe_failure(error), is_caused_by_full_disk(error))
            if isinstance(error, CohortSplitError):
                failure = frames.HostFailure(str(error), split_labels=error.labels)
            connection.send_frame(failure)
            connection.flush_backlog()
        self._remove_coordinator(connection)

    def _remove_coordinator(self, connection: Connection) -> None:
        """Closing the connection tells the coordinator that this process is done with its files."""
        if job := self._coordinators.pop(connection, None):
            del self._jobs[job.job_id]
            self._active.pop(job.job_id, None)
            self._awaiting_jobs.discard(job.job_id)
            job.close()
            self._ended_job_count += 1
        if directory := self._job_directories.pop(connection, None):
            clear_host_flag(directory, self._index)
        connection.close()
