"""Evaluates each relay's own model on the clips of its own classes."""

from collections.abc import Callable, Iterable, Mapping

import numpy as np

from orbitsplit.data.clip_array import list_batches
from orbitsplit.data.holdings import Holdings
from orbitsplit.learning.layout import Array, FloatArray, Tensors, list_slices
from orbitsplit.learning.metrics import sum_class_results
from orbitsplit.learning.models.stages import EVALUATION_BATCH_SIZE, SplitModel

BatchMapper = Callable[[Callable[[slice], FloatArray], list[slice]], Iterable[FloatArray]]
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

        Only then may `replace_sums` regroup the clips. `images` are one batch.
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

    def replace_sums(
        self,
        sums: Array,
        holdings: Holdings,
        get_images: Callable[[slice], FloatArray],
        labels: Array,
        map_batches: BatchMapper,
    ) -> None:
        """Set the rows of `sum_class_results`, one for each of `holdings`, whose relay has local tensors."""
        relays = sorted(self._local)
        entries = [slice(*np.searchsorted(holdings.relays, [item, item + 1])) for item in relays]
        sums[(is_replaced := np.isin(holdings.relays, relays))] = 0
        parts, first = list[FloatArray](), 0
        for batch in (batches := list_batches(len(labels), EVALUATION_BATCH_SIZE)):
            features = self._run_stages(get_images(batch), self._shared, is_shared=True)
            parts.append(features.reshape(batch.stop - batch.start, -1))
            if batch != batches[-1] and len(parts) * features.nbytes < MAX_FEATURE_BYTE_COUNT:
                continue
            clips = (
                np.concatenate(parts).reshape(-1, *features.shape[1:]),
                labels[first : batch.stop],
            )
            parts, first = [], batch.stop

            def sum_results(group: slice, clips: tuple[FloatArray, Array] = clips) -> FloatArray:
                pairs = zip(relays[group], entries[group], strict=True)
                return np.concatenate(
                    [
                        self._sum_results(relay, holdings.classes[own], *clips)
                        for relay, own in pairs
                    ]
                )

            groups = list_slices(len(relays), RELAYS_PER_BATCH)
            sums[is_replaced] += np.concatenate(list(map_batches(sum_results, groups)))

    def _sum_results(
        self, relay: int, classes: Array, features: FloatArray, labels: Array
    ) -> Array:
        is_own = labels[:, classes].any(axis=1) if labels.ndim == 2 else np.isin(labels, classes)
        if not len(rows := np.flatnonzero(is_own)):
            return np.zeros((len(classes), 3))
        tensors = self._shared | self._local[relay]
        # One batch size, because a user's model is compiled for each.
        size = min(EVALUATION_BATCH_SIZE, len(features))
        batches = np.resize(rows, (-(-len(rows) // size), size))
        logits = np.concatenate(
            [self._run_stages(features[batch], tensors, is_shared=False) for batch in batches]
        )
        sums: Array = sum_class_results(logits[: len(rows)], labels[rows])[classes]
        return sums

    def _run_stages(self, values: FloatArray, tensors: Tensors, is_shared: bool) -> FloatArray:
        """Each batch starts from `tensors`, even if the model modifies them."""
        for chain, count in zip(self._chains, self._stage_counts, strict=True):
            stages = slice(count) if is_shared else slice(count, None)
            if chain.stages[stages]:
                names = tensors.keys() & chain.list_mutable_names([len(values)])
                copies = {name: tensors[name].copy() for name in names}
                values = chain.evaluate(values, tensors | copies, stages)
        return values
