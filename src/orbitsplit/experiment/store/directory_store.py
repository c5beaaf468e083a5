"""A store in a directory, which may be on a network file system.

An object is written under a temporary name, synced and then linked to its key. `link` fails if that
name exists, also on NFS and Lustre, so one of several writers wins and no reader sees a partial object.
"""

import contextlib
import errno
import os
import re
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from orbitsplit.errors import InputError, is_caused_by_full_disk
from orbitsplit.experiment.store.errors import (
    ObjectNotFoundError,
    StoreDeniedError,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)
from orbitsplit.experiment.store.interface import (
    HEARTBEAT_PREFIX,
    MARKER_KEY,
    PRIVATE_PREFIX,
    validate_key,
    validate_prefix,
)
from orbitsplit.records.files import sync_directory
from orbitsplit.records.permissions import Access, create_file, create_shared_directory

_TEMPORARY_NAME = re.compile(r"\.[0-9a-f]{32}\.tmp")
_DEFAULT_ACCESS = Access(0o666)  # less the umask
_MAX_CREATE_ATTEMPT_COUNT = 5


class DirectoryStore:
    def __init__(self, directory: Path) -> None:
        """Only `create_root` creates `directory`: its absence means that it is not mounted."""
        self.directory = Path(os.path.abspath(directory))
        self.url = str(self.directory)
        self._has_seen_marker = False

    def create_root(self) -> None:
        with self._translate_errors():
            self.directory.parent.mkdir(parents=True, exist_ok=True)
            create_shared_directory(self.directory)
            with contextlib.suppress(PermissionError):  # The parent need not be readable.
                sync_directory(self.directory.parent)

    def create_object(self, key: str, content: bytes, access: Access | None = None) -> bool:
        return self.create_from_parts(key, [content], access)

    def create_from_parts(self, key: str, parts: Iterable[bytes], access: Access | None) -> bool:
        """Like `create_object`. An error of `parts` leaves no object."""
        path, is_durable = self.directory / validate_key(key), not key.startswith(HEARTBEAT_PREFIX)
        temporary_path = path.with_name(f".{uuid.uuid4().hex}.tmp")
        with self._translate_errors():
            try:
                with self._create_file(key, temporary_path, access or _DEFAULT_ACCESS) as stream:
                    stream.writelines(parts)
                    stream.flush()
                    if is_durable:
                        os.fsync(stream.fileno())
                is_created = _link_file(temporary_path, path)
            finally:
                with contextlib.suppress(OSError):
                    temporary_path.unlink()
            if (
                is_durable
            ):  # Also after a refusal, since the caller may rely on the winner's object.
                sync_directory(path.parent)
        return is_created

    def read_object(self, key: str, offset: int = 0, byte_count: int | None = None) -> bytes:
        path = self.directory / validate_key(key)
        with self._translate_errors():
            with contextlib.suppress(FileNotFoundError):
                return _read_range(path, offset, byte_count)
            if self._open_parents(key):
                with contextlib.suppress(FileNotFoundError):
                    return _read_range(path, offset, byte_count)
            self._require_root()
        raise ObjectNotFoundError(f"{self.url} has no object {key}")

    def list_keys(self, prefix: str, start_after: str = "") -> list[str]:
        keys, pending_prefixes = [], [validate_prefix(prefix)]
        with self._translate_errors():
            while pending_prefixes:
                parent = pending_prefixes.pop()
                for entry in self._list_entries(parent):
                    if entry.is_dir(follow_symlinks=False):
                        pending_prefixes.append(f"{parent}{entry.name}/")
                    elif not _is_temporary(entry.name) and parent + entry.name > start_after:
                        keys.append(parent + entry.name)
        return keys

    def delete_object(self, key: str) -> None:
        with self._translate_errors():
            try:
                (self.directory / validate_key(key)).unlink()
            except FileNotFoundError:
                self._require_root()
        with contextlib.suppress(OSError):  # It is not empty.
            for parent in Path(key).parents[:-2]:
                (self.directory / parent).rmdir()

    def is_empty(self) -> bool:
        with self._translate_errors(), os.scandir(self.directory) as entries:
            return all(_is_temporary(item.name) or item.name == "lost+found" for item in entries)

    def _create_file(self, key: str, path: Path, access: Access) -> BinaryIO:
        """A deletion removes empty directories, so it may remove one that this has just created."""
        for attempt_index in range(_MAX_CREATE_ATTEMPT_COUNT):
            with contextlib.suppress(FileNotFoundError):
                if attempt_index:
                    self._create_parents(key)
                return create_file(path, access)
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path.parent))

    def _create_parents(self, key: str) -> None:
        self._require_root()
        for parent in reversed(Path(key).parents[:-1]):
            if f"{parent}/" == PRIVATE_PREFIX:
                (self.directory / parent).mkdir(mode=0o700, exist_ok=True)
            else:
                create_shared_directory(self.directory / parent)
            sync_directory((self.directory / parent).parent)

    def _open_parents(self, key: str) -> bool:
        """Return whether they exist. An NFS client then forgets the names it has cached as absent."""
        with contextlib.suppress(FileNotFoundError):
            for parent in reversed(Path(key).parents):
                os.scandir(self.directory / parent).close()
            return True
        return False

    def _list_entries(self, prefix: str) -> list[os.DirEntry[str]]:
        with contextlib.suppress(FileNotFoundError):
            return list(os.scandir(self.directory / prefix))
        if self._open_parents(prefix):
            with contextlib.suppress(FileNotFoundError):
                return list(os.scandir(self.directory / prefix))
        self._require_root()
        return []

    def _require_root(self) -> None:
        """A root that is itself a mount point outlasts an unmount, but its marker does not."""
        os.scandir(self.directory).close()
        if (self.directory / MARKER_KEY).exists():
            self._has_seen_marker = True
        elif self._has_seen_marker:
            raise OSError(errno.ESTALE, f"its file {MARKER_KEY} has disappeared")

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            error_class: type[StoreError] = StoreUnavailableError
            if is_caused_by_full_disk(error):
                error_class = StoreFullError
            elif isinstance(error, PermissionError):
                error_class = StoreDeniedError
            raise error_class(f"{self.url}: {error}") from error


def _is_temporary(name: str) -> bool:
    """An NFS client renames a deleted file that is still open."""
    return name.startswith(".nfs") or bool(_TEMPORARY_NAME.fullmatch(name))


def _read_range(path: Path, offset: int, byte_count: int | None) -> bytes:
    with path.open("rb") as stream:
        stream.seek(offset)
        return stream.read(byte_count)


def _link_file(source: Path, target: Path) -> bool:
    try:
        os.link(source, target)
    except FileExistsError:
        # NFS also reports this for a repeated request whose first transmission has succeeded.
        with contextlib.suppress(FileNotFoundError):
            return source.samefile(target)
        return False
    except OSError as error:
        if error.errno in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS):
            raise InputError(f"a store needs a file system with hard links: {error}") from error
        raise
    return True
