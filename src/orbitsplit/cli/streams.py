"""Keeps what the user's code prints out of a command's JSON."""

import contextlib
import ctypes
import os
import sys
from collections.abc import Iterator


@contextlib.contextmanager
def divert_standard_output(is_enabled: bool) -> Iterator[None]:
    """If `is_enabled`, send the output of this process and its new children to standard error."""
    with contextlib.ExitStack() as stack:
        if is_enabled:
            stack.callback(os.close, descriptor := os.dup(1))
            stack.callback(os.dup2, descriptor, 1)
            stack.callback(ctypes.CDLL(None).fflush, None)  # Native code has its own buffer.
            stack.callback(sys.stdout.flush)
            os.dup2(2, 1)
        yield
