"""What a trained model needs besides its weights. `run.json` stores it."""

from dataclasses import dataclass

from orbitsplit.data.clip_settings import ClipOrigin
from orbitsplit.data.datasets import Dataset


@dataclass(frozen=True)
class Preprocessing:
    """The model gets `(clip - mean) / standard_deviation`. `spectrogram` is from `import-audio`."""

    mean: float
    standard_deviation: float
    is_multilabel: bool
    spectrogram: ClipOrigin | None
    training_moments: tuple[float, float] | None = None  # Runs before format 4 lack them.

    def get_training_moments(self) -> tuple[float, float] | None:
        """Return the mean and the standard deviation of the stored training clips, if known."""
        moments = (self.mean, self.standard_deviation)
        return self.training_moments or (None if moments == (0, 1) else moments)


def describe_preprocessing(dataset: Dataset) -> Preprocessing:
    return Preprocessing(
        dataset.mean,
        dataset.standard_deviation,
        dataset.is_multilabel,
        dataset.origin,
        dataset.moments,
    )
