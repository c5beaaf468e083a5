"""Generated architectures on the general kernels, against autograd in float64.

The split model is taken without the check that `run` makes, whose fallback would hide an error.
"""

import copy
import math
import random

import numpy as np
import pytest
import torch
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from torch import nn
from torch.nn import functional

from orbitsplit.learning import kernels
from orbitsplit.learning.executor import convolution, scheduling
from orbitsplit.learning.executor.stage import TiledStage
from orbitsplit.learning.models.stages import Division, ReluStage
from orbitsplit.learning.models.torch_model import TracedModel
from orbitsplit.learning.models.torch_stage import TorchStage

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")

CLASS_COUNT = 3
ACTIVATIONS = [
    nn.Identity(), nn.ReLU(), nn.ReLU6(), nn.Hardtanh(-0.5, 0.7), nn.LeakyReLU(0.1), nn.Sigmoid(),
    nn.Tanh(), nn.SiLU(), nn.GELU(), nn.GELU("tanh"), nn.ELU(0.7), nn.Mish(), nn.Hardsigmoid(),
    nn.Hardswish(),
]  # fmt: skip


@pytest.fixture(scope="module", autouse=True, params=kernels.list_instruction_sets())
def instruction_set(request):
    previous = kernels.get_instruction_set()
    kernels.set_instruction_set(request.param)
    yield
    kernels.set_instruction_set(previous)


class Block(nn.Module):
    """Calls function(self, inputs)."""

    def __init__(self, function, *children):
        super().__init__()
        self.function, self.parts = function, nn.ModuleList(children)

    def forward(self, inputs):
        return self.function(self, inputs)


def add_shortcut(self, inputs):
    return functional.silu(self.parts[0](inputs) + self.parts[1](inputs))


def gate_channels(self, inputs):
    clip_count, channel_count, _, _ = inputs.size()
    gate = torch.sigmoid(self.parts[0](inputs.mean((2, 3)))).view(clip_count, channel_count, 1, 1)
    return inputs * gate.expand_as(inputs)


def draw_joining_block(generator, count):
    return generator.choice(
        [
            Block(gate_channels, nn.Linear(count, count)),
            Block(lambda self, x: self.parts[0](x).tanh() * x * x, nn.Conv2d(count, 1, 1)),
            Block(lambda self, x: torch.cat([self.parts[0](x), x], 1), nn.Conv2d(count, 3, 1)),
        ]
    )


def draw_pair(generator, low, high):
    return generator.randint(low, high), generator.randint(low, high)


def draw_convolution(generator, channel_count):
    group_count = generator.choice([1, 1, channel_count, 2 - channel_count % 2])
    group_size = generator.choice([1, 1, 2, 5, 16, 24, 40, 70] if group_count < 3 else [1, 1, 2])
    stride, padding = draw_pair(generator, 1, 3), draw_pair(generator, 0, 3)
    if generator.random() < 0.3:
        stride, padding = 1, "same"
    sizes = (channel_count, group_count * group_size, draw_pair(generator, 1, 4), stride, padding)
    return nn.Conv2d(*sizes, draw_pair(generator, 1, 2), group_count, generator.random() < 0.5)


def draw_normalization(generator, channel_count):
    is_affine = generator.random() < 0.8
    return generator.choice(
        [
            nn.BatchNorm2d(channel_count, 1e-2, 0.3, is_affine),
            nn.BatchNorm2d(channel_count, 1e-2, affine=is_affine, track_running_stats=False),
            nn.GroupNorm(2 - channel_count % 2, channel_count, 1e-2, is_affine),
            nn.InstanceNorm2d(channel_count, 1e-2, affine=is_affine),
        ]
    )


def draw_pooling(generator, _):
    geometry = draw_pair(generator, 2, 3), draw_pair(generator, 1, 3), draw_pair(generator, 0, 1)
    is_ceiled = generator.random() < 0.5
    return generator.choice(
        [
            nn.MaxPool2d(*geometry, ceil_mode=is_ceiled),
            nn.AvgPool2d(*geometry, is_ceiled, generator.random() < 0.5),
            nn.AdaptiveAvgPool2d(draw_pair(generator, 2, 5)),
            nn.AdaptiveMaxPool2d(2),
            nn.Sequential(nn.ReLU(), nn.MaxPool2d(2)),
        ]
    )


def draw_activation(generator, _):
    return copy.deepcopy(generator.choice(ACTIVATIONS))


def draw_residual_block(generator, count):
    body = nn.Sequential(
        nn.Conv2d(count, count, 3, padding=1, groups=generator.choice([1, count])),
        draw_normalization(generator, count),
        *[draw_activation(generator, count)] * generator.randint(0, 1),
    )
    shortcut = generator.choice([nn.Sequential(), nn.Conv2d(count, count, 1)])
    return Block(add_shortcut, body, shortcut)


