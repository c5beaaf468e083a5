"""A CSV file with a row for each version, which a continued job writes again from version 0."""

import contextlib
import csv
import hashlib
import io
from collections.abc import Mapping
from pathlib import Path


class MetricsFile:
    """The former file stays until the new one has caught up, so the final version never falls."""

    def __init__(self, path: Path, kept_version_count: int) -> None:
        """`kept_version_count` is the number of stored versions that the job does not discard."""
        self._path = self._written_path = path
        line_count = 0
        with contextlib.suppress(OSError):  # Every row is written again.
            line_count = self._path.read_bytes().count(b"\n") if self._path.is_file() else 0
        self._former_row_count = min(line_count - 1, kept_version_count)
        if self._former_row_count > 0:
            self._written_path = path.with_name(f".{path.name}.tmp")
        self._written_path.unlink(missing_ok=True)  # It may have another hard link.
        self._written_path.touch()
        self._digest = hashlib.sha256()

    def append_row(self, number: int, row: Mapping[str, object]) -> None:
        text = io.StringIO(newline="")
        csv.writer(text).writerows([row.keys(), row.values()] if number == 0 else [row.values()])
        with self._written_path.open("a", encoding="utf-8", newline="") as stream:
            stream.write(text.getvalue())
        self._digest.update(text.getvalue().encode())
        if number + 1 == self._former_row_count:
            self._written_path = self._written_path.replace(self._path)

    def get_checksum(self) -> dict[str, str]:
        """Return the SHA-256 of the rows so far by the file's name, once it has replaced the former."""
        has_caught_up = self._written_path == self._path
        return {self._path.name: self._digest.hexdigest()} if has_caught_up else {}
