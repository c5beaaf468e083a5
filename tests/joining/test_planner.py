"""The planner's moves and helpers, from a log and heartbeats that the test writes."""

from types import SimpleNamespace

import pytest

from orbitsplit import Scenario
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.sweep.log.entries import Claimed, JobAdded, Joined
from orbitsplit.experiment.sweep.log.heartbeats import Activity, JobActivity
from orbitsplit.experiment.sweep.log.state import SweepState
from orbitsplit.experiment.sweep.worker import planner
from orbitsplit.records.machine import Platform
from orbitsplit.scenario.loading import apply_overrides

MACHINE = Resources(1000, 2, 64 << 30)
SCENARIO = apply_overrides(Scenario(), ["stop.max_versions=1000", "stop.target_macro_recall=0"])
TASK = Task(
    kind="job",
    directory="",
    cache_directory="",
    hang_timeout_s=0,
    size=JobSize(40, 100, 1000, 1, helper_core_count=4 * MACHINE.core_count),
    hosts_key="hosts",
)


def run_planner(monkeypatch, job_count, cpus, own_id="0", is_behind=False, has_free_job=False):
    """Worker 0 has all jobs, each of which commits a version a second. Return the last state."""
    state, names, clock = SweepState(), tuple(f"job-{index}" for index in range(job_count)), [0]
    workers = [
        Joined(str(i), "", "host", 1, 2, 10, "", Platform(cpu=cpu)) for i, cpu in enumerate(cpus)
    ]
    state.apply_commit(
        0, [*workers, *(JobAdded(name, "", "") for name in names), Claimed("0", names)]
    )
    monkeypatch.setattr(planner, "time", SimpleNamespace(monotonic=lambda: clock[0]))

    def read_activities():
        status = {
            "state": "running",
            "version": clock[0],
            "time_s": 480.0 * clock[0],
            "wall_time_s": clock[0],
        }
        jobs = dict.fromkeys(names, JobActivity(status, TASK, uses_pools=True))
        return dict.fromkeys(state.workers, Activity(MACHINE)) | {
            "0": Activity(MACHINE, is_behind, jobs=jobs)
        }

    monitor = SimpleNamespace(is_silent=lambda _: False, read_activities=read_activities)
    membership = SimpleNamespace(
        log=SimpleNamespace(state=state), monitor=monitor, worker_id=own_id
    )
    own = planner.Planner(membership, lambda _: SimpleNamespace(scenario=SCENARIO))
    for clock[0] in range(1, 60):
        state.apply_commit(clock[0], own.create_plan(has_free_job))
    return state


def list_assignees(state):
    return [job.assignee_id for job in state.jobs.values() if job.assignee_id]


def test_job_moves_to_an_idle_worker_of_the_same_type(monkeypatch):
    assert list_assignees(run_planner(monkeypatch, 2, "aba")) == ["2"]


@pytest.mark.parametrize(
    "options", [{"is_behind": True}, {"has_free_job": True}, {"own_id": "1"}], ids=min
)
def test_no_job_moves(monkeypatch, options):
    assert not list_assignees(run_planner(monkeypatch, 2, "aa", **options))


def test_job_gets_the_helpers_of_its_type_whose_cores_it_can_use(monkeypatch):
    assert run_planner(monkeypatch, 1, "abaaaaaa").jobs["job-0"].helper_ids == ("2", "3", "4", "5")
