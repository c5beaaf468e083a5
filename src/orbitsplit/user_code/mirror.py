"""On a cluster's worker, a job's factories run in a copy of the launcher's directory tree.

It begins with the job's inputs, and gains any other file when the user's code first looks for it.
"""

import builtins
import contextlib
import functools
import glob
import io
import os
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from types import FrameType
from typing import Any

import msgspec

from orbitsplit.errors import JobError
from orbitsplit.records.file_digests import is_changed_since, read_file_clock_ns
from orbitsplit.records.layout import MIRROR_FILE
from orbitsplit.records.opened_files import OpenedFile, is_library_file
from orbitsplit.user_code import mirror_links, mirror_moves
from orbitsplit.user_code.file_requests import FileRequest, RequestKind, has_content, wait_for_reply
from orbitsplit.user_code.mirror_entries import DirectoryIterator
from orbitsplit.user_code.mirror_programs import install_wrappers
from orbitsplit.user_code.sources import MODULE_PREFIX
from orbitsplit.user_code.written_paths import is_written_path

# These pass on the user's calls. What any other module of orbitsplit looks for is its own file.
_WRAPPER_MODULES = (
    __name__,
    "orbitsplit.user_code.native_readers",
    "orbitsplit.user_code.searches",
)


class Mirror(msgspec.Struct):
    """The factories' files are under `root`, at their absolute paths on the launcher's machine."""

    root: str  # relative to the task's directory
    working_directory: str
    import_directories: list[str]
    links: dict[str, str]  # the target of each symbolic link
    written_paths: list[str]  # by the job's code
    request_directory: str = ""  # The worker sets it.


_root = ""  # of this process's mirror, if it has one
_mirror = Mirror("", "", [], {}, [])
_start_ns = 0
_temporary_paths: set[str] = set()  # that `tempfile` has created, so the launcher has none
_hidden_paths: set[str] = (
    set()
)  # that the code found absent, although the worker's own disk has them
_list_names = os.listdir  # `enter_mirror` replaces that function.


def enter_mirror(directory: Path) -> None:
    """Give this disposable process the launcher's view, if the task in `directory` has a mirror."""
    global _root, _mirror, _start_ns
    if not (directory / MIRROR_FILE).exists():
        return
    _mirror = msgspec.json.decode((directory / MIRROR_FILE).read_bytes(), type=Mirror)
    _root, _start_ns = os.path.realpath(directory / _mirror.root), read_file_clock_ns()
    for link, target in _mirror.links.items():
        os.makedirs(os.path.dirname(_root + link), exist_ok=True)
        with contextlib.suppress(FileExistsError):  # Jobs share a mirror.
            os.symlink(_root + target, _root + link)
    others = [entry for entry in sys.path if os.path.abspath(entry) != os.getcwd()]
    sys.path[:] = [*(_root + entry for entry in _mirror.import_directories), *others]
    os.makedirs(_root + _mirror.working_directory, exist_ok=True)
    os.makedirs(_root + mirror_links.RECORD_SUFFIX, exist_ok=True)
    Path(_root + mirror_links.ROOT_MARKER_SUFFIX).touch()
    install_wrappers(_root)
    os.chdir(_root + _mirror.working_directory)
    # The code may name files by their absolute paths.
    builtins.open = io.open = functools.partial(_open_file, io.open)
    os.open = functools.partial(_open_descriptor, os.open)
    for name in ("stat", "lstat"):
        setattr(os, name, functools.partial(_inspect_path, getattr(os, name)))
    for name in ("listdir", "scandir"):
        setattr(os, name, functools.partial(_list_directory, getattr(os, name)))
    for name in ("rename", "replace"):
        setattr(os, name, functools.partial(_rename_path, getattr(os, name)))
    for name in ("link", "symlink"):
        setattr(os, name, functools.partial(_create_link, getattr(os, name)))
    _replace_bound_functions()
    sys.addaudithook(_handle_event)


