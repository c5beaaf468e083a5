"""Lets a command wait while its store or its output directory is full or out of reach."""

import contextlib
import errno
import logging
import math
import os
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import TypeVar

from orbitsplit.errors import InputError, StorageUnavailableError, is_caused_by_storage
from orbitsplit.scenario.sections.control import Runtime

_logger = logging.getLogger(__name__)
_Result = TypeVar("_Result")

RETRY_DELAY_S = 1.0


class OutageMonitor:
    """Errors that follow each other within a lease's timeout are one outage."""

    def __init__(self, location: str, local_directory: Path, runtime: Runtime) -> None:
        self._location = location
        self._local_directory = local_directory
        self._runtime = runtime
        self._first_error_s = self._last_error_s = -math.inf

    @contextlib.contextmanager
    def tolerate_errors(self, handle_error: Callable[[], None] = lambda: None) -> Iterator[None]:
        """Raise StorageUnavailableError once an outage has lasted for `runtime.cluster_timeout_s`."""
        try:
            yield
        except (OSError, InputError) as error:
            if not self._is_outage(error):
                raise
            now_s = time.monotonic()
            if now_s - self._last_error_s > self._runtime.lease_timeout_s:
                self._first_error_s = now_s
                _logger.warning("Waiting for %s: %s", self._location, error)
            self._last_error_s = now_s
            if now_s - self._first_error_s > (timeout_s := self._runtime.cluster_timeout_s):
                raise StorageUnavailableError(
                    f"{self._location} has failed for runtime.cluster_timeout_s = "
                    f"{timeout_s:g}: {error}"
                ) from error
            handle_error()

    def retry_call(self, function: Callable[[], _Result]) -> _Result:
        """Repeat `function` until it returns, or until `tolerate_errors` raises."""
        while True:
            with self.tolerate_errors():
                return function()
            time.sleep(min(RETRY_DELAY_S, self._runtime.lease_timeout_s / 10))

    def has_recent_error(self) -> bool:
        return time.monotonic() - self._last_error_s < self._runtime.lease_timeout_s

    def _is_outage(self, error: Exception) -> bool:
        """A file system that is no longer mounted has no files. A damaged one becomes read-only."""
        cause = error if isinstance(error, OSError) else error.__cause__
        if not isinstance(cause, OSError):
            return is_caused_by_storage(error)
        if Path(cause.filename2 or cause.filename or "").is_relative_to(self._local_directory):
            return False
        return cause.errno in (errno.ENOENT, errno.EROFS) or is_caused_by_storage(error)


class InputWaiter:
    """Tells when to wait for the data files, which are often on the output directory's file system."""

    def __init__(self, paths: Collection[Path], outages: OutageMonitor, timeout_s: float) -> None:
        """If the output directory is in reach, it waits `timeout_s`, since another machine may have them."""
        self._paths, self._outages, self._timeout_s = paths, outages, timeout_s
        self._deadline_s = math.inf

    def is_waiting(self) -> bool:
        if all(map(os.path.exists, self._paths)):
            self._deadline_s = math.inf
            return False
        deadline_s = time.monotonic() + self._timeout_s
        is_extended = self._outages.has_recent_error()
        self._deadline_s = deadline_s if is_extended else min(self._deadline_s, deadline_s)
        return time.monotonic() < self._deadline_s
