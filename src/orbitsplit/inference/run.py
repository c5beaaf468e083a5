"""The `Run` of the public API, which can also load its model.

PyTorch is imported only then, so that `load_run` stays fast.
"""

import os
from typing import TYPE_CHECKING

from orbitsplit.records import run as records

if TYPE_CHECKING:
    from torch import nn

    from orbitsplit.data.preprocessing import Preprocessing


class Run(records.Run):
    """One job's directory. `summary`, `status`, `metrics` and the logs are read on every use."""

    def load_model(
        self, version: int | None = None, *, factory: str | None = None, relay: int | None = None
    ) -> "nn.Module":
        """Return `version`, by default the final one, in evaluation mode.

        It maps standardised N x C x H x W clips to logits. A `model.factory` is called, which runs
        its code; `factory` replaces the snapshot's. With `relay`, it has that relay's local tensors.
        """
        from orbitsplit.inference.loading import load_model

        return load_model(self, version, factory, relay)

    def load_preprocessing(self) -> "Preprocessing":
        """Return the standardisation and the spectrogram settings of the model's input."""
        from orbitsplit.inference.loading import load_preprocessing

        return load_preprocessing(self)


def load_run(path: str | os.PathLike[str]) -> Run:
    """Open the run directory at `path`. Raise InputError for any other directory or format."""
    checked = records.load_run(path)
    run = Run(checked.path)
    run.info = checked.info
    return run
