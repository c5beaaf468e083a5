"""A model with BatchNorm, GroupNorm, a residual block and dropout.

    orbitsplit run SCENARIO --output RUN --set model.factory=examples/model.py:create_model

`model.cut` counts the children of the outer `nn.Sequential`, so it can be 1 to 6 here.
"""

from torch import Tensor, nn


class ResidualBlock(nn.Module):
    """Adds two normalised convolutions to the input."""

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


def create_model(input_shape: tuple[int, int, int], class_count: int) -> nn.Sequential:
    """Return the model for clips of `input_shape`: channels, height and width."""
    channel_count, height, width = input_shape
    return nn.Sequential(
        # This block matches a native kernel. Layers that match none run in PyTorch.
        nn.Sequential(nn.Conv2d(channel_count, 16, 3, padding=1), nn.ReLU(), nn.MaxPool2d(2)),
        nn.Sequential(
            nn.Conv2d(16, 32, 3, padding=1, bias=False),
            nn.BatchNorm2d(32),
            nn.ReLU(),
            nn.MaxPool2d(2),
        ),
        ResidualBlock(32),
        nn.MaxPool2d(2),
        nn.Flatten(),
        nn.Dropout(0.1),
        nn.Linear(32 * (height // 8) * (width // 8), class_count),
    )
