"""Applies to the worker's own files what a subprocess or a native library has done to their links.

It deletes and overwrites no file: a link that has vanished may have moved to an unknown path.
"""

import contextlib
import fcntl
import glob
import io
import logging
import os
import shutil
import threading
import uuid
from collections.abc import Iterable, Iterator

from orbitsplit.user_code import mirror_links
from orbitsplit.user_code.file_events import IN_DELETE_SELF, IN_OPEN, FileWatcher
from orbitsplit.user_code.mirror_links import ROOT_MARKER_SUFFIX, is_linked, read_own_path

_logger = logging.getLogger(__name__)
_lock_owners: set[int] = set()


class CommandLinks:
    """The links that the `words` of a subprocess's command name, before it starts in `directory`."""

    def __init__(self, root: str, directory: str, words: Iterable[str]) -> None:
        self._root = root
        self._paths = {
            mirror_links.normalize_path(os.path.join(directory, path))
            for word in (os.path.expanduser(os.path.expandvars(word)) for word in words)
            for path in (word, *glob.glob(word, root_dir=directory or None))
            if path
        }
        self._inodes = {
            link: _read_inode(link.removeprefix(root))
            for path in self._paths
            if path.startswith(f"{root}/")
            for link in iterate_links(path)
            if is_linked(root, link)
        }
        self._watcher = FileWatcher(self._inodes)

    def apply_changes(self) -> None:
        """Call it once the subprocess has exited."""
        # A link that vanishes after the search for moved ones may have been renamed by another job.
        missing_links = {link for link in self._inodes if not os.path.lexists(link)}
        if not os.access(self._root + ROOT_MARKER_SUFFIX, os.F_OK):  # The mirror is being deleted.
            return
        self._apply_moves()  # It opens the file of a copied link.
        event_masks = self._watcher.read_event_masks()
        for link, inode in self._inodes.items():
            if not inode or event_masks[link] & IN_DELETE_SELF:  # A new file can reuse `inode`.
                continue
            with _log_failure(own_path := link.removeprefix(self._root)):
                is_removed = link in missing_links and not os.path.lexists(link)
                if is_removed and _read_inode(own_path) == inode:
                    _rename_removed_file(own_path)
                elif _read_inode(own_path) == inode and not event_masks[link] & IN_OPEN:
                    io.FileIO(_name_unread_record(self._root, inode), "a").close()

    def _apply_moves(self) -> None:
        root = self._root
        moved_links = [
            path
            for path in self._list_destinations()
            if read_own_path(path) and not is_linked(root, path)
        ]
        sources = {root + read_own_path(link) for link in moved_links}
        if any(
            mirror_links.was_linked(root, link.removeprefix(root)) for link in moved_links
        ) or any(not is_linked(root, link) for link in self._inodes.keys() - sources):
            moved_links += _list_related_links(root, {*self._inodes, *moved_links})
        if moved_links:
            apply_moves(root, moved_links)

    def _list_destinations(self) -> set[str]:
        """Return the paths to which `mv` or `cp` would take the links."""
        suffixes = set()
        for link in self._inodes:
            source = link
            while source != (parent := os.path.dirname(source)):
                if source in self._paths:
                    suffixes |= {link.removeprefix(source), link.removeprefix(parent)}
                source = parent
        directories = [path for path in self._paths if os.access(f"{path}/", os.F_OK)]
        return self._paths | {path + suffix for path in directories for suffix in suffixes}


def update_entry(root: str, path: str) -> None:
    """Precede a use of the mirror's `path`, from or to which unobserved code may have moved a link."""
    own_path = path.removeprefix(root)
    is_missing = mirror_links.was_linked(root, own_path) and not os.access(path, os.F_OK)
    if (is_missing or os.path.islink(path)) and not is_linked(root, path):
        with _log_failure(root), _lock_mirror(root):  # Another job may be applying that move.
            if read_own_path(path) or (is_missing and os.access(own_path, os.F_OK)):
                apply_moves(root, _list_related_links(root, {path}))


def apply_moves(root: str, links: Iterable[str]) -> None:
    """Rename or copy the own file of each of `links` that belongs to another path."""
    with _log_failure(root), _lock_mirror(root):
        destinations: dict[str, str] = {}  # by the own file's path
        for link in set(map(mirror_links.resolve_parent, links)):
            own_path = read_own_path(link)
            if is_linked(root, link) or not os.access(own_path, os.F_OK):
                continue
            if is_linked(root, root + own_path) or destinations.setdefault(own_path, link) != link:
                with _log_failure(own_path):
                    replace_by_copy(link)
        # In a rotation, the destination of one file is the source of another.
        staged_paths = {}
        for own_path, link in destinations.items():
            with _log_failure(own_path):
                staged_paths[link] = _rename_removed_file(own_path)
                if link.startswith(f"{root}/"):  # It stays readable if `_finish_move` fails.
                    mirror_links.replace_by_symlink(root, link, staged_paths[link])
        for link, staged_path in staged_paths.items():
            with _log_failure(staged_path):
                _finish_move(root, staged_path, link)


