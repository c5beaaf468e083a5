"""Gives `os.stat` the audit event that it lacks, since the absence of a file is an input too."""

import functools
import os
import sys
from typing import Any

from orbitsplit.user_code.audit import ABSENCE_EVENT
from orbitsplit.user_code.module_copies import get_frame_copies

_PATH_MODULES = ("genericpath", "posixpath", "pathlib", "os")


def wrap_stat() -> None:
    """Report the failed calls of the user's own code. Libraries probe many paths, and accept that."""
    stat = os.stat

    @functools.wraps(stat)
    def check_stat(path: Any, **options: Any) -> os.stat_result:
        try:
            return stat(path, **options)
        except FileNotFoundError:
            frame = sys._getframe(1)
            while (
                frame.f_back
                and frame.f_globals.get("__name__", "").partition(".")[0] in _PATH_MODULES
            ):
                frame = frame.f_back
            if get_frame_copies(frame) and options.get("dir_fd") is None:
                sys.audit(ABSENCE_EVENT, path)
            raise

    for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
        functions.add(check_stat)
    check_stat.__module__ = "os"  # where pickle looks it up
    os.stat = check_stat
