"""The shape of imported clips. This module imports no NumPy, so that `--help` can show the defaults."""

import numbers
from dataclasses import dataclass, fields
from typing import Literal

from orbitsplit.errors import InputError

DEFAULT_MIN_SCORE = 0.5
DEFAULT_TEST_FRACTION = 0.2
DEFAULT_VALIDATION_FRACTION = 0.1


@dataclass(frozen=True, kw_only=True)
class ClipSettings:
    """A clip is `band_count` x `frame_count`; row 0 is the lowest band."""

    clip_duration_s: float = 1.0
    band_count: int = 32
    frame_count: int = 32
    min_frequency_hz: float = 300.0
    max_frequency_hz: float = 16000.0
    max_clips_per_recording: int = 200

    def get_clip_shape(self) -> tuple[int, int, int]:
        return 1, self.band_count, self.frame_count

    def __post_init__(self) -> None:
        for field in fields(self):  # A NumPy scalar is converted, because JSON stores the settings.
            value, is_count = getattr(self, field.name), field.type is int
            if not isinstance(value, numbers.Real) or (is_count and float(value) % 1):
                expected = "an integer" if is_count else "a number"
                raise InputError(f"{field.name} = {value!r} must be {expected}")
            is_integer = is_count or isinstance(value, numbers.Integral)
            number = float(value)
            object.__setattr__(self, field.name, int(number) if is_integer else number)
        for key, low, high in (
            ("clip_duration_s", 0.01, 600),
            ("band_count", 4, 1024),
            ("frame_count", 4, 1024),
            ("min_frequency_hz", 0, 500_000),
            ("max_frequency_hz", self.min_frequency_hz + 1, 500_000),
            ("max_clips_per_recording", 1, 10**9),
        ):
            if not low <= getattr(self, key) <= high:
                raise InputError(f"{key} = {getattr(self, key)} must be between {low} and {high}")


@dataclass(frozen=True)
class ClipOrigin:
    """How `import-audio` made a data set's clips. The `.npz` file and the run store it as JSON."""

    settings: ClipSettings
    no_call_class: str | None = None
    sample_rates_hz: tuple[int, int] | None = None  # the training recordings' lowest and highest
    test_sample_rates_hz: tuple[int, int] | None = None
    validation_sample_rates_hz: tuple[int, int] | None = None
    format_version: Literal[1] = 1

    def get_sample_rates_hz(self, split: str) -> tuple[int, int] | None:
        """Return those of `split`, or those of the training split if it has none stored."""
        rates_hz = {
            "test": self.test_sample_rates_hz,
            "validation": self.validation_sample_rates_hz,
        }
        return rates_hz.get(split) or self.sample_rates_hz
