"""The metrics of a model's outputs. docs/reference/detection.md defines them."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np

from orbitsplit.data.clip_array import list_batches
from orbitsplit.data.holdings import Holdings
from orbitsplit.learning.layout import Array, FloatArray
from orbitsplit.records.names import list_region_columns

BLOCK_LOGIT_COUNT = 1 << 18  # bounds the temporary arrays of clips x classes


@dataclass(frozen=True)
class Evaluation:
    """The metrics of one split. A class without clips has NaN, and is not in the macro means."""

    accuracy: float
    macro_recall: float
    recalls: list[float]
    loss: float
    average_precisions: list[float] = field(default_factory=list)
    aurocs: list[float] = field(default_factory=list)
    validation: "Evaluation | None" = None  # of the same version, if this is the test split's
    probe_logits: bytes = b""  # of a user's model, in float32 (records/probes.py)

    # With the model of each relay, on its own classes: of the fleet, and by region. Each pair is
    # a macro recall and an accuracy.
    local_metrics: tuple[float, float] | None = None
    region_metrics: list[tuple[float, float]] = field(default_factory=list)
    # Only with local tensors: a class's value is the mean over the relays that have it, or NaN.
    local: "Evaluation | None" = None

    def has_unknown_local_metrics(self) -> bool:
        """Return whether local tensors were lost. A diverged model's macro recall is 0, not NaN."""
        return self.local is not None and math.isnan(self.local.macro_recall)

    def get_summary_columns(self) -> dict[str, float]:
        return {
            "loss": self.loss,
            "accuracy": self.accuracy,
            "macro_recall": self.macro_recall,
            "macro_average_precision": _average_defined(self.average_precisions),
            "macro_auroc": _average_defined(self.aurocs),
        }

    def get_class_metrics(self) -> dict[str, list[float]]:
        return {
            "recall": self.recalls,
            "average_precision": self.average_precisions,
            "auroc": self.aurocs,
        }

    def get_columns(self, region_names: Sequence[str] = ()) -> dict[str, float]:
        """Return every metric by its column in `metrics.csv`, but only the named regions'."""
        columns = self.get_summary_columns()
        for name, values in self.get_class_metrics().items():
            columns |= {f"{name}_{label}": value for label, value in enumerate(values)}
        if self.local_metrics:
            columns["local_macro_recall"], columns["local_accuracy"] = self.local_metrics
        if self.local:
            columns |= {f"local_{name}": value for name, value in self.local.get_columns().items()}
        for region, pair in zip(region_names, self.region_metrics, strict=False):
            columns.update(zip(list_region_columns(region), pair, strict=True))
        if self.validation:
            validation = self.validation.get_columns(region_names)
            columns |= {f"validation_{name}": value for name, value in validation.items()}
        return columns

    def restore_local_metrics(
        self, row: Mapping[str, Any], region_names: Sequence[str], prefix: str = ""
    ) -> "Evaluation":
        """Take the metrics of the relays' models from a `row` of `metrics.csv`. An absent one is NaN."""

        def get_value(column: str) -> float:
            return math.nan if (value := row.get(prefix + column)) is None else float(value)

        recalls, precisions, aurocs = (
            [get_value(f"local_{name}_{label}") for label in range(len(values))]
            for name, values in self.get_class_metrics().items()
        )
        recall, accuracy = get_value("local_macro_recall"), get_value("local_accuracy")
        pairs, validation = map(list_region_columns, region_names), self.validation
        return replace(
            self,
            local=Evaluation(
                accuracy, recall, recalls, get_value("local_loss"), precisions, aurocs
            ),
            local_metrics=(recall, accuracy),
            region_metrics=[(get_value(first), get_value(second)) for first, second in pairs],
            validation=validation
            and validation.restore_local_metrics(row, region_names, "validation_"),
        )


@np.errstate(all="ignore")
def compute_log_scores(logits: FloatArray, is_multilabel: bool) -> Array:
    """Return the logarithm of each class's sigmoid, or of the softmax. It does not saturate."""
    values = logits.astype(np.float64)
    if is_multilabel:
        return np.negative(np.logaddexp(0, -values))
    maxima, log_sums = _compute_softmax_terms(values)
    values -= maxima[:, None]
    values -= log_sums[:, None]
    return values


