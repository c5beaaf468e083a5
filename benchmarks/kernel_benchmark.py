"""Measure one core's forward and backward passes with the native kernels and with PyTorch.

    python benchmarks/kernel_benchmark.py --data wildlife30.npz --pytorch eager channels-last

The native step follows the split: the first block runs on each sensor's batch, and the other
layers on all of them. PyTorch runs the whole model on the merged batch, which favours it. Neither
includes the loss or the optimiser. The backward kernel skips windows that ReLU zeroes, so the
model is trained first and the active fraction of each block is printed.
"""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn

from orbitsplit.learning import kernels

PYTORCH_MODES = ("eager", "channels-last", "bf16", "compile", "compile-bf16")
CLASS_COUNT = 30
MASK_INACTIVE = 4
LEARNING_RATE = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--data", type=Path, help="a data set of one channel; default: noise")
    parser.add_argument("--input-shape", type=int, nargs=3, default=[1, 32, 32], help="C H W")
    parser.add_argument("--channels", type=int, nargs="+", default=[16, 32, 64])
    parser.add_argument("--batch-size", type=int, default=8)
    parser.add_argument("--sensor-count", type=int, default=10)
    parser.add_argument("--training-step-count", type=int, default=100)
    parser.add_argument("--duration-s", type=float, default=2.0, help="per implementation")
    parser.add_argument("--instruction-sets", nargs="*", default=kernels.list_instruction_sets())
    parser.add_argument("--pytorch", nargs="*", choices=PYTORCH_MODES, default=["eager"])
    return parser.parse_args()


def load_batches(arguments: argparse.Namespace) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Return enough distinct batches that the branch predictor cannot memorise their masks."""
    clip_count = arguments.batch_size * arguments.sensor_count
    if arguments.data:
        with np.load(arguments.data) as archive:
            images = torch.tensor(archive["train_images"]).float().unsqueeze(1)
            labels = torch.tensor(archive["train_labels"]).long()
        images = (images - images.mean()) / images.std()
    else:
        images = torch.randn(32 * clip_count, *arguments.input_shape)
        labels = torch.randint(CLASS_COUNT, (len(images),))
    return [(images[row], labels[row]) for row in torch.randint(len(images), (32, clip_count))]


def build_model(input_shape: torch.Size, channels: list[int]) -> nn.Sequential:
    model = nn.Sequential()
    for input_channels, output_channels in zip([input_shape[0], *channels], channels, strict=False):
        convolution = nn.Conv2d(input_channels, output_channels, 3, padding=1)
        nn.init.kaiming_normal_(convolution.weight)
        model.extend([convolution, nn.ReLU(), nn.MaxPool2d(2)])
    model.append(nn.Flatten())
    return model.append(nn.Linear(model(torch.zeros(1, *input_shape)).numel(), CLASS_COUNT))


def train_model(model: nn.Sequential, batches: list[Any], step_count: int) -> None:
    optimizer = torch.optim.SGD(model.parameters(), LEARNING_RATE)
    for step in range(step_count):
        images, labels = batches[step % len(batches)]
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(images), labels).backward()
        optimizer.step()


class NativeStep:
    """One split step on the kernels, with the duration of each layer's passes."""

    def __init__(self, model: nn.Sequential, input_shape: torch.Size, sensor_count: int) -> None:
        values = [parameter.detach().numpy() for parameter in model.parameters()]
        self.parameters = list(zip(values[::2], values[1::2], strict=True))
        self.gradients = [(weight.copy(), bias.copy()) for weight, bias in self.parameters]
        self.sensor_count = sensor_count
        self.durations_s: dict[str, list[float]] = defaultdict(list)
        self.masks: list[Any] = []
        self.blocks = []
        _, height, width = input_shape
        for index, (weight, _) in enumerate(self.parameters[:-1]):
            is_last = index == len(self.parameters) - 2
            self.blocks.append(
                kernels.ConvBlock(height, width, weight.shape[1], weight.shape[0], is_last)
            )
            height, width = height // 2, width // 2
        self.linear = kernels.Linear(values[-2].shape[1], CLASS_COUNT)
        self._start_s = 0.0

    def _record_duration(self, name: str) -> None:
        now_s = time.perf_counter()
        self.durations_s[name].append(now_s - self._start_s)
        self._start_s = now_s

    def __call__(self, images: Any) -> None:
        front, parameters, gradients = self.blocks[0], self.parameters, self.gradients
        batches = list(images.reshape(self.sensor_count, -1))
        self._start_s = time.perf_counter()
        results = [front.forward(batch, *parameters[0]) for batch in batches]
        self._record_duration("block 1 forward")
        inputs: list[Any] = [batches, [output for output, _ in results]]
        self.masks = [results[0][1]]
        for index, block in enumerate(self.blocks[1:], 1):
            output, mask = block.forward(inputs[index], *parameters[index])
            inputs.append(output)
            self.masks.append(mask)
            self._record_duration(f"block {index + 1} forward")
        logits = self.linear.forward(inputs[-1], *parameters[-1])
        self._record_duration("linear forward")
        gradient: Any = self.linear.backward(
            inputs[-1], parameters[-1][0], logits, logits, *gradients[-1]
        )
        self._record_duration("linear backward")
        for index in range(len(self.blocks) - 1, 0, -1):
            gradient = self.blocks[index].backward(
                inputs[index], parameters[index][0], self.masks[index], gradient, *gradients[index]
            )
            self._record_duration(f"block {index + 1} backward")
        parts = gradient.reshape(self.sensor_count, -1)
        for batch, (_, mask), part in zip(batches, results, parts, strict=True):
            front.backward(batch, parameters[0][0], mask, part, *gradients[0], False)
        self._record_duration("block 1 backward")


