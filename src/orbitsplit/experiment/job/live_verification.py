"""The process that verifies a long job while it runs, and saves its verdict."""

import contextlib
import gc
import select
import socket
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from orbitsplit.backends.forking import fork_child, kill_child
from orbitsplit.backends.workers.priority import start_core_rotation
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.saved_verdict import save_verdict
from orbitsplit.learning.memory import release_free_memory
from orbitsplit.records.readers import collect_garbage_rarely
from orbitsplit.scenario import Scenario

# A job with fewer rounds, of all relays, is verified within a few seconds after its end.
MIN_FOLLOWED_ROUND_COUNT = 2**15
# The check of a version's bytes costs as much as that of their rounds.
MIN_COUNTED_RELAY_COUNT = 50
POLL_INTERVAL_S = 0.5
# It starts the final verdict. Its result waits for that, and returns whether one is saved.
VerdictRequest = Callable[[], Callable[[], bool]]


def can_be_long(scenario: Scenario) -> bool:
    relay_count = sum(region.relay_count for region in scenario.fleet.regions)
    if scenario.fleet.is_onboard():
        relay_count = scenario.constellation.count_satellites()
    version_count = scenario.stop.max_versions
    if (max_time_s := scenario.stop.max_time_s) and scenario.round.has_timer():
        version_count = min(version_count, int(max_time_s / scenario.round.duration_s))
    round_count = version_count * max(relay_count, MIN_COUNTED_RELAY_COUNT)
    return scenario.training.scheme != "central" and round_count >= MIN_FOLLOWED_ROUND_COUNT


@contextlib.contextmanager
def follow_job(run_directory: Path, is_enabled: bool) -> Iterator[VerdictRequest]:
    """Yield a function to call once the job has ended.

    If the process fails or is killed, the job is not affected, and is verified after its end.
    """
    child = None
    with contextlib.suppress(BlockingIOError):  # the process limit
        child = fork_child(partial(_follow_until_end, run_directory)) if is_enabled else None
    if child is None:
        yield lambda: lambda: False
        return
    pid, stream = child

    def await_verdict() -> bool:
        with contextlib.suppress(ConnectionError):
            return stream.recv(1) == b"\1"
        return False

    def request_verdict() -> Callable[[], bool]:
        with contextlib.suppress(ConnectionError):
            stream.sendall(b"\1")
        return await_verdict

    try:
        yield request_verdict
    finally:
        stream.close()
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            kill_child(pid)


def _follow_until_end(run_directory: Path, stream: socket.socket) -> None:
    from orbitsplit.verify.follower import Follower

    start_core_rotation()
    follower, timeout_s = Follower(run_directory), POLL_INTERVAL_S
    # The later verification reports such an error.
    with contextlib.suppress(InputError, OSError), collect_garbage_rarely():
        while not select.select([stream], [], [], timeout_s)[0]:
            if has_judged := follower.judge_next_versions():
                gc.collect()  # A step's records are in cycles, and a job's heap is not trimmed.
                release_free_memory()
            timeout_s = 0 if has_judged else POLL_INTERVAL_S
        if stream.recv(1):
            stream.sendall(bytes([save_verdict(run_directory, follower.create_verdict)]))
