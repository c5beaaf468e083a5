"""Which of a sweep's jobs start together."""

import pytest
from benchmarks.campaigns.harness import TINY_SCENARIO_PATH
from msgspec.structs import replace

from orbitsplit import load_scenario
from orbitsplit.experiment.execution.executor import (
    JobSize,
    Task,
    TaskResult,
    create_split,
    join_tasks,
)
from orbitsplit.experiment.sweep.cohorts import CohortPlanner, choose_cohort_size
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob

LAB_SIZE, TINY_SIZE = JobSize(80, 200, 216_000, 312), JobSize(40, 6, 4000, 52)


def create_jobs(directory, variants, cohort_size=8, size=TINY_SIZE):
    overrides = [[f"runtime.cohort_size={cohort_size}", *variant] for variant in variants]
    return [
        ScheduledJob(
            str(index), load_scenario(TINY_SCENARIO_PATH, own), directory / str(index), size=size
        )
        for index, own in enumerate(overrides)
    ]


def create_task(job):
    paths = {"directory": str(job.directory), "cache_directory": ""}
    return Task(kind="job", **paths, hang_timeout_s=1, size=job.size, hosts_key="shared")


def list_cohorts(planner, jobs):
    cohorts, waiting = [], list(jobs)
    while waiting:
        cohorts.append(planner.select_members(waiting[0], waiting, 0, create_task))
        waiting = [job for job in waiting if job not in cohorts[-1]]
    return [[int(job.name) for job in cohort] for cohort in cohorts]


def list_rates(count):
    return [[f"training.learning_rate={0.01 * (index + 1)}"] for index in range(count)]


def test_only_value_keys_may_differ(tmp_path):
    variants = [
        [],
        ["seed=2"],
        ["training.learning_rate=0.0001", "training.weight_decay=0.1"],
        ["model.cut=2"],
        ["seed=2", "strategy.momentum=0.1", "training.momentum=0.9"],
        ["strategy.optimizer='fedavg'"],
        ["training.batch_size=2"],
        ["data.clips_per_sensor=9"],
    ]
    cohorts = list_cohorts(CohortPlanner(), create_jobs(tmp_path, variants))
    assert cohorts == [[0, 2], [1, 4], [3], [5], [6], [7]]


@pytest.mark.parametrize(
    ("cohort_size", "size", "expected_sizes"),
    [
        (1, TINY_SIZE, [1] * 5),
        (4, TINY_SIZE, [3, 2]),
        (8, replace(TINY_SIZE, has_carriers=True), [1] * 5),
        (8, replace(TINY_SIZE, version_byte_count=1 << 20), [1] * 5),
        (8, replace(TINY_SIZE, mobility_byte_count=1 << 50), [1] * 5),
    ],
)
def test_cohorts_are_even_and_within_their_limits(tmp_path, cohort_size, size, expected_sizes):
    jobs = create_jobs(tmp_path, list_rates(5), cohort_size, size)
    assert list(map(len, list_cohorts(CohortPlanner(), jobs))) == expected_sizes


@pytest.mark.parametrize(
    ("labels", "expected"), [([0, 1, 0, 1], [[0, 2], [1, 3]]), ([], [[0], [1], [2], [3]])]
)
def test_split_members_stay_apart(tmp_path, labels, expected):
    planner, jobs = CohortPlanner(), create_jobs(tmp_path, list_rates(4))
    assert list_cohorts(planner, jobs) == [[0, 1, 2, 3]]
    split = create_split(join_tasks(list(map(create_task, jobs))), "", labels)
    for job, result in zip(jobs, split.members, strict=True):
        planner.record_result(job, result)
    assert list_cohorts(planner, jobs) == expected


@pytest.mark.parametrize(
    ("max_count", "job_count", "size", "core_count", "expected_size"),
    [
        (2, 40, LAB_SIZE, 32, 2),
        (8, 16, LAB_SIZE, 4, 8),
        (2, 2, LAB_SIZE, 32, 1),
        (8, 8, TINY_SIZE, 32, 1),
    ],
)
def test_automatic_size_leaves_no_cores_idle(max_count, job_count, size, core_count, expected_size):
    assert choose_cohort_size(max_count, job_count, size, core_count) == expected_size


@pytest.mark.parametrize(("job_count", "expected_size"), [(2.5, 1), (6, 2)])
def test_one_of_several_machines_needs_more_jobs_for_a_cohort(job_count, expected_size):
    assert choose_cohort_size(2, job_count, LAB_SIZE, 8, has_other_machines=True) == expected_size


@pytest.mark.parametrize(("version_count", "has_cohort"), [(5, False), (40, True)])
def test_jobs_with_a_target_form_cohorts_once_they_prove_long(tmp_path, version_count, has_cohort):
    size, planner = replace(TINY_SIZE, version_count=2, version_limit=100), CohortPlanner()
    ended, *jobs = create_jobs(tmp_path, list_rates(3), "'auto'", size)
    assert planner.select_members(jobs[0], jobs, 10_000, create_task) == jobs[:1]
    (ended.directory / "versions").mkdir(parents=True)
    for number in range(version_count):
        (ended.directory / "versions" / f"{number:06d}.json").touch()
    planner.record_result(ended, TaskResult(task=create_task(ended), outcome="completed"))
    assert (planner.select_members(jobs[0], jobs, 10_000, create_task) == jobs) == has_cohort
