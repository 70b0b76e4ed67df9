"""The check of bytecode that an earlier release has saved without the version of Python."""

import argparse
import asyncio.base_events
import inspect
import sys

import pytest

from headrace.executor.python_version import is_native_bytecode
from headrace.pipeline.analysis.bytecode import iterate_code

# The `co_code` of `lambda row: {"x": len(row.text)}`.
BYTECODE = {
    (
        3,
        11,
    ): "970064017401000000000000000000007c006a010000000000000000a6010000ab01000000000000000069015300",  # noqa: E501
    (
        3,
        15,
    ): "8000000051005b01000000000000000055004f0200000000000000000000000000000000000032010000000000002d012100",  # noqa: E501
}


@pytest.mark.parametrize("version", BYTECODE)
def test_bytecode_is_native_only_in_its_version(version):
    assert is_native_bytecode(bytes.fromhex(BYTECODE[version])) == (sys.version_info[:2] == version)


@pytest.mark.parametrize("module", [argparse, asyncio.base_events])
def test_compiled_code_is_native(module):
    codes = iterate_code(compile(inspect.getsource(module), "", "exec"))

    assert all(is_native_bytecode(code.co_code) for code in codes)
