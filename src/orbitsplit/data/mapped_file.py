"""The read-only mapping of an `.npy` file."""

import mmap
import os
import weakref
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import JobError


class MappedFile(mmap.mmap):
    """A file that is replaced by a rename, or deleted, keeps its content here."""

    def attach_file(self, path: Path, descriptor: int, layout: np.memmap) -> None:
        self._path, self._descriptor = path, os.dup(descriptor)
        weakref.finalize(self, os.close, self._descriptor)
        self._stamp, self._offset = self._read_stamp(), layout.offset
        has_rows = layout.ndim and layout.flags.c_contiguous
        self._row_byte_count = layout.strides[0] if has_rows else 0

    def check_file(self) -> None:
        if self._read_stamp() != self._stamp:
            raise JobError(f"the input {self._path} was written while it was in use; restore it")

    def prefetch_rows(self, indices: NDArray[Any]) -> None:
        """Read them in parallel. A page fault would read megabytes around each (journal/large-data.md)."""
        byte_count = self._row_byte_count
        for start in (self._offset + indices * byte_count).tolist() if byte_count else ():
            margin = start % mmap.PAGESIZE
            self.madvise(mmap.MADV_WILLNEED, start - margin, margin + byte_count)

    def _read_stamp(self) -> tuple[int, int]:
        status = os.fstat(self._descriptor)
        return status.st_size, status.st_mtime_ns


def map_array(path: Path) -> NDArray[Any]:
    """Return an array whose `base` is a `MappedFile`."""
    layout = np.lib.format.open_memmap(path, "r")  # It checks the header against the file's size.
    with path.open("rb") as stream:
        mapping = MappedFile(stream.fileno(), 0, access=mmap.ACCESS_READ)
        mapping.attach_file(path, stream.fileno(), layout)
    return np.ndarray(layout.shape, layout.dtype, mapping, layout.offset, layout.strides)