def draw_model(generator, shape):
    """Return a model and its cut. Raises if an image becomes too small for a layer."""
    layers, values = [], torch.zeros(2, *shape)
    kinds = [draw_convolution, draw_normalization, draw_activation, draw_pooling]
    kinds += [draw_residual_block, draw_joining_block]
    for draw_layer in [draw_convolution, *generator.choices(kinds, k=4)]:
        layers.append(draw_layer(generator, values.shape[1]))
        values = layers[-1](values)
    layers.append(
        generator.choice(
            [
                nn.Flatten(),
                Block(lambda _, inputs: inputs.mean((2, 3))),
                Block(lambda _, x: functional.adaptive_avg_pool2d(x, 2).reshape(x.size(0), -1)),
            ]
        )
    )
    layers += [
        nn.Linear(layers[-1](values).shape[1], 6, generator.random() < 0.5),
        generator.choice([nn.LayerNorm(6, 1e-2), nn.BatchNorm1d(6, 1e-2), nn.Identity()]),
        nn.Linear(6, CLASS_COUNT),
    ]
    model = nn.Sequential(*layers)
    for layer in layers[: generator.choice([0, 0, 1, 4])]:
        layer.requires_grad_(False)
    for parameter in layers[generator.randrange(5)].parameters():
        parameter.requires_grad &= generator.random() < 0.7
    for parameter in model.parameters():
        parameter.data *= 0.5 + torch.rand_like(parameter)
    return model, generator.randint(1, 6)


def split_model(model, cut, shape, class_count=CLASS_COUNT):
    traced = TracedModel(model, cut, shape, class_count)
    return traced.split(Division(traced.count_kernel_layers(2)))


def list_plans(split):
    stages = split.front.stages + split.back.stages
    return [plan for each in stages if type(each) is TiledStage for plan in each.plans.values()]


def list_reasons(split):
    """Return why passes have run in PyTorch as a whole."""
    stages = split.front.stages + split.back.stages
    reasons = [plan for plan in list_plans(split) if isinstance(plan, str)]
    return reasons + [stage.name for stage in stages if isinstance(stage, TorchStage)]


def list_torch_operators(split):
    return sorted({name for plan in list_plans(split) for name in plan.torch_operators})


def create_stage(module, shape):
    """Return the stage of `module` alone, with a gradient for its input."""
    head = nn.Linear(module(torch.zeros(2, *shape))[0].numel(), CLASS_COUNT)
    gain = Block(lambda self, inputs: inputs * self.parts[0].weight.sum(), nn.Linear(1, 1))
    model = nn.Sequential(gain, module, nn.Flatten(), head)
    return TracedModel(model, 1, shape, CLASS_COUNT).split(Division((1, 1))).back.stages[0]


def take_step(split, images, logit_gradient, part_count):
    """Return the results of one step, in which the back receives `part_count` separate buffers."""
    front, back = split.front, split.back
    tensors = {name: value.astype(np.float32) for name, value in split.initial_tensors.items()}
    images = images.transpose(0, 2, 3, 1).copy()
    activations, front_contexts = front.forward(images, tensors, 0)
    parts = [part.copy() for part in np.array_split(activations, part_count)]
    logits, back_contexts = back.forward(parts, tensors, 0)
    back_vector, gradient = back.backward(back_contexts, logit_gradient.copy(), True)
    front_vector, _ = front.backward(front_contexts, gradient, False)
    gradients = front.parameter_layout.view_tensors(front_vector)
    gradients |= back.parameter_layout.view_tensors(back_vector)
    evaluated = back.evaluate(front.evaluate(images, tensors), tensors)
    gradients = {f"gradient of {name}": value for name, value in gradients.items()}
    return {"logits": logits, "evaluated": evaluated, **tensors, **gradients}


def take_autograd_step(model, images, logit_gradient):
    dtype = next(model.parameters()).dtype
    images = torch.tensor(images, dtype=dtype)
    logits = model.train()(images)
    logits.backward(torch.tensor(logit_gradient, dtype=dtype))
    results = {"logits": logits, "evaluated": model.eval()(images), **model.state_dict()}
    for name, parameter in model.named_parameters(remove_duplicate=False):
        if parameter.requires_grad:
            results[f"gradient of {name}"] = parameter.grad
    return {name: value.detach().numpy() for name, value in results.items()}


def are_close(results, expected, tolerance):
    scale = max(np.abs(value).max() for name, value in expected.items() if "gradient" in name)
    return results.keys() == expected.keys() and all(
        np.abs(results[name] - value).max()
        <= tolerance * (scale if "gradient" in name else max(np.abs(value).max(), 0.1))
        for name, value in expected.items()
    )


