"""How much of a job's logs is known to survive a power loss (journal/power-loss.md).

`watermark.json` exists only while a log may hold rows that are not synced. So a job that finds one
was interrupted, and any part of a log beyond the recorded byte count may be missing or zeroed.
"""

from pathlib import Path

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.events import LogsInterrupted
from orbitsplit.records.layout import WATERMARK_FILE


class Watermark(msgspec.Struct):
    # Every row before this time is synced, except the moves and timeouts of an idle sensor, which
    # records them at its next message. No other log depends on those.
    time_us: int
    boot_id: str
    byte_counts: dict[str, int]  # synced, by the log's path within the run directory

    def create_interruption(self, resume_us: int) -> LogsInterrupted:
        return LogsInterrupted(resume_us, self.time_us, self.boot_id != read_boot_id())


def read_watermark(run_directory: Path) -> Watermark | None:
    path = run_directory / WATERMARK_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=Watermark)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"{path}: {error}") from error


def read_boot_id() -> str:
    """Return the kernel's identifier of this boot, or an empty string if it is hidden."""
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    except OSError:
        return ""
