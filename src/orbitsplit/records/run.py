"""Read-only access to a run directory, whether its job is live, finished or failed."""

import contextlib
import csv
import io
import itertools
import json
import logging
import numbers
import os
import tomllib
from collections.abc import Callable, Collection, Iterator, Mapping
from functools import cache, cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.records.earlier_settings import upgrade_table
from orbitsplit.records.events import (
    GradientsSent,
    ReaderAdopted,
    Row,
    SensorAvailability,
    StepDelayed,
    TrainingComputed,
    TrainingStopped,
    Transmission,
)
from orbitsplit.records.files import (
    FORMAT_VERSION,
    LAST_RULE_FORMAT,
    READABLE_FORMAT_VERSIONS,
    format_version_stem,
    hash_file,
)
from orbitsplit.records.format_history import (
    EarlierRelease,
    FormatHistory,
    read_earlier_release,
    read_format_history,
)
from orbitsplit.records.generation import Generation, read_consistently
from orbitsplit.records.layout import (
    AVAILABILITY_LOG,
    EVENT_LOG,
    HISTORY_LOG_PATTERN,
    INPUTS_FILE,
    JOB_DIRECTORY,
    LINK_LOG_PATTERN,
    METRICS_FILE,
    READER_LOG,
    RELAY_LOG_PATTERN,
    RUN_FILE,
    SCENARIO_FILE,
    STATUS_FILE,
    SUMMARY_FILE,
    SWEEP_FILE,
    VERSION_DIRECTORY,
    WATERMARK_FILE,
    find_record_root,
    omit_broadcast,
)
from orbitsplit.records.log import FrameBatch, chain_rows, read_frames, read_synced_frames
from orbitsplit.records.node_table import NodeTable
from orbitsplit.records.record_reader import DamagedRecordError, read_record, strip_checksum
from orbitsplit.records.scheduled_rounds import DriverRow, resolve_schedules
from orbitsplit.records.watermark import Watermark, read_final_watermark, read_watermark
from orbitsplit.units import to_seconds

if TYPE_CHECKING:
    from numpy.typing import NDArray

COMPLETE_STATUSES = ("finished", "target_not_reached")
LogReader = Callable[[], Iterator[FrameBatch]]

_logger = logging.getLogger(__name__)


