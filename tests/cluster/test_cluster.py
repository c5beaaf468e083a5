"""Jobs and sweeps on a local Dask cluster of three workers, on loopback."""

import os
import signal
import socket
import ssl
import subprocess
import sys

import pytest

import orbitsplit
from orbitsplit.learning import kernels

pytest.importorskip("distributed")

import distributed
import psutil
from tests.cluster.loopback import (
    WAIT_TIMEOUT_S,
    kill_tree,
    patch_environment,
    read_json,
    wait_for_version,
    wait_until,
)
from tests.cluster.test_pools import assert_same_records, run_locally

from orbitsplit.experiment.sweep.cluster.workers import WorkerTable

LONG_JOB = ["--set=stop.max_versions=25", "--processes=12"]
LARGE_MODEL = "--set=model.hidden_units=[96]"  # its packets' bodies are detached
# The root's timeout for an agent expires once the test has stopped it, and never because of load.
# The silence is the fence timeout of the default `hang_timeout_s` of 60 s.
EXPIRING_TIMEOUT = """
import time
from orbitsplit.backends.remote.agent_pool import AgentPool


def probe_and_expire(pool, probe_machines=AgentPool.probe_machines):
    for machine in pool._probe_times_s:
        if Path(__file__).with_name(f"stopped-{pool._group.addresses[machine][1]}").exists():
            pool._probe_times_s[machine] = time.monotonic() - (2 * 60 + 1)
    probe_machines(pool)


AgentPool.probe_machines = probe_and_expire
"""


@pytest.fixture
def signal_worker(cluster, version_gate):
    """Return a function that signals a worker's processes, for a launcher that starts later."""
    with version_gate.limit_path.with_name("sitecustomize.py").open("a") as stream:
        stream.write(EXPIRING_TIMEOUT)

    def send_signal(worker, signal_number):
        [agent] = [
            child
            for child in psutil.Process(worker.pid).children()
            if child.cmdline()[-1].endswith(".agent")
        ]
        [port] = [entry.laddr.port for entry in agent.net_connections() if entry.status == "LISTEN"]
        kill_tree(worker.pid, signal_number)
        if signal_number == signal.SIGSTOP:
            version_gate.limit_path.with_name(f"stopped-{port}").touch()

    return send_signal


def find_aggregator_pid(status):
    return next(
        entry["pid"] for entry in status["processes"] if status["aggregator"] in entry["nodes"]
    )


@pytest.mark.parametrize("placement", ["spread", "compact"])
@pytest.mark.parametrize(
    ("targets", "cold_start_count"),
    [('"aggregator", "successor"', 0), ('"aggregator", "replica", "replica"', 1)],
    ids=["takeover", "cold start"],
)
def test_spanning_job_has_the_digest_of_one_machine(
    cluster, scenario_path, repository_directory, tmp_path, placement, targets, cold_start_count
):
    overrides = [
        f"training.selector_factory={repository_directory}/examples/policies.py:LargeSensorsFirst",
        "mobility.mobile_fraction=0.5",
        "mobility.mean_dwell_s=200",
        f'faults=[{{at_s=700, targets=[{targets}], disk="empty", duration_s=300}}]',
    ]
    launcher = cluster.start_command(
        "run",
        scenario_path,
        "--output",
        tmp_path / "spanning",
        *(f"--set={entry}" for entry in overrides),
        placement=placement,
    )
    local = orbitsplit.run_job(
        scenario_path, tmp_path / "local", overrides=overrides, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "spanning/summary.json")
    assert summary["final_digest"] == local.summary["final_digest"]
    assert summary["uploaded_byte_counts"] == local.summary["uploaded_byte_counts"]
    assert summary["unplanned_faults"] == []
    assert summary["cold_start_count"] == cold_start_count
    assert summary["digests_may_differ"] is False
    assert summary["machine_count"] == 3
    wait_until(lambda: not cluster.list_scratch_paths())


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["lost", "paused"])
def test_job_survives_the_aggregators_machine(
    cluster, scenario_path, version_gate, signal_worker, tmp_path, signal_number
):
    version_gate.allow_versions(12)
    launcher = cluster.start_command(
        "run",
        scenario_path,
        "--output",
        tmp_path / "run",
        *LONG_JOB,
        LARGE_MODEL,
        placement="spread",
    )
    status = wait_for_version(tmp_path / "run", 2)
    victim = cluster.find_worker(find_aggregator_pid(status))
    signal_worker(victim, signal_number)
    version_gate.allow_versions()
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert "empty" in {fault["disk"] for fault in summary["unplanned_faults"]}
    assert summary["cold_start_count"] == 0
    assert summary["lost_machine_count"] == 1
    kill_tree(victim.pid)
    assert cluster.list_scratch_paths()
    cluster.restart_worker(victim)
    later = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "later", "--processes=3"
    )
    assert later.wait(WAIT_TIMEOUT_S) == 0
    wait_until(lambda: not cluster.list_scratch_paths())


