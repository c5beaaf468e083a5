"""Checks the classes that `[stop]` names against the data set."""

import difflib

from orbitsplit.data.datasets import Dataset, count_class_clips
from orbitsplit.errors import InputError
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.control import Stop
from orbitsplit.tables.names import normalize_name


def find_exempt_labels(stop: Stop, dataset: Dataset) -> list[int]:
    """Return the indices of `stop.exempt_classes`, whatever their case or spacing."""
    if not stop.exempt_classes:
        return []
    labels = {normalize_name(name): label for label, name in enumerate(dataset.class_names)}
    for name in stop.exempt_classes:
        if normalize_name(name) not in labels:
            (closest,) = difflib.get_close_matches(name, dataset.class_names, 1, cutoff=0)
            raise InputError(
                f"stop.exempt_classes: the data set has no class {name!r}; did you mean {closest!r}?"
            )
    return [labels[normalize_name(name)] for name in stop.exempt_classes]


def get_stop_split(dataset: Dataset) -> str:
    """Return the split on which a new job judges `[stop]`."""
    return "validation" if dataset.validation else "test"


def check_target(scenario: Scenario, dataset: Dataset) -> None:
    """Raise `InputError` if `stop` names a class whose metric does not exist."""
    stop = scenario.stop
    find_exempt_labels(stop, dataset)
    for key in ("target_metric", "plateau_metric"):
        metric = getattr(stop, key) or ""
        if not (suffix := metric.rpartition("_")[2]).isdecimal():
            continue
        split, counts = _count_judged_clips(dataset)
        if int(suffix) >= dataset.class_count or counts[int(suffix)] == 0:
            raise InputError(
                f"stop.{key} = {metric!r}: {split}_labels has no clip of class "
                f"{suffix}; the classes are 0 to {dataset.class_count - 1}"
            )


def check_recall_floor(scenario: Scenario, dataset: Dataset) -> None:
    """Raise `InputError` if `stop.min_class_recall` applies to a class that has no recall."""
    stop = scenario.stop
    if not (stop.min_class_recall and stop.has_target()):
        return
    split, counts = _count_judged_clips(dataset)
    exempt_labels = find_exempt_labels(stop, dataset)
    if names := [
        name
        for label, name in enumerate(dataset.class_names)
        if counts[label] == 0 and label not in exempt_labels
    ]:
        raise InputError(
            f"stop.min_class_recall = {stop.min_class_recall:g} can never be met: {split}_labels "
            f"has no clip of {', '.join(map(repr, names))}; add clips, or list those classes in "
            "stop.exempt_classes"
        )


def _count_judged_clips(dataset: Dataset) -> tuple[str, list[int]]:
    """Return the split on which `[stop]` is judged, and its clip count of each class."""
    split = get_stop_split(dataset)
    validation = dataset.validation if split == "validation" else None
    labels = validation.labels if validation else dataset.test_labels
    return split, count_class_clips(labels, dataset.class_count).tolist()
