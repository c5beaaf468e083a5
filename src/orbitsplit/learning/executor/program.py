"""A planned forward and backward pass, and the memory in which it runs."""

import os
import threading
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from orbitsplit.learning.executor.views import Region
from orbitsplit.learning.kernels import allocate_array, native
from orbitsplit.learning.layout import FloatArray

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
            self._scratch = allocate_array(value_count)
        return self._scratch[:value_count]

    def acquire_block(self, value_count: int) -> FloatArray:
        """Return the smallest block of at least `value_count` values, and of those the warmest."""
        sizes = [(len(block), -index) for index, block in enumerate(self.blocks)]
        size, index = min((pair for pair in sizes if pair[0] >= value_count), default=(None, 0))
        if size is not None and size <= 2 * value_count:
            return self.blocks.pop(-index)
        # A block that this one makes redundant is freed.
        self.blocks = [
            each for each in self.blocks if not value_count / 2 < len(each) < value_count
        ]
        return allocate_array(value_count)

    def release_block(self, block: FloatArray) -> None:
        self.blocks.append(block)


block_pool = _BlockPool()
# A child would copy each inherited page that it writes.
os.register_at_fork(before=block_pool.clear_blocks)
