"""The process-wide settings of libraries that a script may change, and that executors then share.

See journal/library-settings.md.
"""

import contextlib
import importlib
import operator
import sys
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, NamedTuple

from headrace.pipeline.analysis.stage_effects import StageEffects
from headrace.units import KIB, MIB


class _Setting(NamedTuple):
    module_name: str
    default: object
    # Both take the module. A value is a number, a string or None.
    read: Callable[[Any], object]
    write: Callable[[Any, Any], object]
    # False if it only decides the speed, the device, or whether a call raises.
    changes_rows: bool


def _define_attribute(module_name: str, path: str, default: object, changes_rows: bool) -> _Setting:
    def write_attribute(module: Any, value: object) -> None:
        owner_path, _, name = path.rpartition(".")
        setattr(operator.attrgetter(owner_path)(module) if owner_path else module, name, value)

    return _Setting(module_name, default, operator.attrgetter(path), write_attribute, changes_rows)


def _define_functions(
    module_name: str, getter_name: str, setter_name: str, default: object, changes_rows: bool
) -> _Setting:
    return _Setting(
        module_name,
        default,
        lambda module: getattr(module, getter_name)(),
        lambda module, value: getattr(module, setter_name)(value),
        changes_rows,
    )


def _define_numpy_option(
    getter_name: str, setter_name: str, key: str, default: object, changes_rows: bool
) -> _Setting:
    return _Setting(
        "numpy",
        default,
        lambda numpy: getattr(numpy, getter_name)()[key],
        lambda numpy, value: getattr(numpy, setter_name)(**{key: value}),
        changes_rows,
    )


def _define_decimal_option(name: str, default: object) -> _Setting:
    return _Setting(
        "decimal",
        default,
        lambda decimal: getattr(decimal.getcontext(), name),
        lambda decimal, value: setattr(decimal.getcontext(), name, value),
        changes_rows=True,
    )


def _add_heif_plugin(image: Any, _: object) -> None:
    """Register it with Pillow's own plugins. Now, a module that it needs may be half imported."""
    load_plugins = image.init

    def load_all_plugins() -> object:
        if "HEIF" not in image.OPEN:
            importlib.import_module("pillow_heif").register_heif_opener()
        return load_plugins()

    image.init = load_all_plugins


_NUMPY_ERROR_DEFAULTS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_NUMPY_PRINT_DEFAULTS = {
    **{"precision": 8, "threshold": 1000, "edgeitems": 3, "linewidth": 75, "suppress": False},
    **{"nanstr": "nan", "infstr": "inf", "sign": "-", "floatmode": "maxprec", "legacy": False},
}
# The keys are the names in a refusal and in `volatile_values`.
_SETTINGS = {
    **{
        f"{module_name}.{path}": _define_attribute(module_name, path, default, changes_rows)
        for module_name, path, default, changes_rows in [
            ("PIL.Image", "MAX_IMAGE_PIXELS", 89_478_485, False),
            ("PIL.ImageFile", "LOAD_TRUNCATED_IMAGES", False, True),
            ("PIL.PngImagePlugin", "MAX_TEXT_CHUNK", MIB, False),
            ("PIL.PngImagePlugin", "MAX_TEXT_MEMORY", 64 * MIB, False),
            ("torch", "backends.cudnn.allow_tf32", True, True),
            ("torch", "backends.cudnn.benchmark", False, False),
            ("torch", "backends.cudnn.deterministic", False, False),
        ]
    },
    "pillow_heif.register_heif_opener": _Setting(
        "PIL.Image",
        False,
        lambda image: "HEIF" in image.OPEN,
        _add_heif_plugin,
        changes_rows=False,
    ),
    "torch.grad_enabled": _define_functions(
        "torch", "is_grad_enabled", "set_grad_enabled", True, changes_rows=False
    ),
    "torch.float32_matmul_precision": _define_functions(
        "torch",
        "get_float32_matmul_precision",
        "set_float32_matmul_precision",
        "highest",
        changes_rows=True,
    ),
    "torch.deterministic_debug_mode": _define_functions(
        "torch",
        "get_deterministic_debug_mode",
        "set_deterministic_debug_mode",
        0,
        changes_rows=False,
    ),
    "torch.default_dtype": _Setting(
        "torch",
        "float32",
        lambda torch: str(torch.get_default_dtype()).removeprefix("torch."),
        lambda torch, name: torch.set_default_dtype(getattr(torch, name)),
        changes_rows=True,
    ),
    "torch.default_device": _Setting(
        "torch",
        "cpu",
        lambda torch: torch.get_default_device().type,  # Each executor has devices of its own.
        lambda torch, name: torch.set_default_device(name),
        changes_rows=False,
    ),
    **{
        f"numpy.seterr.{key}": _define_numpy_option("geterr", "seterr", key, default, False)
        for key, default in _NUMPY_ERROR_DEFAULTS.items()
    },
    **{
        f"numpy.printoptions.{key}": _define_numpy_option(
            "get_printoptions", "set_printoptions", key, default, True
        )
        for key, default in _NUMPY_PRINT_DEFAULTS.items()
    },
    "decimal.prec": _define_decimal_option("prec", 28),
    "decimal.rounding": _define_decimal_option("rounding", "ROUND_HALF_EVEN"),
    "csv.field_size_limit": _define_functions(
        "csv", "field_size_limit", "field_size_limit", 128 * KIB, changes_rows=False
    ),
}

