"""Reads a data set's arrays from an `.npz` file, or maps them from a directory of `.npy` files."""

import contextlib
import zipfile
import zlib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.mapped_file import map_array
from orbitsplit.errors import InputError
from orbitsplit.tables.names import normalize_column
from orbitsplit.tables.reader_rules import get_reader_rules, use_reader_rules
from orbitsplit.tables.unknown_columns import find_intended_column

MAX_ARCHIVE_BYTE_COUNT = 32 * 2**30
ORIGIN_ARRAY = "spectrogram_settings"

SPLITS = ("train", "validation", "test")
REQUIRED_ARRAYS = ("train_images", "train_labels", "test_images", "test_labels")
VALIDATION_ARRAYS = ("validation_images", "validation_labels")
DESCRIPTIVE_ARRAYS = ("class_names", ORIGIN_ARRAY)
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
Header = tuple[tuple[int, ...], bool, np.dtype[Any]]  # shape, fortran_order and dtype


def read_arrays(
    path: Path, required: Sequence[str], optional: Sequence[str], is_strict: bool = True
) -> Arrays:
    """Without `is_strict`, ignore misspelt names and an incomplete validation split."""
    if path.is_dir():
        file_names = [file.name for file in sorted(path.glob("[!.]*.npy"))]
        selected = _select_files(file_names, required, optional, is_strict)
        return {name: _read_array(name, map_array, path / file) for name, file in selected.items()}
    try:
        archive = zipfile.ZipFile(path)
    except _READ_ERRORS as error:
        remedy = "; name the directory of the .npy files" if path.suffix == ".npy" else ""
        raise InputError(
            f"not a complete .npz archive as numpy.savez writes ({error}){remedy}"
        ) from error

    def read_member(file_name: str) -> NDArray[Any]:
        with archive.open(file_name) as stream:
            array: NDArray[Any] = np.lib.format.read_array(stream, allow_pickle=False)
        return array

    with archive:
        selected = _select_files(archive.namelist(), required, optional, is_strict)
        byte_count = sum(archive.getinfo(file).file_size for file in selected.values())
        if byte_count > MAX_ARCHIVE_BYTE_COUNT:
            raise InputError(
                f"{byte_count} bytes exceed the limit of {MAX_ARCHIVE_BYTE_COUNT}; a directory of "
                ".npy files has none"
            )
        return {name: _read_array(name, read_member, file) for name, file in selected.items()}


def read_headers(path: Path) -> dict[str, Header]:
    """Return the header of each array, without its values. Invalid input has none."""

    def read_header(stream: IO[bytes]) -> Header:
        with stream:
            np.lib.format.read_magic(stream)
            return np.lib.format.read_array_header_1_0(stream)

    with contextlib.suppress(InputError, *_READ_ERRORS):
        if path.is_dir():
            members = _find_members(file.name for file in path.glob("[!.]*.npy"))
            return {name: read_header((path / file).open("rb")) for name, file in members.items()}
        with zipfile.ZipFile(path) as archive:
            members = _find_members(archive.namelist())
            return {name: read_header(archive.open(file)) for name, file in members.items()}
    return {}


def _select_files(
    file_names: Iterable[str], required: Sequence[str], optional: Sequence[str], is_strict: bool
) -> dict[str, str]:
    """Return the file of each array that is to be read."""
    with use_reader_rules(get_reader_rules()._replace(is_strict=is_strict)):
        members = _find_members(file_names)
    if not is_strict and not members.keys() >= set(VALIDATION_ARRAYS):
        optional = [name for name in optional if name not in VALIDATION_ARRAYS]
    if any(name in members and name in optional for name in VALIDATION_ARRAYS):
        required = (*required, *VALIDATION_ARRAYS)
    if missing_names := [name for name in required if name not in members]:
        raise InputError(f"missing arrays {missing_names}; the file has {list(members)[:20]}")
    return {name: members[name] for name in (*required, *optional) if name in members}


def _find_members(file_names: Iterable[str]) -> dict[str, str]:
    """Return the files by their arrays' names, which match whatever their case or spacing."""
    known_names = {
        normalize_column(name): name
        for name in (*REQUIRED_ARRAYS, *VALIDATION_ARRAYS, *DESCRIPTIVE_ARRAYS)
    }
    members: dict[str, str] = {}
    for file_name in file_names:
        name = file_name.removesuffix(".npy")
        name = known_names.get(normalize_column(name), name)
        if name in members:
            raise InputError(f"{members[name]} and {file_name} both name {name}")
        members[name] = file_name
    absent_names = [name for name in ("class_names", *VALIDATION_ARRAYS) if name not in members]
    for name in members:
        if name not in known_names.values() and (
            intended := find_intended_column(name, absent_names, REQUIRED_ARRAYS)
        ):
            raise InputError(f"unknown array {name!r}; did you mean {intended}?")
    return members


def _read_array(name: str, read_file: Callable[[Any], NDArray[Any]], file: object) -> NDArray[Any]:
    try:
        return read_file(file)
    except _READ_ERRORS as error:
        if "allow_pickle" in str(error) or "Python objects" in str(error):
            raise InputError(
                f"{name} has dtype object, which needs pickle; save it with a numeric or str dtype"
            ) from error
        raise InputError(f"{name} cannot be read ({error})") from error
