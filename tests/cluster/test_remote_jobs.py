"""Jobs that run whole on one worker: shared hosts, second copies and checkpoints off the machine."""

import signal
import tomllib
from pathlib import Path

import pytest

import orbitsplit

pytest.importorskip("distributed")

import psutil
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_for_version,
    wait_until,
)

LONG_JOB = ["stop.max_versions=80", "runtime.checkpoint_interval_s=0.5"]
COPY_PATTERN = "checkpoints/copy/*.state"
THIRD_VERSION_US = 1_500_000_000  # by which it has committed


def write_sweep(directory, scenario_path, seeds):
    (directory / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = {seeds}\n')
    return ["sweep", directory / "sweep.toml", "--output", directory / "sweep"]


def format_settings(overrides):
    return [f"--set={entry}" for entry in overrides]


def compute_digest(scenario_path, directory, overrides):
    return orbitsplit.run_job(
        scenario_path, directory, overrides=overrides, process_limit=1, report=False, verify=False
    ).summary["final_digest"]


def find_busy_workers(cluster):
    return [worker for worker in cluster.workers if list_job_directories(cluster, worker)]


def list_job_directories(cluster, worker):
    name = next(entry for entry in worker.args if "--local-directory" in entry).partition("=")[2]
    paths = (cluster.directory / name).glob("*/orbitsplit/session-*/[0-9a-f]*/status.json")
    try:
        return [path.parent for path in paths]
    except FileNotFoundError:  # The worker has deleted a directory during the search.
        return list_job_directories(cluster, worker)


def wait_for_checkpoint_copies(version_gate, directory, copy_count):
    names = set()

    def has_enough_copies():
        paths = [*directory.glob(COPY_PATTERN), *directory.glob(f"jobs/*/{COPY_PATTERN}")]
        names.update(path.name for path in paths if int(path.stem) > THIRD_VERSION_US)
        return len(names) >= copy_count

    version_gate.advance_until(has_enough_copies, range(30, 70), WAIT_TIMEOUT_S)


def test_jobs_of_a_worker_share_its_standing_hosts(cluster, scenario_path, version_gate, tmp_path):
    version_gate.allow_versions(2)
    worker, *others = cluster.workers
    for other in others:
        kill_tree(other.pid)
    launcher = cluster.start_command(*write_sweep(tmp_path, scenario_path, [1, 2, 3]))
    pids_by_job = {}
    while launcher.poll() is None:
        for directory in list_job_directories(cluster, worker):
            if processes := read_json(directory / "status.json").get("processes"):
                if directory not in pids_by_job:
                    seed = tomllib.loads((directory / "scenario.toml").read_text())["seed"]
                    version_gate.allow_versions(seed=seed)
                pids_by_job[directory] = frozenset(entry["pid"] for entry in processes)
    assert launcher.returncode == 0
    assert len(pids_by_job) > 1
    assert len(set(pids_by_job.values())) == 1
    wait_until(lambda: not cluster.list_scratch_paths())
    wait_until(lambda: not psutil.Process(worker.pid).children())


def test_workers_load_the_inputs_while_the_launcher_checks(cluster, scenario_path, tmp_path):
    release_path = tmp_path / "release"
    (tmp_path / "blocking.py").write_text(
        f"import os, time\nwhile not os.path.exists({str(release_path)!r}):\n    time.sleep(0.05)\n"
    )
    launcher = cluster.start_command(
        *write_sweep(tmp_path, scenario_path, [1, 2]),
        f"--set=model.factory={tmp_path}/blocking.py:missing",
    )
    pattern = "**/session-*/preload-*/scenario.toml"
    wait_until(lambda: len(list(cluster.directory.glob(pattern))) == 2)
    release_path.touch()
    assert launcher.wait(WAIT_TIMEOUT_S) == 2
    assert not (tmp_path / "sweep").exists()
    wait_until(lambda: not cluster.list_scratch_paths())


@pytest.mark.parametrize("command", ["sweep", "run"])
def test_job_of_a_lost_machine_continues_from_its_checkpoint(
    cluster, scenario_path, version_gate, tmp_path, command
):
    version_gate.allow_versions(30)
    arguments = write_sweep(tmp_path, scenario_path, [1])
    if command == "run":
        arguments = ["run", scenario_path, "--output", tmp_path / "sweep"]
    launcher = cluster.start_command(
        *arguments, "--processes=1", *format_settings(LONG_JOB), span_machines="auto"
    )
    wait_for_checkpoint_copies(version_gate, tmp_path / "sweep", 2)
    [victim] = find_busy_workers(cluster)
    kill_tree(victim.pid)
    cluster.workers.remove(victim)
    [successor] = wait_until(lambda: find_busy_workers(cluster))
    [directory] = list_job_directories(cluster, successor)
    assert read_json(directory / "status.json")["version"] > 1
    version_gate.allow_versions()
    expected_digest = compute_digest(scenario_path, tmp_path / "local", LONG_JOB)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    [summary] = map(read_json, tmp_path.glob("sweep/**/summary.json"))
    assert (summary["final_digest"], summary["unplanned_faults"]) == (expected_digest, [])
    assert summary.get("lost_machine_count") == (1 if command == "run" else None)
    assert not list(tmp_path.glob("sweep/**/checkpoints/copy"))
    assert cluster.list_scratch_paths()
    cluster.restart_worker(victim)
    later = ["run", scenario_path, "--output", tmp_path / "later"]
    assert (
        cluster.start_command(*later, "--processes=1", span_machines="auto").wait(WAIT_TIMEOUT_S)
        == 0
    )
    assert read_json(tmp_path / "later/summary.json")["machine_count"] == 1
    wait_until(lambda: not cluster.list_scratch_paths())


@pytest.mark.parametrize(("command", "is_damaged"), [("run", False), ("sweep", True)])
def test_checkpoint_copy_continues_without_the_cluster(
    cluster, scenario_path, version_gate, tmp_path, command, is_damaged
):
    version_gate.allow_versions(30)
    output = tmp_path / "sweep"
    arguments = write_sweep(tmp_path, scenario_path, [1])
    if command == "run":
        arguments = ["run", scenario_path, "--output", output]
    launcher = cluster.start_command(
        *arguments, "--processes=1", *format_settings(LONG_JOB), span_machines="auto"
    )
    wait_for_checkpoint_copies(version_gate, output, 1)
    cluster.close()
    assert launcher.returncode == -signal.SIGKILL
    if is_damaged:
        for path in output.glob("**/checkpoints/copy/*.state"):
            path.write_bytes(path.read_bytes()[:-1])
    first_versions = []

    def record_version(jobs):
        status = read_json(jobs[0].directory / "status.json")
        if status and status["wall_time_s"] != interrupted_status["wall_time_s"]:
            first_versions.append(status["version"])

    [interrupted_status] = map(read_json, output.glob("**/status.json"))
    options = {"overrides": LONG_JOB, "process_limit": 1, "report": False}
    if command == "run":
        options["resume"] = True
    launch = orbitsplit.run_job if command == "run" else orbitsplit.run_sweep
    result = launch(arguments[1], output, progress_callback=record_version, **options)
    assert result.verdict.passed
    assert is_damaged or first_versions[0] > 1
    [summary] = map(read_json, output.glob("**/summary.json"))
    assert summary["final_digest"] == compute_digest(scenario_path, tmp_path / "local", LONG_JOB)
    assert summary["unplanned_faults"] == []


def test_late_job_gets_a_second_copy_that_is_cancelled_when_the_first_answers(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(100)
    overrides = ["stop.max_versions=150", "runtime.hang_timeout_s=1000"]
    arguments = write_sweep(tmp_path, scenario_path, [1])
    launcher = cluster.start_command(*arguments, *format_settings(overrides), "--processes=1")
    [victim] = wait_until(lambda: find_busy_workers(cluster))
    wait_for_version(list_job_directories(cluster, victim)[0], 30)
    kill_tree(victim.pid, signal.SIGSTOP)
    wait_until(lambda: len(find_busy_workers(cluster)) == 2)
    kill_tree(victim.pid, signal.SIGCONT)
    wait_until(lambda: len(find_busy_workers(cluster)) == 1)
    assert not list(tmp_path.glob("sweep/jobs/*/summary.json"))
    version_gate.allow_versions()
    expected_digest = compute_digest(scenario_path, tmp_path / "local", overrides)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    [summary] = map(read_json, tmp_path.glob("sweep/jobs/*/summary.json"))
    assert summary["final_digest"] == expected_digest


def test_complete_job_is_extended_on_a_worker(cluster, scenario_path, tmp_path):
    arguments = [*write_sweep(tmp_path, scenario_path, [1]), "--processes=1"]
    for version_count in (20, 30):
        overrides = [f"stop.max_versions={version_count}", "runtime.checkpoint_interval_s=0.2"]
        launcher = cluster.start_command(*arguments, *format_settings(overrides))
        assert launcher.wait(WAIT_TIMEOUT_S) == 0
    [summary] = map(read_json, tmp_path.glob("sweep/jobs/*/summary.json"))
    assert summary["final_digest"] == compute_digest(scenario_path, tmp_path / "local", overrides)


def test_worker_verifies_a_job_with_the_users_code(
    cluster, scenario_path, repository_directory, tmp_path
):
    factory = repository_directory / "examples/scaffold.py:Scaffold"
    launcher = cluster.start_command(
        *("run", scenario_path, "--output", tmp_path / "run", "--processes=3"),
        f"--set=training.algorithm_factory={factory}",
        span_machines="auto",
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    checks = {
        check["promise"]: check for check in read_json(tmp_path / "run/verdict.json")["checks"]
    }
    assert checks["P2"]["omissions"] == []
    assert checks["P2"]["measures"]["recomputed_version_count"] > 0


def test_result_in_many_parts_arrives_whole(start_cluster, scenario_path, tmp_path):
    source = "import orbitsplit.experiment.sweep.cluster.transfers as t\nt.MAX_BATCH_BYTE_COUNT = 100_000\n"
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    arguments = ["run", scenario_path, "--output", tmp_path / "run", "--processes=1"]
    assert cluster.start_command(*arguments, span_machines="auto").wait(WAIT_TIMEOUT_S) == 0
    compute_digest(scenario_path, tmp_path / "local", [])
    names, expected_names = (
        {path.relative_to(directory) for path in directory.rglob("*")}
        for directory in (tmp_path / "run", tmp_path / "local")
    )
    assert names ^ expected_names == {Path("verdict.json"), Path(".orbitsplit-id")}
    assert sum(path.stat().st_size for path in tmp_path.glob("run/**/*.*")) > 500_000
    assert orbitsplit.verify_run(tmp_path / "run").passed
    wait_until(lambda: not cluster.list_scratch_paths())


def test_former_attempt_is_deleted_once_a_later_checkpoint_has_arrived(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(20)
    overrides = ["stop.max_versions=150", "runtime.checkpoint_interval_s=0.2"]
    arguments = [*write_sweep(tmp_path, scenario_path, [1]), *format_settings(overrides)]
    launcher = cluster.start_command(*arguments, "--processes=1")
    [worker] = wait_until(lambda: find_busy_workers(cluster))
    wait_for_version(list_job_directories(cluster, worker)[0], 19)
    launcher.kill()
    version_gate.advance_until(
        lambda: list(cluster.directory.glob("*/*/orbitsplit/retained-*")),
        range(20, 70),
        WAIT_TIMEOUT_S,
    )
    [retained] = cluster.directory.glob("*/*/orbitsplit/retained-*")
    launcher = cluster.start_command(*arguments, "--processes=1")
    version_gate.advance_until(lambda: not retained.exists(), range(70, 140), WAIT_TIMEOUT_S)
    assert list(tmp_path.glob(f"sweep/jobs/*/{COPY_PATTERN}"))
    assert not list(tmp_path.glob("sweep/jobs/*/summary.json"))
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
