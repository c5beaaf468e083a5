"""Finds the input files of a job that was moved together with them."""

import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.opened_files import read_input_digests


def iterate_copies(path: Path, digest: str | None, directories: Iterable[Path]) -> Iterator[Path]:
    """Yield `path`, or if it is gone, each file to which it may have moved, if that has `digest`.

    The candidates are each suffix of `path` under each ancestor of `directories`.
    """
    candidates = [path]
    if path.is_absolute() and not os.path.exists(path):
        candidates = [
            ancestor.joinpath(*path.parts[start:])
            for directory in map(Path.resolve, directories)
            for ancestor in (directory, *directory.parents)
            for start in range(len(path.parts) - 1, 0, -1)
        ]
    return (item for item in candidates if digest and hash_if_readable(item) == digest)


def find_moved_file(path: Path, key: str, run_directory: Path) -> Path:
    """Return `path`, or if it is gone, the file that has the SHA-256 which the job recorded for `key`."""
    if os.path.exists(path):
        return path
    digest = read_input_digests(run_directory).get(f"sha256({key})")
    return next(iterate_copies(path, digest, [run_directory]), path)
