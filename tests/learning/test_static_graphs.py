"""A `forward` becomes a graph of kernels only if it is one, and then equals autograd.

The split model is taken without the check that `run` makes, whose fallback would hide an error.
"""

import copy

import pytest
import torch
from tests.learning.test_generated_models import are_close, take_autograd_step, take_step
from torch import nn

from orbitsplit.learning import kernels
from orbitsplit.learning.models.stages import Division
from orbitsplit.learning.models.torch_model import TracedModel
from orbitsplit.learning.models.torch_stage import TorchStage
from orbitsplit.user_code.factories import load_factory

pytestmark = pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled")

SHAPE = (4, 6, 5)
SOURCE = """
import random
import torch
from torch import nn
from torch.nn import functional as F

SCALE = 0.5
CALLS = []

def swish(x, scale=1):
    return x * torch.sigmoid(scale * x)

class Unit(nn.Sequential):
    def __init__(self):
        super().__init__(nn.Conv2d(4, 4, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))

class AlwaysTraining(nn.Sequential):
    def train(self, mode=True):
        return super().train(True)

class Block(nn.Module):
    depth = 2

    def __init__(self):
        super().__init__()
        self.conv, self.other = nn.Conv2d(4, 4, 3, padding=1), nn.Conv2d(4, 1, 1)
        self.norm, self.relu, self.linear = nn.BatchNorm2d(4), nn.ReLU(True), nn.Linear(4, 4)
        self.branches = nn.ModuleList(nn.Conv2d(4, size, size, padding="same") for size in (1, 3))
        self.body = nn.Sequential(nn.Conv2d(4, 4, 1), nn.GroupNorm(2, 4), nn.Tanh())
        self.unit, self.shortcut, self.gain = Unit(), None, nn.Parameter(torch.ones(()))
        self.dropout, self.unregistered = nn.Dropout(), [nn.Dropout()]
        self.always, self.hooked = AlwaysTraining(nn.Dropout()), nn.Tanh()
        self.hooked.register_forward_hook(lambda module, inputs, output: 2 * output)

    @property
    def noise(self):
        return random.random()

    def add_one(self, x):
        return x + 1

    def forward(self, x):
        {}
"""
STATIC_BODIES = [
    "y = self.norm(self.conv(x)); y += x; return self.relu(y)",
    "y = self.conv(x); z = y; self.relu(y); return z + x",  # `z` is modified too
    "y = self.conv(x); return y + self.relu(y)",
    "y = self.conv(x); z = y * 2; F.leaky_relu(y, 0.2, inplace=True); return z - y",
    "y = self.norm(self.conv(x)); return F.max_pool2d(y.relu() + y, kernel_size=2)",
    "return (1 - swish(self.conv(x), scale=SCALE)) / 3 + -self.add_one(x) - 2",
    "return x * self.linear(x.mean((-1, -2))).sigmoid()[..., None, None]",
    "return x + self.linear(torch.mean(x, dim=[2, 3])).unsqueeze(-1).unsqueeze(3)",
    "n, c, _, _ = x.shape; y = F.adaptive_max_pool2d(x, 1).squeeze(-1).squeeze(-1)\n"
    "return x * self.linear(y).view(n, c, 1, 1).expand_as(x)",
    "return torch.mul(self.other(x).sigmoid(), x) * x.mean((2, 3), keepdim=True) * x",
    "return torch.cat((self.branches[0](x), x, self.branches[-1](x)), dim=1)",
    "return torch.cat([branch(x) for branch in self.branches], 1).flatten(1)",
    "for index, layer in enumerate(self.body):\n"
    "    x = layer(x) + x if index < self.depth else layer(x)\nreturn x",
    "if self.shortcut is not None or not self.body:\n    print(x)\nreturn self.body[:2](x) + x",
    "return self.unit(x).contiguous().view(x.size(0), -1)",
    "return self.unit(x).reshape(-1, 24)",
    "return F.max_pool2d(self.conv(x).view(-1, 4, 5, 6).relu(), 2)",
    "y, gate = self.conv(x).chunk(2, dim=1); return y * gate.sigmoid() + x[:, 1:-1]",
    "y = self.conv(x).mean(3); peak, _ = torch.max(y, dim=2); return peak + y.mean(-1)",
    "return self.conv(x).flatten(2).amax(-1) * x.view(x.shape[0], 4, -1).max(2).values",
    "y = F.hardtanh(x, -0.1, 0.1); return y.amax((2, 3)) + y.amax(2).mean(2) + y.amax(3).mean(2)",
    "y = F.relu6(x * 90) + x * 0; return x * y.max(1, keepdim=True)[0] * y.amax(1, True)",
    "return x - self.conv(x).mean(1, keepdim=True) + x.mean(2, True) * x.mean(3)[..., None]",
]
OTHER_BODIES = [
    "with torch.no_grad():\n    y = self.conv(x)\nreturn x + y",
    "torch.set_grad_enabled(True); return self.conv(x)",
    "return x + self.conv(x).detach()",
    "return self.conv(x) if self.training else x",
    "return self.conv(x) if x.size(0) > 1 else x",
    "return self.conv(x) / x.shape[0]",
    "return self.conv(x) if x.sum() > -1e9 else x",
    "return self.conv(x) * random.random()",
    "return self.conv(x) * self.noise",
    "return self.conv(x) * self.gain",
    "self.conv.bias.data.zero_(); return self.conv(x)",
    "self.last = 1; return self.conv(x)",
    "CALLS.append(1); return self.conv(x)",
    "if not self.depth:\n    global SCALE\nSCALE = 2; return self.conv(x)",
    "return self.conv(self.conv(x))",
    "self.norm(x); return self.conv(x)",  # updates the statistics
    "y = self.conv(x); z = y.view(-1, 120); self.relu(y); return z",
    "y = self.conv(x); z = self.dropout(y); self.relu(z); return y + z",
    "return F.dropout(self.conv(x))",  # also in evaluation
    "return self.unregistered[0](self.conv(x))",
    "return self.always(self.conv(x))",
    "return self.hooked(self.conv(x))",
    "return torch.cat([x, self.conv(x)], 2)",
    "return torch.add(x, self.conv(x), alpha=2)",
    "return self.conv(x).mean((1, 2))",
    "return self.conv(x).mean(1).unsqueeze(1)",
    "return x - self.conv(x).mean(0, keepdim=True)",
    "return x * self.conv(x).max(1, keepdim=True).indices",
    "return self.conv(x).mean((2, 3), keepdim=True).squeeze()",  # drops the axis of a single clip
    "y = self.conv(x); self.relu(y[:, :2]); return y",
    "return self.conv(x)[:, :, 1:]",
    "return self.conv(x).view(-1, 6, 4, 5)",
    "return F.max_pool2d(self.conv(x), 2, 2, 0, 1, True)",  # `ceil_mode`
]


