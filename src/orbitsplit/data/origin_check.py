"""Compares a data set with the one on which the initial weights were trained."""

from collections.abc import Sequence

from orbitsplit.data.datasets import Dataset, is_other_scale, name_classes
from orbitsplit.errors import InputError
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.keys import format_value
from orbitsplit.scenario.sections.learning import Model, WeightsOrigin
from orbitsplit.tables.names import normalize_name


def check_weights_origin(scenario: Scenario, dataset: Dataset) -> None:
    """Raise InputError if the weights' inputs or outputs have no counterpart in `dataset`."""
    if origin := scenario.model.initial_origin:
        _report_cause(scenario.model, _compare_clips(origin, dataset, scenario.data.standardize))
        if not scenario.model.initial_weights_exclude:  # Only the model shows if that has the head.
            check_trained_classes(scenario.model, dataset.class_names)


def check_trained_classes(settings: Model, class_names: Sequence[str]) -> None:
    trained_names = settings.initial_origin.class_names if settings.initial_origin else None
    _report_cause(settings, _compare_classes(trained_names or (), class_names))


def _report_cause(settings: Model, cause: str) -> None:
    if cause:
        raise InputError(
            f"model.initial_weights_path = '{settings.initial_weights_path}' was trained "
            f"{cause}. model.match_initial_weights = false loads the file unchanged"
        )


def _compare_clips(origin: WeightsOrigin, dataset: Dataset, standardize: bool) -> str:
    if origin.spectrogram and dataset.origin:
        for name, value in origin.spectrogram.items():
            if (actual := getattr(dataset.origin.settings, name, None)) != value:
                return (
                    f"on spectrograms with {name} = {value:g}, but data.path has {actual}; "
                    "import the recordings with the same settings"
                )
    if origin.standardize not in (None, standardize):
        return f"with data.standardize = {format_value(origin.standardize)}; set the same value"
    if (moments := origin.get_moments()) is None:
        return (
            "on another data set, and its run does not store the standardisation; set mean and "
            "standard_deviation in [model.initial_origin]"
            if origin.standardize
            else ""
        )
    if dataset.moments and is_other_scale(dataset.moments, moments):
        return (
            f"on values with mean {moments[0]:.4g} and standard deviation {moments[1]:.4g}, but "
            f"train_images has {dataset.moments[0]:.4g} and {dataset.moments[1]:.4g}; save both on "
            "the same scale, or set mean and standard_deviation in [model.initial_origin]"
        )
    return ""


def _compare_classes(trained_names: Sequence[str], names: Sequence[str]) -> str:
    trained_keys = set(map(normalize_name, trained_names))
    if not trained_names or trained_names == names:
        return ""
    if len(trained_keys) < len(trained_names):
        cause = "a name is repeated"
    elif any(item == name_classes(len(item)) for item in (trained_names, names)):
        cause = "a data set without class_names cannot be matched"
    elif trained_keys.isdisjoint(map(normalize_name, names)):
        cause = "no name is in both"
    else:
        return ""
    return (
        f"on {len(trained_names)} classes such as {trained_names[0]!r}, the data set has "
        f"{len(names)} such as {names[0]!r}, and {cause}; list each output's class in "
        "model.initial_origin.class_names, or set that to [] for a new output layer"
    )
