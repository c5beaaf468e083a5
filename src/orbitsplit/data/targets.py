"""Checks the classes and metrics that `[stop]` names against the data set."""

import difflib

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.datasets import Dataset, Labels, count_class_clips
from orbitsplit.data.shares import Integers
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


def check_target(scenario: Scenario, dataset: Dataset, relay_counts: Integers | None) -> None:
    """Raise `InputError` if `stop` names a metric that is NaN for every model.

    If the job stops on the relays' models, `relay_counts` has their clip counts by class.
    """
    stop, (split, labels) = scenario.stop, _get_judged_labels(dataset)
    find_exempt_labels(stop, dataset)
    counts = count_class_clips(labels, dataset.class_count)
    for key in ("target_metric", "plateau_metric"):
        metric = getattr(stop, key) or ""
        is_judged = np.ones(dataset.class_count, bool)
        if (suffix := metric.rpartition("_")[2]).isdecimal():
            is_judged = np.arange(dataset.class_count) == int(suffix)
            if not counts[is_judged].any():
                raise InputError(
                    f"stop.{key} = {metric!r}: {split}_labels has no clip of class "
                    f"{suffix}; the classes are 0 to {dataset.class_count - 1}"
                )
        if not (metric and scenario.runtime.strict_inputs):
            continue
        if relay_counts is None:
            is_defined = "auroc" not in metric or any((counts % len(labels))[is_judged])
            cause = f"{split}_labels has no positive and negative clip of one class"
        else:
            needs_negatives = "auroc" in metric or "precision" in metric
            is_defined = any(
                _has_own_metric(labels, classes, is_judged, needs_negatives)
                for classes in np.unique(relay_counts > 0, axis=0)
            )
            cause = (
                "with model.local it is judged on each relay's own species, and no relay has "
                f"{f'class {suffix}' if suffix.isdecimal() else 'one'}"
                f"{' beside another' * needs_negatives} in {split}_labels"
            )
        if not is_defined:
            raise InputError(f"stop.{key} = {metric!r} is undefined: {cause}; choose another")


def _has_own_metric(
    labels: Labels, is_own: NDArray[np.bool], is_judged: NDArray[np.bool], needs_negatives: bool
) -> bool:
    """A relay is judged on the clips of its own classes, which are also its only negative ones."""
    labels = labels[is_own[labels] if labels.ndim == 1 else labels[:, is_own].any(axis=1)]
    counts = count_class_clips(labels, len(is_own))[is_own & is_judged]
    return bool(((counts > 0) & (counts <= len(labels) - needs_negatives)).any())


def check_recall_floor(scenario: Scenario, dataset: Dataset) -> None:
    """Raise `InputError` if `stop.min_class_recall` applies to a class that has no recall."""
    stop = scenario.stop
    if not (stop.min_class_recall and stop.has_target()):
        return
    split, labels = _get_judged_labels(dataset)
    counts = count_class_clips(labels, dataset.class_count)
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


def _get_judged_labels(dataset: Dataset) -> tuple[str, Labels]:
    validation = dataset.validation
    return get_stop_split(dataset), validation.labels if validation else dataset.test_labels
