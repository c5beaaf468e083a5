"""Compares the `classes` of a factory's data sets, also within the data sets that wrap them."""

import enum
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.tables.reader_rules import get_reader_rules

_WRAPPER_FORMAT = 6  # Earlier jobs read only the outermost `classes`, in their order of iteration.
_COMPARED_LABEL_COUNT = 32


class _ClassList(NamedTuple):
    names: list[Any]
    dataset: Any
    owner: str  # the expression of that data set
    is_certain: bool  # whether the split is known to have that data set's labels


def find_class_names(datasets: Mapping[str, Any], given_names: Any) -> list[str] | None:
    """Return `given_names`, or else the splits' `classes`, or None.

    `ImageFolder` numbers the classes of each directory by itself, so raise InputError if they differ.
    """
    lists = [
        each
        for split, dataset in datasets.items()
        for each in _iterate_class_lists(dataset, split, True, ())
        if each.is_certain or given_names is None
    ]
    if any(each.names != lists[0].names for each in lists):
        lists = [
            each for each in lists if each.owner in datasets or not _has_renumbered_labels(each)
        ]
    for other in lists:
        if other.names != lists[0].names:
            raise InputError(
                f"the splits' `classes` differ between {lists[0].owner} and {other.owner}, so equal "
                "labels would name other classes; give each the same list. A data set that "
                "renumbers another's labels needs its own `classes`"
            )
    if given_names is None:
        for each in (each for each in lists if each.is_certain):
            _check_mappings(each)
        given_names = next((each.dataset.classes for each in lists if each.is_certain), None)
    if given_names is None:
        return None
    if (names := _order_names(given_names)) is None:
        raise InputError(
            f"the class names are a {type(given_names).__name__} whose order of labels is unknown; "
            "return `class_names` as a list in the order of the labels, or as a dictionary by label"
        )
    return list(map(str, names))


def _check_mappings(classes: _ClassList) -> None:
    """Raise InputError if an attribute such as `class_to_idx` gives the names another order.

    Either may be outdated, as after a `target_transform`, so neither can be preferred.
    """
    rules, dataset = get_reader_rules(), classes.dataset
    if not rules.is_strict or rules.learning_format < _WRAPPER_FORMAT:
        return
    names = list(map(str, classes.names))
    attributes = {"class_to_idx": getattr(dataset, "class_to_idx", None)}
    for key, value in (attributes | getattr(dataset, "__dict__", {})).items():
        if isinstance(value, Mapping) and len(value) == len(names):
            mapped_names = list(map(str, _order_by_label(value) or ()))
            if mapped_names != names and sorted(mapped_names) == sorted(names):
                raise InputError(
                    f"{classes.owner}.classes and {classes.owner}.{key} give the labels different "
                    "names; return the one that the labels follow as `class_names`"
                )


def _order_by_label(mapping: Mapping[Any, Any]) -> list[Any] | None:
    """Return the names in `mapping`, if its values or its keys are the labels from 0."""
    labels = list(map(str, range(len(mapping))))
    for indices, values in ((mapping.values(), mapping), (mapping, mapping.values())):
        name_by_label = dict(zip(map(_format_label, indices), values, strict=True))
        if name_by_label.keys() == set(labels):
            return [name_by_label[label] for label in labels]
    return None


def _format_label(value: Any) -> str | None:
    """A label may be text, a float or a tensor without dimensions."""
    value = value.item() if getattr(value, "ndim", None) == 0 else value
    return str(value).removesuffix(".0") if isinstance(value, str | int | float) else None


def _order_series(series: Any) -> list[Any] | None:
    """An index without a name may hold labels, or the row numbers from before `sort_values`."""
    values, names = list(series), _order_by_label(dict(series.items()))
    if names is None or names == values:
        return values
    index = series.keys()
    is_explicit = getattr(index, "name", None) or all(isinstance(key, str) for key in index)
    return names if is_explicit else None


