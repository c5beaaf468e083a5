"""Compares an exported ONNX file with the PyTorch module that it was made from."""

import os
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from orbitsplit.data.datasets import read_split
from orbitsplit.errors import InputError
from orbitsplit.inference.loading import Classifier, find_data_settings
from orbitsplit.records.run import Run

CLIP_COUNT = 16
TOLERANCE = 1e-3  # as a fraction of an output's largest magnitude


def select_clips(run: Run, classifier: Classifier) -> torch.Tensor:
    """Return some of the run's test clips or, if its data set is gone, noise on their scale."""
    try:
        settings = find_data_settings(run)
        images = read_split(Path(settings.path) if settings.path else settings.synthetic, "test")[
            0
        ][0]
        return torch.from_numpy(images[np.linspace(0, len(images) - 1, CLIP_COUNT, dtype=int)])
    except InputError:
        mean, deviation = classifier.preprocessing.get_training_moments() or (0.0, 1.0)
        noise = np.random.default_rng(0).standard_normal((CLIP_COUNT, *classifier.input_shape))
        return torch.from_numpy((mean + deviation * noise).astype(np.float32))


def check_export(path: Path, module: nn.Module, inputs: torch.Tensor) -> None:
    """Raise InputError unless ONNX Runtime computes the outputs of `module` from the file."""
    with torch.no_grad():
        outputs = module(inputs)
    expected_outputs = outputs if isinstance(outputs, tuple) else (outputs,)
    actual_outputs = _run_file(path, inputs.numpy())
    for (name, actual), tensor in zip(actual_outputs.items(), expected_outputs, strict=True):
        expected = tensor.numpy()
        limit = TOLERANCE * np.abs(expected[np.isfinite(expected)]).max(initial=0)
        if actual.shape != expected.shape:
            difference = f"have shape {actual.shape} instead of {expected.shape}"
        elif not np.allclose(actual, expected, rtol=0, atol=limit, equal_nan=True):
            difference = f"differ by up to {np.abs(actual - expected).max():.3g}"
        else:
            continue
        raise InputError(
            f"PyTorch cannot export {path.name}: in ONNX Runtime, its {name} {difference} from the "
            "model's. A layer is random in evaluation mode, has an option that ONNX lacks, or "
            "amplifies rounding errors"
        )


def _run_file(path: Path, inputs: NDArray[np.float32]) -> dict[str, NDArray[np.float32]]:
    os.environ["ORT_DISABLE_TELEMETRY"] = "1"  # By default, it reports its use to its maker.
    import onnxruntime

    onnxruntime.disable_telemetry_events()  # The caller may have imported it before.
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.log_severity_level = 1, 4
    try:
        session = onnxruntime.InferenceSession(path, options, ["CPUExecutionProvider"])
        outputs = session.run(None, {session.get_inputs()[0].name: inputs})
    except Exception as error:  # Its exceptions have no other common base class.
        raise InputError(f"ONNX Runtime cannot run the exported {path.name}: {error}") from error
    return dict(zip((output.name for output in session.get_outputs()), outputs, strict=True))
