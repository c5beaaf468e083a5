"""Evaluates each relay's own model on the clips of its own classes."""

import itertools
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import numpy as np

from orbitsplit.data.clip_array import list_batches
from orbitsplit.learning.layout import Array, FloatArray, Tensors, list_slices
from orbitsplit.learning.metrics import compute_own_metrics, find_own_clips
from orbitsplit.learning.models.stages import EVALUATION_BATCH_SIZE, SplitModel

BatchMapper = Callable[[Callable[[slice], Any], list[slice]], Iterable[Any]]
MAX_FEATURE_BYTE_COUNT = 2**27
RELAYS_PER_BATCH = 8
INDEPENDENCE_TOLERANCE = 1e-5  # of the largest logit


class RelayModels:
    """The stages before the first local tensor run once for all relays."""

    def __init__(self, model: SplitModel, shared: Tensors, local: Mapping[int, Tensors]) -> None:
        """`shared` has initial values of the local tensors, because a `train` method may read any."""
        self._shared, self._local = shared, local
        names = next(iter(local.values())).keys()
        self._chains = model.front, model.back
        self._stage_counts = [model.front.count_stages_without(names), 0]
        if self._stage_counts[0] == len(model.front.stages):
            self._stage_counts[1] = model.back.count_stages_without(names)

    def has_independent_clips(self, images: FloatArray) -> bool:
        """Return whether a clip's logits depend neither on its batch nor on earlier batches.

        Only then may `compute_metrics` regroup the clips. `images` are one batch.
        """
        tensors = self._shared | next(iter(self._local.values()))
        state = {name: value.copy() for name, value in tensors.items()}
        front, back = self._chains
        expected = back.evaluate(front.evaluate(images.copy(), state), state)
        features = self._run_stages(images.copy(), self._shared, is_shared=True)
        rows = np.resize(np.arange(len(images))[::-3], len(images))
        actual = self._run_stages(features[rows], tensors, is_shared=False)
        tolerance = INDEPENDENCE_TOLERANCE * float(np.abs(expected).max())
        return np.allclose(actual, expected[rows], 0, tolerance) and all(
            state[name].tobytes() == value.tobytes() for name, value in tensors.items()
        )

    def compute_metrics(
        self,
        classes: Mapping[int, Array],
        get_images: Callable[[slice], FloatArray],
        labels: Array,
        map_batches: BatchMapper,
    ) -> dict[int, Array]:
        """Return `compute_own_metrics` of each relay that has local tensors, on its `classes`."""
        relays = sorted(self._local)
        # By relay: the logits of its own clips so far, and after the last batch its metrics.
        results: dict[int, Any] = {relay: [] for relay in relays}
        parts, first = list[FloatArray](), 0

        def continue_relay(relay: int) -> list[FloatArray] | Array:
            own = find_own_clips(labels[first : batch.stop], classes[relay])
            logits = results[relay] + self._compute_logits(relay, features, own)
            if batch != batches[-1]:
                return list(logits)
            own_labels = labels[find_own_clips(labels, classes[relay])]
            return compute_own_metrics(np.concatenate(logits), own_labels, classes[relay])

        for batch in (batches := list_batches(len(labels), EVALUATION_BATCH_SIZE)):
            features = self._run_stages(get_images(batch), self._shared, is_shared=True)
            parts.append(features.reshape(batch.stop - batch.start, -1))
            if batch != batches[-1] and len(parts) * features.nbytes < MAX_FEATURE_BYTE_COUNT:
                continue
            features, parts = np.concatenate(parts).reshape(-1, *features.shape[1:]), []
            groups = map_batches(
                lambda group: list(map(continue_relay, relays[group])),
                list_slices(len(relays), RELAYS_PER_BATCH),
            )
            results, first = dict(zip(relays, itertools.chain(*groups), strict=True)), batch.stop
        return results

    def _compute_logits(self, relay: int, features: FloatArray, rows: Array) -> list[FloatArray]:
        tensors = self._shared | self._local[relay]
        # One batch size, because a user's model is compiled for each.
        size = min(EVALUATION_BATCH_SIZE, len(features))
        logits = []
        for part in list_slices(len(rows), size):
            batch = features[np.resize(rows[part], size)]
            logits.append(self._run_stages(batch, tensors, is_shared=False)[: len(rows[part])])
        return logits

    def _run_stages(self, values: FloatArray, tensors: Tensors, is_shared: bool) -> FloatArray:
        """Each batch starts from `tensors`, even if the model modifies them."""
        for chain, count in zip(self._chains, self._stage_counts, strict=True):
            stages = slice(count) if is_shared else slice(count, None)
            if chain.stages[stages]:
                names = tensors.keys() & chain.list_mutable_names([len(values)])
                copies = {name: tensors[name].copy() for name in names}
                values = chain.evaluate(values, tensors | copies, stages)
        return values
