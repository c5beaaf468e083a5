"""Imports labelled recordings as an `.npz` data set."""

import contextlib
import hashlib
import os
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from orbitsplit.data.clip_settings import DEFAULT_TEST_FRACTION, ClipSettings
from orbitsplit.data.recordings import Recording, find_recordings
from orbitsplit.data.spectrogram import compute_spectrogram, extract_clips
from orbitsplit.data.splits import Decoded, Skip, assign_splits
from orbitsplit.errors import InputError
from orbitsplit.system_limits import count_workers

ProgressCallback = Callable[[int, int], None]

_LISTED_SKIP_COUNT = 20


@dataclass(frozen=True)
class ImportReport:
    """`loaded_count + len(skipped) == found_count`, which counts files, or an index's rows."""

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


def import_audio(
    source: Path | str,
    output: Path | str,
    progress_callback: ProgressCallback | None = None,
    *,
    settings: ClipSettings | None = None,
    test_fraction: float | None = None,
    seed: int | None = None,
    worker_count: int | None = None,
) -> ImportReport:
    """Write the clips of `source`, a directory by species or a CSV index, to a new file `output`.

    Unless the index has a `split` column, about `test_fraction` (0.2) of each species' files,
    selected by `seed` (0), supply the test clips. If the index names sensors, `NAME.partition.csv`
    is written beside `NAME.npz`. `progress_callback` receives the numbers of finished and of found
    files. The result does not depend on `worker_count`.
    """
    source, output = Path(source), Path(output)
    if test_fraction is not None and not 0 < test_fraction < 1:
        raise InputError(f"test_fraction = {test_fraction} must be between 0 and 1, exclusive")
    if worker_count is not None and worker_count < 1:
        raise InputError(f"worker_count = {worker_count} must be at least 1")
    _check_output(output)
    recordings = find_recordings(source)
    if recordings[0].split is not None and (test_fraction, seed) != (None, None):
        raise InputError(f"{source}: test_fraction and seed have no effect with a split column")
    partition_path = None
    if recordings[0].sensor is not None:
        partition_path = output.with_suffix(".partition.csv")
        _check_output(partition_path)
    settings = settings or ClipSettings()
    results = _decode_all(recordings, settings, worker_count, progress_callback)
    splits, skipped = assign_splits(results, test_fraction or DEFAULT_TEST_FRACTION, seed or 0)
    loaded = [decoded for members in splits.values() for decoded in members]
    class_names = sorted({decoded.recording.species for decoded in loaded})
    if len(class_names) < 2 or "train" not in splits:
        lines = [f"\n  {file}: {reason}" for file, reason in skipped[:_LISTED_SKIP_COUNT]]
        raise InputError(
            f"{source}: at least 2 species with training and test recordings are required, but found "
            f"{class_names} in the splits {sorted(splits)}; {len(skipped)} of {len(recordings)} "
            f"recordings were skipped{''.join(lines)}"
        )
    arrays = {"class_names": np.array(class_names)}
    for split, members in splits.items():
        arrays |= _collect_arrays(split, members, class_names)
    _write_outputs(output, arrays, partition_path, splits["train"])
    return ImportReport(
        found_count=len(recordings),
        loaded_count=len(loaded),
        skipped=skipped,
        class_names=class_names,
        train_clip_count=len(arrays["train_labels"]),
        test_clip_count=len(arrays["test_labels"]),
        partition_path=partition_path,
        warnings=[
            *sorted({f"{d.recording.name}: {text}" for d in loaded for text in d.warnings}),
            *_list_rate_warnings(loaded, settings),
            *_list_split_warnings(splits, class_names),
        ],
        validation_clip_count=len(arrays.get("validation_labels", ())),
        loaded_duration_s=sum(decoded.duration_s for decoded in loaded),
        has_segments=any(recording.segment_s for recording in recordings),
    )


def _list_split_warnings(splits: dict[str, list[Decoded]], class_names: list[str]) -> list[str]:
    """Describe the flaws that an index's own split can have."""
    warnings = []
    train_digests = {decoded.digest for decoded in splits["train"]}
    if shared := {d.recording.name for d in splits["test"] if d.digest in train_digests}:
        warnings.append(
            f"{len(shared)} files, such as {min(shared)}, have both training and test segments, "
            "so a model can recognise the recording by its background"
        )
    if untrained := set(class_names) - {decoded.recording.species for decoded in splits["train"]}:
        warnings.append(f"the species {sorted(untrained)} have no training clips")
    return warnings


