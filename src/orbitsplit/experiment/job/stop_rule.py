"""Decides whether a version meets the target of `[stop]`, or ends a plateau."""

import math
from collections.abc import Sequence

import numpy as np

from orbitsplit.learning.metrics import Evaluation
from orbitsplit.records.stop_columns import select_stop_column
from orbitsplit.scenario.sections.control import Stop

# A mean of ratios that equals its target, such as that of three times 7/10, can be rounded below it.
ROUNDING_FACTOR = 1 - 1e-12


class StopRule:
    """With `uses_validation`, no metric of the test split affects a decision."""

    def __init__(
        self,
        stop: Stop,
        exempt_labels: Sequence[int],
        uses_validation: bool,
        uses_relay_models: bool = False,
    ) -> None:
        self._stop = stop
        self._exempt_labels = exempt_labels
        self._uses_validation = uses_validation
        self._uses_relay_models = uses_relay_models
        metric, self._value = stop.get_target()
        self._metric = select_stop_column(metric, uses_relay_models)
        self._plateau_metric = select_stop_column(
            stop.plateau_metric or "macro_recall", uses_relay_models
        )
        self._best_score, self._stale_count = -math.inf, -1  # the versions since that, or since 0

    def track_plateau(self, evaluation: Evaluation, is_reset: bool) -> bool:
        """Take the next version's `evaluation`, and return whether it completes a plateau."""
        if self._stop.plateau_versions is None:
            return False
        metric, split = self._plateau_metric, self._select_split(evaluation)
        value = split.get_columns()[metric]
        # A version whose local tensors are lost may have improved. A diverged one has not.
        is_reset |= math.isnan(value) and split.has_unknown_local_metrics()
        score = -value if metric.endswith("loss") else value
        is_improved = score > self._best_score + (self._stop.plateau_min_improvement or 0)
        self._best_score = score if is_improved else self._best_score
        self._stale_count = 0 if is_improved or is_reset else self._stale_count + 1
        return self._stale_count >= self._stop.plateau_versions

    def can_complete_plateau(self) -> bool:
        """Return whether the next call of `track_plateau` can."""
        return self._stale_count + 1 >= (self._stop.plateau_versions or math.inf)

    def has_target_value(self, evaluation: Evaluation) -> bool:
        return (
            self._select_split(evaluation).get_columns()[self._metric]
            >= self._value * ROUNDING_FACTOR
        )

    def is_met(self, evaluations: Sequence[Evaluation]) -> bool:
        """Return whether the last of `evaluations`, which start at version 0, meets the target."""
        if not self._value or len(evaluations) < 3:
            return False
        if not all(map(self.has_target_value, evaluations[-2:])):
            return False
        recent = map(self._select_split, evaluations[-self._stop.class_recall_versions :])
        recalls = np.mean(list(map(self._list_judged_recalls, recent)), axis=0)
        recalls = np.delete(recalls, list(self._exempt_labels))
        if self._stop.min_class_recall and len(evaluations) <= self._stop.class_recall_versions:
            return False  # Version 0 is not trained.
        # The recall of a species without clips is NaN, which satisfies no floor above 0.
        return bool((np.nan_to_num(recalls) >= self._stop.min_class_recall * ROUNDING_FACTOR).all())

    def _list_judged_recalls(self, evaluation: Evaluation) -> list[float]:
        """On the relays' models, a class that no relay has satisfies the floor."""
        if not (self._uses_relay_models and evaluation.local):
            return evaluation.recalls
        if evaluation.has_unknown_local_metrics():
            return evaluation.local.recalls
        pairs = zip(evaluation.local.recalls, evaluation.recalls, strict=True)
        return [1 if math.isnan(own) and not math.isnan(shared) else own for own, shared in pairs]

    def _select_split(self, evaluation: Evaluation) -> Evaluation:
        return (evaluation.validation if self._uses_validation else None) or evaluation
