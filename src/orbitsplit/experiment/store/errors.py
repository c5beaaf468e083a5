"""The errors of a store. Each is an OSError with the `errno` that a disk would give."""

import errno
from typing import Any, ClassVar


class StoreError(OSError):
    default_errno: ClassVar[int] = errno.EIO

    def __init__(self, message: str) -> None:
        super().__init__(self.default_errno, message)

    def __str__(self) -> str:
        return str(self.strerror)

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.strerror,)


class StoreUnavailableError(StoreError):
    """The store is unreachable, slow or throttling. A write that raises this may have succeeded."""

    default_errno = errno.ETIMEDOUT


class StoreRefusedError(StoreUnavailableError):
    """The store's machine has refused the connection, so its server has exited."""


class StoreFullError(StoreError):
    default_errno = errno.ENOSPC


class StoreDeniedError(StoreError, PermissionError):
    """The credentials or the permissions do not allow the request, so a retry fails too."""

    default_errno = errno.EACCES


class ObjectNotFoundError(StoreError, FileNotFoundError):
    """The store has answered, and has no object with that key."""

    default_errno = errno.ENOENT


class DamagedObjectError(Exception):
    """A manifest, or a pack that it names, is absent or fails its checksum."""
