"""Imports labelled recordings as an `.npz` data set."""

import contextlib
import hashlib
import os
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from orbitsplit.data.clip_settings import ClipSettings
from orbitsplit.data.recordings import AUDIO_SUFFIXES, Recording, find_recordings
from orbitsplit.data.spectrogram import extract_clips, read_sample_rate
from orbitsplit.errors import InputError

ProgressCallback = Callable[[int, int], None]

_LISTED_SKIP_COUNT = 20


class Skip(NamedTuple):
    file: str
    reason: str


@dataclass(frozen=True)
class ImportReport:
    """`loaded_count + len(skipped) == found_count`."""

    found_count: int
    loaded_count: int
    skipped: list[Skip]
    class_names: list[str]
    train_clip_count: int
    test_clip_count: int
    partition_path: Path | None
    warnings: list[str]


@dataclass(frozen=True, eq=False)
class _Decoded:
    recording: Recording
    digest: bytes
    clips: NDArray[np.uint8]
    sample_rate_hz: int


def import_audio(
    source: Path | str,
    output: Path | str,
    progress_callback: ProgressCallback | None = None,
    *,
    settings: ClipSettings | None = None,
    test_fraction: float = 0.2,
    seed: int = 0,
    worker_count: int | None = None,
) -> ImportReport:
    """Write the clips of `source`, a directory by species or a CSV index, to a new file `output`.

    About `test_fraction` of each species' recordings supply the test clips. If the index names
    sensors, `NAME.partition.csv` is written beside `NAME.npz`. `progress_callback` receives the
    numbers of finished and of found files. The result does not depend on `worker_count`.
    """
    source, output = Path(source), Path(output)
    if not 0 < test_fraction < 1:
        raise InputError(f"test_fraction = {test_fraction} must be between 0 and 1, exclusive")
    if worker_count is not None and worker_count < 1:
        raise InputError(f"worker_count = {worker_count} must be at least 1")
    _check_output(output)
    recordings = find_recordings(source)
    partition_path = None
    if recordings[0].sensor is not None:
        partition_path = output.with_suffix(".partition.csv")
        _check_output(partition_path)
    settings = settings or ClipSettings()
    results = _decode_all(recordings, settings, worker_count, progress_callback)
    loaded, skipped = _select_usable(results)
    class_names = sorted({decoded.recording.species for decoded in loaded})
    if len(class_names) < 2:
        lines = [f"\n  {file}: {reason}" for file, reason in skipped[:_LISTED_SKIP_COUNT]]
        raise InputError(
            f"{source}: at least 2 species with 2 usable recordings each are required, but found "
            f"{class_names}; {len(skipped)} of {len(recordings)} files were skipped{''.join(lines)}"
        )
    train, test = _split_recordings(loaded, test_fraction, seed)
    arrays = {"class_names": np.array(class_names)}
    for split, members in (("train", train), ("test", test)):
        arrays |= _collect_arrays(split, members, class_names)
    _write_outputs(output, arrays, partition_path, train)
    return ImportReport(
        found_count=len(recordings),
        loaded_count=len(loaded),
        skipped=skipped,
        class_names=class_names,
        train_clip_count=len(arrays["train_labels"]),
        test_clip_count=len(arrays["test_labels"]),
        partition_path=partition_path,
        warnings=_list_warnings(loaded, settings),
    )


def _list_warnings(loaded: list[_Decoded], settings: ClipSettings) -> list[str]:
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
) -> list[_Decoded | Skip]:
    """Threads suffice, because libsndfile, hashlib and NumPy release the GIL."""
    results: list[_Decoded | Skip] = []
    pool = ThreadPoolExecutor(worker_count or len(os.sched_getaffinity(0)))
    with threadpool_limits(1), contextlib.ExitStack() as stack:
        stack.callback(pool.shutdown, cancel_futures=True)
        for result in pool.map(lambda recording: _decode_file(recording, settings), recordings):
            results.append(result)
            if progress_callback is not None:
                progress_callback(len(results), len(recordings))
    return results


def _decode_file(recording: Recording, settings: ClipSettings) -> _Decoded | Skip:
    path = recording.path
    if path.suffix.lower() not in AUDIO_SUFFIXES:
        return Skip(recording.name, f"the suffix is not one of {', '.join(AUDIO_SUFFIXES)}")
    if not recording.species:
        return Skip(recording.name, "not in a species subdirectory")
    try:
        if not path.is_file():
            return Skip(recording.name, "does not exist or is not a regular file")
        if path.stat().st_size == 0:
            return Skip(recording.name, "empty file")
        with path.open("rb") as stream:
            digest = hashlib.file_digest(stream, "sha256").digest()
        return _Decoded(recording, digest, extract_clips(path, settings), read_sample_rate(path))
    except OSError as error:
        return Skip(recording.name, f"cannot be read: {error.strerror}")
    except InputError as error:
        return Skip(recording.name, str(error))


def _select_usable(results: list[_Decoded | Skip]) -> tuple[list[_Decoded], list[Skip]]:
    """Skip what would put one recording into both splits: copies, and a species' only file."""
    skipped = [result for result in results if isinstance(result, Skip)]
    originals: dict[bytes, _Decoded] = {}
    for result in results:
        if isinstance(result, _Decoded):
            original = originals.setdefault(result.digest, result)
            if original is not result:
                skipped.append(Skip(result.recording.name, f"a copy of {original.recording.name}"))
    species_counts = Counter(decoded.recording.species for decoded in originals.values())
    loaded = []
    for decoded in originals.values():
        species = decoded.recording.species
        if species_counts[species] > 1:
            loaded.append(decoded)
        else:
            reason = f"the only usable recording of {species!r}; training and test each need one"
            skipped.append(Skip(decoded.recording.name, reason))
    return loaded, sorted(skipped)


def _split_recordings(
    loaded: list[_Decoded], test_fraction: float, seed: int
) -> tuple[list[_Decoded], list[_Decoded]]:
    """Order each species by a seeded hash of the content, so file names and order are irrelevant."""
    by_species = defaultdict(list)
    for decoded in loaded:
        by_species[decoded.recording.species].append(decoded)
    train: list[_Decoded] = []
    test: list[_Decoded] = []
    for _, members in sorted(by_species.items()):
        members.sort(key=lambda decoded: hashlib.sha256(b"%d" % seed + decoded.digest).digest())
        test_count = min(max(round(test_fraction * len(members)), 1), len(members) - 1)
        test += members[:test_count]
        train += members[test_count:]
    return train, test


def _collect_arrays(
    split: str, members: list[_Decoded], class_names: list[str]
) -> dict[str, NDArray[Any]]:
    clip_counts = [len(decoded.clips) for decoded in members]
    labels = {name: label for label, name in enumerate(class_names)}
    recording_labels = [labels[decoded.recording.species] for decoded in members]
    return {
        f"{split}_images": np.concatenate([decoded.clips for decoded in members]),
        f"{split}_labels": np.repeat(recording_labels, clip_counts),
        f"{split}_recordings": np.repeat(np.arange(len(members)), clip_counts),
        f"{split}_files": np.array([decoded.recording.name for decoded in members]),
    }


def _write_outputs(
    output: Path, arrays: dict[str, Any], partition_path: Path | None, train: list[_Decoded]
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
                    stream.writelines(
                        f"{train[recording].recording.sensor},{clip_index}\n"
                        for clip_index, recording in enumerate(arrays["train_recordings"].tolist())
                    )
            cleanup.pop_all()
    except OSError as error:
        raise InputError(f"{error.filename or output}: {error.strerror}") from error
