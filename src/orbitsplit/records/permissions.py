"""Creates each copy of a user's file so that nobody can read it who could not read its source."""

import contextlib
import os
import shutil
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple

ANY_GROUP = -1


class Access(NamedTuple):
    """Who may read a file."""

    mode: int
    group_id: int = ANY_GROUP  # to which the group's bits apply

    @property
    def is_public(self) -> bool:
        return bool(self.mode & stat.S_IROTH)


OWNER_ACCESS = Access(0o600)


def read_access(path: Path | int) -> Access:
    """Return that of a file or descriptor by itself, as for a copy that this module has created."""
    return _combine_access(path, ())


def read_effective_access(path: Path) -> Access:
    """Like `read_access`, without the users whom a directory above the file excludes."""
    return _combine_access(path := path.resolve(), path.parents)


def create_file(path: Path, access: Access) -> BinaryIO:
    """Replace `path` by an empty file that has no wider access at any time, and open it to write."""
    path.unlink(missing_ok=True)  # Another user may have it open.
    mode = access.mode | OWNER_ACCESS.mode
    is_for_group = access.group_id != ANY_GROUP
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    descriptor = os.open(path, flags, mode & stat.S_IRWXU if is_for_group else mode)
    if is_for_group:
        _admit_group(descriptor, Access(mode, access.group_id))
    return open(descriptor, "wb")


def create_shared_directory(path: Path) -> None:
    """Create `path`, with `permit_group_writes`, unless it exists."""
    if not path.is_dir():
        path.mkdir(exist_ok=True)
        permit_group_writes(path)


def permit_group_writes(path: Path) -> None:
    """Let a group write `path` if it may read it, and replace it. A umask of 022 forbids that."""
    with contextlib.suppress(OSError):  # It is another user's, or the file system has no modes.
        parent, status = path.parent.stat(), path.lstat()
        is_shared = parent.st_mode & (stat.S_IWGRP | stat.S_ISVTX) == stat.S_IWGRP
        is_read_only = status.st_mode & 0o260 == 0o240  # for the group, but not for its owner
        is_shared &= status.st_gid == parent.st_gid
        if is_shared and is_read_only and not _has_acl(path.parent):
            path.chmod(status.st_mode | stat.S_IWGRP)


def inherit_group(directory: Path, model: Path) -> None:
    """Give the files that are created under `directory` the group that they would get in `model`."""
    if (status := model.stat()).st_mode & stat.S_ISGID:
        _admit_group(directory, Access(directory.stat().st_mode | stat.S_ISGID, status.st_gid))


def share_file(path: Path, model: Path, source: Path) -> None:
    """Open a private file to the readers of `model` who can read `source`, whose content it holds."""
    with contextlib.suppress(OSError):  # One of them is absent, or the file system has no modes.
        # The model's directories exclude the same users from both, and only while they are there.
        access = read_access(model) if source == model else read_effective_access(source)
        mode = model.stat().st_mode & 0o777 & (access.mode | stat.S_IRWXU)
        _admit_group(path, Access(mode, access.group_id))


def copy_file(source: str | Path, target: str | Path) -> None:
    """Like `shutil.copy2`, which restricts the copy only once it is written, and changes its group."""
    status = os.stat(source)
    create_file(Path(target), read_access(Path(source))).close()
    shutil.copyfile(source, target)
    os.utime(target, ns=(status.st_atime_ns, status.st_mtime_ns))


def _admit_group(path: Path | int, access: Access) -> None:
    with contextlib.suppress(OSError):  # This user is not in that group.
        os.chown(path, -1, access.group_id)
        os.chmod(path, access.mode)


def _combine_access(path: Path | int, directories: Sequence[Path]) -> Access:
    mode = os.stat(path).st_mode & 0o777
    groups: set[int | None] = set()  # to which an entry limits the access; None for its owner
    for entry, bit in ((path, stat.S_IROTH), *((item, stat.S_IXOTH) for item in directories)):
        if not (status := os.stat(entry)).st_mode & bit:
            has_group = status.st_mode & bit << 3 and not _has_acl(entry)
            groups.add(status.st_gid if has_group else None)
    if not groups:
        return Access(mode)
    if len(groups) == 1 and (group_id := groups.pop()) is not None:
        return Access(mode & ~stat.S_IRWXO, group_id)
    return Access(mode & stat.S_IRWXU)


def _has_acl(path: Path | int) -> bool:
    """With one, the group's bits are only an upper bound."""
    with contextlib.suppress(OSError):
        return bool(os.getxattr(path, "system.posix_acl_access"))
    return False
