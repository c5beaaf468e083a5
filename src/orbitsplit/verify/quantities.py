"""What a study compares between jobs, until training stopped. It reads no record a second time."""

from typing import Any

import numpy as np

from orbitsplit.records import events
from orbitsplit.records.run import Run
from orbitsplit.units import to_seconds
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.measures import compute_inclusion_waits
from orbitsplit.verify.run_records import RunRecords
from orbitsplit.verify.step_tables import Steps


def compute_quantities(records: RunRecords, sent_steps: Steps) -> dict[str, Any]:
    """Return a job's columns of results.csv. docs/reports.md defines them."""
    byte_counts = _count_bytes(records)
    quantities: dict[str, Any] = {
        f"{tier}_byte_count": count for tier, count in byte_counts.items()
    }
    if "model" in records.run.info:
        is_counted = sent_steps.time_us <= records.stop_us
        energy = estimate_energy(
            records.run,
            sent_steps.sensor[is_counted],
            sent_steps.base_version[is_counted],
            byte_counts,
            [
                row
                for row in records.get_rows(events.FramesRepeated)
                if row.time_us <= records.stop_us
            ],
        )
        quantities["sensor_energy_j"] = energy["total_j"]
        quantities["max_sensor_energy_j"] = energy["max_sensor_j"]
    return quantities | _measure_inclusions(records)


def estimate_energy(
    run: Run,
    sensors: IntArray,
    base_versions: IntArray,
    byte_counts: dict[str, int],
    repeats: list[events.FramesRepeated],
) -> dict[str, float]:
    """Apply `[energy]` to the steps that `sensors` sent.

    A sensor is charged its own `repeats`, and of the rest the share of its steps.
    """
    model, forks = run.settings["energy"], run.settings.get("before_fork", [])
    batch_sizes = np.array([phase["training"]["batch_size"] for phase in (*forks, run.settings)])
    phases = np.searchsorted([fork["version"] for fork in forks], base_versions, side="right")
    flop_count = int(batch_sizes[phases].sum()) * run.info["model"]["front_flops_per_clip"]
    parts_j = {
        "transmit_j": byte_counts["sensor_uplink"] * 8e-9 * model["transmit_nj_per_bit"],
        "receive_j": byte_counts["sensor_downlink"] * 8e-9 * model["receive_nj_per_bit"],
        "compute_j": flop_count * 1e-9 * model["compute_nj_per_flop"],
    }
    total_j = sum(parts_j.values())
    step_counts = np.bincount(sensors, minlength=run.names.sensor_count)
    spent_j = np.zeros(len(step_counts))
    for row in repeats:
        spent_j[row.sensor] += 8e-9 * (
            row.sent_byte_count * model["transmit_nj_per_bit"]
            + row.received_byte_count * model["receive_nj_per_bit"]
        )
    spent_j += (total_j - spent_j.sum()) * step_counts / max(len(sensors), 1)
    return parts_j | {
        "total_j": total_j,
        "mean_sensor_j": total_j / run.names.sensor_count,
        "max_sensor_j": float(spent_j.max()),
    }


def _count_bytes(records: RunRecords) -> dict[str, int]:
    links, first_relay = records.transmissions, records.names.satellite_count
    trainings = [
        row for row in records.get_rows(events.TrainingFinished) if row.time_us <= records.stop_us
    ]
    byte_counts = np.where(links.end_us <= records.stop_us, links.byte_count, 0)
    is_uplink, is_downlink = links.source >= first_relay, links.destination >= first_relay
    return {
        "sensor_uplink": sum(row.received_byte_count for row in trainings),
        "sensor_downlink": sum(row.sent_byte_count for row in trainings),
        "relay_uplink": round(byte_counts[is_uplink].sum()),
        "relay_downlink": round(byte_counts[is_downlink].sum()),
        "crosslink": round(byte_counts[~is_uplink & ~is_downlink].sum()),
    }


def _measure_inclusions(records: RunRecords) -> dict[str, Any]:
    relay_count, stop_us = records.names.relay_count, records.stop_us
    final_version = records.final_version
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
