"""Gives `os.stat` the audit event that it lacks, since the absence of a file is an input too."""

import functools
import os
import sys
from types import FrameType
from typing import Any

from orbitsplit.user_code.audit import ABSENCE_EVENT
from orbitsplit.user_code.module_copies import get_frame_copies

_PATH_MODULES = ("genericpath", "posixpath", "pathlib", "os")
# These test a path only to decide their own next step, and give the caller no answer about it.
_INCIDENTAL_FUNCTIONS = ("makedirs", "renames", "resolve", "realpath", "mkdir", "touch")


def wrap_stat() -> None:
    """Report the failed calls of the user's own code. Libraries probe many paths, and accept that."""
    stat = os.stat

    @functools.wraps(stat)
    def check_stat(path: Any, **options: Any) -> os.stat_result:
        try:
            return stat(path, **options)
        except FileNotFoundError:
            if options.get("dir_fd") is None and _is_existence_test(sys._getframe(1)):
                sys.audit(ABSENCE_EVENT, path)
            raise

    for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
        functions.add(check_stat)
    check_stat.__module__ = "os"  # where pickle looks it up
    os.stat = check_stat


def _is_existence_test(frame: FrameType) -> bool:
    """Return whether `frame` runs the user's code, or a function for paths that answers that code."""
    while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] in _PATH_MODULES:
        # With `strict`, a resolution raises an error for an absent path, which is an answer.
        if frame.f_code.co_name in _INCIDENTAL_FUNCTIONS and not frame.f_locals.get("strict"):
            return False
        frame = frame.f_back
    return bool(get_frame_copies(frame))
