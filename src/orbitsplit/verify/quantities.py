"""What a study compares between jobs, until training stopped. It reads no record a second time."""

from typing import Any

import numpy as np

from orbitsplit.records import events
from orbitsplit.units import to_microseconds, to_seconds
from orbitsplit.verify.energy import Traffic, estimate_energy, list_sensor_traffic
from orbitsplit.verify.measures import compute_inclusion_waits
from orbitsplit.verify.run_records import RunRecords


def compute_quantities(records: RunRecords) -> dict[str, Any]:
    """Return a job's columns of results.csv. docs/reports.md defines them."""
    stop_us = _find_stop_us(records)
    traffic = list_sensor_traffic(records.run, records.get_table)
    byte_counts = _count_bytes(records, traffic, stop_us)
    quantities: dict[str, Any] = {
        f"{tier}_byte_count": count for tier, count in byte_counts.items()
    }
    if "model" in records.run.info:
        steps = records.get_table(events.StepSent)
        energy = estimate_energy(records.run, steps, traffic, stop_us)
        quantities["sensor_energy_j"] = energy["total_j"]
        quantities["max_sensor_energy_j"] = energy["max_sensor_j"]
    return quantities | _measure_inclusions(records, stop_us)


def _find_stop_us(records: RunRecords) -> int:
    """A job that failed before it stopped training can have run on after its last row."""
    if records.get_rows(events.TrainingStopped):
        return records.stop_us
    end_s = (records.run.summary or {}).get("simulated_time_s") or 0
    return max(records.stop_us, to_microseconds(end_s))


def _count_bytes(
    records: RunRecords, traffic: dict[str, list[Traffic]], stop_us: int
) -> dict[str, int]:
    links, is_relay = records.transmissions, records.node_table.is_relay
    byte_counts = np.where(links.end_us <= stop_us, links.byte_count, 0)
    is_uplink, is_downlink = is_relay(links.source), is_relay(links.destination)
    return {
        tier: sum(part.count_bytes(stop_us) for part in parts) for tier, parts in traffic.items()
    } | {
        "relay_uplink": round(byte_counts[is_uplink].sum()),
        "relay_downlink": round(byte_counts[is_downlink].sum()),
        "crosslink": round(byte_counts[~is_uplink & ~is_downlink].sum()),
    }


def _measure_inclusions(records: RunRecords, stop_us: int) -> dict[str, Any]:
    relay_count, final_version = records.node_table.relay_count, records.final_version
    entries = [
        (relay, version, version - 1 - entry.base_version)
        for version, manifest in records.manifests.items()
        if version <= final_version
        for entry in manifest.contributions
        if (relay := entry.parse_relay()) is not None and relay < relay_count
    ]
    stalenesses = [staleness for *_, staleness in entries]
    versions = [(relay, version) for relay, version, _ in entries]
    times_us = [(relay, records.commit_times_us[version]) for relay, version in versions]
    return {
        "mean_contribution_count": len(entries) / final_version if final_version else None,
        "mean_staleness": sum(stalenesses) / len(entries) if entries else None,
        "max_staleness": max(stalenesses, default=None),
        "longest_wait_s": to_seconds(
            max(compute_inclusion_waits(times_us, relay_count, stop_us - 1), default=0)
        ),
        # A distance of 1 between two inclusions misses no version.
        "longest_wait_versions": max(
            compute_inclusion_waits(versions, relay_count, final_version), default=1
        )
        - 1,
        "starved_relay_count": relay_count - len({relay for relay, _ in versions}),
    }