def replace_by_copy(link: str) -> None:
    """A second link to an own file would lose its content when that file is rewritten or removed."""
    _copy_file(read_own_path(link), link)


def copy_unread_file(root: str, path: str) -> None:
    """Keep the content of a file that a command has named without opening it.

    That command may have archived only the link. Call it before removing or overwriting `path`.
    """
    own_path = read_own_path(path) or path
    if os.access(record_path := _name_unread_record(root, _read_inode(own_path)), os.F_OK):
        with contextlib.suppress(FileNotFoundError):  # Another job has copied it.
            _copy_file(own_path, _name_sibling(own_path, "removed"))
            os.remove(record_path)


def _name_unread_record(root: str, inode: int) -> str:
    return f"{root}{mirror_links.RECORD_SUFFIX}/unread-{inode}"


def _copy_file(source_path: str, target_path: str) -> None:
    staged_path = _name_sibling(target_path, "staged")
    with (
        io.FileIO(source_path) as source,
        io.BufferedWriter(io.FileIO(staged_path, "x")) as target,
    ):
        os.fchmod(target.fileno(), os.fstat(source.fileno()).st_mode & 0o777)
        shutil.copyfileobj(source, target)
    os.replace(staged_path, target_path)


def _list_related_links(root: str, paths: set[str]) -> list[str]:
    """Return the links that have moved from or to `paths`, transitively.

    Another job's subprocess may still be moving the others.
    """
    sources = {link: root + read_own_path(link) for link in iterate_links(root)}
    paths, links = set(map(mirror_links.resolve_parent, paths)), []
    while found := [link for link, source in sources.items() if link in paths or source in paths]:
        paths.update(found, map(sources.pop, found))
        links += found
    return links


def _finish_move(root: str, staged_path: str, link: str) -> None:
    own_path = link.removeprefix(root)
    if own_path == link:
        return mirror_links.move_file(root, staged_path, link)
    if _read_inode(own_path):
        if not mirror_links.was_linked(root, own_path):  # The code has not seen that file.
            mirror_links.move_file(root, staged_path, path := _name_sibling(own_path, "recovered"))
            return mirror_links.replace_by_symlink(root, link, path)
        _rename_removed_file(own_path)
    os.makedirs(os.path.dirname(own_path), exist_ok=True)
    mirror_links.move_file(root, staged_path, own_path)
    return mirror_links.link_own_file(root, own_path)


def _rename_removed_file(own_path: str) -> str:
    os.rename(own_path, path := _name_sibling(own_path, "removed"))
    return path


def _name_sibling(path: str, label: str) -> str:
    return f"{path}.{label}-{uuid.uuid4().hex[:12]}"


def _read_inode(own_path: str) -> int:
    """Return 0 if there is no such file. `os.lstat` would then be redirected to the mirror."""
    with contextlib.suppress(OSError):
        return os.lstat(own_path).st_ino if os.access(own_path, os.F_OK) else 0
    return 0


def iterate_links(path: str) -> Iterator[str]:
    if read_own_path(path):
        yield path
        return
    with contextlib.suppress(OSError):
        for entry in list(os.scandir(path)):
            if read_own_path(entry.path) if entry.is_symlink() else entry.is_dir():
                yield from iterate_links(entry.path)


@contextlib.contextmanager
def _lock_mirror(root: str) -> Iterator[None]:
    """Exclude the other threads and jobs that share the mirror. It is reentrant."""
    with contextlib.ExitStack() as stack:
        if (thread_id := threading.get_native_id()) not in _lock_owners:
            lock = stack.enter_context(io.FileIO(root + ROOT_MARKER_SUFFIX, "a"))
            fcntl.flock(lock, fcntl.LOCK_EX)
            stack.callback(fcntl.flock, lock, fcntl.LOCK_UN)  # A forked child may share `lock`.
            _lock_owners.add(thread_id)
            stack.callback(_lock_owners.remove, thread_id)
        yield


@contextlib.contextmanager
def _log_failure(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        _logger.warning("cannot apply the renaming or removal of %s: %s", path, error)
