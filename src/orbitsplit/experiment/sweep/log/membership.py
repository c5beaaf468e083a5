"""One worker's part in a generation: its heartbeat, its view of the others, and its departure."""

import contextlib
import logging
import math
import os
import socket
import time

from orbitsplit.experiment.sweep.log.entries import Departure, Joined, Left
from orbitsplit.experiment.sweep.log.heartbeats import (
    HeartbeatMonitor,
    HeartbeatWriter,
    delete_heartbeats,
    read_pid_namespace,
)
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.records.machine import Platform

_logger = logging.getLogger(__name__)

READ_INTERVAL_PER_WORKER_S = 0.005  # between two reads of the log, which bounds the store's load


class RejoinError(Exception):
    """The log has outdated what this command read at its start, so the command starts again."""


class Membership:
    def __init__(
        self, log: SweepLog, worker_id: str, core_count: float, lease_timeout_s: float
    ) -> None:
        """A command keeps its `worker_id` over its restarts. The leases of the last one end here."""
        self.log = log
        self.worker_id, self.lease_timeout_s = worker_id, lease_timeout_s
        self._core_count = core_count
        self._joined: Joined | None = None
        self._read_s = -math.inf
        self.log.append_entry(Left(worker_id, "failed"))
        self.heartbeat = HeartbeatWriter(self.log, worker_id, lease_timeout_s)
        self.monitor = HeartbeatMonitor(self.log, self.heartbeat)

    def create_joined_entry(self, generation_id: str, platform: Platform | None = None) -> Joined:
        """Return the entry that the caller must append. It is repeated after an expiry."""
        self._joined = Joined(
            self.worker_id,
            generation_id,
            socket.gethostname(),
            os.getpid(),
            self._core_count,
            self.lease_timeout_s,
            read_pid_namespace(),
            platform,
        )
        return self._joined

    def leave_generation(self, reason: Departure) -> None:
        self.heartbeat.close()
        with contextlib.suppress(OSError):  # Its leases then expire.
            self.log.append_entry(Left(self.worker_id, reason))
            delete_heartbeats(self.log.store, self.worker_id)

    def update_state(self) -> bool:
        """Read the log and the heartbeats if they are due. Return whether the latter were.

        A worker that the others have expired joins again, or raises RejoinError.
        """
        interval_s = READ_INTERVAL_PER_WORKER_S * len(self.log.state.workers)
        if time.monotonic() - self._read_s >= interval_s:
            self.log.read_entries()
            self._read_s = time.monotonic()
        if self.worker_id not in self.log.state.workers:
            if not (self._joined and self.log.append_entry(self._joined)):
                raise RejoinError
            _logger.warning(
                "This command was silent for runtime.lease_timeout_s = %g, and lost its leases. "
                "It continues the jobs that no other has taken.",
                self.lease_timeout_s,
            )
        if is_observed := self.monitor.observe_workers():
            self.monitor.expire_workers(self.worker_id)
        return is_observed
