"""Clips that stay in their stored type, and become a model's input only when they are indexed."""

import dataclasses
import itertools
import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from orbitsplit.data.mapped_file import MappedFile
from orbitsplit.threads import map_in_threads

_CHUNK_VALUE_COUNT = 2**20  # With fewer, threads contend for the GIL.


class Statistics(NamedTuple):
    """Of the stored values, as float32. The extremes are not finite if any value is not."""

    mean: float
    deviation: float
    minimum: float
    maximum: float


@dataclass(frozen=True, eq=False)
class ClipArray:
    """Acts as a float32 array of `(stored - mean) / deviation`, for an index of its first axis."""

    stored: NDArray[Any]  # N x C x H x W, or a transposed view
    mean: float = 0.0
    deviation: float = 1.0
    source: MappedFile | None = None  # whose rows are the clips

    @property
    def shape(self) -> tuple[int, ...]:
        return self.stored.shape

    def __len__(self) -> int:
        return len(self.stored)

    def __getitem__(self, indices: slice | list[int] | NDArray[Any]) -> NDArray[np.float32]:
        self.check_source()  # Reading a truncated mapping would kill the process.
        if self.source is not None and not isinstance(indices, slice):
            self.source.prefetch_rows(np.asarray(indices, np.int64) % len(self))
        values = self.stored[indices]
        with np.errstate(over="ignore"):
            images = values.astype(np.float32, "C", copy=isinstance(indices, slice))
        self.check_source()
        if (self.mean, self.deviation) != (0, 1):
            standardize_images(images, self.mean, self.deviation)
        return images

    def check_source(self) -> None:
        if self.source is not None:
            self.source.check_file()

    def transpose(self, *axes: int) -> "ClipArray":
        return dataclasses.replace(self, stored=self.stored.transpose(axes))

    def list_chunks(self) -> list[slice]:
        """Return runs of clips that one thread converts at a time."""
        step = max(_CHUNK_VALUE_COUNT // math.prod(self.shape[1:]), 1)
        return [slice(start, start + step) for start in range(0, len(self), step)]

    def convert_all(self) -> NDArray[np.float32]:
        """Overwrite `stored` if it is a writeable float32 array in C order, to avoid a second copy.

        Threads share the page faults of a new array, which are half of the time to load it.
        """
        is_reusable = self.stored.dtype == np.float32 and self.stored.flags.carray
        images = self.stored if is_reusable else np.empty(self.shape, np.float32)

        def convert_chunk(chunk: slice) -> None:
            images[chunk] = self[chunk]

        map_in_threads(convert_chunk, self.list_chunks())
        return images

    def compute_statistics(self) -> Statistics:
        """Read the unscaled clips once. The sums are float64, in an order that no thread count changes."""

        def summarize_chunk(chunk: slice) -> tuple[float, ...]:
            self.check_source()
            is_exact = self.stored.dtype.kind in "ui" and self.stored.itemsize <= 2
            values: NDArray[Any] = (self.stored if is_exact else self)[chunk].reshape(-1)
            if is_exact:  # These sums need no copy, and take a third of the time.
                total = int(np.einsum("i->", values, dtype=np.int64))
                product = int(np.einsum("i,i", values, values, dtype=np.int64))
                square_sum = (values.size * product - total**2) / values.size
            else:
                differences = values.astype(np.float64)
                total = differences.sum()
                differences -= total / values.size
                square_sum = np.square(differences, out=differences).sum()
            return values.size, total, square_sum, values.min(), values.max()

        with np.errstate(all="ignore"):
            rows = np.array(map_in_threads(summarize_chunk, self.list_chunks()), np.float64)
            counts, totals, square_sums, minima, maxima = rows.T
            mean = totals.sum() / counts.sum()
            square_sum = square_sums.sum() + (counts * np.square(totals / counts - mean)).sum()
            deviation = np.sqrt(square_sum / counts.sum())
        return Statistics(*map(float, (mean, deviation, minima.min(), maxima.max())))


# Index either only by a slice or by indices of clips, which both convert to a float32 array.
Images = NDArray[np.float32] | ClipArray


def list_batches(clip_count: int, batch_size: int) -> list[slice]:
    """A last clip joins the previous batch: `squeeze()` and batch statistics fail on one clip."""
    bounds = [0, *range(batch_size, clip_count - 1, batch_size), clip_count]
    return list(itertools.starmap(slice, itertools.pairwise(bounds)))


def standardize_images(images: NDArray[np.float32], mean: float, deviation: float) -> None:
    """Standardise `images` in place."""
    with np.errstate(over="ignore", invalid="ignore", divide="ignore"):
        images -= np.float32(mean)
        images /= np.float32(deviation)
