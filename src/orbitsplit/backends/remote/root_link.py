"""A remote host's logs. The root keeps them, so that they outlast the host's machine.

Rows are buffered and sent together. Nothing that follows from a history row may leave the process,
or be synced to a disk, before the root has acknowledged that row (output commit).
"""

import socket
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec

from orbitsplit.backends.host_files import RunFiles
from orbitsplit.backends.remote import frames
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.records.events import DiskChanged, Row, Transmission
from orbitsplit.records.layout import LINK_DIRECTORY
from orbitsplit.records.log import encode_rows
from orbitsplit.simulation.world import World

_decode_reply = msgspec.msgpack.Decoder(frames.RootReply).decode


class RootLink:
    def __init__(
        self, stream: socket.socket, poller: Poller, handle_close: Callable[[], None]
    ) -> None:
        """`handle_close` must not return."""
        self._connection = Connection(stream, poller, self._handle_reply, handle_close)
        self.endpoints: dict[int, frames.Endpoint] = {}
        self._rows: dict[str, list[Row]] = {}
        self._needs_acknowledgement = False
        self._sent_sequence = self._acknowledged_sequence = 0
        self._deferred: deque[tuple[int, Callable[[], None]]] = deque()
        self._content: bytes | None = None

    def append_rows(self, name: str, rows: Sequence[Row], needs_acknowledgement: bool) -> None:
        self._rows.setdefault(name, []).extend(rows)
        self._needs_acknowledgement |= needs_acknowledgement

    def flush_rows(self, needs_acknowledgement: bool = False) -> None:
        """Send the buffered rows. An acknowledgement also covers all earlier frames, both ways."""
        needs_acknowledgement |= self._needs_acknowledgement
        if self._rows or needs_acknowledgement:
            self._sent_sequence += needs_acknowledgement
            encoded = {name: encode_rows(rows) for name, rows in self._rows.items()}
            self._rows, self._needs_acknowledgement = {}, False
            sequence = self._sent_sequence if needs_acknowledgement else 0
            self._connection.send_frame(frames.AppendLogs(encoded, sequence))

    def is_acknowledged(self) -> bool:
        return self._acknowledged_sequence == self._sent_sequence

    def defer_call(self, callback: Callable[[], None]) -> None:
        """Call `callback` once the rows that have been flushed are acknowledged."""
        self._deferred.append((self._sent_sequence, callback))

    def wait_for_acknowledgement(self) -> None:
        while not self.is_acknowledged():
            self._connection.wait_for_input()

    def read_file(self, name: str) -> bytes:
        self.flush_rows()
        self._connection.send_frame(frames.ReadLog(name))
        while self._content is None:
            self._connection.wait_for_input()
        content, self._content = self._content, None
        return content

    def write_file(self, name: str, data: bytes) -> None:
        """The next acknowledgement covers the file."""
        self._connection.send_frame(frames.WriteFile(name, data))

    def _handle_reply(self, header: memoryview, payload: memoryview) -> None:
        match reply := _decode_reply(header):
            case frames.LogsAppended():
                self._acknowledged_sequence = reply.sequence
                while self._deferred and self._deferred[0][0] <= reply.sequence:
                    self._deferred.popleft()[1]()
            case frames.LogContent():
                self._content = reply.data
            case frames.EndpointsChanged():
                self.endpoints.update(reply.endpoints)


class RemoteFiles(RunFiles):
    """Disks stay on this machine, and logs go to the root."""

    def __init__(
        self, world: World, directory: Path, index: int, root: RootLink, descriptor_limit: int
    ) -> None:
        super().__init__(world, directory, descriptor_limit)
        self._root = root
        # One log for all nodes is one append at the root for each slot.
        self._link_log_name = f"{LINK_DIRECTORY}/host-{index}.log"

    def commit(
        self, node: int, time_us: int, stores: Mapping[str, bytes | None], needs_sync: bool
    ) -> None:
        self._root.flush_rows()
        if needs_sync:
            self._root.wait_for_acknowledgement()
        super().commit(node, time_us, stores, needs_sync)

    def append_log(self, name: str, rows: Sequence[Row]) -> None:
        if name.startswith(LINK_DIRECTORY):
            # A handoff's transmissions are the evidence that it crossed a link.
            has_handoff = any(
                isinstance(row, Transmission) and row.kind in ("handoff", "rotation")
                for row in rows
            )
            self._root.append_rows(self._link_log_name, rows, has_handoff)
            # A copy's row is the evidence for P3, which both a message and a report can depend on.
            if any(isinstance(row, DiskChanged) and row.stored_digests for row in rows):
                self._root.flush_rows(needs_acknowledgement=True)
                self._root.wait_for_acknowledgement()
        elif rows:
            self._root.append_rows(name, rows, needs_acknowledgement=True)

    def read_file(self, name: str) -> bytes:
        return self._root.read_file(name)

    def write_file(self, name: str, data: bytes) -> None:
        self._root.write_file(name, data)
