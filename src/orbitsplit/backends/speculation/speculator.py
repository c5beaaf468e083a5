"""Requests a dry run's rounds, merges their results, and so reaches each version before the job.

It only fills the dispatcher's `RoundCache`. The job reads none of its versions, so a wrong
speculation costs time and changes no result. journal/speculation.md has the measurements.
"""

import gc
import socket
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.blob_connection import can_share_blobs
from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.speculation.dry_run import ExpectedManifest, simulate_timeline
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.clients import PoolClient
from orbitsplit.backends.workers.frames import RoundKey, RoundRequest, RoundResult
from orbitsplit.backends.workers.priority import start_core_rotation
from orbitsplit.errors import JobError
from orbitsplit.protocol.consensus.record import ManifestEntry, compute_digest, decode_manifest
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.scenario import list_factories
from orbitsplit.simulation.version_files import Files
from orbitsplit.simulation.world import World
from orbitsplit.system_limits import read_memory_allowance

MAX_LEAD_VERSION_COUNT = 2  # of the speculative versions, over the committed one
MAX_LAG_VERSION_COUNT = 2  # of the dry run, which is then too slow to be of use
CACHED_VERSION_COUNT = MAX_LEAD_VERSION_COUNT + 2  # whose contributions the cache can hold
COLLECTION_THRESHOLD = 20_000  # new objects, as in a host
MAX_NODE_COUNT = 900  # satellites and relays; a larger fleet is too much for one process
MAX_MEMORY_FRACTION = 0.125  # for the cache and the dry run's archive, which no estimate counts
_decode_dry_run = msgspec.msgpack.Decoder(RoundRequest | ExpectedManifest).decode
_decode_published = msgspec.msgpack.Decoder(VersionPublished).decode


