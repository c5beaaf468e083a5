"""Saves a running job at intervals of wall time, and in each span of versions.

The job waits only while its state is written. A child process syncs it and completes the checkpoint.
"""

import contextlib
import select
import socket
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.transport import MAX_POLL_TIMEOUT_S
from orbitsplit.contacts.contact_file import ContactFile
from orbitsplit.errors import create_job_error, is_caused_by_full_disk
from orbitsplit.experiment.job.checkpoint_retention import is_span_uncovered
from orbitsplit.experiment.job.checkpoint_store import Checkpoint, CheckpointStore
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.experiment.job.results import Results
from orbitsplit.records.member_values import group_members
from orbitsplit.simulation.checkpoint import save_simulation
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.state_files import UnitFile
from orbitsplit.user_code.workspace import save_current_artifacts

# After an interruption another is likely, and after an incomplete checkpoint one is overdue.
# A commit in this last part of an interval also ends it, since few relays then hold a contribution.
SHORT_INTERVAL_FRACTION = 0.125
# A job on several machines idles them all while it repeats work. So it saves at further commits,
# as often as this share of its time pays for.
FREQUENT_COST_FRACTION = 0.04
# Only a checkpoint shows which spilled packet bodies are no longer in transit. So one is due after
# the larger of these, of which the second keeps its cost in proportion.
MAX_SPILLED_BYTE_COUNT, MAX_SPILLED_VERSION_COUNT = 64 << 20, 32
SUCCESS_REPLY = b"\0"  # Any other reply is an error's text, after this prefix if a disk is full.
DISK_FULL_PREFIX = b"\1"
MAX_REPLY_BYTE_COUNT = 4096


class PendingCheckpoint(NamedTuple):
    checkpoint: Checkpoint
    pid: int
    stream: socket.socket


