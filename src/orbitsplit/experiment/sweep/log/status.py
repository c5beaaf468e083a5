"""The state of a sweep's workers and jobs, from its store. It writes nothing, and reads no other clock."""

import contextlib
import json
import time
from typing import Any

from orbitsplit.experiment.job.transfer.keys import find_last_checkpoint_key, read_optional_manifest
from orbitsplit.experiment.store import DamagedObjectError
from orbitsplit.experiment.store.download import read_extents
from orbitsplit.experiment.sweep.log.entries import REPORT_LEASE, Joined
from orbitsplit.experiment.sweep.log.heartbeats import HeartbeatMonitor, describe_worker
from orbitsplit.experiment.sweep.log.sweep_log import SweepLog
from orbitsplit.records.layout import STATUS_FILE
from orbitsplit.records.record_reader import strip_checksum


class LogStatus:
    def __init__(self, log: SweepLog, worker_noun: str) -> None:
        """Watch the workers until each has shown a heartbeat, or has missed several."""
        self._log, self._noun = log, worker_noun
        monitor = HeartbeatMonitor(log)
        self._states: dict[str, str] = {}  # of each worker that has not left
        while log.state.workers.keys() - self._states.keys():
            monitor.observe_workers()
            for worker_id, worker in log.state.workers.items():
                if (observation := monitor.observations.get(worker_id)) is None:
                    continue
                if observation.has_exited:
                    self._states[worker_id] = "lost"
                elif observation.has_advanced:
                    self._states[worker_id] = "running"
                elif monitor.is_silent(worker.joined):
                    self._states[worker_id] = "silent"
            monitor.read_activities()  # A writer soon deletes the heartbeat that was listed.
            if log.state.workers.keys() - self._states.keys():
                time.sleep(monitor.get_interval_s())
                log.read_entries()
        self._activities = {
            worker_id: activity
            for worker_id, activity in monitor.read_activities().items()
            if self._states[worker_id] == "running"
        }

    def is_live(self) -> bool:
        return bool(self._activities)

    def describe_workers(self) -> list[dict[str, Any]]:
        """A worker that has joined again after it was lost is listed once."""
        state = self._log.state
        workers: list[tuple[Joined, str, set[str]]] = [
            (joined, left.reason, set()) for joined, left in state.departures
        ]
        workers += [
            (worker.joined, self._states[worker_id], worker.job_names - {REPORT_LEASE})
            for worker_id, worker in state.workers.items()
        ]
        rows = {
            (joined.host, joined.pid_namespace, joined.pid): {
                "host": joined.host,
                "pid": joined.pid,
                "state": description,
                "jobs": sorted(names),
            }
            for joined, description, names in workers
        }
        return list(rows.values())

    def describe_job(self, name: str) -> dict[str, Any] | None:
        """Return what differs from a pending job, or None unless it is running or has ended."""
        state = self._log.state
        lease = state.leases.get(name)
        if lease and (activity := self._activities.get(lease.worker_id)):
            holder = state.workers[lease.worker_id].joined
            status = activity.jobs[name].status if name in activity.jobs else {}
            if "version" not in status:
                status = self._read_progress(name) | {"state": "starting"}
            return status | {"machines": [holder.host], "launcher_pid": holder.pid}
        result = state.get_result(name)
        return dict(result.status) if result else None

    def describe_wait(self, name: str) -> dict[str, Any]:
        """Return why an incomplete job that no live worker holds is not running."""
        state, progress = self._log.state, self._read_progress(name)
        if not self.is_live():
            cause = f"a {self._noun}; none is running"
        elif lease := state.leases.get(name):
            holder = state.workers[lease.worker_id].joined
            cause = (
                f"the lease of {describe_worker(holder)} to expire, after "
                f"{holder.lease_timeout_s:g} s of silence"
            )
        elif not any(activity.machine for activity in self._activities.values()):
            cause = "the checks of the jobs"
        else:
            cause = f"a {self._noun} with free cores and memory"
        if name in state.jobs and (failures := state.jobs[name].failures):
            cause += f", to retry after the failure: {failures[-1].failure}"
        is_interrupted = progress and not self.is_live()
        return progress | {
            "state": "interrupted" if is_interrupted else "pending",
            "waiting_for": cause,
        }

    def _read_progress(self, name: str) -> dict[str, Any]:
        """Return the job's status when its last checkpoint was stored."""
        store, state = self._log.store, self._log.state
        if name not in state.claimed_names:
            return {}
        key = find_last_checkpoint_key(store, name, state.get_first_epoch(name))
        if entry := read_optional_manifest(store, key or "").files.get(STATUS_FILE):
            with contextlib.suppress(DamagedObjectError, ValueError):
                parts = (part for item in entry.extents for _, part in read_extents(store, [item]))
                status: dict[str, Any] = json.loads(strip_checksum(b"".join(parts)) or b"")
                return status | {"processes": [], "waiting_for": None}
        return {}
