"""Layers as users write them. Each maps 8 x 12 x 10 images to images or vectors."""

import logging
import math

import torch
from torch import nn
from torch.nn import functional

LOGGER = logging.getLogger(__name__)


def create_convolution(**keywords):
    return nn.Conv2d(8, 8, 3, **{"padding": 1} | keywords)


def set_attributes(module, **values):
    for name, value in values.items():
        setattr(module, name, value)
    return module


class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv, self.norm = create_convolution(bias=False), nn.BatchNorm2d(8)


class BasicBlock(Block):
    def forward(self, x):
        out = self.norm(self.conv(x))
        out += x
        return functional.relu(out, inplace=True)


class LeNet(Block):
    def forward(self, x):
        x = functional.max_pool2d(functional.relu(self.conv(x)), 2)
        return x.view(x.size(0), -1)


class SqueezeExcitation(nn.Module):
    def __init__(self):
        super().__init__()
        self.gate = nn.Sequential(nn.Linear(8, 2), nn.ReLU(True), nn.Linear(2, 8), nn.Sigmoid())

    def forward(self, x):
        clip_count, channel_count, _, _ = x.size()
        gate = self.gate(functional.adaptive_avg_pool2d(x, 1).view(clip_count, channel_count))
        return x * gate.view(clip_count, channel_count, 1, 1).expand_as(x)