def _replace_bound_functions() -> None:
    """These libraries have stored the original functions, if they were imported earlier."""
    for module_name, name in (("tarfile", "bltn_open"), ("bz2", "_builtin_open")):
        if module := sys.modules.get(module_name):
            setattr(module, name, open)
    if module := sys.modules.get("numpy.lib._datasource"):  # of `loadtxt` and `genfromtxt`
        module._file_openers._file_openers[None] = open
    if globber := getattr(glob, "_StringGlobber", None):  # of `pathlib`, since Python 3.13
        globber.scandir, globber.lstat = staticmethod(os.scandir), staticmethod(os.lstat)


def redirect_path(path: str) -> str:
    """Return the mirror's copy of the launcher's absolute `path`, or `path` if it has none."""
    return _root + path if _root and os.path.isabs(path) and has_content(_root + path) else path


def restore_path(path: str) -> str:
    """Return the launcher's path of a file that may be in the mirror."""
    return path.removeprefix(_root)


def fetch_file(path: str) -> str:
    """Like `redirect_path`, after asking the launcher for a file that the user's code looks for."""
    if launcher_path := _find_launcher_path(path):
        mirror_moves.update_entry(_root, _root + launcher_path)
    if launcher_path and not has_content(_root + launcher_path):
        if launcher_path in _mirror.written_paths and os.access(launcher_path, os.F_OK):
            os.makedirs(os.path.dirname(_root + launcher_path), exist_ok=True)
            share_file(_root + launcher_path, may_create=True)  # The launcher does not send it.
        else:
            _send_request("file", [launcher_path])
    if _is_outdated_copy(path):
        with contextlib.suppress(JobError):  # A spread job outlives its Dask scheduler.
            copy = redirect_path(os.path.abspath(path))
            mirror_links.link_written_file(_root, copy, fetch_write_status)
    return redirect_path(path)


def _is_outdated_copy(path: str) -> bool:
    if not (_root and path) or "\0" in path or not is_user_call(sys._getframe()):
        return False
    copy = redirect_path(os.path.abspath(path))
    return copy.startswith(f"{_root}/") and mirror_links.is_outdated_copy(_root, copy)


def _look_for_file(path: str) -> str:
    """Like `fetch_file`. Code that finds no file does not mean to replace the worker's own."""
    copy = fetch_file(path)
    if not has_content(copy) and _is_outdated_copy(copy):
        absolute_path = os.path.abspath(copy)
        if not _is_modified_here(restore_path(absolute_path)):  # or a concurrent job's new file
            _hidden_paths.add(absolute_path)
    return copy


def share_file(path: str, may_create: bool = False) -> str:
    """Precede a possible write, which must reach the user's file if the worker shares its disk.

    Return the path of the file that the write will reach.
    """
    if not (_root and path) or "\0" in path:
        return path
    absolute_path = mirror_links.normalize_path(path)
    mirror_moves.update_entry(_root, _root + restore_path(absolute_path))
    copy = redirect_path(absolute_path)
    if not copy.startswith(f"{_root}/"):
        return path
    may_create = may_create and copy not in _hidden_paths
    return mirror_links.link_copy(_root, copy, may_create, fetch_write_status)


def keep_unread_content(file: object) -> None:
    """Precede the removal, replacement or truncation of `file`."""
    path = _decode_path(file)
    if _root and path and "\0" not in path and is_user_call(sys._getframe()):
        mirror_moves.copy_unread_file(_root, path)


def find_command_links(
    directory: object, words: Iterable[object]
) -> mirror_moves.CommandLinks | None:
    """Precede the start of a subprocess. Return None if this process has no mirror."""
    paths = (path for path in map(_decode_path, words) if "\0" not in path)
    return mirror_moves.CommandLinks(_root, _decode_path(directory), paths) if _root else None


def fetch_module(name: str, directories: Iterable[str]) -> bool:
    """Ask the launcher for a top-level module's files. Return whether this process has a mirror."""
    if _root:
        paths = [restore_path(f"{directory}/{name}") for directory in directories]
        _send_request("module", [path for path in paths if not is_library_file(Path(path), None)])
    return bool(_root)


