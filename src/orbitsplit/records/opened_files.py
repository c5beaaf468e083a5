"""The hashes in a job's inputs.json, with those of the files that a factory of format 4 has opened.

Each of those has the key `opened(FACTORY_KEY:PATH)`. PATH is relative only if the code opened it
relative to the working directory.
"""

import contextlib
import json
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from orbitsplit.records.layout import INPUTS_FILE, OPENED_FILE_LOG, RUN_FILE
from orbitsplit.records.record_reader import read_record

# It marks a complete record of the factories' modules, which formats 1 to 3 lack.
VERSION_KEY = "opened_files_version"
_WRITTEN = "written"  # in place of a SHA-256, for a file that the code itself wrote
_KEY_PREFIX = "opened("


class OpenedFile(NamedTuple):
    factory_key: str
    path: str
    digest: str


def is_opened_key(key: str) -> bool:
    return key.startswith(_KEY_PREFIX) or key == VERSION_KEY


def list_opened_files(inputs: Mapping[str, str]) -> list[OpenedFile]:
    parts = (
        (key[len(_KEY_PREFIX) : -1].partition(":"), digest)
        for key, digest in inputs.items()
        if key.startswith(_KEY_PREFIX) and digest != _WRITTEN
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


def read_input_digests(directory: Path) -> dict[str, str]:
    """Return the inputs that the task or job in `directory` has recorded, if any.

    A run that has lost its inputs.json still has the digests of the files that its scenario names.
    """
    inputs: dict[str, str] = {}
    with contextlib.suppress(OSError, ValueError, KeyError, TypeError, AttributeError):
        digests = json.loads(read_record(directory, RUN_FILE))["provenance"]["input_sha256"]
        inputs |= {f"sha256({key})": digest for key, digest in digests.items()}
    with contextlib.suppress(OSError, ValueError, TypeError):
        inputs |= json.loads(read_record(directory, INPUTS_FILE))
    return inputs | read_opened_log(directory)