def _order_names(names: Iterable[Any]) -> list[Any] | None:
    """Return them by label, as from `label2id` or `id2label`, or None if that order is unknown."""
    if get_reader_rules().learning_format < _WRAPPER_FORMAT:
        return list(names)
    if isinstance(names, set | frozenset):
        return None
    if isinstance(names, enum.EnumMeta):
        members: Mapping[str, enum.Enum] = names.__members__
        names = {name: member.value for name, member in members.items()}
    if not isinstance(names, Mapping) and hasattr(names, "items") and hasattr(names, "keys"):
        ordered = _order_series(names)
        return None if ordered is None else _order_names(ordered)
    if isinstance(names, Mapping):
        if ordered := _order_by_label(names):
            return _order_names(ordered)
        numbers = [value for value in names.values() if isinstance(value, int | np.integer)]
        if numbers != sorted(numbers):  # They may be indices from 1, or counts of clips.
            return None
    return [name.decode(errors="replace") if isinstance(name, bytes) else name for name in names]


def has_classes(dataset: Any) -> bool:
    """`classes` can also be their count."""
    return isinstance(getattr(dataset, "classes", None), Iterable)


def _iterate_class_lists(
    dataset: Any, owner: str, is_certain: bool, parent_ids: tuple[int, ...]
) -> Iterator[_ClassList]:
    if has_classes(dataset):
        names = _order_names(dataset.classes) or sorted(dataset.classes, key=str)
        yield _ClassList(names, dataset, owner, is_certain)
        return
    if get_reader_rules().learning_format < _WRAPPER_FORMAT or id(dataset) in parent_ids:
        return
    for name, inner in _iterate_inner_datasets(dataset):
        lists = list(
            _iterate_class_lists(inner, f"{owner}.{name}", is_certain, (*parent_ids, id(dataset)))
        )
        if not lists or _is_standard_wrapper(dataset):
            yield from lists
        elif not _has_labels(inner):
            continue
        elif len(inner) != len(dataset):  # It may select items, and may renumber their labels.
            yield from (each._replace(is_certain=False) for each in lists)
        elif all(map(np.array_equal, _read_labels(dataset), _read_labels(inner))):
            yield from lists


def _iterate_inner_datasets(dataset: Any) -> Iterator[tuple[str, Any]]:
    def is_dataset(value: object) -> bool:
        is_indexable = hasattr(type(value), "__getitem__") and hasattr(type(value), "__len__")
        return is_indexable and not isinstance(value, Mapping) and hasattr(value, "__dict__")

    for name, value in getattr(dataset, "__dict__", {}).items():
        if is_dataset(value):
            yield name, value
        elif isinstance(value, list | tuple) and all(map(is_dataset, value)):
            yield from ((f"{name}[{index}]", item) for index, item in enumerate(value))


def _is_standard_wrapper(dataset: Any) -> bool:
    data = sys.modules.get("torch.utils.data")
    methods = (data.Subset.__getitem__, data.ConcatDataset.__getitem__) if data else ()
    return type(dataset).__getitem__ in methods


def _has_labels(value: Any) -> bool:
    """A table can have a column `classes`, but no item 0."""
    try:
        item = value[0]
    except (LookupError, TypeError):
        return False
    return isinstance(item, tuple | list) and len(item) > 1


def _has_renumbered_labels(classes: _ClassList) -> bool:
    """Return whether a label is no index of the names, as after a `target_transform`."""
    labels = _read_labels(classes.dataset) if _has_labels(classes.dataset) else ()
    return any(
        each.dtype.kind in "iu" and not each.ndim and each >= len(classes.names) for each in labels
    )


def _read_labels(dataset: Any) -> Iterator[NDArray[Any]]:
    indices = np.linspace(0, len(dataset) - 1, min(len(dataset), _COMPARED_LABEL_COUNT), dtype=int)
    return (np.asarray(dataset[index][1]) for index in indices.tolist())
