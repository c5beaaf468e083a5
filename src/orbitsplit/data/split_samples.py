"""Tells whether `data.factory` returns the splits that a job began with.

Equal code and files do not imply that: a split can follow the order of a directory or of a set.
"""

import hashlib
from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from orbitsplit.data.array_files import SPLITS
from orbitsplit.data.datasets import Dataset, Split
from orbitsplit.errors import InputError

SAMPLED_CLIP_COUNT = 64
_TOLERANCE = 1e-2  # of the projections' deviation. Another CPU may round a transform differently.


class SplitSample(msgspec.Struct):
    label_sha256: str
    projections: list[float]  # of evenly spaced, standardised clips on one fixed direction


def sample_splits(dataset: Dataset) -> dict[str, SplitSample]:
    train = Split(dataset.train_images, dataset.train_labels)
    splits = train, dataset.validation, Split(dataset.test_images, dataset.test_labels)
    return {name: sample_split(split) for name, split in zip(SPLITS, splits, strict=True) if split}


def sample_split(split: Split) -> SplitSample:
    indices = np.linspace(0, len(split.labels) - 1, SAMPLED_CLIP_COUNT, dtype=int)
    clips = split.images[indices].reshape(len(indices), -1)
    direction = np.cos(np.arange(clips.shape[1], dtype=np.float64) ** 2)
    projections = (clips * (direction - direction.mean())).sum(axis=1)
    return SplitSample(hashlib.sha256(split.labels.tobytes()).hexdigest(), projections.tolist())


def check_samples(samples: Mapping[str, SplitSample], run_info: Mapping[str, Any]) -> None:
    """Raise InputError if one of `samples` differs from its entry in run.json."""
    stored = msgspec.convert(run_info.get("split_samples", {}), dict[str, SplitSample])
    for name in sorted(samples.keys() & stored.keys()):
        actual, expected = samples[name], stored[name]
        tolerance = _TOLERANCE * np.std(expected.projections)
        if actual.label_sha256 != expected.label_sha256 or not np.allclose(
            actual.projections, expected.projections, atol=tolerance
        ):
            raise InputError(
                f"data.factory: {name!r} has other clips than at the job's start, or another "
                "order. Restore any external file. If it iterates over a set of strings, start "
                "Python with PYTHONHASHSEED=0. A directory's listing must be sorted"
            )
