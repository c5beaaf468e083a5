"""Imports recordings as a data set."""

import contextlib
import hashlib
import itertools
import math
import os
import statistics
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from orbitsplit.data.array_files import ORIGIN_ARRAY
from orbitsplit.data.clip_settings import (
    DEFAULT_TEST_FRACTION,
    DEFAULT_VALIDATION_FRACTION,
    ClipOrigin,
    ClipSettings,
)
from orbitsplit.data.import_output import ClipSpool, open_spool, write_outputs
from orbitsplit.data.labelling import decode_file
from orbitsplit.data.recording import Recording
from orbitsplit.data.recordings import find_recordings
from orbitsplit.data.splits import Decoded, Skip, assign_splits
from orbitsplit.data.unlabelled import NO_LABEL, replace_labels
from orbitsplit.data.unlabelled_recordings import drop_copies, find_unlabelled_recordings
from orbitsplit.errors import InputError
from orbitsplit.process_pool import map_in_pool
from orbitsplit.system_limits import count_workers

ProgressCallback = Callable[[int, int], None]

_LISTED_SKIP_COUNT = 20
_CUTOFF_FRACTION = 0.8  # Filters end somewhat below half of their sample rate.


@dataclass(frozen=True)
class ImportReport:
    """`loaded_count + len(skipped) == found_count`, which counts files or segments."""

    found_count: int
    loaded_count: int
    skipped: list[Skip]
    class_names: list[str]
    train_clip_count: int
    test_clip_count: int
    partition_path: Path | None
    warnings: list[str]
    validation_clip_count: int
    loaded_duration_s: float
    has_segments: bool
    multilabel_clip_count: int
    suggested_clip_duration_s: float | None
    class_train_clip_counts: list[int]
    unlabelled_clip_count: int = 0  # of the training clips


