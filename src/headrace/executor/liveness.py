"""Live-variable analysis of bytecode: the locals that a suspended generator never reads again."""

import dis
import functools
import sys
from types import CodeType

# Bytecode changes between versions. In a version that was not tested, all variables are live.
_IS_TESTED_VERSION = sys.version_info < (3, 16)
# Any other instruction is assumed to read its variables and to continue with the next instruction.
_OVERWRITING_OPERATIONS = ("STORE_FAST", "STORE_FAST_STORE_FAST", "DELETE_FAST")
_FINAL_OPERATIONS = (
    *("JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_BACKWARD_NO_INTERRUPT"),
    *("RAISE_VARARGS", "RERAISE", "RETURN_CONST", "RETURN_VALUE"),
)
_JUMP_OPCODES = frozenset([*dis.hasjrel, *dis.hasjabs])
# These read variables without an instruction that names them.
_REFLECTIVE_NAMES = frozenset(["locals", "vars", "eval", "exec", "f_locals", "breakpoint"])


@functools.lru_cache(maxsize=256)
def find_dead_variables(code: CodeType, offset: int) -> list[str]:
    """Return the locals of `code` that no path from `offset` reads before it overwrites them.

    The paths include exception handlers. The variables that closures share are never dead.
    """
    if not _IS_TESTED_VERSION or _REFLECTIVE_NAMES.intersection(code.co_names):
        return []
    instructions = {instruction.offset: instruction for instruction in dis.get_instructions(code)}
    next_offsets = dict(zip(instructions, list(instructions)[1:], strict=False))
    handlers = dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]

    def is_live(name: str) -> bool:
        pending_offsets, seen_offsets = {offset}, set()
        while pending_offsets:
            instruction = instructions[pending_offsets.pop()]
            seen_offsets.add(instruction.offset)
            targets = {h.target for h in handlers if h.start <= instruction.offset < h.end}
            if name not in _list_variables(instruction):
                if instruction.opcode in _JUMP_OPCODES:
                    targets.add(instruction.argval)
                if instruction.opname not in _FINAL_OPERATIONS:
                    targets.add(next_offsets.get(instruction.offset, offset))
            elif instruction.opname not in _OVERWRITING_OPERATIONS:
                return True
            pending_offsets |= targets - seen_offsets
        return False

    names = [name for name in code.co_varnames if name not in code.co_cellvars]
    return [name for name in names if offset in instructions and not is_live(name)]


def _list_variables(instruction: dis.Instruction) -> tuple[str, ...]:
    if instruction.opcode not in dis.haslocal:
        return ()
    return instruction.argval if type(instruction.argval) is tuple else (instruction.argval,)
