"""Loading, validating and standardising a data set."""

import dataclasses
import math
import weakref
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.array_files import (
    DESCRIPTIVE_ARRAYS,
    ORIGIN_ARRAY,
    REQUIRED_ARRAYS,
    SPLITS,
    VALIDATION_ARRAYS,
    Arrays,
    read_arrays,
    read_headers,
)
from orbitsplit.data.clip_array import ClipArray, Images, Statistics
from orbitsplit.data.clip_settings import ClipOrigin
from orbitsplit.data.mapped_file import MappedFile
from orbitsplit.data.synthetic import generate_calls
from orbitsplit.data.unlabelled import NO_LABEL
from orbitsplit.errors import InputError
from orbitsplit.records.file_digests import hash_input, read_file_stamp
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import MAX_CLASS_COUNT, Data, SyntheticCalls
from orbitsplit.system_limits import read_memory_allowance
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.reader_rules import ReaderRules, use_reader_rules

# Limits on the test values, in standard deviations of the training values.
MAX_DEVIATION_RATIO = 3.0
MAX_MEAN_SHIFT = 1.5

# A larger data set stays in its stored type, and each batch is converted (journal/large-data.md).
MAX_CONVERTED_BYTE_COUNT = 256 << 20
# Of the available memory. No estimate covers the data sets that only the cache holds.
MAX_CACHED_MEMORY_FRACTION = 0.05

# N int64 class indices, or N x classes Boolean flags. Training labels can have `NO_LABEL`, and their
# flags are then int8.
Labels = NDArray[Any]


class Scaling(NamedTuple):
    """How a job standardises its clips."""

    moments: tuple[float, float] | None  # the mean and deviation to use, if not the data set's
    is_private: bool  # If so, a split that no sensor holds stands for the training clips.


class Split(NamedTuple):
    images: Images
    labels: Labels


class StoredSplit(NamedTuple):
    images: ClipArray  # not standardised
    labels: Labels
    statistics: Statistics


@dataclass(frozen=True, eq=False)
class Dataset:
    """N x C x H x W images, as the model gets them. The arrays are shared between jobs: do not modify them."""

    train_images: Images
    train_labels: Labels
    test_images: Images
    test_labels: Labels
    class_names: tuple[str, ...]
    validation: Split | None = None
    mean: float = 0.0  # with which the images were standardised
    standard_deviation: float = 1.0
    origin: ClipOrigin | None = None
    moments: tuple[float, float] | None = None  # of the stored values: see `Scaling`

    @property
    def is_multilabel(self) -> bool:
        return self.train_labels.ndim == 2

    @property
    def evaluated_clip_count(self) -> int:
        return len(self.test_labels) + (len(self.validation.labels) if self.validation else 0)

    @property
    def class_count(self) -> int:
        return len(self.class_names)

    @cached_property
    def channels_last_train_images(self) -> Images:
        """Processes that are forked afterwards share this copy. One channel needs none."""
        images = self.train_images.transpose(0, 2, 3, 1)
        return images if isinstance(images, ClipArray) else np.require(images, np.float32, "C")

    def get_public_images(self) -> Images:
        """Return those of a split that no sensor holds."""
        return self.validation.images if self.validation else self.test_images

    def count_private_bytes(self) -> int:
        """Return the memory of the images, with their channels-last copy but without mapped files."""
        splits = [self.train_images, self.test_images, *(self.validation or ())[:1]]
        if self.input_shape[0] > 1 and not isinstance(self.train_images, ClipArray):
            splits.append(self.train_images)
        arrays = [item.stored if isinstance(item, ClipArray) else item for item in splits]
        return sum(array.nbytes for array in arrays if array.flags.writeable)

    @property
    def input_shape(self) -> tuple[int, int, int]:
        _, channel_count, height, width = self.train_images.shape
        return channel_count, height, width


_loaded_datasets: weakref.WeakSet[Dataset] = weakref.WeakSet()


