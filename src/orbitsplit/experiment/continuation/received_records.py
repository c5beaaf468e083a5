"""Compares the records that a cluster's worker has sent with the job's own, before they count."""

import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.errors import InputError, RestartError
from orbitsplit.experiment.continuation.damaged_manifests import repair_manifests
from orbitsplit.experiment.continuation.installation import install_staged_records
from orbitsplit.experiment.continuation.replay import find_replay_rewind
from orbitsplit.experiment.continuation.rewind import read_kept_commit_times_us
from orbitsplit.records import layout
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.run import COMPLETE_STATUSES, Run
from orbitsplit.records.watermark import find_short_logs


def accept_staged_records(run_directory: Path, copied_version_count: int = 0) -> None:
    """Install the staged records, or raise RestartError and leave the job as it was.

    `copied_version_count` is that of the job's checkpoint copy, which the records replace.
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
    if defect := _find_defect(stored, staged, kept_numbers, copied_version_count):
        shutil.rmtree(staged.path)
        if summary and summary.get("status") == "failed":
            defect += f", after the failure: {summary.get('reason')}"
        raise RestartError(f"the worker's result {defect}")
    kept_names = [
        name
        for number in kept_numbers
        if stored.has_intact_version(number) or not staged.has_intact_version(number)
        for name in list_version_names(number)
        if (run_directory / name).exists()
    ]
    is_complete = (summary or {}).get("status") in COMPLETE_STATUSES
    install_staged_records(run_directory, kept_names, is_complete)


def find_result_defect(run_directory: Path, result_directory: Path) -> str | None:
    """Return what the complete job in `result_directory` lacks to replace that in `run_directory`."""
    return _find_defect(Run(run_directory), Run(result_directory), set(), 0)


def _find_defect(
    stored: Run, staged: Run, kept_numbers: set[int], copied_version_count: int
) -> str | None:
    try:
        return next(_list_defects(stored, staged, kept_numbers, copied_version_count), None)
    except (InputError, ValueError, KeyError) as error:
        return f"has a damaged file: {error}"


def _list_defects(
    stored: Run, staged: Run, kept_numbers: set[int], copied_version_count: int
) -> Iterator[str]:
    """Yield what `staged` has lost. A file that `stored` already lacks is not held against it."""
    summary = staged.summary or {}
    names = [
        name
        for name in list_entries(stored.path, layout.PAYLOAD_DIRECTORY).own
        if not name.startswith(f"{layout.PAYLOAD_DIRECTORY}/state-")  # A rewind discards these.
    ]
    if summary.get("status") in COMPLETE_STATUSES:
        names += [layout.RUN_FILE, layout.EVENT_LOG, layout.READER_LOG]
        version_count = summary["version_count"] + summary["drain_version_count"] + 1
    else:
        names += [layout.RUN_FILE] if (stored.path / layout.RUN_FILE).exists() else []
        version_count = copied_version_count
    yield from (f"lacks {name}" for name in names if not (staged.path / name).exists())
    yield from (f"lacks synced rows of {name}" for name in find_short_logs(staged.path))
    last_kept_number = max(kept_numbers, default=-1)
    numbers = [int(path.stem) for path in staged.list_manifest_paths()]
    for number in range(max(version_count - 1, last_kept_number, *numbers) + 1):
        manifest_name, model_name, audit_name = list_version_names(number)
        stored_manifest, manifest = _read_manifest(stored, number), _read_manifest(staged, number)
        is_stored = manifest == stored_manifest
        if manifest is None:
            if number in kept_numbers or number > last_kept_number:
                yield f"lacks {manifest_name}"
        elif number in kept_numbers and not is_stored:
            yield f"has another {manifest_name} than the committed one"
        elif not staged.has_intact_version(number):
            if not is_stored or stored.has_intact_version(number):
                yield f"lacks an intact {model_name}"
        elif not (staged.path / audit_name).exists():
            has_sum = json.loads(manifest)["contributions"]
            if (stored.path / audit_name).exists() if is_stored else has_sum:
                yield f"lacks {audit_name}"


def list_version_names(number: int) -> list[str]:
    """Return the paths of the version's manifest, model and sum."""
    stem = format_version_stem(number)
    return [
        f"{layout.VERSION_DIRECTORY}/{stem}.json",
        f"{layout.VERSION_DIRECTORY}/{stem}.safetensors",
        f"{layout.AUDIT_DIRECTORY}/{stem}.safetensors",
    ]


def _read_manifest(run: Run, number: int) -> bytes | None:
    path = run.get_version_path(number).with_suffix(".json")
    return path.read_bytes() if path.exists() else None
