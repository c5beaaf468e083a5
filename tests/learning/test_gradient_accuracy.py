"""The executor's gradients against float64, apart from the values that round across a ReLU."""

import copy
import math

import numpy as np
import pytest
import torch
from tests.learning.test_generated_models import split_model
from torch import nn

from orbitsplit.learning import kernels

CLIP_COUNT, CLASS_COUNT, MASK_SHAPE, BLOCK_COUNT = 16, 5, (16, 32, 32), 4


class MaskedResidualNetwork(nn.Module):
    """Returns its logits, then each ReLU's output. Given `masks`, it applies those instead."""

    def __init__(self):
        super().__init__()
        self.blocks = nn.ModuleList(
            nn.Sequential(nn.Conv2d(16, 16, 3, padding=1, bias=False), nn.BatchNorm2d(16))
            for _ in range(BLOCK_COUNT)
        )
        self.head = nn.Linear(16, CLASS_COUNT)

    def forward(self, values, masks=None):
        outputs = []
        for index, block in enumerate(self.blocks):
            values = values + block(values)
            values = values.relu() if masks is None else values * masks[:, index]
            outputs.append(values.detach().flatten(1))
        return torch.cat([self.head(values.mean((2, 3))), *outputs], 1)


@pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")
@pytest.mark.parametrize("seed", range(3))
def test_winograd_gradient_equals_float64_with_the_same_masks(seed):
    torch.manual_seed(seed)
    network, images = MaskedResidualNetwork(), torch.randn(CLIP_COUNT, *MASK_SHAPE)
    gradient = torch.zeros(CLIP_COUNT, CLASS_COUNT + BLOCK_COUNT * math.prod(MASK_SHAPE))
    gradient[:, :CLASS_COUNT].normal_()
    reference = copy.deepcopy(network).double()
    model = split_model(nn.Sequential(nn.Identity(), network), 1, MASK_SHAPE, gradient.shape[1])
    tensors = {name: value.astype(np.float32) for name, value in model.initial_tensors.items()}
    output, contexts = model.back.forward(images.permute(0, 2, 3, 1).numpy().copy(), tensors, 0)
    masks = torch.tensor(output[:, CLASS_COUNT:] > 0).view(CLIP_COUNT, BLOCK_COUNT, *MASK_SHAPE)
    actual = model.back.backward(contexts, gradient.numpy(), False)[0]
    (reference(images.double(), masks) * gradient).sum().backward()
    expected = torch.cat([each.grad.flatten() for each in reference.parameters()]).numpy()
    assert [type(stage).__name__ for stage in model.back.stages] == ["TiledStage"]
    assert np.linalg.norm(actual - expected) < 2e-5 * np.linalg.norm(expected)