def predict_images(settings: Data) -> tuple[tuple[int, ...], int, int]:
    """Return `input_shape`, `count_private_bytes`, and by how many bytes the load exceeds that.

    They are empty if unknown.
    """
    if settings.factory:
        return (), 0, 0
    if settings.path is None:
        calls = settings.synthetic
        clip_count = calls.class_count * (calls.train_clips_per_class + calls.test_clips_per_class)
        return (1, *calls.image_shape), 4 * clip_count * math.prod(calls.image_shape), 0
    headers = read_headers(Path(settings.path))
    splits = [headers[name] for split in SPLITS if (name := f"{split}_images") in headers]
    if not splits or len(shape := splits[0][0]) not in (3, 4):
        return (), 0, 0
    input_shape = (1, *shape[1:])[-3:]
    byte_count = 4 * sum(math.prod(shape) for shape, _, _ in splits)
    is_converted = byte_count <= MAX_CONVERTED_BYTE_COUNT
    stored_byte_count = sum(
        math.prod(shape) * dtype.itemsize
        for shape, is_fortran, dtype in ([] if Path(settings.path).is_dir() else splits)
        if not is_converted or is_fortran or dtype != np.float32  # See `convert_all`.
    )
    if not is_converted:
        return input_shape, stored_byte_count, 0
    copy_byte_count = 4 * math.prod(shape) * (input_shape[0] > 1)  # with the channels last
    return input_shape, byte_count + copy_byte_count, max(stored_byte_count - copy_byte_count, 0)


def load_dataset(scenario: Scenario, converted_path: Path | None = None) -> Dataset:
    """Return the data set of `data.path`, or the synthetic calls. Repeated calls are cached.

    A scenario with `data.factory` needs the `converted_path` of that factory's data.
    """
    moments = scenario.model.get_initial_moments() if scenario.data.standardize else (0.0, 1.0)
    scaling = Scaling(moments, scenario.has_private_moments())
    rules = scenario.runtime.get_reader_rules()
    if scenario.data.factory:
        assert converted_path
        stamp = read_file_stamp(converted_path)
        return _load_arrays(converted_path, stamp, scaling, rules, "data.factory")
    if scenario.data.path is None:
        return _load_synthetic(scenario.data.synthetic, scaling)
    path = Path(scenario.data.path)
    try:
        identity = read_file_stamp(path), hash_input(path)
    except OSError as error:
        raise InputError(f"data.path = {str(path)!r}: {error.strerror}") from error
    return _load_arrays(path, identity, scaling, rules, str(path))


def read_split(
    source: Path | SyntheticCalls, name: str, is_strict: bool = True
) -> tuple[StoredSplit, tuple[str, ...] | None, ClipOrigin | None]:
    """Return one split as it is stored, and the data set's class names and origin if it has them."""
    if not isinstance(source, Path) and name == "validation":
        raise InputError("the synthetic calls have no validation split")
    try:
        arrays = (
            read_arrays(source, (f"{name}_images", f"{name}_labels"), DESCRIPTIVE_ARRAYS, is_strict)
            if isinstance(source, Path)
            else generate_calls(source)
        )
        split = _check_split(arrays, name)
        names = (
            _get_class_names(arrays, [split.labels], is_strict) if "class_names" in arrays else None
        )
        return split, names, _parse_origin(arrays, split)
    except InputError as error:
        raise InputError(f"{source}: {error}") from error


def count_class_clips(labels: Labels, class_count: int) -> NDArray[np.int64]:
    return np.bincount(labels if labels.ndim == 1 else labels.nonzero()[1], minlength=class_count)


@lru_cache(maxsize=2)
def _load_synthetic(settings: SyntheticCalls, scaling: Scaling) -> Dataset:
    release_large_datasets()
    return _build_dataset(generate_calls(settings), scaling, is_strict=True)


@lru_cache(maxsize=2)
def _load_arrays(
    path: Path, file_identity: object, scaling: Scaling, rules: ReaderRules, subject: str
) -> Dataset:
    """`file_identity` is part of the cache key only. Its stamp rules out a change during the read."""
    release_large_datasets()
    try:
        with use_reader_rules(rules):
            optional = (*VALIDATION_ARRAYS, *DESCRIPTIVE_ARRAYS)
            arrays = read_arrays(path, REQUIRED_ARRAYS, optional, rules.is_strict)
        return _build_dataset(arrays, scaling, rules.is_strict)
    except InputError as error:
        raise InputError(f"{subject}: {error}") from error


def release_large_datasets() -> None:
    byte_count = sum(dataset.count_private_bytes() for dataset in _loaded_datasets)
    if byte_count > MAX_CACHED_MEMORY_FRACTION * read_memory_allowance().amount:
        _load_synthetic.cache_clear()
        _load_arrays.cache_clear()


