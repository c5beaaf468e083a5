"""One job whose rounds are computed by the pools of all machines, on loopback."""

import signal
import subprocess

import pytest

import orbitsplit
from orbitsplit.learning import kernels
from orbitsplit.records.run import Run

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

LONG_JOB = ["stop.max_versions=40", "runtime.hang_timeout_s=1000"]


def start_job(cluster, scenario_path, directory, overrides, *arguments, **options):
    settings = [f"--set={entry}" for entry in overrides]
    return cluster.start_command(
        "run",
        scenario_path,
        "--output",
        directory,
        "--processes=4",
        *settings,
        *arguments,
        **options,
    )


def run_locally(scenario_path, directory, overrides, **options):
    return orbitsplit.run_job(
        scenario_path, directory, overrides=overrides, process_limit=1, report=False, **options
    )


def assert_same_records(directory, expected):
    run = Run(directory)
    assert run.summary["final_digest"] == expected.summary["final_digest"]
    assert run.summary["unplanned_faults"] == []
    assert list(run.read_relay_history()) == list(expected.read_relay_history())


def count_remote_rounds(summary):
    return [count for name, count in summary["round_counts"].items() if name != "root"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["lost", "paused"])
def test_lost_machines_change_no_record(
    cluster, scenario_path, version_gate, tmp_path, signal_number
):
    version_gate.allow_versions(24)
    launcher = start_job(cluster, scenario_path, tmp_path / "run", LONG_JOB)
    for worker, version in zip(cluster.workers, (4, 8, 12), strict=True):
        wait_for_version(tmp_path / "run", version)
        kill_tree(worker.pid, signal_number)
    version_gate.allow_versions()
    expected = run_locally(scenario_path, tmp_path / "local", LONG_JOB)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(tmp_path / "run", expected)
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["machine_count"] == 3
    assert sum(count_remote_rounds(summary)) > 0
    assert summary["speculated_round_count"] > 0


def test_model_in_shared_memory_is_trained_speculatively(cluster, scenario_path, tmp_path):
    overrides = ["model.conv_channels=[128, 256]", "links.relay_uplink_kbit_s=700"]
    launcher = start_job(cluster, scenario_path, tmp_path / "run", overrides)
    expected = run_locally(scenario_path, tmp_path / "local", overrides)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(tmp_path / "run", expected)
    assert read_json(tmp_path / "run/summary.json")["speculated_round_count"] > 6


def test_machine_joins_a_running_job(cluster, scenario_path, version_gate, tmp_path):
    version_gate.allow_versions(10)
    late_worker = cluster.workers[0]
    kill_tree(late_worker.pid)
    launcher = start_job(cluster, scenario_path, tmp_path / "run", LONG_JOB)
    coordinator_pid = wait_for_version(tmp_path / "run", 1)["coordinator_pid"]
    psutil.Process(coordinator_pid).suspend()  # so that the job cannot end first
    version_gate.allow_versions()
    for worker in cluster.workers[1:]:
        kill_tree(worker.pid)
    cluster.restart_worker(late_worker)
    list_path = next((tmp_path / "run").glob("**/pools.json"))
    wait_until(lambda: list(cluster.directory.glob("0/**/address.json")))
    wait_until(lambda: len(read_json(list_path)["addresses"]) == 1)
    psutil.Process(coordinator_pid).resume()
    expected = run_locally(scenario_path, tmp_path / "local", LONG_JOB)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(tmp_path / "run", expected)
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["machine_count"], summary["lost_machine_count"]) == (3, 2)
    assert count_remote_rounds(summary)[-1] > 0


OTHER_CPU = "import orbitsplit.backends.processes as p\np.read_cpu_name = lambda: 'other CPU'\n"
NO_KERNELS = "import sys\nsys.modules['orbitsplit.learning.kernels._native'] = None\n"
FAILING_ROUNDS = """import orbitsplit.backends.workers.halves as h
h.compute_round = h.NativeRounds.compute_round = None
"""