def import_audio(
    source: Path | str,
    output: Path | str,
    progress_callback: ProgressCallback | None = None,
    *,
    settings: ClipSettings | None = None,
    layout: str | None = None,
    unlabelled: Path | str | None = None,
    test_fraction: float | None = None,
    validation_fraction: float | None = None,
    seed: int | None = None,
    label_column: str | None = None,
    no_call_class: str | None = None,
    ignore_annotations: bool = False,
    worker_count: int | None = None,
) -> ImportReport:
    """Write the clips of `source`, a directory, a Raven table or a CSV index, to a new `output`.

    That is an `.npz` file or, if its name has no suffix, a directory of `.npy` files.
    `layout`, such as "{site}/{species}", states what each directory level of `source` means.
    The recordings in the directory `unlabelled` become training clips with the label -1.
    Unless `source` has its own splits, about `test_fraction` (0.2) and `validation_fraction`
    (0.1) of each species' files, selected by `seed` (0), supply those splits. `no_call_class`
    declares the annotations complete, and names the class of all other time. If `source` names
    sensors, `NAME.partition.csv` is written beside `NAME.npz`. `progress_callback` receives the
    numbers of finished and of found files. The result does not depend on `worker_count`.
    """
    source, output = Path(source), Path(output)
    if test_fraction is not None and not 0 < test_fraction < 1:
        raise InputError(f"test_fraction = {test_fraction} must be between 0 and 1, exclusive")
    if validation_fraction is not None and not 0 <= validation_fraction < 1:
        raise InputError(f"validation_fraction = {validation_fraction} must be from 0 to below 1")
    if worker_count is not None and worker_count < 1:
        raise InputError(f"worker_count = {worker_count} must be at least 1")
    _check_output(output)
    recordings = find_recordings(
        source,
        layout=layout,
        label_column=label_column,
        no_call_class=no_call_class,
        ignore_annotations=ignore_annotations,
        ignore_split_directories=test_fraction is not None,
    )
    others: list[Recording] = []
    if unlabelled is not None:
        recordings, others = find_unlabelled_recordings(Path(unlabelled), source, recordings)
    if any(recording.split for recording in recordings):
        if source.is_dir() and (validation_fraction, seed) != (None, None):
            raise InputError(
                f"{source}: validation_fraction and seed have no effect with split directories; "
                "add test_fraction to split all recordings again"
            )
        if (test_fraction, validation_fraction, seed) != (None, None, None):
            raise InputError(
                f"{source}: test_fraction, validation_fraction and seed have no effect with a "
                "split column"
            )
    elif validation_fraction is None:
        validation_fraction = DEFAULT_VALIDATION_FRACTION
    partition_path = None
    is_trainable = any(row.split in (None, "train") for row in recordings if not row.skip_reason)
    if others and not is_trainable:
        raise InputError(f"{source}: unlabelled needs a source with labelled training recordings")
    if is_trainable and any(recording.sensor is not None for recording in recordings):
        partition_path = output.with_suffix(".partition.csv")
        _check_output(partition_path)
    settings = settings or ClipSettings()
    origin = ClipOrigin(
        settings,
        next((r.species for r in recordings if r.is_unannotated_time and r.species), None),
    )
    with open_spool(output) as spool:
        results = _decode_all(recordings + others, origin, worker_count, progress_callback, spool)
        results, other_results = results[: len(recordings)], results[len(recordings) :]
        splits, skipped = assign_splits(
            results, test_fraction or DEFAULT_TEST_FRACTION, validation_fraction or 0, seed or 0
        )
        class_names = _list_class_names(source, recordings, splits, skipped, is_trainable)
        split_warnings = _list_split_warnings(splits, class_names)
        if others:
            added, other_skips = drop_copies(other_results, itertools.chain(*splits.values()))
            _require_unlabelled_clip(added, other_skips)
            splits["train"] += added
            skipped += sorted(other_skips)
        arrays, sensors = {"class_names": np.array(class_names)}, {}
        for split, members in splits.items():
            split_arrays, sensors[split] = _collect_arrays(members, class_names, spool)
            arrays |= {f"{split}_{name}": array for name, array in split_arrays.items()}
        label_names = [f"{split}_labels" for split in splits]
        multilabel_count = sum(int((arrays[name].sum(axis=1) > 1).sum()) for name in label_names)
        class_train_clip_counts = (
            arrays.get("train_labels", np.zeros((0, len(class_names)), np.uint8))
            .sum(axis=0)
            .tolist()
        )
        is_unlabelled = np.asarray(~arrays["train_labels"].any(axis=1) if others else [], bool)
        if not multilabel_count:
            arrays |= {name: arrays[name].argmax(axis=1) for name in label_names}
        if others:
            arrays["train_labels"] = replace_labels(
                arrays["train_labels"], ~is_unlabelled, NO_LABEL
            )
        rates_hz = {split: _find_rate_range_hz(members) for split, members in splits.items()}
        no_call_name = origin.no_call_class if origin.no_call_class in class_names else None
        origin = ClipOrigin(
            settings,
            no_call_name,
            rates_hz.get("train"),
            rates_hz.get("test"),
            rates_hz.get("validation"),
        )
        arrays[ORIGIN_ARRAY] = np.array(msgspec.json.encode(origin).decode())
        write_outputs(output, arrays, spool, partition_path, sensors.get("train", []))
    loaded = [decoded for members in splits.values() for decoded in members]
    return ImportReport(
        found_count=len(recordings) + len(others),
        loaded_count=len(loaded),
        skipped=skipped,
        class_names=class_names,
        train_clip_count=len(arrays.get("train_labels", ())),
        test_clip_count=len(arrays["test_labels"]),
        partition_path=partition_path,
        warnings=[
            *sorted({decoded.recording.warning for decoded in loaded} - {""}),
            *sorted({f"{d.recording.name}: {text}" for d in loaded for text in d.warnings}),
            *_list_rate_warnings(loaded, settings),
            *split_warnings,
            *_list_validation_warnings(splits, class_names, bool(validation_fraction)),
        ],
        validation_clip_count=len(arrays.get("validation_labels", ())),
        loaded_duration_s=sum(decoded.duration_s for decoded in loaded),
        has_segments=any(recording.segment_s for recording in recordings),
        multilabel_clip_count=multilabel_count,
        suggested_clip_duration_s=_suggest_clip_duration(loaded, settings),
        class_train_clip_counts=class_train_clip_counts,
        unlabelled_clip_count=int(is_unlabelled.sum()),
    )


