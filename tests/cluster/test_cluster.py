"""Jobs and sweeps on a local Dask cluster of three workers, on loopback."""

import contextlib
import json
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil
import pytest

import orbitsplit
from orbitsplit.runtime.cluster import wire
from orbitsplit.runtime.cluster.remote_host import TcpPeers
from orbitsplit.runtime.control import HostFrame, PeerChanged
from orbitsplit.runtime.transport import Poller

distributed = pytest.importorskip("distributed")

WAIT_TIMEOUT_S = 240
LONG_JOB = ["--set=stop.max_versions=25", "--set=runtime.hang_timeout_s=8", "--processes=12"]


def wait_until(condition):
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline_s, "timeout"
        time.sleep(0.02)
    return result


def kill_tree(pid, signal_number=signal.SIGKILL):
    with contextlib.suppress(psutil.NoSuchProcess):
        for process in [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


class Cluster:
    def __init__(self, directory):
        self.scheduler = distributed.LocalCluster(
            n_workers=0,
            host="127.0.0.1",
            dashboard_address=None,
            scheduler_port=0,
            scheduler_kwargs={"dashboard": False, "dashboard_address": "127.0.0.1:0"},
        )
        self.address = self.scheduler.scheduler_address
        command = [
            sys.executable,
            "-m",
            "dask",
            "worker",
            self.address,
            "--host=127.0.0.1",
            "--no-nanny",
            "--no-dashboard",
            "--dashboard-address=127.0.0.1:0",
            "--nthreads=1",
        ]
        self.workers = [
            subprocess.Popen(
                [*command, f"--local-directory={directory}/{index}"], stderr=subprocess.DEVNULL
            )
            for index in range(3)
        ]
        wait_until(lambda: len(self.scheduler.scheduler.workers) == 3)
        self.launchers = []

    def start_command(self, *arguments):
        command = [
            sys.executable,
            "-m",
            "orbitsplit",
            *map(str, arguments),
            "--no-report",
            f"--cluster={self.address}",
        ]
        self.launchers.append(subprocess.Popen(command))
        return self.launchers[-1]

    def find_worker(self, pid):
        ancestors = {process.pid for process in psutil.Process(pid).parents()}
        return next(worker for worker in self.workers if worker.pid in ancestors)


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "workers")
    yield cluster
    for process in cluster.launchers + cluster.workers:
        kill_tree(process.pid)
        process.wait()
    cluster.scheduler.close()


@pytest.fixture
def scenario_path(repository_directory):
    return repository_directory / "tests/scenarios/tiny.toml"


def read_json(path):
    return json.loads(path.read_text()) if path.exists() else {}


def wait_for_version(run_directory, version):
    def read_status():
        status = read_json(run_directory / "status.json")
        return status if status.get("version", 0) >= version else None

    return wait_until(read_status)


def test_spanning_job_has_the_digest_of_one_machine(
    cluster, scenario_path, repository_directory, tmp_path
):
    overrides = [
        f"training.selector_factory={repository_directory}/examples/policies.py:LargeSensorsFirst",
        "mobility.mobile_fraction=0.5",
        "mobility.mean_dwell_s=200",
        'faults=[{at_s=700, targets=["aggregator", "successor"], disk="empty", duration_s=300}]',
    ]
    launcher = cluster.start_command(
        "run",
        scenario_path,
        "--output",
        tmp_path / "spanning",
        *(f"--set={entry}" for entry in overrides),
    )
    local = orbitsplit.run_job(
        scenario_path, tmp_path / "local", overrides=overrides, process_limit=1, report=False
    )
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "spanning/summary.json")
    assert summary["final_digest"] == local.summary["final_digest"]
    assert summary["unplanned_faults"] == []
    assert summary["digests_may_differ"] is False


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["lost", "paused"])
def test_job_survives_the_aggregators_machine(cluster, scenario_path, tmp_path, signal_number):
    launcher = cluster.start_command("run", scenario_path, "--output", tmp_path / "run", *LONG_JOB)
    status = wait_for_version(tmp_path / "run", 2)
    pid = next(
        entry["pid"] for entry in status["processes"] if status["aggregator"] in entry["nodes"]
    )
    kill_tree(cluster.find_worker(pid).pid, signal_number)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summary = read_json(tmp_path / "run/summary.json")
    assert summary["unplanned_faults"]
    assert summary["cold_start_count"] == 0


