"""What a study compares between jobs, until training stopped. It reads no record a second time."""

from collections import Counter
from collections.abc import Mapping
from functools import partial
from typing import Any

from orbitsplit.units import to_seconds
from orbitsplit.verify.measures import compute_inclusion_waits
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.work import find_cost_end_us


def compute_quantities(
    records: RunRecords, link_byte_counts: Mapping[str, float]
) -> dict[str, Any]:
    """Return a job's columns of results.csv. docs/reference/reports.md defines them."""
    traffic = records.work.traffic
    quantities: dict[str, Any] = {
        f"{tier}_byte_count": round(count)
        for tier, count in (*traffic.byte_counts.items(), *link_byte_counts.items())
    }
    if "model" in records.run.info:
        energy = traffic.estimate_energy(records.run)
        quantities["sensor_energy_j"] = energy["total_j"]
        quantities["max_sensor_energy_j"] = energy["max_sensor_j"]
    return quantities | _measure_inclusions(records, find_cost_end_us(records))


def _measure_inclusions(records: RunRecords, stop_us: int) -> dict[str, Any]:
    relay_count, final_version = records.node_table.relay_count, records.final_version
    iterate_entries = partial(records.iterate_inclusions, final_version)
    stalenesses = Counter[int]()
    for _, version, bases in iterate_entries():
        for base, count in Counter(bases.tolist()).items():
            stalenesses[version - 1 - base] += count
    entry_count, commits_us = stalenesses.total(), records.commit_times_us
    times_us = ((relays, commits_us[version]) for relays, version, _ in iterate_entries())
    total_staleness = sum(staleness * count for staleness, count in stalenesses.items())
    return {
        "mean_contribution_count": entry_count / final_version if final_version else None,
        "mean_staleness": total_staleness / entry_count if entry_count else None,
        "max_staleness": max(stalenesses, default=None),
        "longest_wait_s": to_seconds(
            max(compute_inclusion_waits(times_us, relay_count, stop_us - 1), default=0)
        ),
        # A distance of 1 between two inclusions misses no version.
        "longest_wait_versions": max(records.longest_waits, default=1) - 1,
        "starved_relay_count": records.starved_relay_count,
    }
