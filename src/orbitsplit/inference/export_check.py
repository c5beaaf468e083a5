"""Compares an exported ONNX file with the PyTorch module that it was made from."""

import contextlib
import copy
import itertools
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.inference.evaluation import read_run_split
from orbitsplit.inference.loading import Classifier, find_data_settings
from orbitsplit.learning.seeding import seed_generators
from orbitsplit.records.run import Run

CLIP_COUNT = 16
MAX_CLIP_COUNT = 2049  # at which a branch is compared; it limits the memory
TOLERANCE = 1e-3  # as a fraction of an output's largest magnitude
# A tie is a value so near a step of `round` or `sign` that the two runtimes round it differently.
TIE_OFFSET = 2e-5  # as a fraction of an input
MAX_TIE_FRACTION = 0.25  # of an output's values
_TIE_DIRECTION_COUNT = 4


def select_clips(run: Run, classifier: Classifier) -> torch.Tensor:
    """Return some of the run's test clips or, if its data set is gone, noise on their scale."""
    try:
        images = read_run_split(run, classifier, find_data_settings(run), "test")[0].images
        return torch.from_numpy(images[np.linspace(0, len(images) - 1, CLIP_COUNT, dtype=int)])
    except InputError:
        mean, deviation = classifier.preprocessing.get_training_moments() or (0.0, 1.0)
        noise = np.random.default_rng(0).standard_normal((CLIP_COUNT, *classifier.input_shape))
        return torch.from_numpy((mean + deviation * noise).astype(np.float32))


def list_uncaptured_clip_counts(program: Any) -> list[int]:
    """Return the least clip count that violates each assumption of the `ExportedProgram`.

    A branch on the clip count becomes such an assumption, which the ONNX file omits. PyTorch
    records none for a single clip.
    """
    name = program.graph_signature.user_inputs[0]
    size = program.graph.find_nodes(op="placeholder", target=name)[0].meta["val"].shape[0].node
    bounds = program.range_constraints[size.expr]
    conditions = [size.expr >= bounds.lower, size.expr <= min(bounds.upper, MAX_CLIP_COUNT)]
    for assertion in itertools.chain(*size.shape_env.deferred_runtime_asserts.values()):
        if assertion.expr.free_symbols == {size.expr}:
            conditions.append(assertion.expr)
    counts = range(2, MAX_CLIP_COUNT + 1)
    violations = (
        next((count for count in counts if not condition.xreplace({size.expr: count})), 1)
        for condition in conditions
    )
    return sorted({1, *violations})


@contextlib.contextmanager
def preserve_state(module: nn.Module) -> Iterator[None]:
    """Restore the `state_dict` afterwards, because a layer may update it in evaluation mode."""
    state = copy.deepcopy(module.state_dict())
    try:
        yield
    finally:
        module.load_state_dict(state)


def compute_outputs(module: nn.Module, inputs: torch.Tensor) -> list[NDArray[np.float32]]:
    """Return each output of `module`. All calls start from the same tensors and random state."""
    with torch.no_grad(), preserve_state(module):
        seed_generators(0)
        outputs = module(inputs.clone())
        return [
            each.numpy().copy() for each in (outputs if isinstance(outputs, tuple) else [outputs])
        ]


def _measure_ties(
    module: nn.Module, inputs: torch.Tensor, index: int, expected: NDArray[np.float32]
) -> NDArray[np.float32]:
    """Return how far output `index` moves from `expected` if `inputs` move by rounding errors.

    Equal inputs move alike, since a runtime rounds them alike.
    """
    generator, changes = torch.Generator().manual_seed(0), np.zeros_like(expected)
    values, indices = torch.unique(inputs, return_inverse=True)
    for _ in range(_TIE_DIRECTION_COUNT):
        offsets = TIE_OFFSET * inputs * torch.randn(len(values), generator=generator)[indices]
        for moved in (inputs + offsets, inputs - offsets):
            changes = np.fmax(changes, np.abs(compute_outputs(module, moved)[index] - expected))
    return np.nan_to_num(changes, posinf=0)


def check_export(
    path: Path, module: nn.Module, inputs: torch.Tensor, clip_counts: Iterable[int] = ()
) -> None:
    """Raise InputError unless ONNX Runtime computes the outputs of `module` from the file.

    It must do so for `inputs`, and for each of the further `clip_counts` that `module` accepts.
    """
    outputs = compute_outputs(module, inputs)
    if difference := _find_difference(path, module, inputs, outputs, outputs):
        raise InputError(
            f"PyTorch cannot export {path.name}: in ONNX Runtime, its {difference} from the "
            "model's. A layer is random in evaluation mode, has an option that ONNX lacks, or "
            "amplifies rounding errors"
        )
    for clip_count in clip_counts:
        batch = inputs[torch.arange(clip_count) % len(inputs)]
        try:
            expected = compute_outputs(module, batch)
        except Exception:  # The model has no result to differ from, as after `squeeze()`.
            continue
        if [each.shape for each in expected] == [
            (clip_count, *each.shape[1:]) for each in outputs
        ] and (difference := _find_difference(path, module, batch, expected, outputs)):
            raise InputError(
                f"PyTorch cannot export {path.name}: for a batch of {clip_count}, its {difference} "
                "from the model's. A layer branches on the number of clips"
            )


@np.errstate(invalid="ignore")
def _find_difference(
    path: Path,
    module: nn.Module,
    inputs: torch.Tensor,
    outputs: list[NDArray[np.float32]],
    references: list[NDArray[np.float32]],
) -> str | None:
    """`outputs` are those of `module`. A smaller batch gets the limits of the `references`."""
    results = zip(_run_file(path, inputs.numpy()).items(), outputs, references, strict=True)
    for index, ((name, actual), expected, reference) in enumerate(results):
        if actual.shape != expected.shape:
            return f"{name} have shape {actual.shape} instead of {expected.shape}"
        peak = max(np.abs(each[np.isfinite(each)]).max(initial=0) for each in (expected, reference))
        is_wrong = ~np.isclose(actual, expected, rtol=0, atol=TOLERANCE * peak, equal_nan=True)
        errors = np.abs(actual - expected)[is_wrong]
        if len(errors) and not (
            len(errors) <= MAX_TIE_FRACTION * max(expected.size, reference.size)
            and np.all(errors <= 2 * _measure_ties(module, inputs, index, expected)[is_wrong])
        ):
            return f"{name} differ by up to {errors.max():.3g}"
    return None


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
