"""Everything that the checks read from a run directory, loaded once.

Of `summary.json`, only `status`, `transmission_count` and `availability_sha256` are used: to decide
whether work may still be open, and whether the link logs are whole and the job's own.
"""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from operator import attrgetter, itemgetter
from typing import Annotated, TypeVar

import msgspec
import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.records import events, partial_versions
from orbitsplit.records.availability_digest import (
    AVAILABILITY_DIGEST_KEY,
    compute_availability_digest,
)
from orbitsplit.records.format_history import read_format_history
from orbitsplit.records.layout import CONTACTS_FILE, RUN_FILE, SCENARIO_FILE, VERSION_DIRECTORY
from orbitsplit.records.names import format_contribution_id
from orbitsplit.records.row_tables import RowStore, RowTable
from orbitsplit.records.run import Run
from orbitsplit.records.scheduled_rounds import DriverRow
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import resolve_files
from orbitsplit.scenario.sections.network import DEFAULT_SLOT_MS
from orbitsplit.units import NEVER_US, to_microseconds, to_seconds
from orbitsplit.verify.availability import Availability
from orbitsplit.verify.cycle import compute_round_trip_us
from orbitsplit.verify.faults import FaultTimeline, Loss
from orbitsplit.verify.interruptions import Interruptions
from orbitsplit.verify.intervals import Interval
from orbitsplit.verify.links import Contacts, collect_transmissions, load_contacts
from orbitsplit.verify.measures import Adoption, list_commit_times
from orbitsplit.verify.roles import Roles
from orbitsplit.verify.verdict import RunState

RowType = TypeVar("RowType", bound=events.Row)
Count = Annotated[int, msgspec.Meta(ge=1)]
PayloadKey = tuple[str, str]  # contribution id and payload digest in hex


class RunFacts(msgspec.Struct):
    """The keys of `run.json` that the checks use."""

    satellite_count: int
    relay_count: int
    sensor_count: int
    relay_regions: list[int]
    pass_window_s: float
    buffer_names: list[str]
    training_duration_s: float
    update_byte_count: int
    version_byte_count: int
    round_duration_s: float | None = None  # None in early formats
    slot_ms: Annotated[int, msgspec.Meta(ge=1)] = DEFAULT_SLOT_MS
    frozen_names: list[str] = []
    wide_buffer_names: list[str] = []
    fine_buffer_names: list[str] = []
    parameter_roles: ParameterRoles = NO_ROLES
    parameter_aliases: dict[str, str] = {}
    planned_pass_counts: dict[Annotated[str, msgspec.Meta(pattern=r"^\d+\.\d+$")], Count] = {}
    region_names: list[str] = []
    station_antenna_counts: list[int | None] = []
    max_staleness_versions: Annotated[int, msgspec.Meta(ge=0)] = 0  # the value of "auto"
    format_1_stop_time_s: float | None = None  # only in a continued run of format 1
    contacts_start_us: int = 0  # Before it, an earlier release may have had other contacts and W.


class ManifestEntry(msgspec.Struct, gc=False):
    id: str
    relay: str | int
    base_version: int
    weight: int
    payload_digest: str
    clip_count: int

    def parse_relay(self) -> int | None:
        digits = str(self.relay).removeprefix("relay-")
        return int(digits) if digits.isdecimal() else None


class Manifest(msgspec.Struct):
    version: int
    digest: str
    parent_digest: str | None
    time_s: float
    contributions: list[ManifestEntry]


