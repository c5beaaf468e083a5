"""The planner moves running jobs between workers, and gives idle workers jobs to help.

It is the oldest worker that is not silent, and the only one that reads all heartbeats. Its entries
affect only speed, so two planners at once, or none, change no result.
"""

import time
from collections.abc import Callable, Mapping
from typing import Any

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.sweep.log.entries import Assigned, Entry, HelperAssigned
from orbitsplit.experiment.sweep.log.heartbeats import Activity
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.pooling.allocation import PoolDemand, choose_job, create_pool_task
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress
from orbitsplit.experiment.sweep.pooling.rebalancing import MovePlanner
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.scenario import Scenario

# For which the log must have no new lease before an idle worker gets a running job or its rounds
SETTLING_DELAY_S = 1.0


class ReportedProgress(JobProgress):
    """The progress of a job on any worker, from that worker's heartbeats."""

    def __init__(self, name: str, task: Task, scenario: Scenario) -> None:
        super().__init__(task)
        self.name, self.status = name, dict[str, Any]()
        self.set_scenario(scenario)

    def read_status(self) -> dict[str, Any]:
        return self.status


class Planner:
    def __init__(
        self, membership: Membership, find_job: Callable[[str], ScheduledJob | None]
    ) -> None:
        self._membership, self._find_job = membership, find_job
        self._moves = MovePlanner()
        self._progress: dict[str, ReportedProgress] = {}
        self._last_epoch, self._claim_s = -1, 0.0

    def create_plan(self, has_free_job: bool) -> list[Entry]:
        """Return the entries to append. Call it after each observation of the heartbeats."""
        state, monitor = self._membership.log.state, self._membership.monitor
        live_ids = (
            key for key, item in state.workers.items() if not monitor.is_silent(item.joined)
        )
        if len(state.workers) < 2 or next(live_ids, None) != self._membership.worker_id:
            return []
        activities = {
            worker_id: activity
            for worker_id, activity in monitor.read_activities().items()
            if activity.machine
        }
        running, now_s = self._list_running_jobs(state, activities), time.monotonic()
        machines = {
            key: activity.machine for key, activity in activities.items() if activity.machine
        }
        self._moves.record_progress(running, machines, now_s)
        if state.last_epoch != self._last_epoch:
            self._last_epoch, self._claim_s = state.last_epoch, now_s
        if now_s - self._claim_s < SETTLING_DELAY_S:
            return []
        moves = [] if has_free_job else self._choose_moves(state, activities)
        return [*moves] or self._choose_helpers(state, activities)

    def _list_running_jobs(
        self, state: SweepState, activities: Mapping[str, Activity]
    ) -> dict[str, list[ReportedProgress]]:
        """A job that moves counts at its destination, with its last progress."""
        running: dict[str, list[ReportedProgress]] = {worker_id: [] for worker_id in activities}
        self._progress = {
            name: item for name, item in self._progress.items() if name in state.open_names
        }
        for worker_id, activity in activities.items():
            worker = state.workers[worker_id]
            for name in sorted(worker.job_names | worker.reserved_names):
                reported, job = activity.jobs.get(name), self._find_job(name)
                if job is None or state.jobs[name].assignee_id not in ("", worker_id):
                    continue
                if reported and reported.task and reported.task.kind == "job":
                    if name not in self._progress:
                        self._progress[name] = ReportedProgress(name, reported.task, job.scenario)
                    self._progress[name].status = reported.status
                elif reported and reported.status["state"] != "starting":
                    self._progress.pop(name, None)
                running[worker_id] += filter(None, [self._progress.get(name)])
        return running

    def _choose_moves(
        self, state: SweepState, activities: Mapping[str, Activity]
    ) -> list[Assigned]:
        """A move passes through the store, so none begins while a worker's uploads are behind."""
        if any(activity.is_behind for activity in activities.values()):
            return []

        def list_destinations(progress: JobProgress) -> set[str]:
            assert isinstance(progress, ReportedProgress)
            lease, size = state.leases.get(progress.name), progress.task.size
            if lease is None or size is None or size.is_central:  # It saves no checkpoint.
                return set()
            failed_ids = {item.worker_id for item in state.jobs[progress.name].failures}
            return _list_equal_workers(state, activities, lease.worker_id) - failed_ids

        moves = []
        while chosen := self._moves.choose_move(list_destinations):
            assert isinstance(chosen.job, ReportedProgress)
            moves.append(chosen)
        confirmed = [self._moves.confirm_move(item.job, [item.destination]) for item in moves]
        return [
            Assigned(move.destination, (move.job.name,))
            for move in confirmed
            if move and isinstance(move.job, ReportedProgress)
        ]

    def _choose_helpers(self, state: SweepState, activities: Mapping[str, Activity]) -> list[Entry]:
        idle_ids = [
            worker_id
            for worker_id in activities
            if not (state.workers[worker_id].job_names or state.workers[worker_id].reserved_names)
        ]
        holder_ids = {
            name: worker_id
            for worker_id, activity in (activities.items() if idle_ids else ())
            for name, reported in activity.jobs.items()
            if reported.uses_pools
            and name in self._progress
            and name in state.workers[worker_id].job_names
        }
        tasks = {name: create_pool_task(self._progress[name].task) for name in holder_ids}
        helper_counts = {name: len(state.jobs[name].helper_ids) for name in holder_ids}
        entries: list[Entry] = []
        for worker_id in idle_ids:
            activity, helped_names = activities[worker_id], state.workers[worker_id].helped_names
            demands = {
                name: PoolDemand(
                    tasks[name], self._progress[name].remaining_time_s, helper_counts[name]
                )
                for name, holder_id in holder_ids.items()
                if name not in helped_names and _can_help(state, activities, worker_id, holder_id)
            }
            pools = [tasks[name] for name in helped_names if name in tasks]
            if activity.machine and (name := choose_job(demands, pools, activity.machine) or ""):
                helper_counts[name] += 1
                entries.append(HelperAssigned(worker_id, name))
        return entries


def _list_equal_workers(
    state: SweepState, activities: Mapping[str, Activity], worker_id: str
) -> set[str]:
    """Return those to which a job can move without a risk to its digests."""
    platform = state.workers[worker_id].joined.platform
    return {other for other in activities if state.workers[other].joined.platform == platform}


def _can_help(
    state: SweepState, activities: Mapping[str, Activity], helper_id: str, holder_id: str
) -> bool:
    """A loopback address means something else on another machine."""
    helper, holder = (state.workers[worker_id].joined for worker_id in (helper_id, holder_id))
    return (
        activities[helper_id].pool_group == activities[holder_id].pool_group
        and helper.platform == holder.platform
        and (activities[helper_id].is_reachable or helper.host == holder.host)
    )