def create_parent(path: object) -> None:
    """Precede a write. The code has not created a directory that it found on the launcher's machine."""
    parent = os.path.dirname(_decode_path(path))
    if _root and not os.access(parent, os.F_OK) and fetch_file(parent) != parent:
        with contextlib.suppress(FileExistsError):
            os.mkdir(parent)  # Its audit event creates the ancestors.


def report_opened_file(file: OpenedFile) -> None:
    """The launcher records it for the job, since the log of a pool or an agent does not return."""
    if _root:
        _send_request("record", [file.path], file)


def report_write(path: str) -> None:
    """Precede a write to the launcher's `path`, so that no other machine takes it for an edit."""
    if _root and not _is_temporary(path):
        with contextlib.suppress(JobError):  # A spread job outlives its Dask scheduler.
            _send_request("write", [path])


def fetch_write_status(path: str) -> bool:
    """Return whether the command's code has written the launcher's `path` on any machine."""
    if not _root:
        return False
    directory = Path(_mirror.request_directory)
    if not is_written_path(directory, path):
        _send_request("writer", [path])
    return is_written_path(directory, path)


def get_request_directory() -> str:
    """Return an empty string if this process has no mirror."""
    return _mirror.request_directory


def _send_request(kind: RequestKind, paths: list[str], file: OpenedFile | None = None) -> None:
    nonce = os.urandom(8) if kind == "writer" else b""  # An earlier reply may precede the write.
    request = FileRequest(kind, _root, paths, _mirror.written_paths, file, nonce)
    wait_for_reply(request, _mirror.request_directory)


def _find_launcher_path(path: str) -> str | None:
    """Return None unless the user's code names `path`, and it may be a file of the launcher."""
    if not _root or "\0" in path or not is_user_call(sys._getframe()):
        return None
    path = os.path.abspath(path)
    if _is_temporary(path):
        return None
    if path.startswith(f"{_root}/"):
        return restore_path(path)
    is_own_file = _is_modified_here(path) and not os.access(f"{path}/", os.F_OK)  # no directory
    return None if is_own_file or is_library_file(Path(path), None) else path


def _is_temporary(path: str) -> bool:
    return not _temporary_paths.isdisjoint([path, *map(str, Path(path).parents)])


def _is_modified_here(path: str) -> bool:
    """Return whether the worker's own disk has `path`, and it has changed since the task's start."""
    return os.access(path, os.F_OK) and is_changed_since(Path(path), _start_ns)


def is_user_call(frame: FrameType | None) -> bool:
    while frame:
        name = str(frame.f_globals.get("__name__"))
        if name.startswith(MODULE_PREFIX):
            return True
        is_own = name.startswith("orbitsplit.") and name not in _WRAPPER_MODULES
        if is_own or name in ("importlib._bootstrap", "linecache"):
            return False
        frame = frame.f_back
    return False


def _decode_path(value: object) -> str:
    """Return an empty string for a descriptor."""
    return os.fsdecode(value) if isinstance(value, str | bytes | os.PathLike) else ""


def _locate_opened_file(file: Any, is_read: bool, is_written: bool, rejects_link: bool) -> Any:
    if not (path := _decode_path(file)):
        return file
    copy = _look_for_file(path) if is_read else redirect_path(path)
    if copy == path and not is_read:
        create_parent(path)
    if is_written:
        shared_path = share_file(path, may_create=not is_read)
        copy = shared_path if rejects_link else copy
    return file if copy == path else copy


def _open_file(function: Callable[..., Any], /, file: Any, *values: Any, **keywords: Any) -> Any:
    mode = values[0] if values else keywords.get("mode", "r")
    file = _locate_opened_file(file, "r" in mode, "r" not in mode or "+" in mode, "x" in mode)
    if "w" in mode:
        keep_unread_content(file)
    return function(file, *values, **keywords)


