"""The history and the transmission log as JSON Lines."""

import heapq
import itertools
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatch
from operator import attrgetter
from typing import Any, TextIO

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.events import Row
from orbitsplit.records.layout import (
    AVAILABILITY_LOG,
    EVENT_LOG,
    HISTORY_LOG_PATTERN,
    LINK_LOG_PATTERN,
    RELAY_LOG_PATTERN,
)
from orbitsplit.records.names import format_contribution_id, parse_contribution_id
from orbitsplit.records.row_order import sort_history, sort_transmissions
from orbitsplit.records.run import Run
from orbitsplit.records.snapshot import apply_to_snapshot
from orbitsplit.records.watermark import find_short_logs
from orbitsplit.units import NEVER_US, SECOND_US, to_microseconds, to_seconds

Entry = dict[str, Any]

EVENT_NAMES: dict[type[Row], str] = {
    events.RelayAdopted: "version_adopted",
    events.SensorAdopted: "version_adopted",
    events.ReaderAdopted: "version_adopted",
    events.ContributionSent: "contribution_sent",
    events.UploadSent: "upload_sent",
    events.ContributionAcknowledged: "contribution_acknowledged",
    events.ContributionRefused: "contribution_refused",
    events.ContributionLost: "contribution_lost",
    events.ContributionSuperseded: "contribution_superseded",
    events.TrainingStarted: "training_started",
    events.TrainingFinished: "training_finished",
    events.GradientsSent: "gradients_sent",
    events.BatteriesReported: "batteries_reported",
    events.BatteryDepleted: "battery_depleted",
    events.FramesRepeated: "frames_repeated",
    events.ActivationsUnsent: "activations_unsent",
    events.SensorsDepleted: "sensors_depleted",
    events.SensorMoved: "sensor_moved",
    events.StepSent: "step_sent",
    events.StepApplied: "step_applied",
    events.StepRefused: "step_refused",
    events.StepAbandoned: "step_abandoned",
    events.GradientRefused: "gradient_refused",
    events.HandoffStarted: "handoff_started",
    events.HandoffArrived: "handoff_arrived",
    events.TermStarted: "term_started",
    events.ReplicasChanged: "replicas_changed",
    events.FaultFired: "fault_fired",
    events.ColdStarted: "cold_started",
    events.LogsInterrupted: "logs_interrupted",
    events.TrainingStopped: "training_stopped",
    events.BufferChanged: "buffer_changed",
    events.DiskChanged: "disk_changed",
    events.DiskListed: "disk_listed",
    events.TransmissionLost: "transmission_lost",
    events.SensorAvailability: "sensors_available",
    events.StepDelayed: "step_delayed",
    events.TrainingComputed: "training_computed",
}
_LINES_PER_WRITE = 512
_STEP_FIELD_COUNT = len(events.StepRow.__struct_fields__)


def write_history(
    run: Run,
    stream: TextIO,
    links: bool = False,
    contribution: str | None = None,
    fleet: bool = False,
    availability: bool = False,
) -> None:
    """Write the clients' history, the transmissions, one contribution's rows or the `fleet`'s.

    With `availability`, write what the link model logged of the sensors.
    Lines are ordered by time and then by client, so the output does not depend on placement.
    """
    if links + fleet + availability + (contribution is not None) > 1:
        raise InputError("--links, --fleet, --availability and --contribution cannot be combined")
    entries = apply_to_snapshot(
        run, lambda run: _read_entries(run, links, contribution, fleet, availability)
    )
    encoder = msgspec.json.Encoder()
    while batch := list(itertools.islice(entries, _LINES_PER_WRITE)):
        stream.write(encoder.encode_lines(batch).decode())


