"""What decides the output of a torch module besides its weights."""

import functools
import inspect
from typing import Any

from headrace.pipeline.analysis.hashing import SCALAR_TYPES
from headrace.pipeline.analysis.local_modules import is_library_class


def describe_layers(model: Any) -> list[Any]:
    """Return the class, options, mode and hooks of each layer of the torch module `model`."""
    return [
        [
            name,
            layer.training,
            *_describe_layer(layer),
            _list_hooks(layer),
            vars(layer).get("forward"),
        ]
        for name, layer in model.named_modules()
    ]


def _list_hooks(layer: Any) -> list[Any]:
    """Omit those with which `transformers` records hidden states, from a model's first call on."""
    hooks = [*layer._forward_pre_hooks.values(), *layer._forward_hooks.values()]
    return [h for h in hooks if not str(getattr(h, "__module__", "")).startswith("transformers.")]


def _describe_layer(layer: Any) -> list[Any]:
    cls: Any = type(layer)
    options = {name: value for name, value in vars(layer).items() if not name.startswith("_")}
    options.pop("training", None)
    if not is_library_class(cls):
        return [cls, options]
    # A library can add options, and rename the classes of its containers, in a new version.
    defaults = _read_defaults(cls)
    return [
        "" if layer._modules else cls.__name__,
        {
            name: value
            for name, value in options.items()
            if name in defaults and _is_plain(value) and value != defaults[name]
        },
    ]


@functools.cache
def _read_defaults(cls: Any) -> dict[str, object]:
    parameters = inspect.signature(cls.__init__).parameters
    return {name: parameter.default for name, parameter in parameters.items()}


def _is_plain(value: object) -> bool:
    return SCALAR_TYPES.issuperset(map(type, value if isinstance(value, list | tuple) else [value]))
