"""The root's connections to the pools of other machines, which can join and leave at any time."""

import contextlib
import math
import os
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.agent_pool import MAX_THREAD_COUNT
from orbitsplit.backends.remote.balancer import Balancer, Machine
from orbitsplit.backends.remote.pool_frames import (
    POLL_INTERVAL_S,
    PoolDescription,
    PoolFiles,
    PoolHeartbeat,
    describe_identity,
)
from orbitsplit.backends.remote.pool_list import PoolAccess, PoolList, format_list_name
from orbitsplit.backends.speculation.round_cache import RoundCache
from orbitsplit.backends.speculation.speculator import CACHED_VERSION_COUNT, can_speculate
from orbitsplit.backends.step_progress import RemoteSteps
from orbitsplit.backends.transport import Buffer, Connection, Poller, RequestStream
from orbitsplit.backends.workers.dispatcher import Dispatcher, PendingRound
from orbitsplit.backends.workers.frames import RoundResult, VersionRequest
from orbitsplit.records.files import write_atomically
from orbitsplit.records.packing import unpack_words
from orbitsplit.records.shared_blobs import create_blob
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import count_cores
from orbitsplit.threads import map_in_threads
from orbitsplit.user_code.remote_changes import receive_changes

SILENCE_TIMEOUT_S = 2.0  # after which a pool's rounds get second copies, however long they take
CONNECT_TIMEOUT_S = 5.0
RETRY_INTERVAL_S = 1.0
MIN_PARALLEL_BYTE_COUNT = 400_000  # of a packed result, which then takes milliseconds to unpack
UNCONNECTED_POLL_INTERVAL_S = 0.2  # of a sweep's job, until it has a pool
_decode = msgspec.msgpack.Decoder(
    RoundResult | VersionRequest | PoolHeartbeat | PoolDescription | PoolFiles
).decode


class RemotePools(msgspec.Struct):
    """A job's other machines. The launcher lists them in the file `list_path`."""

    identity: dict[str, str]
    access: PoolAccess
    list_path: bytes
    hang_timeout_s: float
    cached_round_count: int  # 0 unless the job can speculate

    @property
    def report_path(self) -> Path:
        return Path(os.fsdecode(self.list_path)).with_suffix(".report")

    def create_network(self, dispatcher: Dispatcher, poller: Poller) -> "JobNetwork":
        """Return the network of a dispatcher that serves only this job."""
        network = JobNetwork(self, dispatcher, poller)
        dispatcher.route_round = network.add_round
        return network

    def summarize_machines(self) -> dict[str, Any]:
        """Return the keys of summary.json, once the job has all its results."""
        summary = {} if self.access.is_in_sweep else {"cpu_types": [self.identity["CPU"]]}
        with contextlib.suppress(FileNotFoundError):  # The job had no dispatcher, or no pool.
            summary |= msgspec.json.decode(self.report_path.read_bytes())
        return summary


def prepare_remote_pools(world: World, access: PoolAccess, cache_directory: Path) -> RemotePools:
    version_count = CACHED_VERSION_COUNT if can_speculate(world) else 0
    list_name = format_list_name(access.credentials.secret, access.is_in_sweep)
    pools = RemotePools(
        describe_identity(world),
        access,
        os.fsencode(cache_directory / list_name),
        world.scenario.runtime.hang_timeout_s,
        version_count * world.node_table.relay_count,
    )
    pools.report_path.unlink(missing_ok=True)
    return pools


@dataclass(slots=True, eq=False)
class _Link:
    """The state of the connection to one machine's pool."""

    name: str
    pending_stream: Future[RequestStream] | None = None
    connection: Connection | None = None
    machine: Machine | None = None  # from the pool's description until the connection closes
    heard_s: float = -math.inf  # or the time of the last attempt to connect
    result_count: int = 0  # over the closed connections
    has_joined: bool = False
    exclusion_reason: str = ""
    connection_error: str = ""  # of the last attempt

    def count_results(self) -> int:
        return self.result_count + (self.machine.result_count if self.machine else 0)


