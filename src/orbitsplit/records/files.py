"""The run directory's format version, file names and atomic writes."""

import os
from pathlib import Path

FORMAT_VERSION = 1


def format_version_stem(version: int) -> str:
    """Return the name, without suffix, of a version's files in `versions/` and `audit/`."""
    return f"{version:06d}"


def write_atomically(path: Path, data: bytes | memoryview, sync: bool = False) -> None:
    """Replace `path`, so that a reader sees the old or the new content and never a mixture.

    With `sync`, the new content also survives a power loss.
    """
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        with temporary_path.open("wb") as stream:
            stream.write(data)
            if sync:
                stream.flush()
                os.fsync(stream.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise
    if sync:
        sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    """Make the entries of `directory` survive a power loss."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
