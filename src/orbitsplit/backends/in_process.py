"""The backend that runs every node in the caller's own process."""

import functools
import os
from collections.abc import Callable, Collection
from typing import Any

from orbitsplit.backends.descriptions import describe_process
from orbitsplit.backends.frames import PeerFrame
from orbitsplit.backends.host_runner import HostRunner
from orbitsplit.backends.workers.clients import InlineClient, ResultHandler, RoundClient
from orbitsplit.protocol.invariants import check_invariant
from orbitsplit.protocol.observations import Observation
from orbitsplit.simulation.control import Command, Horizon, NodeRanges
from orbitsplit.simulation.placement import place_nodes
from orbitsplit.simulation.storage import Storage
from orbitsplit.simulation.world import World


class NoPeers:
    def send_frame(self, host: int, frame: PeerFrame) -> None:
        raise RuntimeError(f"a single host cannot send to host {host}")


class InProcessBackend:
    spilled_byte_count = 0

    def __init__(
        self,
        world: World,
        storage: Storage,
        create_client: Callable[[ResultHandler], RoundClient] | None = None,
        job_id: int = 0,
    ) -> None:
        """Without `create_client`, this process computes the rounds."""
        self._world = world
        self._storage = storage
        self._placement = place_nodes(world, 1)
        create_client = create_client or functools.partial(InlineClient, world.get_learner)
        rounds = create_client(lambda result, payload: self.runner.accept_result(result, payload))
        self.runner: HostRunner = HostRunner(
            world, self._placement, 0, storage, [], NoPeers(), rounds, job_id
        )

    def get_wake_us(self) -> int:
        return self.runner.host.get_wake_us()

    def run_slot(self, time_us: int, horizon: Horizon) -> list[tuple[int, Observation]]:
        runner = self.runner
        if runner.begin_slot(time_us, horizon):
            runner.exchanges.run_work()
            self._wait_until(runner.is_ready)
        slot = runner.host.run_slot()
        runner.host.add_envelopes(slot.envelopes)
        self._wait_until(functools.partial(runner.flush_slot, slot))
        runner.exchanges.run_work()
        runner.release_memory()
        return slot.observations

    def apply_commands(self, time_us: int, commands: list[Command]) -> None:
        self.runner.apply_commands(time_us, commands)
        self.runner.release_memory()

    def kill_processes(self, time_us: int, nodes: Collection[int]) -> None:
        """No node has a process of its own."""

    def replace_dead_hosts(self, time_us: int) -> list[tuple[NodeRanges, str]]:
        return []

    def describe_processes(self) -> list[dict[str, Any]]:
        return [self._description]

    def close(self) -> None:
        self._storage.close()

    def _wait_until(self, condition: Callable[[], bool]) -> None:
        check_invariant(condition(), "a slot waits in a process that computes its own rounds")

    @functools.cached_property
    def _description(self) -> dict[str, Any]:
        return describe_process(self._world, self._placement, 0, os.getpid())
