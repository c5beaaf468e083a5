"""The measures that papers report, computed from a run directory. See docs/reports.md."""

import bisect
import itertools
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import Any

import numpy as np

from orbitsplit.experiment.saved_verdict import load_or_compute_verdict
from orbitsplit.experiment.takeovers import list_takeovers
from orbitsplit.records import events
from orbitsplit.records.names import parse_contribution_id
from orbitsplit.records.row_tables import RowStore
from orbitsplit.records.run import Run
from orbitsplit.records.snapshot import apply_to_snapshot
from orbitsplit.scenario.forks import list_forks
from orbitsplit.units import WATT_HOUR_J, to_microseconds, to_seconds
from orbitsplit.verify.energy import (
    TRAFFIC_ROW_TYPES,
    SensorTraffic,
    Traffic,
    list_sensor_traffic,
)
from orbitsplit.verify.measures import compute_inclusion_waits

TIER_LABELS = {
    "sensor_uplink": "Sensor to relay",
    "sensor_downlink": "Relay to sensor",
    "relay_uplink": "Relay to satellite",
    "relay_downlink": "Satellite to relay",
    "crosslink": "Crosslinks",
}
DAY_S = 86400.0


def compute_measures(run: Run, verdict: Mapping[str, Any] | None = None) -> dict[str, Any]:
    """Return the content of `measures.json`.

    Costs, shares and commit gaps are counted until training stopped. Outcomes and takeovers include
    the drain. `verdict` is the run's `Verdict.to_dict()`; without it, the saved one is used if
    current, or else the run is verified.
    """
    return apply_to_snapshot(run, lambda snapshot: _measure_run(snapshot, verdict))


def _measure_run(run: Run, verdict: Mapping[str, Any] | None) -> dict[str, Any]:
    summary, metrics = run.summary or {}, run.metrics
    measures: dict[str, Any] = {
        key: summary.get(key) for key in ("target_version", "target_time_s")
    }
    if forks := list_forks(run.settings):
        measures["forks"] = forks
    if run.settings["training"]["scheme"] == "central":
        return measures
    checks = (verdict or load_or_compute_verdict(run))["checks"]
    checked = defaultdict(dict, {check["promise"]: check["measures"] for check in checks})
    rows = RowStore(run.read_history())
    stop_s = run.read_stop_time_s() or get_end_time_s(run)
    stop_us = to_microseconds(stop_s)
    manifests = run.manifests[: len(run.training_metrics)]
    sensor_traffic = list_sensor_traffic(run, rows.get_table)
    measures |= _measure_traffic(run, sensor_traffic, metrics, stop_us)
    relays = _measure_relays(run, rows, manifests, stop_us)
    event_rows = sorted(run.read_events(), key=attrgetter("time_us"))
    return measures | {
        "staleness": _measure_staleness(manifests),
        "contributions": _measure_contributions(rows, checked["P5"]),
        "steps": _measure_steps(rows),
        "commit_gaps": checked["P4"],
        "takeovers": list_takeovers(
            event_rows, run.info["pass_window_s"], run.node_table.format_name
        ),
        "sensor_energy": _estimate_energy(run, rows, sensor_traffic, stop_s),
        "regions": _summarize_regions(relays, run.info["region_names"]),
        "relays": relays,
    }


def get_end_time_s(run: Run) -> float:
    """Return the job's last simulated time, also if it is live or was interrupted."""
    times_s, status = [(run.summary or {}).get("simulated_time_s")], run.status or {}
    if not status.get("is_ahead_of_records"):
        times_s.append(status.get("time_s"))
    times_s += run.read_commit_times_s().values()
    return float(max(time_s or 0 for time_s in times_s))


def count_uploaded_bytes(run: Run, times_s: list[float]) -> list[int]:
    """Return the bytes that sensors and relays had uploaded at each of the ascending `times_s`."""
    times_us = [to_microseconds(time_s) for time_s in times_s]
    byte_counts = np.zeros(len(times_us) + 1)
    rows = RowStore(row for row in run.read_history() if type(row) in TRAFFIC_ROW_TYPES)
    for part in list_sensor_traffic(run, rows.get_table)["sensor_uplink"]:
        indices = np.searchsorted(times_us, part.times_us)
        byte_counts += np.bincount(indices, part.byte_counts, len(byte_counts))
    relay_nodes = run.node_table.relays
    for link in run.read_transmissions():
        if link.source_node in relay_nodes and link.kind == "upload":
            byte_counts[bisect.bisect_left(times_us, link.end_us)] += link.byte_count
    return [round(byte_count) for byte_count in itertools.accumulate(byte_counts[:-1])]


