"""Refuses a stage that another minor version of Python has pickled, whose bytecode may segfault."""

import opcode
import pickle
import sys
from typing import Any

from headrace.errors import ConfigurationError
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.release import PYTHON_VERSION

# A pickle with bytecode refers to one of these. The second one loads compressed variables.
_CODE_LOADER_NAMES = (b"CodeType", b"load_program")


def load_factory(stage: StageSpec) -> Any:
    """Unpickle `stage.factory`, or raise `ConfigurationError` if this Python cannot run it."""
    if stage.python_version not in ("", PYTHON_VERSION):
        raise _build_version_error(f"Python {stage.python_version}")
    if stage.python_version or not any(name in stage.factory for name in _CODE_LOADER_NAMES):
        return pickle.loads(stage.factory)
    # An earlier release has saved the job without its version. Only the bytecode shows it.
    is_loading, version_error = True, _build_version_error("another minor version of Python")

    def check_code(event: str, arguments: tuple[Any, ...]) -> None:
        if is_loading and event == "code.__new__" and not is_native_bytecode(arguments[0]):
            raise version_error

    sys.addaudithook(check_code)
    try:
        return pickle.loads(stage.factory)
    except ConfigurationError as error:  # The loader of variables wraps `version_error`.
        if error.__cause__ is version_error:
            raise version_error from None
        raise
    finally:
        is_loading = False


def is_native_bytecode(bytecode: bytes) -> bool:
    """Return whether `bytecode` has the opcodes and the inline caches of this Python."""
    cache_counts = vars(opcode)["_inline_cache_entries"]
    if isinstance(cache_counts, list):  # Before Python 3.13, it is indexed by opcode.
        cache_counts = dict(zip(opcode.opname, cache_counts, strict=False))
    names = [opcode.opname[number] for number in bytecode[::2]]
    expected_names = []
    for name in names:
        if name != "CACHE" and name in opcode.opmap:
            expected_names += [name] + ["CACHE"] * cache_counts.get(name, 0)
    return "RESUME" in names and names == expected_names


def _build_version_error(client_version: str) -> ConfigurationError:
    return ConfigurationError(
        f"the job was submitted from {client_version}, but this worker runs Python "
        f"{PYTHON_VERSION}. Use one minor version on the client and all workers, and submit the "
        "job again. Its committed inputs are skipped"
    )
