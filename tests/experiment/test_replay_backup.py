"""The former disks and logs stay readable during a replay, and the new ones need room beside them."""

import shutil
from pathlib import Path

import pytest
from tests.experiment.releases import resume_run
from tests.experiment.test_sweep_checks import limit_free_space

from orbitsplit import InputError, load_scenario, verify_run
from orbitsplit.experiment.analysis.preview.costs import measure_job_size
from orbitsplit.experiment.analysis.preview.disk_space import estimate_disk_bytes
from orbitsplit.experiment.analysis.preview.forecast import (
    forecast_certain_workload,
    forecast_workload,
)
from orbitsplit.experiment.analysis.preview.job_limits import check_job_disk, fit_job
from orbitsplit.experiment.execution.capacity import count_stored_bytes, measure_machine
from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.job.continuation.backup import create_backup
from orbitsplit.simulation.world import build_world


@pytest.fixture(scope="module")
def complete_directory(tmp_path_factory):
    return resume_run(tmp_path_factory.mktemp("complete") / "run").path


@pytest.mark.parametrize("name", ["nodes", "history"])
def test_relative_link_survives_an_interrupted_replay(complete_directory, tmp_path, name):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    (directory / "summary.json").unlink()
    (directory / name).rename(tmp_path / "moved")
    (directory / name).symlink_to(Path("..", "moved"))
    create_backup(directory)
    assert verify_run(directory).passed
    run = resume_run(directory, {"stop.max_versions": 5})
    assert run.final_version == 5 and run.verdict.passed


@pytest.mark.parametrize("has_backup", [False, True])
def test_replay_needs_space_for_a_second_copy(
    complete_directory, tmp_path, monkeypatch, has_backup
):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    # The estimate then covers few of the stored versions, as for a job with a target.
    scenario = load_scenario(directory / "scenario.toml", {"stop.max_versions": 1})
    world = build_world(scenario, tmp_path)
    (directory / "nodes/satellite-0/padding").write_bytes(bytes(20_000_000))
    byte_count = count_stored_bytes(directory / "nodes")
    if has_backup:
        create_backup(directory)
    limit_free_space(monkeypatch, byte_count // 2)
    with pytest.raises(InputError, match="of disk"):
        check_job_disk(world, forecast_certain_workload(world), directory, is_resumed=True)
    limit_free_space(monkeypatch, 2 * byte_count)
    check_job_disk(world, forecast_certain_workload(world), directory, is_resumed=True)


@pytest.mark.parametrize("name", ["interrupted-disks", "superseded", "notes"])
def test_other_files_do_not_lower_the_required_space(
    complete_directory, tmp_path, monkeypatch, name
):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    scenario = load_scenario(directory / "scenario.toml", {"stop.max_versions": 10_000})
    world = build_world(scenario, tmp_path)
    limit_free_space(monkeypatch, 2 * count_stored_bytes(directory))
    (directory / name).mkdir()
    with (directory / name / "padding").open("wb") as stream:
        stream.truncate(10**11)
    with pytest.raises(InputError, match="of disk"):
        check_job_disk(world, forecast_certain_workload(world), directory, is_resumed=True)


def test_spread_job_needs_space_for_the_disks_that_it_collects(
    complete_directory, tmp_path, monkeypatch
):
    directory = shutil.copytree(complete_directory, tmp_path / "run")
    world = build_world(load_scenario(directory / "scenario.toml"), tmp_path)
    task = Task(
        kind="job",
        directory=str(directory),
        cache_directory=str(tmp_path),
        hang_timeout_s=60,
        resume=True,
        encoded_agents=b"agents",
    )
    peak_byte_count = estimate_disk_bytes(
        world, measure_job_size(world), forecast_workload(world, 4)
    )[1]
    shutil.rmtree(directory / "nodes")
    limit_free_space(monkeypatch, peak_byte_count)
    fit_job(world, task, measure_machine())
    (directory / "cluster-agents.json").write_text("[]")
    with pytest.raises(InputError, match="of disk"):
        fit_job(world, task, measure_machine())


def test_job_on_a_worker_needs_space_to_sort_its_archives(
    complete_directory, tmp_path, monkeypatch
):
    world = build_world(load_scenario(complete_directory / "scenario.toml"), tmp_path)
    size = measure_job_size(world)
    limit_free_space(
        monkeypatch, estimate_disk_bytes(world, size, forecast_certain_workload(world))[1]
    )
    check_job_disk(world, forecast_certain_workload(world), tmp_path, is_resumed=False)
    with pytest.raises(InputError, match="of disk"):
        check_job_disk(
            world, forecast_certain_workload(world), tmp_path, is_resumed=False, is_on_worker=True
        )
