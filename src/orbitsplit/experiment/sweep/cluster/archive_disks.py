"""Builds the archives in a running job's disks from its versions, which the launcher has already.

They are half of a result. A job on a worker ends by moving each disk's archive to its beginning
(`compact_disks`), so only the roots and the other values remain to be sent. These files are only a
prediction: the result's transfer compares them, and nothing else reads them.
"""

import contextlib
import os
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from pathlib import Path

import msgspec

from orbitsplit.backends.host_files import LogFiles
from orbitsplit.errors import JobError
from orbitsplit.experiment.sweep.cluster.file_pieces import HeldRange, write_lock
from orbitsplit.experiment.sweep.cluster.range_digests import RangeDigests
from orbitsplit.protocol.stored import encode_archived_version
from orbitsplit.records import layout
from orbitsplit.records.disk_format import BLOCK_BYTES, ROOT_COUNT, pad_to_blocks
from orbitsplit.records.disk_reader import DISK_FILE
from orbitsplit.records.files import unshare_files
from orbitsplit.records.ownership import remove_entries
from orbitsplit.records.packing import pack_words
from orbitsplit.simulation.control import NodeRanges, unpack_nodes
from orbitsplit.simulation.state_files import StateReader
from orbitsplit.simulation.version_files import read_manifest_file, read_version_file

ARCHIVE_START = ROOT_COUNT * BLOCK_BYTES


def read_archive_ranges(run_directory: Path, checkpoint_name: str) -> dict[str, NodeRanges]:
    """Return the versions that each node archives in the checkpoint, which may be deleted meanwhile."""
    files, ranges = LogFiles(run_directory, open_limit=0), {}
    reader = StateReader(files, f"{layout.CHECKPOINT_DIRECTORY}/{checkpoint_name}", {})
    for path in layout.list_core_directories(run_directory):
        with contextlib.suppress(JobError, KeyError):
            ranges[path.name] = reader.read_archive_ranges(path.name)
    return ranges


class ArchiveDisks:
    def __init__(self, directory: Path) -> None:
        """`directory` gets a file with the name of each node that holds an archive."""
        self._directory = directory
        self.digests = RangeDigests(ARCHIVE_START)
        self._contents: dict[str, tuple[list[int], int]] = {}  # each file's versions and their end

    def find_ranges(self) -> dict[str, tuple[str, HeldRange]]:
        """Return each file's path and range, by the path of its disk in the result."""
        ranges = {}
        for path in self._directory.glob("*"):
            if held := self.digests.find_range(
                str(path), self._contents.get(path.name, ([], None))[1]
            ):
                ranges[f"{layout.NODE_DIRECTORY}/{path.name}/{DISK_FILE}"] = str(path), held
        return ranges

    def update_files(
        self,
        tree: Path,
        ranges: Mapping[str, NodeRanges],
        lock_directory: Callable[[], AbstractContextManager[object]],
    ) -> None:
        """Give each node's file its `ranges` of the versions in `tree`, up to a damaged one."""
        files = LogFiles(tree, open_limit=0)
        for name, node_ranges in ranges.items():
            numbers, path = list(unpack_nodes(node_ranges)), self._directory / name
            written, offset = self._contents.get(name, ([], ARCHIVE_START))
            if numbers[: len(written)] != written:
                written, offset = [], ARCHIVE_START
            if not written:
                with lock_directory():
                    self._contents.pop(name, None)
                    self._directory.mkdir(exist_ok=True)
                    unshare_files([path]) if numbers else remove_entries(self._directory, [name])
            for count in range(len(written) + 1, len(numbers) + 1):
                with write_lock:
                    try:
                        content = _encode_version(files, numbers[count - 1])
                    except JobError:
                        break
                    with lock_directory():
                        self._contents.pop(name, None)
                        if not self._append_content(str(path), offset, content):
                            break
                        written.append(numbers[count - 1])
                        self._contents[name] = written, (offset := offset + len(content))

    def _append_content(self, path: str, offset: int, content: bytes) -> bool:
        """Return False if the file was truncated. An earlier command may have written `content`."""
        if (running_hash := self.digests.prepare_append(path, offset)) is None:
            return False
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+b") as stream:
            if os.pread(stream.fileno(), len(content), offset) != content:
                stream.seek(offset)
                stream.write(content)
        self.digests.finish_append(path, running_hash, offset, content)
        return True


def _encode_version(files: LogFiles, number: int) -> bytes:
    version = read_manifest_file(files, number)
    file = read_version_file(files, number, version.info.digest)
    values = encode_archived_version(msgspec.structs.replace(version, file=file)).values()
    return b"".join(pad_to_blocks(pack_words(value)) for value in values)
