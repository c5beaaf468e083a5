"""What a host needs of its machine: its nodes' disks, the logs and a checkpoint's files."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Protocol

from orbitsplit.errors import RestartError
from orbitsplit.records.disk_reader import DiskReader
from orbitsplit.records.events import Row


class DiskLostError(RestartError):
    """The disk was deleted, replaced or corrupted under a running node, which must now crash.

    In a job of one process, that ends the attempt.
    """


class Storage(Protocol):
    def read(self, node: int, key: str) -> bytes | None: ...

    def has_value(self, node: int, key: str) -> bool:
        """Return whether `read` would return a value, without unpacking it."""

    def scrub_index(self, node: int) -> None:
        """Repair what leads a reader to the values. Later reads of those bypass any cache."""

    def list_keys(self, node: int) -> list[str]: ...

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None:
        """With `needs_sync`, `stores` survive a power loss once `poll_syncs` has returned True."""

    def poll_syncs(self) -> bool:
        """Return whether the sync of every commit so far has completed. It does not block."""

    def close_disk(self, node: int, time_us: int, disk: str) -> None:
        """End the node's use of its disk, which is left `intact`, `empty` or `old`."""

    def iterate_snapshots(self, node: int) -> Iterator[tuple[int, DiskReader]]:
        """Yield, with their periods, the earlier contents that an `old` disk can have."""

    def replace_disk(
        self,
        node: int,
        values: Iterable[tuple[str, bytes]],
        snapshots: Mapping[int, Mapping[str, bytes]],
    ) -> None:
        """Give the disk exactly `values`, synced, and the contents of `iterate_snapshots`."""

    def read_file(self, name: str) -> bytes:
        """Return a file of the run directory, or no bytes if it is absent."""

    def write_file(self, name: str, data: bytes) -> None:
        """Create a file in the run directory atomically, unless it exists. It is not synced."""

    def append_log(self, name: str, rows: Sequence[Row]) -> None: ...

    def get_log_ends(self) -> dict[str, int]:
        """Return, by log, the offset up to which this process has written it."""

    def read_log(self, name: str) -> Iterator[Row]: ...

    def close(self) -> None: ...
