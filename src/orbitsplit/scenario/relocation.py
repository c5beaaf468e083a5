"""Finds the input files of a job that was moved together with them."""

import json
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

from orbitsplit.records.file_digests import has_digest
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
    return (item for item in candidates if digest and has_digest(item, digest))


def find_moved_file(path: Path, key: str, run_directory: Path) -> Path:
    """Return `path`, or if it is gone, the file that has the SHA-256 which the job recorded for `key`.

    A factory's file that was also edited or deleted has moved with the other files of its directory.
    """
    if os.path.exists(path):
        return path
    if (copy := _find_copy(path, key, run_directory)) == path:
        for directory in path.parents if key.endswith("factory") else ():
            if (moved := find_moved_directory(directory, run_directory)) != directory:
                return moved / path.relative_to(directory)
    return copy


def _find_copy(path: Path, key: str, run_directory: Path) -> Path:
    digest = read_input_digests(run_directory).get(f"sha256({key})")
    return next(iterate_copies(path, digest, [run_directory]), path)


def find_moved_directory(directory: Path, run_directory: Path) -> Path:
    """Return `directory`, or if it is gone, the one to which a recorded file in it has moved.

    If it had a factory's file, only those count, because a run may be archived with its data alone.
    """
    inputs = {} if os.path.exists(directory) else read_input_digests(run_directory)
    paths = {}
    for key in (key for key in inputs if f"sha256({key})" in inputs):
        value = json.loads(inputs[key])
        path = Path(value.rpartition(":")[0] if key.endswith("factory") else value)
        if path.is_relative_to(directory):
            paths[key] = path
    for key in [key for key in paths if key.endswith("factory")] or paths:
        moved = str(_find_copy(paths[key], key, run_directory))
        suffix = str(paths[key])[len(str(directory)) :]
        if moved != str(paths[key]) and moved.endswith(suffix):
            return Path(moved.removesuffix(suffix))
    return directory
