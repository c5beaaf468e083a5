"""What the checks keep in memory of a whole run, and where its other rows are.

Of `summary.json`, only `status`, `transmission_count` and `availability_sha256` are used: to decide
whether work may still be open, and whether the link logs are whole and the job's own.
"""

import bisect
import contextlib
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from operator import attrgetter, itemgetter
from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np

from orbitsplit.errors import InputError
from orbitsplit.learning.merge.step_gains import NO_ROLES, ParameterRoles
from orbitsplit.records import events
from orbitsplit.records.arrivals import ArrivalTable, read_arrivals
from orbitsplit.records.format_history import read_format_history
from orbitsplit.records.layout import (
    HISTORY_LOG_PATTERN,
    LINK_LOG_PATTERN,
    READER_LOG,
    RELAY_LOG_PATTERN,
    RUN_FILE,
    SCENARIO_FILE,
    VERSION_DIRECTORY,
    find_record_root,
)
from orbitsplit.records.log import chain_rows, merge_batches, read_frame_range
from orbitsplit.records.readers import map_in_readers, map_small_items
from orbitsplit.records.row_tables import RowTable
from orbitsplit.records.run import LogReader, Run
from orbitsplit.records.scheduled_rounds import resolve_schedules
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.files import resolve_files
from orbitsplit.scenario.sections.network import DEFAULT_SLOT_MS
from orbitsplit.units import NEVER_US, to_microseconds
from orbitsplit.verify.adoptions import AdoptionLog
from orbitsplit.verify.faults import FaultTimeline
from orbitsplit.verify.interruptions import Interruptions
from orbitsplit.verify.links import IntArray, Transmissions, collect_transmissions
from orbitsplit.verify.log_scan import LogScan, RangeTable, ScanContext
from orbitsplit.verify.manifests import ManifestEntry, ManifestHeader, VersionEntry, read_header
from orbitsplit.verify.measures import Adoption, list_commit_times
from orbitsplit.verify.moves import Moves
from orbitsplit.verify.verdict import RunState
from orbitsplit.verify.window_plan import WindowPlan, count_window_versions

RowType = TypeVar("RowType", bound=events.Row)
Item = TypeVar("Item")
Result = TypeVar("Result")
Count = Annotated[int, msgspec.Meta(ge=1)]

# A live job's files grow, so each is read before the files that record its causes.
_SCAN_ORDER = (LINK_LOG_PATTERN, READER_LOG, RELAY_LOG_PATTERN, HISTORY_LOG_PATTERN)


class SensorTypeFacts(msgspec.Struct):
    """Each list has an item for each phase of a fork."""

    step_message_byte_counts: list[dict[str, Count]]
    sensor_step_flop_counts: list[int]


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
    # The value of "auto". Before format 6, a job without stations and carriers omits it.
    max_staleness_versions: Annotated[int, msgspec.Meta(ge=0)] | None = None
    sensor_clip_counts: list[Annotated[int, msgspec.Meta(ge=0)]] = []  # only with local epochs
    sensor_battery_wh: list[Annotated[float, msgspec.Meta(gt=0)] | None] = []  # if it has its own
    sensor_types: list[SensorTypeFacts] = []
    sensor_type_indices: list[Annotated[int, msgspec.Meta(ge=0)]] = []
    format_1_stop_time_s: float | None = None  # only in a continued run of format 1
    contacts_start_us: int = 0  # Before it, an earlier release may have had other contacts and W.


