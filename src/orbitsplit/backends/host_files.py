"""A host's files: its nodes' disks and its logs, with a bounded number of them open."""

import contextlib
import itertools
import shutil
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from orbitsplit.backends.node_disk import NodeDisk, erase_disk, restore_snapshot
from orbitsplit.errors import JobError
from orbitsplit.records.directory_guard import DirectoryGuard
from orbitsplit.records.disk_format import encode_disk
from orbitsplit.records.disk_reader import DiskReader, open_disk_file
from orbitsplit.records.events import Row
from orbitsplit.records.files import write_atomically, write_once
from orbitsplit.records.layout import HISTORY_DIRECTORY, NODE_DIRECTORY, SNAPSHOT_DIRECTORY
from orbitsplit.records.log import LogWriter, decode_rows
from orbitsplit.records.member_values import list_members
from orbitsplit.records.shared_blobs import MIN_SHARED_BYTE_COUNT
from orbitsplit.records.written_lengths import LengthWriter
from orbitsplit.simulation.drivers import format_history_name
from orbitsplit.simulation.sensor_group import format_group_name
from orbitsplit.simulation.storage import DiskLostError
from orbitsplit.simulation.world import World

RESTORED_BATCH_KEY_COUNT = 96
# Copying a smaller disk costs less than the syncs of an update.
MIN_REUSED_SNAPSHOT_BYTES = 4 << 20


class LogFiles:
    """The logs under a run directory, of which at most `open_limit` are open."""

    def __init__(self, run_directory: Path, open_limit: int) -> None:
        self._run_directory = run_directory
        self._open_limit = open_limit
        self._writers: dict[str, LogWriter] = {}  # least recently used first
        # These logs were checked for a torn tail, which reads the whole file.
        self._closed_ends: dict[str, int] = {}
        self._lengths = LengthWriter(run_directory)

    def get_writer(self, name: str) -> LogWriter:
        if (writer := self._writers.pop(name, None)) is None:
            writer = LogWriter(
                self._run_directory / name,
                name in self._closed_ends,
                self._lengths.create_recorder(name),
                is_compressed=True,
                end=self._closed_ends.get(name, -1),
            )
            if len(self._writers) >= max(self._open_limit, 1):
                closed = self._writers.pop(closed_name := next(iter(self._writers)))
                self._closed_ends[closed_name] = closed.end
                closed.close()
        self._writers[name] = writer
        return writer

    def get_log_ends(self) -> dict[str, int]:
        return self._closed_ends | {name: writer.end for name, writer in self._writers.items()}

    def read_file(self, name: str) -> bytes:
        path = self._run_directory / name
        return path.read_bytes() if path.exists() else b""

    def write_file(self, name: str, data: bytes) -> None:
        if not (path := self._run_directory / name).exists():
            # Every relay of a checkpoint holds the same version.
            (write_once if len(data) >= MIN_SHARED_BYTE_COUNT else write_atomically)(path, data)

    def close(self) -> None:
        while self._writers:
            self._writers.popitem()[1].close()
        self._lengths.close()


