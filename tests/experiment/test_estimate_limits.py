"""A job that passes the checks of processes and disk space fits them."""

import contextlib

import pytest
from tests.experiment.releases import OPTIONS, SCENARIO_PATH, resume_sweep

from orbitsplit import InputError, load_scenario, plan_job, run_job
from orbitsplit.experiment.execution import capacity
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.scenario.conversion import MAX_RATE_KBIT_S
from orbitsplit.system_limits import Allowance

RATE_KEYS = [f"links.{name}_kbit_s" for name in ("crosslink", "relay_uplink", "relay_downlink")]


def count_file_bytes(directory):
    byte_count = 0
    with contextlib.suppress(FileNotFoundError):  # The job deletes files meanwhile.
        for path in directory.rglob("*"):
            byte_count += path.stat().st_size
    return byte_count


def test_sweep_with_the_fewest_processes_starts_no_standing_hosts(tmp_path, monkeypatch):
    def start_task(executor, task):
        tasks.append(task)
        original_start_task(executor, task)

    tasks, original_start_task = [], LocalExecutor.start_task
    allowance = Allowance(capacity.MIN_PROCESS_COUNT, "ulimit -u")
    monkeypatch.setattr(capacity, "read_process_allowance", lambda: allowance)
    monkeypatch.setattr(LocalExecutor, "start_task", start_task)
    monkeypatch.setitem(OPTIONS, "process_limit", None)
    result = resume_sweep(tmp_path / "sweep", {"stop.max_versions": 1}, "grid.seed = [1, 2]\n")
    assert [row["status"] for row in result.rows] == ["finished"] * 2
    assert [task.hosts_key for task in tasks if task.kind == "job"] == ["", ""]


def test_peak_disk_estimate_covers_the_cache_and_the_checkpoints(repository_directory, tmp_path):
    path, directory = repository_directory / "tests/scenarios/tiny.toml", tmp_path / "run"
    overrides = {
        "stop.max_versions": 20,
        "round.duration_s": 1500,
        "runtime.checkpoint_interval_s": 0.2,
    }
    byte_counts = []
    run_job(
        path,
        directory,
        overrides=overrides,
        progress_callback=lambda jobs: byte_counts.append(count_file_bytes(directory)),
        **OPTIONS,
    )
    estimate = plan_job(path, overrides=overrides)["costs"]["peak_disk_byte_count"]
    assert max(byte_counts) < estimate < 3 * max(byte_counts)


@pytest.mark.parametrize("key", RATE_KEYS)
def test_rate_whose_products_overflow_is_refused(key):
    with pytest.raises(InputError, match=f"{key} .* exceeds the limit"):
        load_scenario(SCENARIO_PATH, {key: 1e308})


@pytest.mark.parametrize(
    "overrides", [{"round.duration_s": 1e-9}, dict.fromkeys(RATE_KEYS, MAX_RATE_KBIT_S)]
)
def test_extreme_accepted_value_is_planned_and_run(overrides, tmp_path):
    overrides = overrides | {"stop.max_versions": 2}
    assert plan_job(SCENARIO_PATH, overrides=overrides)["costs"]["version_count"] == 2
    run = run_job(SCENARIO_PATH, tmp_path / "run", overrides=overrides, **OPTIONS)
    assert run.summary["status"] == "finished" and run.verdict.passed
