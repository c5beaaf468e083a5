"""The metrics of a version on any data set."""

import dataclasses
import math
import os
from pathlib import Path
from typing import Any

import numpy as np

from orbitsplit.data.clip_settings import ClipOrigin
from orbitsplit.data.datasets import Labels, Split, StoredSplit, check_scale, read_split
from orbitsplit.data.split_samples import check_samples, sample_split
from orbitsplit.data.unlabelled import draw_labelled_clips
from orbitsplit.errors import InputError
from orbitsplit.inference.loading import Classifier, find_data_settings, load_classifier
from orbitsplit.learning.metrics import compute_evaluation
from orbitsplit.learning.plugins.datasets import convert_datasets
from orbitsplit.records.names import parse_ranges
from orbitsplit.records.run import Run, load_run
from orbitsplit.scenario import Scenario
from orbitsplit.scenario.sections.data import Data
from orbitsplit.tables.names import normalize_name
from orbitsplit.tables.reader_rules import ReaderRules, use_reader_rules
from orbitsplit.user_code.stored_code import open_stored_code

SPLIT_NAMES = ("test", "validation", "train")


def evaluate_run(
    run: str | os.PathLike[str],
    data_path: Path | str | None = None,
    *,
    version: int | None = None,
    split: str = "test",
    factory: str | None = None,
    relay: int | None = None,
) -> dict[str, Any]:
    """Return the metrics of `version` on `split` of `data_path`, by default the run's own data.

    Classes are matched by name if the data set has names. An undefined metric is None.
    With `relay`, the model has its local tensors, and the result also covers its own classes alone.
    """
    if split not in SPLIT_NAMES:
        raise InputError(f"split = {split!r} must be one of {', '.join(SPLIT_NAMES)}")
    run, path = load_run(run), None if data_path is None else Path(data_path)
    classifier = load_classifier(run, version, factory, path, relay)
    is_strict = path is not None  # The run's own data set has passed its job's checks.
    settings = Data(path=str(path)) if path else find_data_settings(run)
    stored, names, origin = read_run_split(run, classifier, settings, split, is_strict)
    images, labels, _ = stored
    rows: Any = slice(None)
    try:
        if split == "train":
            rows = _select_labelled_clips(run, settings, labels)
        if is_strict or split != "test":
            _check_clips(classifier, split, stored, origin)
        flags = _convert_labels(labels[rows], names, classifier.class_names)
    except InputError as error:
        source = settings.factory or settings.path or settings.synthetic
        raise InputError(f"{source}: {error}") from error
    logits = classifier.compute_logits(images)[rows]
    evaluation = compute_evaluation(logits, flags, classifier.preprocessing.is_multilabel)
    return {
        "version": classifier.version,
        "split": split,
        "clip_count": len(flags),
        **{name: _replace_nan(value) for name, value in evaluation.get_summary_columns().items()},
        **({} if relay is None else _summarize_relay(run, relay, evaluation.recalls)),
        "class_names": classifier.class_names,
        "label_counts": flags.sum(axis=0).tolist(),
        **{
            name: list(map(_replace_nan, values))
            for name, values in evaluation.get_class_metrics().items()
        },
    }


def _select_labelled_clips(run: Run, settings: Data, labels: Labels) -> Any:
    """Return the training clips that have a label, which the job must not have hidden."""
    seed = run.settings.get("world_seed", run.settings["seed"])
    if (is_labelled := draw_labelled_clips(labels, settings.labelled_fraction, seed)) is None:
        return slice(None)
    if not is_labelled.any():
        raise InputError("no training clip has a label")
    return is_labelled


def _summarize_relay(run: Run, relay: int, recalls: list[float]) -> dict[str, Any]:
    classes = [
        label
        for label, holders in enumerate(run.info.get("class_holders", ()))
        if any(relay in relays for relays in parse_ranges(holders["relays"]))
    ]
    own = [recalls[label] for label in classes if not math.isnan(recalls[label])]
    return {
        "relay": relay,
        "own_classes": classes,
        "own_macro_recall": math.fsum(own) / len(own) if own else None,
    }


