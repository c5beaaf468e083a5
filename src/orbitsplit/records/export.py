"""The history and the transmission log as JSON Lines."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatch
from functools import cache, partial
from typing import Any, NamedTuple, TextIO

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records import events
from orbitsplit.records.checksums import describe_changed_files
from orbitsplit.records.events import Row
from orbitsplit.records.fork_time import read_fork_time_us
from orbitsplit.records.layout import (
    AVAILABILITY_LOG,
    EVENT_LOG,
    HISTORY_LOG_PATTERN,
    LINK_LOG_PATTERN,
    RELAY_LOG_PATTERN,
    find_record_root,
)
from orbitsplit.records.names import format_contribution_id, parse_contribution_id
from orbitsplit.records.readers import collect_garbage_rarely, count_readers, map_in_readers
from orbitsplit.records.row_order import (
    FLEET_LINK_TYPES,
    sort_fleet_rows,
    sort_history,
    sort_transmissions,
)
from orbitsplit.records.run import Run
from orbitsplit.records.snapshot import apply_to_snapshot
from orbitsplit.records.time_partition import TimePartition
from orbitsplit.records.watermark import find_short_logs
from orbitsplit.units import NEVER_US, SECOND_US, to_microseconds, to_seconds

Entry = dict[str, Any]

EVENT_NAMES: dict[type[Row], str] = {
    events.RelayAdopted: "version_adopted",
    events.SensorAdopted: "version_adopted",
    events.ReaderAdopted: "version_adopted",
    events.ContributionSent: "contribution_sent",
    events.NormMeasured: "norm_measured",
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
    events.SensorsDischarged: "sensors_discharged",
    events.SensorsRecharged: "sensors_recharged",
    events.ClipsHeld: "clips_held",
    events.FrontReturned: "front_returned",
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
    events.VotersChanged: "voters_changed",
    events.ContactFaultDrawn: "contact_fault_drawn",
    events.FaultFired: "fault_fired",
    events.TrainingFaultFired: "training_fault_fired",
    events.ColdStarted: "cold_started",
    events.LogsInterrupted: "logs_interrupted",
    events.TrainingStopped: "training_stopped",
    events.BufferChanged: "buffer_changed",
    events.DiskChanged: "disk_changed",
    events.DiskListed: "disk_listed",
    events.TransmissionLost: "transmission_lost",
    events.ContactFailed: "contact_failed",
    events.SensorAvailability: "sensors_available",
    events.StepDelayed: "step_delayed",
    events.TrainingComputed: "training_computed",
}
PERIOD_BYTE_COUNT = 2**19  # of the logs; the rows of such a period are sorted together
_PERIODS_PER_READER = 2
_LINES_PER_BATCH = 512
_STEP_FIELD_COUNT = len(events.StepRow.__struct_fields__)


class _Export(NamedTuple):
    patterns: tuple[str, ...]  # of the logs
    read_rows: Callable[[Run], Iterable[Row]]
    sort_rows: Callable[[list[Row]], Iterable[Row]]  # first by time


def _read_fleet_rows(run: Run) -> Iterator[Row]:
    yield from (row for row in run.read_link_rows() if isinstance(row, FLEET_LINK_TYPES))
    yield from run.read_events()


_HISTORY = _Export((HISTORY_LOG_PATTERN,), Run.read_history, sort_history)
_LINKS = _Export((LINK_LOG_PATTERN,), Run.read_transmissions, sort_transmissions)
_FLEET = _Export((LINK_LOG_PATTERN, EVENT_LOG), _read_fleet_rows, sort_fleet_rows)
_AVAILABILITY = _Export(
    (AVAILABILITY_LOG, RELAY_LOG_PATTERN),
    lambda run: itertools.chain(run.read_availability(), run.read_sensor_link_rows()),
    partial(sorted, key=lambda row: (row.time_us, getattr(row, "relay", -1))),
)


@collect_garbage_rarely()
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
    if contribution is not None:
        entries = apply_to_snapshot(run, lambda run: _trace_contribution(run, contribution))
        stream.write(_encode_lines(entries))
        return
    export = _LINKS if links else _FLEET if fleet else _AVAILABILITY if availability else _HISTORY
    # Every row is read before the first line is written, so a resume cannot mix two histories.
    partition = apply_to_snapshot(run, lambda run: _partition_rows(run, export))
    formatter, periods, reader_count = (
        _RowFormatter(run),
        partition.list_periods(),
        count_readers(run),
    )

    def format_period(period: int) -> str:
        return _encode_lines(
            map(formatter.format_row, export.sort_rows(partition.read_period(period)))
        )

    # A slow consumer must not let the text of all periods accumulate.
    for start in range(0, len(periods), step := _PERIODS_PER_READER * reader_count):
        for text in map_in_readers(format_period, periods[start : start + step], reader_count):
            stream.write(text)


def _partition_rows(run: Run, export: _Export) -> TimePartition:
    _require_whole_logs(run, export.patterns)
    byte_count = sum(
        path.stat().st_size
        for pattern in export.patterns
        for path in find_record_root(run.path, pattern).glob(pattern)
    )
    end_us = to_microseconds(max(run.read_commit_times_s().values(), default=0))
    period_us = end_us * PERIOD_BYTE_COUNT // max(byte_count, 1)
    return TimePartition(_omit_source_rows(run, export.read_rows(run)), max(period_us, SECOND_US))


def _omit_source_rows(run: Run, rows: Iterable[Row]) -> Iterable[Row]:
    end_us = read_fork_time_us(run.path)
    return rows if end_us is None else (row for row in rows if row.time_us < end_us)


def _require_whole_logs(run: Run, patterns: Iterable[str]) -> None:
    for name in find_short_logs(run.path):
        if any(fnmatch(name, pattern) for pattern in patterns):
            message = f"{run.path / name} is absent, or lacks rows that were synced"
            raise InputError("; ".join([message, *describe_changed_files(run.path)]))


def _encode_lines(entries: Iterable[Entry]) -> str:
    iterator, encoder = iter(entries), msgspec.json.Encoder()
    batches = iter(lambda: list(itertools.islice(iterator, _LINES_PER_BATCH)), [])
    return b"".join(map(encoder.encode_lines, batches)).decode()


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
    _require_whole_logs(run, (HISTORY_LOG_PATTERN, EVENT_LOG))
    merges = [
        (manifest, entry)
        for manifest in run.iterate_manifests()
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

    rows = list(filter(is_traced, _omit_source_rows(run, run.read_history())))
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
        self._format_name = cache(run.node_table.format_name)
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
            "voter_sets": (
                "voter_sets",
                lambda sets: [{format_satellite(node): n for node, n in items} for items in sets],
            ),
            "sensors": ("sensors", lambda items: [f"sensor-{item}" for item in items]),
            "nodes": ("nodes", lambda items: list(map(run.node_table.format_name, items))),
            "source_node": ("source", run.node_table.format_name),
            "destination_node": ("destination", run.node_table.format_name),
            "pass_end_us": ("sets_at_s", _convert_time),
            "busy_us": ("busy_s", to_seconds),
            "start_us": ("start_s", to_seconds),
            "end_us": ("end_s", _convert_time),
            # As numbers, 64-bit values would be rounded by JavaScript and jq.
            "checksums": ("checksums", lambda items: [f"{item:016x}" for item in items]),
        }

    def _format_transmission(self, row: events.Transmission) -> Entry:
        return {
            "source": self._format_name(row.source_node),
            "destination": self._format_name(row.destination_node),
            "start_s": to_seconds(row.time_us),
            "end_s": to_seconds(row.end_us),
            "byte_count": int(row.byte_count) if row.byte_count.is_integer() else row.byte_count,
            "kind": row.kind,
        }

    def format_row(self, row: Row) -> Entry:
        if isinstance(row, events.StepRow):  # Most rows are steps, so they bypass the loop.
            return _format_step(row)
        if isinstance(row, events.Transmission):
            return self._format_transmission(row)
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
        elif isinstance(row, events.TrainingComputed) and isinstance(row.type_clip_counts, int):
            del entry["type_clip_counts"]
        return entry
