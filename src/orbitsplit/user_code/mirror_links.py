"""A mirror is deleted with its session, so a written file in it is a link to the worker's own disk.

`own_path` is the launcher's absolute path on the worker. With a shared file system, it is the user's file.
"""

import contextlib
import errno
import hashlib
import io
import os
import shutil
import threading
from collections.abc import Callable
from pathlib import Path

from orbitsplit.records.file_digests import is_changed_since
from orbitsplit.user_code.file_requests import has_content, is_requested_copy

ROOT_MARKER_SUFFIX = ".orbitsplit-mirror"  # of an empty file beside each mirror's root
RECORD_SUFFIX = ".links"  # of a directory beside the root, with an entry for each linked path
_TARGET_PREFIX = "/./."  # It tells a link to an own file from one that the user's code creates.


def link_copy(root: str, path: str, may_create: bool, is_written: Callable[[str], bool]) -> str:
    """Link the mirror's `path` to the own file, unless that is another file. Return the one in use.

    `is_written` tells whether the job's code has caused a difference between the two.
    """
    copy = os.path.realpath(path)
    own_path = copy.removeprefix(root)
    if own_path == copy:  # It is a link already.
        return copy
    with contextlib.suppress(OSError):
        if has_content(copy):
            is_replaceable = is_requested_copy(copy) and os.access(own_path, os.W_OK)
            is_shared = is_replaceable and (_is_equal(own_path, copy) or is_written(own_path))
        else:
            is_shared = may_create and os.access(f"{os.path.dirname(own_path)}/", os.W_OK)
        if is_shared:
            link_own_file(root, own_path)
    return os.path.realpath(copy)


def link_written_file(root: str, path: str, is_written: Callable[[str], bool]) -> None:
    """Call `is_written` from this module, whose reads are not taken for those of the user's code."""
    if is_written(path.removeprefix(root)):
        link_copy(root, path, True, is_written)


def is_outdated_copy(root: str, path: str) -> bool:
    """Return whether the own file has changed since the mirror got `path`, or is only outside it."""
    own_path = (copy := os.path.realpath(path)).removeprefix(root)
    if own_path == copy or not os.access(own_path, os.F_OK) or os.path.isdir(own_path):
        return False
    if not has_content(copy):
        return True
    return is_requested_copy(copy) and is_changed_since(Path(own_path), os.stat(copy).st_ctime_ns)


def is_linked(root: str, path: str) -> bool:
    """Return whether the mirror's `path` is a link to the own file of the same name."""
    return bool(own_path := read_own_path(path)) and root + own_path == resolve_parent(path)


def was_linked(root: str, own_path: str) -> bool:
    """Return whether the mirror has ever had a link to `own_path`."""
    return os.access(_name_record(root, own_path), os.F_OK)


def read_own_path(path: str) -> str:
    """Return the target of a link from `link_own_file`, wherever it is now, or an empty string."""
    with contextlib.suppress(OSError):
        if (target := os.readlink(path)).startswith(f"{_TARGET_PREFIX}/"):
            return target.removeprefix(_TARGET_PREFIX)
    return ""


def repeat_on_own_disk(root: str, event: str, path: str) -> None:
    """Precede the audited `os.mkdir`, `os.rmdir` or `os.remove` of the mirror's `path`."""
    own_path = resolve_parent(path).removeprefix(root)
    with contextlib.suppress(OSError):
        if event == "os.mkdir":
            os.mkdir(own_path)
        elif event == "os.rmdir":
            os.rmdir(own_path)
        elif is_linked(root, path):
            os.remove(own_path)


def move_file(root: str, source: str, target: str) -> None:
    """Replace `target` atomically. Each path may be a link of the mirror, or outside the mirror."""
    real_source, real_target = (
        read_own_path(path) if is_linked(root, path) else path for path in (source, target)
    )
    try:
        os.replace(real_source, real_target)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        os.replace(shutil.copy(real_source, _name_staged_file(real_target)), real_target)
        os.remove(real_source)
    if real_source not in (source, real_target):
        os.remove(source)


def move_directory(root: str, source: str, target: str) -> None:
    """Rename the worker's own directory, and move the mirror's entries to their new paths."""
    own_source, own_target = (resolve_parent(path).removeprefix(root) for path in (source, target))
    if not (os.access(own_source, os.F_OK) and os.access(os.path.dirname(own_target), os.W_OK)):
        return os.rename(source, target)
    os.rename(own_source, own_target)
    if own_source == own_target:
        return None
    for directory, directory_names, names in os.walk(root + own_source, topdown=False):
        new_directory = root + own_target + directory.removeprefix(root + own_source)
        os.makedirs(new_directory, exist_ok=True)
        links = [name for name in directory_names if os.path.islink(f"{directory}/{name}")]
        for name in names + links:
            is_own_file = is_linked(root, f"{directory}/{name}")
            os.replace(f"{directory}/{name}", path := f"{new_directory}/{name}")
            if is_own_file:
                link_own_file(root, path.removeprefix(root))
        os.rmdir(directory)
    if target.startswith(f"{root}/") and not source.startswith(f"{root}/"):
        for directory, _, names in os.walk(own_target):
            os.makedirs(root + directory, exist_ok=True)
            for path in (f"{directory}/{name}" for name in names):
                if not has_content(root + path):
                    link_own_file(root, path)
    return None


def normalize_path(path: str) -> str:
    """Return an absolute path. A `..` after a symbolic link leads to the parent of its target."""
    has_parent_reference = os.pardir in path.split("/")
    return os.path.abspath(resolve_parent(path.rstrip("/")) if has_parent_reference else path)


def link_entry(root: str, path: str) -> bool:
    """If `path` stands for the user's symbolic link, link it to that one instead of to its target.

    Return whether it does. A removal or renaming then applies to the user's link.
    """
    own_path = (entry := resolve_parent(path)).removeprefix(root)
    is_users_link = os.path.islink(entry) and os.readlink(entry).startswith(f"{root}/")
    if is_users_link and own_path != entry:
        with contextlib.suppress(OSError):
            os.readlink(own_path)  # It raises OSError unless the worker has that link too.
            link_own_file(root, own_path)
    return is_users_link


def link_own_file(root: str, own_path: str) -> None:
    io.FileIO(_name_record(root, own_path), "a").close()
    replace_by_symlink(root, root + own_path, _TARGET_PREFIX + own_path)


def replace_by_symlink(root: str, path: str, target_path: str) -> None:
    """The link is staged outside the mirror, where `mirror_moves` would take it for a moved one."""
    os.symlink(target_path, link_path := _name_staged_file(_name_record(root, path)))
    os.replace(link_path, path)


def resolve_parent(path: str) -> str:
    directory, name = os.path.split(path)
    return os.path.join(os.path.realpath(directory), name)


def _is_equal(first_path: str, second_path: str) -> bool:
    """`FileIO` is not redirected to the mirror."""
    with io.FileIO(first_path) as first, io.FileIO(second_path) as second:
        return first.readall() == second.readall()


def _name_record(root: str, path: str) -> str:
    return f"{root}{RECORD_SUFFIX}/{hashlib.sha256(os.fsencode(path)).hexdigest()}"


def _name_staged_file(path: str) -> str:
    return f"{path}.{threading.get_native_id()}.staged"
