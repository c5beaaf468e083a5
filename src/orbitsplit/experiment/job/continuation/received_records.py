"""Compares the records that another machine has sent with their checksums and with the job's own."""

import contextlib
import itertools
import shutil
from collections.abc import Collection
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError, RestartError, is_caused_by_storage
from orbitsplit.experiment.job.continuation.damaged_manifests import repair_manifests
from orbitsplit.experiment.job.continuation.discarded_payloads import read_logged_payloads
from orbitsplit.experiment.job.continuation.installation import install_staged_records
from orbitsplit.experiment.job.continuation.replay import find_replay_rewind
from orbitsplit.experiment.job.continuation.rewind import read_kept_commit_times_us
from orbitsplit.records import layout
from orbitsplit.records.checksums import (
    DAMAGED,
    RecordChecker,
    list_version_names,
)
from orbitsplit.records.files import KnownDigests
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.run import COMPLETE_STATUSES, Run
from orbitsplit.records.watermark import read_watermark


def accept_staged_records(
    run_directory: Path,
    copied_version_count: int = 0,
    known_digests: KnownDigests | None = None,
    synced_names: Collection[str] = (),
) -> None:
    """Install the staged records, or raise RestartError and leave the job as it was.

    `copied_version_count` is that of the job's checkpoint copy, which the records replace.
    The last two arguments name the staged files that were hashed and synced when they arrived.
    """
    repair_manifests(run_directory)  # The worker has repaired its copies.
    stored, staged = Run(run_directory), Run(run_directory / layout.STAGING_DIRECTORY)
    # On a worker, every job returns to the time before an unplanned fault.
    rewind, _ = find_replay_rewind(run_directory, is_in_sweep=True)
    kept_numbers = {int(path.stem) for path in stored.list_manifest_paths()}
    kept_numbers &= read_kept_commit_times_us(stored, rewind).keys()
    summary = None
    with contextlib.suppress(InputError):  # That is a defect.
        summary = staged.summary
    defect, digests = _find_defect(
        stored, staged, kept_numbers, copied_version_count, known_digests
    )
    if defect:
        shutil.rmtree(staged.path)
        if summary and summary.get("status") == "failed":
            defect += f", after the failure: {summary.get('reason')}"
        raise RestartError(f"the worker's result {defect}")
    stored_checker = RecordChecker(run_directory)
    kept_names = [
        name
        for name in _list_stored_files(stored, kept_numbers)
        if digests[name] in (DAMAGED, stored_checker.hash_record(name))
    ]
    install_staged_records(run_directory, kept_names, _is_complete(summary), synced_names)


def find_result_defect(
    run_directory: Path, result_directory: Path, known_digests: KnownDigests | None = None
) -> str | None:
    """Return why the job in `result_directory` may not replace that in `run_directory`."""
    return _find_defect(Run(run_directory), Run(result_directory), set(), 0, known_digests)[0]


def _find_defect(
    stored: Run,
    staged: Run,
    kept_numbers: set[int],
    copied_version_count: int,
    known_digests: KnownDigests | None,
) -> tuple[str | None, dict[str, str]]:
    """Return what `staged` has lost, and its files' digests. A defect that `stored` has is no loss."""
    try:
        is_complete = _is_complete(staged.summary)
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        return f"lacks an intact {layout.SUMMARY_FILE}", {}
    kept_names = _list_stored_files(stored, kept_numbers)
    required_names = _list_required_payloads(stored.path, staged.path)
    if is_complete or (stored.path / layout.RUN_FILE).exists():
        required_names.append(layout.RUN_FILE)
    version_count = max(max(kept_numbers, default=-1) + 1, copied_version_count * (not is_complete))
    checker = RecordChecker(staged.path, known_digests)
    digests = checker.hash_records([*required_names, *kept_names], version_count)
    damaged_names = {name for name, digest in digests.items() if digest == DAMAGED}
    stored_checker = RecordChecker(stored.path)
    known_names = stored_checker.list_defects() - {layout.SUMMARY_FILE} if damaged_names else set()
    if lost_names := damaged_names - known_names:
        return f"lacks an intact {min(lost_names)}", digests
    if (staged.path / layout.BACKUP_DIRECTORY).exists() and (name := _find_lost_log(staged.path)):
        return f"lacks an intact {name} of its replay", digests
    if defect := _find_superseded_defect(stored, staged):
        return defect, digests
    for name in kept_names:
        # A replay may compress a sum differently, but none writes an earlier release's again.
        is_fixed = name.endswith(".json") or stored_checker.is_earlier_version(int(Path(name).stem))
        if is_fixed and stored_checker.hash_record(name) not in (digests[name], DAMAGED):
            return f"has another {name} than the committed one", digests
    return None, digests


def _find_superseded_defect(stored: Run, staged: Run) -> str | None:
    """After a new start, the result's first new `superseded/N` replaces the stored job's records."""
    paths = _list_new_superseded(stored.path, staged.path)
    if not (paths and (stored.path / list_version_names(1)[0]).exists()):
        return None
    defect = find_result_defect(stored.path, paths[0])
    is_new = defect and defect != find_result_defect(stored.path, stored.path)
    return f"{defect} in {paths[0].relative_to(staged.path)}" if is_new else None


def _list_new_superseded(stored_directory: Path, staged_directory: Path) -> list[Path]:
    paths = staged_directory.glob(f"{layout.SUPERSEDED_DIRECTORY}/[0-9]*/")
    return sorted(
        (
            path
            for path in paths
            if not (stored_directory / path.relative_to(staged_directory)).exists()
        ),
        key=lambda path: (len(path.name), path.name),
    )


def _list_required_payloads(stored_directory: Path, staged_directory: Path) -> list[str]:
    """Return the stored job's, except those that a new start or a rewind removes.

    A new start moves them to `superseded/N`, or deletes them if the job has no trained version.
    """
    if not (stored_directory / list_version_names(1)[0]).exists():
        return []
    names = set(list_entries(stored_directory, layout.PAYLOAD_DIRECTORY).own)
    for path in _list_new_superseded(stored_directory, staged_directory):
        names -= set(list_entries(path, layout.PAYLOAD_DIRECTORY).own)
    names = {name for name in names if not name.startswith(f"{layout.PAYLOAD_DIRECTORY}/state-")}
    if absent_names := {name for name in names if not (staged_directory / name).exists()}:
        root = layout.find_record_root(staged_directory, layout.RELAY_LOG_PATTERN)
        names -= absent_names.difference(*read_logged_payloads(root))
    return list(names)


def _find_lost_log(directory: Path) -> str | None:
    """The checker reads the backup of an unfinished replay. A loss among the new logs has failed it."""
    if (watermark := read_watermark(directory)) is None:
        return None
    paths = {name: directory / name for name in watermark.byte_counts}
    byte_counts = {name: path.stat().st_size for name, path in paths.items() if path.exists()}
    return next(iter(watermark.list_short_logs(byte_counts)), None)


def _list_stored_files(stored: Run, numbers: set[int]) -> list[str]:
    names = itertools.chain.from_iterable(map(list_version_names, sorted(numbers)))
    return [name for name in names if (stored.path / name).exists()]


def _is_complete(summary: dict[str, Any] | None) -> bool:
    return (summary or {}).get("status") in COMPLETE_STATUSES
