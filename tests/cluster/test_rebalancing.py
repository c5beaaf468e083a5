"""The estimates of a sweep's running jobs, and the moves and pools that follow from them."""

import dataclasses
import json
import math
import statistics

import msgspec
import pytest
from benchmarks import move_simulation

from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.forecast import forecast_certain_workload
from orbitsplit.experiment.execution.capacity import Resources
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.experiment.sweep.pooling import rebalancing
from orbitsplit.experiment.sweep.pooling.allocation import (
    MAX_POOL_COUNT,
    PoolDemand,
    choose_job,
    create_pool_task,
)
from orbitsplit.experiment.sweep.pooling.job_progress import JobProgress
from orbitsplit.experiment.sweep.pooling.rate_model import RateModel
from orbitsplit.experiment.sweep.pooling.rebalancing import MovePlanner
from orbitsplit.scenario import format_scenario, load_scenario
from orbitsplit.simulation.world import build_world

MACHINE = Resources(500, 8, 32 << 30)
SIZE = JobSize(80, 20, 200_000, 120)
JOB = Task(
    kind="job", directory="", cache_directory="", hang_timeout_s=60, size=SIZE, hosts_key="a"
)
POOL = create_pool_task(JOB)
VERSION_COUNT = 1000


@pytest.fixture
def create_job(scenario_path, tmp_path):
    def create_progress(*overrides):
        (directory := tmp_path / str(len(list(tmp_path.iterdir())))).mkdir()
        overrides = [f"stop.max_versions={VERSION_COUNT}", *overrides]
        scenario = load_scenario(scenario_path, overrides=overrides)
        (directory / "scenario.toml").write_text(format_scenario(scenario))
        return JobProgress(msgspec.structs.replace(JOB, directory=str(directory)))

    return create_progress


def write_status(job, wall_time_s, version, pid=1, state="running"):
    status = {"wall_time_s": wall_time_s, "version": version, "time_s": version}
    with open(f"{job.task.directory}/status.json", "w") as stream:
        json.dump(status | {"state": state, "coordinator_pid": pid}, stream)


def estimate_times_s(job, statuses):
    model, running, machines, times_s = RateModel(), {"": [job]}, {"": MACHINE}, []
    for status in statuses:
        write_status(job, *status)
        model.record_progress(running, machines)
        model.update_estimates(running, machines)
        times_s.append(job.remaining_time_s)
    return times_s


def test_estimate_is_independent_of_the_start(create_job):
    statuses = [(30, 0), (32, 1), (90, 2), (188, 100), (288, 200), (1088, 1000)]
    expected = [math.inf, math.inf, math.inf, 900, 800, 0]
    assert estimate_times_s(create_job(), statuses) == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("pid", [1, 2])
def test_stall_of_a_restored_job_is_not_its_speed(create_job, pid):
    """The restore stalls from 3 s to 40 s. Another machine can give the job the same `pid`."""
    statuses = [(1, 1), (2, 2), (500, 500), (1, 0, pid), (3, 500, pid), (40, 501, pid)]
    times_s = estimate_times_s(create_job(), [*statuses, (139, 600, pid)])
    assert times_s[2:] == pytest.approx([500, 500, 500, 499, 400], rel=1e-3)


def test_late_status_of_an_ended_attempt_is_no_progress(create_job):
    estimate_times_s(job := create_job(), [(1, 1), (2, 2)])
    assert job.is_advancing
    job.end_attempt()
    estimate_times_s(job, [(3, 3), (4, 4)])
    assert not job.is_advancing
    estimate_times_s(job, [(5, 4, 2), (6, 5, 2)])
    assert job.is_advancing


def test_former_end_of_an_extended_job_is_no_estimate(create_job):
    assert estimate_times_s(create_job(), [(500, 500, 1, "finished")]) == [math.inf]


def test_job_that_waits_for_a_day_keeps_an_estimate(create_job):
    """Its sample decays, and that of the ended job determines the cost."""
    running = {"waiting": [job := create_job()], "idle": [ended_job := create_job()]}
    model, machines = RateModel(), dict.fromkeys(running, MACHINE)
    for time_s in (1, 2, 990, *range(1000, 86_400, 60)):
        write_status(job, time_s, min(time_s, 990))
        write_status(ended_job, time_s, min(time_s, VERSION_COUNT))
        model.record_progress(running, machines)
        model.update_estimates(running, machines)
    assert 0 < job.remaining_time_s < math.inf


def test_job_with_a_target_is_expected_to_end_soon(create_job):
    statuses = [(1, 1), (2, 2), (10, 10), (11, 10, 1, "finishing")]
    times_s = estimate_times_s(create_job("stop.target_macro_recall=0.5"), statuses)
    assert times_s[2:] == pytest.approx([5, 0], rel=1e-3)


