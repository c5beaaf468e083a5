"""Starts a job as a copy of another up to a version, with other settings from there on.

A fork is an ordinary job whose scenario lists the earlier settings under `[[before_fork]]`. It
replays the source's history, from one of its checkpoints if it can, and must reproduce its versions.
"""

import contextlib
import math
from collections.abc import Mapping
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.job_snapshot import JobSnapshot, SnapshotStore
from orbitsplit.experiment.job.continuation.rewind import Rewind, write_rewind
from orbitsplit.experiment.job.continuation.stored_job import read_stored_job
from orbitsplit.experiment.job.inputs import describe_inputs, require_same_inputs
from orbitsplit.experiment.job.migration.settings import (
    read_kept_defaults,
    read_recorded_inputs,
    write_kept_defaults,
)
from orbitsplit.experiment.job.output_directory import initialize_run_directory
from orbitsplit.records import layout
from orbitsplit.records.checksums import RecordChecker, write_checksums
from orbitsplit.records.files import format_version_stem, sync_tree
from orbitsplit.records.run import Run, load_run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.conversion import convert_scenario
from orbitsplit.scenario.exclusions import reset_ignored_keys
from orbitsplit.scenario.files import resolve_files
from orbitsplit.scenario.forks import FORKED_TABLES
from orbitsplit.scenario.keys import SettingError
from orbitsplit.scenario.schema import BeforeFork
from orbitsplit.scenario.validation import validate_scenario
from orbitsplit.units import to_microseconds

FREE_TABLES = ("stop", "record", "energy")  # no version depends on them, except on batteries


def create_fork_scenario(
    scenario: Scenario, source_path: Path, version: int, store: SnapshotStore
) -> Scenario:
    """Return `scenario` with the source's settings up to `version`, or raise InputError."""
    source = load_run(source_path)
    _check_version(source, version, scenario)
    original = _read_scenario(source)
    tables = {name: getattr(original, name) for name in (*FORKED_TABLES, *FREE_TABLES)}
    if original.energy.deplete_batteries or scenario.energy.deplete_batteries:
        del tables["energy"]
    tables["round"] = replace(scenario.round, handoff=original.round.handoff)
    recorded = read_recorded_inputs(source.path)
    unchanged = replace(scenario, **tables, before_fork=original.before_fork)
    snapshot = store.create_job_snapshot(unchanged)
    require_same_inputs(
        recorded,
        describe_inputs(unchanged, snapshot.digests if snapshot else {}),
        f"--fork {source.path}",
        "A fork can change [training], [strategy], [[faults]], [admission], round.handoff, "
        "[stop], [record], [runtime] and, without deplete_batteries, [energy], but no file that "
        "the run has read.",
    )
    if snapshot and snapshot.compare_files(source.path, recorded) and snapshot.differences:
        raise InputError(
            f"--fork {source.path} was started with other input files: {snapshot.differences}. "
            "Restore them, or continue with the stored ones (--use-snapshot)."
        )
    scenario = _keep_fixed_point_bits(scenario, original)
    forks = original.before_fork
    # Only the source's own scenario.toml asks for its later forks.
    drops_forks = scenario.before_fork != forks and any(item.version > version for item in forks)
    if drops_forks or not _has_same_settings(scenario, original):
        earlier = original.list_phases()[original.find_phase_index(version - 1)]
        versions = [*(entry.version for entry in earlier.before_fork), version]
        forks = _create_forks(versions, earlier.list_phases())
    runtime = replace(scenario.runtime, learning_format=source.learning_format)
    scenario = replace(scenario, before_fork=forks, runtime=runtime)
    try:
        validate_scenario(scenario)
    except SettingError as error:
        raise InputError(f"--fork {source.path}: {error}") from None
    return scenario


def inherit_forks(scenario: Scenario, run_directory: Path, has_source: bool) -> Scenario:
    """Return the scenario with which a fork is resumed.

    It has the recorded `before_fork`, unless `--fork` gave another. Format 2 recorded fewer tables.
    """
    with contextlib.suppress(InputError):
        recorded = _read_scenario(Run(run_directory))
        versions = [entry.version for entry in recorded.before_fork]
        forks = _create_forks(versions, recorded.list_phases()[:-1])
        is_unspecified = not (has_source or scenario.before_fork)
        if forks and (is_unspecified or scenario.before_fork == forks):
            scenario = replace(scenario, before_fork=recorded.before_fork)
            return _keep_fixed_point_bits(scenario, recorded)
    return scenario


