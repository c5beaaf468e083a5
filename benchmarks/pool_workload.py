"""One relay's round of a scenario in plain PyTorch, for pool_baseline.py."""

import contextlib
import functools
import math
import time

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from orbitsplit import InputError, Scenario
from orbitsplit.data.partition import build_partition
from orbitsplit.fleet.relays import build_relays
from orbitsplit.fleet.sensors import build_sensors
from orbitsplit.learning.models.architecture import draw_initial_tensors, list_children
from orbitsplit.learning.models.torch_calls import get_logits
from orbitsplit.learning.models.torch_freezing import freeze_modules
from orbitsplit.learning.models.torch_model import create_builtin_module, create_user_module
from orbitsplit.learning.plugins.algorithm import METHOD_NAMES, RoundContext
from orbitsplit.learning.plugins.datasets import load_job_dataset
from orbitsplit.learning.seeding import seed_generators
from orbitsplit.user_code.factories import find_factory

# Which tensors are channels-last. With one channel, that is only a matter of the strides.
LAYOUTS = ("none", "inputs", "inputs_and_weights")
LAYOUT_TRIAL_COUNT = 3
SUPPORTED_METHODS = {"augment_batch", "compute_loss"}


def create_module(scenario: Scenario, input_shape: tuple[int, ...], class_count: int) -> nn.Module:
    """Return the scenario's whole model."""
    settings = scenario.model
    if settings.factory is not None:
        return create_user_module(settings, input_shape, class_count, scenario.seed)
    children = list_children(settings, input_shape, class_count)
    model = create_builtin_module(children, draw_initial_tensors(children, settings, scenario.seed))
    if settings.frozen:
        freeze_modules(model, settings.frozen)
    return model


def create_algorithm(scenario: Scenario) -> object:
    factory = find_factory(scenario.training, "training.algorithm_")
    algorithm = factory.create_object() if factory else None
    if names := {name for name in METHOD_NAMES if hasattr(algorithm, name)} - SUPPORTED_METHODS:
        raise InputError(f"the pool cannot call {', '.join(sorted(names))} of an algorithm")
    return algorithm


