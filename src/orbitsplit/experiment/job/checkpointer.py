"""Saves a running job at intervals of wall time."""

import time

from orbitsplit.experiment.job.checkpoints import Checkpoint, CheckpointStore
from orbitsplit.experiment.job.durability import LogSyncer
from orbitsplit.experiment.job.results import Results
from orbitsplit.simulation.checkpoint import save_simulation
from orbitsplit.simulation.main_loop import Simulation

# After an interruption another is likely, and after an incomplete checkpoint one is overdue.
SHORT_INTERVAL_FRACTION = 0.125


class Checkpointer:
    def __init__(
        self,
        store: CheckpointStore,
        results: Results,
        syncer: LogSyncer,
        interval_s: float,
        is_resumed: bool,
    ) -> None:
        self._store = store
        self._results = results
        self._syncer = syncer
        self._interval_s = interval_s
        self._schedule_checkpoint(is_soon=is_resumed)
        self.checkpoint_count = 0
        self.total_time_s = 0.0

    def save_if_due(self, simulation: Simulation, has_unplanned_faults: bool) -> None:
        started_s = time.monotonic()
        if started_s < self._due_s or simulation.is_stop_pending():
            return
        store, now_us = self._store, simulation.now_us
        if store.checkpoints and now_us <= store.checkpoints[-1].time_us:
            return
        digests = save_simulation(simulation, store.files, store.create_directory(now_us))
        if digests is not None:
            checkpoint = Checkpoint(
                time_us=now_us,
                version_count=len(self._results.versions),
                is_stopped=simulation.stop_reason is not None,
                has_unplanned_faults=has_unplanned_faults,
                evaluations=list(self._results.evaluations),
                log_byte_counts=self._syncer.sync_logs(),
                blob_digests=digests,
            )
            store.commit_checkpoint(checkpoint)
            self.checkpoint_count += 1
        self.total_time_s += time.monotonic() - started_s
        self._schedule_checkpoint(is_soon=digests is None)

    def _schedule_checkpoint(self, is_soon: bool) -> None:
        fraction = SHORT_INTERVAL_FRACTION if is_soon else 1
        self._due_s = time.monotonic() + fraction * self._interval_s
