"""The pickler of stages and of the values that they read."""

import contextlib
import functools
import io
import sys
import threading
import weakref
from collections.abc import Container
from types import CodeType, FunctionType, ModuleType
from typing import Any

import cloudpickle

from headrace.batch.pickler import ValuePickler
from headrace.errors import ConfigurationError
from headrace.pipeline.analysis.bytecode import list_imports
from headrace.pipeline.analysis.local_modules import (
    find_local_module,
    is_importable,
    is_library_module,
)
from headrace.pipeline.analysis.object_state import is_bound_to_name
from headrace.pipeline.cached_calls import (
    CACHED_FUNCTION_TYPE,
    ResultDigest,
    build_cache,
    read_mutable_results,
)
from headrace.pipeline.functions import bind_function, restore_cache, restore_code
from headrace.pipeline.module_state import has_mutable_results, hash_large_value, hash_settings
from headrace.pipeline.process_values import reduce_generator
from headrace.units import MIB

_MAX_CACHE_BYTES = 16 * MIB
# cloudpickle keeps the modules that it pickles by value in a global registry.
_REGISTRY_LOCK = threading.RLock()


class SizeLimitError(Exception):
    """A pickle exceeds the `max_bytes` of its pickler."""


class _LimitedBuffer(io.BytesIO):
    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes

    def write(self, data: Any) -> int:
        if self.tell() + memoryview(data).nbytes > self._max_bytes:
            raise SizeLimitError("it exceeds the size limit of a job")
        return super().write(data)


class CodePickler(ValuePickler):
    """Pickles one value. Adds to `module_names` each module that loading or running it imports.

    Args:
        imported_modules: The local modules whose nested functions share their module's globals,
            instead of carrying a copy. Default: all.
    """

    refers_by_name = True

    def __init__(
        self,
        module_names: set[str],
        max_bytes: int = sys.maxsize,
        imported_modules: Container[str] | None = None,
    ) -> None:
        self._imported_modules = sys.modules if imported_modules is None else imported_modules
        self._buffer = _LimitedBuffer(max_bytes)
        super().__init__(self._buffer)
        self._module_names = module_names
        self._registrations = contextlib.ExitStack()
        # The functions, classes and modules in the pickle, whether by name or by value.
        self.definitions: list[Any] = []

    def pickle_value(self, value: object) -> bytes:
        with _REGISTRY_LOCK, self._registrations, self._buffer:
            self.dump(value)
            return self._buffer.getvalue()

    def reducer_override(self, value: object) -> Any:
        if isinstance(value, CodeType):
            self._module_names.update(list_imports(value, ""))
            return restore_code, (value.co_filename, *self.dispatch_table[CodeType](value))
        if type(value) is functools.cached_property:  # In Python 3.11, it holds a lock.
            return type(value), (value.func,), {"attrname": value.attrname}
        if type(value) is weakref.WeakKeyDictionary:  # `singledispatch` has one as its cache.
            return type(value), (), None, None, iter(list(value.items()))
        if isinstance(value, ModuleType):
            self.definitions.append(value)
            self._record_module(value.__name__)
        elif isinstance(value, type | FunctionType) or hasattr(value, "cache_info"):
            self.definitions.append(value)
            self._record_module(value.__module__)
            if isinstance(value, CACHED_FUNCTION_TYPE) and self._is_cache_sent_by_value(value):
                arguments = (value.__wrapped__, value.cache_parameters())
                if results := self._select_results(value):
                    return build_cache, arguments, {"client_results": results}
                return restore_cache, arguments
            is_named = self.refers_by_name and is_bound_to_name(value)
            if isinstance(value, FunctionType) and not is_named:
                return self._reduce_function(value)
        return reduce_generator(value) or super().reducer_override(value)

    def _reduce_function(self, function: FunctionType) -> Any:
        """Let a function of a local module share that module's variables, and not copy them."""
        if is_library_module(function.__globals__.get("__name__")):
            return super().reducer_override(function)
        build, arguments, state, *rest = self._dynamic_function_reduce(function)
        module = find_local_module(function.__globals__)
        if module and module.__name__ in self._imported_modules:
            self._record_module(module.__name__)
            state[1]["__globals__"] = {}
            build, arguments = bind_function, (arguments[0], module.__name__, arguments[-1])
        return build, arguments, state, *rest

    def _select_results(self, function: Any) -> dict[Any, Any]:
        """Return the cached results, or digests of those that an executor has to create."""
        results, free_bytes = {}, _MAX_CACHE_BYTES
        for key, result in read_mutable_results(function).items():
            pickler = _TrialPickler(set(), free_bytes)
            try:
                free_bytes -= len(pickler.pickle_value((key, result)))
                results[key] = result
            except SizeLimitError:
                results[key] = ResultDigest(hash_large_value, hash_large_value(result))
            except Exception:
                results[key] = ResultDigest(hash_settings, hash_settings(result))
            if pickler.has_temporary_file:
                # Sharing it and creating it again are each wrong for some program.
                raise ConfigurationError(
                    f"the cached result of {function.__qualname__} holds a temporary file or "
                    "directory of the script. To share it among all executors, cache its .name "
                    "instead. For one per executor, create it in the stage's constructor"
                )
        return results

    def _is_cache_sent_by_value(self, function: Any) -> bool:
        """Return whether an executor cannot look `function` up by its name, as pickle expects."""
        name = function.__module__
        is_imported = name != "__main__" and name in self._module_names
        has_results = not self.refers_by_name and has_mutable_results(function)
        return has_results or not is_imported or "<locals>" in function.__qualname__

    def _record_module(self, name: str) -> None:
        module = sys.modules.get(name)
        if module is None or name in cloudpickle.list_registry_pickle_by_value():
            return
        if is_importable(module):
            self._module_names.add(name)
        else:
            cloudpickle.register_pickle_by_value(module)
            self._registrations.callback(cloudpickle.unregister_pickle_by_value, module)


class _TrialPickler(CodePickler):
    """Measures a cached result, which may refer to the function that caches it."""

    has_temporary_file = False

    def reducer_override(self, value: object) -> Any:
        self.has_temporary_file |= any(cls.__module__ == "tempfile" for cls in type(value).__mro__)
        return super().reducer_override(value)

    def _select_results(self, function: Any) -> dict[Any, Any]:
        return {}
