"""Writes a version as ONNX: whole, and as the sensors' front and the relays' back."""

import contextlib
import functools
import inspect
import io
import json
import logging
import os
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import torch
from onnx_ir.passes import common
from torch import nn
from torch._decomp import decomposition_table
from torch.overrides import TorchFunctionMode

from orbitsplit.data.spectrogram import DYNAMIC_RANGE_DB
from orbitsplit.errors import InputError, format_user_error
from orbitsplit.inference.export_check import (
    check_export,
    compute_outputs,
    list_uncaptured_clip_counts,
    select_clips,
)
from orbitsplit.inference.export_operators import TRANSLATIONS
from orbitsplit.inference.export_parts import select_part
from orbitsplit.inference.export_passes import narrow_operators, pin_pooling_shapes
from orbitsplit.inference.loading import Classifier, load_classifier, require_relay
from orbitsplit.inference.outputs import stage_output
from orbitsplit.records.run import load_run

EXPORT_FORMAT_VERSION = 1
OPSET_VERSION = 18
_EXAMPLE_CLIP_COUNT = 7  # An axis of length 0 or 1 would be exported as constant.
_DATA_ATTRIBUTE = inspect.getattr_static(torch.Tensor, "data")


class _Standardization(nn.Module):
    def __init__(self, mean: float, deviation: float) -> None:
        super().__init__()
        self.mean, self.deviation = mean, deviation

    def forward(self, clips: torch.Tensor) -> torch.Tensor:
        return (clips - self.mean) / self.deviation


class _Scores(nn.Module):
    def __init__(self, is_multilabel: bool) -> None:
        super().__init__()
        self.is_multilabel = is_multilabel

    def forward(self, logits: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
        scores = logits.sigmoid() if self.is_multilabel else logits.softmax(dim=1)
        return scores, logits.clone()  # An input that is also an output would lose its name.


class _ReplacementMode(TorchFunctionMode):
    """Replaces what PyTorch's exporter gets wrong: `tensor.data`, and an LSTM's projections."""

    has_replacement = False

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), keywords: Any = None
    ) -> Any:
        if function is torch.lstm and _has_projection(arguments[1]):
            self.has_replacement = True  # ONNX's LSTM has no projection, so its steps are unrolled.
            return decomposition_table[torch.ops.aten.lstm.input](*arguments, **keywords or {})
        if getattr(function, "__self__", None) is not _DATA_ATTRIBUTE:
            return function(*arguments, **keywords or {})
        self.has_replacement = True
        tensor, *values = (argument.detach() for argument in arguments)
        return tensor.copy_(*values) if values else tensor


def _has_projection(state: Any) -> bool:
    """`state` is the second argument of `torch.lstm`, which is a tensor for a packed sequence."""
    return not isinstance(state, torch.Tensor) and state[0].shape[-1] != state[1].shape[-1]


def export_run(
    run: str | os.PathLike[str],
    output_directory: Path | str,
    *,
    version: int | None = None,
    factory: str | None = None,
    relay: int | None = None,
) -> list[Path]:
    """Write the ONNX files and `preprocessing.json` to a new directory, and return their paths."""
    run, output_directory = load_run(Path(run).absolute()), Path(output_directory)
    require_relay(run, relay)
    classifier = load_classifier(run, version, factory, relay=relay)
    clips = select_clips(run, classifier)

    def load_module(name: str) -> nn.Module:
        return _create_module(load_classifier(run, classifier.version, factory, relay=relay), name)

    def write_files() -> None:
        modules = {name: load_module(name) for name in ("model", "front", "back")}
        activations = torch.from_numpy(compute_outputs(modules["front"], clips)[0])
        for name, inputs, tensor_names in (
            ("model", clips, ("clips", "scores", "logits")),
            ("front", clips, ("clips", "activations")),
            ("back", activations, ("activations", "scores", "logits")),
        ):
            # A trace can leave fake tensors in a layer, so each gets an instance of its own.
            traced = load_module(name)
            path = directory / f"{name}.onnx"
            example = inputs[:_EXAMPLE_CLIP_COUNT].clone()
            clip_counts = _write_onnx(path, traced, example, *tensor_names)
            check_export(path, modules[name], inputs, clip_counts)
        description = _describe_classifier(classifier) | {
            "digest": run.read_manifest(classifier.version)["digest"],
            **({} if relay is None else {"relay": relay}),
            "activation_shape": activations.shape[1:],
        }
        text = json.dumps(description, indent=2, ensure_ascii=False)
        (directory / "preprocessing.json").write_text(text + "\n", encoding="utf-8")

    with stage_output(output_directory, is_directory=True) as directory:
        # It also excludes other threads, as the exporter needs.
        classifier.call_function(write_files)
    return sorted(output_directory.iterdir())


