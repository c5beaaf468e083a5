"""A planned forward and backward pass, and the memory in which it runs."""

import contextlib
import mmap
import os
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.executor.views import Region
from orbitsplit.learning.kernels import allocate_array, native
from orbitsplit.learning.layout import FloatArray
from orbitsplit.units import round_up

_HUGE_PAGE_BYTE_COUNT = 2 << 20
ARENA, SCRATCH, CONSTANTS = map(Region, ("arena", "scratch", "constants"))
INPUT, OUTPUT = Region("input"), Region("output")
INPUT_GRADIENT, OUTPUT_GRADIENT = Region("input_gradient"), Region("output_gradient")


class NativeStep(NamedTuple):
    regions: list[Region]
    code: bytes


class PythonStep(NamedTuple):
    function: Callable[..., None]
    operands: list[tuple[Region, int]]


Step = NativeStep | PythonStep


class Program(NamedTuple):
    forward_steps: list[Step]
    backward_steps: list[Step]
    constants: FloatArray
    value_counts: dict[Region, int]  # of each region that it uses


def run_steps(steps: Sequence[Step], memory: Mapping[Region, Any], state: dict[Any, Any]) -> None:
    """`state` holds what the Python steps of one forward and backward pass leave for each other."""
    for step in steps:
        if isinstance(step, NativeStep):
            native.run_program(step.code, [memory[region] for region in step.regions])
        else:
            arrays = [memory[region].reshape(-1)[offset:] for region, offset in step.operands]
            step.function(state, *arrays)


def _map_huge_pages(value_count: int) -> FloatArray:
    """They save TLB misses, and spread a tile evenly over the L2 cache: 5% to 14% of a step."""
    byte_count = round_up(4 * value_count, _HUGE_PAGE_BYTE_COUNT)
    try:
        memory = mmap.mmap(-1, byte_count + _HUGE_PAGE_BYTE_COUNT, mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"cannot map {byte_count} bytes for the model's activations") from error
    with contextlib.suppress(OSError):  # Linux may be built without them.
        memory.madvise(mmap.MADV_HUGEPAGE)
    address = np.frombuffer(memory, np.uint8).ctypes.data
    return np.frombuffer(memory, np.float32, byte_count // 4, -address % _HUGE_PAGE_BYTE_COUNT)


class _BlockPool(threading.local):
    """Keeps finished passes' memory, which `malloc` would return to the system and fault in again."""

    def __init__(self) -> None:
        self.clear_blocks()

    def clear_blocks(self) -> None:
        self.blocks: list[FloatArray] = []
        self._scratch = np.empty(0, np.float32)

    def get_scratch(self, value_count: int) -> FloatArray:
        """Return the memory that all passes of this thread share, so that it stays in the cache."""
        if len(self._scratch) < value_count:
            self._scratch = _map_huge_pages(value_count)
        return self._scratch[:value_count]

    def acquire_block(self, value_count: int) -> FloatArray:
        """Return the smallest block of at least `value_count` values, and of those the warmest."""
        if self.blocks and len(self.blocks[-1]) == value_count:
            return self.blocks.pop()
        sizes = [(len(block), -index) for index, block in enumerate(self.blocks)]
        size, index = min((pair for pair in sizes if pair[0] >= value_count), default=(None, 0))
        if size is not None and size <= 2 * value_count:
            return self.blocks.pop(-index)
        # A block that this one makes redundant is freed.
        self.blocks = [
            each for each in self.blocks if not value_count / 2 < len(each) < value_count
        ]
        is_large = 4 * value_count >= _HUGE_PAGE_BYTE_COUNT // 2
        return (_map_huge_pages if is_large else allocate_array)(value_count)[:value_count]

    def release_block(self, block: FloatArray) -> None:
        self.blocks.append(block)


block_pool = _BlockPool()
# A child would copy each inherited page that it writes.
os.register_at_fork(before=block_pool.clear_blocks)
