"""The backend of a sweep's job of one process. The workers that the sweep's jobs share train it.

A job that trained in its own process could use one core, and the longest would end the sweep alone.
"""

import shutil
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

from orbitsplit.backends.assignment import Assignment, write_assignment
from orbitsplit.backends.cohort_files import open_run_files
from orbitsplit.backends.host_process import count_free_descriptors
from orbitsplit.backends.in_process import InProcessBackend
from orbitsplit.backends.job_directories import (
    ASSIGNMENT_NAME,
    create_job_directory,
    get_job_directory,
    has_blob_sharing,
)
from orbitsplit.backends.process_backend import IDLE_INTERVAL_S
from orbitsplit.backends.remote.remote_pools import RemotePools
from orbitsplit.backends.remote.standing_network import write_pool_settings
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.standing_hosts import require_hosts_directory, watch_syncs
from orbitsplit.backends.transport import Poller
from orbitsplit.backends.workers.clients import PoolClient
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.protocol.observations import Observation
from orbitsplit.simulation.control import Horizon


class PooledBackend(InProcessBackend):
    def __init__(
        self,
        hosts_directory: Path,
        assignment: Assignment,
        handle_idle: Callable[[], None],
        remote_pools: RemotePools | None = None,
    ) -> None:
        """`handle_idle` is called while the clock waits for a round or a sync."""
        world, _, run_directory = assignment
        self._handle_idle = handle_idle
        self._resources = ExitStack()
        self._poller = self._resources.enter_context(
            closing(Poller(has_blob_sharing(hosts_directory)))
        )
        self.pool_cpu_time_s = 0.0
        with require_hosts_directory():
            job_id = create_job_directory(hosts_directory)
            job_directory = get_job_directory(hosts_directory, job_id)
            self._resources.callback(shutil.rmtree, job_directory, ignore_errors=True)
            write_assignment(job_directory / ASSIGNMENT_NAME, assignment, includes_learner=True)
            write_pool_settings(job_directory, remote_pools)
            directory = self._resources.enter_context(open_short_path(hosts_directory))
        client = PoolClient(directory, self._poller, self._accept_result)
        self._resources.callback(client.close)
        request_wakeup = watch_syncs(self._poller)
        files = open_run_files(world, run_directory, count_free_descriptors(1), request_wakeup)
        super().__init__(world, files, lambda _: client, job_id)

    def run_slot(self, time_us: int, horizon: Horizon) -> list[tuple[int, Observation]]:
        self._poller.dispatch_events(0)  # The dispatcher may wait for a version.
        return super().run_slot(time_us, horizon)

    def close(self) -> None:
        with self._resources:
            super().close()

    def _accept_result(self, result: RoundResult, payload: memoryview) -> None:
        self.pool_cpu_time_s += result.cpu_time_s
        self.runner.accept_result(result, payload)

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            self._poller.dispatch_events(IDLE_INTERVAL_S)
            self._handle_idle()