def list_class_recalls(metric_row: Mapping[str, Any]) -> dict[int, float]:
    """Return recall by class index, without the classes that have no test clips."""
    return {
        int(index): value
        for column, value in metric_row.items()
        if (index := column.removeprefix("recall_")).isdecimal()
        and value is not None
        and not np.isnan(value)
    }


def _measure_traffic(
    run: Run, sensor_traffic: dict[str, list[Traffic]], metrics: list[dict[str, Any]], stop_us: int
) -> dict[str, Any]:
    """Return the bytes of each tier until `stop_us`: in total, by kind, and up to each version's commit."""
    # End, bytes, end, bytes...
    transfers: defaultdict[tuple[str, str], array[float]] = defaultdict(lambda: array("d"))
    relay_nodes = run.node_table.relays
    for row in run.read_transmissions():
        if row.source_node in relay_nodes:
            tier = "relay_uplink"
        else:
            tier = "relay_downlink" if row.destination_node in relay_nodes else "crosslink"
        transfers[tier, row.kind].extend((row.end_us, row.byte_count))
    commits_us = [to_microseconds(row["time_s"]) for row in metrics]
    by_kind: dict[str, dict[str, int]] = {tier: {} for tier in TIER_LABELS}
    cumulative = {tier: np.zeros(len(metrics) + 1) for tier in TIER_LABELS}
    columns = [
        (tier, "step", part.times_us, part.byte_counts.astype(np.float64))
        for tier, parts in sensor_traffic.items()
        for part in parts
        if len(part.times_us)
    ]
    for (tier, kind), values in sorted(transfers.items()):
        columns.append((tier, kind, np.asarray(values)[::2], np.asarray(values)[1::2]))
    for tier, kind, ends_us, byte_counts in columns:
        byte_count = round(byte_counts[ends_us <= stop_us].sum())
        by_kind[tier][kind] = by_kind[tier].get(kind, 0) + byte_count
        rounds = np.searchsorted(commits_us, ends_us)
        cumulative[tier] += np.bincount(rounds, byte_counts, len(metrics) + 1).cumsum()
    return {
        "bytes": {tier: sum(kinds.values()) for tier, kinds in by_kind.items()},
        "bytes_by_kind": by_kind,
        "bytes_by_version": [
            {key: row[key] for key in ("version", "time_s", "macro_recall")}
            | {f"{tier}_byte_count": round(cumulative[tier][index]) for tier in TIER_LABELS}
            for index, row in enumerate(metrics)
        ],
    }


def _measure_staleness(manifests: list[dict[str, Any]]) -> dict[str, Any]:
    values = [
        max(manifest["version"] - 1 - entry["base_version"], 0)
        for manifest in manifests
        for entry in manifest["contributions"]
    ]
    return {
        "mean": _compute_ratio(sum(values), len(values)),
        "max": max(values, default=None),
        "counts": np.bincount(np.array(values, dtype=int)).tolist(),
    }


def _measure_contributions(rows: RowStore, checked: Mapping[str, Any]) -> dict[str, Any]:
    get_key = attrgetter("relay", "base_version", "payload_digest")
    uploaded = {get_key(row) for row in rows.get_rows(events.UploadSent) if row.is_last_part}
    accepted = uploaded.intersection(map(get_key, rows.get_rows(events.ContributionAcknowledged)))
    counts = checked.get("contribution_counts", {})
    outcomes = ("acknowledged", "refused", "lost", "superseded", "open")
    return {f"{outcome}_count": counts.get(outcome, 0) for outcome in outcomes} | {
        "refusals_by_reason": dict(sorted(checked.get("refusal_counts", {}).items())),
        "complete_upload_count": len(uploaded),
        "accepted_upload_fraction": _compute_ratio(len(accepted), len(uploaded)),
    }


def _measure_steps(rows: RowStore) -> dict[str, Any]:
    def count_reasons(row_type: type[Any]) -> dict[str, int]:
        return dict(sorted(Counter(row.reason for row in rows.get_rows(row_type)).items()))

    return {
        "sent_count": len(rows.get_table(events.StepSent)),
        "applied_count": len(rows.get_table(events.StepApplied)),
        "refused_by_reason": count_reasons(events.StepRefused),
        "abandoned_by_reason": count_reasons(events.StepAbandoned),
        "gradients_refused_by_reason": count_reasons(events.GradientRefused),
    }


