"""Reads what the decision to continue a job depends on. It writes nothing."""

import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.rewind import (
    Rewind,
    count_seen_versions,
    find_stop,
    read_rewind,
)
from orbitsplit.experiment.job.inputs import LIMIT_KEYS, flatten_table, is_report_key
from orbitsplit.experiment.job.migration.settings import read_recorded_inputs
from orbitsplit.experiment.job.output_directory import list_sweep_directories, read_json
from orbitsplit.records import layout
from orbitsplit.records.checksums import ignore_absence
from orbitsplit.records.clock import find_clock
from orbitsplit.records.files import LAST_RULE_FORMAT
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.record_reader import DamagedRecordError, check_records
from orbitsplit.records.run import Run, check_format_version, read_complete_summary
from orbitsplit.records.watermark import Watermark, fit_watermark
from orbitsplit.units import to_seconds

_START_NAMES = (layout.RUN_FILE, layout.REWIND_FILE, layout.CHECKPOINT_COPY_DIRECTORY)
_KEPT_NAMES = (layout.RUN_FILE, layout.INPUTS_FILE, layout.MACHINE_FILE)


@dataclass(frozen=True)
class StoredJob:
    """A job's directory. The defaults describe one that is absent or empty."""

    inputs: Mapping[str, str] | None = None
    inputs_error: str = ""  # why inputs.json is unreadable
    damage: str = ""  # names a changed file that no replay writes again, and the remedy
    scenario_damage: str = ""  # likewise for scenario.toml, which a continuation replaces
    # scenario.toml has other limits, paths or [energy] than inputs.json
    has_stale_scenario: bool = False
    has_begun: bool = False  # it has records from which a replay can start
    version_count: int = 0  # with version 0 and the drain
    summary: dict[str, Any] | None = None  # only that of a complete job
    has_complete_summary: bool = False  # also if older records make the job incomplete
    stop_reason: str | None = None
    rewind: Rewind | None = None
    has_disks_on_cluster: bool = False
    needs_migration: bool = False  # an earlier release ran it last
    has_snapshot: bool = False
    learning_format: int = LAST_RULE_FORMAT


class _ContinuedRun(Run):
    """Reads the logs under the watermark that `apply_continuation` will give them."""

    def read_watermark(self) -> Watermark | None:
        watermark = super().read_watermark()
        return watermark and fit_watermark(self.path, watermark)


def read_stored_job(directory: Path, expected_inputs: Mapping[str, str] | None = None) -> StoredJob:
    """Raise InputError if a later release wrote the job. `expected_inputs` only saves time."""
    if not directory.is_dir():
        return StoredJob()
    run, inputs, inputs_error = _ContinuedRun(directory), None, ""
    if (format_version := _read_format_version(directory)) is not None:
        check_format_version(directory / layout.RUN_FILE, format_version)
    try:
        inputs = read_recorded_inputs(directory, expected_inputs)
    except InputError as error:
        inputs_error = str(error)
    damage = _describe_damage(directory, *_KEPT_NAMES)
    try:
        summary = read_complete_summary(run)
    except DamagedRecordError as error:
        summary = read_complete_summary(Run(directory, is_checked=False))
        if not _has_earlier_records(run, summary):  # Otherwise the checksums are older too.
            return StoredJob(
                inputs, inputs_error, str(error), has_begun=True, has_complete_summary=True
            )
    has_complete_summary, learning_format = bool(summary), run.learning_format
    if (scenario_damage := _describe_damage(directory, layout.SCENARIO_FILE)) and inputs:
        learning_format = int(inputs.get("runtime.learning_format", learning_format))
    if summary and (damage or not _has_earlier_records(run, summary)):
        stop_reason = summary.get("reason")
    else:
        summary = {}
        stop_reason = stop.reason if (stop := find_stop(run)) else None
    return StoredJob(
        inputs=inputs,
        inputs_error=inputs_error,
        damage=damage,
        scenario_damage=scenario_damage,
        has_stale_scenario=bool(scenario_damage) or _has_stale_scenario(run),
        has_begun=any((directory / name).exists() for name in _START_NAMES),
        version_count=_count_versions(run),
        summary=summary or None,
        has_complete_summary=has_complete_summary,
        stop_reason=stop_reason,
        rewind=read_rewind(directory),
        has_snapshot=(directory / layout.SNAPSHOT_MANIFEST_FILE).exists(),
        has_disks_on_cluster=(directory / layout.CLUSTER_AGENTS_FILE).exists(),
        needs_migration=run.format_history.needs_migration(),
        learning_format=learning_format,
    )


def _describe_damage(directory: Path, *names: str) -> str:
    try:
        with ignore_absence():
            check_records(directory, *names)
    except DamagedRecordError as error:
        return str(error)
    return ""


def _read_format_version(directory: Path) -> int | None:
    """Return None if the run has no readable run.json."""
    with contextlib.suppress(InputError):
        return Run(directory, is_checked=False).info.get("format_version")
    return None


def list_record_paths(directory: Path) -> Iterator[Path]:
    """Yield the trees that hold the records from which the job continues, whatever its links."""
    rewind = read_rewind(directory)
    for root in [directory, *([Path(rewind.fork_source)] if rewind and rewind.fork_source else [])]:
        entries = list_entries(root)
        paths = (root / name for name in (*entries.own, *entries.shared_directories))
        yield from (root, *filter(Path.is_symlink, paths))
        yield from (
            root / name for name in (layout.ARTIFACT_DIRECTORY, layout.CODE_SNAPSHOT_DIRECTORY)
        )
        yield from (path / layout.SWEEP_FILE for path in list_sweep_directories(root))


def is_label_key(key: str, inputs: Mapping[str, str]) -> bool:
    """Return whether a complete job can take a new value of `key` without being run."""
    return key in LIMIT_KEYS or is_report_key(key, inputs) or f"sha256({key})" in inputs


def _count_versions(run: Run) -> int:
    """Count those in the copy of a worker's checkpoint too, since the job continues from that."""
    version_count = count_seen_versions(run)
    if not (run.path / layout.CHECKPOINT_COPY_DIRECTORY).exists():
        return version_count
    from orbitsplit.experiment.job.continuation.checkpoint_copy import (
        count_copied_versions,  # It imports NumPy.
    )

    return max(version_count, count_copied_versions(run.path))


def _has_stale_scenario(run: Run) -> bool:
    """A kill can separate the writes of the two files."""
    with contextlib.suppress(InputError):
        inputs = read_json(run.path / layout.INPUTS_FILE, dict[str, str])
        settings = dict(flatten_table(run.settings))
        keys = [key for key in {*inputs, *settings} if is_label_key(key, inputs)]
        return any(settings.get(key) != inputs.get(key) for key in keys)
    return False


def _has_earlier_records(run: Run, summary: Mapping[str, Any]) -> bool:
    """Return whether the job ended while it was copied, and a replay reproduces it exactly."""
    if not 0 < to_seconds(find_clock(run.path).resume_us) < (summary.get("stop_time_s") or 0):
        return False
    from orbitsplit.backends.build_identity import BUILD_DIGEST  # It imports NumPy.

    return (
        not (summary.get("unplanned_faults") or summary.get("digests_may_differ"))
        and not run.format_history.has_earlier_part()
        and run.info.get("provenance", {}).get("build") == BUILD_DIGEST
    )
