"""How many bytes a running job has written to each client's history log.

A resume can so tell a log that has lost rows from a client that never wrote them. The record is a
nonce, which the watermark has too, and a little-endian uint64 for each log. A length is updated
after its log, so it is never too high, and too low by at most one frame. The record is never
synced: a disk that drops unsynced writes without a reboot can drop it too. A log that is further
ahead shows that, and so does the lengths' sum in the synced clock (`clock.py`).
"""

import contextlib
import glob
import os
import re
import struct
import uuid
from collections.abc import Callable
from functools import partial
from pathlib import Path

from orbitsplit.records.layout import HISTORY_DIRECTORY, HISTORY_LOG_PATTERN, WRITTEN_LENGTHS_FILE
from orbitsplit.records.log import measure_valid_frames
from orbitsplit.records.watermark import Watermark

_LOG_PREFIXES = ("relay", "sensors")  # Their logs' lengths alternate.
_LOG_NAME = re.compile(rf"{HISTORY_DIRECTORY}/({'|'.join(_LOG_PREFIXES)})-(\d+)\.log")
_LENGTH = struct.Struct("<Q")
_NONCE_BYTE_COUNT = 16


class LengthWriter:
    """One process's access to the record. It writes nothing if the run has none."""

    def __init__(self, run_directory: Path) -> None:
        self._path = run_directory / WRITTEN_LENGTHS_FILE
        self._descriptor: int | None = None

    def create_recorder(self, name: str) -> Callable[[int], None] | None:
        """Return a function that records the length of the log `name`, if that is a client's."""
        if not (match := _LOG_NAME.fullmatch(name)):
            return None
        index = len(_LOG_PREFIXES) * int(match[2]) + _LOG_PREFIXES.index(match[1])
        return partial(self._record_length, _NONCE_BYTE_COUNT + index * _LENGTH.size)

    def _record_length(self, offset: int, byte_count: int) -> None:
        try:
            if self._descriptor is None:
                self._descriptor = os.open(self._path, os.O_WRONLY)
            os.pwrite(self._descriptor, _LENGTH.pack(byte_count), offset)
        except OSError:  # The previous length is still not too high.
            pass

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


def reset_written_lengths(run_directory: Path) -> str:
    """Begin a record without any length, and return its id. No writer of the run is open."""
    nonce = uuid.uuid4()
    delete_written_lengths(run_directory)  # A backup may have a hard link to it.
    (run_directory / WRITTEN_LENGTHS_FILE).write_bytes(nonce.bytes)
    return nonce.hex


def delete_written_lengths(run_directory: Path) -> None:
    (run_directory / WRITTEN_LENGTHS_FILE).unlink(missing_ok=True)


def sum_written_lengths(run_directory: Path) -> int:
    data = _read_record(run_directory)[_NONCE_BYTE_COUNT:]
    return sum(struct.unpack_from(f"<{len(data) // _LENGTH.size}Q", data))


def sum_log_lengths(run_directory: Path) -> int:
    """Return what `sum_written_lengths` can have reached, unless a log has lost rows."""
    return sum((run_directory / name).stat().st_size for name in _list_log_names(run_directory))


def _list_log_names(run_directory: Path) -> list[str]:
    return list(filter(_LOG_NAME.fullmatch, glob.glob(HISTORY_LOG_PATTERN, root_dir=run_directory)))


def _read_record(run_directory: Path) -> bytes:
    with contextlib.suppress(OSError):
        return (run_directory / WRITTEN_LENGTHS_FILE).read_bytes()
    return b""


def may_have_shortened_log(run_directory: Path, watermark: Watermark) -> bool:
    """Return False only if the record of `watermark` shows that no history log has lost a row."""
    data = _read_record(run_directory)
    if data[:_NONCE_BYTE_COUNT].hex() != watermark.length_record_id or len(data) % _LENGTH.size:
        return True
    byte_counts = dict.fromkeys(_list_log_names(run_directory), 0)
    for index, (byte_count,) in enumerate(_LENGTH.iter_unpack(data[_NONCE_BYTE_COUNT:])):
        number, prefix_index = divmod(index, len(_LOG_PREFIXES))
        byte_counts[f"{HISTORY_DIRECTORY}/{_LOG_PREFIXES[prefix_index]}-{number}.log"] = byte_count
    return not all(
        _ends_within_frame(run_directory / name, max(count, watermark.byte_counts.get(name, 0)))
        for name, count in byte_counts.items()
    )


def _ends_within_frame(path: Path, start: int) -> bool:
    """Return whether the log ends at `start`, or with at most one frame after it."""
    try:
        with path.open("rb") as stream:
            stream.seek(start)
            return start <= path.stat().st_size and not measure_valid_frames(stream.read()[:-1])
    except OSError:
        return start == 0 and not path.exists()
