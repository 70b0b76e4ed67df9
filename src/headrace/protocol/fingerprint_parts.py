"""The names of the parts of a stage's fingerprint, and how two fingerprints are compared."""

import hashlib
import re
from collections.abc import Container, Iterable

# The parts that cover the whole state of a stage. Format versions 2 and 3 stored only the others.
STATE_PREFIX = "state of "
# Such a part has no digest. It records a name in `write_delta(volatile_values=)`.
VOLATILE_PREFIX = "volatile "
# Such a part has the order of the dicts in the part that the rest of its name gives.
ORDER_PREFIX = "order of "
# The earlier releases list different ones of these for the same code.
_OPTIONAL_PREFIXES = ("value ", "names in ", "structure of ", ORDER_PREFIX)
_KEY_PATTERN = re.compile(r"\['(\w+)'\]")
_KEY_DIGEST_PATTERN = re.compile(r"key_[0-9a-f]{12}")
_VARIABLE_PATTERN = re.compile(r"(?:value|argument) (.+)")

# The keys that this process has hidden, by their digests. Only a client has any.
_hidden_keys: dict[str, str] = {}


def list_changed_parts(old: dict[str, str], new: dict[str, str]) -> list[str]:
    """Return the parts of a stage that differ. A part may list alternatives, between spaces."""
    old_names, new_names = (_select_parts(parts, VOLATILE_PREFIX).keys() for parts in (old, new))
    volatile_names = old_names | new_names
    old_state, new_state = (_select_parts(parts, STATE_PREFIX) for parts in (old, new))
    if not (old_state and new_state):
        ignored_prefixes = (STATE_PREFIX, VOLATILE_PREFIX, "code of ")
        parts = {
            part
            for part in old | new
            if not part.startswith(ignored_prefixes)
            and ((part in old and part in new) or not part.startswith(_OPTIONAL_PREFIXES))
        }
    elif old_names == new_names:
        old, new, parts = old_state, new_state, old_state.keys() | new_state.keys()
    else:  # One of them omits a value, and with it the parts that only this value leads to.
        old, new, parts = old_state, new_state, old_state.keys() & new_state.keys()
        volatile_names.add("__dict__")
    changed_parts = {
        part
        for part in parts
        if set(old.get(part, "").split()).isdisjoint(new.get(part, "").split())
        and not is_volatile(part, volatile_names)
    }
    # A value that has changed as a whole stands for its members and its order.
    paths = filter(None, map(get_variable_name, changed_parts))
    prefixes = tuple(f"value {path}{separator}" for path in paths for separator in ".[")
    changed_parts -= {f"{ORDER_PREFIX}{part}" for part in changed_parts}
    return sorted(p for p in changed_parts if not p.removeprefix(ORDER_PREFIX).startswith(prefixes))


def get_variable_name(part: str) -> str | None:
    """Return the entry of `volatile_values` for `part`, or None if `part` is no value."""
    return match[1] if (match := _VARIABLE_PATTERN.fullmatch(part)) else None


def is_volatile(part: str, volatile_names: Iterable[str]) -> bool:
    """Return whether the path of `part`, such as `args.limit`, contains one of the names."""
    path = get_variable_name(part.removeprefix(ORDER_PREFIX))
    return path is not None and any(_normalize(name) in _normalize(path) for name in volatile_names)


def hide_keys(part: str, named_keys: Container[str]) -> str:
    """Return `part` with a digest for each key but `named_keys`. A table stores the result."""

    def hide_key(match: re.Match[str]) -> str:
        if (key := match[1]) in named_keys or (digest := _hash_word(key)) == key:
            return match[0]
        _hidden_keys[digest] = key
        return f"['{digest}']"

    return _KEY_PATTERN.sub(hide_key, part)


def reveal_keys(message: str) -> str:
    """Return `message` with the keys that this process has hidden. Never store or send it."""
    return _KEY_DIGEST_PATTERN.sub(lambda match: _hidden_keys.get(match[0], match[0]), message)


def _hash_word(word: str) -> str:
    is_hashed = _KEY_DIGEST_PATTERN.fullmatch(word)
    return word if is_hashed else f"key_{hashlib.sha256(word.encode()).hexdigest()[:12]}"


def _normalize(path: str) -> str:
    """A key and its digest have one form."""
    return ".".join(["", *map(_hash_word, re.findall(r"\w+", path)), ""])


def _select_parts(parts: dict[str, str], prefix: str) -> dict[str, str]:
    return {part[len(prefix) :]: value for part, value in parts.items() if part.startswith(prefix)}