class SpatialAttention(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = nn.Conv2d(2, 1, (4, 7), padding="same")

    def forward(self, x):
        summary = torch.cat([x.mean(1, keepdim=True), x.max(1, keepdim=True)[0]], dim=1)
        return x * self.conv(summary).sigmoid()


class ConvNext(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv, self.scale = nn.Conv2d(8, 8, 7, 1, 3, groups=8), nn.Parameter(torch.ones(8))
        self.mlp = nn.Sequential(nn.LayerNorm(8), nn.Linear(8, 16), nn.GELU(), nn.Linear(16, 8))

    def forward(self, x):
        return x + (self.scale * self.mlp(self.conv(x).permute(0, 2, 3, 1))).permute(0, 3, 1, 2)


class ChannelShuffle(Block):
    def forward(self, x):
        n, c, h, w = x.shape
        return self.conv(x.view(n, 2, c // 2, h, w).transpose(1, 2).contiguous().view(n, c, h, w))


class Inception(nn.Module):
    def __init__(self):
        super().__init__()
        self.branches = nn.ModuleList(create_convolution(padding=d, dilation=d) for d in (1, 2))

    def forward(self, x):
        outputs = [functional.silu(branch(x)) for branch in self.branches]
        return torch.cat([*outputs, functional.avg_pool2d(x, [3, 3], stride=1, padding=1)], 1)


class UNet(Block):
    def forward(self, x):
        coarse = functional.mish(self.conv(functional.max_pool2d(x, 3, 2, ceil_mode=True)))
        return x + functional.interpolate(coarse, x.shape[2:], mode="bilinear")


class StandardizedConvolution(nn.Conv2d):
    def forward(self, x):
        weight = self.weight - self.weight.mean((1, 2, 3), keepdim=True)
        return functional.conv2d(x, weight / weight.std(), self.bias, padding=1)


class BinaryConvolution(Block):
    def forward(self, x):
        weight = self.conv.weight
        return functional.conv2d(x, weight + (0.1 * weight.sign() - weight).detach())


class RepeatedConvolution(Block):
    def forward(self, x):
        for _ in range(3):
            x = torch.tanh(self.norm(self.conv(x)))
        return x


class SelfAttention(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder = nn.TransformerEncoderLayer(8, 2, 16, dropout=0, batch_first=True)
        self.position = nn.Parameter(torch.randn(120, 8))

    def forward(self, x):
        return self.encoder(x.flatten(2).transpose(1, 2) + self.position).mean(1)


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm = nn.LSTM(96, 6, batch_first=True, bidirectional=True)

    def forward(self, x):
        return self.lstm(x.flatten(1, 2).permute(0, 2, 1))[0][:, -1]


class GeneralizedMean(nn.Module):
    def __init__(self):
        super().__init__()
        self.power = nn.Parameter(torch.tensor([3.0]))

    def forward(self, x):
        x = functional.avg_pool2d(x.clamp(min=1e-6).pow(self.power), (x.size(-2), x.size(-1)))
        return x.pow(1 / self.power)


class ShapeCache(Block):
    def __init__(self):
        super().__init__()
        self.tables = {}

    def forward(self, x):
        LOGGER.debug("input of shape %s", x.shape)
        if x.shape not in self.tables:
            self.tables[x.shape] = torch.arange(x.shape[-1]) / math.pi
        self.last_output = self.conv(x + self.tables[x.shape])
        return self.last_output


class FrequencyMask(Block):
    def forward(self, x):
        x = self.conv(x)
        if self.training:
            x[:, :, 2:4] = 0
        return x


class CropInTraining(nn.Module):
    def forward(self, x):
        return x[..., :5] if self.training else x


class FrozenGate(Block):
    def forward(self, x):
        with torch.no_grad():
            gate = self.conv(x).sigmoid()
        return x * gate


class PoolingOverWidth(nn.Module):
    def forward(self, x):
        return functional.avg_pool2d(x, x.size(3))


class RootMeanSquare(nn.Module):
    def forward(self, x):
        return x[:, :, :, :2].pow(2).mean(3, keepdim=True).sqrt()


class Squeeze(nn.Module):
    def forward(self, x):
        return functional.adaptive_avg_pool2d(x, 1).squeeze()


class EvaluationCache(Block):
    cache = None

    def train(self, mode=True):
        self.cache = None if mode else self.cache
        return super().train(mode)

    def forward(self, x):
        if self.training or self.cache is None:
            self.cache = self.conv.weight * 2
        return functional.conv2d(x, self.cache)


class ClippedWeights(Block):
    def forward(self, x):
        for parameter in self.conv.parameters():
            parameter.data.clamp_(-0.115, 0.115)
        return self.conv(x)


class MeanTeacher(Block):
    def __init__(self):
        super().__init__()
        self.teacher = create_convolution(bias=False).requires_grad_(False)

    def forward(self, x):
        if self.training:
            self.teacher.weight.data.lerp_(self.conv.weight.data, 0.01)
        return self.conv(x) + self.teacher(x)


class Spectrum(Block):
    def forward(self, x):
        return torch.fft.rfft(self.norm(self.conv(x))).real


class WriteThroughView(Block):
    def forward(self, x):
        x = self.conv(x)
        x.view(len(x), -1)[:, :50] *= 2
        return x


class SwallowedError(Block):
    def forward(self, x):
        try:
            return x.as_strided(x.shape, (960, 120, 10, 1))
        except BaseException:
            return x * 1.001


class FlatGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, x):
        return x.clone()

    @staticmethod
    def backward(context, gradient):
        return -gradient.view(len(gradient), -1).view(gradient.shape)


class GradientReversal(Block):
    def forward(self, x):
        return self.conv(FlatGradient.apply(x))


class LateBranch(Block):
    """Leaves the kernels at a step that the check at the start does not reach."""

    def forward(self, x):
        x = self.norm(self.conv(x))
        is_late = self.norm.num_batches_tracked > 1
        return x.as_strided(x.shape, (960, 120, 10, 1)) if is_late else x


class ScaleNeighbor(nn.Module):
    def __init__(self, neighbor):
        super().__init__()
        self.get_neighbor = lambda: neighbor

    def forward(self, x):
        return x + 1e-2 * self.get_neighbor().bias.sum()


def create_exposed_layer():
    convolution = create_convolution()
    return nn.Sequential(convolution, ScaleNeighbor(convolution))


# These never leave the kernels' path.
LAYERS = {
    **{
        layer_type.__name__: layer_type
        for layer_type in (
            BasicBlock, LeNet, SqueezeExcitation, SpatialAttention, ConvNext, ChannelShuffle,
            Inception, UNet, BinaryConvolution, RepeatedConvolution, GeneralizedMean, ShapeCache,
            FrequencyMask, FrozenGate, PoolingOverWidth, Squeeze, EvaluationCache,
        )
    },
    "standardized": lambda: StandardizedConvolution(8, 8, 3),
    "crop": lambda: nn.Sequential(CropInTraining(), create_convolution(), nn.AdaptiveAvgPool2d(2)),
    "masked_nan": lambda: nn.Sequential(nn.ReLU(), RootMeanSquare()),
    "reassigned_stride": lambda: set_attributes(create_convolution(stride=2), stride=1),
    "reassigned_padding": lambda: set_attributes(create_convolution(), dilation=[2], padding=2),
    "reassigned_weight": lambda: set_attributes(
        create_convolution(), weight=nn.Parameter(torch.randn(8, 8, 1, 2) / 4)
    ),
    "reflection": lambda: create_convolution(padding_mode="reflect"),
    "transposed": lambda: nn.Sequential(nn.ConvTranspose2d(8, 4, 2, 2), nn.PReLU(4)),
    "exposed": create_exposed_layer,
}  # fmt: skip
LAYERS |= {
    layer_type.__name__: layer_type
    for layer_type in (
        SelfAttention, Recurrent, ClippedWeights, MeanTeacher, Spectrum, WriteThroughView,
        SwallowedError, GradientReversal, LateBranch,
    )
}  # fmt: skip


def create_model(name, class_count):
    layers = [nn.Conv2d(2, 8, 3, padding=1), LAYERS[name](), nn.Flatten()]
    feature_count = nn.Sequential(*layers).eval()(torch.zeros(2, 2, 12, 10)).shape[1]
    if name == "Squeeze":
        del layers[-1]
    return nn.Sequential(*layers, nn.Linear(feature_count, class_count))
