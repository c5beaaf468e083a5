"""Seeded spectrograms of invented species' calls.

A species is a vector of call parameters. Species come in genera that differ in few of them, and
each clip varies its species' vector, so related species overlap. Each clip also holds another
species' call, a stationary noise band and white noise. As in recordings that are labelled per file,
some clips hold only that background. journal/synthetic-calls.md explains the constants.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.scenario.sections.data import SyntheticCalls

# Frequencies are fractions of the image's height, and times are fractions of its width.
_PARAMETER_RANGES = {
    "frequency": (0.15, 0.8),
    "sweep": (-0.4, 0.4),
    "curvature": (-0.8, 0.8),
    "syllable_rate": (1.5, 6.0),
    "duty": (0.35, 1.0),
    "bandwidth": (0.02, 0.08),
    "overtone_offset": (0.12, 0.4),
    "overtone_gain": (-0.4, 0.9),
}
_SPECIES_PER_GENUS = 3
_SPECIES_SPREAD = 0.16  # standard deviations, as fractions of each parameter's range
_CLIP_SPREAD = 0.08
_MAX_INTERFERENCE_GAIN = 0.4
_MAX_BAND_GAIN = 0.2
_NOISE_GAIN = 0.15
_ABSENT_CALL_FRACTION = 0.15
_CHUNK_VALUE_COUNT = 2**18

Floats = NDArray[np.float32]


def name_species(class_count: int) -> list[str]:
    return [f"species {label}" for label in range(class_count)]


def generate_calls(settings: SyntheticCalls) -> dict[str, NDArray[Any]]:
    """Return the arrays of a data set, named as in an `.npz` file. Classes are interleaved."""
    species = _draw_species(settings)
    arrays: dict[str, NDArray[Any]] = {"class_names": np.array(name_species(settings.class_count))}
    height, width = settings.image_shape
    chunk_size = max(_CHUNK_VALUE_COUNT // (height * width), 1)
    for split, clips_per_class in (
        ("train", settings.train_clips_per_class),
        ("test", settings.test_clips_per_class),
    ):
        generator = np.random.default_rng([settings.seed, *f"synthetic {split}".encode()])
        labels = np.tile(np.arange(settings.class_count), clips_per_class)
        images = np.empty((len(labels), height, width), dtype=np.float32)
        for start in range(0, len(labels), chunk_size):
            chunk = slice(start, start + chunk_size)
            images[chunk] = _render_calls(generator, species[labels[chunk]], height, width)
        _add_background(generator, images, settings.noise_level, chunk_size)
        arrays[f"{split}_images"], arrays[f"{split}_labels"] = images, labels
    return arrays


def _draw_species(settings: SyntheticCalls) -> NDArray[np.float64]:
    """Return each species' parameters, on a scale on which 0 and 1 are the ends of the range."""
    generator = np.random.default_rng([settings.seed, *b"synthetic species"])
    genus_count = -(-settings.class_count // _SPECIES_PER_GENUS)
    # A Latin hypercube keeps the genera apart for every seed.
    strata = np.tile((np.arange(genus_count) + 0.5) / genus_count, (len(_PARAMETER_RANGES), 1))
    genera = generator.permuted(strata, axis=1).T
    offsets = generator.choice([-1.0, 0.0, 1.0], (settings.class_count, len(_PARAMETER_RANGES)))
    offsets[:, 0] = np.arange(settings.class_count) // genus_count - 1  # distinct within a genus
    genus_indices = np.arange(settings.class_count) % genus_count
    species: NDArray[np.float64] = genera[genus_indices] + _SPECIES_SPREAD * offsets
    return species


def _render_calls(
    generator: np.random.Generator, species: NDArray[np.float64], height: int, width: int
) -> Floats:
    scaled = np.clip(species + generator.normal(0, _CLIP_SPREAD, species.shape), -0.1, 1.1)
    call = {
        name: (low + (high - low) * values).astype(np.float32)[:, None, None]
        for (name, (low, high)), values in zip(_PARAMETER_RANGES.items(), scaled.T, strict=True)
    }
    onset, loudness = generator.random((2, len(species), 1, 1), dtype=np.float32)
    times = np.linspace(0, 1, width, dtype=np.float32)
    # `position` runs from -0.5 to 0.5 within a syllable, and beyond that in the pause.
    position = ((times * call["syllable_rate"] + onset) % 1 - 0.5) / call["duty"]
    envelope = np.clip(3 - 6 * np.abs(position), 0, 1) * (0.6 + 0.4 * loudness)
    pitch = call["frequency"] + call["sweep"] * position + call["curvature"] * position**2
    bandwidth = np.maximum(call["bandwidth"], 0.6 / height)
    distance = (_get_frequencies(height) - pitch) / bandwidth
    overtone = _compute_peak(distance - call["overtone_offset"] / bandwidth)
    calls: Floats = _compute_peak(distance) + np.maximum(call["overtone_gain"], 0) * overtone
    calls *= envelope
    return calls


def _add_background(
    generator: np.random.Generator, images: Floats, noise_level: float, chunk_size: int
) -> None:
    """Add another clip's time-reversed call, a noise band and white noise to each clip.

    A fraction of the clips lose their own call.
    """
    frequencies = _get_frequencies(images.shape[1])
    for start in range(0, len(images), chunk_size):
        chunk = images[start : start + chunk_size]
        gain, band_gain, band_centre = generator.random((3, len(chunk), 1, 1), dtype=np.float32)
        background = chunk[generator.permutation(len(chunk)), :, ::-1]
        background *= _MAX_INTERFERENCE_GAIN * gain
        background += _MAX_BAND_GAIN * band_gain * _compute_peak((frequencies - band_centre) * 8)
        background += _NOISE_GAIN * np.square(generator.random(chunk.shape, dtype=np.float32))
        chunk[generator.random(len(chunk)) < _ABSENT_CALL_FRACTION * min(noise_level, 1)] = 0
        chunk += noise_level * background


def _get_frequencies(height: int) -> Floats:
    return np.linspace(0, 1, height, dtype=np.float32)[:, None]


def _compute_peak(distance: Floats) -> Floats:
    """Return a bell curve of height 1. Unlike a Gaussian, it never produces subnormal values."""
    peak: Floats = np.square(1 / (1 + 0.5 * np.square(distance)))
    return peak
