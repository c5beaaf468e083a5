"""The model of the stored runs `sentinel-*`, which hold this file's hash."""

import torch
from torch import nn


class RunningMinimum(nn.Module):
    """Every training sets `minimum` to 0.375, which a float32 difference from 1e10 cannot hold."""

    def __init__(self):
        super().__init__()
        self.register_buffer("minimum", torch.tensor(1e10))

    def forward(self, values):
        if self.training:
            self.minimum.clamp_(max=0.375)
        return values


def create_model(input_shape, class_count):
    front = nn.Sequential(nn.Conv2d(1, 2, 3), nn.AdaptiveAvgPool2d(2))
    return nn.Sequential(front, nn.Flatten(), RunningMinimum(), nn.Linear(8, class_count))
