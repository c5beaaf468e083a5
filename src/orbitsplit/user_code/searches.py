"""Reports when a factory's code lists a directory or looks for a file, which no hash records."""

import functools
import os
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

from orbitsplit.user_code.mirror import is_user_call
from orbitsplit.user_code.module_copies import get_frame_copies


def observe_searches() -> None:
    """It slows every `os.stat` of this process, so only a trace calls it."""
    for name in ("stat", "access"):
        setattr(os, name, functools.partial(_call_function, getattr(os, name)))
    sys.addaudithook(_handle_event)


def _call_function(function: Callable[..., Any], /, *values: Any, **keywords: Any) -> Any:
    _report_search()
    return function(*values, **keywords)


def _handle_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in ("os.listdir", "os.scandir"):
        _report_search()


def _report_search() -> None:
    frame: FrameType | None = sys._getframe()
    if is_user_call(frame):
        while frame and not (copies := get_frame_copies(frame)):
            frame = frame.f_back
        if copies:
            copies.sources.observer.handle_search(copies.sources)
