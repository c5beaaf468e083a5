"""Tells the entries that a job writes in its run directory from the user's, by their names.

Only the former may be deleted, replaced or sent to a worker. A new file of a job needs a pattern here.
"""

import contextlib
import os
import re
import shutil
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from orbitsplit.records import layout

_NODE_PATTERN = r"(satellite|station|server|relay)-\d+"
_ROOT_NAMES = (
    *(layout.RUN_FILE, layout.STATUS_FILE, layout.SUMMARY_FILE, layout.VERDICT_FILE),
    *(layout.METRICS_FILE, layout.CONTACTS_FILE, layout.MEASURES_FILE, layout.REPORT_FILE),
    *(layout.EVENT_LOG, layout.CLOCK_FILE, layout.WATERMARK_FILE, layout.REWIND_FILE),
    *(layout.BACKUP_DIRECTORY, layout.REWOUND_DIRECTORY, layout.TRASH_DIRECTORY),
    *(layout.CLUSTER_ID_FILE, layout.CLUSTER_AGENTS_FILE, layout.REPLAY_FAILURE_FILE),
    *(layout.OPENED_FILE_LOG, layout.MACHINE_FILE, layout.FINAL_WATERMARK_FILE),
    *(layout.PROBE_CLIPS_FILE, layout.PROBE_LOGITS_FILE, layout.PARTIAL_CONTACTS_FILE),
    *(layout.UNPACKED_COPY_FILE, layout.MIGRATED_SUM_FILE, layout.WRITTEN_LENGTHS_FILE),
    *(layout.ARRIVALS_FILE, layout.CHECKSUM_FILE, layout.FORMER_SUMMARY_FILE),
)
# By each directory that may also hold the user's files: the names of the job's own entries. One
# that is a directory, such as a node's disk, is the job's with all of its content.
_PATTERNS = {
    "": "|".join(map(re.escape, _ROOT_NAMES)),
    layout.VERSION_DIRECTORY: r"\d{6,}\.(json|safetensors)",
    layout.AUDIT_DIRECTORY: r"\d{6,}\.safetensors",
    layout.PAYLOAD_DIRECTORY: r"(state-\d{6,}|relay-\d+\.v\d+)\.safetensors",
    layout.PAYLOAD_DIGEST_DIRECTORY: r"[0-9a-f]{64}\.safetensors",
    layout.FIGURE_DIRECTORY: (
        rf"({'|'.join(layout.FIGURE_NAMES)})\.({'|'.join(layout.FIGURE_FORMATS)})"
    ),
    layout.TENSORBOARD_DIRECTORY: r"events\.out\.tfevents\.\d+\.orbitsplit",
    layout.NODE_DIRECTORY: _NODE_PATTERN,
    layout.SNAPSHOT_DIRECTORY: _NODE_PATTERN,
    layout.HISTORY_DIRECTORY: r".*\.log",  # A reader takes every such file for a log.
    layout.LINK_DIRECTORY: r".*\.log",
    layout.CHECKPOINT_DIRECTORY: r"\d{15,}|blobs|copy",
}
_TEMPORARY_NAME = re.compile(r"\.(.+?)(\.\d+)?\.tmp")  # of `write_atomically` and `write_once`


class Entries(NamedTuple):
    """Paths relative to a run directory."""

    own: list[str]
    foreign: list[str]  # the launcher's, and the user's
    shared_directories: list[str]  # the parents of the others; each follows its own parent


def list_entries(run_directory: Path, parent: str = "") -> Entries:
    """Classify the entries of the shared directory `parent`, and of those under it."""
    entries = Entries([], [], [parent] if parent else [])
    try:
        children = list(os.scandir(run_directory / parent))
    except FileNotFoundError:
        return Entries([], [], [])
    for child in children:
        name = os.path.join(parent, child.name)
        if name in _PATTERNS and child.is_dir():
            for paths, nested_paths in zip(entries, list_entries(run_directory, name), strict=True):
                paths.extend(nested_paths)
        elif re.fullmatch(_PATTERNS[parent], get_temporary_target(child.name) or child.name):
            entries.own.append(name)
        else:
            entries.foreign.append(name)
    return entries


def get_temporary_target(name: str) -> str | None:
    """Return the name that the temporary file `name` would have taken, or None for any other."""
    match = _TEMPORARY_NAME.fullmatch(name)
    return match[1] if match else None


def remove_own_entries(
    run_directory: Path, parent: str = "", kept_names: Collection[str] = ()
) -> None:
    """Delete the job's entries under `parent` except `kept_names`, and the emptied directories."""
    entries = list_entries(run_directory, parent)
    remove_entries(run_directory, (name for name in entries.own if name not in kept_names))
    remove_empty_directories(run_directory / name for name in reversed(entries.shared_directories))


def remove_entries(directory: Path, names: Iterable[str]) -> None:
    """Delete the files and the directory trees `names` of `directory`, if they exist."""
    for name in names:
        if (path := directory / name).is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


def remove_empty_directories(paths: Iterable[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):  # It is not empty.
            path.rmdir()