class Run:
    """One job's directory. `summary`, `status`, `metrics` and the logs are read on every use.

    A read raises InputError if its file differs from its checksum. A judge of the records, which
    reports such files itself, passes `is_checked=False`.
    """

    _is_checked = True  # also in a subclass with its own constructor

    def __init__(self, path: Path, is_checked: bool = True) -> None:
        self.path = path
        self._is_checked = is_checked

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r})"

    def __fspath__(self) -> str:
        return str(self.path)

    @cached_property
    def info(self) -> dict[str, Any]:
        """The content of `run.json`: the facts that are fixed before the job starts."""
        return self._read_json(RUN_FILE)

    @property
    def initial_format_version(self) -> int | None:
        """The format in which the job began. A continuation raises only `format_version`."""
        return self.info.get("initial_format_version", self.info.get("format_version"))

    @property
    def format_history(self) -> FormatHistory:
        """A job without a readable `run.json` has not begun, so it gets the current format."""
        with contextlib.suppress(InputError):
            return read_format_history(self.info)
        return FormatHistory()

    @property
    def learning_format(self) -> int:
        """`runtime.learning_format`. A joined checkpoint's `scenario.toml` is its successor's."""
        with contextlib.suppress(InputError):
            if self.settings.get("runtime", {}).get("learning_format") == 5:
                return 5
        return min(max(self.format_history.initial_format, 5), LAST_RULE_FORMAT)

    @cached_property
    def earlier_release(self) -> EarlierRelease | None:
        """How a release of formats 1 to 4 computed the run's first versions, if one did."""
        if self.format_history.initial_format >= 5:
            return None
        return read_earlier_release(self.info, self.stored_settings)

    @cached_property
    def settings(self) -> dict[str, Any]:
        """The resolved scenario, with the keys of the current format."""
        return upgrade_table(self.stored_settings)

    @cached_property
    def stored_settings(self) -> dict[str, Any]:
        """The content of `scenario.toml`."""
        with _name_errors(self.path / SCENARIO_FILE):
            if settings := tomllib.loads(self.read_file(SCENARIO_FILE).decode()):
                return settings
            raise ValueError("it has no setting")

    @cached_property
    def node_table(self) -> NodeTable:
        info = self.info
        return NodeTable(
            info["satellite_count"],
            info["relay_count"],
            info["sensor_count"],
            len(info.get("station_names", ())),
            info.get("core_mode", "connected"),
        )

    @property
    def summary(self) -> dict[str, Any] | None:
        """The content of `summary.json`, or None until the job has ended."""
        return self._read_json(SUMMARY_FILE) if (self.path / SUMMARY_FILE).exists() else None

    @property
    def status(self) -> dict[str, Any] | None:
        """The content of `status.json`, or None if it is absent or damaged, as by a power loss."""
        try:
            return msgspec.json.decode(self.read_file(STATUS_FILE), type=dict[str, Any])
        except OSError:
            return None
        except (DamagedRecordError, msgspec.DecodeError, UnicodeDecodeError):
            if self._is_checked and (self.path / SUMMARY_FILE).exists():  # No job writes it again.
                _logger.warning("%s is damaged, and is ignored", self.path / STATUS_FILE)
            return None

    @property
    def training_metrics(self) -> list[dict[str, Any]]:
        """The rows of `metrics.csv` up to the version at which training stopped."""
        return [row for row in self.metrics if not row["is_drain"]]

    @property
    def final_version(self) -> int | None:
        """The version that the job's results describe; while it trains, the last one evaluated."""
        if "drain_version_count" in (summary := read_complete_summary(self)):  # since format 2
            return int(summary["version_count"])
        rows = self.iterate_metrics(("version", "is_drain"))
        versions = [row["version"] for row in rows if not row["is_drain"]]
        return versions[-1] if versions else None

    @property
    def metrics(self) -> list[dict[str, Any]]:
        """The complete rows of `metrics.csv`. Numbers are converted, and blank cells are None."""
        return list(self.iterate_metrics())

    def iterate_metrics(self, columns: Collection[str] | None = None) -> Iterator[dict[str, Any]]:
        """Yield the rows of `metrics`, with at least those of `columns` that the file has."""
        try:
            number = read_complete_summary(self).get("version_count", -1)
            if (lines := self._read_metric_lines()) and lines.count(b"\n") <= number:
                raise ValueError(f"it is truncated before version {number}, the job's final one")
            stream = io.TextIOWrapper(io.BytesIO(lines), "utf-8")
            for cells in csv.DictReader(stream):
                if "version" not in cells:
                    raise ValueError("its header lacks the column version")
                is_whole = columns is None or "is_drain" not in cells
                keys = cells if is_whole else filter(cells.__contains__, columns or ())
                row = {key: parse_cell(cells[key]) for key in keys}
                if "is_drain" not in cells:  # format 1
                    target_version = (self.summary or {}).get("target_version")
                    is_drain = is_drain_version(row, self.settings["stop"], target_version)
                    row["is_drain"] = int(is_drain)
                yield row
        except DamagedRecordError:
            raise
        except (OSError, ValueError, csv.Error) as error:
            raise InputError(f"{self.path / METRICS_FILE}: {error}") from error

    def _read_metric_lines(self) -> bytes:
        if not (
            self.path / METRICS_FILE
        ).is_file():  # A link to a device could be read without end.
            return b""
        data = self.read_file(METRICS_FILE).partition(b"\0")[0]  # zeroed by a power loss
        return data.rpartition(b"\n")[0]

    @cached_property
    def manifests(self) -> list[dict[str, Any]]:
        """The manifests that existed at the first use, in version order."""
        return list(self.iterate_manifests())

    def iterate_manifests(self) -> Iterator[dict[str, Any]]:
        """Yield them in version order, without keeping them in memory."""
        return map(self._read_manifest_file, self.list_manifest_paths())

    def list_manifest_paths(self) -> list[Path]:
        paths = (
            path for path in self.path.glob(f"{VERSION_DIRECTORY}/*.json") if path.stem.isdecimal()
        )
        return sorted(paths, key=lambda path: int(path.stem))

    def read_history(
        self,
        inferred_rows: list[GradientsSent] | None = None,
        driver_rows: list[DriverRow] | None = None,
    ) -> Iterator[Row]:
        """Yield the clients' rows, file by file. Each client's rows are in the order written.

        The gradients of a round that a kill interrupted may follow their relay's other rows.
        They come from its schedule, and are also appended to `inferred_rows`.
        The simulator's rows about the trainings are only appended to `driver_rows`.
        """
        return resolve_schedules(self._read_logs(HISTORY_LOG_PATTERN), inferred_rows, driver_rows)

    def read_relay_history(self) -> Iterator[Row]:
        """Yield the relays' rows alone, which are a small part of the history."""
        return resolve_schedules(self._read_logs(RELAY_LOG_PATTERN))

    def read_adoptions(self) -> dict[int, ReaderAdopted]:
        """Return the reader's first row of each version, even one whose files are absent."""
        rows: dict[int, ReaderAdopted] = {}
        for row in self._read_logs(READER_LOG):
            if isinstance(row, ReaderAdopted):
                rows.setdefault(row.version, row)
        return rows

    def read_commit_times_s(self) -> dict[int, float]:
        """Return the time at which a client first saw each version, by version.

        The reader sees a version before any relay. If an interruption has lost its row, the time
        at which the round closed is the closest that is recorded.
        """
        times_s = {number: to_seconds(row.time_us) for number, row in self.read_adoptions().items()}
        paths = {int(path.stem): path for path in self.list_manifest_paths()}
        return {
            number: times_s[number]
            if number in times_s
            else self._read_manifest_file(path)["time_s"]
            for number, path in paths.items()
        }

    def read_stop_time_s(self) -> float | None:
        """Return the time at which training stopped and the drain began, if it has."""
        rows = [row for row in self.read_events() if isinstance(row, TrainingStopped)]
        return to_seconds(rows[-1].time_us) if rows else None

    def read_transmissions(self) -> Iterator[Transmission]:
        """Yield the link model's rows, file by file."""
        return (row for row in self._read_logs(LINK_LOG_PATTERN) if isinstance(row, Transmission))

    def read_link_rows(self) -> Iterator[Row]:
        """Yield the transmissions and the disks' changes in one pass, file by file."""
        return self._read_logs(LINK_LOG_PATTERN)

    def read_availability(self) -> Iterator[SensorAvailability]:
        """Yield, in time order, when each relay could have trained. Formats 1 to 4 have no rows."""
        rows = self._read_logs(AVAILABILITY_LOG)
        return (row for row in rows if isinstance(row, SensorAvailability))

    def read_sensor_link_rows(self) -> Iterator[StepDelayed | TrainingComputed]:
        """Yield what the link model measured during the relays' trainings, relay by relay."""
        rows = self._read_logs(RELAY_LOG_PATTERN)
        return (row for row in rows if isinstance(row, StepDelayed | TrainingComputed))

    def read_events(self) -> Iterator[Row]:
        """Yield the handoffs, terms, faults, cold starts and the end of training."""
        return self._read_logs(EVENT_LOG)

    def read_watermark(self) -> Watermark | None:
        return read_watermark(find_record_root(self.path, WATERMARK_FILE))

    def find_record_path(self, name: str) -> Path:
        """Return the path of a disk or log. During a replay, it is the interrupted job's."""
        return find_record_root(self.path, name) / name

    def get_version_path(self, number: int) -> Path:
        stem = format_version_stem(convert_version(number, "number"))
        return self.path / VERSION_DIRECTORY / f"{stem}.safetensors"

    def load_version(self, number: int, relay: int | None = None) -> "dict[str, NDArray[Any]]":
        """Return the `state_dict` of version `number` as NumPy arrays, with the local tensors of `relay`."""
        import safetensors.numpy  # Imported here to keep `import orbitsplit` fast.

        path = self.get_version_path(number)
        if not path.exists() and (manifest_paths := self.list_manifest_paths()):
            last_number = int(manifest_paths[-1].stem)
            raise InputError(f"{path}: no version {number}; the run's last is {last_number}")
        try:
            tensors = omit_broadcast(
                safetensors.numpy.load(self.read_file(f"{VERSION_DIRECTORY}/{path.name}"))
            )
        except (OSError, safetensors.SafetensorError) as error:
            raise InputError(f"{path}: cannot load version {number}: {error}") from error
        return tensors if relay is None else tensors | self.load_local_tensors(number, relay)

    def load_local_tensors(self, number: int, relay: int) -> "dict[str, NDArray[Any]]":
        """Return those after the relay's last contribution up to version `number`, if it has one."""
        from orbitsplit.records.local_tensors import read_local_tensors  # It imports NumPy.

        if isinstance(relay, bool) or relay not in range(self.node_table.relay_count):
            raise InputError(
                f"relay = {relay!r} must be an index from 0 to {self.node_table.relay_count - 1}"
            )
        if not self.info["model"].get("local_names"):
            return {}
        versions = range(1, number + 1)
        found = read_local_tensors(self.path, versions, [relay], is_checked=self._is_checked)
        return found.get(relay, {})

    def read_manifest(self, number: int) -> dict[str, Any]:
        return self._read_manifest_file(self.get_version_path(number).with_suffix(".json"))

    def has_intact_version(self, number: int) -> bool:
        """Return whether the manifest of version `number` is readable, and has its file's digest."""
        path = self.get_version_path(number)
        with contextlib.suppress(InputError, OSError):
            digest = Run(self.path, is_checked=False).read_manifest(number).get("digest")
            return path.is_file() and hash_file(path) == digest
        return False

    def read_file(self, name: str) -> bytes:
        """Return the content of the run's file `name`, without an embedded checksum."""
        if self._is_checked:
            return read_record(self.path, name)
        content = (self.path / name).read_bytes()
        return strip_checksum(content) or content

    def _read_json(self, name: str) -> dict[str, Any]:
        with _name_errors(self.path / name):
            if isinstance(content := json.loads(self.read_file(name)), dict):
                return content
            raise ValueError(f"expected a JSON object, not {type(content).__name__}")

    def _read_manifest_file(self, path: Path) -> dict[str, Any]:
        return self._read_json(f"{VERSION_DIRECTORY}/{path.name}")

    def _read_logs(self, pattern: str) -> Iterator[Row]:
        logs = (read_log() for read_log in self.list_logs(pattern))
        return chain_rows(itertools.chain.from_iterable(logs))

    def list_logs(self, pattern: str) -> list[LogReader]:
        """Return a function that reads each log, in the order of their names.

        A replay may move the logs in the meantime, so each is found when it is read.
        """

        @cache
        def list_readers(generation: Generation) -> dict[str, LogReader]:
            return self.list_log_readers(pattern)

        def read_log(name: str) -> Iterator[FrameBatch]:
            return read_consistently(
                self.path, lambda generation: list_readers(generation).get(name, lambda: iter(()))()
            )

        return [
            partial(read_log, name) for name in sorted(read_consistently(self.path, list_readers))
        ]

    def list_log_readers(self, pattern: str) -> dict[str, LogReader]:
        """Return them by the log's name. They are valid until a continuation moves the logs."""
        root, watermark = find_record_root(self.path, pattern), self.read_watermark()
        has_ended = (self.path / SUMMARY_FILE).exists()
        recorded = watermark or read_final_watermark(self.path)
        byte_counts = recorded.byte_counts if recorded else {}

        def read_log(name: str) -> Iterator[FrameBatch]:
            path, byte_count = root / name, byte_counts.get(name, 0)
            if watermark is None:
                return read_synced_frames(path, byte_count) if has_ended else read_frames(path)
            return read_frames(path, byte_count, watermark.has_frame_ends())

        names = (str(path.relative_to(root)) for path in root.glob(pattern))
        return {name: partial(read_log, name) for name in names}


