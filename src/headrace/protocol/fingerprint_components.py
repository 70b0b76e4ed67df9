"""The names of the components of a stage's fingerprint, and how two fingerprints are compared."""

import hashlib
import re
from collections.abc import Container, Iterable

# The components that cover the whole state of a stage. Format versions 2 and 3 stored only the
# others.
STATE_PREFIX = "state of "
# The settings of libraries, which count only if both fingerprints have any such component. Release
# ab58ba4 stored none.
SETTING_PREFIX = f"{STATE_PREFIX}setting "
# Such a component has no digest. It records a name in `write_delta(volatile_values=)`.
VOLATILE_PREFIX = "volatile "
# Such a component has the order of the dicts in the component that the rest of its name gives.
ORDER_PREFIX = "order of "
# The earlier releases list different ones of these for the same code.
_OPTIONAL_PREFIXES = ("value ", "names in ", "structure of ", ORDER_PREFIX)
_KEY_PATTERN = re.compile(r"\['(\w+)'\]")
_KEY_DIGEST_PATTERN = re.compile(r"key_[0-9a-f]{12}")
_VARIABLE_PATTERN = re.compile(r"(?:value|argument) (.+)")

# The keys that this process has hidden, by their digests. Only a client has any.
_hidden_keys: dict[str, str] = {}


def list_changed_components(old: dict[str, str], new: dict[str, str]) -> list[str]:
    """Return the components of a stage that differ. Spaces separate a digest's alternatives."""
    old_names, new_names = (
        _select_components(components, VOLATILE_PREFIX).keys() for components in (old, new)
    )
    volatile_names = old_names | new_names
    old_state, new_state = map(_select_state, (old, new))
    old_settings, new_settings = (
        _select_components(components, SETTING_PREFIX) for components in (old, new)
    )
    if old_settings and new_settings:
        old_state, new_state = old_state | old_settings, new_state | new_settings
    if not (old_state and new_state):
        ignored_prefixes = (STATE_PREFIX, VOLATILE_PREFIX, "code of ")
        components = {
            component
            for component in old | new
            if not component.startswith(ignored_prefixes)
            and (
                (component in old and component in new)
                or not component.startswith(_OPTIONAL_PREFIXES)
            )
        }
    elif old_names == new_names:
        old, new, components = old_state, new_state, old_state.keys() | new_state.keys()
    else:  # One of them omits a value, and with it the components that only this value leads to.
        old, new, components = old_state, new_state, old_state.keys() & new_state.keys()
        volatile_names.add("__dict__")
    changed_components = {
        component
        for component in components
        if set(old.get(component, "").split()).isdisjoint(new.get(component, "").split())
        and not is_volatile(component, volatile_names)
    }
    # A value that has changed as a whole stands for its members and its order.
    paths = filter(None, map(get_variable_name, changed_components))
    prefixes = tuple(f"value {path}{separator}" for path in paths for separator in ".[")
    changed_components -= {f"{ORDER_PREFIX}{component}" for component in changed_components}
    return sorted(
        p for p in changed_components if not p.removeprefix(ORDER_PREFIX).startswith(prefixes)
    )


def get_variable_name(component: str) -> str | None:
    """Return the entry of `volatile_values` for `component`, or None if `component` is no value."""
    return match[1] if (match := _VARIABLE_PATTERN.fullmatch(component)) else None


def is_volatile(component: str, volatile_names: Iterable[str]) -> bool:
    """Return whether the path of `component`, such as `args.limit`, contains one of the names."""
    path = get_variable_name(component.removeprefix(ORDER_PREFIX))
    return path is not None and any(_normalize(name) in _normalize(path) for name in volatile_names)


def is_volatile_in(component: str, fingerprint: dict[str, str]) -> bool:
    """Return whether the `volatile_values` that a stage's `fingerprint` has omit `component`."""
    return is_volatile(component, _select_components(fingerprint, VOLATILE_PREFIX))


def hide_keys(component: str, named_keys: Container[str]) -> str:
    """Return `component` with a digest for each key but `named_keys`. A table stores the result."""

    def hide_key(match: re.Match[str]) -> str:
        if (key := match[1]) in named_keys or (digest := _hash_word(key)) == key:
            return match[0]
        _hidden_keys[digest] = key
        return f"['{digest}']"

    return _KEY_PATTERN.sub(hide_key, component)


def reveal_keys(message: str) -> str:
    """Return `message` with the keys that this process has hidden. Never store or send it."""
    return _KEY_DIGEST_PATTERN.sub(lambda match: _hidden_keys.get(match[0], match[0]), message)


def _select_state(components: dict[str, str]) -> dict[str, str]:
    others = {name: v for name, v in components.items() if not name.startswith(SETTING_PREFIX)}
    return _select_components(others, STATE_PREFIX)


def _hash_word(word: str) -> str:
    is_hashed = _KEY_DIGEST_PATTERN.fullmatch(word)
    return word if is_hashed else f"key_{hashlib.sha256(word.encode()).hexdigest()[:12]}"


def _normalize(path: str) -> str:
    """A key and its digest have one form."""
    return ".".join(["", *map(_hash_word, re.findall(r"\w+", path)), ""])


def _select_components(components: dict[str, str], prefix: str) -> dict[str, str]:
    return {
        component[len(prefix) :]: value
        for component, value in components.items()
        if component.startswith(prefix)
    }
