"""The model and the plug-ins of the stored runs `buffers` and `plugins`, which hold this file's hash."""

import numpy as np
import torch
from torch import nn


class Statistics(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("powers", torch.zeros(2, 2))
        self.register_buffer("gain", torch.tensor(0.1, dtype=torch.float64))

    def forward(self, values):
        if self.training:
            self.powers.lerp_(values.detach().square().mean(), 0.1)
        return values * self.gain.float()


def create_model(input_shape, class_count):
    front = nn.Sequential(
        nn.Conv2d(1, 2, 3), nn.BatchNorm2d(2), Statistics(), nn.AdaptiveAvgPool2d(2)
    )
    return nn.Sequential(front, nn.Flatten(), nn.BatchNorm1d(8), nn.Linear(8, class_count))


class NoisyCodec:
    def count_bytes(self, shape):
        return 4 * int(np.prod(shape))

    def encode_tensor(self, tensor):
        return tensor.tobytes()

    def decode_tensor(self, data, shape):
        values = np.frombuffer(data, np.float32).reshape(shape)
        return values + np.random.normal(0, 1e-5, shape)