def is_drain_version(
    metric_row: Mapping[str, Any], stop: Mapping[str, Any], target_version: int | None
) -> bool:
    """Return whether the row's version follows `target_version` or exceeds a limit of `[stop]`."""
    version, max_time_s = metric_row["version"], stop.get("max_time_s")
    if version > (stop["max_versions"] if target_version is None else target_version):
        return True
    return bool(version and max_time_s and metric_row["time_s"] > max_time_s)


def convert_version(version: object, parameter_name: str) -> int:
    """Return a version number from the Python API, which may be a NumPy integer, as an `int`."""
    if isinstance(version, bool) or not isinstance(version, numbers.Integral):
        raise InputError(f"{parameter_name} = {version!r} must be an integer")
    return int(version)


def load_run(path: str | os.PathLike[str]) -> Run:
    """Open the run directory at `path`. Raise InputError for any other directory or format."""
    run = Run(open_unchecked_run(path).path)
    _ = run.info  # A damaged run.json is refused here, and not at its first use.
    return run


def open_unchecked_run(path: str | os.PathLike[str]) -> Run:
    """Like `load_run`, for a reader that reports the damaged files itself."""
    run = Run(Path(path), is_checked=False)
    info_path = run.path / RUN_FILE
    if not info_path.is_file():
        raise InputError(f"{run.path} is not a run directory: {_explain_missing_run(run.path)}")
    check_format_version(info_path, run.info.get("format_version"))
    for key in ("satellite_count", "relay_count", "sensor_count"):
        if not isinstance(run.info.get(key), int):
            raise InputError(f"{info_path}: {key} must be an integer, not {run.info.get(key)!r}")
    return run


