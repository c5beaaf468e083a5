"""The model and the algorithm of the stored run `tied`, which holds this file's hash."""

import numpy as np
from torch import nn


def create_model(input_shape, class_count):
    first, second = nn.Linear(4, 4), nn.Linear(4, 4)
    second.weight = first.weight
    front = nn.Sequential(nn.Conv2d(1, 1, 3), nn.AdaptiveAvgPool2d(2))
    return nn.Sequential(front, nn.Flatten(), first, second, nn.Linear(4, class_count))


class NamedState:
    """Each tensor of a relay's state holds a value that identifies it."""

    def create_relay_state(self, parameters):
        return {name: np.full(2, sum(name.encode())) for name in parameters}

    def update_relay_state(self, change, sent_change, context):
        for name, value in context.relay_state.items():
            if (value != sum(name.encode())).any():
                raise ValueError(f"{name} has another tensor's state")
        return context.relay_state
