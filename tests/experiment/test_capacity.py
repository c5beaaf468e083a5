"""How many jobs fit on a machine."""

import math
import os

import msgspec
import pytest

from orbitsplit import InputError, plan_job, run_job, run_sweep, system_limits
from orbitsplit.experiment.execution import capacity
from orbitsplit.experiment.execution.capacity import (
    Resources,
    can_fit,
    check_memory,
    estimate_job_resources,
    estimate_resources,
    fit_process_count,
    limit_process_count,
)
from orbitsplit.experiment.execution.executor import JobSize, Task
from orbitsplit.records import readers
from orbitsplit.system_limits import Allowance, count_cores

GIB = 1 << 30
LAB_SIZE = JobSize(80, 200, 216_900, 312, 16_384, 80)


@pytest.fixture
def tiny_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


def create_task(process_limit=None):
    return Task(
        kind="job",
        directory="run",
        cache_directory="cache",
        hang_timeout_s=60,
        process_limit=process_limit,
        size=LAB_SIZE,
    )


@pytest.mark.parametrize(
    ("process_limit", "core_count", "memory_gib", "expected_job_count"),
    [
        (None, 32, 100, 2),
        (None, 256, 1000, 1),
        (None, 2, 20, 2),
        (None, 32, 9, 2),
        (1, 32, 100, 64),
        (1000, 32, 100, 2),
    ],
)
def test_concurrent_job_count(process_limit, core_count, memory_gib, expected_job_count):
    machine = Resources(998, core_count, memory_gib * GIB)
    demand = estimate_resources(create_task(process_limit), machine)
    assert can_fit([demand] * expected_job_count, machine)
    assert not can_fit([demand] * (expected_job_count + 1), machine)


def test_finishing_job_leaves_capacity_for_the_next():
    machine = Resources(998, 32, 100 * GIB)
    running = estimate_resources(create_task(), machine)
    finishing = estimate_resources(create_task(), machine, is_finishing=True)
    assert can_fit([finishing, running, running], machine)
    assert not can_fit([running, running, running], machine)


def test_estimate_includes_the_pool_and_the_processes_that_fork_the_hosts():
    machine = Resources(998, 32, 1000 * GIB)
    assert estimate_resources(create_task(247), machine).process_count == 247 + 65 + 2 + 16


def test_process_limit_includes_launcher_server_coordinator_and_evaluator():
    assert limit_process_count(1000) == 996


@pytest.mark.parametrize("machine", [Resources(998, 32, 2 * GIB), Resources(20, 32, 100 * GIB)])
def test_job_uses_the_most_processes_that_fit(machine):
    process_count = fit_process_count(LAB_SIZE, None, machine)
    assert 1 < process_count < LAB_SIZE.default_process_count
    assert can_fit([estimate_resources(create_task(), machine)], machine)
    assert not can_fit([estimate_job_resources(LAB_SIZE, process_count + 1, machine)], machine)


def test_job_that_fits_keeps_its_processes():
    machine = Resources(998, 32, 100 * GIB)
    assert [fit_process_count(LAB_SIZE, limit, machine) for limit in (None, 1, 7)] == [312, 1, 7]


def test_lab_fleet_with_resnet_18_keeps_its_workers_in_32_gib():
    size = JobSize(80, 200, 44_791_304, 312, 16_384, 80, uses_pytorch=True, shares_blobs=True)
    machine = Resources(998, 32, int(capacity.USABLE_MEMORY_FRACTION * 31 * GIB))
    check_memory(size, machine)
    assert 64 < fit_process_count(size, None, machine) < 312


def test_lab_fleet_with_a_huge_model_is_packed_or_refused_with_the_figures():
    size = JobSize(80, 200, 84_500_000, 312, 16_384, 80)
    assert 1 < fit_process_count(size, None, Resources(998, 32, 70 * 10**9)) < 32
    with pytest.raises(InputError, match=r"needs about 21\.\d GB .* allows 17\.0 GB"):
        check_memory(size, Resources(998, 32, round(capacity.USABLE_MEMORY_FRACTION * 17e9)))
    check_memory(size, Resources(998, 32, round(capacity.USABLE_MEMORY_FRACTION * 17.2e9)))


def test_too_few_processes_for_any_job_names_the_limit(monkeypatch):
    monkeypatch.setattr(capacity, "read_process_allowance", lambda: Allowance(3, "ulimit -u 5"))
    with pytest.raises(InputError, match="ulimit -u 5 leaves 3"):
        capacity.measure_machine()


@pytest.mark.parametrize(
    ("function_name", "allowance"),
    [
        ("read_process_allowance", Allowance(28, "ulimit -u 30")),
        ("read_memory_allowance", Allowance(350 << 20, "the cgroup's memory.high")),
    ],
)
def test_job_and_plan_fit_a_limit(monkeypatch, tiny_path, tmp_path, function_name, allowance):
    monkeypatch.setattr(capacity, function_name, lambda: allowance)
    run = run_job(tiny_path, tmp_path / "run", report=False)
    assert run.summary["status"] == "finished"
    assert 1 < run.summary["process_count"] <= 16
    assert f"will run in {run.summary['process_count']} proc" in plan_job(tiny_path)["warnings"][0]