class Checkpointer:
    def __init__(
        self,
        store: CheckpointStore,
        results: Results,
        syncer: LogSyncer,
        contacts: ContactFile,
        interval_s: float,
        is_resumed: bool,
        is_frequent: bool,
        get_log_ends: Callable[[], dict[str, int]],
    ) -> None:
        """`get_log_ends` is like `Storage.get_log_ends`, for the logs that no host writes."""
        self._get_log_ends = get_log_ends
        self._store = store
        self._results = results
        self._syncer = syncer
        self._contacts = contacts
        self._interval_s = interval_s
        self._is_frequent = is_frequent
        self._version_count = len(results.versions)  # after the last slot
        self._pending: PendingCheckpoint | None = None
        self._schedule_checkpoint(is_soon=is_resumed, cost_s=0.0)
        self.members = [self]  # In a cohort, the first member's saves those of all.
        self.checkpoint_count = 0
        self.total_time_s = 0.0  # for which the job has waited

    def save_if_due(
        self, simulation: Simulation, has_unplanned_faults: bool, is_stop_undecided: bool = False
    ) -> None:
        started_s = time.monotonic()
        has_committed = len(self._results.versions) > self._version_count
        self._version_count = len(self._results.versions)
        due_s = self._commit_due_s if has_committed else self._due_s
        if (byte_count := simulation.backend.spilled_byte_count) > MAX_SPILLED_BYTE_COUNT:
            version_byte_count = simulation.world.learner.version_byte_count
            due_s *= byte_count <= MAX_SPILLED_VERSION_COUNT * version_byte_count
        store, now_us = self._store, simulation.now_us
        if (started_s < due_s and not has_committed) or simulation.is_stop_pending():
            return
        for member in self.members:
            member.finish_commit(timeout_s=0)
        is_span_due = is_span_uncovered(store.checkpoints, self._version_count)
        if started_s < due_s and not (is_span_due and simulation.stop_reason is None):
            return
        if any(member._pending or member._has_checkpoint_since(now_us) for member in self.members):
            return
        name, *_ = [member._store.create_directory(now_us) for member in self.members]
        files = group_members([member._store.files for member in self.members])
        units = save_simulation(simulation, files, name)
        simulation.backend.spilled_byte_count = 0
        for member, own_units in zip(self.members, units or (), strict=False):
            member._start_commit(simulation, own_units, has_unplanned_faults, is_stop_undecided)
        cost_s = time.monotonic() - started_s
        for member in self.members:
            member.total_time_s += cost_s
        self._schedule_checkpoint(is_soon=units is None, cost_s=cost_s)

    def save_now(
        self,
        simulation: Simulation,
        has_unplanned_faults: bool,
        timeout_s: float,
        is_stop_undecided: bool = False,
    ) -> None:
        """Save a checkpoint, and wait for it. If none can be, one stays due."""
        for member in self.members:
            member.finish_commit(timeout_s)
        self._due_s = self._commit_due_s = 0.0
        self.save_if_due(simulation, has_unplanned_faults, is_stop_undecided)
        for member in self.members:
            member.finish_commit(timeout_s)

    def finish_commit(self, timeout_s: float) -> None:
        """Take the child's result, if it comes within `timeout_s`. A killed child has none."""
        if self._pending is None:
            return
        poller = select.poll()
        poller.register(self._pending.stream, select.POLLIN)
        if not poller.poll(1000 * min(timeout_s, MAX_POLL_TIMEOUT_S)):
            return
        checkpoint, reply = self._pending.checkpoint, b""
        with contextlib.suppress(ConnectionError):
            reply = self._pending.stream.recv(MAX_REPLY_BYTE_COUNT)
        self.close()
        if reply == SUCCESS_REPLY:
            self._store.add_checkpoint(checkpoint)
            self.checkpoint_count += 1
        elif reply:
            self._syncer.has_failed = True  # The child may have received a log's only error.
            reason = reply.removeprefix(DISK_FULL_PREFIX).decode(errors="replace")
            is_disk_full = reply.startswith(DISK_FULL_PREFIX)
            raise create_job_error(f"a checkpoint could not be saved: {reason}", is_disk_full)

    def advance_watermark(self, time_us: int) -> None:
        """Do nothing until the child has answered, since its sync of the same logs may fail."""
        self.finish_commit(timeout_s=0)
        if self._pending is None:
            self._syncer.advance_watermark(time_us)

    def close(self) -> None:
        if self._pending:
            self._pending.stream.close()
            kill_child(self._pending.pid)
            self._pending = None

    def _has_checkpoint_since(self, time_us: int) -> bool:
        return any(entry.time_us >= time_us for entry in self._store.checkpoints[-1:])

    def _start_commit(
        self,
        simulation: Simulation,
        units: list[UnitFile],
        has_unplanned_faults: bool,
        is_stop_undecided: bool,
    ) -> None:
        # A log that another program has truncated makes the checkpoint invalid.
        byte_counts = self._syncer.measure_frames()
        for ends in (self._get_log_ends(), *(unit.log_ends for unit in units)):
            for name in ends.keys() & byte_counts.keys():
                byte_counts[name] = max(byte_counts[name], ends[name])
        checkpoint = Checkpoint(
            time_us=simulation.now_us,
            version_count=len(self._results.versions),
            is_stopped=simulation.stop_reason is not None,
            has_unplanned_faults=has_unplanned_faults,
            contact_position=self._contacts.position,
            manifest_chain=self._results.manifest_chain,
            evaluation_digests=self._store.write_evaluations(self._results.evaluations),
            log_byte_counts=byte_counts,
            blob_digests=sorted({digest for unit in units for digest in unit.blob_digests}),
            is_stop_undecided=is_stop_undecided,
        )
        child = fork_child(partial(self._commit_checkpoint, checkpoint))
        self._pending = PendingCheckpoint(checkpoint, *child)

    def _commit_checkpoint(self, checkpoint: Checkpoint, stream: socket.socket) -> None:
        try:
            save_current_artifacts()  # A resumed job does not write them again.
            self._store.commit_checkpoint(checkpoint, self._results.index_whole_versions())
        except OSError as error:
            prefix = DISK_FULL_PREFIX if is_caused_by_full_disk(error) else b""
            stream.sendall(prefix + str(error).encode(errors="replace"))
        else:
            stream.sendall(SUCCESS_REPLY)

    def _schedule_checkpoint(self, is_soon: bool, cost_s: float) -> None:
        """The job has waited `cost_s` for the last checkpoint."""
        now_s, short_s = time.monotonic(), SHORT_INTERVAL_FRACTION * self._interval_s
        delay_s = short_s if is_soon else self._interval_s - short_s
        if self._is_frequent:
            delay_s = min(max(cost_s / FREQUENT_COST_FRACTION, short_s), delay_s)
        self._commit_due_s = now_s + delay_s
        self._due_s = now_s + (short_s if is_soon else self._interval_s)
