"""Lets workers compute each other's rounds. The caller carries their `PoolState`s."""

import contextlib
import os
import shutil
from collections import Counter
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.pool_list import (
    POOL_ADDRESS_NAME,
    PoolAccess,
    PoolList,
    format_list_name,
)
from orbitsplit.experiment.execution.executor import JobSize, Task, TaskResult
from orbitsplit.experiment.execution.local_executor import LocalExecutor
from orbitsplit.experiment.execution.task_runner import POLL_INTERVAL_S
from orbitsplit.experiment.sweep.pooling.access import (
    choose_listener_address,
    is_loopback,
    read_configured_tls,
)
from orbitsplit.experiment.sweep.pooling.allocation import (
    MAX_START_COUNT,
    can_use_pools,
    create_pool_task,
)
from orbitsplit.records.files import write_atomically
from orbitsplit.records.machine import Platform

_ANY_TASK = Task(kind="pool", directory="", cache_directory="", hang_timeout_s=0)  # for estimates


class JobOffer(msgspec.Struct):
    """One attempt of a job, whose rounds other workers may compute."""

    job_name: str
    secret: bytes
    size: JobSize | None
    process_limit: int | None
    instruction_set: str


class PoolState(msgspec.Struct):
    """It has secrets, so only the user may read it. Both tables are keyed by `format_list_name`."""

    offers: dict[str, JobOffer] = {}
    pools: dict[str, tuple[str, int] | None] = {}  # the address of each, once it listens


@dataclass
class _OwnJob:
    task: Task  # as requested
    secret: bytes
    pool_list: PoolList


