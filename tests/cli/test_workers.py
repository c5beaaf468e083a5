"""A lost process of the pool costs wall time, and changes neither a digest nor the history."""

import contextlib
import os
import socket
import subprocess
import sys
import time

import psutil
import pytest
from benchmarks.campaigns.harness import is_alive

from orbitsplit import load_run, read_status, run_job
from orbitsplit.backends.peers import connect_when_listening
from orbitsplit.backends.transport import READ_BYTES, Connection, Poller
from orbitsplit.backends.workers.clients import PoolClient
from orbitsplit.backends.workers.frames import RoundRequest
from orbitsplit.backends.workers.pool import SOCKET_NAME
from orbitsplit.learning.training.plan import RoundPlan
from orbitsplit.records.shared_blobs import compute_digest

VERSION_COUNT = 30
LIMIT = f"stop.max_versions={VERSION_COUNT}"


def read_history(directory):
    return sorted(map(repr, load_run(directory).read_history()))


def find_dispatcher(directory):
    """It is the only child of the coordinator that has children."""
    coordinator = psutil.Process(read_status(directory)["coordinator_pid"])
    return next((child for child in coordinator.children() if child.children()), None)


def test_killed_pool_processes_change_no_result(
    start_command, tiny_scenario_path, read_digests, version_gate, tmp_path
):
    expected, directory = tmp_path / "expected", tmp_path / "run"
    run_job(tiny_scenario_path, expected, overrides=[LIMIT], process_limit=1, report=False)
    command = start_command(
        *("run", tiny_scenario_path, "--output", directory, "--no-report", f"--set={LIMIT}"),
        environment=version_gate.environment,
    )
    kill_counts = [0, 0, 0]  # of dispatchers, workers and their children
    for index in range(1, VERSION_COUNT // 2):
        version_gate.wait_for_version(command, directory, max(len(read_digests(directory)), 1))
        depth = index % len(kill_counts)
        with contextlib.suppress(psutil.NoSuchProcess):  # It died with the previous victim.
            victims = list(filter(None, [find_dispatcher(directory)]))
            for _ in range(depth):
                victims = [child for parent in victims for child in parent.children()]
            for victim in victims:
                victim.kill()
                kill_counts[depth] += 1
    version_gate.allow_versions()
    command.expect_exit(0)
    assert all(kill_counts)
    assert load_run(directory).summary["unplanned_faults"] == []
    assert read_digests(directory) == read_digests(expected)
    assert read_history(directory) == read_history(expected)


def test_idle_worker_exits_with_its_child(
    start_command, tiny_scenario_path, wait_for_exit, version_gate, tmp_path
):
    """Otherwise one round could go from worker to worker, and use up its attempts."""
    directory = tmp_path / "run"
    command = start_command(
        *("run", tiny_scenario_path, "--output", directory, "--no-report", f"--set={LIMIT}"),
        environment=version_gate.environment,
    )
    version_gate.wait_for_version(command, directory, 1)
    dispatcher = find_dispatcher(directory)
    coordinator, workers = dispatcher.parent(), dispatcher.children()
    coordinator.suspend()  # No further round begins.
    for child in [child for worker in workers for child in worker.children()]:
        child.kill()
    wait_for_exit(workers)
    version_gate.allow_versions()
    coordinator.resume()
    command.expect_exit(0)


@pytest.mark.parametrize(
    ("statement", "expected_text"),
    [("os._exit(1)", "processes died while they trained"), ("1 / 0", "ZeroDivisionError")],
)
@pytest.mark.parametrize(
    "method",
    ["rounds.SensorRounds.start_fronts", "fused.native.serve_fronts", "fused.native.run_back"],
)
def test_round_that_always_fails_ends_the_job(
    start_command, tiny_scenario_path, tmp_path, method, statement, expected_text
):
    (tmp_path / "sitecustomize.py").write_text(
        "import os\nfrom orbitsplit.learning.training import fused, rounds\n"
        f"{method} = lambda *arguments: {statement}\n"
    )
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--no-report"),
        f"--set=runtime.shared_memory={'true' if 'native' in method else 'false'}",
        environment={"PYTHONPATH": str(tmp_path)},
    ).expect_exit(1)
    assert expected_text in command.stdout


def test_lazy_pool_forks_its_workers_for_the_first_client(tmp_path):
    code = (
        "import sys, pathlib\n"
        "from orbitsplit.backends.workers import pool, processes\n"
        "size, directory = pool.PoolSize(2, False), pathlib.Path(sys.argv[1])\n"
        "processes.fork_children = lambda indices, _: print(len(indices), flush=True) or []\n"
        "workers = pool.WorkerPool(pool.PoolSettings(directory, size, None, is_lazy=True), pool.Poller())\n"
        "sys.stdin.read()\n"
        "workers.close()"
    )
    command = [sys.executable, "-c", code, tmp_path]
    assert subprocess.check_output(command, stdin=subprocess.DEVNULL) == b""
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        connect_when_listening(tmp_path / SOCKET_NAME).close()
        assert process.stdout.readline() == b"2\n"


