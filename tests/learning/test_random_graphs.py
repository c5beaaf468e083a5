"""Random programs of views, sums and products, under random schedules, against autograd in float64."""

import copy
import math
import random

import numpy as np
import pytest
import torch
from tests.learning.test_generated_models import (
    are_close,
    list_reasons,
    split_model,
    take_autograd_step,
    take_step,
)
from torch import nn
from torch.nn import functional

from orbitsplit.learning import kernels
from orbitsplit.learning.executor import program, scheduling

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")

CLIP_COUNT = 6
MAX_VALUE_COUNT = 40_000


class Product(torch.autograd.Function):
    """Its gradients are not those of its result."""

    @staticmethod
    def forward(context, left, right):
        context.save_for_backward(left, right)
        return left * right

    @staticmethod
    def backward(context, gradient):
        left, right = context.saved_tensors
        return gradient * right.tanh(), (gradient * left).tanh()


def assign_slice(target, index, source):
    target = target.clone()
    target[index] = source[index] if source.shape == target.shape else source.mean()
    return target


def draw_step(generator, shapes):
    """Return a function of a module and of all values, and that module. It may not apply to them."""
    first = generator.choice([len(shapes) - 1, generator.randrange(len(shapes))])
    second, shape = generator.randrange(len(shapes)), shapes[first]
    axis, other_axis = (generator.randrange(len(shape)) for _ in range(2))
    order = generator.sample(range(len(shape)), len(shape))
    start, step = generator.randrange(shape[axis]), generator.randint(1, 2)
    count, width = generator.choice([1, 2, 4, 8, 16, 20, 32]), shape[1:2][0] if shape[1:] else 1
    size, image = generator.choice([1, 3, 3, 5]), [nn.Conv1d, nn.Conv2d][len(shape) > 3]
    gain = nn.ParameterList([torch.randn([generator.choice([1, each]) for each in shape])])
    modules = [
        nn.Linear(shape[-1], count),
        image(width, count, size, generator.choice([1, 1, 2]), size // 2),
        image(width, width, size, step, size // 2, groups=width, bias=False),
        [nn.BatchNorm1d, nn.BatchNorm2d][len(shape) > 3](width, 0.1),
        nn.GroupNorm(math.gcd(2, width), width, 0.1),
        nn.LayerNorm(shape[-1], 0.1),
        nn.AvgPool2d(generator.randint(2, 3), step, 1),
        generator.choice([nn.SiLU(), nn.Tanh(), nn.GELU(), nn.Softplus(), nn.Softmax(axis)]),
    ]
    index = (slice(None),) * axis + (slice(start, None, step),)
    if generator.random() < 0.5:
        return lambda module, values: module(values[first]), generator.choice(modules)
    function = generator.choice(
        [
            lambda x, y, _: x + y,
            lambda x, y, _: (x * y).tanh_(),
            lambda x, y, _: x - y.mean(other_axis, keepdim=True),
            lambda x, y, _: x * y.detach().sigmoid(),
            lambda x, y, _: x @ y.mT / x.shape[-1],
            lambda x, y, _: torch.cat([x, y, x], axis),
            lambda x, y, _: torch.stack([y, x], axis).flatten(axis, axis + 1),
            lambda x, y, gain: x * gain[0] + gain[0],
            lambda x, y, gain: x * gain[0].expand_as(x).exp(),
            lambda x, y, _: x.permute(order),
            lambda x, y, _: x.transpose(axis, other_axis).reshape(x.shape),
            lambda x, y, _: x[index],
            lambda x, y, _: assign_slice(x, index, y),
            lambda x, y, _: Product.apply(x, y),
            lambda x, y, _: x / (y.square() + 1).sqrt(),
            lambda x, y, _: torch.maximum(x.sin(), y.expand_as(x) / 7),
            lambda x, y, _: functional.pad(x, (step, 1, 0, 1), "replicate"),
            lambda x, y, _: x.select(axis, start).unsqueeze(axis).expand_as(x),
            lambda x, y, _: x.mean(sorted({axis, other_axis}), keepdim=True),
            lambda x, y, _: x.flatten(min(axis, other_axis), max(axis, other_axis)),
            lambda x, y, _: x.unflatten(axis, (2, -1)),
            lambda x, y, _: functional.pad(x, (1, step), value=0.5),
        ]
    )
    return lambda gain, values: function(values[first], values[second], gain), gain


class RandomGraph(nn.Module):
    """Its output depends on its last value and on one other."""

    def __init__(self, generator, inputs):
        super().__init__()
        self.functions, self.parts, values = [], nn.ModuleList(), [inputs]
        while len(values) < 14:
            function, module = draw_step(generator, [value.shape for value in values])
            try:
                value = function(module, values)
            except (RuntimeError, ValueError, IndexError):
                continue
            if 1 < value.numel() <= MAX_VALUE_COUNT:
                self.functions.append(function)
                self.parts.append(module.requires_grad_(generator.random() < 0.8))
                values.append(value)
        self.output_indices = [-1, generator.randrange(len(values))]
        counts = [values[index].numel() for index in self.output_indices]
        self.heads = nn.ModuleList(nn.Linear(count, 3 * CLIP_COUNT) for count in counts)

    def forward(self, inputs):
        if len(inputs) != CLIP_COUNT:
            return inputs.flatten(1)[:, :3] * 2
        values = [inputs]
        for function, module in zip(self.functions, self.parts, strict=True):
            values.append(function(module, values))
        pairs = zip(self.heads, self.output_indices, strict=True)
        return sum(head(values[index].flatten()) for head, index in pairs).view(-1, 3)


def allocate_invalid_values(*shape):
    values = kernels.allocate_array(*shape)
    values.fill(np.nan)
    return values


@pytest.mark.parametrize("seed", range(100))
def test_a_random_graph_equals_autograd(monkeypatch, seed):
    generator = random.Random(seed)
    torch.manual_seed(seed)
    shape = (generator.choice([3, 6, 8, 16, 24]), generator.randint(2, 8), generator.randint(2, 8))
    images, gradient = torch.randn(CLIP_COUNT, *shape), torch.randn(CLIP_COUNT, 3).numpy()
    model = nn.Sequential(nn.Conv2d(shape[0], shape[0], 1), RandomGraph(generator, images))
    reference = copy.deepcopy(model).double()
    for parameter in reference.parameters():
        parameter.grad = torch.zeros_like(parameter)  # Some are unused.
    expected = take_autograd_step(reference, images.numpy(), gradient)
    monkeypatch.setattr(scheduling, "choose_tile_count", lambda *_: generator.choice([1, 2, 3, 6]))
    monkeypatch.setattr(scheduling, "MEMORY_CYCLE_COUNT", generator.choice([0, 0.5, 100]))
    for name in ("allocate_array", "_map_huge_pages"):
        monkeypatch.setattr(program, name, allocate_invalid_values)
    program.block_pool.clear_blocks()
    split = split_model(model, 1, shape)
    assert are_close(take_step(split, images.numpy(), gradient, 2), expected, 2e-4), model
    assert not list_reasons(split)