@pytest.mark.parametrize("launch", [run_job, run_sweep])
def test_job_beyond_the_memory_is_refused(monkeypatch, tiny_path, tmp_path, launch):
    allowance = Allowance(375 * 10**6, "the cgroup's memory.max")
    monkeypatch.setattr(capacity, "read_memory_allowance", lambda: allowance)
    with pytest.raises(InputError, match=r"needs about .*B of memory .* allows 375\.0 MB"):
        launch(tiny_path, tmp_path / "out", overrides={"model.hidden_units": [1024, 1024]})
    assert not (tmp_path / "out").exists()


@pytest.mark.xfail(strict=True, raises=InputError, reason="the estimate is not exact")
def test_job_that_barely_fits_is_not_refused(monkeypatch, tiny_path, tmp_path):
    """Its peak is 197 MiB. The launcher has used 28 MiB of the limit when it reads the allowance."""
    allowance = Allowance((203 - 28) << 20, "the cgroup's memory.max")
    monkeypatch.setattr(capacity, "read_memory_allowance", lambda: allowance)
    overrides = {
        "training.batch_size": 143,
        "model.conv_channels": [32, 32],
        "stop.max_versions": 3,
    }
    run = run_job(tiny_path, tmp_path / "run", overrides=overrides, process_limit=1)
    assert run.summary["status"] == "finished"


@pytest.mark.parametrize("launch", [run_job, run_sweep])
def test_job_beyond_the_disk_is_refused(tiny_path, tmp_path, launch):
    overrides = {
        "model.hidden_units": [512, 512],
        "record.payloads": True,
        "stop.max_versions": 999_999,
    }
    with pytest.raises(InputError, match=r"need about .* TB of disk, but .* free"):
        launch(tiny_path, tmp_path / "out", overrides=overrides)
    assert not (tmp_path / "out").exists()


def test_plan_estimates_the_requested_processes(tiny_path):
    default_costs, costs = (plan_job(tiny_path, process_limit=n)["costs"] for n in (None, 4))
    worker_count = min(4, math.ceil(count_cores()))
    assert costs["process_count"] == 4 + 1 + worker_count + 2 + 1
    assert costs["memory_byte_count"] < default_costs["memory_byte_count"]


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"fleet.regions[0].relay_count": 100_000}, "20,?000"),
        ({"constellation.satellite_count": 50_000}, "10,?000"),
        ({"constellation.satellite_count": 10_000}, r"pairs .* limit is 15,000,000.*grid"),
        ({"links.sensor_kbit_s": 1e-300}, r"links\.sensor_kbit_s"),
        ({"links.sensor_kbit_s": 1e-6}, r"100 simulated days; raise links\.sensor_kbit_s"),
    ],
)
def test_input_beyond_a_limit_is_refused(tiny_path, tmp_path, overrides, message):
    with pytest.raises(InputError, match=message):
        plan_job(tiny_path, overrides=overrides)
    with pytest.raises(InputError, match=message):
        run_job(tiny_path, tmp_path / "run", overrides=overrides)


@pytest.mark.parametrize(("core_count", "expected"), [(2, 24), (8, 24), (32, 96), (64, 128)])
def test_fleet_that_must_share_processes_gets_few_by_default(core_count, expected):
    size = JobSize(1584, 2000, 100_000, default_process_count=900)
    machine = Resources(998, core_count, 100 << 30)
    assert fit_process_count(size, None, machine) == expected
    assert fit_process_count(size, 500, machine) == 500


def test_jobs_on_standing_hosts_share_the_memory_of_the_largest_rounds():
    def create_shared_task(step_clip_count):
        size = msgspec.structs.replace(LAB_SIZE, uses_pytorch=True, step_clip_count=step_clip_count)
        return msgspec.structs.replace(create_task(), hosts_key="key", size=size)

    machine = Resources(998, 32, 14 * GIB)
    small, large = create_shared_task(80), create_shared_task(640)  # 1 and 7.5 GiB in 32 workers
    assert capacity.can_fit_jobs((small,) * 10, machine)
    assert capacity.can_fit_jobs((large,) * 3, machine)
    assert not capacity.can_fit_jobs((large, *[small] * 9), machine)


@pytest.mark.parametrize(
    ("process_limit", "pending_count", "memory_gib", "expected"),
    [
        (None, 1, 100, 6),
        (None, 3, 100, 18),
        (None, 40, 100, 32),
        (1, 40, 100, 32),
        (1, 40, 0.05, 1),
    ],
)
def test_standing_pool_serves_the_relays_of_all_jobs_within_the_memory(
    process_limit, pending_count, memory_gib, expected
):
    task = msgspec.structs.replace(
        create_task(),
        hosts_key="key",
        size=JobSize(40, 6, 216_900, 52, 16_384, 80),
        process_limit=process_limit,
        pending_count=pending_count,
    )
    machine = Resources(998, 32, int(memory_gib * GIB))
    assert capacity.choose_standing_pool(task, machine).worker_count == expected


@pytest.mark.parametrize(("task_count", "expected"), [(0, 12), (1, 12), (5, 7), (20, 2)])
def test_tasks_that_run_together_divide_the_readers(monkeypatch, task_count, expected):
    monkeypatch.setattr(system_limits, "count_cores", lambda: 32)
    monkeypatch.setattr(readers, "map_in_pool", lambda _, items, count: [count] * len(items))
    if (pid := os.fork()) == 0:  # The count reaches every process of the fork server.
        system_limits.set_task_count(task_count)
        os._exit(0)
    os.waitpid(pid, 0)
    try:
        assert set(readers.map_in_readers(str, range(100), 12)) == {expected}
    finally:
        system_limits.set_task_count(0)
