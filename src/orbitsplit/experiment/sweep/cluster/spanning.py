"""Places a single job on a cluster: its root, its nodes, and the pools that compute its rounds."""

import contextlib
import os
import time
import uuid
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.agent_pool import AgentGroup
from orbitsplit.backends.remote.pool_list import POOL_LIST_NAME, PoolAccess
from orbitsplit.backends.remote.run_identity import claim_cluster_id
from orbitsplit.errors import JobError
from orbitsplit.experiment.execution.capacity import can_fit, estimate_job_resources
from orbitsplit.experiment.execution.executor import Executor, Task
from orbitsplit.experiment.execution.task_runner import run_tasks
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.calls import (
    JOB_POLL_INTERVAL_S,
    POLL_INTERVAL_S,
    WorkerCalls,
)
from orbitsplit.experiment.sweep.cluster.connection import SchedulerConnection
from orbitsplit.experiment.sweep.cluster.matching import select_capable_workers
from orbitsplit.experiment.sweep.cluster.pools import PoolGroup
from orbitsplit.experiment.sweep.cluster.remote_job import RemoteJob
from orbitsplit.experiment.sweep.cluster.workers import STRAGGLER_TIMEOUT_S, WorkerTable
from orbitsplit.experiment.sweep.platform_choice import find_machine_record
from orbitsplit.records import layout
from orbitsplit.records.checksums import amend_summary
from orbitsplit.records.files import write_atomically
from orbitsplit.records.run import COMPLETE_STATUSES, Run
from orbitsplit.scenario import load_scenario


