"""The measures that papers report, computed from a run directory. See docs/reference/reports.md."""

import itertools
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from operator import attrgetter
from typing import Any

import numpy as np

from orbitsplit.experiment.job.history_totals import HistoryTotals, list_uploaded_bytes, sum_history
from orbitsplit.experiment.job.saved_verdict import load_or_compute_verdict
from orbitsplit.experiment.job.takeovers import list_takeovers
from orbitsplit.records import events
from orbitsplit.records.names import parse_contribution_id
from orbitsplit.records.run import Run
from orbitsplit.records.snapshot import apply_to_snapshot
from orbitsplit.scenario.forks import list_forks
from orbitsplit.units import DAY_S, NEVER_US, WATT_HOUR_J, to_microseconds, to_seconds
from orbitsplit.verify.energy import list_battery_wh
from orbitsplit.verify.links import IntArray
from orbitsplit.verify.measures import compute_inclusion_waits

TIER_LABELS = {
    "sensor_uplink": "Sensor to relay",
    "sensor_downlink": "Relay to sensor",
    "relay_uplink": "Relay to satellite",
    "relay_downlink": "Satellite to relay",
    "crosslink": "Crosslinks",
    "station": "Station links",
    "terrestrial": "Terrestrial links",
}
STATION_TIERS = ("station", "terrestrial")  # Only a job with stations reports them.


def compute_measures(run: Run, verdict: Mapping[str, Any] | None = None) -> dict[str, Any]:
    """Return the content of `measures.json`.

    Costs, shares and commit gaps are counted until training stopped. Outcomes and takeovers include
    the drain. `verdict` is the run's `Verdict.to_dict()`; without it, the saved one is used if
    current, or else the run is verified.
    """
    return apply_to_snapshot(run, lambda snapshot: _measure_run(snapshot, verdict))


