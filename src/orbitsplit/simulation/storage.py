"""What a host needs of its machine: its nodes' disks and the logs."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Protocol

from orbitsplit.records.events import Row


class Storage(Protocol):
    def read(self, node: int, key: str) -> bytes | None: ...

    def list_keys(self, node: int) -> list[str]: ...

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None: ...

    def close_disk(self, node: int, time_us: int, disk: str) -> None:
        """End the node's use of its disk, which is left `intact`, `empty` or `old`."""

    def append_log(self, name: str, rows: Sequence[Row]) -> None: ...

    def read_log(self, name: str) -> Iterator[Row]: ...

    def close(self) -> None: ...