def _build_dataset(arrays: Arrays, scaling: Scaling, is_strict: bool) -> Dataset:
    """`is_strict` is the value of `runtime.strict_inputs`."""
    names = [name for name in SPLITS if f"{name}_images" in arrays]
    splits = {name: _check_split(arrays, name) for name in names}
    train, test = splits["train"], splits["test"]
    for name, split in splits.items():
        for field in Split._fields:
            if getattr(split, field).shape[1:] != getattr(train, field).shape[1:]:
                raise InputError(
                    f"train_{field} has shape {arrays[f'train_{field}'].shape} and {name}_{field} "
                    f"{arrays[f'{name}_{field}'].shape}; their clips must have the same shape"
                )
    class_names = _get_class_names(arrays, [split.labels for split in splits.values()], is_strict)
    if len(class_names) < 2:
        raise InputError("every label is 0; at least 2 classes are required")
    untested = np.flatnonzero(count_class_clips(test.labels, len(class_names)) == 0)
    if untested.size:
        raise InputError(
            f"test_labels has no clip of class {untested[0]} ({class_names[untested[0]]!r}; "
            f"{untested.size} of {len(class_names)} classes have none), so macro recall is "
            "undefined; labels must count from 0 without gaps"
        )
    mean, deviation = train.statistics[:2]
    if train.statistics.minimum == train.statistics.maximum:
        raise InputError(f"every value of train_images is {mean:g}; nothing can be learned")
    for name in names[1:] if is_strict else ():
        check_scale(name, splits[name].statistics, mean, deviation)
    if scaling.is_private:
        mean, deviation = splits.get("validation", test).statistics[:2]
    moments, origin = (mean, deviation or 1.0), _parse_origin(arrays, train)
    mean, deviation = scaling.moments or moments
    value_count = sum(math.prod(split.images.shape) for split in splits.values())
    inputs = {}
    for name, split in splits.items():
        if not np.isfinite(ClipArray(np.array(split.statistics[2:]), mean, deviation)[:]).all():
            raise InputError(
                f"{name}_images overflows float32 when standardised by mean {mean:g} and standard "
                f"deviation {deviation:g}"
            )
        images = dataclasses.replace(split.images, mean=mean, deviation=deviation)
        is_small = 4 * value_count <= MAX_CONVERTED_BYTE_COUNT
        inputs[name] = Split(images.convert_all() if is_small else images, split.labels)
    dataset = Dataset(
        *inputs["train"],
        *inputs["test"],
        class_names,
        inputs.get("validation"),
        mean,
        deviation,
        origin,
        moments,
    )
    _loaded_datasets.add(dataset)
    return dataset


def _check_split(arrays: Arrays, name: str) -> StoredSplit:
    images = _view_images(arrays, name)
    statistics = images.compute_statistics()
    for chunk in () if np.isfinite(statistics[2:]).all() else images.list_chunks():
        if not (is_finite := np.isfinite(images[chunk])).all():
            array = arrays[f"{name}_images"]
            offset = chunk.start * math.prod(array.shape[1:]) + is_finite.argmin()
            index = np.unravel_index(offset, array.shape)
            raise InputError(
                f"{name}_images[{', '.join(map(str, index))}] = {array[index]} is not a finite "
                "float32 value"
            )
    return StoredSplit(images, _convert_labels(arrays, name), statistics)


def _parse_origin(arrays: Arrays, split: StoredSplit) -> ClipOrigin | None:
    """Return None also if the images no longer have the shape and the scale of imported clips."""
    if ORIGIN_ARRAY not in arrays:
        return None
    try:
        origin = msgspec.json.decode(str(arrays[ORIGIN_ARRAY]), type=ClipOrigin)
    except msgspec.DecodeError as error:
        raise InputError(f"{ORIGIN_ARRAY} is not as import-audio writes it: {error}") from error
    is_unedited = split.images.shape[1:] == origin.settings.get_clip_shape()
    _, _, minimum, maximum = split.statistics
    return origin if is_unedited and minimum >= 0 and maximum == 255 else None


def _view_images(arrays: Arrays, split: str) -> ClipArray:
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
    stored = array if array.ndim == 4 else array[:, None]
    return ClipArray(stored, source=array.base if isinstance(array.base, MappedFile) else None)


def _is_channels_last(first: int, second: int, last: int) -> bool:
    """Return whether only the last axis is short enough to be the channels."""
    return first > 4 and (last <= 4 or 3 * last <= min(first, second))


