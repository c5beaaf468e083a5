"""Loading, validating and standardising a data set."""

import zipfile
import zlib
from dataclasses import dataclass
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.synthetic import generate_calls
from orbitsplit.errors import InputError
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import MAX_CLASS_COUNT, SyntheticCalls
from orbitsplit.tables.names import find_intended_column, normalize_column, normalize_name

MAX_ARCHIVE_BYTE_COUNT = 32 * 2**30
# Limits on the test values, in standard deviations of the training values.
MAX_DEVIATION_RATIO = 3.0
MAX_MEAN_SHIFT = 1.5

_REQUIRED_ARRAYS = ("train_images", "train_labels", "test_images", "test_labels")
_SYNONYMS = {
    "class_names": "^(class(es)?|species|categories|(label|species|target|category)?names|labels)$"
}
_CHUNK_VALUE_COUNT = 2**18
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


@dataclass(frozen=True, eq=False)
class Dataset:
    """N x C x H x W images, as the model gets them. The arrays are shared between jobs: do not modify them."""

    train_images: NDArray[np.float32]
    train_labels: NDArray[np.int64]
    test_images: NDArray[np.float32]
    test_labels: NDArray[np.int64]
    class_names: tuple[str, ...]

    @property
    def class_count(self) -> int:
        return len(self.class_names)

    @cached_property
    def channels_last_train_images(self) -> NDArray[np.float32]:
        """Processes that are forked afterwards share this copy. One channel needs none."""
        return np.require(self.train_images.transpose(0, 2, 3, 1), np.float32, "C")

    @property
    def input_shape(self) -> tuple[int, int, int]:
        _, channel_count, height, width = self.train_images.shape
        return channel_count, height, width


def load_dataset(scenario: Scenario) -> Dataset:
    """Return the data set of `data.path`, or the synthetic calls. Repeated calls are cached."""
    if scenario.data.path is None:
        return _load_synthetic(scenario.data.synthetic, scenario.data.standardize)
    path = Path(scenario.data.path)
    try:
        status = path.stat()
    except OSError as error:
        raise InputError(f"data.path = {str(path)!r}: {error.strerror}") from error
    return _load_archive(
        path, (status.st_ino, status.st_size, status.st_ctime_ns), scenario.data.standardize
    )


@lru_cache(maxsize=2)
def _load_synthetic(settings: SyntheticCalls, standardize: bool) -> Dataset:
    return _build_dataset(generate_calls(settings), standardize)


@lru_cache(maxsize=2)
def _load_archive(path: Path, file_identity: tuple[int, ...], standardize: bool) -> Dataset:
    """`file_identity` is part of the cache key only."""
    try:
        return _build_dataset(_read_arrays(path), standardize)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error


def _read_arrays(path: Path) -> Arrays:
    try:
        archive = zipfile.ZipFile(path)
    except _READ_ERRORS as error:
        raise InputError(f"not a complete .npz archive as numpy.savez writes ({error})") from error
    with archive:
        members = _find_members(archive)
        missing_names = [name for name in _REQUIRED_ARRAYS if name not in members]
        if missing_names:
            raise InputError(f"missing arrays {missing_names}; the file has {list(members)[:20]}")
        names = [name for name in (*_REQUIRED_ARRAYS, "class_names") if name in members]
        byte_count = sum(members[name].file_size for name in names)
        if byte_count > MAX_ARCHIVE_BYTE_COUNT:
            raise InputError(f"{byte_count} bytes exceed the limit of {MAX_ARCHIVE_BYTE_COUNT}")
        return {name: _read_array(archive, members[name], name) for name in names}


def _find_members(archive: zipfile.ZipFile) -> dict[str, zipfile.ZipInfo]:
    """Return the arrays by name. The known names match whatever their case or spacing."""
    known_names = {normalize_column(name): name for name in (*_REQUIRED_ARRAYS, "class_names")}
    members: dict[str, zipfile.ZipInfo] = {}
    for member in archive.infolist():
        name = member.filename.removesuffix(".npy")
        name = known_names.get(normalize_column(name), name)
        if members.setdefault(name, member) is not member:
            raise InputError(f"{members[name].filename} and {member.filename} both name {name}")
    for name in () if "class_names" in members else members:
        if find_intended_column(name, ["class_names"], _SYNONYMS):
            raise InputError(f"unknown array {name!r}; did you mean class_names?")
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


def _build_dataset(arrays: Arrays, standardize: bool) -> Dataset:
    train_images, test_images = (_convert_images(arrays, split) for split in ("train", "test"))
    if train_images.shape[1:] != test_images.shape[1:]:
        raise InputError(
            f"train_images has shape {arrays['train_images'].shape} and test_images "
            f"{arrays['test_images'].shape}; their clips must have the same shape"
        )
    train_labels, test_labels = (_convert_labels(arrays, split) for split in ("train", "test"))
    class_names = _get_class_names(arrays, int(max(train_labels.max(), test_labels.max())))
    untested = np.flatnonzero(np.bincount(test_labels, minlength=len(class_names)) == 0)
    if untested.size:
        raise InputError(
            f"test_labels has no clip of class {untested[0]} ({class_names[untested[0]]!r}; "
            f"{untested.size} of {len(class_names)} classes have none), so macro recall is "
            "undefined; labels must count from 0 without gaps"
        )
    mean, deviation = _compute_moments(train_images)
    if deviation == 0:
        raise InputError(f"every value of train_images is {mean:g}; nothing can be learned")
    _check_test_scale(test_images, mean, deviation)
    if not standardize:
        mean, deviation = 0.0, 1.0
    for name, images in (("train_images", train_images), ("test_images", test_images)):
        with np.errstate(over="ignore", invalid="ignore", divide="ignore"):
            images -= np.float32(mean)
            images /= np.float32(deviation)
        if not np.isfinite(images).all():
            raise InputError(
                f"{name} overflows float32 when standardised by mean {mean:g} and standard "
                f"deviation {deviation:g}"
            )
    return Dataset(train_images, train_labels, test_images, test_labels, class_names)


