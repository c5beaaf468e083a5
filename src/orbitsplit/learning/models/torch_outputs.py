"""Lets the back of a user's model keep all outputs of `forward` (journal/unlabelled-clips.md)."""

import contextlib
import dataclasses

import torch
from torch import nn

from orbitsplit.errors import InputError
from orbitsplit.learning.models.stages import PROBE_CLIP_COUNT, Chain, SplitModel
from orbitsplit.learning.models.torch_calls import preserve_state
from orbitsplit.learning.models.torch_guard import GuardedStage
from orbitsplit.learning.models.torch_halves import Half


def keep_outputs(model: SplitModel, batch_size: int) -> SplitModel:
    """A planned pass computes only the logits, so a back with other outputs ends in PyTorch."""
    if (stage := _find_last_stage(model.back)) is None:
        return model
    module, clip_count = stage.layers[-1].module, max(batch_size, PROBE_CLIP_COUNT)
    if type(module) is nn.Identity and not stage.layers[-1].prefix:  # The back has no layer.
        if (front := _find_last_stage(model.front)) and _has_other_outputs(front, clip_count):
            raise InputError(
                "training.algorithm_factory reads context.outputs, but with the whole model on "
                "the sensor only its logits cross the cut; choose an earlier model.cut"
            )
        return model
    if isinstance(module, Half):
        module.returns_all_outputs = True
    stage.keeps_outputs = True
    if not _has_other_outputs(stage, clip_count):
        return model
    stage.enclose_training_pass = contextlib.nullcontext
    return dataclasses.replace(model, back=model.back.replace_last_stage(stage))


def _find_last_stage(chain: Chain) -> GuardedStage | None:
    """Return None if a built-in kernel ends `chain`."""
    stage = chain.stages[-1]
    stage = getattr(stage, "fallback", stage)
    return stage if isinstance(stage, GuardedStage) else None


def _has_other_outputs(stage: GuardedStage, clip_count: int) -> bool:
    """It takes a training pass, because an auxiliary head may be absent from an evaluation."""
    for binding in stage.bindings:
        binding.restore_tensor()
    inputs = torch.rand(clip_count, *stage.input_shape, generator=torch.Generator().manual_seed(0))
    with stage.isolate_state(), preserve_state(stage.model), torch.no_grad():
        return stage.has_other_outputs(inputs)
