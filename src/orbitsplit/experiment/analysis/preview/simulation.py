"""`plan --simulate-s`: the job's own protocol in one process, with placeholders for the training."""

import itertools
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from typing import Any

import msgspec
import numpy as np

from orbitsplit.backends.speculation.dry_run import DryObserver, MemoryStorage, create_dry_backend
from orbitsplit.errors import InfeasibleError, InputError, JobError
from orbitsplit.experiment.analysis.preview.job_limits import check_crosslinks
from orbitsplit.protocol.consensus.record import decode_manifest
from orbitsplit.protocol.observations import VersionPublished
from orbitsplit.protocol.stored import Reader
from orbitsplit.records.events import BATTERIES_DEPLETED, BufferChanged, ContributionRefused, Row
from orbitsplit.records.readers import collect_garbage_rarely
from orbitsplit.simulation.main_loop import Simulation
from orbitsplit.simulation.world import World
from orbitsplit.units import DAY_S, to_seconds


class _Statistics(MemoryStorage, DryObserver):
    """The disks and the observer of a dry run. It counts the rows that a job would log."""

    def __init__(self, world: World) -> None:
        super().__init__()
        self._world = world
        self.closes_us: list[int] = []  # by version
        self.merge_counts: Counter[tuple[int, int]] = Counter()  # by relay and staleness
        self.refusals: set[tuple[int, int, str]] = set()  # relay, base version and reason
        self.peak_buffer_byte_count = 0

    def publish_version(self, published: VersionPublished) -> None:
        info = published.version.info
        if info.number == len(self.closes_us):
            self.closes_us.append(info.closed_us)
            self.merge_counts.update(
                (entry.relay, info.number - 1 - entry.base_version)
                for entry in decode_manifest(published.version.manifest)
            )

    def append_log(self, name: str, rows: Sequence[Row]) -> None:
        for row in rows:
            if type(row) is ContributionRefused:
                self.refusals.add((row.relay, row.base_version, row.reason))
            elif type(row) is BufferChanged and self._world.node_table.is_satellite(row.satellite):
                self.peak_buffer_byte_count = max(self.peak_buffer_byte_count, row.byte_count)

    def list_disks(self) -> list[Reader]:
        return [partial(self.read, node) for node in self._world.node_table.core_nodes]


def simulate_protocol(world: World, duration_s: float) -> dict[str, Any]:
    """Return the `simulation` entry of `orbitsplit plan --json`. No limit of `[stop]` applies."""
    scenario = world.scenario
    if scenario.training.scheme == "central":
        raise InfeasibleError('--simulate-s: training.scheme = "central" has no protocol')
    if any(fault.disk == "old" for fault in scenario.list_all_faults()):
        raise InputError('--simulate-s keeps no earlier disks; remove disk = "old" from the faults')
    stop = msgspec.structs.replace(scenario.stop, max_time_s=duration_s)
    world = replace(world, scenario=msgspec.structs.replace(scenario, stop=stop))
    statistics, failure = _Statistics(world), None
    simulation = Simulation(world, create_dry_backend(world, statistics), statistics)
    try:
        check_crosslinks(world)
        simulation.start(0, [])
        with collect_garbage_rarely():
            while simulation.stop_reason is None:
                simulation.run_slot()
    except (InfeasibleError, JobError) as error:
        failure = str(error)
    if simulation.stop_reason == BATTERIES_DEPLETED:
        failure = "the batteries of all sensors are depleted"
    simulated_s, relays = min(to_seconds(simulation.now_us), duration_s), world.relays
    closes_s = list(map(to_seconds, statistics.closes_us)) or [0.0]
    day_count = max(simulated_s, 1) / DAY_S
    return {
        "simulated_s": simulated_s,
        "failure": failure,
        "version_count": len(closes_s) - 1,
        "versions_per_day": round((len(closes_s) - 1) / day_count, 2),
        "longest_commit_gap_s": max(b - a for a, b in itertools.pairwise([*closes_s, simulated_s])),
        **_summarize_relays(statistics, range(relays.count), day_count),
        "peak_buffer_byte_count": statistics.peak_buffer_byte_count
        if world.carrier_routes
        else None,
        "regions": [
            {"name": name, **_summarize_relays(statistics, members, day_count)}
            for index, name in enumerate(relays.region_names)
            if (members := np.flatnonzero(relays.region_index == index).tolist())
        ],
    }


def _summarize_relays(
    statistics: _Statistics, relays: Sequence[int], day_count: float
) -> dict[str, Any]:
    counts, stalenesses = dict.fromkeys(relays, 0), Counter[int]()
    for (relay, staleness), count in statistics.merge_counts.items():
        if relay in counts:
            counts[relay] += count
            stalenesses[staleness] += count
    reasons = Counter(reason for relay, _, reason in statistics.refusals if relay in counts)
    merged_count, refused_count = stalenesses.total(), reasons.total()
    values = sorted(stalenesses.elements())
    return {
        "merged_count": merged_count,
        "merges_per_relay_day": {
            "mean": round(merged_count / len(counts) / day_count, 2),
            "min": round(min(counts.values()) / day_count, 2),
        },
        "staleness": {
            "median": values[(merged_count - 1) // 2],
            "p95": values[(merged_count - 1) * 95 // 100],
            "max": values[-1],
        }
        if values
        else None,
        "refused_count": refused_count,
        "refused_fraction": round(refused_count / max(merged_count + refused_count, 1), 4),
        "refusal_counts": dict(sorted(reasons.items())),
    }
