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


def describe_preprocessing(dataset: Dataset) -> Preprocessing:
    return Preprocessing(
        dataset.mean, dataset.standard_deviation, dataset.is_multilabel, dataset.origin
    )
