"""Makes a job complete again if its extension fails before it has changed a record."""

from pathlib import Path

from orbitsplit.experiment.job.output_directory import list_report_names
from orbitsplit.records import layout
from orbitsplit.records.files import sync_directory, write_atomically
from orbitsplit.records.ownership import list_entries

# What a launcher changes to start an attempt. With any prefix of these restored, the job can resume.
_NAMES = (
    *(layout.SCENARIO_FILE, layout.INPUTS_FILE, layout.SNAPSHOT_MANIFEST_FILE, layout.REWIND_FILE),
    *(layout.WATERMARK_FILE, layout.REPLAY_FAILURE_FILE, layout.STATUS_FILE, layout.MACHINE_FILE),
    *(layout.CHECKSUM_FILE, layout.SUMMARY_FILE, layout.FORMER_SUMMARY_FILE, layout.VERDICT_FILE),
    layout.SNAPSHOT_LISTING_FILE,
    *list_report_names(),
)


class ExtensionUndo:
    def __init__(self, directory: Path) -> None:
        """`directory` has a complete job, whose extension has yet to be applied."""
        self._directory = directory
        paths = (directory / name for name in _NAMES)
        self._contents = {path: path.read_bytes() if path.exists() else None for path in paths}
        self._stamps = self._read_stamps()

    def restore_files(self) -> bool:
        """Return False, and write nothing, if a record has changed. No process of the job is running."""
        if self._read_stamps() != self._stamps:
            return False
        for path, content in self._contents.items():
            if content is not None:
                write_atomically(path, content, sync=True)
            elif path.exists():
                path.unlink()
                sync_directory(path.parent)
        return True

    def _read_stamps(self) -> dict[str, tuple[int, int, int]]:
        """A migration replaces run.json, and deletes the checkpoints, which a complete job can lack."""
        names = set(list_entries(self._directory).own) - {*_NAMES, layout.RUN_FILE}
        prefix = f"{layout.CHECKPOINT_DIRECTORY}/"
        names -= {name for name in names if name.startswith(prefix)} - {
            layout.CHECKPOINT_COPY_DIRECTORY
        }
        statuses = {name: (self._directory / name).lstat() for name in names}
        return {
            name: (item.st_ino, item.st_size, item.st_mtime_ns) for name, item in statuses.items()
        }
