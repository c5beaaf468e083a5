"""What a sweep needs of its storage. It has no lock and no compare-and-swap (journal/store.md)."""

from typing import Protocol

from orbitsplit.records.permissions import Access

MARKER_KEY = "orbitsplit-store"  # the first object of every store
# These objects are not synced and have their own connection, so no upload delays them.
HEARTBEAT_PREFIX = "heartbeats/"
PRIVATE_PREFIX = "private/"  # In a directory, only the owner can read these objects.


class Store(Protocol):
    """A set of immutable objects. Threads may share one, and its methods raise `StoreError`."""

    url: str  # without credentials

    def create_object(self, key: str, content: bytes, access: Access | None = None) -> bool:
        """Store `content` durably and atomically. Return False if `key` exists.

        A retry within the call can find the call's own object. So after False, as after an error,
        only the stored content shows who created it. `access` limits who can read a file.
        """

    def read_object(self, key: str, offset: int = 0, byte_count: int | None = None) -> bytes:
        """Return fewer than `byte_count` bytes if the object ends first."""

    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        """Return the keys at any depth below `prefix`, which ends with a slash. It may be stale."""

    def delete_object(self, key: str) -> None:
        """Do nothing if `key` is absent."""

    def is_empty(self) -> bool: ...


def is_bulk_key(key: str) -> bool:
    """Return whether the object may be a pack, whose transfer must delay no entry of the log."""
    return key.startswith(("jobs/", PRIVATE_PREFIX))


def is_relative_name(name: str) -> bool:
    """Return whether `name` is a normalised path that cannot leave the directory it is joined to."""
    return "\0" not in name and {"", ".", ".."}.isdisjoint(name.split("/"))


def validate_key(key: str) -> str:
    if not is_relative_name(key):
        raise ValueError(f"key {key!r} is not a normalised relative path")
    return key


def validate_prefix(prefix: str) -> str:
    if not (prefix.endswith("/") and is_relative_name(prefix[:-1])):
        raise ValueError(f"prefix {prefix!r} is not a normalised relative path with a final slash")
    return prefix
