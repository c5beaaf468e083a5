"""The relays' local tensors, which a version's file in `audit/` has beside its sum."""

import hashlib
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import safetensors
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.records.files import format_version_stem
from orbitsplit.records.layout import AUDIT_DIRECTORY
from orbitsplit.records.record_reader import check_records

Tensors = dict[str, NDArray[Any]]

_PREFIX = "local/"
_RELAYS_NAME = "local_relays"
_DIGEST_NAME = "local_sha256"


def name_local_tensors(relays: Sequence[int], stacked: Mapping[str, NDArray[Any]]) -> Tensors:
    """Return the file's entries. Each of `stacked` has a first axis for `relays`."""
    tensors = {_RELAYS_NAME: np.array(relays, np.int64)}
    tensors |= {_PREFIX + name: value for name, value in stacked.items()}
    return tensors | {_DIGEST_NAME: np.frombuffer(_compute_digest(tensors), np.uint8)}


def read_local_tensors(
    run_directory: Path,
    versions: range,
    relays: Collection[int],
    list_lost_relays: Callable[[int], Collection[int] | None] = lambda version: None,
    is_checked: bool = False,
) -> dict[int, Tensors]:
    """Return each relay's tensors of the last of `versions` that has any. A relay without is absent.

    An unreadable file is an error, unless `list_lost_relays` names its relays, which then get `{}`.
    The tensors have their own digest. With `is_checked`, so has the absence of a relay from a file.
    """
    found: dict[int, Tensors] = {}
    for version in reversed(versions):
        if len(found) == len(relays):
            break
        path = run_directory / AUDIT_DIRECTORY / f"{format_version_stem(version)}.safetensors"
        if is_checked:
            check_records(run_directory, f"{AUDIT_DIRECTORY}/{path.name}")
        try:
            found |= _read_file(path, set(relays).difference(found))
        except (OSError, safetensors.SafetensorError, ValueError) as error:
            if (lost_relays := list_lost_relays(version)) is None:
                raise InputError(
                    f"{path}: cannot read the relays' local tensors: {error}"
                ) from error
            found = {relay: {} for relay in lost_relays} | found
    return found


def _read_file(path: Path, relays: set[int]) -> dict[int, Tensors]:
    with safetensors.safe_open(path, "numpy") as file:
        if _RELAYS_NAME not in (names := file.keys()):
            return {}
        if relays.isdisjoint(stored_relays := file.get_tensor(_RELAYS_NAME).tolist()):
            return {}
        tensors = {name: file.get_tensor(name) for name in names if name.startswith(_PREFIX)}
        digest = _compute_digest(tensors | {_RELAYS_NAME: file.get_tensor(_RELAYS_NAME)})
        if digest != file.get_tensor(_DIGEST_NAME).tobytes():
            raise ValueError("they differ from their SHA-256")
    return {
        relay: {name.removeprefix(_PREFIX): np.array(value[row]) for name, value in tensors.items()}
        for row, relay in enumerate(stored_relays)
        if relay in relays
    }


def _compute_digest(tensors: Tensors) -> bytes:
    digest = hashlib.sha256()
    for name in sorted(tensors):
        digest.update(np.ascontiguousarray(tensors[name]).data)
    return digest.digest()
