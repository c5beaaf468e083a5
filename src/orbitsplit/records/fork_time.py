"""Until its replay has caught up, a fork has its source's logs, also those after `--at-version`."""

import json
from pathlib import Path

from orbitsplit.records.layout import REWIND_FILE


def read_fork_time_us(run_directory: Path) -> int | None:
    """Return the time from which the rows are only the source's, or None if the logs are the job's."""
    try:
        rewind = json.loads((run_directory / REWIND_FILE).read_bytes())
    except (OSError, ValueError):
        return None
    return int(rewind["time_us"]) if rewind.get("fork_source") else None
