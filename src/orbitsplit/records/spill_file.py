"""Holds byte strings for later use: the first few in memory, and the others in a temporary file."""

import os
import tempfile
import weakref

from orbitsplit.errors import InputError

MAX_MEMORY_BYTE_COUNT = 8 * 2**20

Location = bytes | tuple[int, int]  # the data, or its offset and length in the file


class SpillFile:
    """A forked process can read what was written before the fork. The file has no name."""

    def __init__(self) -> None:
        self._memory_byte_count = self._file_byte_count = 0
        self._descriptor = -1

    def write(self, data: bytes) -> Location:
        if self._memory_byte_count + len(data) <= MAX_MEMORY_BYTE_COUNT:
            self._memory_byte_count += len(data)
            return data
        start = self._file_byte_count
        try:
            if self._descriptor < 0:
                with tempfile.TemporaryFile() as stream:
                    self._descriptor = os.dup(stream.fileno())
                weakref.finalize(self, os.close, self._descriptor)
            while (count := self._file_byte_count - start) < len(data):
                self._file_byte_count += os.write(self._descriptor, data[count:])
        except OSError as error:
            raise InputError(f"cannot write a temporary file: {error}; set TMPDIR") from error
        return start, len(data)

    def read(self, location: Location) -> bytes:
        if isinstance(location, bytes):
            return location
        return os.pread(self._descriptor, location[1], location[0])
