"""Finds, in a function's bytecode, what it can still use once a call in progress returns."""

import dis
import functools
from types import CodeType

_VARIABLE_OPCODES = {*dis.haslocal, *dis.hasfree}
_JUMP_OPCODES = {*dis.hasjrel, *dis.hasjabs}
_EXIT_PREFIXES = ("JUMP_FORWARD", "JUMP_BACKWARD", "RETURN_VALUE", "RETURN_CONST", "RAISE", "RERA")
_STATEMENT_END_PREFIXES = ("STORE", "POP_", "DELETE", "RESUME", "FOR_ITER", *_EXIT_PREFIXES)


@functools.cache
def analyze_call(code: CodeType, offset: int) -> tuple[set[str], range]:
    """Return the live variables, and the offsets that compute the operands on the stack."""
    bytecode = dis.Bytecode(code)
    instructions = list(bytecode)
    indices = {each.offset: index for index, each in enumerate(instructions)}
    call_index = max(index for start, index in indices.items() if start <= offset)
    handlers = bytecode.exception_entries  # type: ignore[attr-defined]
    starts = [indices[each.target] for each in handlers if each.end > offset] + [call_index + 1]

    def is_live(name: str) -> bool:
        pending, visited = list(starts), set()
        while pending:
            if (index := pending.pop()) in visited or index == len(instructions):
                continue
            visited.add(index)
            instruction = instructions[index]
            if name in _list_names(instruction, "LOAD"):
                return True
            if instruction.opcode in _JUMP_OPCODES:
                pending.append(indices[instruction.argval])
            is_stored = name in _list_names(instruction, "STORE")
            if not (is_stored or instruction.opname.startswith(_EXIT_PREFIXES)):
                pending.append(index + 1)
        return False

    operands = _list_operand_instructions(instructions, call_index)
    names = set(filter(is_live, (*code.co_varnames, *code.co_cellvars, *code.co_freevars)))
    names.update(name for each in operands for name in _list_names(each, "LOAD"))
    if not operands:
        return names, range(0)
    return names, range(operands[0].offset, instructions[indices[operands[-1].offset] + 1].offset)


def _list_operand_instructions(
    instructions: list[dis.Instruction], call_index: int
) -> list[dis.Instruction]:
    """Return those of the call's statement that precede its expression, as `a` in `a * f(x)`."""
    call_start = _get_start(instructions[call_index])
    operands = []
    for instruction in reversed(instructions[:call_index]):
        if not (1, 0) <= (start := _get_start(instruction)) < call_start:
            continue  # It is part of the call, or the compiler has added it.
        if start[0] < call_start[0] and instruction.opname.startswith(_STATEMENT_END_PREFIXES):
            break
        operands.append(instruction)
    return operands[::-1]


def _get_start(instruction: dis.Instruction) -> tuple[int, int]:
    positions = instruction.positions or dis.Positions()
    return positions.lineno or 0, positions.col_offset or 0


def _list_names(instruction: dis.Instruction, action: str) -> tuple[str, ...]:
    if instruction.opcode not in _VARIABLE_OPCODES or action not in instruction.opname:
        return ()
    return instruction.argval if isinstance(instruction.argval, tuple) else (instruction.argval,)