def _compute_softmax_terms(logits: Array) -> Array:
    """Return the two values by clip that the logarithm of the softmax subtracts, in that order."""
    values = logits.astype(np.float64)
    values -= (maxima := values.max(axis=1))[:, None]
    return np.stack([maxima, np.log(np.exp(values).sum(axis=1))])


def _list_blocks(logits: FloatArray) -> list[slice]:
    return list_batches(len(logits), BLOCK_LOGIT_COUNT // logits.shape[1] + 2)


def _iterate_class_scores(
    logits: FloatArray, classes: Iterable[int], is_multilabel: bool
) -> Iterator[Array]:
    """Yield each column of `compute_log_scores`, with -inf for a clip that has a non-finite logit."""
    blocks = [logits[rows] for rows in _list_blocks(logits)]
    is_finite = np.concatenate([np.isfinite(block).all(axis=1) for block in blocks])
    if not is_multilabel:
        maxima, log_sums = np.hstack([_compute_softmax_terms(block) for block in blocks])
    for label in classes:
        column = logits[:, label]
        scores = compute_log_scores(column, True) if is_multilabel else column - maxima - log_sums
        yield np.where(is_finite, scores, -np.inf)


@np.errstate(all="ignore")
def compute_evaluation(logits: FloatArray, labels: Array, is_multilabel: bool) -> Evaluation:
    """Return the metrics of a model's `logits`, for N class indices or N x classes flags.

    A clip with a non-finite logit has no recalled label, and the lowest score in every class.
    """
    classes, positive_scores = range(logits.shape[1]), []
    hit_counts, positive_counts = np.zeros((2, len(classes)), np.int64)
    for rows in _list_blocks(logits):
        is_positive, is_hit = find_hits(logits[rows], labels[rows])
        hit_counts += np.count_nonzero(is_hit, axis=0)
        positive_counts += np.count_nonzero(is_positive, axis=0)
        positive_scores.append(compute_log_scores(logits[rows], is_multilabel)[is_positive])
    recalls, loss = hit_counts / positive_counts, -np.concatenate(positive_scores).sum()
    if is_multilabel:  # A sum by blocks would be rounded differently.
        losses = logits[~labels].astype(np.float64)
        loss += np.logaddexp(0, losses, out=losses).sum()
    areas = [
        _compute_areas(scores, labels == label if labels.ndim == 1 else labels[:, label])
        for label, scores in enumerate(_iterate_class_scores(logits, classes, is_multilabel))
    ]
    return Evaluation(
        float(hit_counts.sum() / positive_counts.sum()),
        float(np.nanmean(recalls)),
        recalls.tolist(),
        float(loss / len(logits)),
        [average_precision for average_precision, _ in areas],
        [auroc for _, auroc in areas],
    )


def find_hits(logits: FloatArray, labels: Array) -> tuple[Array, Array]:
    """Return by clip and class whether it is a label, and whether it is a recalled one."""
    class_count = logits.shape[1]
    if labels.ndim == 1:
        is_positive = labels[:, None] == np.arange(class_count)
        is_predicted = logits.argmax(axis=1)[:, None] == np.arange(class_count)
    else:
        is_positive = labels
        ranks = np.argsort(-logits, axis=1, kind="stable").argsort(axis=1)
        is_predicted = ranks < labels.sum(axis=1, keepdims=True)
    return is_positive, is_positive & is_predicted & np.isfinite(logits).all(axis=1, keepdims=True)


def find_own_clips(labels: Array, classes: Array) -> Array:
    """Return the indices of the clips that have one of `classes`."""
    is_own = labels[:, classes].any(axis=1) if labels.ndim == 2 else np.isin(labels, classes)
    return np.flatnonzero(is_own)


@np.errstate(all="ignore")
def compute_own_metrics(logits: FloatArray, labels: Array, classes: Array) -> Array:
    """Return a row for each of `classes`: its recall, mean loss, average precision and AUROC.

    The clips are those of `find_own_clips`. Neither area is defined without a negative one.
    """
    is_multilabel, blocks = labels.ndim == 2, []
    for rows in _list_blocks(logits):
        is_positive, is_hit = find_hits(logits[rows], labels[rows])
        log_scores = compute_log_scores(logits[rows], is_multilabel)
        others = compute_log_scores(-logits[rows], True) if is_multilabel else 0
        losses = -np.where(is_positive, log_scores, others).sum(axis=1, keepdims=True)
        blocks.append((is_positive[:, classes], is_hit[:, classes], losses))
    is_positive, is_hit, losses = map(np.concatenate, zip(*blocks, strict=True))
    sums = np.stack([is_hit, np.where(is_positive, losses, 0)]).sum(axis=1)
    scores = _iterate_class_scores(logits, classes, is_multilabel)
    areas = np.reshape(list(map(_compute_areas, scores, is_positive.T)), (-1, 2))
    areas[is_positive.all(axis=0)] = np.nan
    return np.hstack([(sums / is_positive.sum(axis=0)).T, areas])


@np.errstate(all="ignore")
def add_holder_metrics(evaluation: Evaluation, holdings: Holdings, own: Array | None) -> Evaluation:
    """With local tensors, `own` has the row of `compute_own_metrics` for each of `holdings`."""
    recalls = np.array(evaluation.recalls)[holdings.classes] if own is None else own[:, 0]
    is_known, class_count = ~np.isnan(recalls), len(evaluation.recalls)
    classes, weights, recalls = (
        holdings.classes[is_known],
        holdings.clip_counts[is_known],
        recalls[is_known],
    )

    def average_groups(groups: Array, count: int) -> list[tuple[float, float]]:
        keys, indices = np.unique(groups * class_count + classes, return_inverse=True)
        class_recalls, owners = (
            np.bincount(indices, recalls) / np.bincount(indices),
            keys // class_count,
        )
        macro_recalls = np.bincount(owners, class_recalls, count) / np.bincount(owners, None, count)
        accuracies = np.bincount(groups, weights * recalls, count) / np.bincount(
            groups, weights, count
        )
        return list(zip(macro_recalls.tolist(), accuracies.tolist(), strict=True))

    def average_classes(values: Array) -> list[float]:
        labels, values = holdings.classes[~np.isnan(values)], values[~np.isnan(values)]
        means = np.bincount(labels, values, class_count) / np.bincount(labels, None, class_count)
        return list(map(float, means))

    (macro_recall, accuracy), local = average_groups(np.zeros_like(classes), 1)[0], None
    if own is not None:
        class_recalls, _, precisions, aurocs = map(average_classes, own.T)
        loss = float(np.sum(weights * own[is_known, 1]) / weights.sum())
        local = Evaluation(accuracy, macro_recall, class_recalls, loss, precisions, aurocs)
    regions = average_groups(holdings.regions[is_known], holdings.region_count)
    return replace(
        evaluation, local=local, local_metrics=(macro_recall, accuracy), region_metrics=regions
    )


def _compute_areas(scores: Array, is_positive: Array) -> tuple[float, float]:
    """Return one class's average precision and AUROC. Equal scores share one threshold."""
    positives, negatives = np.sort(scores[is_positive]), np.sort(scores[~is_positive])
    if not len(positives):
        return math.nan, math.nan
    lower_counts = negatives.searchsorted(positives)
    true_counts = len(positives) - positives.searchsorted(positives)
    precisions = true_counts / (true_counts + len(negatives) - lower_counts)
    ordered_count = (lower_counts + negatives.searchsorted(positives, "right")).sum() / 2
    auroc = ordered_count / (len(positives) * len(negatives))
    return float(precisions.sum() / len(positives)), float(auroc)


def _average_defined(values: list[float]) -> float:
    defined = [value for value in values if not math.isnan(value)]
    return math.fsum(defined) / len(defined) if defined else math.nan
