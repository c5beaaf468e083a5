"""The result of `os.scandir` for a mirror's directory, under the path that the code has named."""

import os
from collections.abc import Iterator
from typing import Any, Self


class DirectoryEntry:
    """It replaces `os.DirEntry`, whose path would be that of a placeholder."""

    def __init__(self, directory: str, entry: os.DirEntry[str]) -> None:
        self._entry, self.path = entry, os.path.join(directory, entry.name)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)

    def __fspath__(self) -> str:
        return self.path

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self.path, follow_symlinks=follow_symlinks)


class DirectoryIterator(Iterator[DirectoryEntry]):
    def __init__(self, directory: str, entries: Iterator[os.DirEntry[str]]) -> None:
        self._entries = iter([DirectoryEntry(directory, entry) for entry in entries])

    def __next__(self) -> DirectoryEntry:
        return next(self._entries)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *details: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter(())
