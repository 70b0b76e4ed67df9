"""An executor's part in observing what its stages read. The supervisor does the rest."""

import os
import sys
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from types import ModuleType
from typing import Any

from headrace.memory.gate import UNOBSERVED_FLAGS
from headrace.protocol.messages.executor import FileOpened, ModulesImported
from headrace.protocol.status_cell import StatusCell

_MODULE_SUFFIXES = (".py", ".pyc")


class ImportObserver:
    """Finds the top-level modules that this process has imported from the worker's machine."""

    def __init__(self, module_directory: str) -> None:
        self._module_directory = module_directory
        # Every executor has numpy already, so the import of a stage would not show.
        self._seen_names = sys.modules.keys() - {"numpy"}
        self._module_count = 0

    def take_reports(self) -> list[ModulesImported]:
        """Return what must precede the executor's next messages."""
        if len(sys.modules) == self._module_count:
            return []
        modules = sys.modules.copy()
        new_names = modules.keys() - self._seen_names
        self._seen_names, self._module_count = self._seen_names | new_names, len(modules)
        names = [name for name in new_names if self._is_library(name, modules)]
        return [ModulesImported(sorted(names))] if names else []

    def _is_library(self, name: str, modules: dict[str, ModuleType]) -> bool:
        parent_name = name.rpartition(".")[0]
        is_standard = name.partition(".")[0] in sys.stdlib_module_names
        # A namespace package has no file, and each of its members may have another distribution.
        if is_standard or _get_variable(modules.get(parent_name), "__file__"):
            return False
        path = _get_variable(modules[name], "__file__")
        loader_class = type(_get_variable(modules[name], "__loader__"))
        # The job has sent its own modules, or has pinned their text with a loader.
        return isinstance(path, str) and not (
            path.startswith(self._module_directory)
            or loader_class.__module__.startswith("headrace.")
        )


def _get_variable(module: object, name: str) -> Any:
    """Unlike `getattr`, this does not make a lazy module execute."""
    is_module = issubclass(type(module), ModuleType)
    return object.__getattribute__(module, "__dict__").get(name) if is_module else None


def exempt_imports_from_gate() -> None:
    """Open modules with flags that the gate passes. They are most of the opens of a load."""
    get_data = SourceFileLoader.get_data

    def read_module(loader: SourceFileLoader, path: str) -> bytes:
        if not os.fspath(path).endswith(_MODULE_SUFFIXES):
            return get_data(loader, path)
        with open(os.open(path, os.O_RDONLY | UNOBSERVED_FLAGS), "rb", buffering=0) as file:
            return file.read()

    SourceFileLoader.get_data = read_module  # type: ignore[method-assign,assignment]


def report_opens(status: StatusCell, send_message: Callable[[FileOpened], None]) -> None:
    """Report the opens of Python code in this process, for a worker that has no gate."""
    pid = os.getpid()

    def observe_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            path, flags = arguments[0], arguments[2]
        elif event == "os.rename":
            path, flags = arguments[1], os.O_WRONLY | os.O_CREAT
        else:
            return
        if isinstance(path, int) or os.getpid() != pid:
            return
        if not os.fsdecode(path).endswith(_MODULE_SUFFIXES):
            current = status.read_status()
            directory = b"" if os.path.isabs(path) else os.getcwdb()
            send_message(
                FileOpened(
                    directory, os.fsencode(path), flags, current.activity, current.attempt_id
                )
            )

    sys.addaudithook(observe_event)