class RunRecords:
    def __init__(self, run: Run) -> None:
        self.run = run
        self.node_table = run.node_table
        self.facts = _convert_file(run, RUN_FILE, run.info, RunFacts)
        # Not `load_scenario`: the job's input files need not exist where it is verified.
        settings = resolve_files((), run.settings, run.path.absolute())
        scenario = _convert_file(run, SCENARIO_FILE, settings, Scenario)
        scenario = scenario.resolve_staleness(self.facts.max_staleness_versions)
        self.scenario = scenario.resolve_slot(min(self.facts.slot_ms, DEFAULT_SLOT_MS))
        self.format_history = read_format_history(run.info)
        self.pass_window_us = to_microseconds(self.facts.pass_window_s)
        self.slot_us = self.scenario.links.get_slot_us()

        # A live job's files grow, so each is read before the files that record its causes.
        self.state = _read_state(run)
        self.is_finished = self.state == "finished"
        watermark = None if self.is_finished else run.read_watermark()
        self.manifests: dict[int, Manifest] = {}
        self.manifest_errors: list[str] = []
        self._file_digests: dict[int, str | None] = {}
        self._read_manifests()
        self._read_link_rows()
        self.inferred_gradients: list[events.GradientsSent] = []  # absent from their relays' logs
        self._driver_rows: list[DriverRow] = []  # Formats 1 to 3 have none.
        history = run.read_history(self.inferred_gradients, self._driver_rows)
        self._store = RowStore(itertools.chain(history, _read_sorted_events(run)))

        self.interruptions = Interruptions(
            self.get_rows(events.LogsInterrupted)
            + ([watermark.create_interruption(NEVER_US)] if watermark else []),
            self._store.get_groups().values(),
        )
        # The periods of faults beyond the promises that the logs do not show. A test adds some.
        self.exempt_periods: list[Interval] = []
        if self.facts.contacts_start_us:
            self.exempt_periods.append((0, self.facts.contacts_start_us))
        self.latest_version = max(self.manifests, default=0)
        self.faults = FaultTimeline(
            self.get_rows(events.FaultFired), self.get_rows(events.ColdStarted), self.node_table
        )
        self._close_times_us = [to_microseconds(item.time_s) for item in self.manifests.values()]
        self._version_numbers = list(self.manifests)
        # Cells run ahead of the global clock, so their rows do not show how far it has advanced.
        self.end_us = max([int(self.transmissions.start_us.max(initial=0)), *self._close_times_us])
        stops = self.get_rows(events.TrainingStopped)
        if self.state != "unfinished":
            last_rows = stops[-1:] + self.get_rows(events.ReaderAdopted)[-1:]
            self.end_us = max([self.end_us, *(row.time_us for row in last_rows)])
        self.stop_us = stops[-1].time_us if stops else self.end_us

    def get_rows(self, row_type: type[RowType]) -> list[RowType]:
        """Return history rows in each client's own order, or `events.log` rows in time order."""
        return self._store.get_rows(row_type)

    def get_table(self, row_type: type[RowType]) -> RowTable[RowType]:
        """Return the same rows as columns. Use this for steps, gradients and sensors' adoptions."""
        return self._store.get_table(row_type)

    @cached_property
    def contacts(self) -> Contacts | None:
        """The contacts that really opened, or None if `contacts.csv` is absent."""
        path = self.run.path / CONTACTS_FILE
        # A job that was interrupted while it wrote the file has left only a part of it.
        is_partial = self.interruptions.has_gap(NEVER_US - 1, NEVER_US)
        return load_contacts(path, self.node_table) if path.exists() and not is_partial else None

    @cached_property
    def crosslink_kbit_s(self) -> float:
        """The median rate of the real crosslinks. A contact plan can override the scenario's."""
        contacts, node_table = self.contacts, self.node_table
        if node_table.has_ground_core:
            return self.scenario.links.terrestrial_kbit_s
        rates = contacts.select_crosslinks(node_table).kbit_s if contacts else np.empty(0)
        rates = rates[rates > 0]
        return float(np.median(rates)) if len(rates) else self.scenario.links.crosslink_kbit_s

    @cached_property
    def roles(self) -> Roles:
        return Roles(
            self.get_rows(events.TermStarted),
            self.get_rows(events.ReplicasChanged),
            self.transmissions,
            self.contacts,
            self.node_table,
            self.pass_window_us,
        )

    @cached_property
    def has_foreign_availability(self) -> bool:
        """Whether the log differs from the one with which the job ended."""
        digest = (self.run.summary or {}).get(AVAILABILITY_DIGEST_KEY)
        return bool(digest) and digest != compute_availability_digest(self.run.read_availability())

    @cached_property
    def availability(self) -> Availability:
        """A real training counts, as the log's do, from one round trip after its sensors were there."""
        round_trip_us = compute_round_trip_us(self.scenario, "sensor")
        delays = (row for row in self._driver_rows if isinstance(row, events.StepDelayed))
        return Availability(
            () if self.has_foreign_availability else self.run.read_availability(),
            (
                (row.relay, (start_us, row.time_us + round_trip_us))
                for start_us, row in self.iterate_trainings()
                if row.clip_count
            ),
            ((row.relay, (row.time_us, row.end_us)) for row in delays),
            to_microseconds(self.facts.training_duration_s),
            self.stop_us,
        )

    def iterate_trainings(self) -> Iterator[tuple[int, events.TrainingFinished]]:
        """Yield each training that has ended, with its start."""
        starts_us: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
        for started in self.get_rows(events.TrainingStarted):
            bisect.insort(starts_us[started.relay, started.base_version], started.time_us)
        for row in self.get_rows(events.TrainingFinished):
            own_us = starts_us[row.relay, row.base_version]
            if index := bisect.bisect_left(own_us, row.time_us):
                yield own_us[index - 1], row

    @cached_property
    def involved_losses(self) -> list[Loss]:
        """The losses of satellites that were involved then, or within the W/2 of recovery."""
        return [
            loss
            for loss in self.faults.list_losses()
            if self.roles.is_involved(
                loss.satellite, loss.time_us, loss.time_us + self.pass_window_us // 2
            )
        ]

    @cached_property
    def commit_times_us(self) -> dict[int, int]:
        """By version, when any client first saw it or a later one. Version 0 has time 0."""
        # A sensor sees only what its relay has adopted.
        rows: list[Adoption] = [
            *self.get_rows(events.ReaderAdopted),
            *self.get_rows(events.RelayAdopted),
        ]
        sightings = list_commit_times(rows)
        times_us = {0: 0}
        for version in sorted({*self.manifests, *(number for _, number in sightings)} - {0}):
            index = bisect.bisect_left(sightings, version, key=itemgetter(1))
            # The reader saves a version before it logs that, so a kill can remove its row.
            times_us[version] = (
                sightings[index][0]
                if index < len(sightings)
                else max(to_microseconds(self.manifests[version].time_s), *times_us.values())
            )
        return times_us

    @cached_property
    def training_starts_us(self) -> dict[tuple[int, int], int]:
        """By relay and base version, the first start of training."""
        rows = self.get_rows(events.TrainingStarted)
        return {(row.relay, row.base_version): row.time_us for row in reversed(rows)}

    @cached_property
    def sent_contributions(self) -> dict[PayloadKey, events.ContributionSent]:
        """The first `contribution_sent` row of each payload."""
        rows = self.get_rows(events.ContributionSent)
        return {get_payload_key(row): row for row in reversed(rows)}

    @cached_property
    def computed_trainings(self) -> dict[tuple[int, int], list[events.TrainingComputed]]:
        """The workers' results, by relay and base version."""
        groups = defaultdict(list)
        for row in self._driver_rows:
            if isinstance(row, events.TrainingComputed):
                groups[row.relay, row.base_version].append(row)
        return dict(groups)

    def count_payload_bytes(self, key: PayloadKey) -> int:
        """Return the payload's size. With the user's codec, that is the size of a worker's result.

        Without that row, as before format 4, it is the size that the relay has recorded.
        """
        sent = self.sent_contributions.get(key)
        if sent is None or self.scenario.training.update_codec_factory is None:
            release = self.run.earlier_release
            is_earlier = sent and sent.time_us < self.format_history.current_start_us
            return (release if release and is_earlier else self.facts).update_byte_count
        rows = self.computed_trainings.get((sent.relay, sent.base_version), ())
        sizes = (row.byte_count for row in rows if row.payload_digest == sent.payload_digest)
        return next(sizes, sent.byte_count)

    @cached_property
    def max_payload_byte_count(self) -> int:
        """Of the merged payloads. A codec's declared bound can be far above every real size."""
        sizes = map(self.count_payload_bytes, self.merged_versions)
        return max(sizes, default=self.facts.update_byte_count)

    def find_sent_row(self, entry: ManifestEntry) -> events.ContributionSent | None:
        """Return the first row that sent `entry`, or else the first that sent its payload.

        Two trainings from one base, with different clip counts, can give the same payload.
        """
        key = (entry.id, entry.payload_digest)
        first = self.sent_contributions.get(key)
        if first is None or first.clip_count == entry.clip_count:
            return first
        rows = self.get_rows(events.ContributionSent)
        matches = (
            row
            for row in rows
            if row.clip_count == entry.clip_count and get_payload_key(row) == key
        )
        return next(matches, first)

    @cached_property
    def merged_versions(self) -> dict[PayloadKey, int]:
        """The version whose manifest lists each payload."""
        return {
            (entry.id, entry.payload_digest): manifest.version
            for manifest in self.manifests.values()
            for entry in manifest.contributions
        }

    @cached_property
    def uploads(self) -> dict[PayloadKey, list[events.UploadSent]]:
        uploads = defaultdict(list)
        for row in self.get_rows(events.UploadSent):
            uploads[get_payload_key(row)].append(row)
        return dict(uploads)

    @cached_property
    def final_version(self) -> int:
        """The version that the job's results describe. A later round may close before the stop."""
        version = self.run.final_version
        return self.find_latest_version(self.stop_us) if version is None else version

    def find_latest_version(self, time_us: int) -> int:
        """Return the last version whose round had closed by `time_us`."""
        index = bisect.bisect_right(self._close_times_us, time_us)
        return self._version_numbers[index - 1] if index else 0

    def find_next_close_us(self, time_us: int) -> int:
        """Return when the first round closed after `time_us`, or NEVER_US."""
        index = bisect.bisect_right(self._close_times_us, time_us)
        return self._close_times_us[index] if index < len(self._close_times_us) else NEVER_US

    def find_halt_us(self, cold_start_us: int) -> int:
        """Return how far the clock had advanced before it jumped ahead to `cold_start_us`."""
        times_us = self.transmissions.start_us
        return int(times_us[times_us < cold_start_us].max(initial=0))

    def has_work_gap(self, relay: int, base_version: int, end_us: int) -> bool:
        """Return whether `relay` may have lost rows of its work on `base_version` by `end_us`."""
        base = self.manifests.get(base_version)
        return base is not None and self.interruptions.has_relay_gap(
            relay, to_microseconds(base.time_s), end_us
        )

    def has_entry_gap(self, manifest: Manifest, entry: ManifestEntry) -> bool:
        """Return whether the relay of `entry` may have lost rows before the round closed."""
        relay = entry.parse_relay()
        return relay is not None and self.has_work_gap(
            relay, entry.base_version, to_microseconds(manifest.time_s)
        )

    def read_version_file(self, version: int) -> bytes | None:
        try:
            return self.run.get_version_path(version).read_bytes()
        except FileNotFoundError:
            return None

    def compute_version_digest(self, version: int) -> str | None:
        """Return the SHA-256 of the file in `versions/`, or None if it is absent."""
        if version not in self._file_digests:
            data = self.read_version_file(version)
            self._file_digests[version] = None if data is None else compute_hex_digest(data)
        return self._file_digests[version]

    def read_intact_version(self, version: int) -> bytes | None:
        """Return the file in `versions/` if it has the digest of its manifest."""
        manifest = self.manifests.get(version)
        is_intact = manifest and self.compute_version_digest(version) == manifest.digest
        return self.read_version_file(version) if is_intact else None

    def _read_link_rows(self) -> None:
        disk_rows: list[events.DiskChanged | events.DiskListed] = []

        def divert_disk_rows() -> Iterator[events.Row]:  # The order across their types matters.
            for row in self.run.read_link_rows():
                if type(row) is events.DiskChanged or type(row) is events.DiskListed:
                    disk_rows.append(row)
                elif type(row) is not events.SensorAvailability:  # `availability` streams those.
                    yield row

        store = RowStore(divert_disk_rows())
        self.transmissions = collect_transmissions(store.get_table(events.Transmission))
        self.lost_rows = store.get_rows(events.TransmissionLost)
        self.buffer_rows = store.get_rows(events.BufferChanged)
        self.disk_rows = sorted(disk_rows, key=attrgetter("time_us"))

    def _read_manifests(self) -> None:
        for path in self.run.list_manifest_paths():
            try:
                manifest = msgspec.json.decode(path.read_bytes(), type=Manifest)
            except msgspec.DecodeError as error:
                self.manifest_errors.append(f"{VERSION_DIRECTORY}/{path.name} is invalid: {error}")
                continue
            if manifest.version != int(path.stem) or manifest.version in self.manifests:
                self.manifest_errors.append(
                    f"{VERSION_DIRECTORY}/{path.name} is a second manifest of version {manifest.version}"
                )
            else:
                self.manifests[manifest.version] = manifest


def get_payload_key(row: events.ContributionRow) -> PayloadKey:
    return format_contribution_id(row.relay, row.base_version), row.payload_digest.hex()


def compute_hex_digest(data: bytes) -> str:
    return partial_versions.hash_blob(data).hex()


def describe_earlier_contacts(start_us: int) -> str:
    return f"before {format_time(start_us)}, when an earlier release may have had other contacts"


def format_time(time_us: float) -> str:
    return f"{to_seconds(time_us):.6f}".rstrip("0").rstrip(".") + " s"


def _read_sorted_events(run: Run) -> Iterator[events.Row]:
    """A generator, so that a live job's `events.log` is read after its history."""
    yield from sorted(run.read_events(), key=attrgetter("time_us"))


def _read_state(run: Run) -> RunState:
    summary = run.summary
    if summary is None:
        return "unfinished"
    return "failed" if summary.get("status") == "failed" else "finished"


Converted = TypeVar("Converted")


def _convert_file(run: Run, name: str, content: object, target: type[Converted]) -> Converted:
    try:
        return msgspec.convert(content, target)
    except msgspec.ValidationError as error:
        raise InputError(f"{run.path / name}: {error}") from error