def _create_module(classifier: Classifier, name: str) -> nn.Module:
    """Return what the file `name` computes. It may add a hook to the classifier's model."""
    preprocessing = classifier.preprocessing
    standardization = _Standardization(preprocessing.mean, preprocessing.standard_deviation)
    return nn.Sequential(
        *([] if name == "back" else [standardization]),
        select_part(classifier.model, classifier.cut, classifier.input_shape, name),
        *([] if name == "front" else [_Scores(preprocessing.is_multilabel)]),
    )


def _describe_classifier(classifier: Classifier) -> dict[str, object]:
    preprocessing, origin = classifier.preprocessing, classifier.preprocessing.spectrogram
    return {
        "format_version": EXPORT_FORMAT_VERSION,
        "version": classifier.version,
        "class_names": classifier.class_names,
        "input_shape": classifier.input_shape,
        "standardization_in_model": {
            "mean": preprocessing.mean,
            "standard_deviation": preprocessing.standard_deviation,
        },
        "score_function": "sigmoid" if preprocessing.is_multilabel else "softmax",
        "no_call_class": origin and origin.no_call_class,
        "spectrogram": origin
        and msgspec.to_builtins(origin.settings)
        | {"dynamic_range_db": DYNAMIC_RANGE_DB, "sample_rates_hz": origin.sample_rates_hz},
    }


def _write_onnx(
    path: Path, module: nn.Module, inputs: torch.Tensor, input_name: str, *output_names: str
) -> list[int]:
    """Return the clip counts for which `module` may take another branch than the file has."""
    shapes = ({0: torch.export.Dim("clip_count")},)
    convert_model = functools.partial(
        torch.onnx.export,
        args=(inputs,),
        input_names=[input_name],
        output_names=output_names,
        opset_version=OPSET_VERSION,
        dynamic_shapes=shapes,
        dynamo=True,
        optimize=False,  # The optimiser takes constants up to 1e-8 for zero.
        custom_translation_table=TRANSLATIONS,
        verbose=False,
    )
    try:
        with _ReplacementMode() as mode:  # This pass also fills caches with real tensors.
            compute_outputs(module.eval(), inputs)
        if mode.has_replacement:
            module.requires_grad_(False)
        with _silence_exporter(), mode if mode.has_replacement else contextlib.nullcontext():
            program = convert_model(module)
            if not _has_dynamic_batch(program):  # Only strict capture keeps `len(inputs)` symbolic.
                captured = torch.export.export(
                    module, (inputs,), dynamic_shapes=shapes, strict=True
                )
                program = convert_model(captured)
    except RuntimeError as error:
        cause = format_user_error(error.__cause__ or error).splitlines()[0]
        raise InputError(f"PyTorch cannot export {path.name}: {cause}") from error
    if program is None or not _has_dynamic_batch(program):
        raise InputError(f"PyTorch cannot export {path.name} for a variable number of clips")
    common.RemoveUnusedNodesPass()(program.model)
    pin_pooling_shapes(program.model)
    narrow_operators(program.model)
    common.NameFixPass()(program.model)
    # The nodes' metadata holds stack traces with the paths of this machine.
    common.ClearMetadataAndDocStringPass()(program.model)
    program.save(path)
    return list_uncaptured_clip_counts(program.exported_program)


def _has_dynamic_batch(program: Any) -> bool:
    return not isinstance(program.model.graph.inputs[0].shape[0], int)


@contextlib.contextmanager
def _silence_exporter() -> Iterator[None]:
    """The exporter warns about its own internals, and prints the graph when it fails."""
    previous_level = logging.root.manager.disable
    logging.disable(logging.ERROR)
    try:
        with warnings.catch_warnings(action="ignore"), contextlib.redirect_stderr(io.StringIO()):
            yield
    finally:
        logging.disable(previous_level)