@pytest.mark.parametrize("placement", ["spread", "compact"])
def test_job_resumes_from_a_checkpoint_after_the_launcher_dies(
    cluster, scenario_path, version_gate, tmp_path, placement
):
    version_gate.allow_versions(12)
    run = tmp_path / "run"
    arguments = ["run", scenario_path, "--output", run, *LONG_JOB, LARGE_MODEL]
    launcher = cluster.start_command(
        *arguments, "--set=runtime.checkpoint_interval_s=0.5", placement=placement
    )
    version_gate.advance_until(
        lambda: len(list(run.glob("checkpoints/*/manifest"))) > 1, range(12, 24), WAIT_TIMEOUT_S
    )
    launcher.kill()
    wait_until(lambda: not any(psutil.Process(worker.pid).children() for worker in cluster.workers))
    version_gate.allow_versions()
    stamp = (run / "versions/000000.json").stat().st_mtime_ns  # a replay would write it again
    assert (
        cluster.start_command(*arguments, "--resume", placement=placement).wait(WAIT_TIMEOUT_S) == 0
    )
    assert (run / "versions/000000.json").stat().st_mtime_ns == stamp
    local = orbitsplit.run_job(
        run / "scenario.toml", tmp_path / "local", process_limit=1, report=False
    )
    summary = read_json(run / "summary.json")
    assert (summary["final_digest"], summary["unplanned_faults"]) == (
        local.summary["final_digest"],
        [],
    )


def test_sweep_sends_its_inputs_again_to_a_worker_restarted_at_its_address(
    cluster, scenario_path, repository_directory, version_gate, tmp_path
):
    version_gate.allow_versions(2)
    victim, *others = cluster.workers
    for worker in others:
        kill_tree(worker.pid)
    with distributed.Client(cluster.address, set_as_default=False) as client:
        wait_until(lambda: len(client.nthreads()) == 1)
        port = next(iter(client.nthreads())).rpartition(":")[2]
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1]\n')
    launcher = cluster.start_command(
        *("sweep", tmp_path / "sweep.toml", "--output", tmp_path / "sweep", "--processes=1"),
        f"--set=strategy.factory={repository_directory}/examples/strategy.py:FedAdagrad",
    )
    wait_until(psutil.Process(victim.pid).children)
    kill_tree(victim.pid)
    victim.wait()
    version_gate.allow_versions()
    cluster.start_dask([*victim.args[3:], f"--worker-port={port}"], "restarted.log")
    assert launcher.wait(WAIT_TIMEOUT_S) == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["lost", "paused"])
def test_sweep_reruns_the_jobs_of_a_lost_machine(
    cluster, scenario_path, version_gate, tmp_path, signal_number
):
    version_gate.allow_versions(2)
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1, 2, 3, 4]\n')
    options = ["--processes=1", "--set=runtime.hang_timeout_s=15"]
    launcher = cluster.start_command(
        "sweep", tmp_path / "sweep.toml", "--output", tmp_path / "sweep", *options
    )
    victim = wait_until(
        lambda: next(
            (worker for worker in cluster.workers if psutil.Process(worker.pid).children()), None
        )
    )
    kill_tree(victim.pid, signal_number)
    version_gate.allow_versions()
    local = orbitsplit.run_job(scenario_path, tmp_path / "local", process_limit=1, report=False)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summaries = [read_json(path) for path in sorted(tmp_path.glob("sweep/jobs/*/summary.json"))]
    assert [summary["status"] for summary in summaries] == ["finished"] * 4
    assert summaries[0]["final_digest"] == local.summary["final_digest"]


