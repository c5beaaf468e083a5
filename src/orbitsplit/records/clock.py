"""`clock.json`: the time from which a cold start continues, and the state of the logs at its write.

It is one sector, which the job syncs twice in each round. So it is the latest durable record, and
shows whether the logs beside it are this job's, and as recent.
"""

import contextlib
import zlib
from pathlib import Path

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.files import overwrite_sector, write_atomically
from orbitsplit.records.layout import AVAILABILITY_LOG, CLOCK_FILE, EVENT_LOG
from orbitsplit.records.written_lengths import sum_written_lengths

_BYTE_COUNT = 256  # A constant length lets a write replace the sector in place.


class Clock(msgspec.Struct, frozen=True):
    """Before format 6, it had only the first field."""

    resume_us: int
    synced_event_byte_count: int = 0
    history_byte_count: int = 0  # at most the sum of the lengths of the logs in `history/`
    availability_byte_count: int = 0
    availability_checksum: int = 0  # the CRC-32 of those bytes
    checksum: int | None = None  # of the other fields

    def compute_checksum(self) -> int:
        return zlib.crc32(msgspec.json.encode(msgspec.structs.astuple(self)[:-1]))

    def encode(self) -> bytes:
        checked = msgspec.structs.replace(self, checksum=self.compute_checksum())
        return msgspec.json.encode(checked).ljust(_BYTE_COUNT - 1) + b"\n"


class ClockWriter:
    def __init__(self, run_directory: Path) -> None:
        """The event log must be synced."""
        self._directory = run_directory
        self._clock = Clock(0)
        self.content = b""  # of the last write
        self.record_event_sync()

    def record_event_sync(self) -> None:
        byte_count = (self._directory / EVENT_LOG).stat().st_size
        self._clock = msgspec.structs.replace(self._clock, synced_event_byte_count=byte_count)

    def write_clock(self, resume_us: int) -> None:
        previous = self._clock
        with (self._directory / AVAILABILITY_LOG).open("rb") as stream:
            stream.seek(previous.availability_byte_count)
            appended = stream.read()
        self._clock = Clock(
            resume_us,
            previous.synced_event_byte_count,
            sum_written_lengths(self._directory),
            previous.availability_byte_count + len(appended),
            zlib.crc32(appended, previous.availability_checksum),
        )
        self.content = self._clock.encode()
        overwrite_sector(self._directory / CLOCK_FILE, self.content)


def read_clock(root: Path) -> Clock:
    """Raise JobError if the file in the directory `root` is absent or damaged."""
    try:
        clock = msgspec.json.decode((path := root / CLOCK_FILE).read_bytes(), type=Clock)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise JobError(f"{path} cannot be read: {error}") from error
    if clock != Clock(clock.resume_us) and clock.checksum != clock.compute_checksum():
        raise JobError(f"{path} fails its CRC-32 check")
    return clock


def find_clock(root: Path) -> Clock:
    """Return a clock at time 0, which requires nothing of the logs, in place of an error."""
    with contextlib.suppress(JobError):
        return read_clock(root)
    return Clock(0)


def detach_clock(root: Path) -> None:
    """Keep only the time, because the logs are about to differ from those that the job wrote."""
    if (clock := find_clock(root)).checksum is not None:
        write_atomically(root / CLOCK_FILE, Clock(clock.resume_us).encode(), sync=True)
