"""Files in memory. The launcher creates one before its fork server, so this imports no NumPy."""

import ctypes
import os

_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    """Return the descriptor of an empty file in memory. conda's Pythons lack `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC | _MFD_ALLOW_SEALING)
    if descriptor < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"memfd_create({name!r}): {os.strerror(error_number)}")
    return descriptor