def is_other_scale(moments: tuple[float, float], training_moments: tuple[float, float]) -> bool:
    (mean, deviation), (training_mean, training_deviation) = moments, training_moments
    low, high = sorted((deviation, training_deviation))
    return (
        high > MAX_DEVIATION_RATIO * low
        or abs(mean - training_mean) > MAX_MEAN_SHIFT * training_deviation
    )


def check_scale(split: str, statistics: Statistics, mean: float, deviation: float) -> None:
    """Refuse values on another scale than the training values' `mean` and `deviation`."""
    test_mean, test_deviation = statistics[:2]
    if is_other_scale((test_mean, test_deviation), (mean, deviation)):
        raise InputError(
            f"train_images has mean {mean:.4g} and standard deviation {deviation:.4g}, but "
            f"{split}_images has {test_mean:.4g} and {test_deviation:.4g}; save both on the same "
            "scale, such as 0-255 or 0-1"
        )


def _convert_labels(arrays: Arrays, split: str) -> Labels:
    name = f"{split}_labels"
    array, clip_count = arrays[name], len(arrays[f"{split}_images"])
    if array.ndim not in (1, 2) or len(array) != clip_count or array.size == 0:
        raise InputError(
            f"{name} has shape {array.shape}; expected ({clip_count},), one class index for each "
            f"clip of {split}_images, or ({clip_count}, classes) of 0 and 1"
        )
    if array.dtype.kind not in "buif":
        raise InputError(
            f"{name} has dtype {array.dtype}; expected class indices, with names in class_names"
        )
    if array.size > clip_count:
        return _convert_flags(array, split)
    values, minimum = array.reshape(-1).astype(np.float64), NO_LABEL if split == "train" else 0
    is_valid = (values >= minimum) & (values < MAX_CLASS_COUNT) & (values == np.floor(values))
    if not is_valid.all():
        index = is_valid.argmin()
        raise InputError(
            f"{name}[{index}] = {array.flat[index]} must be an integer between 0 and "
            f"{MAX_CLASS_COUNT - 1}; {NO_LABEL} marks an unlabelled clip, in train_labels alone"
        )
    return values.astype(np.int64)


def _convert_flags(array: NDArray[Any], split: str) -> Labels:
    name = f"{split}_labels"
    if array.shape[1] > MAX_CLASS_COUNT:
        raise InputError(f"{name} has {array.shape[1]} classes; the limit is {MAX_CLASS_COUNT}")
    flags = np.ascontiguousarray(array == 1)
    is_unlabelled = (array == NO_LABEL).all(axis=1, keepdims=True) & (split == "train")
    if not (is_valid := flags | (array == 0) | is_unlabelled).all():
        row, column = np.unravel_index(is_valid.argmin(), array.shape)
        raise InputError(
            f"{name}[{row}, {column}] = {array[row, column]} must be 0 or 1; a whole row of "
            f"{NO_LABEL} marks an unlabelled clip, in train_labels alone"
        )
    if is_unlabelled.any():
        return np.ascontiguousarray(array, np.int8)
    if not flags.any():
        raise InputError(f"every value of {name} is 0")
    return flags


def name_classes(class_count: int) -> tuple[str, ...]:
    """Return the names in a data set without `class_names`."""
    return tuple(f"class {label}" for label in range(class_count))


def _get_class_names(
    arrays: Arrays, split_labels: Sequence[Labels], is_strict: bool
) -> tuple[str, ...]:
    array, is_multilabel = arrays.get("class_names"), split_labels[0].ndim == 2
    max_label = max(
        labels.shape[1] - 1 if is_multilabel else int(labels.max()) for labels in split_labels
    )
    if array is None:
        names = name_classes(max_label + 1)
    elif (
        array.ndim != 1 or len(array) <= max_label or (is_multilabel and len(array) > max_label + 1)
    ):
        raise InputError(
            f"class_names has shape {array.shape}, but the labels reach {max_label}; expected one "
            "name for each label, counted from 0"
        )
    else:
        names = tuple(
            name.decode(errors="replace") if isinstance(name, bytes) else str(name)
            for name in array.tolist()
        )
    if not is_strict:
        return names
    label_by_key: dict[str, int] = {}
    for label, name in enumerate(names):
        if (first_label := label_by_key.setdefault(normalize_name(name), label)) != label:
            raise InputError(
                f"class_names[{label}] = {name!r} repeats class_names[{first_label}]; expected "
                "one name for each class, not for each clip"
            )
    return names
