"""A long evaluation uses several processes, and gives the logits of one."""

import os

import numpy as np
import pytest
import torch

from orbitsplit.inference import parallel


@pytest.mark.parametrize(
    ("changing_batch", "name"), [(None, "bias"), (5, "running_mean"), (5, "bias")]
)
def test_batches_see_the_state_that_earlier_ones_left(monkeypatch, changing_batch, name):
    monkeypatch.setattr(parallel, "MIN_PART_TIME_S", 1e-9)
    monkeypatch.setattr(parallel, "count_workers", lambda: 3)
    monkeypatch.setattr("orbitsplit.process_pool.threading.active_count", lambda: 1)
    model = torch.nn.BatchNorm1d(1)
    tensor = getattr(model, name)

    def compute_batch(batch):
        sum(range(100_000))  # Its time is measurable.
        tensor.data += batch.start == changing_batch  # PyTorch does not count this write.
        return np.array([batch.start, tensor.item(), os.getpid() == pid])

    pid, batches = os.getpid(), [slice(index, index + 1) for index in range(9)]
    starts, means, is_own = np.transpose(
        parallel.map_stateful_batches(model, compute_batch, batches)
    )
    assert starts.tolist() == list(range(9))
    assert means.tolist() == ([0] * 5 + [1] * 4 if changing_batch else [0] * 9)
    assert is_own.sum() == (9 if changing_batch else 2)
