"""A lost process of the pool costs wall time, and changes neither a digest nor the history."""

import contextlib
import os
import socket
import subprocess
import sys

import psutil
import pytest

from orbitsplit import load_run, read_status, run_job
from orbitsplit.backends.peers import connect_when_listening
from orbitsplit.backends.transport import READ_BYTES, Connection, Poller
from orbitsplit.backends.workers.pool import SOCKET_NAME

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
@pytest.mark.parametrize("method", ["SensorRounds.start_fronts", "RelayRound.step_back"])
def test_round_that_always_fails_ends_the_job(
    start_command, tiny_scenario_path, tmp_path, method, statement, expected_text
):
    (tmp_path / "sitecustomize.py").write_text(
        "import os\nfrom orbitsplit.learning.training import rounds\n"
        f"rounds.{method} = lambda *arguments: {statement}\n"
    )
    command = start_command(
        *("run", tiny_scenario_path, "--output", tmp_path / "run", "--no-report"),
        environment={"PYTHONPATH": str(tmp_path)},
    ).expect_exit(1)
    assert expected_text in command.stdout


def test_lazy_pool_forks_its_workers_for_the_first_client(tmp_path):
    code = (
        "import sys, pathlib\n"
        "from orbitsplit.backends.workers import pool\n"
        "size, directory = pool.PoolSize(2, False), pathlib.Path(sys.argv[1])\n"
        "pool.fork_children = lambda indices, _: print(len(indices), flush=True) or []\n"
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
    payloads = [os.urandom(count) for count in (9 * READ_BYTES + 3, 0, 5, READ_BYTES + 1)]
    for index, payload in enumerate(payloads):
        sender.send_frame("x" * index, [payload])
    while len(received) < len(payloads):
        poller.dispatch_events(None)
    for resource in (sender, receiver, poller):
        resource.close()
    assert received == payloads


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="no scheduler statistics")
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
