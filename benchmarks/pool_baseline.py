"""The baseline: federated averaging of a scenario's model on a plain pool of PyTorch processes.

    python benchmarks/pool_baseline.py benchmarks/scenarios/lab.toml --rounds 5

Each relay trains the unsplit model by SGD on the concatenated batches of its selected sensors. There
are no links, replicas, files or evaluations. The last line is the clips per second of the median
round, after one warm-up round. Of a sweep file, the first job is trained.
"""

import argparse
import multiprocessing
import os
import statistics
import sys
import time
from pathlib import Path

import numpy as np
import torch
from common import SCENARIO_DIRECTORY, add_setting_options
from torch import nn

from orbitsplit import InputError, Scenario, load_sweep
from orbitsplit.data.datasets import load_dataset
from orbitsplit.data.partition import build_partition
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.models.architecture import draw_initial_tensors, list_children
from orbitsplit.learning.models.torch_model import create_builtin_module, create_user_module

# glibc otherwise returns each batch's tensors to the kernel, which costs a third of the throughput.
TUNED_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "MALLOC_TRIM_THRESHOLD_": str(2**30),
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
}
TASKS_PER_WORKER = 4


def create_module(scenario: Scenario, input_shape: tuple[int, ...], class_count: int) -> nn.Module:
    """Return the scenario's whole model."""
    settings = scenario.model
    if settings.factory is not None:
        return create_user_module(settings, input_shape, class_count, scenario.seed)
    children = list_children(settings, input_shape, class_count)
    return create_builtin_module(children, draw_initial_tensors(children, settings, scenario.seed))


class Workload:
    """The data and the model of one scenario. Each worker has a copy, inherited by `fork`."""

    def __init__(self, scenario: Scenario) -> None:
        self.training = scenario.training
        relays = build_relays(scenario)
        sensors = build_sensors(scenario, relays)
        self.dataset = load_dataset(scenario)
        self.partition = build_partition(scenario, self.dataset, relays, sensors)
        homes = np.where(self.partition.clip_counts > 0, sensors.home_relay, -1)
        self.relay_sensors = [
            np.flatnonzero(homes == relay) for relay in np.unique(homes[homes >= 0])
        ]
        self.model = create_module(scenario, self.dataset.input_shape, self.dataset.class_count)
        # Channels-last inputs are faster, but a model that calls `view` on an image rejects them.
        self.is_channels_last = True
        with torch.no_grad():
            try:
                self.model.eval()(self.get_inputs(np.arange(2)))
            except RuntimeError:
                self.is_channels_last = False
                self.model(self.get_inputs(np.arange(2)))  # materializes lazy layers
        state = self.model.train().state_dict()
        self.tensors = [value for value in state.values() if value.is_floating_point()]

    def get_inputs(self, clip_indices: np.ndarray) -> torch.Tensor:
        images = self.dataset.train_images[clip_indices]
        if not self.is_channels_last:
            return torch.from_numpy(images)
        clip_count, channel_count, height, width = images.shape
        values = torch.from_numpy(images.transpose(0, 2, 3, 1).ravel())
        return values.view(clip_count, height, width, channel_count).permute(0, 3, 1, 2)

    def get_weights(self) -> torch.Tensor:
        return torch.cat([tensor.reshape(-1) for tensor in self.tensors])

    def set_weights(self, weights: torch.Tensor) -> None:
        parts = weights.split([tensor.numel() for tensor in self.tensors])
        for tensor, part in zip(self.tensors, parts, strict=True):
            tensor.copy_(part.view(tensor.shape))

    def draw_batches(self, relay: int, round_index: int) -> np.ndarray:
        """Return the clip indices of one relay's round, one row a step."""
        training, generator = self.training, np.random.default_rng([relay, round_index])
        sensors = generator.permutation(self.relay_sensors[relay])[
            : training.sensors_per_round, None
        ]
        shape = (training.steps_per_round, len(sensors), training.batch_size)
        ranks = generator.integers(self.partition.clip_counts[sensors], size=shape)
        indices = self.partition.clip_indices[self.partition.offsets[sensors] + ranks]
        return indices.reshape(training.steps_per_round, -1)

    def train_batches(self, batches: np.ndarray) -> None:
        optimizer = torch.optim.SGD(self.model.parameters(), lr=self.training.learning_rate)
        for clip_indices in batches:
            labels = torch.from_numpy(self.dataset.train_labels[clip_indices])
            optimizer.zero_grad()
            nn.functional.cross_entropy(
                self.model(self.get_inputs(clip_indices)), labels
            ).backward()
            optimizer.step()


_workload: Workload


def train_relays(weights: np.ndarray, relays: range, round_index: int) -> tuple[np.ndarray, int]:
    """Return the sum of the relays' trained weights times their clip counts, and the clip count."""
    total, clip_count = torch.zeros(len(weights)), 0
    for relay in relays:
        batches = _workload.draw_batches(relay, round_index)
        _workload.set_weights(torch.from_numpy(weights))
        _workload.train_batches(batches)
        total.add_(_workload.get_weights(), alpha=batches.size)
        clip_count += batches.size
    return total.numpy(), clip_count


def run_rounds(workload: Workload, worker_count: int, round_count: int) -> list[float]:
    """Train `workload.model`, and return each round's clips per second."""
    global _workload
    _workload = workload
    relays = range(len(workload.relay_sensors))
    task_count = min(worker_count * TASKS_PER_WORKER, len(relays))
    weights, rates = workload.get_weights().numpy(), []
    train_relays(weights, relays[:1], 0)  # Every worker inherits PyTorch's lazy initialization.
    with multiprocessing.get_context("fork").Pool(min(worker_count, task_count)) as pool:
        for round_index in range(round_count):
            start_s = time.perf_counter()
            tasks = [
                (weights, relays[index::task_count], round_index) for index in range(task_count)
            ]
            totals, clip_counts = zip(*pool.starmap(train_relays, tasks, chunksize=1), strict=True)
            weights = sum(totals) / sum(clip_counts)
            rates.append(sum(clip_counts) / (time.perf_counter() - start_s))
    workload.set_weights(torch.from_numpy(weights))
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", default=SCENARIO_DIRECTORY / "lab.toml")
    add_setting_options(parser)
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--rounds", type=int, default=5, help="timed rounds")
    arguments = parser.parse_args()
    if not TUNED_ENVIRONMENT.items() <= os.environ.items():  # glibc reads them at start-up
        os.execve(sys.executable, [sys.executable, *sys.argv], os.environ | TUNED_ENVIRONMENT)
    try:
        workload = Workload(load_sweep(arguments.scenario, arguments.settings).jobs[0].scenario)
    except InputError as error:
        parser.error(str(error))
    rates = run_rounds(workload, arguments.workers, 1 + arguments.rounds)[1:]
    print(f"min_clips_per_s={min(rates):.0f} max_clips_per_s={max(rates):.0f}")
    print(f"clips_per_s={statistics.median(rates):.0f}")


if __name__ == "__main__":
    main()
