"""The moves of the sensors that have crashed, computed again from the job's scenario and faults.

A sensor logs no move while it is down, and an unplanned crash can lose its earlier rows too.
"""

import bisect
import heapq
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.fleet.mobility import Mobility
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.records.node_table import NodeTable
from orbitsplit.scenario import Scenario
from orbitsplit.units import NEVER_US
from orbitsplit.verify.faults import FaultTimeline
from orbitsplit.verify.input_files import locate_input_files
from orbitsplit.verify.intervals import Interval, has_time_in_range

MoveSchedule = list[tuple[Interval, int]]  # consecutive attachments: the period and the relay
MoveSchedules = dict[int, MoveSchedule]  # by sensor


def compute_move_schedules(
    scenario: Scenario,
    run_directory: Path,
    node_table: NodeTable,
    faults: FaultTimeline,
    end_us: int,
) -> MoveSchedules:
    """Return the schedules up to `end_us`, or none if the input files do not give the job's fleet."""
    schedules: MoveSchedules = {
        sensor: []
        for sensor in range(node_table.sensor_count)
        if faults.has_crashed(node_table.get_sensor_node(sensor), 0, NEVER_US)
    }
    if not schedules:
        return {}
    prefixes = ("fleet.", "sensors.", "mobility.")
    try:
        with locate_input_files(scenario, run_directory, prefixes) as located:
            relays = build_relays(located)
            sensors = build_sensors(located, relays)
            mobility = Mobility(located, relays, sensors)
    except InputError:
        return {}
    if (relays.count, sensors.count) != (node_table.relay_count, node_table.sensor_count):
        return {}
    for fault in faults.faults:
        for node in fault.nodes if fault.kind == "move" else ():
            sensor = node_table.get_sensor_index(node)
            mobility.force_move(sensor, fault.time_us)
            # A cold start in a new process can undo a forced move.
            if has_time_in_range(faults.cold_starts_us, fault.time_us, NEVER_US):
                schedules.pop(sensor, None)
    # The queries are in time order, because `mobility` caches only a few blocks of time.
    queue = [(0, sensor) for sensor in schedules]
    while queue and queue[0][0] <= end_us:
        time_us, sensor = queue[0]
        relay, _, next_move_us = mobility.get_attachment(sensor, time_us)
        schedules[sensor].append(((time_us, next_move_us), relay))
        heapq.heapreplace(queue, (next_move_us, sensor))
    return schedules


def slice_schedule(schedule: MoveSchedule, start_us: int, end_us: int) -> MoveSchedule:
    """Return the attachments of `schedule`, clipped to the half-open range."""
    first = bisect.bisect_right(schedule, start_us, key=lambda item: item[0][1])
    end = bisect.bisect_left(schedule, end_us, key=lambda item: item[0][0])
    return [
        ((max(first_us, start_us), min(last_us, end_us)), relay)
        for (first_us, last_us), relay in schedule[first:end]
    ]
