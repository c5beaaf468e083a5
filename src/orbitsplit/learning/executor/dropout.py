"""Draws the masks of dropout natively, from PyTorch's generator and with PyTorch's result."""

import functools
import math
from typing import Any

import numpy as np
import torch

from orbitsplit.learning.executor.calls import Call, Instruction, Kernel
from orbitsplit.learning.executor.encoding import encode_program
from orbitsplit.learning.executor.program import CONSTANTS, SCRATCH, run_steps
from orbitsplit.learning.executor.scheduling import Loop
from orbitsplit.learning.executor.views import Buffer, Region
from orbitsplit.learning.kernels import allocate_array
from orbitsplit.learning.layout import FloatArray

_STATE_BYTE_COUNT = 5056  # of `torch.get_rng_state()`, as kernels/native/bernoulli.h reads it
_PROBE_VALUE_COUNT = 2000


def create_bernoulli(target: Buffer, probability: float, order: Buffer) -> Instruction:
    """Like `bernoulli_` on the memory of `target`. All random instructions write `order`."""
    state, threshold = Buffer(_STATE_BYTE_COUNT // 4), math.ceil(probability * 2**53)
    calls = [
        Call(_load_state, [state]),
        Call(Kernel.DRAW_BERNOULLI, [target, state], (target.value_count, threshold)),
        Call(_store_state, [state]),
    ]
    return Instruction([target, state, order], [], (), lambda _: calls, is_required=True)


def _load_state(_: Any, state: FloatArray) -> None:
    state.view(np.uint8)[:_STATE_BYTE_COUNT] = torch.get_rng_state().numpy()


def _store_state(_: Any, state: FloatArray) -> None:
    torch.set_rng_state(torch.from_numpy(state.view(np.uint8)[:_STATE_BYTE_COUNT]))


@functools.cache
def equals_pytorch() -> bool:
    """Some builds draw from MKL instead, and a release may change the generator's state."""
    if len(initial_state := torch.get_rng_state()) != _STATE_BYTE_COUNT:
        return False
    region, results = Region("tensor", "mask"), []
    instruction = create_bernoulli(Buffer(_PROBE_VALUE_COUNT, region=region), 0.7, Buffer(0))
    program = encode_program([Loop([instruction])], [], 1)
    memory = {each: allocate_array(program.value_counts[each]) for each in (region, SCRATCH)}
    for is_native in (False, True):
        torch.default_generator.manual_seed(0)
        torch.rand(1)
        if is_native:
            run_steps(program.forward_steps, memory | {CONSTANTS: program.constants}, {})
        else:
            torch.from_numpy(memory[region]).bernoulli_(0.7)
        results.append((memory[region].tobytes(), torch.get_rng_state().numpy().tobytes()))
    torch.set_rng_state(initial_state)
    return results[0] == results[1]
