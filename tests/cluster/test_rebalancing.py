"""The estimates of a sweep's running jobs, and the moves and pools that follow from them."""

import json
import math
from unittest.mock import Mock

import pytest

pytest.importorskip("distributed")

from orbitsplit.experiment.capacity import Resources
from orbitsplit.experiment.cluster.rebalancing import choose_move
from orbitsplit.experiment.executor import JobSize, Task
from orbitsplit.experiment.pooling.allocation import (
    MAX_POOL_COUNT,
    PoolDemand,
    choose_job,
    create_pool_task,
)
from orbitsplit.experiment.pooling.remaining_time import RemainingTime
from orbitsplit.scenario import format_scenario, load_scenario

MACHINE = Resources(500, 8, 32 << 30)
SIZE = JobSize(80, 20, 200_000, 120)
JOB = Task(
    kind="job", directory="", cache_directory="", hang_timeout_s=60, size=SIZE, hosts_key="a"
)
POOL = create_pool_task(JOB)


@pytest.fixture
def estimate_times_s(scenario_path, tmp_path):
    def replay_statuses(samples, overrides=()):
        """Each sample has a wall time, a version of 100, and the number of jobs on the machine."""
        scenario = load_scenario(scenario_path, overrides=["stop.max_versions=100", *overrides])
        (tmp_path / "scenario.toml").write_text(format_scenario(scenario))
        estimate, times_s = RemainingTime(tmp_path), []
        for wall_time_s, version, job_count in samples:
            status = {"wall_time_s": wall_time_s, "version": version}
            (tmp_path / "status.json").write_text(json.dumps(status))
            estimate.update_estimate(job_count)
            times_s.append(estimate.time_s)
        return times_s

    return replay_statuses


def test_estimate_is_independent_of_the_start_and_of_other_jobs(estimate_times_s):
    samples = [(30, 0, 2), (32, 1, 2), (50, 10, 2), (60, 20, 1), (140, 100, 1)]
    assert estimate_times_s(samples) == pytest.approx([math.inf, math.inf, 90, 80, 0])


def test_estimate_lasts_until_a_new_attempt_is_measured(estimate_times_s):
    """The restore stalls from 3 s to 40 s."""
    samples = [(1, 1, 1), (50, 50, 1), (1, 0, 1), (3, 50, 1), (40, 51, 1), (45, 61, 1)]
    assert estimate_times_s(samples)[1:] == pytest.approx([50, 50, 50, 50, 19.5])


def test_job_with_a_target_is_expected_to_end_soon(estimate_times_s):
    assert estimate_times_s([(1, 1, 1), (10, 10, 1)], ["stop.target_macro_recall=0.5"])[1] == 5


def choose_workers(times_s, core_counts=(8, 8), destinations=(0, 1), speeds=None):
    """Return the moved job's remaining time and its new worker."""
    running = {
        worker: [
            Mock(
                task=JOB,
                remaining_time=Mock(time_s=time_s, used_time_s=0, speed=10),
                list_attempts=lambda: [0],
            )
            for time_s in own_times_s
        ]
        for worker, own_times_s in enumerate(times_s)
    }
    machines = dict(enumerate(MACHINE._replace(core_count=count) for count in core_counts))
    move = choose_move(running, machines, speeds or {}, lambda _: destinations)
    return move and (move[0].remaining_time.time_s, move[1])


@pytest.mark.parametrize(
    ("times_s", "options", "expected"),
    [
        ([[100, 100], []], {}, (100, 1)),
        ([[50, 50], [400, 300, 20]], {}, (300, 0)),
        ([[100], []], {}, None),
        ([[100], []], {"speeds": {(1, SIZE): 25}}, (100, 1)),
        ([[100], []], {"speeds": {(1, SIZE): 15}}, None),
        ([[100], []], {"speeds": {(1, None): 25}}, None),
        ([[100, 100], [100]], {}, None),
        ([[100, 5], []], {}, None),
        ([[100, 100], [math.inf]], {}, None),
        ([[100, 100], []], {"core_counts": (8, 2)}, None),
        ([[100, 100], []], {"destinations": (0,)}, None),
    ],
)
def test_job_moves_only_if_both_workers_then_end_sooner(times_s, options, expected):
    assert choose_workers(times_s, **options) == expected


def test_pool_goes_to_the_job_with_the_most_time_for_each_machine():
    demands = {
        "served": PoolDemand(POOL, 100, 3),
        "long": PoolDemand(POOL, 60, 1),
        "short": PoolDemand(POOL, 20, 0),
        "saturated": PoolDemand(POOL, 1e6, 5),
    }
    assert choose_job(demands, [], MACHINE) == "long"
    assert choose_job(demands, [POOL] * MAX_POOL_COUNT, MACHINE) is None
    assert choose_job(demands, [], MACHINE._replace(memory_byte_count=1 << 20)) is None
    assert choose_job({"ending": PoolDemand(POOL, 1, 0)}, [], MACHINE) is None
