"""Results of a model's checks, which the tasks of one command share (journal/start-up-checks.md)."""

import contextlib
import contextvars
import hashlib
import os
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Generic, TypeVar

import msgspec
import numpy as np

from orbitsplit.learning.layout import Array
from orbitsplit.user_code.workspace import get_workspace

_Value = TypeVar("_Value")
_directory = contextvars.ContextVar[Path | None]("model_cache_directory", default=None)


@contextlib.contextmanager
def use_cache_directory(directory: Path | None) -> Iterator[None]:
    """`directory` must not outlast the command, because no key covers installed packages."""
    token = _directory.set(directory)
    try:
        yield
    finally:
        _directory.reset(token)


def get_cache_directory() -> Path | None:
    return _directory.get()


def digest_values(description: object, arrays: Iterable[Array] = ()) -> str:
    """Return a key for `description` and `arrays`, and for the user's files of this task."""
    snapshot = workspace.snapshot if (workspace := get_workspace()) else None
    files = snapshot and (snapshot.directory, snapshot.files, snapshot.links, snapshot.external)
    digest = hashlib.sha256(msgspec.json.encode((files, description), order="sorted"))
    for array in arrays:
        digest.update(np.ascontiguousarray(array).data)
    return digest.hexdigest()


class CacheEntry(Generic[_Value]):
    """Without a directory, or outside a snapshot, it is always empty."""

    def __init__(
        self, kind: type[_Value], description: object, arrays: Iterable[Array] = ()
    ) -> None:
        directory = get_cache_directory() if get_workspace() else None
        self._kind = kind
        self._path = directory and directory / f"check-{digest_values(description, arrays)}.json"

    def load_value(self) -> _Value | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return (
                msgspec.json.decode(self._path.read_bytes(), type=self._kind)
                if self._path
                else None
            )
        return None

    def store_value(self, value: _Value) -> None:
        if self._path:
            with contextlib.suppress(OSError):  # The next task then repeats the check.
                temporary_path = self._path.with_suffix(f".{uuid.uuid4().hex}")
                temporary_path.write_bytes(msgspec.json.encode(value))
                os.replace(temporary_path, self._path)
