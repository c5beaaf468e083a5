"""Spreads the batches of a long evaluation over all cores."""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import BrokenExecutor

from torch import nn

from orbitsplit.learning.layout import FloatArray
from orbitsplit.process_pool import can_fork, map_in_pool
from orbitsplit.system_limits import count_workers

MIN_PART_TIME_S = 0.25  # of each process, so that its fork costs little


def map_stateful_batches(
    model: nn.Module, compute_batch: Callable[[slice], FloatArray], batches: list[slice]
) -> list[FloatArray]:
    """Return the results of one process. Only it computes if a batch changes a tensor of `model`."""

    def read_state() -> list[int]:
        tensors = *model.parameters(), *model.buffers()
        return [hash(tensor.detach().numpy().tobytes()) for tensor in tensors]

    def compute_independent_batch(batch: slice) -> FloatArray | None:
        logits = compute_batch(batch)
        return logits if read_state() == initial_state else None

    results = [compute_batch(batches[0])]  # It also initialises what the model caches.
    started_s = time.process_time()
    results += map(compute_batch, batches[1:2])
    total_s = (time.process_time() - started_s) * len(pending := batches[2:])
    worker_count = min(int(total_s / MIN_PART_TIME_S), count_workers(), len(pending))
    if worker_count > 1 and can_fork():
        with contextlib.suppress(BrokenExecutor, BlockingIOError, TypeError):
            initial_state = read_state()  # NumPy lacks some of PyTorch's types.
            parts = list(map_in_pool(compute_independent_batch, pending, worker_count))
            if all(part is not None for part in parts):
                return results + [part for part in parts if part is not None]
    return results + list(map(compute_batch, pending))