def _measure_run(run: Run, verdict: Mapping[str, Any] | None) -> dict[str, Any]:
    summary = run.summary or {}
    metrics = list(run.iterate_metrics(("version", "time_s", "macro_recall", "is_drain")))
    measures: dict[str, Any] = {
        key: summary.get(key) for key in ("target_version", "target_time_s")
    }
    if forks := list_forks(run.settings):
        measures["forks"] = forks
    if run.settings["training"]["scheme"] == "central":
        return measures
    checks = (verdict or load_or_compute_verdict(run))["checks"]
    checked = defaultdict(dict, {check["promise"]: check["measures"] for check in checks})
    stop_s = run.read_stop_time_s() or get_end_time_s(run)
    stop_us = to_microseconds(stop_s)
    totals = sum_history(run, [to_microseconds(row["time_s"]) for row in metrics], stop_us)
    inclusions = _Inclusions(run, sum(not row["is_drain"] for row in metrics))
    measures |= _measure_traffic(totals, metrics, bool(run.node_table.stations))
    relays = _measure_relays(run, totals, inclusions, stop_us)
    event_rows = sorted(run.read_events(), key=attrgetter("time_us"))
    return measures | {
        "staleness": _measure_staleness(inclusions.staleness_counts),
        "contributions": _measure_contributions(totals, checked["P5"]),
        "steps": _measure_steps(totals),
        "commit_gaps": checked["P4"],
        "takeovers": list_takeovers(
            event_rows, run.info["pass_window_s"], run.node_table.format_name
        ),
        "sensor_energy": _estimate_energy(run, totals, stop_s),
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
    return list_uploaded_bytes(sum_history(run, list(map(to_microseconds, times_s)), NEVER_US))


def list_class_recalls(metric_row: Mapping[str, Any], is_shared: bool = False) -> dict[int, float]:
    """Return recall by class index, without the classes that have no test clips.

    With local tensors, it is that of the relays' own models and classes, unless `is_shared`.
    """
    prefix = "local_recall_" if "local_recall_0" in metric_row and not is_shared else "recall_"
    return {
        int(index): value
        for column, value in metric_row.items()
        if (index := column.removeprefix(prefix)).isdecimal()
        and value is not None
        and not np.isnan(value)
    }


def count_inclusions(run: Run, version_count: int) -> list[int]:
    """Return, by relay, its contributions to the first `version_count` versions."""
    return _Inclusions(run, version_count).counts


class _Inclusions:
    """The entries of the first `version_count` manifests."""

    def __init__(self, run: Run, version_count: int) -> None:
        relay_count = run.node_table.relay_count
        self.latest_version = 0
        self.staleness_counts: Counter[int] = Counter()
        self.counts, self.weights = [0] * relay_count, [0] * relay_count  # by relay
        self._relays: dict[int, array[int]] = {}  # by version
        for manifest in itertools.islice(run.iterate_manifests(), version_count):
            version = self.latest_version = manifest["version"]
            self._relays[version] = array("i")
            for entry in manifest["contributions"]:
                self.staleness_counts[max(version - 1 - entry["base_version"], 0)] += 1
                if (relay := parse_contribution_id(entry["id"])[0]) < relay_count:
                    self.counts[relay] += 1
                    self.weights[relay] += entry["weight"]
                    self._relays[version].append(relay)

    def iterate_pairs(
        self, convert_version: Callable[[int], int]
    ) -> Iterator[tuple[IntArray, int]]:
        """Yield each version's relays, with `convert_version` of its number."""
        for version, relays in self._relays.items():
            yield np.asarray(relays), convert_version(version)


def _measure_traffic(
    totals: HistoryTotals, metrics: list[dict[str, Any]], has_stations: bool
) -> dict[str, Any]:
    """Return the bytes of each tier until the stop: in total, by kind, and up to each version's commit."""
    by_kind: dict[str, dict[str, int]] = {
        tier: {} for tier in TIER_LABELS if has_stations or tier not in STATION_TIERS
    }
    for (tier, kind), byte_count in sorted(totals.byte_counts.items()):
        by_kind[tier][kind] = round(byte_count)
    cumulative = {
        tier: totals.accumulate_bytes((tier, kind) for kind in kinds)
        for tier, kinds in by_kind.items()
    }
    return {
        "bytes": {tier: sum(kinds.values()) for tier, kinds in by_kind.items()},
        "bytes_by_kind": by_kind,
        "bytes_by_version": [
            {key: row[key] for key in ("version", "time_s", "macro_recall")}
            | {f"{tier}_byte_count": cumulative[tier][index] for tier in by_kind}
            for index, row in enumerate(metrics)
        ],
    }


def _measure_staleness(counts: Counter[int]) -> dict[str, Any]:
    return {
        "mean": _compute_ratio(sum(value * counts[value] for value in counts), counts.total()),
        "max": max(counts, default=None),
        "counts": [counts[value] for value in range(max(counts, default=-1) + 1)],
    }


def _measure_contributions(totals: HistoryTotals, checked: Mapping[str, Any]) -> dict[str, Any]:
    counts, uploads = checked.get("contribution_counts", {}), totals.upload_counts
    outcomes = ("acknowledged", "refused", "lost", "superseded", "open")
    return {f"{outcome}_count": counts.get(outcome, 0) for outcome in outcomes} | {
        "refusals_by_reason": dict(sorted(checked.get("refusal_counts", {}).items())),
        "complete_upload_count": uploads["complete"],
        "accepted_upload_fraction": _compute_ratio(uploads["accepted"], uploads["complete"]),
    }


def _measure_steps(totals: HistoryTotals) -> dict[str, Any]:
    def count_reasons(row_type: type[Any]) -> dict[str, int]:
        items = totals.reason_counts.items()
        return dict(sorted((reason, count) for (key, reason), count in items if key is row_type))

    return {
        "sent_count": totals.row_counts[events.StepSent],
        "applied_count": totals.row_counts[events.StepApplied],
        "refused_by_reason": count_reasons(events.StepRefused),
        "abandoned_by_reason": count_reasons(events.StepAbandoned),
        "gradients_refused_by_reason": count_reasons(events.GradientRefused),
    }


def _measure_relays(
    run: Run, totals: HistoryTotals, inclusions: _Inclusions, end_us: int
) -> list[dict[str, Any]]:
    info, relay_count = run.info, run.node_table.relay_count
    commit_times_s = run.read_commit_times_s()
    versions = inclusions.iterate_pairs(int)
    times_us = inclusions.iterate_pairs(lambda version: to_microseconds(commit_times_s[version]))
    version_waits = compute_inclusion_waits(versions, relay_count, inclusions.latest_version)
    waits_us = compute_inclusion_waits(times_us, relay_count, end_us - 1)
    idle_us = [end_us - totals.training_times_us[relay] for relay in range(relay_count)]
    total_count, total_weight = sum(inclusions.counts), sum(inclusions.weights)
    return [
        {
            "relay": f"relay-{relay}",
            "region": info["region_names"][info["relay_regions"][relay]],
            "inclusion_count": inclusions.counts[relay],
            "inclusion_share": _compute_ratio(inclusions.counts[relay], total_count),
            "weight_share": _compute_ratio(inclusions.weights[relay], total_weight),
            "longest_wait_versions": version_waits[relay],
            "longest_wait_s": to_seconds(waits_us[relay]),
            "idle_time_s": to_seconds(idle_us[relay]),
            "idle_fraction": _compute_ratio(idle_us[relay], end_us),
        }
        for relay in range(relay_count)
    ]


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


def _estimate_energy(run: Run, totals: HistoryTotals, end_s: float) -> dict[str, Any]:
    energy = totals.traffic.estimate_energy(run)
    model = run.settings["energy"]
    fraction = float(
        (totals.traffic.sum_energy_j(run) / (list_battery_wh(run) * WATT_HOUR_J)).max()
    )
    return {
        **energy,
        "max_battery_fraction_per_day": _compute_ratio(fraction * DAY_S, end_s),
        "model": model,
    }


def _compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None