@pytest.mark.filterwarnings("ignore:Using padding='same'")
@settings(max_examples=120, derandomize=True)
@given(
    st.integers(0, 2**32),
    st.sampled_from([0, 1, 6]),
    st.sampled_from([0.1, 10]),
)
def test_a_step_equals_autograd_and_ignores_the_division_into_buffers(seed, divisor, memory_cost):
    generator = random.Random(seed)
    torch.manual_seed(seed)
    shape = (generator.choice([1, 3, 18]), *draw_pair(generator, 6, 20))
    try:
        model, cut = draw_model(generator, shape)
    except (RuntimeError, ValueError):
        assume(False)
    images = torch.randn(generator.randint(4, 9), *shape).numpy()
    logit_gradient = torch.randn(len(images), CLASS_COUNT).numpy()
    expected = take_autograd_step(copy.deepcopy(model).double(), images, logit_gradient)
    # Rounding can break a tie in a pooling window. PyTorch's float32 then differs too.
    rounded = take_autograd_step(copy.deepcopy(model), images, logit_gradient)
    assume(are_close(rounded, expected, 2e-5))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(scheduling, "choose_tile_count", lambda _, count: math.gcd(count, divisor))
        patch.setattr(scheduling, "MEMORY_CYCLE_COUNT", memory_cost)
        split = split_model(model, cut, shape)
        results = take_step(split, images, logit_gradient, 1)
    assert not list_reasons(split), model
    assert are_close(results, expected, 2e-4), model
    for name, value in take_step(split, images, logit_gradient, 3).items():
        np.testing.assert_array_equal(value, results[name], name)


@pytest.mark.parametrize("module", ACTIVATIONS, ids=str)
def test_an_activation_is_accurate_everywhere_and_propagates_nan(module):
    values = np.concatenate([np.linspace(-12, 12, 1000), [1e-6, -1e-6, 0, 3, -3, 6, 300, -300]])
    inputs = values.astype(np.float32)[None]
    stage = create_stage(module, (inputs.size,))
    leaf = torch.tensor(inputs, dtype=torch.float64, requires_grad=True)
    expected = module(leaf)
    expected.sum().backward()
    output, context = stage.forward(inputs, {}, 0)
    np.testing.assert_allclose(output.ravel(), expected.detach().ravel(), 2e-6, 1e-6)
    gradient = stage.backward(context, np.ones_like(inputs), {}, True)
    np.testing.assert_allclose(gradient.ravel(), leaf.grad.ravel(), 2e-6, 3e-6)
    assert np.isnan(stage.evaluate(inputs * np.nan, {})).all()


@pytest.mark.parametrize("index", range(4))
def test_maximum_pooling_propagates_nan(index):
    inputs = np.arange(4, dtype=np.float32)
    inputs[index] = np.nan
    assert np.isnan(create_stage(nn.MaxPool2d(2), (1, 2, 2)).evaluate(inputs, {})).all()


@pytest.mark.parametrize(
    "geometry", [(2,), (3, 2, 1), ((2, 3), 1, 1, (2, 1)), (3, 2, 0, 1, False, True)]
)
def test_maximum_pooling_breaks_ties_as_pytorch_does(geometry):
    torch.manual_seed(0)
    module, leaf = nn.MaxPool2d(*geometry), torch.randint(3, (3, 19, 8, 7)).float().requires_grad_()
    expected = module(leaf)
    expected.backward(gradient := torch.randint_like(expected, 9))
    inputs, gradient = (
        each.detach().permute(0, 2, 3, 1).numpy().copy() for each in (leaf, gradient)
    )
    stage = create_stage(module, leaf.shape[1:])
    output, context = stage.forward(inputs, {}, 0)
    np.testing.assert_array_equal(output, expected.detach().permute(0, 2, 3, 1))
    result = stage.backward(context, gradient, {}, True)
    np.testing.assert_array_equal(result.ravel(), leaf.grad.permute(0, 2, 3, 1).ravel())


def test_kernels_refuse_wrong_sizes():
    inputs = np.zeros(16, np.float32)
    stage = create_stage(nn.Conv2d(1, 2, 3, bias=False), (1, 4, 4))
    with pytest.raises(ValueError, match="tensor has 64 bytes, expected 72"):
        stage.evaluate(inputs, {"1.weight": inputs})
    with pytest.raises(ValueError, match="inputs has 60 bytes, expected a multiple of 64"):
        stage.evaluate(inputs[1:], {"1.weight": np.zeros(18, np.float32)})