def check_format_version(path: Path, format_version: object) -> None:
    """Raise InputError if this release cannot read the `format_version` of the file at `path`."""
    if format_version not in READABLE_FORMAT_VERSIONS:
        raise InputError(
            f"{path}: format_version is {format_version!r}, but this release of orbitsplit "
            f"reads format_version 1 to {FORMAT_VERSION}; use the release that wrote it"
        )


def _explain_missing_run(path: Path) -> str:
    if not path.is_dir():
        return "it is a file" if path.exists() else "it does not exist"
    if is_sweep_directory(path):
        return "it is a sweep, whose runs are in jobs/"
    if (path / INPUTS_FILE).is_file():
        return (
            "it has no run.json, and so no records yet. Its job has not begun, or runs on a "
            "cluster's worker, which sends them at its end; `orbitsplit status` shows its state, "
            "and `report`, `verify`, `history` and `recover` read its last checkpoint, once it has one"
        )
    if nested_paths := sorted([*path.glob("*/run.json"), *path.glob("*/jobs")]):
        return f"it has no run.json; did you mean {nested_paths[0].parent}?"
    return "it has no run.json"


def is_sweep_directory(path: Path) -> bool:
    return (path / JOB_DIRECTORY).is_dir() and not (path / RUN_FILE).exists()


