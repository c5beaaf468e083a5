"""Passes a `PoolState` between a job's holder and its helpers, in objects that only their user can read."""

import contextlib
import os
import time
from collections.abc import Callable

import msgspec

from orbitsplit.experiment.execution.executor import Task
from orbitsplit.experiment.store import PRIVATE_PREFIX, DirectoryStore
from orbitsplit.experiment.sweep.log.membership import Membership
from orbitsplit.experiment.sweep.pooling.executor import PoolingExecutor, PoolState
from orbitsplit.records.permissions import OWNER_ACCESS

POOL_PREFIX = f"{PRIVATE_PREFIX}pools/"


class PoolExchange:
    """An error of the store only delays a pool. The worker's loop reports the cause."""

    def __init__(
        self,
        membership: Membership,
        executor: PoolingExecutor,
        create_task: Callable[[str], Task | None],
    ) -> None:
        """`create_task` is that of `PoolingExecutor.update_peers`."""
        self._membership, self._executor, self._create_task = membership, executor, create_task
        self._store = membership.log.store
        self._published: tuple[str, PoolState | None] = "", None  # with its key
        self._peers: dict[str, tuple[str, PoolState]] = {}

    def exchange_states(self) -> None:
        state, own_id = self._membership.log.state, self._membership.worker_id
        if (own := state.workers.get(own_id)) is None:
            return
        peer_ids = {state.leases[name].worker_id for name in own.helped_names}
        peer_ids.update(*(state.jobs[name].helper_ids for name in own.job_names))
        previous, self._peers = self._peers, {}
        for peer_id in peer_ids:
            if not self._membership.monitor.is_silent(state.workers[peer_id].joined):
                self._peers[peer_id] = previous.get(peer_id, ("", PoolState()))
                with contextlib.suppress(OSError, msgspec.DecodeError):
                    self._read_state(peer_id)
        peers = {peer_id: peer for peer_id, (_, peer) in self._peers.items()}
        self._executor.update_peers(peers, own.helped_names, self._create_task)
        with contextlib.suppress(OSError):
            self._write_state(self._executor.describe_pools() if peer_ids else None)

    def _read_state(self, peer_id: str) -> None:
        key = max(self._store.list_keys(f"{POOL_PREFIX}{peer_id}/"), default="")
        if key > self._peers[peer_id][0] and self._is_own_object(key):
            peer = msgspec.msgpack.decode(self._store.read_object(key), type=PoolState)
            self._peers[peer_id] = key, peer

    def _is_own_object(self, key: str) -> bool:
        """Another user who can write the output directory must not get to compute a round."""
        if not isinstance(self._store, DirectoryStore):
            return True
        path = self._store.directory / key
        return all(item.lstat().st_uid == os.geteuid() for item in (path, *path.parents[:3]))

    def _write_state(self, state: PoolState | None) -> None:
        former_key, former = self._published
        if state != former:
            key = f"{POOL_PREFIX}{self._membership.worker_id}/{time.monotonic_ns():020d}"
            if state:
                self._store.create_object(key, msgspec.msgpack.encode(state), OWNER_ACCESS)
            self._published = key if state else "", state
            if former_key:
                self._store.delete_object(former_key)
