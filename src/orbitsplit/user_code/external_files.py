"""Logs what a job reads and writes outside its workspace, as rows of the input log.

The listing of `files.external` covers every reader, but cannot tell a job's own logs and caches
from its inputs. Single reads cover what no listing has, such as the directory of a library's cache.
"""

import os
import socket
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.user_code.external_listing import Fingerprinter, iterate_external_files
from orbitsplit.user_code.imports import list_library_directories
from orbitsplit.user_code.snapshot import EXTERNAL_PREFIX, Snapshot

OUTPUT_PREFIX = f"{EXTERNAL_PREFIX}output:"  # before a real path
OUTPUT = "output"  # the value of such a row. Format 6 has it in place of a fingerprint.
UNMODIFIED = "unmodified"  # It replaces OUTPUT if the file was opened for writing, but only read.
HOST_SEPARATOR = "@"  # between a fingerprint and the machine that has computed it
_MAX_PATH_COUNT = 1000  # of a process's reads, and of its writes. Each can cost a sync.
# They describe the machine, on which no result may depend.
_SYSTEM_PREFIXES = ("/proc/", "/sys/", "/dev/fd/", "/etc/", "/lib/", "/usr/lib/", "/usr/share/")


class ExternalFiles:
    def __init__(self, snapshot: Snapshot, workspace_directory: str) -> None:
        self._snapshot = snapshot
        ignored = (workspace_directory, *list_library_directories())
        ignored += (str(Path(__file__).parents[1]),)
        self._ignored_prefixes = tuple(f"{os.path.realpath(path)}/" for path in ignored)
        self._initial_files = self._list_files()
        self._fingerprinter = Fingerprinter()
        self._read_paths: set[str] = set()
        self._written_paths: set[str] = set()
        self._rows: dict[str, str] = {}

    def add_read(self, name: str, path: str) -> None:
        """The code reads or lists `path`, which may be a link to the launcher's `name`."""
        if self._add_path(self._read_paths, path) and (
            fingerprint := self._fingerprinter.compute_fingerprint(path)
        ):
            self._rows[EXTERNAL_PREFIX + name] = fingerprint + HOST_SEPARATOR + socket.gethostname()

    def add_write(self, path: str) -> None:
        """The code opens `path` for writing, renames it or deletes it."""
        if self._add_path(self._written_paths, path):
            self._rows[OUTPUT_PREFIX + os.path.realpath(path)] = OUTPUT

    def take_rows(self) -> dict[str, str]:
        rows, self._rows = self._rows, {}
        return rows

    def find_new_outputs(self, rows: Mapping[str, str]) -> dict[str, str]:
        """Return a row for each file that has appeared, since no event reports a native write.

        A file in a directory that the code has listed may be a new input, so it gets none.
        """
        listed = {os.path.realpath(path) for path in select_reads(rows)}
        return {
            OUTPUT_PREFIX + path: OUTPUT
            for path in map(os.path.realpath, self._list_files() - self._initial_files)
            if os.path.dirname(path) not in listed
        }

    def _list_files(self) -> set[str]:
        return set(iterate_external_files(self._snapshot.external, self._snapshot.directory))

    def _add_path(self, paths: set[str], path: str) -> bool:
        """Return whether `path` is new to `paths`, and outside the workspace and the libraries."""
        if path in paths or len(paths) >= _MAX_PATH_COUNT or path.startswith(_SYSTEM_PREFIXES):
            return False
        if is_outside := not f"{os.path.realpath(path)}/".startswith(self._ignored_prefixes):
            paths.add(path)
        return is_outside


def select_reads(rows: Mapping[str, str]) -> dict[str, str]:
    """Return the fingerprint and machine of each path that was read, among the log's `rows`."""
    return {
        key.removeprefix(EXTERNAL_PREFIX): value
        for key, value in rows.items()
        if key.startswith(EXTERNAL_PREFIX) and value not in (OUTPUT, UNMODIFIED)
    }


def select_outputs(rows: Mapping[str, str]) -> set[str]:
    """Return the real path of each output among the log's `rows`."""
    return {
        os.path.realpath(key.removeprefix(OUTPUT_PREFIX).removeprefix(EXTERNAL_PREFIX))
        for key, value in rows.items()
        if value == OUTPUT
    }