def test_frames_of_any_size_arrive_in_order():
    poller, received = Poller(), []
    sender, receiver = (
        Connection(stream, poller, lambda _, payload: received.append(bytes(payload)))
        for stream in socket.socketpair()
    )
    payloads = [os.urandom(count) for count in (72 * READ_BYTES + 3, 0, 5, READ_BYTES + 1)]
    for index, payload in enumerate(payloads):
        sender.send_frame("x" * index, [payload])
    while len(received) < len(payloads):
        poller.dispatch_events(None)
    for resource in (sender, receiver, poller):
        resource.close()
    assert received == payloads


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="no scheduler statistics")
def start_pool(directory, statements):
    """Return a process with a pool, whose rounds sleep until `directory` has a file `done`."""
    program = f"""
import os, pathlib, sys, time
from orbitsplit.backends.workers import halves, pool, processes
from orbitsplit.backends.workers.frames import RoundResult

def compute_request(self, request, file):
    while not (directory / "done").exists():
        time.sleep(0.01)
    return RoundResult(request.key), b""

halves.JoinedHalves.compute_request = compute_request
directory = pathlib.Path(sys.argv[1])
settings = pool.PoolSettings(directory, pool.PoolSize(4, False), None)
{statements}
workers = pool.WorkerPool(settings, pool.Poller())
sys.stdin.read()
workers.close()
"""
    return subprocess.Popen([sys.executable, "-c", program, directory], stdin=subprocess.PIPE)


def wait_for_policies(process, expected_policies):
    """Return the pool's workers, once they have those scheduling policies."""
    while True:
        with contextlib.suppress(ProcessLookupError, psutil.Error):
            children = psutil.Process(process.pid).children(recursive=True)[1:]
            workers = list(filter(is_alive, children))
            if [os.sched_getscheduler(worker.pid) for worker in workers] == expected_policies:
                return workers
        assert process.poll() is None
        time.sleep(0.01)


def test_pool_returns_to_idle_priority_after_a_death(tmp_path):
    statements = (
        "processes.MIN_RETRY_DELAY_S = 2.0\n"
        "processes.list_idle_cores = lambda count: [min(os.sched_getaffinity(0))] * count"
    )
    with start_pool(tmp_path, statements) as process:
        first_workers = wait_for_policies(process, [os.SCHED_IDLE] * 4)
        first_workers[0].kill()
        while set(first_workers) & set(wait_for_policies(process, [os.SCHED_IDLE] * 4)):
            pass


def test_own_pool_forks_workers_for_waiting_rounds_and_retires_the_excess(tmp_path):
    (limit_path := tmp_path / "limit").symlink_to("3")
    statements = (
        "count_workers = lambda: int(os.readlink(directory / 'limit'))\n"
        "settings = settings._replace(count_allowed_workers=count_workers)"
    )
    with start_pool(tmp_path, statements) as process, contextlib.closing(Poller()) as poller:
        results = []
        client = PoolClient(tmp_path, poller, lambda result, _: results.append(result))
        for relay in range(8):
            plan = RoundPlan(relay, 0, 0, 0, {}, [], {}, False)
            client.submit_round(RoundRequest(0, compute_digest(b"version"), plan, True), b"version")
        poller.dispatch_events(None)  # The dispatcher asks for the version.
        wait_for_policies(process, [os.SCHED_BATCH] * 3)
        (tmp_path / "lower").symlink_to("1")
        (tmp_path / "lower").replace(limit_path)
        (tmp_path / "done").touch()
        while len(results) < 8:
            poller.dispatch_events(None)
        wait_for_policies(process, [os.SCHED_BATCH])
        client.close()
    assert sorted((result.key[1], result.failure) for result in results) == [
        (relay, "") for relay in range(8)
    ]


def test_worker_exits_when_another_program_starves_it():
    core = min(os.sched_getaffinity(0))
    competitor = subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
    code = (
        "from orbitsplit.backends.workers.priority import lower_priority\n"
        f"lower_priority({core})\nwhile True: pass"
    )
    try:
        worker = subprocess.run([sys.executable, "-c", code], capture_output=True, timeout=120)
    finally:
        competitor.kill()
        competitor.wait()
    assert (worker.returncode, worker.stderr) == (1, b"")