def test_job_resumes_with_a_fenced_machine_and_a_root_that_lagged(
    cluster, scenario_path, repository_directory, version_gate, signal_worker, tmp_path
):
    version_gate.allow_versions(8)
    run = tmp_path / "run"
    arguments = ["run", scenario_path, "--output", run, *LONG_JOB, "--set=record.payloads=true"]
    launcher = cluster.start_command(*arguments, placement="spread")
    fenced = cluster.find_worker(find_aggregator_pid(wait_for_version(run, 2)))
    signal_worker(fenced, signal.SIGSTOP)
    version_gate.allow_versions(18)
    status = wait_for_version(run, read_json(run / "status.json")["version"] + 3)
    os.kill(status["coordinator_pid"], signal.SIGSTOP)  # what the hosts send now is never read
    kill_tree(fenced.pid, signal.SIGCONT)
    version_gate.allow_versions()
    wait_until(lambda: not psutil.Process(fenced.pid).children())
    launcher.kill()
    launcher.wait()  # It holds the run's lock until it has exited.
    assert cluster.start_command(*arguments, "--resume").wait(WAIT_TIMEOUT_S) == 0
    assert read_json(run / "summary.json")["machine_count"] == 3
    checker_path = repository_directory / "checker/check_promises.py"
    subprocess.run([sys.executable, checker_path, "--run", run], check=True, timeout=WAIT_TIMEOUT_S)


def test_verify_omits_the_disks_that_are_still_on_the_machines(
    cluster, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(12)
    run = tmp_path / "run"
    arguments = ["run", scenario_path, "--output", run, *LONG_JOB]
    launcher = cluster.start_command(*arguments, placement="spread")
    wait_for_version(run, 2)
    kill_tree(launcher.pid)
    launcher.wait()
    verdict = orbitsplit.verify_run(run)
    assert verdict.passed
    [check] = [check for check in verdict.checks if check.promise == "P3"]
    assert any("cluster" in omission for omission in check.omissions)
    (run / "cluster-agents.json").unlink()
    assert not orbitsplit.verify_run(run).passed


def test_tls_covers_the_connections_between_nodes(
    start_cluster, create_certificate, scenario_path, version_gate, tmp_path
):
    version_gate.allow_versions(6)
    certificate, key = create_certificate("cluster")
    prefix = "DASK_DISTRIBUTED__COMM__"
    environment = {f"{prefix}REQUIRE_ENCRYPTION": "True", f"{prefix}TLS__CA_FILE": certificate}
    for role in ("SCHEDULER", "WORKER", "CLIENT"):
        environment |= {f"{prefix}TLS__{role}__CERT": certificate, f"{prefix}TLS__{role}__KEY": key}
    environment |= version_gate.environment
    cluster, run = start_cluster(environment=environment), tmp_path / "run"
    arguments = ["run", scenario_path, "--output", run, LARGE_MODEL, "--set=stop.max_versions=12"]
    without_certificate = os.environ | {f"{prefix}TIMEOUTS__CONNECT": "2s"}
    assert cluster.start_command(*arguments, env=without_certificate).wait(WAIT_TIMEOUT_S) == 2
    launcher = cluster.start_command(*arguments, "--processes=12", placement="spread")
    host = psutil.Process(find_aggregator_pid(wait_for_version(run, 1)))
    [address] = [entry.laddr for entry in host.net_connections() if entry.status == "LISTEN"]
    assert address.ip == "127.0.0.1"
    context = ssl.create_default_context(cafile=certificate)
    context.check_hostname = False
    context.load_cert_chain(certificate, key)
    with context.wrap_socket(socket.create_connection(address, WAIT_TIMEOUT_S)) as stream:
        assert stream.version().startswith("TLS")
    version_gate.allow_versions()
    overrides = ["model.hidden_units=[96]", "stop.max_versions=12"]
    local = orbitsplit.run_job(
        scenario_path, tmp_path / "local", overrides=overrides, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert read_json(run / "summary.json")["final_digest"] == local.summary["final_digest"]
    arguments[3] = tmp_path / "compact"
    assert cluster.start_command(*arguments, "--processes=12").wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "compact/summary.json")
    assert summary["final_digest"] == local.summary["final_digest"]
    assert sum(summary["round_counts"].values()) > summary["round_counts"]["root"]


def test_worker_with_other_source_is_refused(start_cluster, scenario_path, tmp_path):
    source = (
        "import orbitsplit.experiment.sweep.cluster.tasks as tasks\ntasks.SOURCE_DIGEST = 'old'\n"
    )
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", stderr=subprocess.PIPE
    )
    assert b"another version of orbitsplit" in launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 1


@pytest.mark.parametrize("statement", ["module.SOURCE_DIGEST = 'old'", "del module.SOURCE_DIGEST"])
def test_scheduler_with_other_source_is_refused(start_cluster, scenario_path, tmp_path, statement):
    source = (
        "import sys\nif 'scheduler' in sys.orig_argv:\n"
        f"    import orbitsplit.backends.build_identity as module\n    {statement}\n"
    )
    cluster = start_cluster(environment=patch_environment(tmp_path / "patch", source))
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", stderr=subprocess.PIPE
    )
    assert b"restart the scheduler" in launcher.communicate(timeout=WAIT_TIMEOUT_S)[1]
    assert launcher.returncode == 1


