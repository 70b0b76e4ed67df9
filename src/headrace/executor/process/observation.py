"""An executor's part in observing what its stages read. The supervisor does the rest."""

import builtins
import contextlib
import functools
import genericpath
import inspect
import os
import sys
import tokenize
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path, PurePath
from types import FrameType, ModuleType
from typing import Any, BinaryIO, Literal

from headrace.executor.process.code_references import take_digests
from headrace.memory.gate import PROBE_FLAG, UNOBSERVED_FLAGS
from headrace.memory.procfs import read_working_directory
from headrace.protocol.messages.executor import ConstructionOpens, FileOpened, ModulesImported
from headrace.protocol.messages.job import StageSpec
from headrace.protocol.status_cell import StatusCell

_INSTALLED_PREFIXES = (
    "<frozen ",
    f"{os.path.dirname(os.__file__)}/",
    f"{Path(__file__).parents[2]}/",
)
# The directories whose modules `exempt_imports` has exempted.
_search_path: set[str] = set()


class ImportObserver:
    """Finds the top-level modules that this process has imported from the worker's machine."""

    def __init__(self, module_directory: str) -> None:
        self._module_directory = module_directory
        # Every executor has these already, so the import of a stage would not show.
        self._seen_names = sys.modules.keys() - {"headrace", "numpy"}
        # The executor imports it only if its plan changes, and a part that recorded it would be
        # rejected by a run without that change.
        self._seen_names.add("threadpoolctl")
        self._module_count = 0

    def take_reports(self) -> list[ModulesImported]:
        """Return what must precede the executor's next messages."""
        modules = sys.modules.copy() if len(sys.modules) != self._module_count else {}
        if new_names := modules.keys() - self._seen_names:
            self._seen_names |= new_names
        self._module_count = len(modules) or self._module_count
        digests = take_digests(new_names)
        report = ModulesImported(
            sorted(name for name in new_names if self._is_library(name, modules)),
            digests,
            sorted(name for name in new_names if self._is_sent(modules[name])),
        )
        return [report] if report.names or digests or report.sent_names else []

    def _is_library(self, name: str, modules: dict[str, ModuleType]) -> bool:
        parent_name = name.rpartition(".")[0]
        is_standard = name.partition(".")[0] in sys.stdlib_module_names
        # A namespace package has no file, and each of its members may have another distribution.
        if is_standard or get_module_variable(modules.get(parent_name), "__file__"):
            return False
        return bool(get_module_variable(modules[name], "__file__")) and not self._is_sent(
            modules[name]
        )

    def _is_sent(self, module: ModuleType) -> bool:
        path = get_module_variable(module, "__file__")
        is_copy = isinstance(path, str) and path.startswith(self._module_directory)
        return is_copy or _is_pinned(get_module_variable(module, "__loader__"))


def get_module_variable(module: object, name: str) -> Any:
    """Unlike `getattr`, this does not make a lazy module execute."""
    is_module = issubclass(type(module), ModuleType)
    return object.__getattribute__(module, "__dict__").get(name) if is_module else None


def exempt_imports() -> None:
    """Open the modules on the current `sys.path` with flags that nobody observes.

    They are the job's own code or libraries, and most of the opens of a model's load. Code that a
    stage loads from any other place is a file like its weights.
    """
    get_data = SourceFileLoader.get_data
    _search_path.update(sys.path)

    def read_module(loader: SourceFileLoader, path: str) -> bytes:
        is_module = os.fspath(path).endswith((".py", ".pyc"))
        if not (is_module and (_is_pinned(loader) or _is_imported(loader))):
            return get_data(loader, path)
        with open_unobserved(path, "rb") as file:
            return file.read()

    SourceFileLoader.get_data = read_module  # type: ignore[method-assign,assignment]
    # Tracebacks and `inspect` read source files through it.
    tokenize._builtin_open = open_unobserved  # type: ignore[attr-defined]


@contextlib.contextmanager
def exempt_library_sources(stages: list[StageSpec]) -> Iterator[None]:
    """Do the same for installed modules that `open` reads in the block, as transformers does.

    The block should hold no call of a stage, since each error of `open` gets the same location.
    """
    open_file = builtins.open
    builtins.open = wrapper = _SourceOpener(stages)
    try:
        yield
    finally:
        if builtins.open is wrapper:
            builtins.open = open_file


class _SourceOpener:
    """Like `open`, and unlike a function, it does not become a method as a class attribute."""

    def __init__(self, stages: list[StageSpec]) -> None:
        self._open_file = builtins.open
        self._named_paths = {path for stage in stages for path in stage.named_paths}

    def __call__(self, file: Any, *args: Any, **options: Any) -> Any:
        is_source = type(file) is str and file.endswith(".py") and "/site-packages/" in file
        if is_source and not args and "mode" not in options and file not in self._named_paths:
            options.setdefault("opener", _open_descriptor)
        return self._open_file(file, *args, **options)


