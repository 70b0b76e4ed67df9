"""`obstore`, in a form that survives a fork. See journal/bugs/fork-after-bucket-access.md.

Its runtime is a static of the extension module. A forked process lacks that runtime's threads, so
every request would hang. A copy of the extension's file has statics of its own.
"""

import importlib
import os
import sys
import threading
from importlib.machinery import ExtensionFileLoader
from importlib.util import module_from_spec, spec_from_loader
from pathlib import Path
from typing import Any

import obstore

from headrace.libc import create_memfd

_EXTENSION_NAME = "obstore._obstore"

_modules_by_process: dict[int, Any] = {}
_locks_by_process: dict[int, threading.Lock] = {}


def load_obstore() -> Any:
    """Return the package for this process. Objects of another process's must not be used."""
    if (process_id := os.getpid()) not in _modules_by_process:
        with _locks_by_process.setdefault(process_id, threading.Lock()):
            if process_id not in _modules_by_process:
                _modules_by_process[process_id] = _load_copy() if _modules_by_process else obstore
    return _modules_by_process[process_id]


def _load_copy() -> Any:
    # It stays open, because the loader identifies a library by its path.
    path = f"/proc/{os.getpid()}/fd/{create_memfd('obstore')}"
    Path(path).write_bytes(Path(sys.modules[_EXTENSION_NAME].__file__ or "").read_bytes())
    names = [name for name in list(sys.modules) if name.partition(".")[0] == "obstore"]
    originals = {name: sys.modules.pop(name) for name in names}
    try:
        loader = ExtensionFileLoader(_EXTENSION_NAME, path)
        spec: Any = spec_from_loader(_EXTENSION_NAME, loader)
        loader.exec_module(extension := module_from_spec(spec))
        sys.modules[_EXTENSION_NAME] = extension
        return importlib.import_module("obstore")
    finally:
        sys.modules.update(originals)