class RunFiles:
    """The files under a run directory."""

    def __init__(
        self,
        world: World,
        run_directory: Path,
        descriptor_limit: int,
        request_wakeup: Callable[[], None] | None = None,
    ) -> None:
        """With `request_wakeup`, commits only start their syncs, so that other jobs do not wait.

        That function must have the process call `poll_syncs` again when a sync has completed.
        `close` then leaves the disks to `compact_disks`, because freeing blocks waits for the device.
        """
        self._world = world
        self._request_wakeup = request_wakeup
        # Any other host is a fork of its job's process, and has that one's guard.
        self._guard = DirectoryGuard(run_directory) if request_wakeup else None
        self._syncing_nodes: set[int] = set()
        self._run_directory = run_directory
        self._open_disk_limit = max(descriptor_limit // 3, 1)  # a disk and two logs
        self._disks: dict[int, NodeDisk] = {}
        self._open_disks: dict[int, NodeDisk] = {}  # least recently used first
        self._logs = LogFiles(run_directory, 2 * self._open_disk_limit)
        self._keeps_snapshots = any(
            fault.disk == "old" for fault in world.scenario.list_all_faults()
        )
        self._snapshot_periods: dict[int, int] = {}
        self._has_old_relay_disks = any(
            fault.disk == "old"
            and any(target.startswith(("relay", "region:")) for target in fault.targets)
            for fault in world.scenario.list_all_faults()
        )

    def read(self, node: int, key: str) -> bytes | None:
        return self._get_disk(node).read(key)

    def has_value(self, node: int, key: str) -> bool:
        return self._get_disk(node).has_value(key)

    def scrub_index(self, node: int) -> None:
        self._get_disk(node).scrub_index()

    def list_keys(self, node: int) -> list[str]:
        return self._get_disk(node).list_keys()

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None:
        node_disk = self._get_disk(node)
        if self._keeps_snapshots and (
            self._has_old_relay_disks or not self._world.node_table.is_relay(node)
        ):
            self._take_snapshot(node, node_disk, time_us // self._world.timing.round_us)
        node_disk.commit(stores, needs_sync)
        if None in stores.values() and self._world.node_table.is_router(node):
            node_disk.shrink_file()  # A relay needs its free blocks again in the next round.
        if needs_sync and self._request_wakeup:
            self._syncing_nodes.add(node)

    def poll_syncs(self) -> bool:
        for node in tuple(self._syncing_nodes):
            if self._request_wakeup and self._disks[node].is_syncing():
                self._request_wakeup()
                return False
            self._finish_commit(node)
        return True

    def close_disk(self, node: int, time_us: int, disk: str) -> None:
        if node in self._syncing_nodes:
            self._finish_commit(node)
        self._open_disks.pop(node, None)
        if node_disk := self._disks.pop(node, None):
            node_disk.release_descriptors()
        directory = self._get_directory(NODE_DIRECTORY, node)
        if disk == "empty":
            erase_disk(directory)
        elif disk == "old":
            # A snapshot precedes a period's first write. Without one, nothing was written since.
            period = time_us // self._world.timing.round_us
            paths = [
                self._get_directory(SNAPSHOT_DIRECTORY, node) / str(number)
                for number in (period - 1, period)
            ]
            if snapshot := next((path for path in paths if path.exists()), None):
                restore_snapshot(snapshot, directory)

    def iterate_snapshots(self, node: int) -> Iterator[tuple[int, DiskReader]]:
        for path in self._get_directory(SNAPSHOT_DIRECTORY, node).glob("[0-9]*"):
            with open_disk_file(path) as reader:
                yield int(path.name), reader

    def replace_disk(
        self,
        node: int,
        values: Iterable[tuple[str, bytes]],
        snapshots: Mapping[int, Mapping[str, bytes]],
    ) -> None:
        directory = self._get_directory(SNAPSHOT_DIRECTORY, node)
        shutil.rmtree(directory, ignore_errors=True)
        for period, snapshot in snapshots.items():
            directory.mkdir(parents=True, exist_ok=True)
            write_atomically(directory / str(period), encode_disk(snapshot))
        self.close_disk(node, 0, "empty")
        items = iter(values)  # A long job's archive need not fit in memory.
        batch = dict(itertools.islice(items, RESTORED_BATCH_KEY_COUNT))
        while batch:
            following = dict(itertools.islice(items, RESTORED_BATCH_KEY_COUNT))
            self._get_disk(node).commit(batch, needs_sync=not following)
            self._finish_commit(node)
            batch = following

    def read_file(self, name: str) -> bytes:
        return self._logs.read_file(name)

    def write_file(self, name: str, data: bytes) -> None:
        self._logs.write_file(name, data)

    def append_log(self, name: str, rows: Sequence[Row]) -> None:
        self._logs.get_writer(name).write(rows)

    def append_encoded_rows(self, name: str, payload: bytes) -> None:
        self._logs.get_writer(name).write_payload(payload)

    def get_log_ends(self) -> dict[str, int]:
        return self._logs.get_log_ends()

    def read_log(self, name: str) -> Iterator[Row]:
        return decode_rows(self._run_directory / name, self.read_file(name))

    def close(self) -> None:
        for node_disk in self._disks.values():
            with contextlib.suppress(DiskLostError, JobError):  # It would mask an earlier error.
                node_disk.finish_commit()
                if not self._request_wakeup:
                    node_disk.compact()
            node_disk.release_descriptors()
        self.release_descriptors()

    def release_descriptors(self) -> None:
        """Close every file without a write."""
        self._open_disks.clear()
        self._syncing_nodes.clear()
        while self._disks:
            self._disks.popitem()[1].release_descriptors()
        self._logs.close()

    def _finish_commit(self, node: int) -> None:
        self._get_disk(node).finish_commit()
        self._syncing_nodes.discard(node)

    def _get_directory(self, parent: str, node: int) -> Path:
        return self._run_directory / parent / self._world.node_table.format_name(node)

    def _get_disk(self, node: int) -> NodeDisk:
        node_disk = self._open_disks.pop(node, None) or self._disks.get(node)
        if node_disk is None:
            directory = self._get_directory(NODE_DIRECTORY, node)
            node_disk = self._disks[node] = NodeDisk(directory, self._request_wakeup is not None)
        self._open_disks[node] = node_disk
        if len(self._open_disks) > self._open_disk_limit:
            self._open_disks.pop(next(iter(self._open_disks))).release_descriptors()
        return node_disk

    def _take_snapshot(self, node: int, node_disk: NodeDisk, period: int) -> None:
        if self._snapshot_periods.get(node) == period:
            return
        self._snapshot_periods[node] = period
        directory = self._get_directory(SNAPSHOT_DIRECTORY, node)
        directory.mkdir(parents=True, exist_ok=True)
        if (path := directory / str(period)).exists():
            return
        # The last one is kept, also if it has expired, so that a later one can be made from it.
        for earlier in sorted(directory.glob("[0-9]*"), key=lambda item: int(item.name))[:-1]:
            if earlier.stat().st_size >= MIN_REUSED_SNAPSHOT_BYTES and not path.exists():
                node_disk.update_copy(earlier, path)
            earlier.unlink(missing_ok=True)
        if not path.exists():
            node_disk.copy_to(path)


def create_history_logs(world: World, group_count: int, run_directory: Path) -> None:
    """Create them for hosts that jobs share, which would all queue for the directory's lock."""
    names = [format_history_name(world, node) for node in world.node_table.relays]
    names += [f"{HISTORY_DIRECTORY}/{format_group_name(index)}.log" for index in range(group_count)]
    for directory, name in itertools.product(list_members(run_directory), names):
        LogWriter(directory / name, is_intact=True).close()