def _require_unlabelled_clip(added: list[Decoded], skipped: list[Skip]) -> None:
    if not added:
        lines = [f"\n  {file}: {reason}" for file, reason in skipped[:_LISTED_SKIP_COUNT]]
        raise InputError(f"all {len(skipped)} unlabelled recordings were skipped{''.join(lines)}")


def _list_class_names(
    source: Path,
    recordings: list[Recording],
    splits: dict[str, list[Decoded]],
    skipped: list[Skip],
    is_trainable: bool,
) -> list[str]:
    """Raise InputError if too little is left. A source without training rows needs one species."""
    class_names = sorted({row.recording.species for members in splits.values() for row in members})
    lines = [f"\n  {file}: {reason}" for file, reason in skipped[:_LISTED_SKIP_COUNT]]
    if not class_names or (is_trainable and (len(class_names) < 2 or "train" not in splits)):
        raise InputError(
            f"{source}: at least 2 species with training and test recordings are required, but found "
            f"{class_names} in the splits {sorted(splits)}; {len(skipped)} of {len(recordings)} "
            f"recordings were skipped{''.join(lines)}"
        )
    if "validation" not in splits and any(row.split == "validation" for row in recordings):
        raise InputError(f"{source}: every row of the validation split was skipped{''.join(lines)}")
    return class_names


def _suggest_clip_duration(loaded: list[Decoded], settings: ClipSettings) -> float | None:
    """Return the median call's length, rounded up to one digit, if that is shorter than a clip."""
    segments_s = filter(None, (decoded.recording.segment_s for decoded in loaded))
    lengths_s = [end_s - start_s for start_s, end_s in segments_s if end_s > start_s]
    if not lengths_s or (median_s := statistics.median(lengths_s)) >= settings.clip_duration_s:
        return None
    digit_count = -math.floor(math.log10(median_s))
    duration_s = max(math.ceil(round(median_s * 10**digit_count, 6)) / 10**digit_count, 0.01)
    return float(duration_s) if duration_s < settings.clip_duration_s else None


def _list_validation_warnings(
    splits: dict[str, list[Decoded]], class_names: list[str], is_requested: bool
) -> list[str]:
    if "validation" not in splits:
        text = (
            "there are too few recordings for a validation split, so the test split stops training"
        )
        return [text] if is_requested else []
    absent = set(class_names) - {decoded.recording.species for decoded in splits["validation"]}
    text = f"the species {sorted(absent)} have no validation clips, so the target ignores them"
    return [text] if absent else []


def _list_split_warnings(splits: dict[str, list[Decoded]], class_names: list[str]) -> list[str]:
    """Describe the flaws that an index's own split can have."""
    warnings = []
    for first, second in itertools.combinations(("train", "validation", "test"), 2):
        digests = {decoded.digest for decoded in splits.get(first, ())}
        if shared := {d.recording.name for d in splits.get(second, ()) if d.digest in digests}:
            warnings.append(
                f"{len(shared)} files, such as {min(shared)}, have segments in both the {first} and "
                f"the {second} split, so a model can recognise the recording by its background"
            )
    if "train" not in splits:
        warnings.append(
            "no recording is in the training split, so only `evaluate --data` can use the data set"
        )
    elif untrained := set(class_names) - {decoded.recording.species for decoded in splits["train"]}:
        warnings.append(f"the species {sorted(untrained)} have no training clips")
    return warnings


