"""Tells a URL from a local path."""

import os
import re
from typing import TypeVar

from orbitsplit.errors import InputError

_Path = TypeVar("_Path", bound=str | os.PathLike[str] | None)
_URL_START = re.compile(r"[A-Za-z][A-Za-z0-9+]+:/")  # `Path` removes the second slash.


def require_local_output(path: _Path) -> _Path:
    """Return `path`, or raise InputError if it is a URL, which would name a local directory."""
    if path is not None and (match := _URL_START.match(str(path))):
        raise InputError(
            f"--output must be a local path, not a {match[0]}/ URL. To keep a sweep in a bucket, "
            "use `sweep --output DIRECTORY --store URL`."
        )
    return path
