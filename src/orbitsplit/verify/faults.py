"""What the fired faults did to which node, and when."""

from collections import defaultdict
from collections.abc import Sequence

from orbitsplit.records.events import ColdStarted, FaultFired
from orbitsplit.records.names import NodeNames
from orbitsplit.units import NEVER_US
from orbitsplit.verify.intervals import has_time_in_range


def is_disconnecting(fault: FaultFired) -> bool:
    """Return whether the victims of `fault` are silent while it lasts."""
    if fault.kind == "link_outage":
        return fault.rate_factor == 0
    return fault.kind in ("crash", "pause")


class FaultTimeline:
    """`faults` and `cold_starts` must be in time order."""

    def __init__(
        self, faults: Sequence[FaultFired], cold_starts: Sequence[ColdStarted], names: NodeNames
    ) -> None:
        self.faults = faults
        self.cold_starts_us = [row.time_us for row in cold_starts]
        self._satellite_count = names.satellite_count
        self._faults_by_node: defaultdict[int, list[FaultFired]] = defaultdict(list)
        for fault in faults:
            for node in fault.nodes:
                self._faults_by_node[node].append(fault)

    def list_node_faults(self, node: int) -> list[FaultFired]:
        return self._faults_by_node.get(node, [])

    def list_satellite_victims(self, fault: FaultFired) -> list[int]:
        return [node for node in fault.nodes if node < self._satellite_count]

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

    def list_third_losses(self, repair_us: int) -> list[tuple[int, int]]:
        """Return each loss of a satellite within `repair_us` of the losses of two others.

        An item is the time of that loss and the time at which the last of the victims returns.
        A satellite that was only paused or cut off needs no repair, so it counts only while it is
        silent; without three crashes, the item ends when fewer than three satellites are lost.
        """
        losses = [
            fault
            for fault in self.faults
            if is_disconnecting(fault) and self.list_satellite_victims(fault)
        ]
        third_losses, first_index = [], 0
        for index, fault in enumerate(losses):
            while first_index < index and losses[first_index].time_us <= fault.time_us - repair_us:
                first_index += 1
            recent = losses[first_index : index + 1]
            ends_us: dict[int, int] = {}  # by satellite, until when it counts as lost
            for loss in recent:
                end_us = NEVER_US if loss.kind == "crash" else loss.end_us
                for node in self.list_satellite_victims(loss):
                    ends_us[node] = max(end_us, ends_us.get(node, 0))
            if len(ends_us) >= 3 and (third_end_us := sorted(ends_us.values())[-3]) > fault.time_us:
                return_us = max(loss.end_us for loss in recent)
                third_losses.append((fault.time_us, min(third_end_us, return_us)))
        return third_losses