def _open_descriptor(
    function: Callable[..., int], /, path: Any, flags: int, *values: Any, **keywords: Any
) -> int:
    if keywords.get("dir_fd") is None and not os.path.isdir(path):
        is_read, is_written = not flags & (os.O_WRONLY | os.O_CREAT), bool(flags & os.O_ACCMODE)
        rejects_link = bool(flags & (os.O_EXCL | os.O_NOFOLLOW))
        path = _locate_opened_file(path, is_read, is_written, rejects_link)
        if flags & os.O_TRUNC:
            keep_unread_content(path)
    return function(path, flags, *values, **keywords)


def _rename_path(function: Callable[..., None], /, src: Any, dst: Any, **keywords: Any) -> None:
    """The parameters are those of `os.rename`."""
    if any(keywords.values()) or not is_user_call(sys._getframe()):
        return function(src, dst, **keywords)
    source, target = (mirror_links.normalize_path(os.fsdecode(path)) for path in (src, dst))
    create_parent(target)
    fetch_file(source)
    if os.path.isdir(source) and not os.path.islink(source):
        return mirror_links.move_directory(_root, source, target)
    sys.audit("os.rename", src, dst, -1, -1)  # The observer ignores the calls of `mirror_links`.
    _share_entry(source)
    _share_entry(target, may_create=True)
    keep_unread_content(target)
    return mirror_links.move_file(_root, source, target)


def _create_link(
    function: Callable[..., None], /, src: Any, dst: Any, *values: Any, **keywords: Any
) -> None:
    """The parameters are those of `os.link` and `os.symlink`, which can duplicate a mirror's link."""
    function(src, dst, *values, **keywords)
    path = os.fsdecode(dst)
    is_duplicate = mirror_links.read_own_path(path) and not mirror_links.is_linked(_root, path)
    if is_duplicate and is_user_call(sys._getframe()):
        mirror_moves.replace_by_copy(path)


def _share_entry(path: str, may_create: bool = False) -> None:
    """Precede a removal or renaming, which does not follow a symbolic link."""
    if not mirror_links.link_entry(_root, redirect_path(path)):
        share_file(path, may_create)


def _inspect_path(function: Callable[..., Any], /, path: Any, **keywords: Any) -> Any:
    """A worker's own file comes first, so that the code can wait for one on a shared disk."""
    text = _decode_path(path) if keywords.get("dir_fd") is None and "\0" not in str(path) else ""
    is_mirrored = not os.path.isabs(text) or text.startswith(f"{_root}/")
    if text and (is_mirrored or not os.access(text, os.F_OK)):
        path = _look_for_file(text)
        if sys._getframe(1).f_globals.get("__name__") == "tarfile":  # It would store only the link.
            path = mirror_links.read_own_path(path) or path
    return function(path, **keywords)


def _list_directory(function: Callable[..., Any], /, path: Any = ".") -> Any:
    if (text := _decode_path(path)) and (launcher_path := _find_launcher_path(text)):
        _send_request("listing", [launcher_path])
        if (copy := redirect_path(text)) != text and not _has_only_gained_files(text, copy):
            result = function(copy)
            return result if isinstance(result, list) else DirectoryIterator(text, result)
    return function(path)


def _has_only_gained_files(directory: str, copy: str) -> bool:
    """Return whether the worker's own `directory` is the newer one, as on a shared disk."""
    return _is_modified_here(directory) and set(_list_names(directory)) >= set(_list_names(copy))


def _handle_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("os.mkdir", "os.rmdir", "os.remove"):
        path, descriptor = _decode_path(arguments[0]), arguments[-1]
        if event == "os.mkdir":
            create_parent(path)
        if not is_user_call(sys._getframe()):
            return
        directory = os.readlink(f"/proc/self/fd/{descriptor}") if descriptor >= 0 else ""
        path = mirror_links.normalize_path(os.path.join(directory, path))
        if event == "os.remove":
            _share_entry(path)  # The copy must not outlive the worker's own file.
            keep_unread_content(path)
        if path.startswith(f"{_root}/"):
            mirror_links.repeat_on_own_disk(_root, event, path)
    elif event in ("tempfile.mkdtemp", "tempfile.mkstemp"):
        _temporary_paths.add(os.path.abspath(os.fsdecode(arguments[0])))