class PoolingExecutor:
    """An `Executor` that offers its jobs to its peers, and serves theirs while it runs none."""

    def __init__(self, local: LocalExecutor, host: str | None) -> None:
        """Raise InputError for a `host` that is not this machine's, or for invalid TLS settings."""
        self._local = local
        self._address = choose_listener_address(host)
        self._tls = read_configured_tls()
        self._tasks: dict[Task, _OwnJob | None] = {}  # all but the pools, as started
        self._pools: dict[Task, str] = {}  # the key of each one's offer, until it has ended
        self._cancelled_pools: set[Task] = set()
        self._failure_counts: Counter[str] = Counter()  # of the pools, by key
        self._results: list[TaskResult] = []  # that arrived while pools were stopping

    def describe_access(self) -> tuple[str, bool]:
        """Return what a job's helpers must share with its holder, and whether others can connect."""
        return f"{os.geteuid()}-{bool(self._tls)}", not is_loopback(self._address)

    def has_offer(self, task: Task | None) -> bool:
        return any(job and job.task == task for job in self._tasks.values())

    def describe_pools(self) -> PoolState:
        offers = {
            format_list_name(job.secret, True): JobOffer(
                Path(job.task.directory).name,
                job.secret,
                job.task.size,
                job.task.process_limit,
                job.task.instruction_set,
            )
            for job in filter(None, self._tasks.values())
        }
        pools = {key: _read_address(task) for task, key in self._list_live_pools().items()}
        return PoolState(offers, pools)

    def update_peers(
        self,
        peers: Mapping[str, PoolState],
        helped_names: Container[str],
        create_task: Callable[[str], Task | None],
    ) -> None:
        """`peers` has the helpers of this worker's jobs, and the holders of the jobs `helped_names`.

        `create_task` takes a job's name, and returns a task in a new directory with its scenario.
        """
        for job in filter(None, self._tasks.values()):
            _write_pool_list(job, peers)
        offers = {
            key: offer
            for peer in peers.values()
            for key, offer in peer.offers.items()
            if offer.job_name in helped_names
        }
        self._cancel_pools(lambda key: key not in offers)
        for key in offers.keys() - self._pools.values():
            if self._failure_counts[key] < MAX_START_COUNT:
                self._add_pool(key, offers[key], create_task)

    def select_platform(self, task: Task) -> Platform:
        return self._local.select_platform(task)

    def has_capacity(self, task: Task) -> bool:
        return not self._tasks or self._local.has_capacity(task)

    def start_task(self, task: Task) -> None:
        if task.kind == "job" or not self._local.has_capacity(task):
            self._cancel_pools(lambda _: True)
            while self._pools:
                self._results += self._receive_results(POLL_INTERVAL_S)
        job = None
        # A peer cannot deliver the artifacts of the user's code.
        if can_use_pools(task) and not (task.size and task.size.runs_user_code):
            secret = os.urandom(wire.TOKEN_BYTES)
            job = _OwnJob(task, secret, PoolList())
            task = replace(task, encoded_pool_access=self._encode_access(secret))
        # A cohort is offered to no peer. It has the access so that the hosts that it starts have one.
        self._tasks |= dict.fromkeys(task.members) or {task: job}
        self._local.start_task(task)

    def cancel_task(self, task: Task) -> None:
        started = (key for key, job in self._tasks.items() if job and job.task == task)
        self._local.cancel_task(next(started, task))

    def prepare_jobs(self, task: Task) -> None:
        self._local.prepare_jobs(task)

    def prepare_report(self) -> None:
        self._local.prepare_report()

    def wait_for_results(self, timeout_s: float) -> list[TaskResult]:
        results, self._results = self._results, []
        return results + self._receive_results(0 if results else timeout_s)

    def wait_for_repairs(self) -> None:
        """A task writes its own directory, so no file is replaced after its result."""

    def save_checkpoints(self) -> None:
        self._local.save_checkpoints()

    def close(self) -> None:
        self._local.close()

    def _receive_results(self, timeout_s: float) -> list[TaskResult]:
        results = []
        for result in self._local.wait_for_results(timeout_s):
            task = result.task
            if task in self._pools:
                self._failure_counts[self._pools.pop(task)] += task not in self._cancelled_pools
                self._cancelled_pools.discard(task)
                shutil.rmtree(task.directory, ignore_errors=True)
            else:
                job = self._tasks.pop(task, None)
                results.append(replace(result, task=job.task) if job else result)
        return results

    def _add_pool(
        self, key: str, offer: JobOffer, create_task: Callable[[str], Task | None]
    ) -> None:
        is_idle = all(task.kind != "job" for task in self._tasks)
        if not (is_idle and self._local.has_capacity(_apply_offer(_ANY_TASK, offer))):
            return
        try:
            task = create_task(offer.job_name)
        except OSError:  # This machine's disk is full.
            task = None
        if task is None:
            self._failure_counts[key] += 1
            return
        access = self._encode_access(offer.secret)
        self._pools[task := replace(_apply_offer(task, offer), encoded_pool_access=access)] = key
        self._local.start_task(task)

    def _list_live_pools(self) -> dict[Task, str]:
        return {task: key for task, key in self._pools.items() if task not in self._cancelled_pools}

    def _cancel_pools(self, should_cancel: Callable[[str], bool]) -> None:
        for task, key in self._list_live_pools().items():
            if should_cancel(key):
                self._cancelled_pools.add(task)
                self._local.cancel_task(task)

    def _encode_access(self, secret: bytes) -> bytes:
        access = PoolAccess(wire.Credentials(secret, self._tls), self._address, is_in_sweep=True)
        return msgspec.msgpack.encode(access)


def _apply_offer(task: Task, offer: JobOffer) -> Task:
    return replace(
        create_pool_task(task),
        size=offer.size,
        process_limit=offer.process_limit,
        instruction_set=offer.instruction_set,
    )


def _read_address(pool: Task) -> tuple[str, int] | None:
    with contextlib.suppress(FileNotFoundError):
        content = Path(pool.directory, POOL_ADDRESS_NAME).read_bytes()
        return msgspec.json.decode(content, type=tuple[str, int])
    return None


def _write_pool_list(job: _OwnJob, peers: Mapping[str, PoolState]) -> None:
    key = format_list_name(job.secret, True)
    addresses = {name: address for name, peer in peers.items() if (address := peer.pools.get(key))}
    if (pool_list := PoolList(addresses)) != job.pool_list:
        with contextlib.suppress(OSError):  # The job reports a full disk.
            write_atomically(Path(job.task.cache_directory, key), msgspec.json.encode(pool_list))
            job.pool_list = pool_list
