"""A cluster whose first worker has a narrower instruction set than the launcher and the others."""

import subprocess

import pytest

pytest.importorskip("distributed")

from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_until,
)
from tests.cluster.test_remote_jobs import find_busy_workers
from tests.experiment import test_instruction_sets
from tests.experiment.test_instruction_sets import NARROW, NARROW_CPU, WIDE, read_rows, write_sweep

digests = test_instruction_sets.digests


@pytest.fixture
def cluster(start_cluster, version_gate, tmp_path):
    """Only the wide workers obey `version_gate`."""
    version_gate.allow_versions()
    narrow_environment = patch_environment(tmp_path / "patch", NARROW_CPU)
    return start_cluster(environment=version_gate.environment, first_environment=narrow_environment)


def start_sweep(cluster, directory, seeds, *arguments, **options):
    arguments += ("--output", directory / "sweep", "--processes=1")
    return cluster.start_command("sweep", write_sweep(directory, seeds), *arguments, **options)


@pytest.mark.parametrize(
    ("setting", "has_wide_workers", "expected_name"),
    [("auto", True, WIDE), ("auto", False, NARROW), (NARROW, True, NARROW)],
)
def test_all_jobs_of_a_sweep_use_one_instruction_set(
    cluster, digests, tmp_path, setting, has_wide_workers, expected_name
):
    for worker in () if has_wide_workers else cluster.workers[1:]:
        worker.terminate()
        worker.wait()
    override = f"--set=runtime.instruction_set={setting}"
    launcher = start_sweep(cluster, tmp_path, [1, 2, 3], override, stderr=subprocess.PIPE)
    errors = launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 0
    assert (b"set runtime.instruction_set" in errors) == (expected_name == WIDE)
    rows = read_rows(tmp_path / "sweep")
    assert {(row["instruction_set"], row["machine_differences"]) for row in rows.values()} == {
        (expected_name, "")
    }
    assert rows["seed-1"]["final_digest"] == digests[expected_name]


@pytest.mark.parametrize("placement", ["compact", "spread"])
def test_one_job_uses_all_machines_with_the_narrower_set(
    cluster, digests, scenario_path, tmp_path, placement
):
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=3"]
    launcher = cluster.start_command(
        *arguments, f"--set=runtime.instruction_set={NARROW}", placement=placement
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["final_digest"], summary["machine_count"]) == (digests[NARROW], 3)
    assert not (summary["digests_may_differ"] or summary.get("excluded_machines"))


def test_spread_job_leaves_out_a_narrower_machine(cluster, digests, scenario_path, tmp_path):
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=3"]
    assert cluster.start_command(*arguments, placement="spread").wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["final_digest"], summary["machine_count"]) == (digests[WIDE], 2)


def test_failover_to_a_narrower_machine_is_recorded(cluster, version_gate, tmp_path):
    version_gate.allow_versions(1)
    launcher, job = start_sweep(cluster, tmp_path, [1]), tmp_path / "sweep/jobs/seed-1"
    first_record = wait_until(lambda: read_json(job / "machine.json"))
    for worker in sorted(cluster.workers[1:], key=find_busy_workers(cluster).count):
        kill_tree(worker.pid)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    record, summary = read_json(job / "machine.json"), read_json(job / "summary.json")
    assert (record["identity"], record["is_mixed"]) == (first_record["identity"], True)
    assert summary["digests_may_differ"]
    assert f"instruction_set {NARROW} instead of {WIDE}" in summary["machine_differences"]


def test_resumed_spread_job_leaves_out_a_narrower_machine(
    cluster, digests, version_gate, scenario_path, tmp_path
):
    version_gate.allow_versions(1)
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=3"]
    launcher = cluster.start_command(*arguments, placement="spread")
    wait_until(lambda: read_json(tmp_path / "run/machine.json"))
    wait_until(lambda: len(list(tmp_path.glob("run/versions/*.safetensors"))) > 1)
    launcher.kill()
    launcher.wait()
    version_gate.allow_versions()
    if cluster.start_command(*arguments, "--resume", placement="spread").wait(WAIT_TIMEOUT_S):
        pytest.fail("the resumed job has failed")
    summary = read_json(tmp_path / "run/summary.json")
    assert not (summary["machine_differences"] or summary["lost_machine_count"])
    assert (summary["final_digest"], summary["machine_count"]) == (digests[WIDE], 2)