def test_summary_warns_of_mixed_cpu_types(start_cluster, scenario_path, tmp_path):
    source = (
        "import orbitsplit.backends.processes as processes\n"
        "processes.read_cpu_name = lambda: 'other CPU'\n"
    )
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    launcher = cluster.start_command(
        "run",
        scenario_path,
        "--output",
        tmp_path / "run",
        "--processes=3",
        placement="spread",
        stdout=subprocess.PIPE,
    )
    assert b"digests may differ" in launcher.communicate(timeout=WAIT_TIMEOUT_S)[0]
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["digests_may_differ"] is True
    assert len(summary["cpu_types"]) == 2
    assert "other CPU" in summary["cpu_types"]


@pytest.mark.skipif(not kernels.is_available(), reason="needs the native module")
def test_spread_job_leaves_out_a_worker_without_kernels(start_cluster, scenario_path, tmp_path):
    source = "import sys\nsys.modules['orbitsplit.learning.kernels._native'] = None\n"
    cluster = start_cluster(first_environment=patch_environment(tmp_path / "patch", source))
    options = ["--processes=3", "--set=runtime.hang_timeout_s=1e12"]
    launcher = cluster.start_command(
        "run",
        scenario_path,
        "--output",
        tmp_path / "run",
        *options,
        placement="spread",
        stdout=subprocess.PIPE,
    )
    assert b"digests may differ" not in launcher.communicate(timeout=WAIT_TIMEOUT_S)[0]
    summary = read_json(tmp_path / "run/summary.json")
    assert (summary["digests_may_differ"], len(summary["cpu_types"])) == (False, 1)
    assert_same_records(tmp_path / "run", run_locally(scenario_path, tmp_path / "local", []))


@pytest.mark.parametrize("source", ["selector.py", "selector"])
def test_factory_travels_with_its_modules(
    cluster, scenario_path, repository_directory, tmp_path, source
):
    code = tmp_path / "code"
    (code / "library").mkdir(parents=True)
    (code / "library/rules.py").write_bytes(
        (repository_directory / "examples/policies.py").read_bytes()
    )
    (code / "sibling.py").write_text("from library.rules import LargeSensorsFirst\n")
    (code / "selector.py").write_text("from sibling import LargeSensorsFirst\n")
    setting = f"--set=training.selector_factory={source}:LargeSensorsFirst"
    launcher = cluster.start_command(
        "run", scenario_path, "--output", tmp_path / "run", "--processes=3", setting, cwd=code
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "run/summary.json")["machine_count"] == 3


def test_remote_job_shows_its_progress(cluster, scenario_path, tmp_path):
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1]\n')
    sweep = tmp_path / "sweep"
    options = ["--processes=1", "--set=stop.max_versions=10000"]
    cluster.start_command("sweep", tmp_path / "sweep.toml", "--output", sweep, *options)
    [job] = wait_until(lambda: list(sweep.glob("jobs/*")))
    wait_for_version(job, 1)
    status = orbitsplit.read_status(sweep)["jobs"][job.name]
    assert status["state"] == "running"
    assert status["version"] >= 1
    wait_until((job / "metrics.csv").exists)


@pytest.mark.parametrize("launch", [orbitsplit.run_job, orbitsplit.run_sweep])
def test_adaptive_cluster_without_workers_starts_one(scenario_path, tmp_path, monkeypatch, launch):
    submit_probe = WorkerTable._submit_probe

    def run_probe(table, worker):
        """A probe that ends before the launcher's next step must not keep its worker."""
        probe = submit_probe(table, worker)
        wait_until(probe.done)
        return probe

    monkeypatch.setattr(WorkerTable, "_submit_probe", run_probe)
    with distributed.LocalCluster(
        n_workers=0,
        host="127.0.0.1",
        dashboard_address="127.0.0.1:0",
        threads_per_worker=1,
        local_directory=tmp_path / "workers",
    ) as adaptive_cluster:
        adaptive_cluster.adapt(minimum=0, maximum=1, interval="100ms")
        address = adaptive_cluster.scheduler_address
        result = launch(
            scenario_path,
            tmp_path / "out",
            overrides=["runtime.span_machines=always"],
            cluster=address,
            report=False,
        )
        wait_until(lambda: not adaptive_cluster.scheduler.workers)
    summary = read_json(next((tmp_path / "out").glob("**/summary.json")))
    assert summary["status"] == "finished"
    assert summary["unplanned_faults"] == []
    assert result.verdict.passed
