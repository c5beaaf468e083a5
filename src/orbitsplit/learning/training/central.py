"""The baseline without a fleet: one model trained on all sensors' clips."""

from collections.abc import Iterator

import numpy as np

from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Tensors
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.strategies import FedAvg, RoundSummary, build_strategy
from orbitsplit.learning.training.losses import compute_logit_gradient, compute_logit_offsets
from orbitsplit.learning.training.sessions import BatchSampler, ModelHalf
from orbitsplit.scenario.sections.learning import Training


def iterate_central_versions(
    learner: Learner, relay_count: int, seed: int, start_file: bytes | None = None
) -> Iterator[bytes]:
    """Yield the files of the versions after `start_file`, or after version 0, without end.

    A version takes the steps of `relay_count` relays in sequence, each on a batch as large as a
    merged batch, so it uses as many clips as a round in which every relay contributes. The
    server optimiser steps after each relay's share. journal/central-baseline.md has the reasons.
    """
    setup, partition = learner.setup, learner.partition
    settings, chains = setup.settings, (setup.model.front, setup.model.back)
    clip_indices = np.concatenate(
        [partition.get_clip_indices(sensor) for sensor in range(len(partition.clip_counts))]
    )
    if learner.strategy_settings.revision > 1:
        clip_indices = np.unique(clip_indices)  # Several sensors can hold one clip.
    sampler_seed, front_seed, back_seed = (
        np.random.default_rng([seed % 2**64, *b"central"]).integers(2**63, size=3).tolist()
    )
    sampler = BatchSampler(clip_indices, sampler_seed)
    offsets = compute_logit_offsets(
        setup.labels[clip_indices], setup.class_count, setup.logit_adjustment, setup.logit_smoothing
    )
    tensors = learner.version_format.parse_version(start_file or learner.initial_version)
    front, back = (
        ModelHalf(chain, chain.layout.flatten_tensors(tensors), settings, half_seed)
        for chain, half_seed in zip(chains, (front_seed, back_seed), strict=True)
    )
    batch_size = settings.sensors_per_round * settings.batch_size
    views = {
        name: view
        for chain, half in zip(chains, (front, back), strict=True)
        for name, view in chain.layout.view_tensors(half.weights).items()
    }
    server = _ServerOptimizer(learner, views, relay_count)
    while True:
        with np.errstate(all="ignore"):
            for _ in range(relay_count):
                for _ in range(settings.steps_per_round):
                    indices = sampler.draw_batch(batch_size)
                    logits = back.forward(front.forward(setup.images[indices]))
                    gradient = compute_logit_gradient(
                        logits, setup.labels[indices], offsets, batch_size
                    )
                    front.backward(back.backward(gradient, True), False)
                server.apply_change()
        for name, view in views.items():
            tensors[name] = view.astype(tensors[name].dtype)
        yield learner.version_format.format_version(tensors)


def count_version_clips(settings: Training, relay_count: int) -> int:
    """Return the number of clips that one version trains on."""
    return relay_count * settings.steps_per_round * settings.sensors_per_round * settings.batch_size


class _ServerOptimizer:
    """Replaces the local steps' change of the parameters in `views` by the strategy's step."""

    def __init__(self, learner: Learner, views: Tensors, relay_count: int) -> None:
        names = learner.version_format.parse_version(learner.initial_version)
        self._views = {name: views[name] for name in names if name not in learner.buffer_names}
        self._base = self._copy_parameters()
        settings = learner.strategy_settings
        self._strategy = build_strategy(settings) if settings.revision > 1 else FedAvg(1.0)
        self._state = self._strategy.create_state(self._copy_parameters())
        self._learning_rate = learner.setup.settings.learning_rate
        self._relay_count, self._step_count = relay_count, 0

    def apply_change(self) -> None:
        change = {name: view - self._base[name] for name, view in self._views.items()}
        if not all(np.isfinite(value).all() for value in change.values()):
            raise JobError(
                "training diverged: the weights are non-finite with "
                f"training.learning_rate = {self._learning_rate}"
            )
        self._step_count += 1
        count = self._relay_count  # The pooled clips stand for a round with every relay.
        parameters, self._state = self._strategy.update_parameters(
            self._base, change, self._state, RoundSummary(self._step_count, count, count, count)
        )
        for name, view in self._views.items():
            view[...] = parameters[name]
        self._base = self._copy_parameters()

    def _copy_parameters(self) -> Tensors:
        return {name: view.astype(np.float64) for name, view in self._views.items()}