def test_job_resumes_after_the_launcher_dies(cluster, scenario_path, tmp_path):
    arguments = ["run", scenario_path, "--output", tmp_path / "run", *LONG_JOB]
    launcher = cluster.start_command(*arguments)
    wait_for_version(tmp_path / "run", 3)
    launcher.kill()
    wait_until(lambda: not any(psutil.Process(worker.pid).children() for worker in cluster.workers))
    assert cluster.start_command(*arguments, "--resume").wait(WAIT_TIMEOUT_S) == 0
    assert read_json(tmp_path / "run/summary.json")["cold_start_count"] == 1


def test_sweep_sends_its_inputs_again_to_a_worker_restarted_at_its_address(
    cluster, scenario_path, repository_directory, tmp_path
):
    victim, *others = cluster.workers
    for worker in others:
        kill_tree(worker.pid)
    wait_until(lambda: len(cluster.scheduler.scheduler.workers) == 1)
    port = next(iter(cluster.scheduler.scheduler.workers)).rpartition(":")[2]
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1]\n')
    launcher = cluster.start_command(
        *("sweep", tmp_path / "sweep.toml", "--output", tmp_path / "sweep", "--processes=1"),
        f"--set=strategy.factory={repository_directory}/examples/strategy.py:FedAdagrad",
    )
    wait_until(psutil.Process(victim.pid).children)
    kill_tree(victim.pid)
    victim.wait()
    cluster.workers.append(subprocess.Popen([*victim.args, f"--worker-port={port}"]))
    assert launcher.wait(WAIT_TIMEOUT_S) == 0


def test_sweep_reruns_the_jobs_of_a_lost_machine(cluster, scenario_path, tmp_path):
    (tmp_path / "sweep.toml").write_text(f'base = "{scenario_path}"\n[grid]\nseed = [1, 2, 3, 4]\n')
    launcher = cluster.start_command(
        "sweep", tmp_path / "sweep.toml", "--output", tmp_path / "sweep", "--processes=1"
    )
    victim = wait_until(
        lambda: next(
            (worker for worker in cluster.workers if psutil.Process(worker.pid).children()), None
        )
    )
    kill_tree(victim.pid)
    local = orbitsplit.run_job(scenario_path, tmp_path / "local", process_limit=1, report=False)
    assert launcher.wait(WAIT_TIMEOUT_S) == 0
    summaries = [read_json(path) for path in sorted(tmp_path.glob("sweep/jobs/*/summary.json"))]
    assert [summary["status"] for summary in summaries] == ["finished"] * 4
    assert summaries[0]["final_digest"] == local.summary["final_digest"]


TICKET = b"t" * wire.TOKEN_BYTES


def format_frame(header):
    return struct.pack("<QQ", len(header), 0) + header


VALID_FRAME = format_frame(msgspec.msgpack.encode(PeerChanged(1, True, 0)))


@pytest.mark.parametrize(
    ("data", "is_admitted"),
    [
        (TICKET + VALID_FRAME, True),
        (b"x" * wire.TOKEN_BYTES + VALID_FRAME, False),
        (TICKET + struct.pack("<QQ", 2**40, 0) + VALID_FRAME, False),
        (TICKET + format_frame(b"\xc1") + VALID_FRAME, False),
    ],
    ids=["valid", "wrong ticket", "oversized", "malformed"],
)
def test_host_listener_admits_only_valid_frames(data, is_admitted):
    frames, poller = [], Poller()
    with (
        wire.create_listener("127.0.0.1") as listener,
        socket.create_connection(listener.getsockname()) as client,
    ):
        TcpPeers(
            listener,
            TICKET,
            None,
            poller,
            lambda header, _: frames.append(msgspec.msgpack.decode(header, type=HostFrame)),
            4,
        )
        client.sendall(data)
        client.setblocking(False)

        def is_settled():
            poller.dispatch_events(0)
            try:
                return bool(frames) or client.recv(1) == b""
            except BlockingIOError:
                return False
            except ConnectionError:
                return True

        wait_until(is_settled)
    assert bool(frames) == is_admitted


def test_agent_listener_refuses_a_wrong_secret():
    with wire.create_listener("127.0.0.1") as listener, ThreadPoolExecutor(1) as pool:
        accepted = pool.submit(wire.accept_root, listener, b"secret")
        stranger = wire.connect_agent(*listener.getsockname(), b"other", WAIT_TIMEOUT_S)
        assert stranger.stream.recv(1) == b""
        root = wire.connect_agent(*listener.getsockname(), b"secret", WAIT_TIMEOUT_S)
        root.send(7)
        assert accepted.result(WAIT_TIMEOUT_S).receive(int) == 7
