"""Discards an attempt of a sweep's job, during which a file of its factories was rewritten."""

import shutil
from pathlib import Path

from orbitsplit.experiment.continuation.installation import (
    create_staging_directory,
    install_staged_records,
)
from orbitsplit.experiment.continuation.rewind import create_undo_rewind, write_rewind
from orbitsplit.experiment.job.durability import record_shortened_logs
from orbitsplit.records import layout
from orbitsplit.records.files import move_entry
from orbitsplit.records.ownership import list_entries, remove_entries
from orbitsplit.records.run import Run


class AttemptUndo:
    """Create it before the attempt. No process of the job is running during any call."""

    def __init__(self, run_directory: Path, cache_directory: Path, has_factory_data: bool) -> None:
        self._directory = run_directory
        self._copy_directory = cache_directory / "undo" / run_directory.name
        self._rewind = create_undo_rewind(run_directory)
        self._kept_names: list[str] = []
        if has_factory_data and self._rewind.version_count and self._may_start_cold():
            self._copy_records()

    def discard_attempt(self) -> None:
        remove_entries(self._directory, [layout.CHECKPOINT_COPY_DIRECTORY])
        if self._copy_directory.exists():
            move_entry(self._copy_directory, create_staging_directory(self._directory))
            install_staged_records(self._directory, self._kept_names, is_complete=False)
        else:  # The rewind forbids a cold start, so it must not outlast an interrupted installation.
            write_rewind(self._directory, self._rewind)

    def delete_copy(self) -> None:
        shutil.rmtree(self._copy_directory, ignore_errors=True)

    def _may_start_cold(self) -> bool:
        names = (layout.DIVERGENCE_FILE, layout.REPLAY_FAILURE_FILE)
        has_diverged = any((self._directory / name).exists() for name in names)
        return has_diverged or Run(self._directory).format_history.has_earlier_part()

    def _copy_records(self) -> None:
        """A cold start overwrites disks that no replay can rebuild."""
        record_shortened_logs(self._directory)  # The attempt deletes the written lengths.
        for name in list_entries(self._directory).own:
            source, target = self._directory / name, self._copy_directory / name
            target.parent.mkdir(parents=True, exist_ok=True)
            if self._is_immutable(Path(name)):
                self._kept_names.append(name)
            elif source.is_dir():
                shutil.copytree(source, target)
            else:
                shutil.copy2(source, target)

    def _is_immutable(self, name: Path) -> bool:
        if str(name.parent) in (layout.VERSION_DIRECTORY, layout.AUDIT_DIRECTORY):
            return int(name.stem) < (self._rewind.version_count or 0)
        return str(name.parent) == layout.PAYLOAD_DIGEST_DIRECTORY
