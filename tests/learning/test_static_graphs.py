"""A `forward` becomes a graph of kernels only if it is one, and then equals autograd.

The split model is taken without the check that `run` makes, whose fallback would hide an error.
"""

import copy
import cProfile
import math
import pickle
import signal
import subprocess
import sys
import time

import pytest
import torch
from tests.learning.test_generated_models import (
    Block,
    are_close,
    create_stage,
    list_reasons,
    list_torch_operators,
    split_model,
    take_autograd_step,
    take_step,
)
from tests.user_code.factory_loading import load_factory
from torch import nn

from orbitsplit.errors import JobError
from orbitsplit.learning import kernels
from orbitsplit.learning.executor.dropout import equals_pytorch
from orbitsplit.learning.executor.stage import TiledStage
from orbitsplit.learning.models import torch_saved_tensors
from orbitsplit.learning.models.portability import pickle_model
from orbitsplit.learning.models.stages import Division
from orbitsplit.learning.models.torch_model import TracedModel

pytestmark = [
    pytest.mark.skipif(not kernels.is_available(), reason="the module is not compiled"),
    pytest.mark.filterwarnings("ignore:`torch.jit.script` is deprecated"),
]

SHAPE = (4, 6, 5)
SOURCE = """
import datetime, os, random, time
import numpy as np
import torch
from torch import nn
from torch.nn import functional as F
from torch.utils.checkpoint import checkpoint

SCALE = 0.5
CALLS = []

def swish(x, scale=1):
    return x * torch.sigmoid(scale * x)

@torch.jit.script
def scripted(x):
    return x * 2

class Reversal(torch.autograd.Function):
    @staticmethod
    def forward(context, x):
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        return -gradient

class Swish(torch.autograd.Function):
    @staticmethod
    def forward(context, x, gain=None):
        y = x * x.sigmoid()
        context.save_for_backward(x, y, gain)
        context.scale = 0.5
        return y

    @staticmethod
    def backward(context, gradient):
        x, y, gain = context.saved_tensors
        gradient = gradient * (y + x.sigmoid() * (1 - y)) * context.scale
        return gradient, None if gain is None else gradient * gain

def define(forward, backward):
    methods = {{"forward": staticmethod(forward), "backward": staticmethod(backward)}}
    return type("Custom", (torch.autograd.Function,), methods).apply

def save_input(context, x):
    context.x = x
    return x.tanh()

def mask_gradient(context, gradient):
    gradient = gradient.clone()
    gradient[context.x.abs() > 0.5] = 0
    gradient[:, 1] *= 2
    return gradient

clip_gradient = define(lambda _, x: x, lambda _, gradient: gradient.clamp(-0.01, 0.01))
stop_gradient = define(lambda _, x: x.view_as(x), lambda _, gradient: None)
straight_through = define(save_input, mask_gradient)
offset_gradient = define(lambda _, x: x + 1, lambda _, gradient: gradient + 1)
add_noise = define(lambda _, x: x + 1, lambda _, gradient: gradient + torch.rand(gradient.shape))
normalize_gradient = define(lambda _, x: x + 1, lambda _, g: g / g.norm().item())
count_gradients = define(lambda _, x: x + 1, lambda _, g: CALLS.append(1) or g)
time_gradient = define(lambda _, x: x + 1, lambda _, g: g * os.path.exists("/"))
modify_input = define(save_input, lambda context, g: g * context.x.mul_(2))
clamp_in_place = define(lambda _, x: x + 1, lambda _, gradient: gradient.clamp_(-9, 9))
split_sign = define(lambda _, x: (x + 1, -x), lambda _, first, second: first + second)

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
        self.register_buffer("average", torch.zeros(()))
        self.register_buffer("window", torch.arange(5.0), persistent=False)
        self.gru, self.lstm = nn.GRU(4, 3, 2, bidirectional=True), nn.LSTM(4, 3, batch_first=True)
        self.encoder = nn.TransformerEncoderLayer(4, 2, 8, 0, batch_first=True)
        self.temporal, self.tied = nn.Conv1d(4, 6, 3, 2, 2, 2, 2), nn.Linear(4, 4)
        tracked = nn.Sequential(nn.Conv2d(4, 4, 1), nn.BatchNorm2d(4))
        self.tracked = nn.Sequential(nn.ReLU(inplace=True), tracked)
        self.tied.weight = self.linear.weight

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
    "with torch.no_grad():\n    y = self.conv(x)\nreturn x + y",
    "return x + self.conv(x).detach()",
    "return self.conv(x) if self.training else x",
    "return self.conv(x) if x.size(0) > 4 else x",
    "return self.conv(x) / x.shape[0] * self.gain * self.window",
    "return self.conv(self.conv(x))",
    "self.norm(x); return self.conv(x)",  # updates the statistics
    "return self.norm(self.conv(self.norm(x)))",
    "return self.hooked(self.conv(x))",
    "return torch.cat([x, self.conv(x)], 2)",
    "return torch.add(x, self.conv(x), alpha=2) + torch.mul(2, x) - torch.sub(1, x)",
    "return self.conv(x).mean((1, 2))",
    "return self.conv(x).mean(1).unsqueeze(1)",
    "return x - self.conv(x).mean(0, keepdim=True) + self.conv(x).sum() / 100",
    "return x * self.conv(x).max(1, keepdim=True).indices",
    "return self.conv(x)[:, :, 1:, ::2] + x[:, 0, None, :5, 1:4]",
    "return self.conv(x).view(-1, 6, 4, 5)",
    "return F.max_pool2d(self.conv(x), 2, 2, 0, 1, True)",  # `ceil_mode`
    "return F.pad(self.conv(x), (1, 0, 2, 1), value=0.5) + F.pad(x, (0, 1, 1, 2), 'reflect')",
    "y = self.conv(x); return torch.where(y > 0, y, x).exp() / (1 + x * x)",
    "return self.conv(x).roll(1, 0) + x[torch.arange(len(x)).flip(0)]",
    "y = self.conv(x).flatten(1); return y @ y.t() @ y / 100",
    "return F.conv2d(x, self.conv.weight * x.mean() - self.conv.weight.mean((1, 2, 3), True))",
    "return self.tied(self.linear(x.permute(0, 2, 3, 1)).tanh()).softmax(1)",
    "return self.gru(x.mean(2).permute(2, 0, 1))[0].transpose(0, 1)",
    "return self.lstm(x.mean(2).transpose(1, 2))[1][0][0]",
    "return self.encoder(x.flatten(2).mT)",
    "y = self.conv(x); return F.scaled_dot_product_attention(y, x, y, is_causal=True)",
    "y = self.conv(x); mask = torch.arange(36).view(6, 6) % 7 > torch.arange(6)[:, None] + 1\n"
    "return F.scaled_dot_product_attention(y, x, y, mask) * F.scaled_dot_product_attention(y[:, 0], x[:, 0], y[:, 1], mask)[:, None]",
    "return self.conv(x).as_strided((len(x), 7, 3), (120, 2, 1))",
    "return self.temporal(x.flatten(2)) ** 2",
    "return F.layer_norm(self.conv(x), (6, 5)) + F.instance_norm(x, weight=self.conv.bias)",
    "return torch.stack(self.conv(x).unbind(3), 1) * F.interpolate(x, (1, 1))[:, None, :, :, 0]",
    "return torch.zeros_like(x).add_(self.conv(x)) + self.window[2].item()",
    "y = self.conv(x); self.relu(y[:, :2]); return y",
    "y = x.new_zeros(x.shape); y[:, :2] = x[:, 2:]; y[:, 3] = self.conv(x)[:, 0]; return y",
    "y = self.conv(x); z = y * 2; y[:, :, 1:3] = 0; y[..., ::2] = self.gain; return y * z",
    "y = self.conv(x); y[1] += x[0]; y[:, 0, 1:3] *= 3; y[0, 0, 0, 0] = 1; return y",
    "y = self.conv(x); y.view(len(x), -1)[:, 7:50].zero_(); y.diagonal(0, 2, 3).fill_(2); return y",
    "y = self.conv(x); z = y[:, 1:]; z[..., :2] = x[:, :1, :, 3:]; return y",
    "y = self.conv(x); self.relu(y.flatten(1)); return y",
    "x[:, :, :2] = 0; return self.conv(x)",
    "y = x > 0; y[:, 0] = True; return self.conv(x) * y",
    "y = self.conv(x); return y / (y.square().mean(1, True) + self.gain).sqrt() / self.window.exp()",
    "return F.prelu(self.conv(x), self.conv.bias) * F.prelu(x.relu(), self.gain[None])",
    "return F.pad(self.conv(x), (2, 1, 0, 3), 'replicate') * F.pad(x, (1, 2, 2, 1), 'circular')",
    "return F.pad(self.conv(x).flatten(2), (3, 2), 'reflect')",
    "y = self.conv(x); return y * ((y > 0) & (x < 0.5)).view(len(x), -1).view(x.shape)",
    "y = self.conv(x); mask = (y > 0).long(); return y.gather(1, mask).clamp_(0.1) * y.std(1, True, True)",
    "y = self.conv(x); return F.interpolate(y.masked_fill(x > 0, 2).abs(), None, 2.0, 'bilinear')",
    "y = self.conv(x); return y.std(3) + y.var(-1, False) * y.std() + y.var((0, 2, 3), keepdim=True)[..., 0]",
    "y = self.conv(x); return y.mean(2) + (y * 0).std(2) + (y * 0 + 0.5)[..., :4, :].std(2)",
    "return Reversal.apply(self.conv(x)) + x",
    "y = self.conv(x); return Swish.apply(Swish.apply(y), self.gain) * y",
    "y = Swish.apply(self.conv(x)); Swish.apply(x); return y + Swish.apply(x.detach())",
    "y = self.conv(x); return clip_gradient(y) * y + stop_gradient(self.body(x))",
    "return self.relu(straight_through(self.conv(x)))",
    "return F.conv2d(x, straight_through(self.conv.weight * 5), Reversal.apply(self.conv.bias))",
]
OTHER_BODIES = [
    "return self.conv(x) if x.sum() > -1e9 else x",
    "return self.conv(x) * x.mean().item()",
    "return self.conv(x) * torch.tensor([x.detach().mean()])",
    "return self.conv(x) * float(x.detach().numpy().mean())",
    "return self.conv(x) * x.flatten().tolist()[0]",
    "return self.conv(x) * self.gain.item()",
    "return self.conv(x) * len(x[x > 0])",
    "return self.conv(x) * len(x.nonzero())",
    "try:\n    scale = x.mean().item()\nexcept BaseException:\n    scale = 1\nreturn x * scale",
    "return self.conv(x) * random.random()",
    "return self.conv(x) * np.random.rand()",
    "return self.conv(x) * np.random.default_rng().random()",
    "return self.conv(x) * torch.rand(()).item()",
    "return self.conv(x) * torch.rand((), generator=torch.Generator())",
    "torch.manual_seed(0); return self.dropout(x)",
    "return self.conv(x) * self.noise",
    "return self.conv(x) * (time.time() > 0)",
    "return self.conv(x) * (datetime.datetime.now().year > 0)",
    "return self.conv(x) * os.path.exists('/')",
    "return self.conv(x) * float(os.getenv('GAIN', 1))",
    "print(end=''); return self.conv(x)",
    "self.conv.bias.data.zero_(); return self.conv(x)",
    "self.conv.bias.data = self.conv.bias.data * 0.5; return self.conv(x)",
    "self.average.lerp_(x.detach().mean(), 0.1); return self.conv(x)",
    "self.average = self.average + 1; return self.conv(x)",
    "self.window += 1; return self.conv(x)",
    "return self.norm(x) + self.norm.running_mean.sum()",
    "return self.norm(x) * self.norm.num_batches_tracked",
    "self.last = x.detach(); return self.conv(x)",
    "CALLS.append(1); return self.conv(x)",
    "y = self.conv(x); z = y.view(-1, 120); self.relu(y); return z",
    "y = self.conv(x); z = y[:, 1:]; y[:, :2] = 0; return z",
    "y = self.conv(x); y.detach()[:, :2] = 0; return y",
    "y = self.conv(x); y.data[:, :2] = 0; return y",
    "y = self.conv(x); z = self.other(y); y.data.clamp_(-9, 9); return z",  # It has been saved.
    "y = self.conv(x).tanh(); z = y * 2; y.data[:, 0] = 0; return z",
    "y = self.conv(x); y[..., 1:] += y[..., :-1]; return y",  # PyTorch reads what it has written.
    "y = self.conv(x)\nwith torch.no_grad():\n    y.mul_(2)\nreturn y",
    "y = self.conv(x)\nif y.requires_grad:\n    y.register_hook(torch.neg)\nreturn y",
    "return self.conv(x)[:, 1:].as_strided((len(x), 7), (120, 2))",
    "return F.rrelu(self.conv(x), training=True)",
    "y = self.conv(x); y[..., :3].normal_(); return y",
    "return stop_gradient(offset_gradient(self.conv(x))) + x",  # PyTorch calls it with zeros.
    "return offset_gradient(self.conv(x)).zero_() + x",
    "return add_noise(self.conv(x))",
    "return normalize_gradient(self.conv(x))",
    "return count_gradients(self.conv(x))",
    "return time_gradient(self.conv(x))",
    "return modify_input(self.conv(x))",
    "return clamp_in_place(self.conv(x)) + x",  # PyTorch shares that gradient with `x`.
    "return torch.mul(*split_sign(self.conv(x)))",
    "return checkpoint(self.norm, x, use_reentrant=True)",
    "return checkpoint(self.norm, x, use_reentrant=False)",
    "return scripted(self.conv(x))",
    "with torch.autocast('cpu', torch.bfloat16):\n    return x + self.conv(x)",
    "return self.conv(x).double().exp().float()",
]
RANDOM_BODIES = [
    "return F.dropout(self.conv(x), 0.2, self.training) + self.dropout(x)",
    "return F.dropout(self.conv(x))",  # also in evaluation
    "return self.unregistered[0](self.conv(x))",
    "return self.always(self.conv(x))",
    "self.dropout(x); return self.dropout(self.conv(x).transpose(1, 3))",
    "return self.conv(x) * (torch.rand(len(x), 1, 1, 1) < 0.5) + torch.randn_like(x)",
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


@pytest.mark.parametrize("cut", [1, 2])
@pytest.mark.parametrize("body", STATIC_BODIES)
def test_a_static_forward_runs_on_kernels_and_equals_autograd(create_model, body, cut):
    model = create_model(body)
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    reference = copy.deepcopy(model).double()
    for parameter in reference.parameters():
        parameter.grad = torch.zeros_like(parameter)  # Most are unused.
    split = split_model(model, cut, SHAPE)
    expected = take_autograd_step(reference, images, gradient)
    assert are_close(take_step(split, images, gradient, 2), expected, 1e-5)
    assert not list_reasons(split)


@pytest.mark.parametrize("source", ["0", "x[: len(x) // 8]"])
def test_an_assignment_to_an_empty_slice_keeps_the_gradient(create_model, source):
    """Only batches below 8 clips have that slice, so the check of `run` need not see it."""
    model = create_model(f"y = self.conv(x); y[: len(x) // 8] = {source}; return y")
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    traced = TracedModel(model, 1, SHAPE, 3)
    assert traced.count_kernel_layers(8) == (1, 3)
    native, plain = (traced.split(Division(counts)) for counts in ((1, 3), (0, 0)))
    assert are_close(*(take_step(split, images, gradient, 1) for split in (native, plain)), 1e-5)


@pytest.mark.parametrize("axes", [(1, 2, 3), (2, 3), (3,)])
def test_a_constant_clip_has_a_deviation_of_exactly_zero(axes):
    stage = create_stage(Block(lambda _, inputs: inputs.std(axes, keepdim=True)), SHAPE)
    clips = torch.linspace(-20, 20, 64)[:, None].repeat(1, math.prod(SHAPE)).numpy()
    assert stage.has_plan(len(clips), False)
    assert not stage.evaluate(clips, {}).any()


@pytest.mark.parametrize(
    ("expression", "statement"),
    [
        ("self.conv(x).tanh()", "y *= 2"),
        ("self.linear(x[..., :4].clone())", "self.linear.weight.detach().mul_(2)"),  # on kernels
        ("self.conv(x).tanh()", "y = modify_input(y)"),  # in the backward pass
        ("self.conv(x).tanh()", "y *= 2; y = x * torch.autograd.grad(y.sum(), x)[0]"),
    ],
)
def test_a_rare_write_to_a_saved_tensor_fails_as_in_pytorch(create_model, expression, statement):
    model = create_model(f"y = {expression}\nif x.max() > 50:\n    {statement}\nreturn y")
    images, gradient = 1000 * torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    with pytest.raises(RuntimeError, match="inplace operation"):
        take_autograd_step(copy.deepcopy(model), images, gradient)
    traced = TracedModel(model, 1, SHAPE, 3)
    with pytest.raises(JobError, match="inplace operation"):
        take_step(traced.split(traced.propose_division(5)), images, gradient, 1)


@pytest.mark.parametrize("body", OTHER_BODIES)
def test_any_other_forward_runs_in_pytorch(create_model, body):
    model = create_model(body)
    state = copy.deepcopy(model.state_dict())
    traced = TracedModel(model, 1, SHAPE, 3)
    model.load_state_dict(state)
    assert traced.count_kernel_layers(2) == (1, 0)
    torch.testing.assert_close(model.state_dict(), state)


@pytest.mark.parametrize("body", RANDOM_BODIES)
def test_a_graph_draws_the_random_numbers_of_pytorch(create_model, body):
    traced = TracedModel(create_model(body).insert(2, nn.Dropout2d()), 1, SHAPE, 3)
    native, plain = (traced.split(Division(counts)) for counts in ((1, 4), (0, 0)))
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    assert are_close(*(take_step(split, images, gradient, 1) for split in (native, plain)), 1e-5)
    assert not list_reasons(native)


@pytest.mark.skipif(not torch_saved_tensors._get_hooks, reason="this PyTorch is too old")
@pytest.mark.parametrize(
    ("body", "call_count"),
    [
        ("y = self.tracked[1](x); y += x; return self.unit(y).view(len(x), -1)", 3),
        ("return self.body(self.dropout(self.body(x)))", 3),
        ("return self.body(x) + self.body(x[:, :, :1]) + self.body(x.mT.contiguous().mT)", 2),
        ("return self.body(x) + self.body(x.detach())", 2),
        ("y = self.body(x)\nwith torch.no_grad():\n    z = self.body(x)\nreturn y * z", 2),
        ("return self.body(x) + checkpoint(self.body, x * 2, use_reentrant=False)", 2),
        ("y = self.body(x); self.body[1].eps = 1; y = self.body(y); self.body[1].eps = 1e-5; return y", 2),
        ("y = self.tracked(x.clone()); return y", 2),  # It modifies its input.
        ("return self.tracked[1](x) + self.tracked[1](x * 2)", 3),
        ("y = self.body(x); weights = {'0.bias': self.conv.bias}\n"
         "return torch.func.functional_call(self.body, weights, y)", 2),
    ],
)  # fmt: skip
def test_static_submodules_of_other_code_run_on_kernels(
    create_model, monkeypatch, body, call_count
):
    model = create_model(f"x.sum().item(); {body}")
    model.extend([nn.BatchNorm1d(3), nn.Dropout(0.2), nn.Linear(3, 3)])
    traced = TracedModel(model, 1, SHAPE, 3)
    native, plain = (traced.split(each, True) for each in (traced.propose_division(2), Division()))
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    expected, calls, backward = take_step(plain, images, gradient, 1), [], TiledStage.backward
    monkeypatch.setattr(
        TiledStage, "backward", lambda *each: calls.append(each[0]) or backward(*each)
    )
    assert are_close(take_step(native, images, gradient, 1), expected, 1e-5)
    front_count = calls.count(native.front.stages[0])
    assert (len(calls) - front_count) / 2 == call_count  # The guard repeats the step of seed 0.


def test_only_an_evaluation_without_a_plan_may_modify_tensors(create_model):
    body = "if len(x) == 3:\n    self.average += 1\nreturn self.conv(x)"
    back = split_model(create_model(body), 1, SHAPE).back
    assert back.list_mutable_names([4, 5]) == []
    assert "1.average" in back.list_mutable_names([4, 3])


def test_a_mask_is_drawn_natively_and_a_profiler_changes_no_plan(create_model):
    with cProfile.Profile():
        split = split_model(create_model("return self.dropout(self.conv(x))"), 1, SHAPE)
    assert not list_reasons(split)
    assert list_torch_operators(split) == ([] if equals_pytorch() else ["bernoulli_"])


def test_a_signal_handler_changes_no_plan(create_model):
    model = create_model("return self.conv(x)")
    handler = signal.signal(signal.SIGPROF, lambda *_: time.process_time())
    signal.setitimer(signal.ITIMER_PROF, 1e-4, 1e-4)
    try:
        stage = split_model(model, 1, SHAPE).back.stages[0]
        assert all(stage.has_plan(count) for count in range(2, 12))
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        signal.signal(signal.SIGPROF, handler)


def test_a_lack_of_memory_selects_no_fallback(create_model):
    model = create_model("return self.conv(x) + torch.zeros(2**60 if len(x) == 3 else 1)[0]")
    with pytest.raises(MemoryError, match="for 3 clips"):
        split_model(model, 1, SHAPE).back.stages[0].has_plan(3)


def test_a_copy_of_a_model_keeps_its_plans(monkeypatch):
    layers = nn.Conv2d(4, 2, 1), nn.Dropout(), nn.Softplus(), nn.Flatten(), nn.Linear(60, 3)
    split = split_model(nn.Sequential(*layers), 1, SHAPE)
    images, gradient = torch.randn(5, *SHAPE).numpy(), torch.randn(5, 3).numpy()
    expected = take_step(split, images, gradient, 1)
    assert "softplus" in list_torch_operators(split)
    monkeypatch.delattr(TiledStage, "_create_plan")
    copied = pickle.loads(pickle_model(split).data)
    assert are_close(take_step(copied, images, gradient, 1), expected, 0)
    assert not list_reasons(copied)


def test_a_process_that_only_unpickles_a_model_computes_on_one_thread():
    split = split_model(nn.Sequential(nn.Conv2d(4, 2, 1), nn.Flatten(), nn.Linear(60, 3)), 1, SHAPE)
    script = "import pickle, sys, torch; torch.set_num_threads(2); pickle.load(sys.stdin.buffer)\n"
    script += "sys.exit(torch.get_num_threads() != 1)"
    subprocess.run([sys.executable, "-c", script], input=pickle_model(split).tobytes(), check=True)


def test_layers_that_code_without_a_graph_can_reach_run_in_pytorch(create_model):
    model = create_model("return self.conv(x) * self.depth")
    model[2].register_forward_hook(lambda *_: print(end=""))
    assert TracedModel(model, 1, SHAPE, 3).count_kernel_layers(2) == (1, 1)
    model[2].register_forward_hook(lambda *_, block=model[1]: None)
    assert TracedModel(model, 1, SHAPE, 3).count_kernel_layers(2) == (1, 0)


def test_a_plan_is_not_used_after_pytorch_has_changed_what_it_assumes(create_model):
    body = "if len(x) == 3:\n    self.depth = 5\nreturn self.conv(x) * self.depth"
    split = split_model(create_model(body), 1, SHAPE)
    images, gradient = torch.randn(4, *SHAPE).numpy(), torch.randn(4, 3).numpy()
    take_step(split, images, gradient, 1)
    assert not list_reasons(split)
    take_step(split, images[:3], gradient[:3], 1)
    with pytest.raises(JobError, match="attribute 'depth'"):
        take_step(split, images, gradient, 1)
