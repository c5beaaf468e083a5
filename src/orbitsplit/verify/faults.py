"""What the fired faults did to which node, and when."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbitsplit.records.events import ColdStarted, FaultFired
from orbitsplit.records.node_table import NodeTable
from orbitsplit.units import NEVER_US
from orbitsplit.verify.intervals import Interval, has_time_in_range, intersect_majority

REPLICA_COUNT, QUORUM_SIZE = 5, 3


class Loss(NamedTuple):
    time_us: int
    end_us: int
    satellite: int
    is_crash: bool


def is_disconnecting(fault: FaultFired) -> bool:
    """Return whether the victims of `fault` are silent while it lasts."""
    if fault.kind == "link_outage":
        return fault.rate_factor == 0
    return fault.kind in ("crash", "pause")


class FaultTimeline:
    """`faults` and `cold_starts` must be in time order."""

    def __init__(
        self,
        faults: Sequence[FaultFired],
        cold_starts: Sequence[ColdStarted],
        node_table: NodeTable,
    ) -> None:
        self.faults = faults
        self.cold_starts_us = [row.time_us for row in cold_starts]
        self._satellites = node_table.core_nodes  # Servers take the place of satellites.
        self._faults_by_node: defaultdict[int, list[FaultFired]] = defaultdict(list)
        for fault in faults:
            for node in fault.nodes:
                self._faults_by_node[node].append(fault)

    def list_node_faults(self, node: int) -> list[FaultFired]:
        return self._faults_by_node.get(node, [])

    def list_satellite_victims(self, fault: FaultFired) -> list[int]:
        return [node for node in fault.nodes if node in self._satellites]

    def has_crashed(self, node: int, start_us: int, end_us: int) -> bool:
        """Return whether `node` crashed, was down or was cold-started in the closed range."""
        return has_time_in_range(self.cold_starts_us, start_us, end_us) or any(
            fault.kind == "crash" and fault.time_us <= end_us and start_us <= fault.end_us
            for fault in self.list_node_faults(node)
        )

    def is_silent(self, node: int, start_us: int, end_us: int) -> bool:
        """Return whether `node` was crashed, paused or cut off at any time in the closed range."""
        return any(
            is_disconnecting(fault) and fault.time_us <= end_us and start_us < fault.end_us
            for fault in self.list_node_faults(node)
        )

    def list_losses(self) -> list[Loss]:
        """Return each crash, pause or total link outage of a satellite, in time order."""
        return [
            Loss(fault.time_us, fault.end_us, satellite, fault.kind == "crash")
            for fault in self.faults
            if is_disconnecting(fault)
            for satellite in self.list_satellite_victims(fault)
        ]

    def list_quorum_threats(self, repair_us: int) -> list[Interval]:
        """Return the periods of a partition, and those in which three satellites may lack a vote.

        A crashed one may lack it for `repair_us` after its restart, or after the crash if none follows.
        """
        rows = []
        for time_us, end_us, satellite, is_crash in self.list_losses():
            if is_crash:
                end_us = (end_us if end_us < NEVER_US else time_us) + repair_us
            rows.append((satellite, time_us, end_us))
        satellites, starts_us, ends_us = np.array(rows, np.int64).reshape(-1, 3).T
        return intersect_majority(satellites, starts_us, ends_us, REPLICA_COUNT) + [
            (fault.time_us, fault.end_us)
            for fault in self.faults
            if fault.kind == "partition" and self.list_satellite_victims(fault)
        ]


def list_third_losses(losses: list[Loss], repair_us: int) -> list[Interval]:
    """Return, from each crash that is the third within `repair_us`, the period of its repair.

    A paused or cut-off satellite is not lost. If it leaves no quorum, that is a partition.
    """
    times_us = [loss.time_us for loss in losses if loss.is_crash]
    return [
        (third_us, third_us + repair_us)
        for first_us, third_us in zip(times_us, times_us[2:], strict=False)
        if third_us - first_us < repair_us
    ]