def test_replicates_tell_a_slow_machine_from_a_costly_job(create_job):
    """`slow` has half the speed, and a job with a batch of 3 has twice the cost."""
    rates = {}
    for name, speed in (("fast", 1), ("slow", 0.5)):
        rates[name, create_job(f"seed={len(rates)}")] = speed
        rates[name, create_job(f"seed={len(rates)}", "training.batch_size=3")] = speed / 2
    rates["other", create_job("seed=9", "training.batch_size=3")] = 0.5 * 2 * 0.664 / 0.922
    running = {name: [job for own, job in rates if own == name] for name, _ in rates}
    model, machines = RateModel(), dict.fromkeys(running, MACHINE)
    for time_s in (10, 20, 200):
        for (_, job), rate in rates.items():
            write_status(job, time_s, rate * time_s)
        model.record_progress(running, machines)
    model.update_estimates(running, machines)
    speeds = [model.get_speed(name) / model.get_speed("fast") for name in ("slow", "other")]
    assert speeds == pytest.approx([0.5, 1], rel=0.1)


def test_rate_of_another_size_is_no_measure_of_a_speed(create_job):
    running = {"large": [create_job()], "small": [create_job()]}
    small_job = running["small"][0]
    small_job.task = msgspec.structs.replace(small_job.task, size=JobSize(80, 20, 1000, 120))
    model, machines = RateModel(), dict.fromkeys(running, MACHINE)
    for time_s in (10, 20, 200):
        for [job], rate in zip(running.values(), (1, 2.5), strict=True):
            write_status(job, time_s, rate * time_s)
        model.record_progress(running, machines)
    model.update_estimates(running, machines)
    assert model.get_speed("small") == pytest.approx(model.get_speed("large"), rel=0.01)


def test_part_of_a_version_is_no_measure_of_a_speed(create_job):
    """One job is in its version's training, in which the simulated time hardly advances."""
    running = {"training": [create_job()], "uploading": [create_job()]}
    model, machines = RateModel(), dict.fromkeys(running, MACHINE)
    for wall_time_s, *times_s in ((3, 1, 1), (6, 2, 2), (8, 2.1, 2.9)):
        for [job], time_s in zip(running.values(), times_s, strict=True):
            write_status(job, wall_time_s, time_s)
        model.record_progress(running, machines)
    model.update_estimates(running, machines)
    assert model.get_speed("uploading") / model.get_speed("training") < 1.5


@pytest.fixture
def plan_move(create_job):
    def choose_workers(
        versions,
        rates=(0.5, 0.5),
        core_counts=(8, 8),
        memory_byte_count=MACHINE.memory_byte_count,
        disk_job_count=math.inf,
        destinations="01",
        later_version=0,
        later_destinations="01",
    ):
        """Return the moved job's version and its new worker. A job at `VERSION_COUNT` has just ended.

        The `later_` values apply after the copy of its records.
        Each of a worker's jobs has committed `rates` versions a second, and one at None has not begun.
        """
        jobs = {
            create_job(): (worker, version)
            for worker, own_versions in enumerate(versions)
            for version in own_versions
        }
        running = {name: [job for job in jobs if jobs[job][0] == int(name)] for name in "01"}
        machines = {name: MACHINE._replace(core_count=core_counts[int(name)]) for name in "01"}
        machines["1"] = machines["1"]._replace(memory_byte_count=memory_byte_count)
        planner = MovePlanner(lambda _, tasks: len(tasks) <= disk_job_count)
        for time_s in (-102, -100, -1, 0):
            for job, (worker, version) in jobs.items():
                if version:
                    write_status(job, 1000 + time_s, version + rates[worker] * time_s)
            planner.record_progress(running, machines, time_s)
        if (move := planner.choose_move(lambda _: destinations)) is None:
            return None
        assert planner.choose_move(lambda _: destinations) is None
        if later_version:
            write_status(move.job, 1000 + (later_version - jobs[move.job][1]) / 0.3, later_version)
            planner.record_progress(running, machines, 1)
        is_confirmed = planner.confirm_move(move.job, later_destinations)
        assert not (is_confirmed and move.job.is_advancing)
        return (jobs[move.job][1], int(move.destination)) if is_confirmed else "cancelled"

    return choose_workers


