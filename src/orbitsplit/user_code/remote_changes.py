"""Carries the inputs and artifacts of another machine's workspace to that of the job's root.

They precede the results that depend on them, so the root's next checkpoint stores both.
"""

import hashlib
import os
from collections import deque
from pathlib import Path

import msgspec

from orbitsplit.user_code import artifacts
from orbitsplit.user_code.snapshot import decode_inputs
from orbitsplit.user_code.workspace import Workspace, get_workspace

MAX_PART_BYTE_COUNT = 32 << 20


class FilePart(msgspec.Struct):
    name: bytes  # relative to `artifacts/ATTEMPT`
    mode: int
    offset: int
    content: bytes  # The file ends after it.


class WorkspaceChanges(msgspec.Struct):
    input_rows: bytes  # as in the snapshot's log
    parts: list[FilePart]
    is_last: bool  # of one scan


class ChangeSender:
    """Remembers what one root has received. Of a file that has only grown, it sends the end."""

    def __init__(self, workspace: Workspace, state: artifacts.ArtifactState) -> None:
        self._workspace, self._state = workspace, state
        self._input_offset = 0
        self._sent: dict[Path, tuple[int, str]] = {}  # each file's length and SHA-256
        self._parts: deque[FilePart] = deque()

    def take_changes(self) -> WorkspaceChanges:
        """Return the rest of the last scan of the workspace, or else the start of a new one."""
        rows = self._workspace.read_input_rows(self._input_offset)
        self._input_offset += len(rows)
        if not self._parts:
            for change in artifacts.iterate_changes(self._workspace.directory, self._state):
                self._add_parts(change)
        parts, byte_count = [], 0
        while self._parts and byte_count < MAX_PART_BYTE_COUNT:
            parts.append(self._parts.popleft())
            byte_count += len(parts[-1].content)
        return WorkspaceChanges(rows, parts, not self._parts)

    def _add_parts(self, change: artifacts.Change) -> None:
        content = change.stream.read()
        start, sent_digest = self._sent.get(change.name, (0, ""))
        digest = hashlib.sha256(memoryview(content)[:start])
        is_appended = digest.hexdigest() == sent_digest
        digest.update(memoryview(content)[start:])
        change.digest = digest.hexdigest()
        self._sent[change.name] = len(content), change.digest
        for offset in range(start * is_appended, len(content) + 1, MAX_PART_BYTE_COUNT):
            part = content[offset : offset + MAX_PART_BYTE_COUNT]
            self._parts.append(FilePart(os.fsencode(change.name), change.access.mode, offset, part))


def create_change_sender() -> ChangeSender | None:
    """Return None unless this process has a workspace whose files are kept."""
    workspace = get_workspace()
    if workspace is None or (state := artifacts.read_state(workspace.directory)) is None:
        return None
    state.known_files = workspace.get_initial_files()  # Its outbox may never reach the launcher.
    return ChangeSender(workspace, state)


def receive_changes(changes: WorkspaceChanges) -> None:
    """Record the inputs, and add the files to those that this process's workspace saves."""
    if (workspace := get_workspace()) is None:
        return
    rows = decode_inputs(changes.input_rows)
    workspace.record_inputs({path: digest for _, row in rows for path, digest in row.items()})
    for part in changes.parts:
        name = os.fsdecode(part.name)
        with artifacts.open_received_file(workspace.directory, name, part.mode) as stream:
            stream.seek(part.offset)
            stream.write(part.content)
            stream.truncate()
