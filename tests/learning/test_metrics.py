"""The metrics and the multi-label loss, against their definitions and PyTorch."""

import numpy as np
import pytest
import torch
from tests.allocations import measure_peak_bytes
from torch.nn import functional

from orbitsplit.learning import metrics
from orbitsplit.learning.metrics import compute_evaluation, compute_own_metrics
from orbitsplit.learning.training import losses

GENERATOR = np.random.default_rng(0)
LOGITS = GENERATOR.integers(-3, 4, (60, 11)).astype(np.float32)  # with many ties
FLAGS = GENERATOR.random((60, 11)) < 0.3


def test_areas_follow_their_definitions():
    evaluation = compute_evaluation(LOGITS, FLAGS, is_multilabel=True)
    for label, (scores, flags) in enumerate(zip(LOGITS.T, FLAGS.T, strict=True)):
        precisions = [flags[scores >= score].mean() for score in scores[flags]]
        pair_orders = (np.sign(scores[flags, None] - scores[~flags]) + 1) / 2
        assert evaluation.average_precisions[label] == pytest.approx(np.mean(precisions))
        assert evaluation.aurocs[label] == pytest.approx(pair_orders.mean())


def test_one_label_as_a_flag_equals_its_index():
    labels = np.arange(60) % 11
    flags = np.eye(11, dtype=bool)[labels]
    assert compute_evaluation(LOGITS, flags, False) == compute_evaluation(LOGITS, labels, False)


def test_high_scores_for_every_class_do_not_give_full_recall():
    logits = np.array([[9, 8, 7], [9, 8, 7], [9, 8, 7]], np.float32)
    flags = np.array([[1, 0, 1], [0, 1, 0], [0, 0, 0]], bool)
    assert compute_evaluation(logits, flags, True).recalls == [1, 0, 0]


def test_absent_class_is_not_averaged_and_non_finite_clip_ranks_last():
    logits = np.array([[np.nan, 0, 0], [0, 1, 0], [2, 0, 0]], np.float32)
    columns = compute_evaluation(logits, np.array([0, 1, 0]), False).get_columns()
    assert (columns["auroc_0"], columns["auroc_1"], columns["macro_auroc"]) == (0.5, 1, 0.75)
    assert np.isnan(columns["average_precision_2"]) and columns["macro_recall"] == 0.75


def test_multilabel_loss_and_gradient_equal_pytorch():
    labels = losses.encode_labels(FLAGS, 11)
    assert labels.itemsize == 2
    offsets = losses.compute_logit_offsets(labels, 11, 1.0, 0.0)
    frequencies = FLAGS.mean(axis=0)
    np.testing.assert_allclose(offsets, np.log(10 * frequencies / (1 - frequencies)), atol=1e-6)
    logits = torch.tensor(LOGITS + offsets, requires_grad=True)
    targets = torch.tensor(FLAGS).float()
    loss = functional.binary_cross_entropy_with_logits(logits, targets, reduction="sum") / 60
    loss.backward()
    gradient, _ = losses.compute_logit_gradient(LOGITS, labels, offsets, 60)
    np.testing.assert_allclose(gradient, logits.grad, atol=1e-7)
    assert compute_evaluation(LOGITS + offsets, FLAGS, True).loss == pytest.approx(loss.item())


@pytest.mark.parametrize("labels", [FLAGS, FLAGS.argmax(axis=1)], ids=["flags", "indices"])
def test_block_size_changes_no_bit_of_a_metric(labels, monkeypatch):
    logits, results = np.random.default_rng(1).standard_normal(LOGITS.shape, np.float32), []
    for logit_count in (1 << 20, 30):
        monkeypatch.setattr(metrics, "BLOCK_LOGIT_COUNT", logit_count)
        own = compute_own_metrics(logits, labels, np.array([0, 2]))
        results.append((repr(compute_evaluation(logits, labels, labels.ndim == 2)), own.tobytes()))
    assert results[0] == results[1]


def test_evaluation_allocates_less_than_its_logits():
    logits = np.random.default_rng(1).standard_normal((10_000, 500), np.float32)
    labels = np.arange(10_000) % 500
    assert measure_peak_bytes(compute_evaluation, logits, labels, False) < logits.nbytes / 2
    assert measure_peak_bytes(compute_own_metrics, logits, labels, np.arange(6)) < logits.nbytes / 2
