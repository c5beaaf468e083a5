"""Factories for `model.factory`, for model_benchmark.py. Each model's first child is its front."""

import itertools

import torch
from torch import Tensor, nn

InputShape = tuple[int, int, int]


def create_plain_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return blocks that match the convolution kernel, and a hidden layer."""
    channel_count, height, width = input_shape
    blocks = [
        nn.Sequential(nn.Conv2d(inputs, outputs, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))
        for inputs, outputs in ((channel_count, 16), (16, 32), (32, 48))
    ]
    return nn.Sequential(
        *blocks,
        nn.Flatten(),
        nn.Linear(48 * (height // 8) * (width // 8), 32),
        nn.ReLU(),
        nn.Linear(32, class_count),
    )


def create_batch_norm_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return 5x5 convolutions with BatchNorm."""
    channel_count, height, width = input_shape
    blocks = [
        nn.Sequential(
            nn.Conv2d(inputs, outputs, 5, padding=2, bias=False),
            nn.BatchNorm2d(outputs),
            nn.ReLU(),
            nn.MaxPool2d(2),
        )
        for inputs, outputs in ((channel_count, 16), (16, 32), (32, 32))
    ]
    return nn.Sequential(
        *blocks, nn.Flatten(), nn.Linear(32 * (height // 8) * (width // 8), class_count)
    )


def create_strided_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return strided convolutions with GELU."""
    channel_count, height, width = input_shape
    blocks = [
        nn.Sequential(nn.Conv2d(inputs, outputs, 3, stride=2, padding=1), nn.GELU())
        for inputs, outputs in ((channel_count, 16), (16, 32), (32, 64))
    ]
    return nn.Sequential(
        *blocks, nn.Flatten(), nn.Linear(64 * (height // 8) * (width // 8), class_count)
    )


class ResidualBlock(nn.Module):
    """Adds two convolutions with GroupNorm to the input."""

    def __init__(self, channel_count: int) -> None:
        super().__init__()
        self.body = nn.Sequential(
            nn.Conv2d(channel_count, channel_count, 3, padding=1, bias=False),
            nn.GroupNorm(4, channel_count),
            nn.ReLU(),
            nn.Conv2d(channel_count, channel_count, 3, padding=1, bias=False),
            nn.GroupNorm(4, channel_count),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        return nn.functional.relu(inputs + self.body(inputs))


def create_residual_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return two residual blocks, each after a strided convolution."""
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(input_shape[0], 16, 3, stride=2, padding=1), nn.ReLU()),
        ResidualBlock(16),
        nn.Sequential(nn.Conv2d(16, 32, 3, stride=2, padding=1), nn.ReLU()),
        ResidualBlock(32),
        nn.AdaptiveAvgPool2d(2),
        nn.Flatten(),
        nn.Linear(128, class_count),
    )