def _convert_images(arrays: Arrays, split: str) -> NDArray[np.float32]:
    name = f"{split}_images"
    array = arrays[name]
    if array.dtype.kind not in "buif":
        raise InputError(f"{name} has dtype {array.dtype}; expected integers or floats")
    if array.ndim not in (3, 4) or array.size == 0:
        raise InputError(
            f"{name} has shape {array.shape}; expected a non-empty N x H x W or N x C x H x W"
        )
    if array.ndim == 4 and _is_channels_last(*array.shape[1:]):
        raise InputError(
            f"{name} has shape {array.shape}, which is N x H x W x C; expected N x C x H x W, "
            "as from transpose(0, 3, 1, 2)"
        )
    with np.errstate(over="ignore"):
        images = np.ascontiguousarray(array, dtype=np.float32)
    if array.dtype.kind == "f" and not (is_finite := np.isfinite(images)).all():
        index = np.unravel_index(is_finite.argmin(), array.shape)
        raise InputError(
            f"{name}[{', '.join(map(str, index))}] = {array[index]} is not a finite float32 value"
        )
    return images.reshape(len(images), -1, *images.shape[-2:])


def _is_channels_last(first: int, second: int, last: int) -> bool:
    """Return whether only the last axis is short enough to be the channels."""
    return first > 4 and (last <= 4 or 3 * last <= min(first, second))


def _check_test_scale(test_images: NDArray[np.float32], mean: float, deviation: float) -> None:
    """Refuse test values on another scale than the training values' `mean` and `deviation`."""
    test_mean, test_deviation = _compute_moments(test_images)
    if (
        max(deviation, test_deviation) > MAX_DEVIATION_RATIO * min(deviation, test_deviation)
        or abs(test_mean - mean) > MAX_MEAN_SHIFT * deviation
    ):
        raise InputError(
            f"train_images has mean {mean:.4g} and standard deviation {deviation:.4g}, but "
            f"test_images has {test_mean:.4g} and {test_deviation:.4g}; save both on the same "
            "scale, such as 0-255 or 0-1"
        )


def _convert_labels(arrays: Arrays, split: str) -> NDArray[np.int64]:
    name = f"{split}_labels"
    array, clip_count = arrays[name], len(arrays[f"{split}_images"])
    if array.shape not in ((clip_count,), (clip_count, 1)):
        raise InputError(
            f"{name} has shape {array.shape}; expected ({clip_count},), one class index for each "
            f"clip of {split}_images"
        )
    if array.dtype.kind not in "buif":
        raise InputError(
            f"{name} has dtype {array.dtype}; expected class indices, with names in class_names"
        )
    values = array.reshape(-1).astype(np.float64)
    is_valid = (values >= 0) & (values < MAX_CLASS_COUNT) & (values == np.floor(values))
    if not is_valid.all():
        index = is_valid.argmin()
        raise InputError(
            f"{name}[{index}] = {array.flat[index]} must be an integer between 0 and "
            f"{MAX_CLASS_COUNT - 1}"
        )
    return values.astype(np.int64)


def _get_class_names(arrays: Arrays, max_label: int) -> tuple[str, ...]:
    array = arrays.get("class_names")
    if array is None:
        names = tuple(f"class {label}" for label in range(max_label + 1))
    elif array.ndim != 1 or len(array) <= max_label:
        raise InputError(
            f"class_names has shape {array.shape}, but the labels reach {max_label}; expected one "
            "name for each label, counted from 0"
        )
    else:
        names = tuple(
            name.decode(errors="replace") if isinstance(name, bytes) else str(name)
            for name in array.tolist()
        )
    label_by_key: dict[str, int] = {}
    for label, name in enumerate(names):
        if (first_label := label_by_key.setdefault(normalize_name(name), label)) != label:
            raise InputError(
                f"class_names[{label}] = {name!r} repeats class_names[{first_label}]; expected "
                "one name for each class, not for each clip"
            )
    if len(names) < 2:
        raise InputError("every label is 0; at least 2 classes are required")
    return names


def _compute_moments(images: NDArray[np.float32]) -> tuple[float, float]:
    """Return the mean and the standard deviation, in float64 without a full-size copy."""
    values = images.reshape(-1)
    mean = float(values.mean(dtype=np.float64))
    square_sum = sum(
        float(np.square(values[start : start + _CHUNK_VALUE_COUNT] - np.float64(mean)).sum())
        for start in range(0, values.size, _CHUNK_VALUE_COUNT)
    )
    return mean, float(np.sqrt(square_sum / values.size))
