"""Decides which sensors count as depleted, and when the batteries have ended training."""

from collections.abc import Container, Iterable

import numpy as np
from numpy.typing import NDArray

from orbitsplit.protocol.training.battery_reports import Reports
from orbitsplit.records.events import (
    TRAINING_FAULT_KINDS,
    BatteriesReported,
    FaultFired,
    Row,
    SensorsDepleted,
    SensorsDischarged,
    SensorsRecharged,
)
from orbitsplit.simulation.charges import ChargeTracker
from orbitsplit.simulation.faults import FaultSchedule
from orbitsplit.simulation.world import World
from orbitsplit.units import NEVER_US

ChargeRow = SensorsDepleted | SensorsRecharged


class DepletionMonitor:
    def __init__(self, world: World) -> None:
        self._world = world
        self._charges = ChargeTracker(world) if world.scenario.has_energy_flows() else None
        has_batteries = world.scenario.energy.deplete_batteries
        self._is_depleted = np.zeros(world.sensors.count if has_batteries else 0, np.bool_)
        self._lost_nodes: set[int] = set()  # by a fault without an end
        self._move_times_us: dict[int, list[int]] = {}  # of faults, by node
        self.recharge_us = 0  # Training waits for sunlight until then.

    def get_next_us(self) -> int:
        return self._charges.get_next_us() if self._charges else NEVER_US

    def restore_state(
        self, start_us: int, past_events: Iterable[Row], history: Iterable[Row]
    ) -> None:
        """Take the records of a job that resumes at `start_us`. `advance_time` is due next."""
        for row in past_events:
            if isinstance(row, ChargeRow):
                self._is_depleted[row.sensors] = isinstance(row, SensorsDepleted)
        if self._charges:
            reports: Reports = {}
            for row in history:
                if isinstance(row, BatteriesReported):
                    for sensor, level in zip(row.sensors, row.levels, strict=True):
                        if row.time_us >= reports.get(sensor, (0,))[0]:
                            reports[sensor] = (row.time_us, level)
            self._charges.advance_time(start_us, 0)
            self._charges.add_reports(reports)

    def advance_time(self, now_us: int, version: int) -> list[ChargeRow]:
        """Settle the charge periods up to `now_us`, and return what they change."""
        if self._charges is None:
            return []
        self._charges.advance_time(now_us, version)
        is_short = self._charges.find_short(sensors := np.arange(len(self._is_depleted)))
        recharged = sensors[self._is_depleted & ~is_short].tolist()
        self._is_depleted &= is_short
        rows = self._add_depleted(now_us, sensors[is_short])
        return [*rows, SensorsRecharged(now_us, recharged)] if recharged else rows

    def add_reports(self, now_us: int, reports: Reports) -> list[ChargeRow]:
        sensors = np.array(sorted(reports))
        if self._charges:
            self._charges.add_reports(reports)
            sensors = sensors[self._charges.find_short(sensors)]
        return self._add_depleted(now_us, sensors)

    def record_fault(self, row: FaultFired) -> None:
        if row.kind == "move":
            for node in row.nodes:
                self._move_times_us.setdefault(node, []).append(row.time_us)
        elif row.end_us == NEVER_US and not (row.rate_factor or row.kind in TRAINING_FAULT_KINDS):
            self._lost_nodes.update(row.nodes)

    def is_exhausted(
        self, now_us: int, faults: FaultSchedule, refused_relays: Iterable[int] = ()
    ) -> bool:
        """Return whether a sensor is depleted, every other one with a clip is too or is lost, and none recharges.

        Training also awaits a recharge if only `refused_relays` have charged sensors.
        """
        if now_us < self.recharge_us or not self._is_depleted.any():
            return False
        moving_nodes = faults.list_movable_nodes() if self._lost_nodes else ()
        has_clips = self._world.partition.clip_counts > 0
        is_refused = np.zeros_like(has_clips)
        for relay in refused_relays:
            is_refused[self._world.mobility.list_attached(relay, now_us)] = True
        if self._charges and is_refused.any():
            self._is_exhausted(now_us, has_clips & ~is_refused, moving_nodes)
        return now_us >= self.recharge_us and self._is_exhausted(now_us, has_clips, moving_nodes)

    def _is_exhausted(
        self, now_us: int, has_clips: NDArray[np.bool_], moving_nodes: Container[int]
    ) -> bool:
        """Judge the sensors in the mask `has_clips`. If only sunlight is lacking, set `recharge_us`."""
        others = map(int, np.flatnonzero(has_clips & ~self._is_depleted))
        if not all(self._is_lost(sensor, now_us, moving_nodes) for sensor in others):
            return False
        if self._charges is None:
            return True
        sensors = np.flatnonzero(has_clips & self._is_depleted)
        if self._lost_nodes:
            sensors = sensors[
                [not self._is_lost(item, now_us, moving_nodes) for item in sensors.tolist()]
            ]
        if (recharge_us := self._charges.forecast_recharge_us(sensors)) == NEVER_US:
            return True
        self.recharge_us = recharge_us
        return False

    def _add_depleted(self, now_us: int, sensors: NDArray[np.int64]) -> list[ChargeRow]:
        added = sensors[~self._is_depleted[sensors]].tolist()
        self._is_depleted[added] = True
        row_type = SensorsDischarged if self._charges else SensorsDepleted
        return [row_type(now_us, added)] if added else []

    def _is_lost(self, sensor: int, now_us: int, moving_nodes: Container[int]) -> bool:
        node_table = self._world.node_table
        node = node_table.get_sensor_node(sensor)
        if node in self._lost_nodes:
            return True
        if node in moving_nodes or not self._lost_nodes:
            return False
        mobility = self._world.mobility.copy_schedule({})  # Only a host has the forced moves.
        for time_us in self._move_times_us.get(node, ()):
            mobility.force_moves([sensor], time_us)
        relay, _, next_move_us = mobility.get_attachment(sensor, now_us)
        return node_table.get_relay_node(relay) in self._lost_nodes and next_move_us == NEVER_US