def observe_missing_files() -> None:
    """Make a test for a file that does not exist try to open it, so that it is observed."""

    def wrap_test(test_path: Callable[..., bool]) -> Callable[..., bool]:
        @functools.wraps(test_path)
        def test_and_open(path: Any, *args: Any, **options: Any) -> bool:
            if test_path(path, *args, **options):
                return True
            with contextlib.suppress(OSError, TypeError, ValueError):
                if not os.access(path, os.F_OK):
                    os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK | PROBE_FLAG))
            return False

        return test_and_open

    for name in ("exists", "isfile"):
        wrapper = wrap_test(getattr(genericpath, name))
        for module in (genericpath, os.path):
            setattr(module, name, wrapper)
    for name in ("exists", "is_file") if sys.version_info < (3, 14) else ():
        setattr(Path, name, wrap_test(getattr(Path, name)))


def _is_pinned(loader: object) -> bool:
    """Return whether `loader` imports a local module in place, with the text of the job."""
    return type(loader).__module__.startswith("headrace.")


def is_exempt_module(module: ModuleType | None) -> bool:
    """Return whether the source of `module` was read without being observed as a file."""
    loader = get_module_variable(module, "__loader__")
    return isinstance(loader, SourceFileLoader) and (_is_pinned(loader) or _is_found(loader))


def _is_imported(loader: SourceFileLoader) -> bool:
    """Return whether an import by name is using `loader`, in an exempt directory."""
    spec = get_module_variable(sys.modules.get(loader.name), "__spec__")
    return _is_found(loader) and getattr(spec, "_initializing", False) is True


def _is_found(loader: SourceFileLoader) -> bool:
    path = os.fspath(loader.path)
    depth = loader.name.count(".") + 1 + path.endswith("/__init__.py")
    return path.rsplit("/", depth)[0] in _search_path


def open_unobserved(path: str, mode: Literal["rb"]) -> BinaryIO:
    return open(_open_descriptor(path, os.O_RDONLY), mode)


def _open_descriptor(path: str, flags: int) -> int:
    return os.open(path, flags | UNOBSERVED_FLAGS)


@contextlib.contextmanager
def report_construction_opens(
    status: StatusCell, send_message: Callable[[ConstructionOpens], None]
) -> Iterator[None]:
    """Report the opens of Python code in the block, in one message at its end."""
    opens: list[FileOpened] = []
    passed_opens: list[FileOpened] = []

    def record_open(message: FileOpened) -> None:
        opens.append(message)
        if _is_passed_by_job(os.path.basename(os.fsdecode(message.name))):
            passed_opens.append(message)

    stop_reports = report_opens(status, record_open)
    yield
    stop_reports()
    send_message(ConstructionOpens(opens, passed_opens))
    opens.clear()


def _is_passed_by_job(file_name: str) -> bool:
    """Return whether the job's code is opening a file, or calls a function with its path."""
    frame: FrameType | None = sys._getframe()
    callee = None
    while frame and _is_installed_code(frame.f_code.co_filename):
        if frame.f_code.co_filename.startswith("<frozen importlib"):
            return False
        if frame.f_globals is not globals():
            callee = frame
        frame = frame.f_back
    if not (frame and callee):
        return frame is not None
    arguments = inspect.getargvalues(callee)
    values = [arguments.locals.get(name) for name in arguments.args]
    if type(varargs := arguments.locals.get(arguments.varargs or "")) is tuple:
        values += varargs
    return any(
        issubclass(type(value), str | PurePath) and os.path.basename(str(value)) == file_name
        for value in values
    )


def _is_installed_code(path: str) -> bool:
    return "-packages/" in path or path.startswith(_INSTALLED_PREFIXES)


def report_opens(
    status: StatusCell, send_message: Callable[[FileOpened], None]
) -> Callable[[], None]:
    """Report the opens of Python code in this process, until the returned function is called."""
    pid, events = os.getpid(), {"open", "os.rename", "ctypes.dlopen"}

    def observe_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event not in events:
            return
        if event == "open":
            path, flags = arguments[0], arguments[2]
        elif event == "ctypes.dlopen":  # The loader searches for a name without a directory.
            path, flags = arguments[0], os.O_RDONLY
            if not (path and "/" in os.fsdecode(path)):
                return
        else:
            path, flags = arguments[1], os.O_WRONLY | os.O_CREAT
        if isinstance(path, int) or os.getpid() != pid:
            return
        # A signal handler reads /proc, perhaps while this thread is sending a message.
        is_virtual = os.fsdecode(path).startswith("/proc/")
        if not is_virtual and flags & UNOBSERVED_FLAGS != UNOBSERVED_FLAGS:
            current = status.read_status()
            directory = b"" if os.path.isabs(path) else os.fsencode(read_working_directory())
            send_message(
                FileOpened(
                    directory, os.fsencode(path), flags, current.activity, current.attempt_id
                )
            )

    sys.addaudithook(observe_event)
    return events.clear