def create_perceptron(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a small multilayer perceptron with LayerNorm and dropout."""
    channel_count, height, width = input_shape
    return nn.Sequential(
        nn.Sequential(nn.Flatten(), nn.Linear(channel_count * height * width, 48), nn.Tanh()),
        nn.LayerNorm(48),
        nn.Linear(48, 64),
        nn.GELU(),
        nn.Dropout(0.1),
        nn.Linear(64, class_count),
    )


def create_mixed_pooling_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return 3x3 convolutions with BatchNorm, maximum and average pooling, and dropout."""

    def create_block(inputs: int, outputs: int, pooling: nn.Module) -> nn.Sequential:
        convolution = nn.Conv2d(inputs, outputs, 3, padding=1)
        return nn.Sequential(convolution, nn.BatchNorm2d(outputs), nn.ReLU(), pooling)

    return nn.Sequential(
        create_block(input_shape[0], 16, nn.MaxPool2d(2)),
        create_block(16, 32, nn.AvgPool2d(2)),
        create_block(32, 64, nn.MaxPool2d(2)),
        nn.AdaptiveAvgPool2d(2),
        nn.Flatten(),
        nn.Dropout(0.2),
        nn.Linear(256, class_count),
    )


class InvertedResidualBlock(nn.Module):
    """Expands the channels, filters each on its own, and projects them."""

    def __init__(self, input_count: int, output_count: int, stride: int) -> None:
        super().__init__()
        count = 3 * input_count
        self.has_shortcut = stride == 1 and input_count == output_count
        self.body = nn.Sequential(
            nn.Conv2d(input_count, count, 1, bias=False),
            nn.BatchNorm2d(count),
            nn.SiLU(),
            nn.Conv2d(count, count, 3, stride, padding=1, groups=count, bias=False),
            nn.BatchNorm2d(count),
            nn.SiLU(),
            nn.Conv2d(count, output_count, 1, bias=False),
            nn.BatchNorm2d(output_count),
        )

    def forward(self, inputs: Tensor) -> Tensor:
        return inputs + self.body(inputs) if self.has_shortcut else self.body(inputs)


def create_inverted_residual_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return inverted residual blocks, with depthwise convolutions, BatchNorm and SiLU."""
    stem = nn.Conv2d(input_shape[0], 16, 3, stride=2, padding=1, bias=False)
    return nn.Sequential(
        nn.Sequential(stem, nn.BatchNorm2d(16), nn.SiLU()),
        InvertedResidualBlock(16, 24, 2),
        InvertedResidualBlock(24, 24, 1),
        InvertedResidualBlock(24, 40, 2),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(40, class_count),
    )


class GatedBlock(nn.Module):
    """A convolution whose channels are scaled by squeeze-and-excitation."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        self.convolution = nn.Conv2d(input_count, output_count, 3, padding=1)
        self.normalization = nn.BatchNorm2d(output_count)
        self.squeeze = nn.Linear(output_count, output_count // 4)
        self.excitation = nn.Linear(output_count // 4, output_count)

    def forward(self, inputs: Tensor) -> Tensor:
        values = self.normalization(self.convolution(inputs)).relu()
        gate = self.excitation(self.squeeze(values.mean((2, 3))).relu()).sigmoid()
        return nn.functional.max_pool2d(values * gate[:, :, None, None], 2)


def create_gated_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a strided 5x5 convolution and two blocks with squeeze-and-excitation."""
    stem = nn.Conv2d(input_shape[0], 12, 5, stride=2, padding=2)
    return nn.Sequential(
        nn.Sequential(stem, nn.BatchNorm2d(12), nn.LeakyReLU(0.1)),
        GatedBlock(12, 24),
        GatedBlock(24, 48),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(48, class_count),
    )


class RecurrentHead(nn.Module):
    """Runs a GRU over the columns of an image. No kernel computes it."""

    def __init__(self, feature_count: int, state_count: int) -> None:
        super().__init__()
        self.cell = nn.GRU(feature_count, state_count, batch_first=True)

    def forward(self, inputs: Tensor) -> Tensor:
        return self.cell(inputs.flatten(1, 2).transpose(1, 2))[0].mean(1)


def create_recurrent_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a convolution followed by a GRU."""
    channel_count, height, _ = input_shape
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(channel_count, 8, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)),
        RecurrentHead(8 * (height // 2), 96),
        nn.Linear(96, class_count),
    )


class LstmHead(nn.Module):
    """Returns the last output of an LSTM over the frames."""

    def __init__(self, feature_count: int, state_count: int) -> None:
        super().__init__()
        self.cell = nn.LSTM(feature_count, state_count, batch_first=True)

    def forward(self, inputs: Tensor) -> Tensor:
        return self.cell(inputs.mT)[0][:, -1]


def create_lstm_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a projection of the bands followed by an LSTM."""
    channel_count, height, _ = input_shape
    return nn.Sequential(
        nn.Sequential(nn.Flatten(1, 2), nn.Conv1d(channel_count * height, 32, 1), nn.ReLU()),
        LstmHead(32, 96),
        nn.Linear(96, class_count),
    )


class AttentionBlock(nn.Module):
    """A pre-activation residual block with channel and spatial attention (CBAM)."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        self.first_norm = nn.BatchNorm2d(input_count)
        self.first = nn.Conv2d(input_count, output_count, 3, stride=2, padding=1, bias=False)
        self.second_norm = nn.BatchNorm2d(output_count)
        self.second = nn.Conv2d(output_count, output_count, 3, padding=1, bias=False)
        self.projection = nn.Conv2d(input_count, output_count, 1)
        self.channel_gate = nn.Sequential(
            nn.Conv2d(output_count, 8, 1), nn.ReLU(), nn.Conv2d(8, output_count, 1), nn.Sigmoid()
        )
        self.spatial_gate = nn.Conv2d(2, 1, 3, padding=1)

    def forward(self, inputs: Tensor) -> Tensor:
        values = self.first(nn.functional.elu(self.first_norm(inputs)))
        values = self.second(nn.functional.elu(self.second_norm(values)))
        values = values * self.channel_gate(nn.functional.adaptive_avg_pool2d(values, 1))
        summary = [values.mean(dim=1, keepdim=True), values.amax(dim=1, keepdim=True)]
        values = values * torch.sigmoid(self.spatial_gate(torch.cat(summary, dim=1)))
        return values + self.projection(nn.functional.avg_pool2d(inputs, 2))


def create_attention_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a convolution and two `AttentionBlock`s."""
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(input_shape[0], 20, 3, padding=1), nn.ELU(), nn.MaxPool2d(2)),
        AttentionBlock(20, 32),
        AttentionBlock(32, 48),
        nn.AdaptiveMaxPool2d(1),
        nn.Flatten(),
        nn.Dropout(0.1),
        nn.Linear(48, class_count),
    )


class ConvolutionBlock(nn.Module):
    """A convolution with BatchNorm, which the mean of maximum and average pooling follows."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        self.convolution = nn.Conv2d(input_count, output_count, 3, padding=1, bias=False)
        self.normalization = nn.BatchNorm2d(output_count)

    def forward(self, inputs: Tensor) -> Tensor:
        values = nn.functional.relu(self.normalization(self.convolution(inputs)))
        return (nn.functional.max_pool2d(values, 2) + nn.functional.avg_pool2d(values, 2)) / 2


class EventHead(nn.Module):
    """Averages each time step's logits with learned weights, as in sound event detection."""

    def __init__(self, channel_count: int, class_count: int) -> None:
        super().__init__()
        self.attention = nn.Conv1d(channel_count, class_count, 1)
        self.classifier = nn.Conv1d(channel_count, class_count, 1)

    def forward(self, inputs: Tensor) -> Tensor:
        steps = nn.functional.dropout(inputs.mean(2), 0.1, self.training)
        weights = torch.softmax(torch.tanh(self.attention(steps)), dim=-1)
        return (weights * self.classifier(steps)).sum(-1)


def create_event_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return three `ConvolutionBlock`s and an `EventHead`."""
    widths = [input_shape[0], 12, 28, 56]
    blocks = [ConvolutionBlock(*pair) for pair in itertools.pairwise(widths)]
    return nn.Sequential(*blocks, EventHead(widths[-1], class_count))


def create_large_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a model with 2.4 million parameters on 32x32 inputs, most in one linear layer."""
    channel_count, height, width = input_shape
    blocks = [
        nn.Sequential(nn.Conv2d(inputs, outputs, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2))
        for inputs, outputs in ((channel_count, 16), (16, 64))
    ]
    hidden = nn.Linear(64 * (height // 4) * (width // 4), 576)
    return nn.Sequential(*blocks, nn.Flatten(), hidden, nn.ReLU(), nn.Linear(576, class_count))


class BasicBlock(nn.Module):
    """The block of ResNet-18."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        stride = output_count // input_count
        self.body = nn.Sequential(
            nn.Conv2d(input_count, output_count, 3, stride, padding=1, bias=False),
            nn.BatchNorm2d(output_count),
            nn.ReLU(inplace=True),
            nn.Conv2d(output_count, output_count, 3, padding=1, bias=False),
            nn.BatchNorm2d(output_count),
        )
        self.shortcut = nn.Sequential()
        if stride > 1:
            self.shortcut.append(nn.Conv2d(input_count, output_count, 1, stride, bias=False))
            self.shortcut.append(nn.BatchNorm2d(output_count))

    def forward(self, inputs: Tensor) -> Tensor:
        return nn.functional.relu(self.body(inputs) + self.shortcut(inputs))


def create_resnet_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return ResNet-18."""
    stem = nn.Conv2d(input_shape[0], 64, 7, stride=2, padding=3, bias=False)
    widths = [64, 64, 64, 128, 128, 256, 256, 512, 512]
    return nn.Sequential(
        nn.Sequential(stem, nn.BatchNorm2d(64), nn.ReLU(inplace=True), nn.MaxPool2d(3, 2, 1)),
        *[BasicBlock(*pair) for pair in itertools.pairwise(widths)],
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(512, class_count),
    )


def create_frozen_resnet_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return ResNet-18, of which only the last layer is trained."""
    model = create_resnet_model(input_shape, class_count)
    model[:-1].requires_grad_(False)
    return model


class DenseLayer(nn.Module):
    """Appends 12 channels to its input, as in DenseNet."""

    def __init__(self, channel_count: int) -> None:
        super().__init__()
        convolution = nn.Conv2d(channel_count, 12, 3, padding=1, bias=False)
        self.body = nn.Sequential(nn.BatchNorm2d(channel_count), nn.ReLU(), convolution)

    def forward(self, inputs: Tensor) -> Tensor:
        return torch.cat([inputs, self.body(inputs)], 1)


def create_dense_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return two blocks of three `DenseLayer`s."""
    return nn.Sequential(
        nn.Conv2d(input_shape[0], 16, 3, 2, 1),
        *map(DenseLayer, (16, 28, 40)),
        nn.Conv2d(52, 32, 1),
        nn.AvgPool2d(2),
        *map(DenseLayer, (32, 44, 56)),
        nn.AdaptiveAvgPool2d(1),
        nn.Flatten(),
        nn.Linear(68, class_count),
    )


class TaggingHead(nn.Module):
    """Adds the maximum and the mean over time, before two linear layers."""

    def __init__(self, class_count: int) -> None:
        super().__init__()
        self.hidden, self.output = nn.Linear(64, 64), nn.Linear(64, class_count)

    def forward(self, inputs: Tensor) -> Tensor:
        steps = inputs.mean(2)
        values = self.hidden(steps.max(2)[0] + steps.mean(2)).relu()
        return self.output(nn.functional.dropout(values, 0.5, self.training))


def create_tagging_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return 5x5 convolutions with BatchNorm, average pooling and dropout."""
    blocks = [
        nn.Sequential(
            nn.Conv2d(inputs, outputs, 5, padding=2, bias=False),
            nn.BatchNorm2d(outputs),
            nn.ReLU(),
            nn.AvgPool2d(2),
            nn.Dropout(0.2),
        )
        for inputs, outputs in itertools.pairwise((input_shape[0], 16, 32, 64))
    ]
    return nn.Sequential(*blocks, TaggingHead(class_count))


class StatisticsPooling(nn.Module):
    def forward(self, inputs: Tensor) -> Tensor:
        return torch.cat([inputs.mean(2), inputs.std(2)], 1)


def create_time_delay_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return dilated convolutions over time, with the bands as channels."""

    def create_block(inputs: int, outputs: int, size: int, dilation: int) -> nn.Sequential:
        convolution = nn.Conv1d(inputs, outputs, size, dilation=dilation)
        return nn.Sequential(convolution, nn.ReLU(), nn.BatchNorm1d(outputs))

    return nn.Sequential(
        nn.Sequential(nn.Flatten(1, 2), create_block(input_shape[0] * input_shape[1], 96, 5, 1)),
        create_block(96, 96, 3, 2),
        create_block(96, 96, 3, 3),
        create_block(96, 192, 1, 1),
        StatisticsPooling(),
        nn.Linear(384, class_count),
    )


class MixerBlock(nn.Module):
    """Mixes the tokens, and then the channels, of N x channels x tokens."""

    def __init__(self, token_count: int, channel_count: int) -> None:
        super().__init__()
        self.norms = nn.ModuleList(nn.LayerNorm(channel_count) for _ in range(2))
        self.tokens, self.channels = (
            nn.Sequential(nn.Linear(count, 2 * count), nn.GELU(), nn.Linear(2 * count, count))
            for count in (token_count, channel_count)
        )

    def forward(self, inputs: Tensor) -> Tensor:
        values = inputs.mT + self.tokens(self.norms[0](inputs.mT).mT).mT
        return (values + self.channels(self.norms[1](values))).mT


def create_mixer_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return an MLP-Mixer of three blocks, on patches of 8x8."""
    channel_count, height, width = input_shape
    return nn.Sequential(
        nn.Sequential(nn.Conv2d(channel_count, 64, 8, 8), nn.Flatten(2)),
        *(MixerBlock(height * width // 64, 64) for _ in range(3)),
        nn.AdaptiveAvgPool1d(1),
        nn.Flatten(),
        nn.Linear(64, class_count),
    )


def _create_unit(inputs: int, outputs: int, size: int, **options: int) -> nn.Sequential:
    convolution = nn.Conv2d(inputs, outputs, size, padding=size // 2, bias=False, **options)  # type: ignore[arg-type]
    return nn.Sequential(convolution, nn.BatchNorm2d(outputs), nn.ReLU())


def create_separable_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return four depthwise separable convolutions of 64 channels, as in keyword spotting."""
    blocks = [
        nn.Sequential(_create_unit(64, 64, 3, groups=64), _create_unit(64, 64, 1)) for _ in range(4)
    ]
    head = nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Dropout(0.2), nn.Linear(64, class_count)
    stem = _create_unit(input_shape[0], 16, 5, stride=2)
    return nn.Sequential(stem, _create_unit(16, 64, 1), *blocks, *head)


class FireBlock(nn.Module):
    """Squeezes the channels, and expands them with two sizes of kernel."""

    def __init__(self, input_count: int, squeezed_count: int) -> None:
        super().__init__()
        self.squeeze = nn.Conv2d(input_count, squeezed_count, 1)
        self.branches = nn.ModuleList(
            nn.Conv2d(squeezed_count, 4 * squeezed_count, size, padding="same") for size in (1, 3)
        )

    def forward(self, inputs: Tensor) -> Tensor:
        values = self.squeeze(inputs).relu()
        return torch.cat([branch(values) for branch in self.branches], 1).relu()


def create_squeeze_model(input_shape: InputShape, class_count: int) -> nn.Sequential:
    """Return a small SqueezeNet."""
    return nn.Sequential(
        _create_unit(input_shape[0], 16, 3, stride=2),
        *(FireBlock(16, 8), FireBlock(64, 8), nn.MaxPool2d(3, 2, ceil_mode=True)),
        *(FireBlock(64, 16), FireBlock(128, 16), nn.Conv2d(128, class_count, 1)),
        *(nn.AdaptiveAvgPool2d(1), nn.Flatten()),
    )
