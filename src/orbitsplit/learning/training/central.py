"""The baseline without a fleet: one model trained on all sensors' clips."""

import itertools
import random
from collections.abc import Callable, Iterator

import numpy as np

from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.remainders import add_remainders, get_exact_value, restore_precision
from orbitsplit.learning.strategies import RoundSummary, build_strategy
from orbitsplit.learning.training.node_algorithm import differentiate_targets, start_algorithm
from orbitsplit.learning.training.sampler import BatchSampler
from orbitsplit.learning.training.schedules import compute_learning_rate
from orbitsplit.learning.training.sessions import TrainingSetup
from orbitsplit.learning.training.work import RelayWork, count_relay_work
from orbitsplit.scenario.sections.learning import Training
from orbitsplit.units import NEVER_US


def iterate_central_versions(
    learner: Learner,
    home_relays: Array,
    relay_count: int,
    seed: int,
    start_file: bytes | None = None,
    start_version: int = 0,
    record_loss: Callable[[float], None] = lambda _: None,
    start_times_us: Iterator[int] | None = None,
) -> Iterator[bytes]:
    """Yield the files of the versions after `start_file`, or after version 0, without end.

    A version takes each relay's steps in sequence, on batches as large as that relay's merged
    batches, so it uses as many clips as a round in which every relay contributes. The
    server optimiser steps after each relay's share. The user's algorithm can only have an
    augmentation and a loss. journal/central-baseline.md has the reasons.
    `record_loss` gets each version's mean training loss before that version is yielded.
    A version trains on the clips that are held at its item of `start_times_us`, or else on all.
    """
    setup, partition, view_count = learner.setup, learner.partition, learner.view_tuple_length
    settings, chains = setup.settings, (setup.model.front, setup.model.back)
    sampler_seed, front_seed, back_seed = (
        np.random.default_rng([seed % 2**64, *b"central"]).integers(2**63, size=3).tolist()
    )
    tensors = learner.version_format.parse_version(start_file or learner.initial_version)
    node_tensors = add_remainders(tensors, setup.model.exact_names)
    front, back = (
        setup.create_half(chain, chain.layout.flatten_tensors(node_tensors), half_seed)
        for chain, half_seed in zip(chains, (front_seed, back_seed), strict=True)
    )
    views = {
        name: view
        for chain, half in zip(chains, (front, back), strict=True)
        for name, view in chain.layout.view_tensors(half.weights).items()
    }
    server = _ServerOptimizer(learner, views, relay_count)
    algorithm_seeds = random.Random(sampler_seed)
    for version in itertools.count(start_version):
        if version == start_version or start_times_us:
            time_us = next(start_times_us) if start_times_us else NEVER_US
            clip_indices = partition.list_distinct_clips(time_us if start_times_us else None)
            sampler = BatchSampler(clip_indices, sampler_seed + version - start_version)
            clip_counts = partition.count_held_clips(time_us)
            work = count_relay_work(settings, clip_counts, home_relays, relay_count)
        learning_rate, loss_sum = compute_learning_rate(settings, version), 0.0
        front.optimizer.learning_rate = back.optimizer.learning_rate = learning_rate
        setup = setup.replace_learning_rate(learning_rate)
        with np.errstate(all="ignore"):
            for relay in np.flatnonzero(work.sensor_counts).tolist():
                batch_sizes = _list_batch_sizes(settings, work, relay)
                position = (relay, version, len(batch_sizes))
                dictionaries = [server.base, *_list_initial_state(setup)]
                node = start_algorithm(
                    setup, algorithm_seeds.getrandbits(63), position, dictionaries
                )
                for batch_size in batch_sizes:
                    indices = sampler.draw_batch(batch_size)
                    images, labels = setup.images[indices], setup.labels[indices]
                    if node:
                        rows = setup.gather_target_rows(indices)
                        [(images, rows)] = node.augment_batches([(images, rows)], view_count)
                    logits = back.forward(front.forward(images))
                    gradient, loss = (
                        differentiate_targets(
                            setup, node, back, logits, rows, batch_size, view_count
                        )
                        if node
                        else setup.differentiate_labels(logits, labels, batch_size)
                    )
                    front.backward(back.backward(gradient, True), False)
                    front.start_step()
                    back.start_step()
                    front.finish_step(back.gradient_norm)
                    back.finish_step(front.gradient_norm)
                    loss_sum += loss
                server.apply_change()
        record_loss(loss_sum / work.count_clips(settings))
        for name in views.keys() & tensors.keys():
            value, is_float32 = get_exact_value(views, name), tensors[name].dtype == np.float32
            tensors[name] = value.copy() if is_float32 else restore_precision(value, tensors[name])
        yield learner.version_format.format_version(tensors)


def _list_initial_state(setup: TrainingSetup) -> list[Tensors]:
    """Return the broadcast and the relay state of the user's algorithm, which never change here."""
    algorithm = setup.merger.algorithm
    return [algorithm.initial_broadcast, algorithm.read_relay_state(b"")] if algorithm else []


def _list_batch_sizes(settings: Training, work: RelayWork, relay: int) -> list[int]:
    """Return the clips of each step. The last one has the sensors' batches that remain."""
    sensor_count, batch_count = work.sensor_counts.item(relay), work.batch_counts.item(relay)
    counts = range(batch_count, 0, -sensor_count)
    return [min(count, sensor_count) * settings.batch_size for count in counts]


class _ServerOptimizer:
    """Replaces the local steps' change of the parameters in `views` by the strategy's step."""

    def __init__(self, learner: Learner, views: Tensors, relay_count: int) -> None:
        self._merger = learner.merger
        self._views = {name: views[name] for name in learner.merger.parameter_names}
        self.base = self._copy_parameters()
        self._strategy = build_strategy(learner.strategy_settings, learner.parameter_roles)
        self._state = self._strategy.create_state(self._copy_parameters())
        self._learning_rate = learner.setup.settings.learning_rate
        self._relay_count, self._step_count = relay_count, 0

    def apply_change(self) -> None:
        change = {name: value - self.base[name] for name, value in self._copy_parameters().items()}
        if not all(np.isfinite(value).all() for value in change.values()):
            raise JobError(
                "training diverged: the weights are non-finite with "
                f"training.learning_rate = {self._learning_rate}"
            )
        self._step_count += 1
        count = self._relay_count  # The pooled clips stand for a round with every relay.
        parameters, self._state = self._strategy.update_parameters(
            self.base, change, self._state, RoundSummary(self._step_count, count, count, count)
        )
        for name, view in self._views.items():
            mask = self._merger.non_finite_masks.get(name)
            np.copyto(view, parameters[name], where=True if mask is None else ~mask)
        self.base = self._copy_parameters()

    def _copy_parameters(self) -> Tensors:
        return self._merger.copy_parameters(self._views, self._views)