def _measure_relays(
    run: Run, rows: RowStore, manifests: list[dict[str, Any]], end_us: int
) -> list[dict[str, Any]]:
    info, relay_count = run.info, run.node_table.relay_count
    inclusion_counts, weights = [0] * relay_count, [0] * relay_count
    versions, times_us = [], []
    commit_times_s = run.read_commit_times_s()
    for manifest in manifests:
        for entry in manifest["contributions"]:
            relay, _ = parse_contribution_id(entry["id"])
            if relay < relay_count:
                inclusion_counts[relay] += 1
                weights[relay] += entry["weight"]
                versions.append((relay, manifest["version"]))
                times_us.append((relay, to_microseconds(commit_times_s[manifest["version"]])))
    latest_version = manifests[-1]["version"] if manifests else 0
    version_waits = compute_inclusion_waits(versions, relay_count, latest_version)
    waits_us = compute_inclusion_waits(times_us, relay_count, end_us - 1)

    idle_us = [end_us - time_us for time_us in _sum_training_times_us(run, rows, end_us)]
    total_weight = sum(weights)
    return [
        {
            "relay": f"relay-{relay}",
            "region": info["region_names"][info["relay_regions"][relay]],
            "inclusion_count": inclusion_counts[relay],
            "inclusion_share": _compute_ratio(inclusion_counts[relay], len(versions)),
            "weight_share": _compute_ratio(weights[relay], total_weight),
            "longest_wait_versions": version_waits[relay],
            "longest_wait_s": to_seconds(waits_us[relay]),
            "idle_time_s": to_seconds(idle_us[relay]),
            "idle_fraction": _compute_ratio(idle_us[relay], end_us),
        }
        for relay in range(relay_count)
    ]


def _sum_training_times_us(run: Run, rows: RowStore, end_us: int) -> list[int]:
    """Return each relay's. A round without a `TrainingFinished` row lasted until a crash or `end_us`."""
    node_table, relay_count = run.node_table, run.node_table.relay_count
    ends_us = [[end_us] for _ in range(relay_count)]
    for row in rows.get_rows(events.TrainingFinished):
        ends_us[row.relay].append(row.time_us)
    for event in run.read_events():
        nodes: Iterable[int] = ()
        if isinstance(event, events.ColdStarted):
            nodes = node_table.relays
        elif isinstance(event, events.FaultFired) and event.kind == "crash":
            nodes = event.nodes
        for node in nodes:
            if node_table.is_relay(node):
                ends_us[node_table.get_relay_index(node)].append(event.time_us)
    ends_us, totals_us = list(map(sorted, ends_us)), [0] * relay_count
    for start in rows.get_rows(events.TrainingStarted):
        if start.sensor_count and start.time_us < end_us:
            times_us = ends_us[start.relay]
            finish_us = times_us[bisect.bisect_right(times_us, start.time_us)]
            totals_us[start.relay] += finish_us - start.time_us
    return totals_us


def _summarize_regions(relays: list[dict[str, Any]], names: list[str]) -> list[dict[str, Any]]:
    members: dict[str, list[dict[str, Any]]] = {name: [] for name in names}
    for relay in relays:
        members[relay["region"]].append(relay)

    def sum_column(region: str, column: str) -> float:
        return float(sum(relay[column] or 0 for relay in members[region]))

    return [
        {
            "region": region,
            "relay_count": len(group),
            "mean_inclusion_count": sum_column(region, "inclusion_count") / len(group),
            "inclusion_share": sum_column(region, "inclusion_share"),
            "weight_share": sum_column(region, "weight_share"),
            "longest_wait_versions": max(relay["longest_wait_versions"] for relay in group),
            "longest_wait_s": max(relay["longest_wait_s"] for relay in group),
            "idle_fraction": sum_column(region, "idle_fraction") / len(group),
        }
        for region, group in members.items()
        if group
    ]


def _estimate_energy(
    run: Run, rows: RowStore, traffic: dict[str, list[Traffic]], end_s: float
) -> dict[str, Any]:
    energy = SensorTraffic(run, rows.get_table, to_microseconds(end_s)).estimate_energy(run)
    model = run.settings["energy"]
    fraction = energy["max_sensor_j"] / (model["battery_wh"] * WATT_HOUR_J)
    return {
        **energy,
        "max_battery_fraction_per_day": _compute_ratio(fraction * DAY_S, end_s),
        "model": model,
    }


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None
