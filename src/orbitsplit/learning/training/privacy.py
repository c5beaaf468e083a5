"""The Gaussian mechanism on a relay's change. docs/reference/privacy.md states its guarantee."""

import hashlib
import math
from collections.abc import Collection, Sequence

import numpy as np

from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Array, Tensors
from orbitsplit.learning.merge.merger import Merger
from orbitsplit.learning.merge.sentinels import FLAG_PREFIX, LargeBuffer
from orbitsplit.learning.models.stages import SplitModel
from orbitsplit.learning.plugins.algorithm import EXTRAS_PREFIX
from orbitsplit.scenario import Scenario


class GaussianMechanism:
    """Integers and the replacement of a sentinel are *discrete*: they can be neither scaled nor noised."""

    def __init__(self, scenario: Scenario, model: SplitModel, merger: Merger) -> None:
        """Noise would only damage a constant buffer, such as a filter bank."""
        settings, constant_names = scenario.privacy, _list_constant_buffers(scenario, model)
        self._aliases = {
            alias: name
            for name, *aliases in model.tied_names
            for alias in aliases
            if name in merger.layout.shapes
        }
        assert settings.clip_norm is not None
        assert settings.noise_multiplier is not None
        self._clip_norm, self._merger = settings.clip_norm, merger
        self._noise_std = settings.noise_multiplier * settings.clip_norm
        self._constant_names = [name for name in merger.layout.shapes if name in constant_names]
        names = [name for name in merger.float_names if name not in constant_names]
        names += [name for name in merger.layout.shapes if name.startswith(EXTRAS_PREFIX)]
        self._layout = merger.layout.select_tensors(
            [name for name in names if name not in self._aliases]
        )
        self._is_real = np.ones(self._layout.value_count, np.bool_)
        for name in self._layout.shapes.keys() & merger.large_buffers.keys():
            self._is_real[self._layout.slices[name]] = ~merger.large_buffers[
                name
            ].has_sentinel.ravel()

    def privatize_changes(
        self, changes: Tensors, large_bases: Tensors, seed: Sequence[int]
    ) -> Tensors:
        """Return every tensor of a contribution: clipped and noised, or independent of `changes`.

        `large_bases` are the base version's `Merger.large_buffers`.
        """
        merger = self._merger
        fixed = {name: np.zeros(shape) for name, shape in merger.layout.shapes.items()}
        for name, buffer in merger.large_buffers.items():
            unchanged = buffer.compute_change(large_bases[name], [(large_bases[name], 1)])
            fixed[name], fixed[FLAG_PREFIX + name] = unchanged
        if not self._noise_std and self._measure_distance(changes, fixed) <= self._clip_norm:
            return changes
        for name in self._constant_names:
            if np.nan_to_num(changes[name], posinf=0, neginf=0).any():
                raise JobError(
                    f"training changes the buffer {name}, but no step of the model's check did, so "
                    "[privacy] would keep it constant; add it to model.local, or let every step change it"
                )
        values = np.where(self._is_real, self._layout.flatten_tensors(changes, np.float64), 0)
        norm = math.sqrt(np.square(values).sum())  # A matrix product rounds by the CPU's type.
        if not math.isfinite(norm):  # A refusal would reveal it.
            values[:] = 0
        elif norm > self._clip_norm:
            values *= self._clip_norm / norm
        if self._noise_std:
            noise = self._create_generator(values, seed).normal(0, self._noise_std, len(values))
            values += noise * self._is_real
        tensors = fixed | self._layout.view_tensors(values)
        return tensors | {alias: tensors[name] for alias, name in self._aliases.items()}

    def _measure_distance(self, changes: Tensors, fixed: Tensors) -> float:
        """Return the norm of the whole change, with its discrete values."""
        names = [name for name in self._merger.layout.shapes if name not in self._aliases]
        parts = (np.subtract(changes[name], fixed[name], dtype=np.float64) for name in names)
        return math.sqrt(sum(np.square(part).sum() for part in parts))

    def _create_generator(self, values: Array, seed: Sequence[int]) -> np.random.Generator:
        """Forks and a sweep's jobs repeat `seed`. Common noise would cancel between their payloads."""
        digest = hashlib.sha256(np.float64(self._noise_std).tobytes())
        digest.update((values + 0.0).data)  # The sum replaces -0.0.
        return np.random.default_rng([*seed, int.from_bytes(digest.digest())])


def _list_constant_buffers(scenario: Scenario, model: SplitModel) -> Sequence[str]:
    """No layer of the built-in model changes a buffer."""
    return model.constant_buffer_names if scenario.model.factory else model.buffer_names


def describe_privacy_limits(
    scenario: Scenario, model: SplitModel, tensors: Tensors, local_names: Collection[str]
) -> str | None:
    """Return a message about what the mechanism cannot cover. `tensors` are those of version 0."""
    omitted_names = {*_list_constant_buffers(scenario, model), *local_names} | {
        f"{prefix}.num_batches_tracked"  # With a momentum, no result depends on it.
        for prefix, momentum in model.batch_norm_momenta.items()
        if momentum is not None
    }
    names = [
        name
        for name in model.buffer_names
        if name not in omitted_names
        and (tensors[name].dtype.kind != "f" or LargeBuffer(tensors[name]).has_sentinel.any())
    ]
    notes = []
    if names:
        notes.append(
            f"[privacy] keeps the integers and sentinels of {', '.join(names)} at their initial "
            "values whenever it clips or adds noise, although training changes them; with "
            "model.local, each relay trains its own"
        )
    data = scenario.data
    if scenario.privacy.public_moments and data.standardize and (data.path or data.factory):
        notes.append("with privacy.public_moments = true, epsilon omits the standardisation")
    return "; ".join(notes) or None
