"""Groups instructions into loops over tiles, and chooses the values that a loop recomputes.

Even loops have one tile, and run what needs the whole batch, such as the end of BatchNorm's sums.
In an odd loop each tile passes through all instructions while it is in the cache. So only a value
that crosses from one loop to another is stored for the whole batch.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from orbitsplit.learning.executor.calls import LANE_COUNT, Instruction
from orbitsplit.learning.executor.views import Buffer

# These are constants because the tiles decide the order of sums, and so a run's digests.
MEMORY_CYCLE_COUNT = 8 / LANE_COUNT  # of writing or reading one value outside the cache
CALL_CYCLE_COUNT = 150
# The cycles for each vector of a working set: in a core's share of the L2 cache, in L3, and beyond.
WORKING_VALUE_COUNTS = (48_000, 300_000, 10_000_000)
VECTOR_CYCLE_COUNTS = (1.5, 5, 30)
_LIVE_BUFFER_COUNT = 4  # of a tile's largest size


@dataclass
class Loop:
    instructions: list[Instruction] = field(default_factory=list)
    recomputed: set[Buffer] = field(default_factory=set)  # An earlier loop may store them too.
    tile_count: int = 1


def schedule_loops(
    instructions: Sequence[Instruction], forward_count: int, clip_count: int
) -> tuple[list[Loop], list[Loop]]:
    """Return the loops of the first `forward_count` instructions, and those of the others."""
    forward = _assign_loops(instructions[:forward_count])
    loops = forward + _assign_loops(instructions[forward_count:])
    writers = defaultdict(list)
    for instruction in instructions:
        for buffer in instruction.outputs:
            writers[buffer].append(instruction)
    producers = {
        buffer: first
        for buffer, (first, *others) in writers.items()
        if not (others or buffer.region) and buffer in first.divided and len(first.outputs) == 1
    }
    stored: set[Buffer] = set()  # that a later loop reads
    for loop in reversed(loops):
        _remove_unused_instructions(loop, stored)
        if any(instruction.divided for instruction in loop.instructions):
            _recompute_inputs(loop, producers, stored)
            loop.tile_count = choose_tile_count(loop, clip_count)
        for instruction in loop.instructions:
            stored.update(set(instruction.inputs) - loop.recomputed)
    return forward, loops[len(forward) :]


def _assign_loops(instructions: Sequence[Instruction]) -> list[Loop]:
    """An instruction runs as early as it can or, if it reads no batched buffer, as late."""
    indices: dict[Instruction, int] = {}
    writers: defaultdict[Buffer, list[Instruction]] = defaultdict(list)
    successors: defaultdict[Instruction, list[tuple[Instruction, int]]] = defaultdict(list)
    for instruction in instructions:
        index = 0
        for buffer in (*instruction.inputs, *instruction.outputs):
            for writer in writers[buffer]:
                # Within one loop, a tile sees only what was written of its own part.
                is_local = buffer in writer.divided and buffer in instruction.divided
                is_sum = buffer not in (*writer.divided, *instruction.divided, *instruction.inputs)
                distance = int(bool(writer.divided) and not (is_local or is_sum))
                successors[writer].append((instruction, distance))
                index = max(index, indices[writer] + distance)
        indices[instruction] = index + (index % 2 != bool(instruction.divided))
        for buffer in instruction.outputs:
            writers[buffer].append(instruction)
    for instruction in reversed(instructions):
        is_cheap_to_delay = not any(buffer.is_batched for buffer in instruction.inputs)
        if successors[instruction] and is_cheap_to_delay:
            index = min(indices[other] - distance for other, distance in successors[instruction])
            indices[instruction] = index - (index % 2 != bool(instruction.divided))
    loops = [Loop() for _ in range(1 + max(indices.values(), default=-1))]
    for instruction in instructions:
        loops[indices[instruction]].instructions.append(instruction)
    return loops


def _remove_unused_instructions(loop: Loop, stored: set[Buffer]) -> None:
    used: set[Buffer] = set()
    kept = []
    for instruction in reversed(loop.instructions):
        if instruction.is_required or any(
            buffer.region or buffer in stored or buffer in used for buffer in instruction.outputs
        ):
            kept.append(instruction)
            used.update(instruction.inputs)
    loop.instructions = kept[::-1]


def _recompute_inputs(
    loop: Loop, producers: dict[Buffer, Instruction], stored: set[Buffer]
) -> None:
    """Repeat the producer of an earlier loop's value, if that is faster than storing the value."""
    originals, loop.instructions = loop.instructions, []
    written = {buffer for instruction in originals for buffer in instruction.outputs}
    available = written | {buffer for each in originals for buffer in each.inputs}

    def estimate_load(buffer: Buffer) -> float:
        transfer_count = 1 if buffer.region or buffer in stored else 2
        return transfer_count * MEMORY_CYCLE_COUNT * buffer.value_count

    def estimate_recomputation(buffer: Buffer, limit: float) -> float:
        """Return the cycles, or any number from `limit` on."""
        if not (producer := producers.get(buffer)):
            return math.inf
        cycle_count = producer.cycle_count
        for source in producer.inputs:
            if cycle_count < limit and source in producer.divided and source not in available:
                remaining_count = min(limit - cycle_count, estimate_load(source))
                cycle_count += min(
                    estimate_load(source), estimate_recomputation(source, remaining_count)
                )
        return cycle_count

    def append_instruction(instruction: Instruction) -> None:
        for buffer in instruction.inputs:
            if buffer in instruction.divided and buffer not in written:
                written.add(buffer)
                if estimate_recomputation(buffer, limit := estimate_load(buffer)) < limit:
                    loop.recomputed.add(buffer)
                    append_instruction(producers[buffer])
                available.add(buffer)
        loop.instructions.append(instruction)

    # A tile that reads all of a buffer needs the stored one.
    written.update(
        buffer
        for each in (*originals, *producers.values())
        for buffer in each.inputs
        if buffer not in each.divided
    )
    for instruction in originals:
        append_instruction(instruction)


def choose_tile_count(loop: Loop, clip_count: int) -> int:
    """Each tile reads all of the loop's weights, but a large tile does not stay in the cache."""
    divided_counts, shared_counts = [], []
    for instruction in loop.instructions:
        for buffer in (*instruction.inputs, *instruction.outputs):
            if buffer in instruction.divided:
                divided_counts.append(min(buffer.value_count, instruction.value_count or math.inf))
            else:  # A sum is read and written.
                shared_counts += [buffer.value_count] * (1 + (buffer in instruction.outputs))

    def estimate_transfer(working_count: float) -> float:
        return (
            float(np.interp(working_count, WORKING_VALUE_COUNTS, VECTOR_CYCLE_COUNTS)) / LANE_COUNT
        )

    def estimate_loop(tile_count: int) -> float:
        tile_cycles = CALL_CYCLE_COUNT * len(loop.instructions) + shared_count * shared_cycles
        working_count = _LIVE_BUFFER_COUNT * max(divided_counts) / tile_count
        return tile_count * tile_cycles + sum(divided_counts) * estimate_transfer(working_count)

    shared_count = sum(shared_counts)
    shared_cycles = estimate_transfer(shared_count)
    return min(
        (count for count in range(1, clip_count + 1) if clip_count % count == 0), key=estimate_loop
    )
