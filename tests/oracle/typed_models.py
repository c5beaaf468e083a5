"""The models and the codec of the jobs with sensor types."""

import numpy as np
import torch
from torch import nn


class NamedModel(nn.Module):
    """Its cuts lie inside a custom `forward`."""

    def __init__(self, input_shape, class_count):
        super().__init__()
        self.conv1, self.norm1 = nn.Conv2d(input_shape[0], 4, 3, bias=False), nn.BatchNorm2d(4)
        self.conv2, self.norm2 = nn.Conv2d(4, 6, 3, bias=False), nn.BatchNorm2d(6)
        self.hidden, self.norm3 = nn.Linear(54, 8, bias=False), nn.BatchNorm1d(8)
        self.head = nn.Linear(8, class_count)

    def forward(self, clips):
        values = nn.functional.avg_pool2d(torch.tanh(self.norm1(self.conv1(clips))), 2)
        values = torch.tanh(self.norm2(self.conv2(values)))
        return self.head(torch.tanh(self.norm3(self.hidden(values.flatten(1)))))


def create_sequence(input_shape, class_count):
    """One instance is both activations, so a cut must count its calls."""
    activation = nn.Tanh()
    return nn.Sequential(
        *(nn.Conv2d(input_shape[0], 4, 3), activation, nn.Conv2d(4, 3, 3), activation),
        *(nn.AvgPool2d(2), nn.Flatten(), nn.Linear(48, 8), nn.Softsign()),
        nn.Linear(8, class_count),
    )


class RowCodec:
    """Replaces each row of the first channel by its mean, so the result depends on the order of the axes."""

    def count_bytes(self, shape):
        return 4 * int(np.prod(shape)) + len(shape)

    def encode_tensor(self, tensor):
        tensor[:, 0] = tensor[:, 0].mean(-1, keepdims=True) if tensor.ndim > 2 else 0
        return tensor.tobytes() + bytes(tensor.ndim)

    def decode_tensor(self, data, shape):
        return np.frombuffer(data[: -len(shape)], np.float32).reshape(shape)