class JobNetwork:
    """Runs in the root's dispatcher, whose own workers are one of the balancer's machines."""

    is_closed = False  # as the client of the root's own copies

    def __init__(self, settings: RemotePools, dispatcher: Dispatcher, poller: Poller) -> None:
        self._settings = settings
        self._is_in_sweep = settings.access.is_in_sweep
        self._dispatcher = dispatcher
        self._poller = poller
        self._root = Machine(
            dispatcher.count_workers() or math.ceil(count_cores()),  # An elastic pool starts empty.
            lambda entry: dispatcher.queue_round(PendingRound(self, entry.request, entry.file)),
        )
        self._balancer = Balancer(self._root, self._is_in_sweep)
        self._cache = RoundCache(self._route_round, settings.cached_round_count)
        self._report = b""  # as last written
        self._links: dict[str, _Link] = {}
        self._pool_list = PoolList()
        self._threads = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._polled_s = 0.0
        self._remote_steps = RemoteSteps()
        self._cpu_time_s = 0.0  # of the rounds that other machines have returned
        self._packed_results: list[tuple[Machine, RoundResult, memoryview]] = []

    @property
    def poll_interval_s(self) -> float:
        is_unconnected = self._is_in_sweep and not self._links
        return UNCONNECTED_POLL_INTERVAL_S if is_unconnected else POLL_INTERVAL_S

    def has_links(self) -> bool:
        return bool(self._links)

    def add_round(self, entry: PendingRound) -> None:
        self._cache.add_round(entry)

    def _route_round(self, entry: PendingRound) -> None:
        if not self._is_in_sweep or self._balancer.has_other_machine():
            self._balancer.add_round(entry)
        else:
            self._root.result_count += 1
            self._dispatcher.queue_round(entry)

    def send_frame(self, header: Any, buffers: Sequence[Buffer] = ()) -> None:
        """Accept a result of the root's own workers."""
        payload = memoryview(buffers[0] if buffers else b"")
        self._balancer.accept_result(self._root, header, payload, time.monotonic())

    def exchange_rounds(self) -> None:
        self._accept_results()
        if (now_s := time.monotonic()) - self._polled_s >= self.poll_interval_s:
            self._polled_s = now_s
            self._read_pool_list()
            for link in self._links.values():
                self._supervise_link(link, now_s)
            self._balancer.repeat_late_rounds(now_s)
            if self._is_in_sweep:  # A standing dispatcher outlives the job.
                self._write_report()
        self._balancer.assign_rounds(now_s)

    def close(self) -> None:
        self._write_report()
        for link in self._links.values():
            self._disconnect_link(link)
        self._balancer.cancel_rounds("its job has ended")
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _write_report(self) -> None:
        if self._is_in_sweep and not (
            self._links or self._pool_list.failures or self._cache.hit_count
        ):
            return
        joined = [link for link in self._links.values() if link.has_joined]
        reasons = {
            name: link.exclusion_reason or ("" if link.has_joined else link.connection_error)
            for name, link in self._links.items()
        }
        report = {
            "round_counts": {"root": self._root.result_count}
            | {link.name: link.count_results() for link in joined},
            "speculated_round_count": self._cache.hit_count,
            "pool_cpu_time_s": self._cpu_time_s,
            "excluded_machines": self._pool_list.failures
            | {name: reason for name, reason in reasons.items() if reason},
        }
        if not self._is_in_sweep:  # There, a pool also ends when its machine gets a job.
            report |= {
                "machine_count": len(joined),
                "lost_machine_count": sum(
                    not link.machine or self._polled_s - link.heard_s > SILENCE_TIMEOUT_S
                    for link in joined
                ),
            }
        if (content := msgspec.json.encode(report)) != self._report:
            self._report = content
            with contextlib.suppress(OSError):  # A full disk fails the job with its own error.
                write_atomically(self._settings.report_path, content)

    def _read_pool_list(self) -> None:
        with contextlib.suppress(FileNotFoundError), open(self._settings.list_path, "rb") as stream:
            self._pool_list = msgspec.json.decode(stream.read(), type=PoolList)
        for name in self._pool_list.addresses.keys() - self._links.keys():
            self._links[name] = _Link(name)

    def _supervise_link(self, link: _Link, now_s: float) -> None:
        silence_s, address = now_s - link.heard_s, self._pool_list.addresses.get(link.name)
        if link.connection:
            if silence_s > max(self._settings.hang_timeout_s, SILENCE_TIMEOUT_S):
                self._disconnect_link(link)
            elif link.machine and silence_s > SILENCE_TIMEOUT_S:
                self._balancer.repeat_rounds(link.machine)
        elif (pending := link.pending_stream) and pending.done():
            link.pending_stream, link.heard_s = None, now_s
            error = pending.exception()
            link.connection_error = f"the root cannot connect to it: {error}" if error else ""
            with contextlib.suppress(OSError):  # The next attempt follows.
                link.connection = Connection(
                    pending.result().stream,
                    self._poller,
                    partial(self._handle_frame, link),
                    partial(self._disconnect_link, link),
                )
                link.connection.read_input()  # TLS may have buffered a frame.
        elif address and not (pending or link.exclusion_reason) and silence_s > RETRY_INTERVAL_S:
            credentials = self._settings.access.credentials
            link.pending_stream = self._threads.submit(
                wire.connect_listener, *address, credentials, CONNECT_TIMEOUT_S
            )

    def _disconnect_link(self, link: _Link) -> None:
        if link.connection:
            link.connection.close()
        if link.machine:
            link.result_count += link.machine.result_count
            self._balancer.remove_machine(link.machine)
        link.connection = link.machine = None

    def _handle_frame(self, link: _Link, header: memoryview, payload: memoryview) -> None:
        frame, machine, connection = _decode(header), link.machine, link.connection
        link.heard_s = time.monotonic()
        assert connection
        if isinstance(frame, PoolDescription):
            self._admit_pool(link, connection, frame)
        elif isinstance(frame, PoolHeartbeat):
            self._remote_steps.update_time(link.name, frame.step_time_ns)
        elif machine and isinstance(frame, PoolFiles):
            try:
                receive_changes(frame.changes)
            except OSError as error:
                self._exclude_pool(link, f"the root cannot store its files: {error}")
        elif machine and isinstance(frame, VersionRequest):
            entry = machine.copies[frame.key].future.round
            connection.send_frame(entry.request, [entry.file])
        elif machine and isinstance(frame, RoundResult):
            self._cpu_time_s += frame.cpu_time_s
            if frame.failure:  # Only a failure on the root's own machine ends the job.
                self._exclude_pool(link, frame.failure)
            elif frame.packing:  # Its relay keeps it packed.
                self._balancer.accept_result(machine, frame, payload, link.heard_s)
            else:
                self._packed_results.append((machine, frame, payload))

    def _accept_results(self) -> None:
        """Unpack the results of the last batch of events, in parallel if they are large."""
        results, self._packed_results = self._packed_results, []
        payloads, now_s = [payload for _, _, payload in results], time.monotonic()
        is_large = any(len(payload) >= MIN_PARALLEL_BYTE_COUNT for payload in payloads)
        contents = (map_in_threads if is_large else map)(_unpack_payload, payloads)
        for (machine, result, _), content in zip(results, contents, strict=True):
            self._balancer.accept_result(machine, result, content, now_s)

    def _admit_pool(self, link: _Link, connection: Connection, pool: PoolDescription) -> None:
        for key, expected in self._settings.identity.items():
            if (value := pool.identity.get(key)) != expected:
                self._exclude_pool(link, f"its {key} is {value!r}, but the root's is {expected!r}")
                return
        newest_base_version = -1

        def send_round(entry: PendingRound) -> None:
            nonlocal newest_base_version
            if entry.request.plan.base_version > newest_base_version:  # The pool would ask for it.
                newest_base_version = entry.request.plan.base_version
                connection.send_frame(entry.request, [entry.file])
            connection.send_frame(entry.request)

        link.machine = Machine(pool.worker_count, send_round)
        link.has_joined = True
        self._balancer.add_machine(link.machine)

    def _exclude_pool(self, link: _Link, reason: str) -> None:
        link.exclusion_reason = reason
        self._disconnect_link(link)


def _unpack_payload(packed: memoryview) -> bytes:
    return create_blob(unpack_words(packed))
