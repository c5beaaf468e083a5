"""Asks a running job for a checkpoint, by a file that the job deletes when it has nothing more to save."""

import contextlib
import time
from collections.abc import Callable, Collection
from pathlib import Path

from orbitsplit.records.layout import CHECKPOINT_REQUEST_FILE, STATUS_FILE

CHECKPOINT_TIMEOUT_S = 14.0  # The processes then have the rest of `TERMINATION_DELAY_S` to exit.
POLL_INTERVAL_S = 0.05


def request_checkpoints(directories: Collection[Path], is_running: Callable[[Path], bool]) -> None:
    """Return when each job has saved one or has ended, or after `CHECKPOINT_TIMEOUT_S`."""
    deadline_s = time.monotonic() + CHECKPOINT_TIMEOUT_S
    # A job without a status is still building its world.
    paths = [
        path / CHECKPOINT_REQUEST_FILE for path in directories if (path / STATUS_FILE).exists()
    ]
    try:
        for path in paths:
            with contextlib.suppress(OSError):  # A full disk has no room for a checkpoint either.
                path.touch()
        while time.monotonic() < deadline_s and any(
            path.exists() and is_running(path.parent) for path in paths
        ):
            time.sleep(POLL_INTERVAL_S)
    finally:
        for path in paths:
            path.unlink(missing_ok=True)