class Workload:
    """The data and the model of one scenario. Each worker has a copy, inherited by `fork`."""

    def __init__(self, scenario: Scenario) -> None:
        self.training = scenario.training
        relays = build_relays(scenario)
        sensors = build_sensors(scenario, relays)
        self.dataset = load_job_dataset(scenario, None)
        self.partition = build_partition(scenario, self.dataset, relays, sensors)
        homes = np.where(self.partition.clip_counts > 0, sensors.home_relay, -1)
        self.relay_sensors = [
            np.flatnonzero(homes == relay) for relay in np.unique(homes[homes >= 0])
        ]
        self.algorithm = create_algorithm(scenario)
        self.model = create_module(scenario, self.dataset.input_shape, self.dataset.class_count)
        with torch.no_grad():  # This materializes lazy layers.
            self.model.eval()(torch.from_numpy(self.dataset.train_images[np.arange(2)]))
        self.model.train()
        self._apply_layout("none")

    def select_layout(self) -> str:
        """Apply and return the fastest of `LAYOUTS`. Workers inherit what that initializes lazily."""
        weights, times_s = self.get_weights(), dict.fromkeys(LAYOUTS, math.inf)
        for layout in LAYOUTS * LAYOUT_TRIAL_COUNT:
            self._apply_layout(layout)
            with contextlib.suppress(RuntimeError):  # A model may call `view` on an image.
                start_s = time.thread_time()
                self.train_relay(0, 0)
                times_s[layout] = min(times_s[layout], time.thread_time() - start_s)
            self.set_weights(weights)
        self._apply_layout(layout := min(times_s, key=times_s.__getitem__))
        return layout

    def get_weights(self) -> torch.Tensor:
        """Return the tensors that training changes, as one vector."""
        return torch.cat([tensor.reshape(-1) for tensor in self._tensors])

    def set_weights(self, weights: torch.Tensor) -> None:
        torch._foreach_copy_(self._tensors, self._view_tensors(weights))

    def add_weights(self, total: torch.Tensor, factor: int) -> None:
        torch._foreach_add_(self._view_tensors(total), self._tensors, alpha=factor)

    def count_round_clips(self) -> int:
        return sum(self.draw_batches(relay, 0).size for relay in range(len(self.relay_sensors)))

    def draw_batches(self, relay: int, round_index: int, job: int = 0) -> np.ndarray:
        """Return the clip indices of one relay's round, one row a step."""
        training, generator = self.training, np.random.default_rng([relay, round_index, job])
        sensors = generator.permutation(self.relay_sensors[relay])[
            : training.sensors_per_round, None
        ]
        shape = (training.steps_per_round, len(sensors), training.batch_size)
        ranks = generator.integers(self.partition.clip_counts[sensors], size=shape)
        indices = self.partition.clip_indices[self.partition.offsets[sensors] + ranks]
        return indices.reshape(training.steps_per_round, -1)

    def train_relay(self, relay: int, round_index: int, job: int = 0) -> int:
        """Take one round's steps with a reset optimiser, and return the clip count."""
        batches, training = self.draw_batches(relay, round_index, job), self.training
        context = RoundContext(relay, round_index, len(batches), training.learning_rate, {}, {}, {})
        seed_generators(hash((relay, round_index, job)))
        self._optimizer.state.clear()
        for clip_indices in batches:
            self._optimizer.zero_grad()
            self.compute_loss(clip_indices, context).backward()
            if training.max_gradient_norm:
                nn.utils.clip_grad_norm_(self._parameters, training.max_gradient_norm, foreach=True)
            self._optimizer.step()
        return int(batches.size)

    def compute_loss(self, clip_indices: np.ndarray, context: RoundContext | None) -> torch.Tensor:
        """An algorithm gets the merged batch, which is cheaper than a call for each sensor's."""
        dataset = self.dataset
        clips = torch.from_numpy(dataset.train_images[clip_indices])
        targets = torch.from_numpy(dataset.train_labels[clip_indices])
        if dataset.is_multilabel:
            targets = targets.float()
        elif self.algorithm:
            targets = functional.one_hot(targets, dataset.class_count).float()
        if augment_batch := getattr(self.algorithm, "augment_batch", None):
            clips, targets = augment_batch(clips, targets, context)
        if self._layout != "none":
            values = clips.permute(0, 2, 3, 1)
            clips = values.reshape(-1).view(values.shape).permute(0, 3, 1, 2)
        logits = get_logits(self.model(clips))
        if compute_loss := getattr(self.algorithm, "compute_loss", None):
            loss: torch.Tensor = compute_loss(logits, targets, context)
            return loss
        if dataset.is_multilabel:
            return functional.binary_cross_entropy_with_logits(logits, targets) * targets.shape[1]
        return functional.cross_entropy(logits, targets)

    def _apply_layout(self, layout: str) -> None:
        self._layout, training = layout, self.training
        is_converted = layout == "inputs_and_weights"
        for tensor in self.model.parameters():
            if tensor.ndim == 4:
                order = torch.channels_last if is_converted else torch.contiguous_format
                tensor.data, tensor.grad = tensor.data.clone(memory_format=order), None
        self._parameters = [tensor for tensor in self.model.parameters() if tensor.requires_grad]
        buffers = [tensor for tensor in self.model.buffers() if tensor.is_floating_point()]
        self._tensors = [tensor.detach() for tensor in (*self._parameters, *buffers)]
        create_optimizer = {
            "sgd": functools.partial(torch.optim.SGD, momentum=training.momentum),
            "adam": torch.optim.Adam,
            "adamw": torch.optim.AdamW,
        }[training.optimizer]
        self._optimizer = create_optimizer(  # type: ignore[operator]
            self._parameters, training.learning_rate, weight_decay=training.weight_decay, fused=True
        )
        self._views: dict[int, list[torch.Tensor]] = {}  # by the address of a shared vector

    def _view_tensors(self, vector: torch.Tensor) -> list[torch.Tensor]:
        if not (vector.is_shared() and (views := self._views.get(vector.data_ptr()))):
            parts = vector.split([tensor.numel() for tensor in self._tensors])
            views = [
                part.view_as(tensor) for part, tensor in zip(parts, self._tensors, strict=True)
            ]
            if vector.is_shared():
                self._views[vector.data_ptr()] = views
        return views
