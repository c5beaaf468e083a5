"""Opens a store by its URL, and refuses a location that cannot be a sweep's."""

import contextlib
import os
import stat
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.store.bucket_credentials import BUCKET_SCHEMES
from orbitsplit.experiment.store.directory_store import DirectoryStore
from orbitsplit.experiment.store.errors import (
    ObjectNotFoundError,
    StoreDeniedError,
    StoreUnavailableError,
)
from orbitsplit.experiment.store.interface import MARKER_KEY, Store

RACE_WRITER_COUNT = 8
_IDENTITY_MAP = ["0", "0", "4294967295"]  # of the initial user namespace
_MARKER_CONTENT = b"The objects in this location belong to one sweep of orbitsplit.\n"


def open_store(url: str, instance_credentials: bool = False) -> Store:
    """Return the store at `url`, without a request. Raise InputError for an unknown scheme.

    Only with `instance_credentials` does a bucket's client ask the machine's metadata service.
    """
    scheme, separator, _ = url.partition("://")
    if not separator:
        return DirectoryStore(Path(url))
    if scheme not in BUCKET_SCHEMES:
        raise InputError(
            f"a store is a directory, or an s3://, gs:// or az:// URL, not {scheme}://"
        )
    try:
        from orbitsplit.experiment.store.bucket_store import BucketStore  # It imports obstore.
    except ModuleNotFoundError as error:
        raise InputError(
            f"{scheme}:// needs the extra `bucket`: pip install '.[bucket]'"
        ) from error
    return BucketStore(url, instance_credentials)


def is_prepared(store: Store) -> bool:
    """Return whether `prepare_store` has accepted the location."""
    if isinstance(store, DirectoryStore) and not store.directory.exists():
        return False
    with contextlib.suppress(ObjectNotFoundError):
        store.read_object(MARKER_KEY)
        return True
    return False


def prepare_store(store: Store) -> None:
    """Mark the location as a sweep's. Raise InputError if it has other content or is unsafe."""
    try:
        if isinstance(store, DirectoryStore):
            store.create_root()
        # The marker is the first object, so it exists if another submitter has just begun.
        if not (is_prepared(store) or store.is_empty() or is_prepared(store)):
            raise InputError(f"{store.url} is not empty, and is not the store of a sweep")
        store.create_object(MARKER_KEY, _MARKER_CONTENT)
        _require_conditional_create(store)
    except StoreDeniedError as error:
        raise InputError(f"the store denies access: {error}") from error


def require_trusted_directory(directory: Path) -> None:
    """Raise InputError if a stranger can replace its content, and so run code on the workers.

    The members of a group that may write it are trusted. `directory` need not exist.
    """
    paths = {directory.absolute(), directory.resolve()}
    trusted_user_ids = list_trusted_user_ids()
    for path in paths.union(*(path.parents for path in paths)):
        with contextlib.suppress(FileNotFoundError):
            status = path.lstat()
            if status.st_uid not in trusted_user_ids:
                raise InputError(f"{path} belongs to user {status.st_uid}, who could replace it")
            is_protected = status.st_mode & stat.S_ISVTX and path not in paths
            if stat.S_ISDIR(status.st_mode) and status.st_mode & stat.S_IWOTH and not is_protected:
                raise InputError(f"any user can replace the entries of {path}")


def list_trusted_user_ids() -> set[int]:
    """Return this user and root, also under the ids that root can have in a container.

    A user namespace shows every user that it does not map, the host's root too, as the overflow id.
    """
    user_ids = {0, os.geteuid(), os.stat("/").st_uid}
    with contextlib.suppress(FileNotFoundError):
        if Path("/proc/self/uid_map").read_text().split() != _IDENTITY_MAP:
            user_ids.add(int(Path("/proc/sys/kernel/overflowuid").read_text()))
    return user_ids


def _require_conditional_create(store: Store) -> None:
    """Some S3 servers ignore the condition, and some check it before they write."""
    key, barrier = f"probes/{uuid.uuid4().hex}", threading.Barrier(RACE_WRITER_COUNT)

    def create_probe(index: int) -> bool:
        barrier.wait()
        with contextlib.suppress(StoreUnavailableError):  # S3 may answer a loser with a conflict.
            return store.create_object(key, bytes([index]))
        return False

    with ThreadPoolExecutor(RACE_WRITER_COUNT) as pool:
        try:
            results = pool.map(create_probe, range(RACE_WRITER_COUNT))
        except RuntimeError:  # The process limit allows no further thread.
            barrier.abort()
            results = (store.create_object(key, bytes([index])) for index in range(2))
        winner_count = sum(results)
    winner_count += store.create_object(key, b"")
    store.delete_object(key)
    if winner_count > 1:
        raise InputError(
            f"{store.url} has no atomic conditional create: {winner_count} writers "
            "created the same object. Two workers could then both own a job."
        )
