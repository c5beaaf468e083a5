"""Reads `model.initial_weights_path` as the `state_dict` of a model."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import safetensors

from orbitsplit.data.clip_array import Images
from orbitsplit.data.origin_check import check_trained_classes
from orbitsplit.data.synthetic import name_species
from orbitsplit.errors import InputError
from orbitsplit.learning.layout import STORED_TYPES, Array, Tensors
from orbitsplit.learning.models.name_patterns import select_names
from orbitsplit.learning.models.output_classes import ShapeLister, find_class_axes, match_classes
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.records.layout import omit_broadcast
from orbitsplit.scenario.sections.learning import Model
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.reader_rules import get_reader_rules

_MAX_LISTED_NAME_COUNT = 8
_HINT = "to keep a submodule's own initial values, list it in model.initial_weights_exclude"


def load_initial_tensors(
    settings: Model,
    class_names: Sequence[str],
    images: Images,
    list_shapes: ShapeLister,
    model: SplitModel,
) -> Tensors:
    path, origin = Path(str(settings.initial_weights_path)), settings.initial_origin
    source, own_tensors = f"model.initial_weights_path = '{path}'", model.initial_tensors
    try:
        entries = dict(safetensors.deserialize(path.read_bytes()))  # type: ignore[no-untyped-call]
    except (OSError, safetensors.SafetensorError) as error:
        raise InputError(f"{source} cannot be read as a safetensors file: {error}") from error
    patterns = settings.initial_weights_exclude or ()
    excluded = select_names("model.initial_weights_exclude", patterns, [*own_tensors, *entries])
    excluded.update(*(names for names in model.tied_names if not excluded.isdisjoint(names)))
    tensors = omit_broadcast(
        {
            name: _decode_entry(source, name, entries[name])
            for name in sorted(entries.keys() - excluded)
        }
    )
    _complete_tied_tensors(source, tensors, model.tied_names)
    kept_tensors = {name: own_tensors[name].copy() for name in own_tensors if name in excluded}
    trained_names = origin.class_names if origin else None
    if trained_names is not None and list(map(normalize_name, trained_names)) != list(
        map(normalize_name, class_names)
    ):
        axes = find_class_axes(model, tensors, len(class_names), images, list_shapes)
        if not axes.has_new_output_layer(excluded):
            check_trained_classes(settings, class_names)
        tensors |= match_classes(tensors, trained_names, class_names, own_tensors, axes, excluded)
    tensors |= kept_tensors
    for prefix in model.batch_norm_momenta:  # As in PyTorch, an old file may lack the counter.
        if (name := f"{prefix}.num_batches_tracked") in own_tensors:
            tensors.setdefault(name, own_tensors[name])
    tensors = _convert_tensors(source, tensors, own_tensors)
    if (
        trained_names is None
        and _needs_trained_names(settings, class_names)
        and not (
            excluded
            and find_class_axes(
                model, tensors, len(class_names), images, list_shapes
            ).has_new_output_layer(excluded)
        )
    ):
        raise InputError(
            f"{source} has no class names, so its outputs may be in another order than the data "
            "set's classes. Name the file in its run's versions/, or list each output's class in "
            "model.initial_origin.class_names, which is [] for a new output layer. "
            "model.match_initial_weights = false takes the outputs by index, as "
            "runtime.strict_inputs = false does for a job that has already begun"
        )
    return tensors


def _needs_trained_names(settings: Model, class_names: Sequence[str]) -> bool:
    """The built-in data set has one order of classes, and a stored job has begun with its weights."""
    rules = get_reader_rules()
    return (
        settings.match_initial_weights
        and rules.is_strict
        and rules.learning_format >= 6
        and list(class_names) != name_species(len(class_names))
    )


def _decode_entry(source: str, name: str, entry: dict[str, Any]) -> Array:
    if entry["dtype"] not in STORED_TYPES:
        raise InputError(
            f"{source}: tensor {name!r} has type {entry['dtype']}, "
            f"expected one of {', '.join(STORED_TYPES)}"
        )
    values = np.frombuffer(entry["data"], STORED_TYPES[entry["dtype"]])
    if entry["dtype"] == "BF16":  # the upper half of a float32
        values = (values.astype(np.uint32) << 16).view(np.float32)
    return values.reshape(entry["shape"])


def _complete_tied_tensors(source: str, tensors: Tensors, groups: Sequence[Sequence[str]]) -> None:
    """`safetensors.torch.save_model` stores one name of each of the `groups`."""
    for names in groups:
        stored_names = [name for name in names if name in tensors]
        for name in names if stored_names else ():
            value = tensors[stored_names[0]]
            if not np.array_equal(tensors.setdefault(name, value), value, equal_nan=True):
                raise InputError(
                    f"{source}: tensors {stored_names[0]!r} and {name!r} differ, "
                    "but the model ties them"
                )


def _convert_tensors(source: str, tensors: Tensors, expected_tensors: Tensors) -> Tensors:
    """Return `tensors` in the types of `expected_tensors`, whose names and shapes they must have."""
    if tensors.keys() != expected_tensors.keys():
        raise InputError(
            f"{source} does not match the model: missing tensors "
            f"{_list_names(expected_tensors.keys() - tensors.keys())}, unknown tensors "
            f"{_list_names(tensors.keys() - expected_tensors.keys())}; {_HINT}"
        )
    for name, expected in expected_tensors.items():
        if tensors[name].shape != expected.shape:
            raise InputError(
                f"{source}: tensor {name!r} has shape {tensors[name].shape}, "
                f"expected {expected.shape}; {_HINT}"
            )
        with np.errstate(all="ignore"):
            tensors[name] = tensors[name].astype(expected.dtype)
        if np.isfinite(expected).all() and not np.isfinite(tensors[name]).all():
            raise InputError(f"{source}: tensor {name!r} has non-finite values")
    return tensors


def _list_names(names: set[str]) -> str:
    other_count = len(names) - _MAX_LISTED_NAME_COUNT
    others = f" and {other_count} others" if other_count > 0 else ""
    return f"{sorted(names)[:_MAX_LISTED_NAME_COUNT]}{others}"
