"""Reads the arrays of a data set's `.npz` file, and checks their names and total size."""

import zipfile
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables.names import find_intended_column, ignore_similar_names, normalize_column

MAX_ARCHIVE_BYTE_COUNT = 32 * 2**30
ORIGIN_ARRAY = "spectrogram_settings"

REQUIRED_ARRAYS = ("train_images", "train_labels", "test_images", "test_labels")
VALIDATION_ARRAYS = ("validation_images", "validation_labels")
DESCRIPTIVE_ARRAYS = ("class_names", ORIGIN_ARRAY)
_SYNONYMS = {
    "class_names": "^(class(es)?|species|categories|(label|species|target|category)?names|labels)$",
    "validation_images": "^(val|valid|dev)images$|^x(val|valid|validation)$",
    "validation_labels": "^(val|valid|dev)labels$|^y(val|valid|validation)$",
}
_READ_ERRORS = (
    OSError,
    ValueError,
    EOFError,
    MemoryError,
    RuntimeError,
    zipfile.BadZipFile,
    zlib.error,
)

Arrays = dict[str, NDArray[Any]]


def read_arrays(
    path: Path, required: Sequence[str], optional: Sequence[str], is_strict: bool = True
) -> Arrays:
    """Without `is_strict`, ignore misspelt names and an incomplete validation split."""
    try:
        archive = zipfile.ZipFile(path)
    except _READ_ERRORS as error:
        raise InputError(f"not a complete .npz archive as numpy.savez writes ({error})") from error
    with archive, ignore_similar_names(not is_strict):
        members = _find_members(archive)
        if not is_strict and not members.keys() >= set(VALIDATION_ARRAYS):
            optional = [name for name in optional if name not in VALIDATION_ARRAYS]
        if any(name in members and name in optional for name in VALIDATION_ARRAYS):
            required = (*required, *VALIDATION_ARRAYS)
        missing_names = [name for name in required if name not in members]
        if missing_names:
            raise InputError(f"missing arrays {missing_names}; the file has {list(members)[:20]}")
        names = [name for name in dict.fromkeys([*required, *optional]) if name in members]
        byte_count = sum(members[name].file_size for name in names)
        if byte_count > MAX_ARCHIVE_BYTE_COUNT:
            raise InputError(f"{byte_count} bytes exceed the limit of {MAX_ARCHIVE_BYTE_COUNT}")
        return {name: _read_array(archive, members[name], name) for name in names}


def _find_members(archive: zipfile.ZipFile) -> dict[str, zipfile.ZipInfo]:
    """Return the arrays by name. The known names match whatever their case or spacing."""
    known_names = {
        normalize_column(name): name
        for name in (*REQUIRED_ARRAYS, *VALIDATION_ARRAYS, *DESCRIPTIVE_ARRAYS)
    }
    members: dict[str, zipfile.ZipInfo] = {}
    for member in archive.infolist():
        name = member.filename.removesuffix(".npy")
        name = known_names.get(normalize_column(name), name)
        if members.setdefault(name, member) is not member:
            raise InputError(f"{members[name].filename} and {member.filename} both name {name}")
    absent_names = [name for name in _SYNONYMS if name not in members]
    for name in members:
        if name not in known_names.values() and (
            intended := find_intended_column(name, absent_names, _SYNONYMS)
        ):
            raise InputError(f"unknown array {name!r}; did you mean {intended}?")
    return members


def _read_array(archive: zipfile.ZipFile, member: zipfile.ZipInfo, name: str) -> NDArray[Any]:
    try:
        with archive.open(member) as stream:
            array: NDArray[Any] = np.lib.format.read_array(stream, allow_pickle=False)
    except _READ_ERRORS as error:
        if "allow_pickle" in str(error):
            raise InputError(
                f"{name} has dtype object, which needs pickle; save it with a numeric or str dtype"
            ) from error
        raise InputError(f"{name} cannot be read ({error})") from error
    return array
