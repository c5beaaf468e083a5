"""Simulates a job without its training, to learn its plans and manifests in advance.

No size or time depends on a computed value, so placeholders give the job's own timeline. It ends
at whatever it does not model, and writes no file of the run. `plan --simulate-s` uses it too.
"""

import contextlib
import dataclasses
import socket
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial

import msgspec
import numpy as np

from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.clients import ResultHandler
from orbitsplit.backends.workers.frames import RoundRequest, RoundResult
from orbitsplit.errors import JobError
from orbitsplit.learning.learner import Update
from orbitsplit.protocol.consensus.record import ManifestEntry, compute_digest, decode_manifest
from orbitsplit.protocol.observations import PayloadCreated, VersionPublished
from orbitsplit.protocol.stored import Reader, StoredVersion
from orbitsplit.records.disk_reader import DiskReader
from orbitsplit.records.events import Row
from orbitsplit.records.shared_blobs import create_blob
from orbitsplit.simulation.checkpoint import restore_simulation
from orbitsplit.simulation.control import Frame
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.version_files import Files
from orbitsplit.simulation.world import World

PLACEHOLDER_SCALE = 1e-4  # above the fixed-point resolution, and too small to overflow a model


class ExpectedManifest(Frame):
    """Its payload digests are those of placeholders."""

    number: int
    entries: list[ManifestEntry]


def simulate_timeline(world: World, files: Files, checkpoint: str, stream: socket.socket) -> None:
    """Send each `RoundRequest` and `ExpectedManifest` to `stream`, from `checkpoint` if there is one.

    It receives the highest version number after which it may continue.
    """
    observer = _Observer(stream, world.scenario.stop.max_versions)
    backend = create_dry_backend(world, _RestoredStorage(files), observer.connection.send_frame)
    with contextlib.suppress(JobError):  # The job itself reports a real one.
        if checkpoint:
            simulation = restore_simulation(world, backend, observer, files, checkpoint)
        else:
            simulation = Simulation(world, backend, observer)
            simulation.start(0, [])
        while simulation.stop_reason is None:
            simulation.run_slot()


def create_dry_backend(
    world: World,
    storage: "MemoryStorage",
    show_request: Callable[[RoundRequest], None] = lambda _: None,
) -> InProcessBackend:
    return InProcessBackend(world, storage, partial(_PlaceholderClient, world, show_request))


class _PlaceholderClient:
    """Each base version has its own placeholder: a replica is not sent a sum that it already has."""

    def __init__(
        self,
        world: World,
        show_request: Callable[[RoundRequest], None],
        handle_result: ResultHandler,
    ) -> None:
        self._world = world
        self._show_request = show_request
        self._handle_result = handle_result
        self._base_version = -1
        self._update, self._digest = Update(b"", None, ()), b""

    def submit_round(self, request: RoundRequest, version_file: bytes) -> None:
        self._show_request(request)
        if (base_version := request.plan.base_version) != self._base_version:
            merger = self._world.get_learner(request.job, base_version).merger
            change = np.random.default_rng(base_version).random(
                merger.layout.value_count, np.float32
            )
            update = merger.encode_change(change * np.float32(PLACEHOLDER_SCALE))
            self._update = dataclasses.replace(update, payload=create_blob(update.payload))
            self._base_version, self._digest = base_version, compute_digest(self._update.payload)
        result = RoundResult(request.key, self._digest, None, self._update.checksums)
        self._handle_result(result, memoryview(self._update.payload))


class DryObserver:
    """A `JobObserver` that records nothing. A subclass adds `publish_version`."""

    def list_disks(self) -> list[Reader]:
        raise JobError("a dry run makes no cold start")

    def has_conflicting_version(self, version: StoredVersion) -> bool:
        return False

    def read_history(self) -> Iterable[Row]:
        return ()

    def prepare_disks(self, satellites: list[int], latest_version: int | None) -> None: ...

    def record_event(self, row: Row) -> None: ...

    def record_availability(self, row: Row) -> None: ...

    def save_payload(self, created: PayloadCreated) -> None: ...

    def reserve_time(self, until_us: int) -> None: ...

    def show_progress(self) -> None: ...


class _Observer(DryObserver):
    def __init__(self, stream: socket.socket, max_versions: int) -> None:
        self.connection = Connection(stream, Poller(), self._receive_limit)
        self._max_versions = max_versions
        self._limit = -1

    def publish_version(self, published: VersionPublished) -> str | None:
        version = published.version
        number = version.info.number
        self.connection.send_frame(ExpectedManifest(number, decode_manifest(version.manifest)))
        self.connection.flush_backlog()
        while number > self._limit and not self.connection.is_closed:
            self.connection.wait_for_input()
        return "max_versions" if number >= self._max_versions or number > self._limit else None

    def _receive_limit(self, header: memoryview, payload: memoryview) -> None:
        self._limit = msgspec.msgpack.decode(header, type=int)


class MemoryStorage:
    """Disks without snapshots, and no logs."""

    def __init__(self) -> None:
        self._disks: defaultdict[int, dict[str, bytes]] = defaultdict(dict)

    def read(self, node: int, key: str) -> bytes | None:
        return self._disks[node].get(key)

    def has_value(self, node: int, key: str) -> bool:
        return key in self._disks[node]

    def scrub_index(self, node: int) -> None: ...

    def list_keys(self, node: int) -> list[str]:
        return list(self._disks[node])

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None:
        disk = self._disks[node]
        for key, value in stores.items():
            if value is None:
                disk.pop(key, None)
            else:
                disk[key] = value

    def poll_syncs(self) -> bool:
        return True

    def close_disk(self, node: int, time_us: int, disk: str) -> None:
        if disk == "old":
            raise JobError('a dry run has no snapshot for disk = "old"')
        if disk == "empty":
            self._disks[node].clear()

    def iterate_snapshots(self, node: int) -> Iterator[tuple[int, DiskReader]]:
        return iter(())

    def replace_disk(
        self,
        node: int,
        values: Iterable[tuple[str, bytes]],
        snapshots: Mapping[int, Mapping[str, bytes]],
    ) -> None:
        self._disks[node] = dict(values)

    def read_file(self, name: str) -> bytes:
        raise JobError("this dry run has no checkpoint")

    def get_log_ends(self) -> dict[str, int]:
        return {}

    def read_log(self, name: str) -> Iterator[Row]:
        return iter(())

    def write_file(self, name: str, data: bytes) -> None: ...

    def append_log(self, name: str, rows: Sequence[Row]) -> None: ...

    def close(self) -> None: ...


class _RestoredStorage(MemoryStorage):
    """It reads a checkpoint from `files`."""

    def __init__(self, files: Files) -> None:
        super().__init__()
        self._files = files

    def read_file(self, name: str) -> bytes:
        return self._files.read_file(name)
