"""Assigns the memory of scheduled loops, and encodes them for kernels/native/program.h."""

import array
import bisect
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from orbitsplit.learning.executor.calls import LANE_COUNT, Call, Kernel, Operand
from orbitsplit.learning.executor.program import (
    ARENA,
    CONSTANTS,
    SCRATCH,
    NativeStep,
    Program,
    PythonStep,
    Step,
)
from orbitsplit.learning.executor.scheduling import Loop
from orbitsplit.learning.executor.views import Buffer, Region, View
from orbitsplit.units import round_up

_GAP_VALUE_COUNT = 80  # Buffers that are a multiple of 4 KiB apart would share cache sets.
_POINTER_VALUE_COUNT = 2  # A region of clips is addressed as float32 values too.
_MAX_PREFETCH_RANGE_COUNT = 16
_PREFETCH_RATE = 2048  # so that the next tile has been requested after about half of this one

_Address = tuple[Region, int, int]  # with the offset, and the step from one tile to the next


@dataclass
class _NativeCode:
    regions: dict[Region, int] = field(default_factory=dict)  # their indices
    words: list[int] = field(default_factory=list)

    def encode_address(self, address: _Address | None) -> tuple[int, int, int]:
        if address is None:
            return -1, 0, 0
        return self.regions.setdefault(address[0], len(self.regions)), address[1], address[2]


class _Allocator:
    """Returns the lowest free offset."""

    def __init__(self) -> None:
        self.value_count = 0
        self._blocks: list[tuple[int, int]] = []

    def allocate_block(self, value_count: int) -> int:
        length, start = round_up(value_count, LANE_COUNT) + _GAP_VALUE_COUNT, 0
        for other_start, other_stop in self._blocks:
            if start + length <= other_start:
                break
            start = other_stop
        bisect.insort(self._blocks, (start, start + length))
        self.value_count = max(self.value_count, start + length)
        return start

    def release_block(self, start: int) -> None:
        del self._blocks[bisect.bisect(self._blocks, (start,))]


def encode_program(forward: Sequence[Loop], backward: Sequence[Loop], clip_count: int) -> Program:
    encoder = _Encoder([*forward, *backward], clip_count)
    steps = encoder.encode_pass(forward), encoder.encode_pass(backward)
    return encoder.create_program(*steps)