def _list_rate_warnings(loaded: list[Decoded], settings: ClipSettings) -> list[str]:
    limits_hz = [min(decoded.sample_rate_hz / 2, settings.max_frequency_hz) for decoded in loaded]
    subject = "sample rates"
    if min(decoded.cutoff_hz for decoded in loaded) < _CUTOFF_FRACTION * min(limits_hz):
        cutoffs_hz = [min(decoded.cutoff_hz, max(limits_hz)) for decoded in loaded]
        if min(cutoffs_hz) < _CUTOFF_FRACTION * max(cutoffs_hz):
            subject = "bandwidths of the upsampled or filtered audio"
            limits_hz = [round(min(pair)) for pair in zip(limits_hz, cutoffs_hz, strict=True)]
    if min(limits_hz) == max(limits_hz):
        return []
    limited_count = sum(limit_hz < settings.max_frequency_hz for limit_hz in limits_hz)
    return [
        f"the {subject} differ, and {limited_count} of {len(loaded)} recordings end below "
        f"max_frequency_hz = {settings.max_frequency_hz:g}, so a model can recognise the recorder "
        f"by its empty bands; --max-frequency-hz {min(limits_hz):g} prevents that"
    ]


def _check_output(path: Path) -> None:
    """Fail before the decoding, which can take long."""
    if os.path.lexists(path):
        raise InputError(f"{path}: already exists, and is never overwritten")
    directory = next(parent for parent in path.absolute().parents if os.path.lexists(parent))
    if not (directory.is_dir() and os.access(directory, os.W_OK)):
        raise InputError(f"{path}: {directory} is not a writable directory")


def _decode_all(
    recordings: list[Recording],
    origin: ClipOrigin,
    worker_count: int | None,
    progress_callback: ProgressCallback | None,
    spool: ClipSpool,
) -> list[Decoded | Skip]:
    """Decode each file once. The results are in the order of each file's first row."""
    by_path = defaultdict(list)
    for recording in recordings:
        by_path[recording.path].append(recording)
    results: list[Decoded | Skip] = []
    worker_count = min(worker_count or count_workers(), len(by_path))
    # Processes are faster: threads contend for the GIL on short files.
    files = map_in_pool(
        partial(decode_file, origin=origin), by_path.values(), worker_count, is_thread_safe=True
    )
    with threadpool_limits(1), contextlib.closing(files):
        for finished_count, file_results in enumerate(files, 1):
            results += (
                spool.store_clips(item) if isinstance(item, Decoded) else item
                for item in file_results
            )
            if progress_callback is not None:
                progress_callback(finished_count, len(by_path))
    return results


def _find_rate_range_hz(members: list[Decoded]) -> tuple[int, int]:
    rates_hz = [decoded.sample_rate_hz for decoded in members]
    return min(rates_hz), max(rates_hz)


def _collect_arrays(
    members: list[Decoded], class_names: list[str], spool: ClipSpool
) -> tuple[dict[str, NDArray[Any]], list[int | None]]:
    """Return a split's arrays and each clip's sensor. A clip that calls share is kept once.

    `images` are rows of `spool`.
    """
    labels = {name: label for label, name in enumerate(class_names)}
    row_by_clip: dict[tuple[bytes, int | None, float, bytes], int] = {}
    clips: list[tuple[Decoded, int]] = []
    label_pairs: list[tuple[int, int]] = []
    for decoded in members:
        rows = []
        for index, start_s in enumerate(decoded.clips.starts_s):
            key = (
                decoded.digest,
                decoded.recording.sensor,
                start_s,
                hashlib.sha256(spool.read_clip(spool.get_first_row(decoded) + index)).digest(),
            )
            rows.append(row_by_clip.setdefault(key, len(clips)))
            if rows[-1] == len(clips):
                clips.append((decoded, index))
        if decoded.recording.species:
            label_pairs += [(row, labels[decoded.recording.species]) for row in rows]
        label_pairs += [
            (rows[i], labels[name]) for i, name in decoded.other_labels if name in labels
        ]
    flags = np.zeros((len(clips), len(labels)), np.uint8)
    flags[tuple(np.transpose(label_pairs))] = 1
    names = [decoded.recording.name for decoded, _ in clips]
    file_indices = {name: index for index, name in enumerate(dict.fromkeys(names))}
    arrays = {
        "images": np.array([spool.get_first_row(decoded) + index for decoded, index in clips]),
        "labels": flags,
        "recordings": np.array([file_indices[name] for name in names]),
        "files": np.array(list(file_indices)),
        "start_s": np.array([decoded.clips.starts_s[index] for decoded, index in clips]),
    }
    return arrays, [decoded.recording.sensor for decoded, _ in clips]