def read_run_split(
    run: Run, classifier: Classifier, settings: Data, split: str, is_strict: bool = False
) -> tuple[StoredSplit, tuple[str, ...] | None, ClipOrigin | None]:
    """Return a split of the data set of `settings`, whose `factory` runs from the job's snapshot."""
    if not settings.factory:
        source = Path(settings.path) if settings.path else settings.synthetic
        return read_split(source, split, is_strict)
    prefixes = ("data.factory", "data.arguments.")
    with open_stored_code(
        Scenario(data=settings), run.path, lambda key: key.startswith(prefixes)
    ) as code:

        def convert_split() -> tuple[StoredSplit, tuple[str, ...] | None, ClipOrigin | None]:
            with (
                use_reader_rules(ReaderRules(is_strict=False, learning_format=run.learning_format)),
                convert_datasets(code.scenario.data, None, [split]) as directory,
            ):
                return read_split(directory, split, is_strict=False)

        stored, names, origin = code.call_function(convert_split)
    mean, deviation = classifier.preprocessing.mean, classifier.preprocessing.standard_deviation
    inputs = dataclasses.replace(stored.images, mean=mean, deviation=deviation)
    check_samples({split: sample_split(Split(inputs, stored.labels))}, run.info)
    return stored, names, origin


def _replace_nan(value: float) -> float | None:
    return value if math.isfinite(value) else None


def _check_clips(
    classifier: Classifier,
    split: str,
    stored: StoredSplit,
    origin: ClipOrigin | None,
) -> None:
    preprocessing, images = classifier.preprocessing, stored.images
    if images.shape[1:] != classifier.input_shape:
        raise InputError(
            f"the clips of {split}_images have shape {images.shape[1:]}, but the model takes "
            f"{classifier.input_shape}"
        )
    if origin and preprocessing.spectrogram:
        for key, expected in dataclasses.asdict(preprocessing.spectrogram.settings).items():
            if key != "max_clips_per_recording" and getattr(origin.settings, key) != expected:
                raise InputError(
                    f"it was imported with {key} = {getattr(origin.settings, key):g}, but the "
                    f"run's data set with {expected:g}; import it with the same settings"
                )
        _check_sample_rates(origin.get_sample_rates_hz(split), preprocessing.spectrogram, split)
    elif moments := preprocessing.get_training_moments():
        check_scale(split, stored.statistics, *moments)


def _check_sample_rates(rates_hz: tuple[int, int] | None, trained: ClipOrigin, split: str) -> None:
    """Unlike `predict`, this has no recordings from which to leave out the untrained frequencies."""
    if not (rates_hz and trained.sample_rates_hz):
        return
    if rates_hz == trained.get_sample_rates_hz(split):  # The job's own metrics have such clips.
        return
    full_rate_hz = 2 * trained.settings.max_frequency_hz
    lowest_hz, highest_hz = (min(rate_hz, full_rate_hz) for rate_hz in trained.sample_rates_hz)
    for rate_hz in rates_hz:
        if not lowest_hz <= min(rate_hz, full_rate_hz) <= highest_hz:
            trained_text = " to ".join(map(str, dict.fromkeys(trained.sample_rates_hz)))
            common_hz = min(*rates_hz, lowest_hz) / 2
            raise InputError(
                f"its {split} split has a sample rate of {rate_hz} Hz, whose bands differ from "
                f"those of the training recordings ({trained_text} Hz); "
                f"import both with --max-frequency-hz {common_hz:g} and train again, or resample "
                "the recordings that have the higher rate"
            )


def _convert_labels(
    labels: Labels, names: tuple[str, ...] | None, class_names: list[str]
) -> Labels:
    """Return N x classes flags, in the order of the model's `class_names`."""
    clips, indices = labels.nonzero() if labels.ndim == 2 else (np.arange(len(labels)), labels)
    columns = {normalize_name(name): column for column, name in enumerate(class_names)}
    default_names = [f"class {label}" for label in range(len(class_names))]
    # Equal lists match by index, because a run of format 1 can have repeated names.
    if names and class_names not in (default_names, list(names)):
        if unknown := [
            names[k] for k in np.unique(indices) if normalize_name(names[k]) not in columns
        ]:
            raise InputError(
                f"the model does not know {len(unknown)} of its classes, such as {unknown[:5]}; "
                f"the model's include {class_names[:5]}"
            )
        indices = np.array([columns.get(normalize_name(name), -1) for name in names])[indices]
    elif indices.max() >= len(class_names):
        raise InputError(
            f"its labels reach {indices.max()}, but the model has {len(class_names)} classes"
        )
    flags = np.zeros((len(labels), len(class_names)), bool)
    flags[clips, indices] = True
    return flags