@pytest.mark.parametrize(
    ("source", "reason"),
    [
        (OTHER_CPU, "its CPU is 'other CPU'"),
        pytest.param(
            NO_KERNELS,
            "its build is",
            marks=pytest.mark.skipif(not kernels.is_available(), reason="needs the native module"),
        ),
        (FAILING_ROUNDS, "not callable"),
    ],
    ids=["CPU", "build", "exception"],
)
def test_machine_that_computes_differently_is_excluded(
    start_cluster, scenario_path, tmp_path, source, reason
):
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    overrides = ["stop.max_versions=10"]
    launcher = start_job(
        cluster, scenario_path, tmp_path / "run", overrides, stdout=subprocess.PIPE
    )
    expected = run_locally(scenario_path, tmp_path / "local", overrides)
    assert b"excluded" in launcher.communicate(timeout=WAIT_TIMEOUT_S)[0]
    assert_same_records(tmp_path / "run", expected)
    summary = read_json(tmp_path / "run/summary.json")
    [recorded_reason] = summary["excluded_machines"].values()
    assert reason in recorded_reason
    assert summary["digests_may_differ"] is False


def test_job_on_a_worker_uses_the_others_and_survives_its_root(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(40)
    overrides = ["stop.max_versions=120", "runtime.checkpoint_interval_s=0.5"]
    launcher = start_job(cluster, scenario_path, tmp_path / "run", overrides, span_machines="auto")
    version_gate.advance_until(
        lambda: list(tmp_path.glob("run/checkpoints/copy/*.state")), range(40, 100), WAIT_TIMEOUT_S
    )
    kill_tree(cluster.find_worker(wait_for_version(tmp_path / "run", 1)["coordinator_pid"]).pid)
    version_gate.allow_versions()
    expected = run_locally(scenario_path, tmp_path / "local", overrides)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(tmp_path / "run", expected)
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["machine_count"], summary["lost_machine_count"]) == (3, 1)
    assert sum(count_remote_rounds(summary)) > 0


def test_job_that_records_payloads_has_its_root_on_the_launcher(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(20)
    overrides = [*LONG_JOB, "record.payloads=true"]
    launcher = start_job(cluster, scenario_path, tmp_path / "run", overrides, span_machines="auto")
    coordinator = psutil.Process(wait_for_version(tmp_path / "run", 1)["coordinator_pid"])
    assert launcher.pid in [process.pid for process in coordinator.parents()]
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0


def test_fork_and_extension_run_on_a_worker(cluster, scenario_path, tmp_path):
    source = run_locally(scenario_path, tmp_path / "source", ["stop.max_versions=4"]).path
    overrides = ["stop.max_versions=6", "training.learning_rate=0.01"]
    fork_arguments = ("--fork", source, "--at-version=2")
    launcher = start_job(
        cluster, scenario_path, tmp_path / "fork", overrides, *fork_arguments, span_machines="auto"
    )
    expected = run_locally(scenario_path, tmp_path / "local", overrides, fork=source, at_version=2)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(tmp_path / "fork", expected)
    overrides = ["stop.max_versions=7"]
    launcher = start_job(
        cluster, scenario_path, source, overrides, "--resume", span_machines="auto"
    )
    expected = run_locally(scenario_path, tmp_path / "longer", overrides)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert_same_records(source, expected)
    for directory in (source, tmp_path / "fork"):  # On the launcher, the root would not count.
        summary = read_json(directory / "summary.json")
        assert summary["machine_count"] == len(summary["round_counts"])


def test_job_that_exceeds_a_workers_memory_is_spread(start_cluster, scenario_path, tmp_path):
    source = (
        "import orbitsplit.experiment.execution.capacity as c\n"
        "measure_machine = c.measure_machine\n"
        "c.measure_machine = lambda: measure_machine()._replace(memory_byte_count=1 << 20)\n"
    )
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    launcher = start_job(
        cluster, scenario_path, tmp_path / "run", [], span_machines="auto", env=None
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["machine_count"], "round_counts" in summary) == (3, False)