# An import keeps these: a plugin cannot be removed, and a worker has other devices than the client.
_IMPORT_TIME_NAMES = {"pillow_heif.register_heif_opener", "torch.default_device"}

# A value is in a tuple, because None stands for a missing one.
_stage_effects = StageEffects[str, tuple[object]](repr)
_applied_names: set[str] = set()
# By module name: the settings that await its import.
_pending_values: dict[str, dict[str, object]] = {}


def read_settings() -> dict[str, object]:
    """Return the settings that differ from their defaults, unless a stage has changed them."""
    values = _stage_effects.restore_originals(_read_values())
    return {name: value for name, (value,) in values.items() if value != _SETTINGS[name].default}


def read_row_settings() -> dict[str, object]:
    """Return those of `read_settings` that can change the values of a row."""
    return {name: value for name, value in read_settings().items() if _SETTINGS[name].changes_rows}


@contextlib.contextmanager
def ignore_changed_settings() -> Iterator[None]:
    """Keep what stages change in this block out of later jobs, if it counts in the fingerprint."""
    originals = _stage_effects.restore_originals(_read_values())
    try:
        yield
    finally:
        for name, value in _read_values().items():
            if _SETTINGS[name].changes_rows:
                _stage_effects.record_change(name, originals[name], value)


def apply_settings(result: Any, values: dict[str, object]) -> Any:
    """Apply `values` now, or else when their module is imported, and return `result`.

    Each applies once, so that a fused stage does not undo the constructor of an earlier one.
    """
    for name in sorted(values.keys() - _applied_names):
        _applied_names.add(name)
        _pending_values.setdefault(_SETTINGS[name].module_name, {})[name] = values[name]
    if "decimal" in _pending_values:  # An import in one call would set only that call's context.
        importlib.import_module("decimal")
    for module_name in sorted(_pending_values.keys() & sys.modules.keys()):
        _write_pending_values(module_name)
    if _pending_values and _SettingFinder not in sys.meta_path:
        sys.meta_path.insert(0, _SettingFinder)
    return result


def undo_import_changes(
    earlier_values: dict[str, object], result: Any, values: dict[str, object]
) -> Any:
    """Give the client's `values` to the settings that the imports of a stage have changed.

    The client has run those imports too, and its script may then have restored a default.
    `earlier_values` are the `read_settings` of this process before the imports.
    """
    current_values = read_settings()
    for name in (current_values.keys() | earlier_values.keys()) - _IMPORT_TIME_NAMES:
        setting = _SETTINGS[name]
        actual, earlier, expected = (
            item.get(name, setting.default) for item in (current_values, earlier_values, values)
        )
        if actual not in (earlier, expected):
            setting.write(sys.modules[setting.module_name], expected)
    return result


def copy_to_thread(values: dict[str, object]) -> None:
    """Apply those of this process's `values` that only another thread or context has."""
    current_values = _read_values()
    for name, value in values.items():
        if current_values[name] != (value,):
            _SETTINGS[name].write(sys.modules[_SETTINGS[name].module_name], value)


def _read_values() -> dict[str, tuple[object]]:
    values = {}
    for name, setting in _SETTINGS.items():
        values[name] = (setting.default,)
        if module := sys.modules.get(setting.module_name):
            # Another version may lack it. Torch raises if the script uses a newer interface to it.
            with contextlib.suppress(AttributeError, RuntimeError):
                values[name] = (setting.read(module),)
    return values


def _write_pending_values(module_name: str) -> None:
    for name, value in _pending_values.pop(module_name, {}).items():
        _SETTINGS[name].write(sys.modules[module_name], value)


class _SettingFinder:
    """Applies the pending settings of a module after its import, which a stage may never need."""

    @staticmethod
    def find_spec(
        name: str, path: Any = None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        if name not in _pending_values:
            return None
        finders = (finder for finder in sys.meta_path if finder is not _SettingFinder)
        spec = next(filter(None, (item.find_spec(name, path, target) for item in finders)), None)
        if spec and spec.loader:
            loader: Any = spec.loader
            execute_module = loader.exec_module

            def execute_and_configure(module: ModuleType) -> None:
                execute_module(module)
                _write_pending_values(module.__name__)

            loader.exec_module = execute_and_configure
        return spec