def _read_entries(
    run: Run, links: bool, contribution: str | None, fleet: bool, availability: bool
) -> Iterator[Entry]:
    if availability:
        patterns = [AVAILABILITY_LOG, RELAY_LOG_PATTERN]
    elif links or fleet:
        patterns = [LINK_LOG_PATTERN, *([EVENT_LOG] if fleet else [])]
    else:
        patterns = [HISTORY_LOG_PATTERN, *([] if contribution is None else [EVENT_LOG])]
    for name in find_short_logs(run.path):
        if any(fnmatch(name, pattern) for pattern in patterns):
            raise InputError(f"{run.path / name} is absent, or lacks rows that were synced")
    entries: Iterator[Entry]
    if links:
        entries = _export_transmissions(run)
    elif availability:
        entries = _export_availability(run)
    elif fleet:
        disk_types = (events.DiskChanged, events.DiskListed, events.BufferChanged)
        disk_rows = sorted(
            (row for row in run.read_link_rows() if isinstance(row, disk_types)),
            key=attrgetter("satellite"),
        )
        lost_rows = sorted(
            (row for row in run.read_link_rows() if isinstance(row, events.TransmissionLost)),
            key=attrgetter("source_node", "destination_node"),
        )
        rows = sorted([*run.read_events(), *disk_rows, *lost_rows], key=attrgetter("time_us"))
        entries = map(_RowFormatter(run).format_row, rows)
    elif contribution is not None:
        entries = iter(_trace_contribution(run, contribution))
    else:
        entries = map(_RowFormatter(run).format_row, sort_history(run.read_history()))
    first_entries = list(itertools.islice(entries, 1))  # Sorting reads every row before the first.
    return itertools.chain(first_entries, entries)


def _export_transmissions(run: Run) -> Iterator[Entry]:
    for row in sort_transmissions(run.read_link_rows()):
        yield {
            "source": run.node_table.format_name(row.source_node),
            "destination": run.node_table.format_name(row.destination_node),
            "start_s": to_seconds(row.time_us),
            "end_s": to_seconds(row.end_us),
            "byte_count": int(row.byte_count) if row.byte_count.is_integer() else row.byte_count,
            "kind": row.kind,
        }


def _export_availability(run: Run) -> Iterator[Entry]:
    measured_rows = sorted(run.read_sensor_link_rows(), key=attrgetter("time_us", "relay"))
    rows: Iterable[Row] = heapq.merge(
        run.read_availability(), measured_rows, key=attrgetter("time_us")
    )
    return map(_RowFormatter(run).format_row, rows)


def _format_periods(row: events.SensorAvailability) -> list[Entry]:
    return [
        {
            "relay": f"relay-{relay}",
            "start_s": to_seconds(start_us),
            "end_s": to_seconds(end_us),
            "training_s": to_seconds(training_us),
        }
        for relay, start_us, end_us, training_us in row.iterate_periods()
    ]


def _trace_contribution(run: Run, contribution_id: str) -> list[Entry]:
    """Return the rows from the adoption of the base version to the version that merged it."""
    relay, base_version = parse_contribution_id(contribution_id)
    merges = [
        (manifest, entry)
        for manifest in run.manifests
        for entry in manifest.get("contributions", ())
        if entry["id"] == contribution_id
    ]
    merged_versions = {manifest["version"] for manifest, _ in merges}

    def is_traced(row: Row) -> bool:
        if isinstance(row, events.ReaderAdopted):
            return row.version in merged_versions
        if getattr(row, "relay", None) != relay:
            return False
        if isinstance(row, events.RelayAdopted):
            return row.version == base_version or row.version in merged_versions
        return getattr(row, "base_version", None) == base_version

    rows = list(filter(is_traced, run.read_history()))
    if not merges and all(isinstance(row, events.RelayAdopted) for row in rows):
        raise InputError(f"{run.path} has no contribution {contribution_id!r}")
    times_us = [row.time_us for row in rows]
    times_us += [to_microseconds(manifest["time_s"]) for manifest, _ in merges]
    first_us, last_us = min(times_us), max(times_us)
    fleet_rows = [row for row in run.read_events() if first_us <= row.time_us <= last_us]
    entries = list(map(_RowFormatter(run).format_row, [*sort_history(rows), *fleet_rows]))
    entries += [
        {
            "time_s": manifest["time_s"],
            "client": "fleet",
            "event": "contribution_merged",
            **entry,
            "version": manifest["version"],
            "digest": manifest["digest"],
        }
        for manifest, entry in merges
    ]
    # At equal times, the merge precedes the adoption of its version.
    return sorted(
        entries, key=lambda entry: (entry["time_s"], entry["event"] != "contribution_merged")
    )