def list_job_directories(sweep_directory: Path) -> list[Path]:
    return sorted(path for path in (sweep_directory / JOB_DIRECTORY).iterdir() if path.is_dir())


def list_defined_job_directories(sweep_directory: Path) -> list[Path]:
    """Return the directories, present or not, of the jobs in `sweep.json`, or all without that file."""
    if not (path := sweep_directory / SWEEP_FILE).exists():
        return list_job_directories(sweep_directory)
    if not isinstance(jobs := Run(sweep_directory)._read_json(SWEEP_FILE).get("jobs"), dict):
        raise InputError(f"{path}: jobs must be an object, not {jobs!r}")
    return [sweep_directory / JOB_DIRECTORY / name for name in sorted(jobs)]


def read_complete_summary(run: Run) -> dict[str, Any]:
    """Return {} unless the job is complete. Raise DamagedRecordError if its summary was changed.

    A file that is no JSON object has no value to mistrust, and a resume writes it again.
    """
    try:
        summary = run.summary or {}
    except DamagedRecordError:
        try:
            Run(run.path, is_checked=False).summary  # noqa: B018
        except InputError:
            return {}
        raise
    except InputError:
        return {}
    return summary if summary.get("status") in COMPLETE_STATUSES else {}


@contextlib.contextmanager
def _name_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except DamagedRecordError:
        raise
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: {error}") from error


def parse_cell(cell: object) -> object:
    if not isinstance(cell, str) or not cell:
        return None
    for number_type in (int, float):
        try:
            return number_type(cell)
        except ValueError:
            continue
    return cell
