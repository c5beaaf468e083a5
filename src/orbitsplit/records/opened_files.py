"""The record of the files that a job's factories have opened or imported, beyond those named.

Each is an input with the key `opened(FACTORY_KEY:PATH)`. PATH is relative only if the code opened it
relative to the working directory. The value is its SHA-256, or `WRITTEN`.
"""

import contextlib
import fcntl
import json
import os
import sys
import sysconfig
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from orbitsplit.records.files import sync_directory
from orbitsplit.records.layout import INPUTS_FILE, OPENED_FILE_LOG, RUN_FILE

# The inputs of a job without factories, or of a release that observed no files, lack this key.
VERSION_KEY = "opened_files_version"
FORMAT_VERSION = 1
WRITTEN = "written"  # by the code itself, like a cache or a log, so it is no input
KEY_PREFIX = "opened("
# Files under these belong to the system or to libraries, unless the factory is there too.
_SYSTEM_DIRECTORIES = (
    *("/proc", "/sys", "/dev", "/etc", "/usr", "/lib", "~/.cache", "~/.config"),
    *(sys.prefix, sys.base_prefix, sysconfig.get_path("stdlib"), str(Path(__file__).parents[1])),
)


class OpenedFile(NamedTuple):
    factory_key: str
    path: str
    digest: str

    @property
    def key(self) -> str:
        return f"{KEY_PREFIX}{self.factory_key}:{self.path})"

    @property
    def name(self) -> str:
        """Unlike the path, it stays when a study is moved."""
        return os.path.basename(self.path)


def is_library_file(path: Path, factory_directory: Path | None) -> bool:
    directories = [Path(os.path.expanduser(name)) for name in _SYSTEM_DIRECTORIES]
    directories += [
        parent
        for parent in path.parents
        if parent.name in ("site-packages", "dist-packages")
        or parent.name.endswith((".dist-info", ".egg-info"))
        or parent.name.startswith("torchinductor_")
    ]
    return any(
        path.is_relative_to(directory)
        and not (factory_directory and factory_directory.is_relative_to(directory))
        for directory in directories
    )


def is_opened_key(key: str) -> bool:
    return key.startswith(KEY_PREFIX) or key == VERSION_KEY


def list_opened_files(inputs: Mapping[str, str]) -> list[OpenedFile]:
    parts = (
        (key[len(KEY_PREFIX) : -1].partition(":"), digest)
        for key, digest in inputs.items()
        if key.startswith(KEY_PREFIX)
    )
    return sorted(OpenedFile(factory_key, path, digest) for (factory_key, _, path), digest in parts)


def read_opened_log(directory: Path) -> dict[str, str]:
    """Return the inputs that the task in `directory` has added to those of its inputs.json."""
    inputs: dict[str, str] = {}
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        for line in (directory / OPENED_FILE_LOG).read_bytes().splitlines():
            with contextlib.suppress(ValueError, KeyError, TypeError):  # A kill has truncated it.
                entry = json.loads(line)
                inputs[entry["key"]] = entry["sha256"]
    return inputs


def log_opened_file(directory: Path, file: OpenedFile) -> str:
    """Return the digest of `file` that counts: the first that any process logs, or `WRITTEN`."""
    with (directory / OPENED_FILE_LOG).open("a") as stream:
        fcntl.flock(stream, fcntl.LOCK_EX)
        logged = read_opened_log(directory).get(file.key)
        if logged == WRITTEN or (logged and file.digest != WRITTEN):
            return logged
        entry = {"format_version": FORMAT_VERSION, "key": file.key, "sha256": file.digest}
        stream.write(f"\n{json.dumps(entry)}")
        stream.flush()
        os.fsync(stream.fileno())
    sync_directory(directory)
    return file.digest


def read_input_digests(directory: Path) -> dict[str, str]:
    """Return the inputs that the task or job in `directory` has recorded, if any.

    A run that has lost its inputs.json still has the digests of the files that its scenario names.
    """
    inputs: dict[str, str] = {}
    with contextlib.suppress(OSError, ValueError, KeyError, TypeError, AttributeError):
        digests = json.loads((directory / RUN_FILE).read_bytes())["provenance"]["input_sha256"]
        inputs |= {f"sha256({key})": digest for key, digest in digests.items()}
    with contextlib.suppress(OSError, ValueError, TypeError):
        inputs |= json.loads((directory / INPUTS_FILE).read_bytes())
    return inputs | read_opened_log(directory)