@pytest.mark.parametrize("module", ACTIVATIONS, ids=str)
def test_an_activation_masks_a_non_finite_gradient_where_pytorch_does(module):
    inputs = torch.linspace(-7, 7, 16)[None].requires_grad_()
    gradient = torch.full_like(inputs, torch.nan)
    module(inputs).backward(gradient)
    stages = [create_stage(module, (16,))]
    for stage in stages + [ReluStage(16)] * (type(module) is nn.ReLU):
        _, context = stage.forward(inputs.detach().numpy(), {}, 0)
        actual = stage.backward(context, gradient.numpy(), {}, True)
        np.testing.assert_array_equal(actual.ravel(), inputs.grad.ravel())


@pytest.mark.parametrize(
    "dropout",
    [nn.Dropout2d(), Block(lambda self, x: functional.dropout(x, 0.3, self.training))],
    ids=["module", "function"],
)
def test_dropout_draws_the_masks_of_pytorch(dropout):
    model = nn.Sequential(nn.Conv2d(1, 4, 1), dropout, nn.Dropout(), nn.Flatten(), nn.Linear(36, 3))
    traced, images = TracedModel(model, 1, (1, 3, 3), 3), torch.randn(4, 1, 3, 3).numpy()
    native, plain = (traced.split(Division(counts)) for counts in ((1, 4), (0, 0)))
    gradient = torch.randn(4, 3).numpy()
    assert are_close(*(take_step(split, images, gradient, 1) for split in (native, plain)), 1e-5)
    assert not list_reasons(native)


@pytest.mark.parametrize(
    ("size", "geometry"),
    [
        ((5, 4), (3, 2, 1)),
        ((3, 2), (1,)),
        ((1, 2), (3, 1, 1)),
        ((2, 1), (5, 1, 2)),
        ((1, 3), (5, 2, 4, 2)),
        ((1, 2), (4, 3, 3)),
    ],
)
@pytest.mark.parametrize("group_count", [1, 2])
@pytest.mark.parametrize("output_count", [200, 128])
def test_a_large_convolution_equals_autograd(size, geometry, group_count, output_count):
    torch.manual_seed(0)
    large = nn.Conv2d(256, output_count, *geometry, groups=group_count, bias=size[0] == 1)
    head = nn.Linear(large(torch.zeros(1, 256, *size)).numel(), 3)
    model = nn.Sequential(nn.Conv2d(1, 256, 1), large, nn.Tanh(), nn.Flatten(), head)
    images, gradient = torch.randn(4, 1, *size).numpy(), torch.randn(4, 3).numpy()
    expected = take_autograd_step(copy.deepcopy(model).double(), images, gradient)
    split = split_model(model, 1, (1, *size))
    assert are_close(take_step(split, images, gradient, 2), expected, 1e-4)
    assert not list_reasons(split) and not list_torch_operators(split)


@pytest.mark.parametrize("channel_counts", [(12, 16), (16, 40), (35, 20), (64, 64), (16, 80)])
@pytest.mark.parametrize(
    ("size", "padding"), [((8, 8), 1), ((15, 21), 3), ((10, 14), 0), ((6, 10), 2)]
)
@pytest.mark.parametrize("tap_count", [3, 5])
def test_a_winograd_convolution_equals_autograd(
    monkeypatch, channel_counts, size, padding, tap_count
):
    torch.manual_seed(0)
    monkeypatch.setattr(convolution, "_is_winograd_faster", lambda weight, *_: weight.shape[2] > 1)
    layer = nn.Conv2d(*channel_counts, tap_count, padding=padding, bias=padding == 1)
    head = nn.Linear(layer(torch.zeros(1, channel_counts[0], *size)).numel(), 3)
    model = nn.Sequential(nn.Conv2d(1, channel_counts[0], 1), layer, nn.Tanh(), nn.Flatten(), head)
    images, gradient = torch.randn(5, 1, *size).numpy(), torch.randn(5, 3).numpy()
    expected = take_autograd_step(copy.deepcopy(model).double(), images, gradient)
    assert are_close(
        take_step(split_model(model, 1, (1, *size)), images, gradient, 2), expected, 2e-5
    )


@pytest.mark.parametrize("layer_type", [nn.BatchNorm2d, lambda count: nn.GroupNorm(2, count)])
def test_statistics_are_exact_although_the_mean_dwarfs_the_deviation(layer_type):
    torch.manual_seed(0)
    module, images = layer_type(8), 1000 + torch.randn(6, 8, 30, 30)
    tensors = {
        f"1.{name}": value.float().numpy().copy() for name, value in module.state_dict().items()
    }
    stage = create_stage(copy.deepcopy(module), images.shape[1:])
    output, _ = stage.forward(images.permute(0, 2, 3, 1).numpy().copy(), tensors, 0)
    expected = module.double()(images.double()).detach().permute(0, 2, 3, 1)
    np.testing.assert_allclose(output, expected, atol=2e-4)
