"""Every operator that computes has FLOPs, by the formulas of docs/reference/learning.md."""

import math

import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.utils.flop_counter import FlopCounterMode

from orbitsplit.learning.models.architecture import count_builtin_flops, list_children
from orbitsplit.learning.models.flops import FlopCount
from orbitsplit.learning.models.torch_flops import FlopCounter
from orbitsplit.scenario import load_scenario
from orbitsplit.scenario.sections.learning import Model
from orbitsplit.simulation.world import build_world

VALUE_COUNT = 2 * 4 * 8 * 16
MODELS = """
import torch
from torch import nn

class Function(nn.Module):
    def __init__(self, function):
        super().__init__()
        self.function = function
    def forward(self, x):
        return self.function(self, x)

def add_head(front, shape, class_count):
    size = front.eval()(torch.zeros(2, *shape))[0].numel()
    return nn.Sequential(front, nn.Flatten(), nn.Linear(size, class_count))

def create_builtin(shape, class_count):
    def create_block(*sizes):
        return nn.Sequential(nn.Conv2d(*sizes, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))
    return nn.Sequential(
        create_block(1, 4), create_block(4, 6), nn.Flatten(),
        nn.Linear(6 * 3 * 2, 7), nn.ReLU(), nn.Linear(7, class_count),
    )

def create_stft(shape, class_count):
    def transform(_, x):
        return torch.stft(x.flatten(1), 16, 16, window=torch.ones(16), center=False,
                          return_complex=True).abs()
    return add_head(Function(transform), shape, class_count)

def create_augmentation(shape, class_count):
    front = Function(lambda self, x: x + torch.randn_like(x) if self.training else x)
    return add_head(front, shape, class_count)

def create_functional(shape, class_count):
    front = Function(lambda self, x: nn.functional.conv2d(x, self.weight, padding=1))
    front.weight = nn.Parameter(torch.ones(2, 1, 3, 3))
    return add_head(front, shape, class_count)

def create_frozen(shape, class_count):
    model = create_builtin(shape, class_count)
    model[0].requires_grad_(False)
    return model

def create_detached(shape, class_count):
    front = Function(torch.no_grad()(lambda self, x: self.body(x)))
    front.body = nn.Conv2d(1, 2, 3, padding=1, bias=False)
    return add_head(front, shape, class_count)
"""


def count_flops(function):
    counter, values = FlopCounter(), torch.rand(2, 4, 8, 16)
    with counter.count_flops():
        function(values)
    return counter.get_mean(1)


@pytest.fixture
def describe_model(repository_directory, tmp_path):
    (tmp_path / "models.py").write_text(MODELS)

    def build_description(factory, overrides):
        settings = {"data.synthetic.image_shape": [13, 10]} | overrides
        if factory:
            settings["model.factory"] = f"{tmp_path / 'models.py'}:{factory}"
        scenario = load_scenario(repository_directory / "tests/scenarios/tiny.toml", settings)
        return build_world(scenario).learner.describe_model()

    return build_description


@pytest.mark.parametrize(
    ("function", "flops_per_value"),
    [
        (torch.relu, 1),
        (lambda x: (x * x + 1e-6).log_(), 3),
        (lambda x: x.sum(1), 1),
        (nn.MaxPool2d(2), 1),
        (nn.AvgPool2d(3, 1, 1), 9),
        (lambda x: functional.max_pool1d(x.flatten(2), 3, 1, 1), 3),
        (nn.AdaptiveAvgPool2d(2), 1),
        (nn.BatchNorm2d(4, track_running_stats=False), 5),
        (nn.GroupNorm(2, 4), 5),
        (nn.LayerNorm(16), 5),
        (nn.Softmax(1), 5),
        (torch.fft.rfft, 2.5 * 4),
        (lambda x: torch.fft.fft2(torch.view_as_complex(x.view(2, 4, 8, 8, 2))), 2.5 * 6),
        (lambda x: torch.cdist(x, x), 3 * 8),
        (lambda x: torch.cat([functional.pad(x, (1, 1))[..., 2:], x.flip(1)]).mT.double(), 0),
    ],
)
def test_operator_has_its_documented_flops(function, flops_per_value):
    assert count_flops(function) == FlopCount(0, flops_per_value * VALUE_COUNT)


@pytest.mark.parametrize(
    "layer",
    [
        nn.Conv2d(4, 6, 3, stride=2),
        nn.ConvTranspose2d(4, 6, 3, stride=2),
        nn.Linear(16, 5),
        nn.Sequential(nn.Flatten(1, 2), nn.TransformerEncoderLayer(16, 2, 8, batch_first=True)),
    ],
)
def test_products_are_those_of_pytorchs_counter(layer):
    def train_layer(values):
        layer(values.requires_grad_()).sum().backward()

    with FlopCounterMode(display=False) as expected:
        train_layer(torch.rand(2, 4, 8, 16))
    assert count_flops(train_layer).product_count == expected.get_total_flops()


@pytest.mark.parametrize(
    ("layer", "argument_count", "forward_count"),
    [
        (nn.Conv2d(4, 4, 3, padding=1, groups=4), 1, 2 * 9 * VALUE_COUNT),
        (nn.Bilinear(16, 16, 3), 2, 2 * 16 * 3 * VALUE_COUNT),
    ],
)
def test_each_gradient_of_a_product_costs_its_forward_pass(layer, argument_count, forward_count):
    def train_layer(values):
        layer(*[values.requires_grad_()] * argument_count).sum().backward()

    assert count_flops(train_layer).product_count == (2 + argument_count) * forward_count


@pytest.mark.parametrize("cut", range(1, 6))
def test_builtin_model_costs_as_much_as_its_layers_in_pytorch(describe_model, cut):
    written = describe_model("create_builtin", {"model.cut": cut})
    settings = Model(conv_channels=(4, 6), hidden_units=(7,))
    expected = count_builtin_flops(list_children(settings, (1, 13, 10), 4), cut)
    actual = [written["front_flops_per_clip"], written["back_flops_per_clip"]]
    assert actual == [count.get_total() for count in expected]


@pytest.mark.parametrize(
    ("factory", "expected"),
    [
        # 8 frames of 16 samples: the window, the transform, and the magnitudes of 9 complex bins
        ("create_stft", 128 + 2.5 * 128 * math.log2(16) + 8 * 9 * 2),
        ("create_augmentation", 2 * 130),
        ("create_detached", 2 * 130 * 18),
    ],
)
def test_front_costs_what_a_training_step_executes(describe_model, factory, expected):
    assert describe_model(factory, {})["front_flops_per_clip"] == expected