def _list_rate_warnings(loaded: list[Decoded], settings: ClipSettings) -> list[str]:
    limits_hz = [min(decoded.sample_rate_hz / 2, settings.max_frequency_hz) for decoded in loaded]
    if min(limits_hz) == max(limits_hz):
        return []
    limited_count = sum(limit_hz < settings.max_frequency_hz for limit_hz in limits_hz)
    return [
        f"the sample rates differ, and {limited_count} of {len(loaded)} recordings end below "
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
    settings: ClipSettings,
    worker_count: int | None,
    progress_callback: ProgressCallback | None,
) -> list[Decoded | Skip]:
    """Decode each file once. Threads suffice, because PyAV, hashlib and NumPy release the GIL."""
    by_path = defaultdict(list)
    for recording in recordings:
        by_path[recording.path].append(recording)
    results: list[Decoded | Skip] = []
    pool = ThreadPoolExecutor(worker_count or count_workers())
    with threadpool_limits(1), contextlib.ExitStack() as stack:
        stack.callback(pool.shutdown, cancel_futures=True)
        files = pool.map(lambda rows: _decode_file(rows, settings), by_path.values())
        for finished_count, file_results in enumerate(files, 1):
            results += file_results
            if progress_callback is not None:
                progress_callback(finished_count, len(by_path))
    return results


def _decode_file(recordings: list[Recording], settings: ClipSettings) -> list[Decoded | Skip]:
    """Return a result for each of `recordings`, which have the same path."""
    path = recordings[0].path
    try:
        if not recordings[0].species:
            raise InputError("not in a species subdirectory")
        if not path.is_file():
            raise InputError("does not exist or is not a regular file")
        if path.stat().st_size == 0:
            raise InputError("empty file")
        spectrogram = compute_spectrogram(path, settings)
        with path.open("rb") as stream:
            digest = hashlib.file_digest(stream, "sha256").digest()
    except (OSError, InputError) as error:
        reason = f"cannot be read: {error.strerror}" if isinstance(error, OSError) else str(error)
        return [Skip(recording.label, reason) for recording in recordings]
    results: list[Decoded | Skip] = []
    warnings = spectrogram.timeline.list_warnings()
    for recording in recordings:
        start_s, end_s = recording.segment_s or (0, spectrogram.duration_s)
        duration_s = min(end_s, spectrogram.duration_s) - start_s
        try:
            clips = extract_clips(spectrogram, settings, recording.segment_s)
        except InputError as error:
            results.append(Skip(recording.label, str(error)))
        else:
            rate_hz = spectrogram.sample_rate_hz
            results.append(Decoded(recording, digest, clips, rate_hz, duration_s, warnings))
    return results


def _collect_arrays(
    split: str, members: list[Decoded], class_names: list[str]
) -> dict[str, NDArray[Any]]:
    clip_counts = [len(decoded.clips.images) for decoded in members]
    labels = {name: label for label, name in enumerate(class_names)}
    names = [decoded.recording.name for decoded in members]
    file_indices = {name: index for index, name in enumerate(dict.fromkeys(names))}
    return {
        f"{split}_images": np.concatenate([decoded.clips.images for decoded in members]),
        f"{split}_labels": np.repeat([labels[d.recording.species] for d in members], clip_counts),
        f"{split}_recordings": np.repeat([file_indices[name] for name in names], clip_counts),
        f"{split}_files": np.array(list(file_indices)),
        f"{split}_start_s": np.concatenate([decoded.clips.starts_s for decoded in members]),
    }


def _write_outputs(
    output: Path, arrays: dict[str, Any], partition_path: Path | None, train: list[Decoded]
) -> None:
    """Create the files exclusively, and remove them again if either cannot be completed."""
    try:
        output.parent.mkdir(parents=True, exist_ok=True)
        with contextlib.ExitStack() as cleanup:
            with output.open("xb") as archive:
                cleanup.callback(output.unlink)
                np.savez_compressed(archive, **arrays)
            if partition_path is not None:
                with partition_path.open("x", encoding="utf-8") as stream:
                    cleanup.callback(partition_path.unlink)
                    stream.write("sensor,clip_index\n")
                    sensors = (d.recording.sensor for d in train for _ in d.clips.starts_s)
                    stream.writelines(f"{sensor},{index}\n" for index, sensor in enumerate(sensors))
            cleanup.pop_all()
    except OSError as error:
        raise InputError(f"{error.filename or output}: {error.strerror}") from error
