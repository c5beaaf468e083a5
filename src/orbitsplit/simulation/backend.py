"""The hosts as the main loop sees them, wherever they run."""

from collections.abc import Collection
from typing import Any, Protocol

from orbitsplit.protocol.observations import Observation
from orbitsplit.simulation.control import Command, Horizon, NodeRanges


class Backend(Protocol):
    spilled_byte_count: int  # of packet bodies in temporary files, which a checkpoint frees

    def get_wake_us(self) -> int:
        """Return the earliest slot in which a node has an event."""

    def run_slot(self, time_us: int, horizon: Horizon) -> list[tuple[int, Observation]]:
        """Return each observation with its node. Cells may run ahead until `horizon`."""

    def apply_commands(self, time_us: int, commands: list[Command]) -> None: ...

    def kill_processes(self, time_us: int, nodes: Collection[int]) -> None:
        """SIGKILL and replace each process that hosts nothing but one of `nodes`."""

    def replace_dead_hosts(self, time_us: int) -> list[tuple[NodeRanges, str]]:
        """Replace the hosts that died unplanned. Return each fault's nodes, and their disks' state."""

    def describe_processes(self) -> list[dict[str, Any]]: ...

    def close(self) -> None: ...
