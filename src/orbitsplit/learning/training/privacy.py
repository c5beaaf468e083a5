"""The Gaussian mechanism on a relay's change. docs/reference/privacy.md states its guarantee."""

import hashlib
import math
from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX
from orbitsplit.learning.plugins.algorithm import EXTRAS_PREFIX
from orbitsplit.scenario.sections.privacy import Privacy


class GaussianMechanism:
    def __init__(self, settings: Privacy, merger: Merger, constant_names: Collection[str]) -> None:
        """Noise would only damage the buffers `constant_names`, such as a filter bank."""
        assert settings.clip_norm is not None
        assert settings.noise_multiplier is not None
        self._clip_norm, self._merger = settings.clip_norm, merger
        self._noise_std = settings.noise_multiplier * settings.clip_norm
        names = [name for name in merger.float_names if name not in constant_names]
        names += [name for name in merger.layout.shapes if name.startswith(EXTRAS_PREFIX)]
        self._layout = merger.layout.select_tensors(
            [name for name in names if name not in merger.aliases]
        )

    def privatize_changes(
        self, changes: Tensors, large_bases: Tensors, seed: Sequence[int]
    ) -> Tensors:
        """Return every tensor of a contribution: clipped and noised, or independent of `changes`.

        `large_bases` are the base version's buffers with sentinels.
        """
        merger, values = self._merger, self._layout.flatten_tensors(changes, np.float64)
        norm = math.sqrt(np.square(values).sum())  # A matrix product rounds by the CPU's type.
        if not math.isfinite(norm):  # A refusal would reveal it.
            values[:] = 0
        elif norm > self._clip_norm:
            values *= self._clip_norm / norm
        if self._noise_std:
            values += self._create_generator(values, seed).normal(0, self._noise_std, len(values))
        fixed = {name: np.zeros(shape) for name, shape in merger.layout.shapes.items()}
        for name, buffer in merger.large_buffers.items():
            unchanged = buffer.compute_change(large_bases[name], [(large_bases[name], 1)])
            fixed[name], fixed[FLAG_PREFIX + name] = unchanged
        return merger.add_aliases(fixed | self._layout.view_tensors(values))

    def _create_generator(self, values: Array, seed: Sequence[int]) -> np.random.Generator:
        """Forks and a sweep's jobs repeat `seed`. Common noise would cancel between their payloads."""
        digest = hashlib.sha256(np.float64(self._noise_std).tobytes())
        digest.update((values + 0.0).data)  # The sum replaces -0.0.
        return np.random.default_rng([*seed, int.from_bytes(digest.digest())])
