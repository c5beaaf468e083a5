"""A residual network of 122,000 parameters that costs about 30 times the reference model to train."""

import torch
from torch import nn


class ResidualBlock(nn.Module):
    def __init__(self, channel_count: int) -> None:
        super().__init__()
        self.body = nn.Sequential(
            nn.Conv2d(channel_count, channel_count, 3, 1, 1, bias=False),
            nn.GroupNorm(4, channel_count),
            nn.ReLU(),
            nn.Conv2d(channel_count, channel_count, 3, 1, 1, bias=False),
            nn.GroupNorm(4, channel_count),
        )

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return (inputs + self.body(inputs)).relu()


def create_convolution(input_count: int, output_count: int, stride: int) -> nn.Sequential:
    return nn.Sequential(nn.Conv2d(input_count, output_count, 3, stride, 1), nn.ReLU())


def create_model(shape: tuple[int, ...], class_count: int) -> nn.Sequential:
    return nn.Sequential(
        nn.Sequential(create_convolution(shape[0], 16, 1), nn.MaxPool2d(2)),
        create_convolution(16, 32, 1),
        ResidualBlock(32),
        ResidualBlock(32),
        ResidualBlock(32),
        create_convolution(32, 48, 2),
        ResidualBlock(48),
        nn.AdaptiveAvgPool2d(2),
        nn.Flatten(),
        nn.Linear(192, class_count),
    )
