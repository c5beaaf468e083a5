"""Copies the files that were written into a mirror, as by a subprocess, to the worker's own disk.

An agent calls it from inside a mirror, so it uses `FileIO`, which is not redirected.
"""

import contextlib
import hashlib
import io
import logging
import os
import shutil
import stat
import uuid
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.user_code.file_requests import (
    CHANGED_TIME_NS,
    PLACEHOLDER_TIME_NS,
    UNCHANGED_TIME_NS,
)
from orbitsplit.user_code.mirror_links import ROOT_MARKER_SUFFIX
from orbitsplit.user_code.mirror_moves import apply_moves, iterate_links

_SENT_TIMES_NS = (PLACEHOLDER_TIME_NS, UNCHANGED_TIME_NS, CHANGED_TIME_NS)

_logger = logging.getLogger(__name__)


def remove_with_mirrors(directory: Path) -> None:
    """Delete `directory`, after recovering the files of the mirrors under it."""
    for root in _iterate_roots(directory):
        _recover_mirror(root)
        with contextlib.suppress(OSError):  # Running jobs then apply no removal of a link.
            os.remove(root + ROOT_MARKER_SUFFIX)
    shutil.rmtree(directory, ignore_errors=True)


def recover_files(directory: Path) -> None:
    """Copy each written file of the mirrors under `directory` once. No file is overwritten."""
    for root in _iterate_roots(directory):
        _recover_mirror(root)


def _iterate_roots(directory: Path) -> Iterator[str]:
    for parent, _, names in os.walk(directory.resolve()):
        for name in names:
            if name.endswith(ROOT_MARKER_SUFFIX):
                yield f"{parent}/{name.removesuffix(ROOT_MARKER_SUFFIX)}"


def _recover_mirror(root: str) -> None:
    apply_moves(root, iterate_links(root))
    for parent, directory_names, names in os.walk(root):
        directory_names[:] = set(directory_names) - {"__pycache__"}
        for path in (f"{parent}/{name}" for name in names):
            try:
                _recover_file(path, path.removeprefix(root))
            except OSError as error:
                _logger.warning("cannot recover %s: %s", path.removeprefix(root), error)


def _recover_file(path: str, own_path: str) -> None:
    status = os.lstat(path)
    if stat.S_ISLNK(status.st_mode) and not os.path.isabs(link_target := os.readlink(path)):
        os.makedirs(os.path.dirname(own_path), exist_ok=True)
        with contextlib.suppress(FileExistsError):  # Only the user's code creates relative links.
            os.symlink(link_target, own_path)
    if not stat.S_ISREG(status.st_mode) or status.st_mtime_ns in _SENT_TIMES_NS:
        return
    os.makedirs(own_directory := os.path.dirname(own_path), exist_ok=True)
    staged_path = f"{own_directory}/.{uuid.uuid4().hex}.staged"
    try:
        with io.FileIO(path) as source, io.BufferedWriter(io.FileIO(staged_path, "x")) as target:
            os.fchmod(target.fileno(), stat.S_IMODE(status.st_mode))
            shutil.copyfileobj(source, target)
            target.flush()
            os.fsync(target.fileno())
        _rename_to_unused_path(staged_path, own_path)
    finally:
        Path(staged_path).unlink(missing_ok=True)
    if os.lstat(path).st_mtime_ns == status.st_mtime_ns:  # A later call skips it.
        os.utime(path, ns=(UNCHANGED_TIME_NS,) * 2)


def _rename_to_unused_path(staged_path: str, own_path: str) -> None:
    """Do nothing if the content is there already."""
    digest = _hash_file(staged_path)
    for path in (own_path, f"{own_path}.recovered-{digest[:8]}", f"{own_path}.recovered-{digest}"):
        try:
            io.FileIO(path, "x").close()
        except FileExistsError:
            with contextlib.suppress(OSError):
                if stat.S_ISREG(os.stat(path).st_mode) and _hash_file(path) == digest:
                    return
        else:
            return os.replace(staged_path, path)
    raise FileExistsError(path)


def _hash_file(path: str) -> str:
    with io.FileIO(path) as stream:
        return hashlib.file_digest(stream, "sha256").hexdigest()
