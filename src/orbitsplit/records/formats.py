"""Refuses the directories of a later release, for readers that also accept incomplete ones."""

import json
from pathlib import Path

from orbitsplit.records.layout import JOB_DIRECTORY, RUN_FILE, SWEEP_FILE
from orbitsplit.records.run import check_format_version


def check_directory_format(directory: Path) -> None:
    """Raise InputError if the run, the sweep or one of its jobs has an unknown `format_version`."""
    job_paths = sorted(directory.glob(f"{JOB_DIRECTORY}/*/{RUN_FILE}"))
    for path in (directory / RUN_FILE, directory / SWEEP_FILE, *job_paths):
        try:
            format_version = json.loads(path.read_bytes())["format_version"]
        except (OSError, ValueError, LookupError, TypeError):
            continue  # The caller decides whether it needs an absent or damaged file.
        check_format_version(path, format_version)