class _Encoder:
    """A buffer of several loops is in the arena, which lasts from the forward to the backward pass.

    A buffer of one loop is in the scratch memory, where a divided one has the size of one tile.
    """

    def __init__(self, loops: Sequence[Loop], clip_count: int) -> None:
        self._clip_count = clip_count
        self._last_loops = {
            buffer: loop
            for loop in loops
            for instruction in loop.instructions
            for buffer in (*instruction.inputs, *instruction.outputs)
            if buffer not in loop.recomputed
        }
        self._arena, self._scratch = _Allocator(), _Allocator()
        self._arena_offsets: dict[Buffer, int] = {}
        self._constants = bytearray()
        self._constant_offsets: dict[bytes, int] = {}
        self._sizes: dict[Region, int] = {}
        self._written: set[Region] = {ARENA, SCRATCH}

    def encode_pass(self, loops: Sequence[Loop]) -> list[PythonStep | _NativeCode]:
        """Return the Python calls, and the regions and the code of the native ones between them."""
        steps: list[PythonStep | _NativeCode] = []
        for loop in loops:
            pending: list[tuple[Call, list[_Address | None]]] = []
            ranges = self._list_prefetch_ranges(loop, addresses := self._allocate_buffers(loop))
            for instruction in loop.instructions:
                for call in instruction.list_calls(loop.tile_count):
                    operands = [
                        self._resolve_operand(operand, addresses, instruction.divided, loop)
                        for operand in call.operands
                    ]
                    if callable(call.kernel):
                        _append_loop(steps, loop, ranges, pending)
                        steps.append(
                            PythonStep(call.kernel, [each[:2] for each in operands if each])
                        )
                        pending = []
                    else:
                        pending.append((call, operands))
            _append_loop(steps, loop, ranges, pending)
        return steps

    def create_program(self, *passes: list[PythonStep | _NativeCode]) -> Program:
        constants = np.frombuffer(self._constants, np.float32)
        sizes = self._sizes | {
            ARENA: self._arena.value_count,
            SCRATCH: self._scratch.value_count,
            CONSTANTS: len(constants),
        }

        def finish_step(step: PythonStep | _NativeCode) -> Step:
            if isinstance(step, PythonStep):
                return step
            regions, words = list(step.regions), step.words
            headers = [
                (sizes[region], self._clip_count * _is_batch(region), region in self._written)
                for region in regions
            ]
            code = array.array("q", [word for header in headers for word in header] + words)
            return NativeStep(regions, code.tobytes())

        forward, backward = ([finish_step(step) for step in steps] for steps in passes)
        return Program(forward, backward, constants, sizes)

    def _allocate_buffers(self, loop: Loop) -> dict[Buffer, tuple[Region, int]]:
        """A tile's part of a new buffer may replace its part of one that no later instruction uses."""
        addresses: dict[Buffer, tuple[Region, int]] = {}
        first_uses: dict[Buffer, int] = {}
        last_uses: dict[Buffer, int] = {}
        shared = set()
        for index, instruction in enumerate(loop.instructions):
            self._written.update(buffer.region for buffer in instruction.outputs if buffer.region)
            for buffer in (*instruction.inputs, *instruction.outputs):
                if not buffer.region:
                    first_uses.setdefault(buffer, index)
                    last_uses[buffer] = index
                if buffer not in instruction.divided:
                    shared.add(buffer)
        events = [(index, False, buffer) for buffer, index in first_uses.items()]
        events += [(index, True, buffer) for buffer, index in last_uses.items()]
        unused: defaultdict[int, list[int]] = defaultdict(list)  # offsets in the arena, by size
        released: list[int] = []
        for _, is_last, buffer in sorted(events, key=lambda event: event[:2]):
            is_final = self._last_loops.get(buffer) is loop
            if is_last and addresses[buffer][0] == SCRATCH:
                self._scratch.release_block(addresses[buffer][1])
            elif is_last and is_final and loop.tile_count == 1:
                self._arena.release_block(addresses[buffer][1])
            elif is_last and is_final:
                offsets = released if buffer in shared else unused[buffer.value_count]
                offsets.append(addresses[buffer][1])
            elif is_last:
                continue
            elif buffer in loop.recomputed or (is_final and buffer not in self._arena_offsets):
                value_count = buffer.value_count // (1 if buffer in shared else loop.tile_count)
                addresses[buffer] = SCRATCH, self._scratch.allocate_block(value_count)
            else:
                if buffer not in self._arena_offsets:
                    offsets = [] if buffer in shared else unused[buffer.value_count]
                    self._arena_offsets[buffer] = (
                        offsets.pop() if offsets else self._arena.allocate_block(buffer.value_count)
                    )
                addresses[buffer] = ARENA, self._arena_offsets[buffer]
        for offsets in (released, *unused.values()):
            for offset in offsets:
                self._arena.release_block(offset)
        return addresses

    def _resolve_operand(
        self,
        operand: Operand,
        addresses: dict[Buffer, tuple[Region, int]],
        divided: Iterable[Buffer],
        loop: Loop,
    ) -> _Address | None:
        if operand is None:
            return None
        buffer, offset = (
            (operand.buffer, operand.offset) if isinstance(operand, View) else (operand, 0)
        )
        step = buffer.value_count // loop.tile_count if buffer in divided else 0
        if buffer.constant is not None:
            return CONSTANTS, self._add_constant(buffer.constant.tobytes()) + offset, step
        if region := buffer.region:
            self._sizes[region] = buffer.value_count
            pointer_step = _POINTER_VALUE_COUNT * self._clip_count // loop.tile_count
            return region, offset, pointer_step if _is_batch(region) else step
        region, start = addresses[buffer]
        return region, start + offset, 0 if region == SCRATCH else step

    def _add_constant(self, data: bytes) -> int:
        if data not in self._constant_offsets:
            self._constant_offsets[data] = len(self._constants) // 4
            self._constants += data.ljust(round_up(len(data), 4 * LANE_COUNT), b"\0")
        return self._constant_offsets[data]

    def _list_prefetch_ranges(
        self, loop: Loop, addresses: dict[Buffer, tuple[Region, int]]
    ) -> dict[_Address, int]:
        """Return the length of each tile's part of the stored buffers, the first one used last."""
        ranges = {}
        for instruction in loop.instructions if loop.tile_count > 1 else ():
            for buffer in (*instruction.inputs, *instruction.outputs):
                if buffer in instruction.divided:
                    address = self._resolve_operand(buffer, addresses, [buffer], loop)
                    if address and address[0] != SCRATCH:
                        ranges[address] = buffer.value_count // loop.tile_count
        return dict(reversed(list(ranges.items())[:_MAX_PREFETCH_RANGE_COUNT]))


def _is_batch(region: Region) -> bool:
    return not region.name and region not in (ARENA, SCRATCH, CONSTANTS)


def _append_loop(
    steps: list[PythonStep | _NativeCode],
    loop: Loop,
    ranges: dict[_Address, int],
    calls: Sequence[tuple[Call, list[_Address | None]]],
) -> None:
    if not calls:
        return
    if not (steps and isinstance(code := steps[-1], _NativeCode)):
        steps.append(code := _NativeCode())
    cycle_count = sum(filter(math.isfinite, (each.cycle_count for each in loop.instructions)))
    line_count = sum(ranges.values()) * loop.tile_count / LANE_COUNT
    line_rate = int(_PREFETCH_RATE * line_count / (cycle_count + 1))
    code.words += [loop.tile_count, len(ranges), line_rate, len(calls)]
    for address, value_count in ranges.items():
        code.words += [*code.encode_address(address), value_count, _is_batch(address[0])]
    for call, operands in calls:
        assert isinstance(call.kernel, Kernel)
        code.words += [call.kernel, len(operands), len(call.parameters)]
        for operand in operands:
            code.words += code.encode_address(operand)
        code.words += call.parameters