@pytest.fixture
def create_model(tmp_path):
    def create(body):
        path = tmp_path / "block.py"
        path.write_text(SOURCE.format(body.replace("\n", "\n        ")))
        torch.manual_seed(0)
        block = load_factory(f"{path}:Block")()
        head = nn.Linear(block(torch.zeros(2, *SHAPE))[0].numel(), 3)
        return nn.Sequential(nn.Conv2d(4, 4, 1), block, nn.Flatten(), head)

    return create


def split_model(model, cut=1):
    return TracedModel(model, cut, SHAPE, 3).split(Division(True, True))


def uses_pytorch(split):
    return any(isinstance(stage, TorchStage) for stage in split.front.stages + split.back.stages)


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("body", STATIC_BODIES)
def test_a_static_forward_runs_on_kernels_and_equals_autograd(create_model, body, cut):
    model = create_model(body)
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    reference = copy.deepcopy(model).double()
    for parameter in reference.parameters():
        parameter.grad = torch.zeros_like(parameter)  # Most are unused.
    split = split_model(model, cut)
    assert not uses_pytorch(split)
    expected = take_autograd_step(reference, images, gradient)
    assert are_close(take_step(split, images, gradient, 2), expected, 1e-5)


@pytest.mark.parametrize("body", OTHER_BODIES)
def test_any_other_forward_runs_in_pytorch(create_model, body):
    assert uses_pytorch(split_model(create_model(body)))


def test_a_source_that_has_changed_since_its_import_is_not_used(create_model, tmp_path):
    model, path = create_model("return self.conv(x) * 2"), tmp_path / "block.py"
    assert not uses_pytorch(split_model(model))
    path.write_text(path.read_text().replace("(x) * 2", "(x) * 3"))
    assert uses_pytorch(split_model(model))


def test_a_graph_draws_the_masks_of_pytorch(create_model):
    model = create_model("return F.dropout(self.conv(x), 0.2, self.training) + self.dropout(x)")
    traced = TracedModel(model.insert(2, nn.Dropout2d()), 1, SHAPE, 3)
    native, plain = (traced.split(Division(is_fast, is_fast)) for is_fast in (True, False))
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    assert not uses_pytorch(native)
    assert are_close(*(take_step(split, images, gradient, 1) for split in (native, plain)), 1e-5)


def test_a_graph_that_other_code_can_reach_runs_in_pytorch(create_model):
    model = create_model("return self.conv(x) * self.depth")
    model[2].register_forward_hook(lambda *_: None)
    assert TracedModel(model, 1, SHAPE, 3).allows_kernels
    model[2].register_forward_hook(lambda *_, block=model[1]: None)
    assert not TracedModel(model, 1, SHAPE, 3).allows_kernels
