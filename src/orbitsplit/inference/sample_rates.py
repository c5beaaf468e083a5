"""Compares a recording's frequencies with those on which a model was trained."""

import functools
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.array_files import read_arrays
from orbitsplit.data.clip_settings import ClipOrigin
from orbitsplit.data.spectrogram import FrameReader
from orbitsplit.errors import InputError
from orbitsplit.inference.loading import find_data_settings
from orbitsplit.records.run import Run


class TrainedFrequencies:
    def __init__(self, run: Run, origin: ClipOrigin) -> None:
        self._run, self._origin = run, origin

    def restrict_reader(self, reader: FrameReader) -> None:
        """Give the clips of `reader` no frequency that training lacked."""
        if self._origin.sample_rates_hz:
            reader.filters[reader.frequencies_hz > self._origin.sample_rates_hz[1] / 2] = 0

    def check_reader(self, reader: FrameReader) -> str | None:
        """Return any warning about the sample rate of what `reader` has read.

        Raise `InputError` if it lacks frequencies that every training recording had.
        """
        rate_hz, full_rate_hz = reader.recorded_rate_hz, 2 * self._origin.settings.max_frequency_hz
        problem = (
            f"its sample rate of {rate_hz} Hz lacks frequencies on which the model was trained"
        )
        if self._origin.sample_rates_hz:
            lowest_hz = self._origin.sample_rates_hz[0]
            if rate_hz < min(lowest_hz, full_rate_hz):
                raise InputError(f"{problem}; it needs {min(lowest_hz, full_rate_hz):g} Hz")
            return None
        if rate_hz >= full_rate_hz:
            return None
        is_empty = ~reader.filters[reader.frequencies_hz <= rate_hz / 2].any(axis=0)
        if is_empty.any() and self._has_sound is not None:
            uses_empty_bands = self._has_sound[:, is_empty].any(axis=1)
            if uses_empty_bands.all():
                raise InputError(f"{problem}: every training recording has sound in them")
            if not uses_empty_bands.any():
                return None
        return (
            f"its sample rate is {rate_hz} Hz, and the run stores none. If the training "
            "recordings had a higher one, its detections are wrong; import and train again"
        )

    @functools.cached_property
    def _has_sound(self) -> NDArray[np.bool_] | None:
        """Training recordings x bands, or None if the run's data set is gone or has no recordings."""
        try:
            path = Path(str(find_data_settings(self._run).path))
            arrays = read_arrays(path, ("train_images", "train_recordings"), (), is_strict=False)
        except InputError:
            return None
        images, recordings = arrays["train_images"], arrays["train_recordings"]
        if recordings.shape != (len(images),):  # Its clips were edited.
            return None
        distinct, indices = np.unique(recordings, return_inverse=True)
        has_sound = np.zeros((len(distinct), self._origin.settings.band_count), bool)
        np.logical_or.at(has_sound, indices, images.any(axis=-1).reshape(len(images), -1))
        return has_sound