def initialize_fork(
    directory: Path,
    scenario: Scenario,
    inputs: Mapping[str, str],
    source_path: Path,
    version: int,
    snapshot: JobSnapshot | None = None,
) -> None:
    """Make `directory` look like the source, had it been interrupted at `version`.

    It does nothing if a job has begun there. It repeats a copy that a kill interrupted.
    """
    if read_stored_job(directory).has_begun or (directory / layout.METRICS_FILE).exists():
        return
    from orbitsplit.experiment.job.continuation.fork_checkpoints import (
        copy_checkpoints,  # It imports NumPy.
        copy_files,
    )

    source = Run(source_path)
    initialize_run_directory(directory, scenario, inputs)
    write_kept_defaults(directory, read_kept_defaults(source_path))
    if snapshot:
        snapshot.write_fork_record(directory, source.path)
    names = []
    for number in range(version + 1):
        stem = format_version_stem(number)
        names += [f"{layout.VERSION_DIRECTORY}/{stem}{end}" for end in (".safetensors", ".json")]
        if number and scenario.training.scheme != "central":
            names.append(f"{layout.AUDIT_DIRECTORY}/{stem}.safetensors")
    try:
        has_checkpoint = copy_checkpoints(
            source, _read_scenario(source), directory, scenario, version
        )
        if has_checkpoint:  # Its records can include those of an earlier release.
            optional_names = (layout.MIGRATED_SUM_FILE, layout.REPLAY_FAILURE_FILE)
            names += [name for name in optional_names if (source.path / name).exists()]
        copy_files(source, directory, [*names, layout.READER_LOG])
        checker = RecordChecker(source.path)
        write_checksums(directory, {name: checker.hash_record(name) for name in names})
    except OSError as error:
        raise InputError(f"--fork {source.path}: {error}") from error
    sync_tree(directory)
    time_us = to_microseconds(source.read_commit_times_s()[version])
    source_info = source.info if has_checkpoint else {}
    write_rewind(
        directory, Rewind(time_us + 1, version + 1, str(source.path), source_info=source_info)
    )


def _check_version(source: Run, version: int, scenario: Scenario) -> None:
    stop_s = source.read_stop_time_s() or math.inf
    commit_times_s = source.read_commit_times_s()
    early_count = sum(time_s < stop_s for time_s in commit_times_s.values())
    # The final version may have committed at the time of the stop, or may not be evaluated yet.
    final_version = max(early_count - 1, source.final_version or -1)
    if not 0 <= version <= final_version:
        raise InputError(
            f"--at-version {version!r}: expected a version of {source.path}, from 0 to {final_version}"
        )
    if version > scenario.stop.max_versions:
        raise InputError(
            f"--at-version {version} exceeds stop.max_versions = {scenario.stop.max_versions}"
        )
    max_time_s = scenario.stop.max_time_s
    if version and max_time_s and (time_s := commit_times_s.get(version, 0)) > max_time_s:
        raise InputError(
            f"--at-version {version} committed at {time_s:g} s, after stop.max_time_s = {max_time_s:g}"
        )


def _read_scenario(run: Run) -> Scenario:
    try:
        return reset_ignored_keys(
            convert_scenario(resolve_files((), run.settings, run.path.absolute()))
        )
    except SettingError as error:
        raise InputError(f"{run.path / layout.SCENARIO_FILE}: {error}") from None


def _create_forks(versions: list[int], phases: list[Scenario]) -> tuple[BeforeFork, ...]:
    return tuple(
        BeforeFork(version=number, **{name: getattr(phase, name) for name in FORKED_TABLES})
        for number, phase in zip(versions, phases, strict=True)
    )


def _has_same_settings(scenario: Scenario, other: Scenario) -> bool:
    return all(getattr(scenario, name) == getattr(other, name) for name in FORKED_TABLES)


def _keep_fixed_point_bits(scenario: Scenario, original: Scenario) -> Scenario:
    """Their default follows the learning rate, but one sum needs one scale."""
    training, bit_count = scenario.training, original.training.get_fixed_point_bits()
    is_pinned = original.training.fixed_point_bits is not None
    if training.fixed_point_bits is None and (
        is_pinned or training.get_fixed_point_bits() != bit_count
    ):
        return replace(scenario, training=replace(training, fixed_point_bits=bit_count))
    return scenario