def build_pytorch_step(model: nn.Sequential, mode: str) -> Callable[[torch.Tensor], None]:
    """Return a step in one of `PYTORCH_MODES`. All except `eager` use channels-last."""
    memory_format = torch.contiguous_format if mode == "eager" else torch.channels_last
    model.to(memory_format=memory_format)
    forward = torch.compile(model) if mode.startswith("compile") else model

    def run_step(images: torch.Tensor) -> None:
        model.zero_grad()
        with torch.autocast("cpu", torch.bfloat16, enabled=mode.endswith("bf16")):
            logits = forward(images.contiguous(memory_format=memory_format))
        logits.backward(logits.detach())

    return run_step


def measure_rate(run_step: Callable[[Any], None], batches: list[Any], duration_s: float) -> float:
    """Return clips per second, from the median duration of a step."""
    run_step(batches[0])
    durations_s: list[float] = []
    deadline_s = time.perf_counter() + duration_s
    while (start_s := time.perf_counter()) < deadline_s:
        run_step(batches[len(durations_s) % len(batches)])
        durations_s.append(time.perf_counter() - start_s)
    return len(batches[0]) / statistics.median(durations_s)


def main() -> None:
    arguments = parse_arguments()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    batches = load_batches(arguments)
    images = [batch_images for batch_images, _ in batches]
    model = build_model(images[0].shape[1:], arguments.channels)
    train_model(model, batches, arguments.training_step_count)
    arrays = [batch.permute(0, 2, 3, 1).contiguous().numpy() for batch in images]
    for name in arguments.instruction_sets:
        kernels.set_instruction_set(name)
        step = NativeStep(model, images[0].shape[1:], arguments.sensor_count)
        rate = measure_rate(step, arrays, arguments.duration_s)
        fractions = " ".join(f"{np.mean(mask != MASK_INACTIVE):.2f}" for mask in step.masks)
        print(f"{name}: {rate:,.0f} clips/s (active fractions {fractions})")
        for layer, durations_s in step.durations_s.items():
            print(
                f"  {layer:<17}{1e6 * statistics.median(durations_s) / len(images[0]):7.2f} us/clip"
            )
    for mode in arguments.pytorch:
        rate = measure_rate(build_pytorch_step(model, mode), images, arguments.duration_s)
        print(f"pytorch {mode}: {rate:,.0f} clips/s")


if __name__ == "__main__":
    main()