class SpanningJob:
    """It lasts for all attempts of the job. docs/cluster.md has the rules of its placement."""

    def __init__(
        self, client: SchedulerConnection, workers: WorkerTable, calls: WorkerCalls, task: Task
    ) -> None:
        self._client = client
        self._workers = workers
        self._calls = calls
        self._instruction_set = task.instruction_set
        calls.poll_interval_s = JOB_POLL_INTERVAL_S
        self._directory = directory = Path(task.directory)
        self._list_path = Path(task.cache_directory, POOL_LIST_NAME)
        self._written_list = b""
        self.agent_workers: list[str] = []  # in the order of the last attempt's `AgentGroup`
        self._full_workers: set[str] = set()
        self._has_inherited_disks = (directory / layout.CLUSTER_AGENTS_FILE).exists()
        scenario = load_scenario(directory / layout.SCENARIO_FILE)
        self._has_nodes = scenario.training.scheme != "central"
        self._waits_for_pools = scenario.runtime.span_machines == "always"
        self._is_spread = (
            scenario.runtime.satellite_placement == "spread"
            or (directory / layout.CLUSTER_ID_FILE).exists()
        )
        if self._waits_for_pools:
            workers.wait_for_workers(STRAGGLER_TIMEOUT_S)
        name = task.instruction_set
        types = Counter(
            workers.profiles[worker].machine_type.get_rounding_key(name)
            for worker in sorted(select_capable_workers(workers, workers.wait_for_workers(), name))
        )
        local_type = tasks.get_machine_type().get_rounding_key(name)
        recorded_type = _read_machine_type(directory)
        self._root_type = recorded_type or types.most_common(1)[0][0]
        # On a worker, a job returns to the time before an unplanned fault, which clients saw, and
        # its payloads take longer to send back than the job takes to run.
        self._is_root_local = (
            self._waits_for_pools
            or self._root_type not in types
            or _has_unplanned_faults(directory)
            or (scenario.record.payloads and self._root_type == local_type)
        )
        if self._is_root_local:
            self._root_type = local_type
            self._is_spread |= self._root_type not in types and self._root_type != recorded_type
        has_dispatcher = self._has_nodes and task.process_limit != 1
        self.pools = PoolGroup(workers, calls, task) if has_dispatcher else None

    def prepare_local_task(self, task: Task) -> Task | None:
        """Return `task` as the launcher's machine runs it, or None if its root is on a worker."""
        if self._is_spread and self._has_nodes:
            self.close()
            return self._start_agents(task)
        if not self._is_root_local:
            return None
        if not self.pools:
            return task
        self.update_pools([])
        while self._waits_for_pools and self.pools.is_starting():
            time.sleep(POLL_INTERVAL_S)
            self.update_pools([])
        self.update_pools([])
        access = PoolAccess(self._create_credentials(self.pools.secret))
        return msgspec.structs.replace(task, encoded_pool_access=msgspec.msgpack.encode(access))

    def select_roots(self, workers: list[str]) -> list[str]:
        """Return the best of `workers`, if there is any: first by its type, then by its speed."""

        def get_rank(worker: str) -> tuple[bool, float, float]:
            profile = self._workers.profiles[worker]
            is_other_type = (
                profile.machine_type.get_rounding_key(self._instruction_set) != self._root_type
            )
            return is_other_type, -profile.size.core_count, profile.loop_time_s

        return sorted(workers, key=get_rank)[:1]

    def update_pools(self, jobs: Sequence[RemoteJob]) -> None:
        """`jobs` has the job if its root is on a worker, whose inputs are sent first."""
        attempts = [attempt for job in jobs for attempt in job.list_attempts()]
        if not self.pools or (attempts and not any(attempt.has_inputs for attempt in attempts)):
            return
        self._workers.update_workers()
        is_computed = any(attempt.progress.is_computed for attempt in attempts)
        others = self._workers.machines.keys() - {attempt.worker for attempt in attempts}
        self.pools.select_workers(() if is_computed else others)
        if self._is_root_local and (content := self.pools.encode_list()) != self._written_list:
            write_atomically(self._list_path, content)
            self._written_list = content

    def needs_more_memory(self, job: RemoteJob, executor: Executor) -> bool:
        """Return whether the ended `job` is too large for one worker. Its next attempt is spread."""
        if not (self._has_nodes and job.result and job.result.outcome == "invalid_input"):
            return False
        check = msgspec.structs.replace(job.task, kind="check")
        size, machines = run_tasks(executor, [check])[check].size, self._workers.machines.values()
        if size and not all(
            can_fit([estimate_job_resources(size, 1, machine)], machine) for machine in machines
        ):
            self._is_spread = True
        return self._is_spread

    def add_lost_machines(self, machine_count: int) -> None:
        """Add the machines that a spread job's earlier attempts lost to its summary."""
        summary = tasks.add_machine_counts(Run(self._directory).summary or {}, 0, machine_count)
        amend_summary(self._directory, summary)

    def exclude_machine(self, machine: int) -> None:
        """Later attempts use its worker only if no other is left."""
        self._full_workers.add(self.agent_workers[machine])

    def release_files(self) -> None:
        """A failed job may still need the disks of a fenced machine, so only a complete one does."""
        id_path = self._directory / layout.CLUSTER_ID_FILE
        is_complete = (Run(self._directory).summary or {}).get("status") in COMPLETE_STATUSES
        if is_complete and not (self._directory / layout.CLUSTER_AGENTS_FILE).exists():
            run_id = claim_cluster_id(self._directory)
            id_path.unlink()  # An extension gets a new one.
            with contextlib.suppress(JobError, OSError):  # A job can outlive the Dask scheduler.
                self._workers.release_run(run_id)

    def close(self) -> None:
        if self.pools:
            self.pools.close()
        self.pools = None

    def _create_credentials(self, secret: bytes) -> wire.Credentials:
        return wire.Credentials(secret, self._client.tls)

    def _start_agents(self, task: Task) -> Task:
        secret = os.urandom(wire.TOKEN_BYTES)
        arguments = (
            self._workers.session_id,
            claim_cluster_id(self._directory),
            uuid.uuid4().hex,
            secret,
            task.instruction_set,
        )

        def start_agent(worker: str) -> Any:
            return self._calls.call_function(
                worker,
                lambda: not self._calls.is_lost(worker, task),
                tasks.start_agent,
                *self._calls.send_inputs(worker, task),
                *arguments,
            )

        self._workers.wait_for_workers(STRAGGLER_TIMEOUT_S)
        workers = list(self._workers.machines)  # A late one has until it is lost.
        workers = [worker for worker in workers if worker not in self._full_workers] or workers
        capable = select_capable_workers(self._workers, workers, task.instruction_set)
        if not self._has_inherited_disks:  # A narrower worker would change the digests.
            workers = [worker for worker in workers if worker in {*capable, *self.agent_workers}]
        for worker in workers:
            self._workers.open_session(worker)
        pool = ThreadPoolExecutor(len(workers))
        futures = [pool.submit(start_agent, worker) for worker in workers]
        pool.shutdown(wait=False)
        while wait(futures, POLL_INTERVAL_S).not_done:
            self._workers.update_workers()
        addresses = {
            worker: tuple(future.result())
            for worker, future in zip(workers, futures, strict=True)
            if not future.exception()
        }
        self.agent_workers = list(addresses)
        if not addresses:
            raise JobError(f"no worker could start an agent: {futures[0].exception()!r}")
        narrower = frozenset(index for index, item in enumerate(addresses) if item not in capable)
        agents = AgentGroup(tuple(addresses.values()), self._create_credentials(secret), narrower)
        return msgspec.structs.replace(task, encoded_agents=msgspec.msgpack.encode(agents))


def _read_machine_type(directory: Path) -> tuple[str, str] | None:
    if (record := find_machine_record(directory)) is None:
        return None
    identity = record.get_current_identity()
    return identity.cpu, identity.build


def _has_unplanned_faults(directory: Path) -> bool:
    if not (directory / layout.EVENT_LOG).exists():
        return False
    from orbitsplit.experiment.job.summary import is_unplanned_fault  # It imports NumPy.

    return any(map(is_unplanned_fault, Run(directory).read_events()))