@pytest.mark.parametrize(
    ("versions", "options", "expected"),
    [
        ([[500, 500], []], {}, (500, 1)),
        ([[950, 950], [200, 400, 980]], {}, (400, 0)),
        ([[500], []], {}, None),
        ([[850], [1000]], {"rates": (0.3, 0.8)}, (850, 1)),
        ([[850], [1000]], {"rates": (0.3, 0.32)}, None),
        ([[975], [1000]], {"rates": (0.3, 0.8)}, None),
        ([[500, 500], [750]], {"rates": (0.5, 0.25)}, None),
        ([[500, 995], []], {}, None),
        ([[500, 500], [None]], {}, None),
        ([[500, 500], []], {"core_counts": (8, 2)}, None),
        ([[500, 500], [900]], {"rates": (0.3, 0.8)}, (500, 1)),
        ([[500, 500], [900]], {"rates": (0.3, 0.8), "memory_byte_count": 768 << 20}, None),
        ([[500, 500], [900]], {"rates": (0.3, 0.8), "disk_job_count": 1}, None),
        ([[500, 500], []], {"destinations": "0"}, None),
        ([[500, 500], []], {"later_destinations": "0"}, "cancelled"),
        ([[850], [1000]], {"rates": (0.3, 0.8), "later_version": 995}, "cancelled"),
    ],
    ids=[
        "idle_worker",
        "best_job",
        "equal_worker",
        "last_job_of_slow_worker",
        "slightly_faster_worker",
        "delay_exceeds_gain",
        "slow_destination",
        "other_job_ends",
        "unmeasured_destination",
        "small_destination",
        "shared_destination",
        "full_destination",
        "full_disk",
        "other_type",
        "destination_lost_during_copy",
        "gain_lost_during_copy",
    ],
)
def test_job_moves_only_if_that_gains_more_than_it_costs(plan_move, versions, options, expected):
    assert plan_move(versions, **options) == expected


def create_planner(running, has_disk_space=lambda *_: True):
    """Each job of worker "0" has committed half a version a second."""
    planner = MovePlanner(has_disk_space)
    for time_s in (-102, -100, -1, 0):
        for job in running["0"]:
            write_status(job, 1000 + time_s, 700 + time_s / 2)
        planner.record_progress(running, dict.fromkeys("01", MACHINE), time_s)
    return planner


@pytest.mark.parametrize("resource", ["memory", "disk"])
@pytest.mark.parametrize("job_count", [0, 1, 2])
def test_only_as_many_moves_are_chosen_as_the_destination_holds(
    create_job, monkeypatch, resource, job_count
):
    """No chosen job has arrived yet."""
    limits = {"memory": math.inf, "disk": math.inf, resource: job_count}
    monkeypatch.setattr(
        rebalancing, "can_fit_jobs", lambda tasks, _: len(tasks) <= limits["memory"]
    )
    running = {"0": [create_job() for _ in range(6)], "1": []}
    planner = create_planner(running, lambda _, tasks: len(tasks) <= limits["disk"])
    moves = [planner.choose_move(lambda _: "01") for _ in range(4)]
    assert sum(map(bool, moves)) == job_count


def test_job_that_has_not_advanced_since_its_start_stays(create_job):
    planner = create_planner({"0": (jobs := [create_job(), create_job()]), "1": []})
    jobs[0].end_attempt()
    assert planner.choose_move(lambda _: "01").job is jobs[1]
    planner = create_planner({"0": (jobs := [create_job(), create_job()]), "1": []})
    for job in jobs:
        job.end_attempt()
    assert planner.choose_move(lambda _: "01") is None


def test_worker_with_an_unknown_remaining_time_is_in_no_plan(create_job):
    """Its forecast would be infinite, and would delay the next plan by the longest interval."""
    running = {"0": [create_job(), create_job()], "1": [create_job()]}
    planner = create_planner(running)
    assert planner.choose_move(lambda _: "01") is None
    planner.record_progress(running | {"1": []}, dict.fromkeys("01", MACHINE), 14)
    assert planner.choose_move(lambda _: "01")


def test_one_slow_move_prevents_no_later_one(create_job):
    """The first moved job commits its next version after 10,000 s, and then returns."""
    jobs, planner = [create_job(), create_job()], MovePlanner()
    running, machines = {"0": jobs, "1": []}, dict.fromkeys("01", MACHINE)
    for pid, start_s in enumerate((0, 10_000)):
        for time_s in (1, 3, 100):
            for job in jobs:
                write_status(job, time_s, 500 + 50 * pid + time_s / 2, pid)
            planner.record_progress(running, machines, start_s + time_s)
        assert (move := planner.choose_move(lambda _: "01"))
        assert planner.confirm_move(move.job, "01")


def test_unequal_workers_end_together_after_few_moves():
    case = dataclasses.replace(move_simulation.CASES["slow-moves"], version_count=400)
    outcomes = [move_simulation.simulate_sweep(case, MovePlanner, seed) for seed in range(3)]
    assert statistics.fmean(outcome.tail_fraction for outcome in outcomes) <= 0.03
    assert max(outcome.move_count for outcome in outcomes) <= 1.25 * case.job_count
    assert max(outcome.futile_count for outcome in outcomes) <= 2


@pytest.mark.parametrize(
    ("overrides", "expected_count"), [({}, 3), ({"training.batch_size": 32}, 12)]
)
def test_job_gets_the_helpers_that_its_training_can_use(
    repository_directory, overrides, expected_count
):
    path = repository_directory / "benchmarks/scenarios/lab.toml"
    world = build_world(load_scenario(path, overrides))
    size = measure_job_size(world, forecast_certain_workload(world))
    pool = create_pool_task(msgspec.structs.replace(JOB, size=size))
    is_chosen = [
        choose_job({"job": PoolDemand(pool, 100, count)}, [], MACHINE) for count in range(20)
    ]
    assert is_chosen.index(None) == expected_count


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
