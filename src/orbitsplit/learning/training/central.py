"""The baseline without a fleet: one model trained on all sensors' clips."""

from collections.abc import Iterator

import numpy as np

from orbitsplit.errors import JobError
from orbitsplit.learning.layout import parse_tensors
from orbitsplit.learning.learner import Learner
from orbitsplit.learning.training.losses import compute_logit_gradient, compute_logit_offsets
from orbitsplit.learning.training.sessions import BatchSampler, ModelHalf


def iterate_central_versions(learner: Learner, relay_count: int, seed: int) -> Iterator[bytes]:
    """Yield the files of versions 1, 2, ... without end.

    A version takes the steps of `relay_count` relays in sequence, each on a batch as large as a
    merged batch, so it uses as many clips as a round in which every relay contributes.
    """
    setup, partition = learner.setup, learner.partition
    settings, chains = setup.settings, (setup.model.front, setup.model.back)
    clip_indices = np.concatenate(
        [partition.get_clip_indices(sensor) for sensor in range(len(partition.clip_counts))]
    )
    sampler_seed, front_seed, back_seed = (
        np.random.default_rng([seed % 2**64, *b"central"]).integers(2**63, size=3).tolist()
    )
    sampler = BatchSampler(clip_indices, sampler_seed)
    offsets = compute_logit_offsets(
        setup.labels[clip_indices], setup.class_count, setup.logit_adjustment, setup.logit_smoothing
    )
    tensors = parse_tensors(learner.initial_version)
    front, back = (
        ModelHalf(chain, chain.layout.flatten_tensors(tensors), settings, half_seed)
        for chain, half_seed in zip(chains, (front_seed, back_seed), strict=True)
    )
    batch_size = settings.sensors_per_round * settings.batch_size
    while True:
        with np.errstate(all="ignore"):
            for _ in range(relay_count * settings.steps_per_round):
                indices = sampler.draw_batch(batch_size)
                logits = back.forward(front.forward(setup.images[indices]))
                gradient = compute_logit_gradient(
                    logits, setup.labels[indices], offsets, batch_size
                )
                front.backward(back.backward(gradient, True), False)
        for chain, half in zip(chains, (front, back), strict=True):
            if not np.isfinite(half.weights[: chain.parameter_count]).all():
                raise JobError(
                    "training diverged: the weights are non-finite with "
                    f"training.learning_rate = {settings.learning_rate}"
                )
            for name, value in chain.layout.view_tensors(half.weights).items():
                tensors[name] = value.astype(tensors[name].dtype)
        yield learner.version_format.format_version(tensors)
