"""Computes a frozen front once for each clip (journal/frozen-front-cache.md).

A clip is always computed in the same batch, its *block*. So its bits depend neither on the process
that filled the cache nor on the batch that first needed it.
"""

import math
import mmap
import threading
from collections.abc import Callable
from typing import Any

import numpy as np

from orbitsplit.data.clip_array import Images
from orbitsplit.errors import JobError
from orbitsplit.learning.layout import Array, FloatArray, Tensors
from orbitsplit.learning.models.stages import Batch, Chain, SplitModel, concatenate_batch

MAX_BYTE_COUNT = 1 << 30  # of one job on one machine
DENSE_BLOCK_SIZE = 64  # An evaluation needs the memory of as many clips.
BLOCK_TOLERANCE = 1e-5  # of the norm. PyTorch may round a clip differently at another position.
_MAX_CLIP_COUNT = 1 << 24  # Float32 holds each smaller index.


class _SharedRows:
    """A row for each clip, in memory that forked processes share. Only written pages are resident."""

    def __init__(self, row_count: int, value_count: int) -> None:
        self.byte_count = self.count_bytes(row_count, value_count)
        memory = np.frombuffer(mmap.mmap(-1, self.byte_count), np.uint8)
        self.values = memory[:-row_count].view(np.float32).reshape(row_count, value_count)
        self._is_stored = memory[-row_count:].view(np.bool_)

    @staticmethod
    def count_bytes(row_count: int, value_count: int) -> int:
        return row_count * (4 * value_count + 1)

    def has_rows(self, rows: Array | slice) -> Array:
        is_stored = self._is_stored[rows].copy()
        _order_memory_accesses()
        return is_stored

    def store_rows(self, rows: slice, values: FloatArray) -> None:
        """Several processes may write the same bytes at once, and any of them may be killed."""
        target = self.values[rows]
        target[...] = values.reshape(-1, target.shape[1])[: len(target)]
        _order_memory_accesses()
        self._is_stored[rows] = True


def _order_memory_accesses() -> None:
    """A lock's release and next acquisition are a memory barrier, which Arm processors need."""
    lock = threading.Lock()
    for _ in range(2):
        with lock:
            pass


class ActivationCache:
    """It takes the smaller sets first, and each only if all its clips fit."""

    def __init__(
        self,
        model: SplitModel,
        initial_tensors: Tensors,
        train_images: Images | None,
        evaluation_sets: list[Images],
    ) -> None:
        """`train_images` are in the front's order, or None if a sensor augments them."""
        self._front, self._train_images = model.front, train_images
        vector = model.front.layout.flatten_tensors(initial_tensors)
        self._tensors, self._initial_bytes = (
            model.front.layout.view_tensors(vector),
            vector.tobytes(),
        )
        self._rows: dict[int, _SharedRows] = {}  # by the `id` of a set of images
        self._image_sets = [*evaluation_sets, *([] if train_images is None else [train_images])]
        self.byte_count, value_count = 0, math.prod(model.activation_shape)
        for images in sorted(self._image_sets, key=len):
            byte_count = _SharedRows.count_bytes(len(images), value_count)
            if self.byte_count + byte_count <= MAX_BYTE_COUNT and len(images) <= _MAX_CLIP_COUNT:
                self._rows[id(images)] = _SharedRows(len(images), value_count)
                self.byte_count += byte_count

    def create_training_front(
        self, batch_size: int, version_clip_count: int
    ) -> tuple[Chain, Images] | None:
        """Return a front that takes the clips' indices, and those as its images, if they fit.

        Large blocks read the weights less often, but waste work if a version trains on few clips.
        """
        if self._train_images is None or not (rows := self._rows.get(id(self._train_images))):
            return None
        # One version would then compute most of the small blocks anyway.
        is_dense = version_clip_count * batch_size >= len(self._train_images)
        is_dense = is_dense and batch_size < DENSE_BLOCK_SIZE
        is_dense = is_dense and self._store_dense_block(self._train_images, rows, batch_size)
        block_size = DENSE_BLOCK_SIZE if is_dense else batch_size
        stage = _CachedStage(self._front, self._train_images, rows, block_size, self._is_initial)
        indices = np.arange(len(self._train_images), dtype=np.float32).reshape(-1, 1, 1, 1)
        return Chain([stage], self._tensors, self._tensors, frozen_stage_count=1), indices

    @np.errstate(all="ignore")
    def _store_dense_block(self, images: Images, rows: _SharedRows, batch_size: int) -> bool:
        """Store the first one, unless the front treats it unlike a batch. Return whether it did."""
        clips = np.arange(DENSE_BLOCK_SIZE) % len(images)
        try:
            batch, block = (
                self._front.forward(images[each], self._tensors, 0)[0]
                for each in (clips[:batch_size], clips)
            )
        except JobError:
            return False
        error = np.linalg.norm(block[:batch_size] - batch)
        if is_equal := bool(error <= BLOCK_TOLERANCE * np.linalg.norm(batch)):
            rows.store_rows(slice(0, DENSE_BLOCK_SIZE), block)
        return is_equal

    def evaluate_front(
        self, images: Images, batch: slice, tensors: Tensors, compute: Callable[[], FloatArray]
    ) -> FloatArray:
        """Return the result of `compute` for a `batch` of `images`, whose batches never change."""
        if not ((rows := self._rows.get(id(images))) and self._is_initial(tensors)):
            return compute()
        if not rows.has_rows(batch).all():
            values = compute()
            if not self._is_initial(tensors):
                # The evaluation has updated them, as an observer does.
                return values
            rows.store_rows(batch, values)
        return rows.values[batch].copy()

    def _is_initial(self, tensors: Tensors) -> bool:
        """No step changes the front's buffers, but a merge could."""
        vector = next((tensors[name].base for name in self._tensors), None)  # that of a session
        if isinstance(vector, np.ndarray) and vector.nbytes == len(self._initial_bytes):
            return vector.tobytes() == self._initial_bytes
        return all(
            tensors[name].tobytes() == each.tobytes() for name, each in self._tensors.items()
        )


class _CachedStage:
    accepts_output_buffer = True

    def __init__(
        self,
        front: Chain,
        images: Images,
        rows: _SharedRows,
        block_size: int,
        is_initial: Callable[[Tensors], bool],
    ) -> None:
        self._front, self._images, self._rows = front, images, rows
        self._block_size, self._is_initial = block_size, is_initial

    def forward(
        self, inputs: Batch, tensors: Tensors, seed: int, output: FloatArray | None = None
    ) -> tuple[FloatArray, Any]:
        indices, size = concatenate_batch(inputs, ()).astype(np.intp), self._block_size
        if not self._is_initial(tensors):
            return self._front.forward(self._images[indices], tensors, seed)[0], None
        for block in {*(indices[~self._rows.has_rows(indices)] // size).tolist()}:
            clips = np.arange(block * size, (block + 1) * size) % len(self._images)
            values = self._front.forward(self._images[clips], tensors, seed)[0]
            self._rows.store_rows(slice(block * size, (block + 1) * size), values)
        target = None if output is None else output.reshape(len(indices), -1)
        return self._rows.values.take(indices, 0, target, mode="clip"), None

    def backward(
        self, context: Any, gradient: Batch, gradients: Tensors, needs_input_gradient: bool
    ) -> None:
        raise NotImplementedError("a frozen front takes no backward pass")

    def evaluate(self, inputs: Batch, tensors: Tensors) -> FloatArray:
        raise NotImplementedError("`ActivationCache.evaluate_front` serves the evaluation")