class RunIndex:
    def __init__(self, run: Run, process_limit: int = 1) -> None:
        self.run = run
        self.node_table = run.node_table
        self.facts = _convert_file(run, RUN_FILE, run.info, RunFacts)
        # Not `load_scenario`: the job's input files need not exist where it is verified.
        settings = resolve_files((), run.settings, run.path.absolute())
        scenario = _convert_file(run, SCENARIO_FILE, settings, Scenario)
        scenario = scenario.resolve_staleness(self._find_max_staleness(scenario))
        scenario = scenario.resolve_onboard_fleet(self.node_table.satellite_count)
        if scenario.has_local_epochs():
            if len(
                counts := self.facts.sensor_clip_counts
            ) != self.node_table.sensor_count or not any(counts):
                raise InputError(f"{run.path / RUN_FILE} lacks valid sensor_clip_counts")
            scenario = scenario.resolve_epochs(counts)
        if len(self.facts.sensor_battery_wh) not in (0, self.node_table.sensor_count):
            raise InputError(f"{run.path / RUN_FILE} lacks valid sensor_battery_wh")
        _check_type_facts(run, self.facts, scenario)
        self.scenario = scenario.resolve_slot(min(self.facts.slot_ms, DEFAULT_SLOT_MS))
        self.format_history = read_format_history(run.info)
        self.pass_window_us = to_microseconds(self.facts.pass_window_s)
        self.slot_us = self.scenario.links.get_slot_us()
        self.process_limit = process_limit

        self.state = self._read_state()
        self.is_finished = self.state == "finished"
        watermark = None if self.is_finished else run.read_watermark()
        self.manifests: dict[int, ManifestHeader] = {}
        self.manifest_errors: list[str] = []
        self._read_manifests()
        self.latest_version = max(self.manifests, default=0)
        self._close_times_us = [to_microseconds(item.time_s) for item in self.manifests.values()]
        self._version_numbers = list(self.manifests)
        self.disk_entries: dict[int, VersionEntry] = {
            number: item.disk_entry for number, item in self.manifests.items() if item.disk_entry
        }
        self.plan = WindowPlan(
            self.manifests, count_window_versions(self.scenario, self.node_table.relay_count)
        )
        self.first_relay_rows: dict[int, events.RelayAdopted] = {}  # the earliest, by version
        self.scans = self._scan_logs()
        self._range_tables = {
            pattern: RangeTable(self._list_scans(pattern))
            for pattern in (HISTORY_LOG_PATTERN, LINK_LOG_PATTERN)
        }
        self._rows: dict[type, list[Any]] = {}  # of the types that `get_rows` has returned
        self._event_rows: defaultdict[type, list[Any]] = defaultdict(list)
        for row in sorted(run.read_events(), key=attrgetter("time_us")):
            self._event_rows[type(row)].append(row)

        self.interruptions = Interruptions(
            self.get_rows(events.LogsInterrupted)
            + (watermark.list_interruptions(NEVER_US) if watermark else []),
            self._iterate_client_rows,
            self.iterate_rows,
        )
        self.faults = FaultTimeline(
            self.get_rows(events.FaultFired), self.get_rows(events.ColdStarted), self.node_table
        )
        # Cells run ahead of the global clock, so their rows do not show how far it has advanced.
        last_times_us = [scan.last_transmission_us for scan in self.scans.values()]
        self.end_us = max([0, *last_times_us, *self._close_times_us])
        stops = self.get_rows(events.TrainingStopped)
        if self.state != "unfinished":
            last_rows = stops[-1:] + self.get_rows(events.ReaderAdopted)[-1:]
            self.end_us = max([self.end_us, *(row.time_us for row in last_rows)])
        self.stop_us = stops[-1].time_us if stops else self.end_us
        self._halts_us: dict[int, int] = {}

    @cached_property
    def arrivals(self) -> ArrivalTable | None:
        return read_arrivals(self.run.path, self.node_table.sensor_count)

    def get_rows(self, row_type: type[RowType]) -> list[RowType]:
        """Return the rows of a rare type: of `events.log` in time order, and others as written.

        Only a `Window` has the rows with a base version, and the relays' and sensors' adoptions.
        Of the transmissions, these are the handoffs'.
        """
        if row_type not in self._rows:
            self._rows[row_type] = list(self.iterate_rows(row_type))
        return self._rows[row_type]

    def iterate_rows(self, row_type: type[RowType]) -> Iterator[RowType]:
        """Like `get_rows`, without keeping their objects."""
        assert "base_version" not in row_type.__struct_fields__, row_type
        for scan in self.scans.values():
            yield from scan.iterate_rows(row_type)
        yield from self._event_rows.get(row_type, ())

    def list_disk_rows(self) -> list[events.DiskChanged | events.DiskListed]:
        """Return them in time order. The order across their types matters."""
        logs = (scan.iterate_rows(events.DiskChanged) for scan in self.scans.values())
        return sorted(itertools.chain.from_iterable(logs), key=attrgetter("time_us"))

    def map_items(
        self, function: Callable[[Item], Result], items: Sequence[Item]
    ) -> Iterator[Result]:
        """Yield `function` of each item, in order. Forked processes compute them, if there are any."""
        return map_in_readers(function, items, self.process_limit)

    def list_windows(self, pattern: str) -> list[int]:
        """Return the windows that have a row in a log whose name matches `pattern`."""
        return self._range_tables[pattern].list_windows()

    def list_ranges(self, pattern: str, window: int) -> list[tuple[str, int, int]]:
        """Return the name of each log that has rows of `window`, with their byte ranges."""
        return self._range_tables[pattern].list_ranges(window)

    def read_near_rows(self, pattern: str, window: int) -> Iterator[list[events.Row]]:
        """Yield batches with the window's stored rows and some others, log by log in the order written."""
        root = find_record_root(self.run.path, pattern)
        ranges = self.list_ranges(pattern, window)
        batches = (read_frame_range(root / name, start, end) for name, start, end in ranges)
        return merge_batches(itertools.chain.from_iterable(batches))

    def read_transmissions(self, window: int) -> Transmissions:
        """Return those that start in `window`, and the earlier ones that reach it."""
        table = RowTable(events.Transmission)
        for rows in self.read_near_rows(LINK_LOG_PATTERN, window):
            table.append_rows([row for row in rows if type(row) is events.Transmission])
        links = collect_transmissions(table)
        firsts, lasts = map(self.plan.locate_times, (links.start_us, links.end_us))
        return links.select_rows((firsts == window) | ((firsts < window) & (window <= lasts)))

    def prepare_windows(self) -> None:
        """Compute what all windows use, so that forked processes share it."""
        self.moves  # noqa: B018
        for time_us in self.faults.cold_starts_us:
            self.find_halt_us(time_us)

    @cached_property
    def adoptions(self) -> AdoptionLog:
        adoptions = AdoptionLog()
        for scan in self._list_scans(HISTORY_LOG_PATTERN):
            adoptions.add_log(scan.adoptions)
        return adoptions

    @cached_property
    def moves(self) -> Moves:
        return Moves([scan.moves for scan in self.scans.values() if len(scan.moves)])

    def list_first_adoptions(self) -> list[Adoption]:
        """Return the reader's, and the relays' first of each version. A sensor's follows its relay's."""
        return [*self.get_rows(events.ReaderAdopted), *self.first_relay_rows.values()]

    @cached_property
    def commit_times_us(self) -> dict[int, int]:
        """By version, when any client first saw it or a later one. Version 0 has time 0."""
        sightings = list_commit_times(self.list_first_adoptions())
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
    def final_version(self) -> int:
        """The version that the job's results describe. A later round may close before the stop."""
        version = self.run.final_version
        return self.find_latest_version(self.stop_us) if version is None else version

    def iterate_inclusions(self, last_version: int) -> Iterator[tuple[IntArray, int, IntArray]]:
        """Yield the entries' relays, the version and their base versions, up to `last_version`."""
        for version, manifest in self.manifests.items():
            if version <= last_version:
                is_valid = (manifest.relays >= 0) & (manifest.relays < self.node_table.relay_count)
                yield manifest.relays[is_valid], version, manifest.base_versions[is_valid]

    def count_inclusions(self, last_version: int) -> IntArray:
        """Return each relay's entries up to `last_version`."""
        counts = np.zeros(self.node_table.relay_count, np.int64)
        for relays, _, _ in self.iterate_inclusions(last_version):
            np.add.at(counts, relays, 1)
        return counts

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
        if cold_start_us not in self._halts_us:
            self._halts_us[cold_start_us] = 0
            for window in reversed(self.plan.list_windows(0, cold_start_us)):
                times_us = self.read_transmissions(window).start_us
                is_own = self.plan.locate_times(times_us) == window
                if len(times_us := times_us[is_own & (times_us < cold_start_us)]):
                    self._halts_us[cold_start_us] = int(times_us.max(initial=0))
                    break
        return self._halts_us[cold_start_us]

    def has_work_gap(self, relay: int, base_version: int, end_us: int) -> bool:
        """Return whether `relay` may have lost rows of its work on `base_version` by `end_us`."""
        base = self.manifests.get(base_version)
        return base is not None and self.interruptions.has_relay_gap(
            relay, to_microseconds(base.time_s), end_us
        )

    def has_entry_gap(self, version: int, entry: ManifestEntry) -> bool:
        """Return whether the relay of `entry` may have lost rows before the round closed."""
        relay = entry.parse_relay()
        return relay is not None and self.has_work_gap(
            relay, entry.base_version, to_microseconds(self.manifests[version].time_s)
        )

    def read_intact_version(self, version: int) -> bytes | None:
        """Return the file in `versions/` if it has the digest of its manifest."""
        manifest = self.manifests.get(version)
        if manifest and manifest.version_file_digest == manifest.digest:
            with contextlib.suppress(FileNotFoundError):
                return self.run.get_version_path(version).read_bytes()
        return None

    def _find_max_staleness(self, scenario: Scenario) -> int:
        """Only with carriers does "auto" depend on the plan, so that it cannot be derived."""
        if self.facts.max_staleness_versions is not None:
            return self.facts.max_staleness_versions
        if self.node_table.has_carriers and scenario.round.max_staleness_versions == "auto":
            raise InputError(f"{self.run.path / RUN_FILE} lacks max_staleness_versions")
        return scenario.round.get_max_staleness()

    def _read_state(self) -> RunState:
        if (summary := self.run.summary) is None:
            return "unfinished"
        return "failed" if summary.get("status") == "failed" else "finished"

    def _read_headers(self) -> Iterator[ManifestHeader | str]:
        return map_small_items(read_header, self.run.list_manifest_paths(), self.process_limit)

    def _read_manifests(self) -> None:
        for header in self._read_headers():
            if isinstance(header, str):
                self.manifest_errors.append(header)
            elif header.version != int(header.path.stem) or header.version in self.manifests:
                self.manifest_errors.append(
                    f"{VERSION_DIRECTORY}/{header.path.name} is a second manifest of version "
                    f"{header.version}"
                )
            else:
                self.manifests[header.version] = header

    def _scan_logs(self) -> dict[str, LogScan]:
        blob_digests = {
            digest
            for entry in self.disk_entries.values()
            for digest in (entry.digest, entry.manifest_digest)
        }
        context, scans = ScanContext(self.plan, self.manifests, blob_digests), dict[str, LogScan]()
        readers: dict[str, LogReader] = {}

        def scan_log(name: str) -> LogScan:
            return self._scan_log(name, readers[name], context)

        for pattern in _SCAN_ORDER:
            readers = self.run.list_log_readers(pattern)
            names = sorted(readers.keys() - scans.keys())
            for scan in map_small_items(scan_log, names, self.process_limit):
                scans[scan.name] = scan
                if pattern != LINK_LOG_PATTERN:
                    scan.adoptions.move_first_relay_rows(self.first_relay_rows)
        return dict(sorted(scans.items()))

    def _scan_log(self, name: str, read_log: LogReader, context: ScanContext) -> LogScan:
        scan = LogScan(name)
        for batch in read_log():
            scan.add_batch(batch, context)
        return scan

    def _list_scans(self, pattern: str) -> list[LogScan]:
        """`pattern` matches all logs of one directory."""
        directory = pattern.partition("/")[0] + "/"
        return [scan for name, scan in self.scans.items() if name.startswith(directory)]

    def _iterate_client_rows(self) -> Iterator[events.Row]:
        """Yield the scanned history again, in no particular order."""
        root = find_record_root(self.run.path, HISTORY_LOG_PATTERN)
        rows = itertools.chain.from_iterable(
            chain_rows(read_frame_range(root / scan.name, 0, scan.end))
            for scan in self._list_scans(HISTORY_LOG_PATTERN)
        )
        return resolve_schedules(rows)


def _check_type_facts(run: Run, facts: RunFacts, scenario: Scenario) -> None:
    type_count, indices = len(scenario.sensors.types or ()), facts.sensor_type_indices
    phase_counts = {
        len(values) for item in facts.sensor_types for values in msgspec.structs.astuple(item)
    }
    if (
        (len(facts.sensor_types), len(indices)) != (type_count, type_count and facts.sensor_count)
        or max(indices, default=-1) >= type_count
        or phase_counts - {len(scenario.list_phases())}
    ):
        raise InputError(f"{run.path / RUN_FILE} lacks valid sensor_types or sensor_type_indices")


def _convert_file(run: Run, name: str, content: object, target: type[Result]) -> Result:
    try:
        return msgspec.convert(content, target)
    except msgspec.ValidationError as error:
        raise InputError(f"{run.path / name}: {error}") from error