def _convert_time(time_us: int) -> float | None:
    return None if time_us >= NEVER_US else to_seconds(time_us)


def _format_step(row: events.StepRow) -> Entry:
    entry = {
        "time_s": row.time_us / SECOND_US,
        "client": f"sensor-{row.sensor}",
        "event": EVENT_NAMES[type(row)],
        "relay": f"relay-{row.relay}",
        "attachment": row.attachment,
        "base_version": row.base_version,
        "step": row.step,
    }
    for field in row.__struct_fields__[_STEP_FIELD_COUNT:]:
        entry[field] = getattr(row, field)
    return entry


class _RowFormatter:
    """Converts rows to the public names: nodes by name, times in seconds, digests in hex."""

    def __init__(self, run: Run) -> None:
        format_satellite = run.node_table.format_name  # or a server
        # Stored field -> (exported key, conversion). Other fields are exported unchanged.
        self._conversions: dict[str, tuple[str, Callable[[Any], object]]] = {
            "digest": ("digest", bytes.hex),
            "payload_digest": ("payload_digest", bytes.hex),
            **{
                name: (name, lambda items: list(map(bytes.hex, items)))
                for name in ("digests", "stored_digests", "deleted_digests")
            },
            "relay": ("relay", "relay-{}".format),
            "satellite": ("satellite", format_satellite),
            "successor": ("successor", format_satellite),
            "predecessor": ("predecessor", format_satellite),
            "satellites": ("satellites", lambda items: list(map(format_satellite, items))),
            "sensors": ("sensors", lambda items: [f"sensor-{item}" for item in items]),
            "nodes": ("nodes", lambda items: list(map(run.node_table.format_name, items))),
            "source_node": ("source", run.node_table.format_name),
            "destination_node": ("destination", run.node_table.format_name),
            "pass_end_us": ("sets_at_s", _convert_time),
            "busy_us": ("busy_s", to_seconds),
            "end_us": ("end_s", _convert_time),
            # As numbers, 64-bit values would be rounded by JavaScript and jq.
            "checksums": ("checksums", lambda items: [f"{item:016x}" for item in items]),
        }

    def format_row(self, row: Row) -> Entry:
        if isinstance(row, events.StepRow):  # Most rows are steps, so they bypass the loop.
            return _format_step(row)
        entry: Entry = {"time_s": row.time_us / SECOND_US}
        if isinstance(row, events.SensorRow):
            entry.update(client=f"sensor-{row.sensor}", event=EVENT_NAMES[type(row)])
            fields = row.__struct_fields__[2:]
        elif isinstance(row, events.RelayRow):
            entry.update(client=f"relay-{row.relay}", event=EVENT_NAMES[type(row)])
            fields = row.__struct_fields__[2:]
        else:
            client = "reader" if isinstance(row, events.ReaderAdopted) else "fleet"
            entry.update(client=client, event=EVENT_NAMES[type(row)])
            fields = ("version", "digest") if client == "reader" else row.__struct_fields__[1:]
            if isinstance(row, events.HandoffStarted | events.HandoffArrived):
                entry["event"] = entry["event"].replace("handoff", row.mechanism)
                fields = tuple(field for field in fields if field != "mechanism")
            elif isinstance(row, events.SensorAvailability):
                entry["periods"], fields = _format_periods(row), ("end_us",)
        if isinstance(row, events.ContributionRow):
            entry["id"] = format_contribution_id(row.relay, row.base_version)
        for field in fields:
            value = getattr(row, field)
            if field in self._conversions:
                key, convert = self._conversions[field]
                entry[key] = convert(value)
            else:
                entry[field] = value
        if isinstance(row, events.ContributionSent | events.UploadSent):
            entry["peer"] = entry.pop("satellite")
        return entry