def count_affordable_versions(world: World) -> int:
    """Return how many versions the dry run's archive can hold beside the cache. It then ends."""
    byte_count = MAX_MEMORY_FRACTION * read_memory_allowance().amount
    model_count = int(byte_count // len(world.learner.initial_version))
    return model_count - CACHED_VERSION_COUNT * world.node_table.relay_count


def can_speculate(world: World, version_count: int = 0) -> bool:
    """Return whether a job that has committed `version_count` versions can train ahead.

    A policy's or a strategy's factory is the user's code, which must see each event once.
    """
    return (
        len(world.node_table.disk_nodes) <= MAX_NODE_COUNT
        and version_count + MAX_LEAD_VERSION_COUNT <= count_affordable_versions(world)
        and list_factories(world.scenario).keys() <= {"model.factory"}
        and not world.learner.local_byte_count  # A dry run's plans lack the relays' own tensors.
        and not world.learner.merger.keeps_payloads  # A prediction is computed from the sum.
    )


class PoolAddress(NamedTuple):
    directory: Path  # of the dispatcher's socket
    job_id: int = 0


class Speculator:
    """The coordinator's end of a process that may exit at any time."""

    def __init__(self, world: World, address: PoolAddress, files: Files, checkpoint: str) -> None:
        """`checkpoint` names the directory in `files` from which the job continues, if any."""
        dry_run = partial(simulate_timeline, world, files, checkpoint)
        self._poller = Poller()
        self._pid, stream = fork_child(partial(_speculate, world, address, dry_run))
        self._connection = Connection(stream, self._poller, lambda header, payload: None)

    @property
    def has_ended(self) -> bool:
        return self._connection.is_closed

    def publish_version(self, published: VersionPublished) -> None:
        self._connection.send_frame(replace(published, merged_sum=b""))
        self.send_backlog()

    def send_backlog(self) -> None:
        """Send what the socket takes. The job never waits for this process."""
        self._poller.dispatch_events(0)

    def close(self) -> None:
        self._connection.close()
        self._poller.close()
        kill_child(self._pid)


class _Version(NamedTuple):
    digest: bytes
    file: bytes
    state: bytes


class VersionChain:
    """The committed versions, and the speculative ones that follow from them. It performs no I/O."""

    def __init__(self, world: World, submit_round: Callable[[RoundRequest, bytes], None]) -> None:
        self._merger = world.learner.merger
        self._max_staleness = world.scenario.round.get_max_staleness()
        self._submit_round = submit_round
        self._max_number = count_affordable_versions(world)
        self.is_useful = True  # until the dry run is wrong, too slow or too large
        self._committed_number = self._expected_number = -1
        self._first_number: int | None = None  # A resumed job's dry run begins there too.
        self._versions: dict[int, _Version] = {}
        self._manifests: dict[int, list[ManifestEntry]] = {}
        self._requests: defaultdict[int, list[RoundRequest]] = defaultdict(list)  # by base version
        self._base_versions: dict[RoundKey, int] = {}  # of the submitted rounds
        # By relay and base version: the payload's digest, and the payload.
        self._results: dict[tuple[int, int], tuple[bytes, bytes]] = {}
        # The version whose contributions are added as they arrive.
        self._open_number, self._open_sum = 0, self._merger.create_sum()
        self._missing_entries: list[ManifestEntry] = []

    def add_request(self, request: RoundRequest) -> None:
        self._requests[request.plan.base_version].append(request)

    def add_manifest(self, manifest: ExpectedManifest) -> None:
        self._manifests[manifest.number] = manifest.entries
        self._expected_number = manifest.number

    def add_result(self, result: RoundResult, payload: memoryview) -> None:
        base_version, value = self._base_versions.pop(result.key), result.read_payload(payload)
        self._results[result.key[1], base_version] = (result.payload_digest, value)
        self.is_useful &= not (result.failure or result.defect)

    def add_committed_version(self, published: VersionPublished) -> None:
        version, number = published.version, published.version.info.number
        committed = _Version(version.info.digest, version.file, published.state)
        self._committed_number = number
        self._first_number = number if self._first_number is None else self._first_number
        lag = number - max(self._expected_number, self._first_number)
        self.is_useful &= lag < MAX_LAG_VERSION_COUNT
        self.is_useful &= number + MAX_LEAD_VERSION_COUNT <= self._max_number
        self.is_useful &= self._versions.setdefault(number, committed).digest == committed.digest
        for entry in decode_manifest(version.manifest):
            if result := self._results.pop((entry.relay, entry.base_version), None):
                self.is_useful &= result[0] == entry.payload_digest
        oldest = number - self._max_staleness
        for table in (self._versions, self._manifests, self._requests):
            for key in [key for key in table if key < oldest]:
                del table[key]
        self._results = {key: value for key, value in self._results.items() if key[1] >= oldest}

    def advance_chain(self) -> None:
        """Merge each version whose contributions are known, and submit the rounds that it allows."""
        while self._versions and self._try_merge(max(self._versions) + 1):
            pass
        for base_version in sorted(self._requests.keys() & self._versions.keys()):
            digest, file, _ = self._versions[base_version]
            for request in self._requests.pop(base_version):
                self._base_versions[request.key] = base_version
                self._submit_round(replace(request, version_digest=digest), file)

    def _try_merge(self, number: int) -> bool:
        entries = self._manifests.get(number)
        if number > self._committed_number + MAX_LEAD_VERSION_COUNT or not entries:
            return False
        if self._open_number != number:
            self._open_number, self._open_sum = number, self._merger.create_sum()
            self._missing_entries = list(entries)
        pending, self._missing_entries = self._missing_entries, []
        for entry in pending:
            if result := self._results.get((entry.relay, entry.base_version)):
                self._merger.add_payload(self._open_sum, result[1][:], entry.weight)
            else:
                self._missing_entries.append(entry)
        if self._missing_entries:
            return False
        parent = self._versions[number - 1]
        file, state = self._merger.get_phase(number - 1).commit(
            parent.file, parent.state, self._open_sum, entries, number
        )
        self._versions[number] = _Version(compute_digest(file), file, state)
        return True


def _speculate(
    world: World,
    address: PoolAddress,
    dry_run: Callable[[socket.socket], None],
    coordinator_stream: socket.socket,
) -> None:
    def handle_dry_run(header: memoryview, payload: memoryview) -> None:
        frame = _decode_dry_run(header)
        if isinstance(frame, RoundRequest):
            chain.add_request(replace(frame, job=address.job_id, is_speculative=True))
        else:
            chain.add_manifest(frame)

    def handle_commit(header: memoryview, payload: memoryview) -> None:
        chain.add_committed_version(published := _decode_published(header))
        dry_connection.send_frame(published.version.info.number + MAX_LEAD_VERSION_COUNT + 1)

    def run_dry(stream: socket.socket) -> None:
        start_core_rotation()
        gc.set_threshold(COLLECTION_THRESHOLD)
        dry_run(stream)

    dry_pid, dry_stream = fork_child(run_dry)
    poller = Poller(can_share_blobs(world))
    dry_connection = Connection(dry_stream, poller, handle_dry_run)
    coordinator = Connection(coordinator_stream, poller, handle_commit)
    dry_connection.send_frame(MAX_LEAD_VERSION_COUNT)
    with open_short_path(address.directory) as directory:
        client = PoolClient(directory, poller, lambda *result: chain.add_result(*result))
        chain = VersionChain(world, client.submit_round)
        while chain.is_useful and not coordinator.is_closed:
            try:
                chain.advance_chain()
            except JobError:  # The strategy has failed, which the job reports if it gets there.
                break
            poller.dispatch_events(None)
    kill_child(dry_pid)
